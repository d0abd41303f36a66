//! What a folder without turns has decided that may leave no trace on the ledger: rejections, and requests.
//!
//! Their hashes are kept apart from the journal, under `~/.local/state/tallyrun`. They only ever show that a journal
//! is not whole, so they may be lost too.

use std::{collections::BTreeSet, os::unix::ffi::OsStrExt, path::Path};

use anyhow::Result;
use tallyrun_iso20022::incoming::Subject;
use tallyrun_protocol::{Digest, Transaction};

use super::history::History;
use crate::session::Session;

fn name(folder: &Path) -> String {
    format!("{}.folder", Digest::of_bytes("folder", folder.as_os_str().as_bytes()))
}

/// The contents of rejected instructions, and what [`of_request`] gives for accepted waivers.
pub(super) fn read(folder: &Path, session: &Session) -> Result<BTreeSet<Digest>> {
    let text = session.memory.given(&name(folder))?.unwrap_or_default();
    Ok(text.lines().filter_map(|line| line.parse().ok()).collect())
}

pub(super) fn of_request(file: &str, content: Digest, obligation: Digest) -> Digest {
    Digest::of_bytes("folder-request", format!("{content} {obligation} 0 {file}").as_bytes())
}

pub(super) fn keep(folder: &Path, history: &History, session: &Session) -> Result<()> {
    let mut hashes = read(folder, session)?;
    let count = hashes.len();
    hashes.extend(history.messages.iter().enumerate().filter_map(|(nth, message)| {
        let transaction = history.sent(nth).map(|(entry, _)| &entry.transaction);
        match (message.subject?, transaction, history.has_succeeded(nth)) {
            (Subject::Instruction(_), None, _) if !message.is_dropped() => Some(message.content),
            (Subject::Instruction(_), _, false) => history.outcome(nth).and(Some(message.content)),
            (_, Some(Transaction::Waive(waiver)), true) => {
                Some(of_request(&message.file, message.content, waiver.obligation))
            }
            _ => None,
        }
    }));
    if hashes.len() == count {
        return Ok(());
    }
    let lines = Vec::from_iter(hashes.iter().map(Digest::to_string)).join("\n");
    session.memory.replace(&name(folder), &format!("{}\n{lines}\n", folder.display()))
}
