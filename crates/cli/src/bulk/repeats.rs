//! Whether a file without a journal repeats one that was sent in plain envelopes: as its copy, under a new name, or
//! as a longer or a shorter cut of it.
//!
//! The ledger knows nothing of those files. So this goes by the journals beside the file, and by the first rows of
//! all that this user has sent so. [`naming`](super::naming) does the same for files that were sent in turns.

use std::{
    fmt, fs,
    os::unix::fs::MetadataExt,
    path::{Path, absolute},
};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tallyrun_protocol::{Digest, Entry};
use tallyrun_sender::Batch;

use super::{journal, spool::Spool};
use crate::session::Session;

const ROWS_COMPARED: usize = 32;

/// The error for a file that may repeat another.
#[derive(Debug)]
pub(super) struct Repeat(pub String);

impl Repeat {
    fn of(path: &str) -> Self {
        Self(format!(
            "this file begins with the same rows as {path}, which has been submitted, so they may have been \
             paid. Finish that one with its journal, and put only rows that it lacks into a new file. If all \
             rows are to be paid once more, give --another"
        ))
    }
}

impl fmt::Display for Repeat {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl std::error::Error for Repeat {}

#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct Beginning {
    path: String,
    /// Of the first rows that the ledger would take twice.
    pub rows: Vec<Digest>,
}

impl Beginning {
    pub(super) fn of(file: &Path, spool: &mut Spool) -> Result<Self> {
        let rows = repeatable(spool)?.take(ROWS_COMPARED).map(|entry| Ok(hash_of(&entry?)));
        let path = fs::canonicalize(file)?.display().to_string();
        Ok(Self { path, rows: rows.collect::<Result<_>>()? })
    }

    /// For a file that has no journal. `digest` is of its bytes.
    pub(super) fn check(&self, file: &Path, digest: Digest, session: &Session) -> Result<()> {
        for name in self.names() {
            let Some(earlier) = session.memory.given(&name)? else { break };
            self.check_against(serde_json::from_str(&earlier)?)?;
        }
        let neighbours = fs::read_dir(absolute(file)?.with_file_name(""));
        for path in neighbours.into_iter().flatten().flatten().map(|entry| entry.path()) {
            let is_journal =
                path.extension().is_some_and(|end| end == journal::EXTENSION) && path.is_file();
            let peeked = is_journal.then(|| tallyrun_sender::peek(&path, session.network.network));
            let Some((subject, signed)) = peeked.flatten() else { continue };
            let path = path.with_extension("").display().to_string();
            let mut signed = signed.take_while(|batch| !batch.is_turn());
            if subject.file == digest && signed.next().is_some() {
                return Err(Repeat::of(&path).into());
            }
            // Only then is the journal worth reading, which may take to its end.
            let may_be_alike = subject.rows.is_none_or(|rows| rows.first() == self.rows.first());
            // A later envelope may have the same rows again, if this one has expired.
            if subject.file != digest
                && !self.rows.is_empty()
                && may_be_alike
                && let Some(rows) =
                    signed.map(|batch| first_rows(&batch)).find(|rows| !rows.is_empty())
            {
                self.check_against(Self { path, rows })?;
            }
        }
        Ok(())
    }

    /// For a journal that has signed nothing. One that has passed is known again wherever it is moved within its file
    /// system. Its content would not do, since the journal of a copy that was refused has the same.
    pub(super) fn admit(&self, journal: &Path, is_another: bool, session: &Session) -> Result<()> {
        if self.rows.is_empty() {
            return Ok(());
        }
        let file = fs::metadata(journal)?;
        let identity = format!("{:?}", (file.dev(), file.ino(), file.created().ok()));
        let name =
            format!("{}.admitted", Digest::of("bulk-journal", &(identity, self.rows.clone())));
        self.remember(is_another || session.memory.given(&name)?.is_some(), session)?;
        session.memory.first(&name, &self.path).map(drop)
    }

    /// Once the file has a journal, since a run that was killed before that would find itself. Of two copies that
    /// are submitted at once, this fails for one, unless it `may_repeat`.
    pub(super) fn remember(&self, may_repeat: bool, session: &Session) -> Result<()> {
        let own = serde_json::to_string(self)?;
        for name in self.names() {
            let first = match session.memory.given(&name)? {
                Some(first) => first,
                None => session.memory.first(&name, &own)?,
            };
            if first == own {
                break;
            } else if !may_repeat {
                self.check_against(serde_json::from_str(&first)?)?;
            }
        }
        Ok(())
    }

    /// Under these, in turn, the files with this first row are remembered.
    fn names(&self) -> impl Iterator<Item = String> {
        self.rows
            .first()
            .into_iter()
            .flat_map(|row| (0..).map(move |nth| format!("{row}.{nth}.rows")))
    }

    fn check_against(&self, earlier: Self) -> Result<(), Repeat> {
        if are_alike(&self.rows, &earlier.rows) { Err(Repeat::of(&earlier.path)) } else { Ok(()) }
    }
}

/// Whether the shorter of two beginnings is the start of the other.
pub(super) fn are_alike<T: PartialEq>(one: &[T], other: &[T]) -> bool {
    one.iter().zip(other).all(|(one, other)| one == other)
}

/// The rows that the ledger would take twice.
pub(super) fn repeatable(spool: &mut Spool) -> Result<impl Iterator<Item = Result<Entry>>> {
    Ok(spool.entries()?.filter(|entry| !entry.as_ref().is_ok_and(is_taken_once)))
}

fn first_rows(batch: &Batch) -> Vec<Digest> {
    let rows = batch.entries().iter().filter(|entry| !is_taken_once(entry));
    rows.take(ROWS_COMPARED).map(hash_of).collect()
}

pub(super) fn hash_of(row: &Entry) -> Digest {
    Digest::of("bulk-row", row)
}

fn is_taken_once(entry: &Entry) -> bool {
    entry.transaction.instruction().is_some_and(|(side, _)| side.trade.date().is_some())
}
