//! The files that are in a folder now.

use std::{
    collections::HashMap,
    fs::{self, File},
    io::{self, ErrorKind, Read},
    path::Path,
};

use anyhow::{Context, Result};
use rayon::prelude::*;
use tallyrun_iso20022::{
    incoming::{MAX_BYTES, Refusal, Request, Subject},
    note::{Facts, Run},
};
use tallyrun_protocol::{Digest, Reference, Timestamp, printable};

use super::decisions::{Decision, Message, Row};
use crate::output;

pub(super) struct Arrival {
    pub file: String,
    pub content: Digest,
    pub request: Result<Request, Refusal>,
    pub identity: Digest,
    /// Why it is neither to be sent nor to be rejected.
    pub held_back: Option<String>,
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
            Ok(Request::Cancel(_) | Request::Hold(_)) => &[],
            Err(refusal) => &refusal.earlier,
        }
    }

    pub(super) fn has_unclear_link(&self) -> bool {
        self.request.as_ref().is_err_and(|refusal| refusal.has_unclear_link)
    }

    pub(super) fn trade_date(&self) -> Option<Timestamp> {
        match &self.request {
            Ok(Request::Instruct(instruction)) => Some(instruction.trade_date),
            Ok(Request::Cancel(_) | Request::Hold(_)) => None,
            Err(refusal) => refusal.trade_date,
        }
    }

    pub(super) fn decided(&self, decision: Decision, run: Run) -> Message {
        let facts = Facts {
            run,
            has_more: true,
            identity: self.identity,
            content: self.content,
            subject: self.subject(),
            links: self.links().into(),
            has_unclear_link: self.has_unclear_link(),
            // Its writer may not have finished, and a member that is told would send the trade anew.
            is_silent: self.request.as_ref().is_err_and(|refusal| refusal.is_cut_off),
            ..Facts::default()
        };
        Message { facts, file: self.file.clone(), decision, row: Row::Next }
    }
}

/// A request has no id of its own, so a message is known by its file's name and bytes.
pub(super) fn identity(file: &str, content: Digest) -> Digest {
    Digest::of("iso20022-file", &(content, file))
}

/// Brings each arrival's `latest` up to date.
pub(super) fn recall(arrivals: &mut [Arrival], messages: &[Message]) {
    let decided = messages.iter().zip(0..).filter(|(message, _)| !message.is_dropped());
    let known: HashMap<_, _> = decided.map(|(message, nth)| (message.identity, nth)).collect();
    for arrival in arrivals {
        arrival.latest = known.get(&arrival.identity).copied();
    }
}

/// In the order of their names.
pub(super) fn read(folder: &Path) -> Result<Vec<Arrival>> {
    let names = names(folder).with_context(|| format!("cannot read {}", folder.display()))?;
    let read = |file: String| {
        let path = folder.join(&file);
        let mut bytes = Vec::with_capacity(8 << 10);
        let read = File::open(&path).map(|file| file.take(MAX_BYTES as u64 + 1));
        match read.and_then(|mut file| file.read_to_end(&mut bytes)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            read => read.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let content = Digest::of_bytes("iso20022-message", &bytes);
        let (identity, request) = (identity(&file, content), Request::parse(&bytes));
        Ok(Some(Arrival { file, content, identity, request, held_back: None, latest: None }))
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
