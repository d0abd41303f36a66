//! The file of results: where it goes, and what it says of each row.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Result, bail, ensure};
use serde::Serialize;
use tallyrun_protocol::{Digest, Entry, Envelope, Height, Reference};

use super::journal::{self, Journal};
use crate::instructions;

#[derive(Serialize)]
pub(super) struct RowResult {
    row: usize,
    reference: Reference,
    /// The outcome, or `unknown` or `unsent`.
    pub result: String,
    height: Option<Height>,
    index: Option<u32>,
    envelope: Option<Digest>,
    /// The id by which `tallyrun ending` finds the end of an instruction.
    instruction: Option<Digest>,
}

/// Where the results of `file` go. Whatever is there will be removed.
pub(super) fn path(file: &Path, given: Option<&Path>, begun: Option<&Journal>) -> Result<PathBuf> {
    let path = given.map_or_else(|| unshared_path(file, begun), |given| Ok(given.into()))?;
    let is_file = fs::canonicalize(&path).ok() == Some(fs::canonicalize(file)?);
    let is_journal = path.extension().is_some_and(|extension| extension == journal::EXTENSION);
    ensure!(
        !is_file && !is_journal && !journal::beside(&path).exists(),
        "{} is a bulk file or a journal; give --results another file",
        path.display()
    );
    Ok(path)
}

/// `pay` and `pay.csv` have the same usual name for their results. Neither may replace the other's.
fn unshared_path(file: &Path, begun: Option<&Journal>) -> Result<PathBuf> {
    let usual = usual_path(file);
    let is_twin = |other: &PathBuf| {
        other != file && usual_path(other) == usual && journal::beside(other).exists()
    };
    let names = [file.with_extension(""), file.with_added_extension("csv")];
    let Some(twin) = names.into_iter().find(is_twin) else { return Ok(usual) };
    let Some(journal) = begun else {
        bail!("{} is for the results of {}; give --results FILE", usual.display(), twin.display());
    };
    let certified = journal.certified.first().map(|first| first.result.envelope);
    let first = certified.or(journal.in_doubt.as_ref().map(Envelope::id));
    let is_ours = |results: String| first.is_some_and(|id| results.contains(&id.to_string()));
    let is_free = fs::read_to_string(&usual).ok().is_none_or(is_ours);
    Ok(if is_free { usual } else { file.with_added_extension("results") })
}

fn usual_path(file: &Path) -> PathBuf {
    if file.extension().is_some_and(|extension| extension == "csv") {
        return file.with_extension("results.csv");
    }
    file.with_added_extension("results.csv")
}

pub(super) fn rows(entries: &[Entry], journal: &Journal) -> impl Iterator<Item = RowResult> {
    let certified = journal.certified.iter().enumerate().flat_map(|(nth, certified)| {
        let (result, is_confirmed) = (&certified.result, nth < journal.confirmed);
        result.outcomes.iter().zip(result.first_index..).map(move |(outcome, index)| {
            if !is_confirmed {
                return ("unknown".into(), None, Some(result.envelope));
            }
            (outcome.to_string(), Some((certified.height(), index)), Some(result.envelope))
        })
    });
    let in_doubt = journal.in_doubt.iter().flat_map(|envelope| {
        envelope.content().entries.iter().map(|_| ("unknown".into(), None, Some(envelope.id())))
    });
    let fates = certified.chain(in_doubt).chain(std::iter::repeat(("unsent".into(), None, None)));
    entries.iter().zip(fates).zip(1..).map(|((entry, (result, place, envelope)), row)| {
        let (height, index) = place.unzip();
        let instruction = instructions::id_of(entry);
        RowResult { row, reference: entry.reference, result, height, index, envelope, instruction }
    })
}
