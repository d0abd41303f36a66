//! The files that are in a folder now.

use std::{
    collections::HashMap,
    fs::{self, File},
    io::{self, ErrorKind, Read},
    path::Path,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result};
use rayon::prelude::*;
use tallyrun_iso20022::incoming::{MAX_BYTES, Refusal, Request, Subject};
use tallyrun_protocol::{Digest, Reference, printable};

use super::history::{Decision, Message, Run};
use crate::output;

pub(super) struct Arrival {
    pub file: String,
    pub content: Digest,
    pub request: Result<Request, Refusal>,
    written: SystemTime,
    /// The place in the journal of the last decision on these bytes under this name, as [`recall`] found it.
    pub latest: Option<usize>,
}

impl Arrival {
    pub(super) fn subject(&self) -> Option<Subject> {
        self.request
            .as_ref()
            .map_or_else(|refusal| refusal.subject, |request| Some(request.subject()))
    }

    pub(super) fn links(&self) -> &[Reference] {
        match &self.request {
            Ok(Request::Instruct(instruction)) => &instruction.earlier,
            Ok(Request::Cancel(_)) => &[],
            Err(refusal) => &refusal.earlier,
        }
    }

    pub(super) fn has_unclear_link(&self) -> bool {
        self.request.as_ref().is_err_and(|refusal| refusal.has_unclear_link)
    }

    /// Or copied, which looks the same.
    pub(super) fn is_rewritten_since(&self, request: &Message) -> bool {
        let taken = SystemTime::UNIX_EPOCH + Duration::from_millis(request.time.0 + 1);
        self.written > request.written.unwrap_or(taken)
    }

    pub(super) fn decided(&self, decision: Decision, run: Run) -> Message {
        Message {
            time: tallyrun_client::now(),
            run: Some(run),
            file: self.file.clone(),
            content: self.content,
            subject: self.subject(),
            decision,
            own_cash: None,
            refused_terms: None,
            has_unclear_link: self.has_unclear_link(),
            // Its writer may not have finished, and a member that is told would send the trade anew.
            is_silent: self.request.as_ref().is_err_and(|refusal| refusal.is_cut_off),
            links: self.links().into(),
            written: matches!(self.request, Ok(Request::Cancel(_))).then_some(self.written),
            gone_by: None,
            dropped_terms: None,
            foreign_mark: None,
        }
    }
}

/// Brings each arrival's `latest` up to date.
pub(super) fn recall(arrivals: &mut [Arrival], taken: &[Message]) {
    let decided = taken
        .iter()
        .zip(0..)
        .filter(|(message, _)| !message.is_dropped() && message.gone_by.is_none());
    let known: HashMap<_, _> =
        decided.map(|(message, nth)| ((&*message.file, message.content), nth)).collect();
    for arrival in arrivals {
        arrival.latest = known.get(&(&*arrival.file, arrival.content)).copied();
    }
}

pub(super) fn has(arrivals: &[Arrival], message: &Message) -> bool {
    let found = arrivals.binary_search_by_key(&&message.file, |arrival| &arrival.file);
    found.is_ok_and(|place| arrivals[place].content == message.content)
}

/// The places of the requests to cancel whose files have gone since the last run.
pub(super) fn newly_gone(arrivals: &[Arrival], taken: &[Message]) -> Vec<usize> {
    let has_gone = |message: &Message| {
        matches!(message.subject, Some(Subject::Cancellation(_)))
            && message.gone_by.is_none()
            && !has(arrivals, message)
    };
    (0..taken.len()).filter(|&nth| has_gone(&taken[nth])).collect()
}

/// The links of the files that release 0.4.0 has taken, by the places of their messages.
pub(super) fn unrecorded_links(
    arrivals: &[Arrival],
    taken: &[Message],
) -> Vec<(usize, Vec<Reference>)> {
    let known = arrivals.iter().filter_map(|arrival| Some((arrival.latest?, arrival.links())));
    known
        .filter(|&(nth, links)| taken[nth].links != links)
        .map(|(nth, links)| (nth, links.into()))
        .collect()
}

/// In the order of their names.
pub(super) fn read(folder: &Path) -> Result<Vec<Arrival>> {
    let names = names(folder).with_context(|| format!("cannot read {}", folder.display()))?;
    let read = |file: String| {
        let path = folder.join(&file);
        let mut bytes = Vec::with_capacity(8 << 10);
        let written = File::open(&path).and_then(|file| {
            (&file).take(MAX_BYTES as u64 + 1).read_to_end(&mut bytes)?;
            Ok(file.metadata()?.modified()?.max(SystemTime::UNIX_EPOCH))
        });
        let written = match written {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            read => read.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let content = Digest::of_bytes("iso20022-message", &bytes);
        Ok(Some(Arrival { file, content, request: Request::parse(&bytes), written, latest: None }))
    };
    names.into_par_iter().filter_map(|file| read(file).transpose()).collect()
}

fn names(folder: &Path) -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    let mut others = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let name = entry.file_name();
        let is_file = entry.file_type().is_ok_and(|kind| kind.is_file()) || entry.path().is_file();
        if !is_file || name.as_encoded_bytes().starts_with(b".") {
            continue;
        }
        match name.to_str().filter(|name| name.to_ascii_lowercase().ends_with(".xml")) {
            Some(name) => names.push(name.to_owned()),
            None => others.push(name),
        }
    }
    if let Some(other) = others.first() {
        output::note(printable(&format!(
            "warning: skipped {} files whose names do not end in .xml or are not UTF-8, such as {}",
            others.len(),
            other.display()
        )));
    }
    names.sort();
    Ok(names)
}
