//! What this user's runs have rejected in a folder, and which of its requests have marked a trade.
//!
//! The ledger may have no trace of either, so this is kept apart from the journal, under `~/.local/state/tallyrun`. It only
//! ever holds a file back, and has nothing that a whole journal lacks. So it may be lost too.

use std::{
    collections::{BTreeSet, HashMap},
    os::unix::ffi::OsStrExt,
    path::Path,
};

use anyhow::Result;
use tallyrun_iso20022::incoming::Subject;
use tallyrun_protocol::{Digest, Outcome, Transaction};

use super::history::{Decision, History};
use crate::session::Session;

/// A file's name and content, and the obligation that it marks.
pub(super) type Waiving<'a> = (&'a str, Digest, Digest);

pub(super) struct Note {
    name: String,
    /// The folder's path, for whoever finds the file.
    heading: String,
    /// The contents of rejected instructions, and what [`nth_time`] gives for accepted requests.
    hashes: BTreeSet<Digest>,
}

impl Note {
    /// The folder's journal must be held.
    pub(super) fn of(folder: &Path, session: &Session) -> Result<Self> {
        let name = format!("{}.folder", Digest::of_bytes("folder", folder.as_os_str().as_bytes()));
        let text = session.memory.given(&name)?.unwrap_or_default();
        let hashes = text.lines().filter_map(|line| line.parse().ok()).collect();
        Ok(Self { name, heading: folder.display().to_string(), hashes })
    }

    pub(super) fn has_rejected(&self, content: Digest) -> bool {
        self.hashes.contains(&content)
    }

    /// Whether the ledger has accepted it more than so many times.
    pub(super) fn has_more_of(&self, request: Waiving, times: usize) -> bool {
        self.hashes.contains(&nth_time(request, times))
    }

    pub(super) fn update(self, history: &History, session: &Session) -> Result<()> {
        let mut hashes = self.hashes.clone();
        let mut on_the_ledger = Vec::new();
        for (nth, message) in history.messages.iter().enumerate() {
            let Some(Subject::Instruction(_)) = message.subject else { continue };
            let outcome = history.outcome(nth);
            if history.has_succeeded(nth) || outcome == Some(Outcome::DuplicateInstruction) {
                on_the_ledger.push(message.content);
            } else if outcome.is_some() || matches!(message.decision, Decision::Refused(_)) {
                hashes.insert(message.content);
            }
        }
        for content in on_the_ledger {
            hashes.remove(&content);
        }
        for (request, times) in times_accepted(history) {
            hashes.extend((0..times).map(|nth| nth_time(request, nth)));
        }
        if hashes == self.hashes {
            return Ok(());
        }
        let lines = Vec::from_iter(hashes.iter().map(Digest::to_string));
        session.memory.replace(&self.name, &format!("{}\n{}\n", self.heading, lines.join("\n")))
    }
}

/// A request that is removed and put back is a new one, so the same file can be accepted many times.
pub(super) fn times_accepted<'a>(history: &History<'a>) -> HashMap<Waiving<'a>, usize> {
    let mut times = HashMap::new();
    for (nth, message) in history.messages.iter().enumerate() {
        if let Some((entry, _)) = history.sent(nth)
            && let Transaction::Waive(waiver) = &entry.transaction
            && history.has_succeeded(nth)
        {
            *times.entry((&*message.file, message.content, waiver.obligation)).or_default() += 1;
        }
    }
    times
}

fn nth_time((file, content, obligation): Waiving, nth: usize) -> Digest {
    Digest::of_bytes("folder-request", format!("{content} {obligation} {nth} {file}").as_bytes())
}
