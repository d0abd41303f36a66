//! The files that are in a folder now.

use std::{
    collections::HashMap,
    fs::{self, File},
    io::{self, ErrorKind, Read},
    path::Path,
};

use anyhow::{Context, Result};
use rayon::prelude::*;
use tallyrun_iso20022::incoming::{MAX_BYTES, Refusal, Request, Subject};
use tallyrun_protocol::{Digest, printable};

use super::history::{Decision, Message};
use crate::output;

pub(super) struct Arrival {
    pub file: String,
    pub content: Digest,
    pub request: Result<Request, Refusal>,
    /// The place in the journal of the last decision on these bytes under this name.
    pub latest: Option<usize>,
}

impl Arrival {
    pub(super) fn subject(&self) -> Option<Subject> {
        self.request
            .as_ref()
            .map_or_else(|refusal| refusal.subject, |request| Some(request.subject()))
    }

    /// `nth` is the place that the message will have in the journal.
    pub(super) fn decided(&mut self, decision: Decision, nth: usize) -> Message {
        self.latest = Some(nth);
        Message {
            time: tallyrun_client::now(),
            file: self.file.clone(),
            content: self.content,
            subject: self.subject(),
            decision,
            own_cash: None,
        }
    }
}

/// In the order of their names.
pub(super) fn read(folder: &Path, taken: &[Message]) -> Result<Vec<Arrival>> {
    let names = names(folder).with_context(|| format!("cannot read {}", folder.display()))?;
    let known: HashMap<_, _> =
        taken.iter().map(|message| (&*message.file, message.content)).zip(0..).collect();
    let read = |file: String| {
        let path = folder.join(&file);
        let mut bytes = Vec::with_capacity(8 << 10);
        match File::open(&path)
            .and_then(|file| file.take(MAX_BYTES as u64 + 1).read_to_end(&mut bytes))
        {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            read => read.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let content = Digest::of_bytes("iso20022-message", &bytes);
        let latest = known.get(&(&*file, content)).copied();
        Ok(Some(Arrival { file, content, request: Request::parse(&bytes), latest }))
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
