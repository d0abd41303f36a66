//! Which series has a file's turns, and whether the ledger has had a file like it.
//!
//! The series is named by the file's first row and a number, so copies and cuts of the file meet it. Two equal
//! payments may both be meant, so each turn's note has fingerprints of the first rows, and the user decides on files
//! that are alike. A file that states a reference has the one series of that name.

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tallyrun_protocol::{Certified, Digest, PartyId, Reference, codec};
use tallyrun_sender::{Batch, Journal, Last, Sender, SeriesId};

use super::{
    fates::{Event, Fates},
    file::BulkFile,
    payer::Payer,
    repeats::{self, Repeat},
};
use crate::{instructions, principal};

/// What each turn of a file repeats.
#[derive(Serialize, Deserialize)]
pub(super) struct Heading {
    pub mark: u64,
    rows: Vec<[u8; 8]>,
}

impl Heading {
    pub(super) fn new(mark: u64, file: &BulkFile) -> Self {
        let fingerprint = |row: &Digest| *row.0.first_chunk().expect("a digest is longer");
        Self { mark, rows: file.beginning.rows.iter().map(fingerprint).collect() }
    }

    pub(super) fn of(turn: &Batch) -> Option<Self> {
        codec::decode(turn.heading()).ok()
    }
}

/// A series that another journal has begun, perhaps for these rows.
pub(super) struct Earlier {
    pub number: u64,
    pub series: SeriesId,
    /// What is known of it, in words.
    pub story: String,
}

pub(super) struct Search {
    /// The journal's own series, or else the first that is free.
    pub series: SeriesId,
    pub is_own: bool,
    pub earlier: Vec<Earlier>,
}

/// For a file of which no turn is known to have run. Numbers below its journal's have been passed already.
pub(super) async fn search(
    file: &BulkFile,
    party: PartyId,
    journal: Option<&Journal<Fates>>,
    sender: &Sender<'_>,
) -> Result<Search> {
    let joined = journal.and_then(Journal::series).filter(|series| series.party == party);
    let first = joined.and_then(|series| series.name.as_str().rsplit('.').next()?.parse().ok());
    let has_signed = journal.is_some_and(|journal| journal.sent.has_signed());
    let mark = journal.and_then(|journal| journal.book.mark);
    let own = Heading::new(0, file);
    let mut earlier = Vec::new();
    for number in first.unwrap_or(0).. {
        let series = SeriesId { party, name: name(file, number).parse()? };
        let (head, heading, time) = match sender.last_turn(&series).await? {
            Last::NoSeries => return Ok(Search { series, is_own: false, earlier }),
            Last::Gone { head } => (head, None, None),
            Last::Found { head, batch, result } => {
                (head, Heading::of(&batch), Some(result.proof().checkpoint().time))
            }
        };
        // What this journal has signed may be in a series whose last note cannot be read.
        let may_be_own = has_signed && joined == Some(&series);
        if heading.as_ref().map_or(may_be_own, |heading| Some(heading.mark) == mark) {
            return Ok(Search { series, is_own: true, earlier: Vec::new() });
        }
        let story = match time {
            Some(time) => {
                format!("number {number}, last sent at {}", instructions::show_time(time))
            }
            None => {
                format!("number {number}, last sent at height {} and pruned since", head.height)
            }
        };
        let is_alike = heading.is_none_or(|heading| repeats::are_alike(&heading.rows, &own.rows));
        if file.reference.is_some() || is_alike && !own.rows.is_empty() {
            earlier.push(Earlier { number, series: series.clone(), story });
        }
        if file.reference.is_some() {
            return Ok(Search { series, is_own: false, earlier });
        }
    }
    unreachable!("a party has fewer series than that")
}

fn name(file: &BulkFile, number: u64) -> String {
    let short = |digest: Digest| hex::encode(&digest.0[..16]);
    match file.reference {
        Some(reference) => format!("file.{}.0", short(Digest::of("bulk-reference", &reference))),
        None => format!("rows.{}.{number}", short(repeats::hash_of(&file.first))),
    }
}

/// The series in which to send a file, unless an earlier one may have its rows.
pub(super) async fn choose(
    file: &BulkFile,
    is_another: bool,
    journal: Option<&Journal<Fates>>,
    payer: &Payer<'_>,
) -> Result<SeriesId> {
    let party = party(file, journal, payer).await?;
    let Search { series, earlier, .. } = search(file, party, journal, &payer.sender()).await?;
    if earlier.is_empty() || is_another && file.reference.is_none() {
        return Ok(series);
    }
    Err(refusal(file.reference, &earlier).into())
}

fn refusal(reference: Option<Reference>, earlier: &[Earlier]) -> Repeat {
    let (likeness, remedy) = match reference {
        Some(reference) => (format!("has the reference {reference:?}"), "another reference"),
        None => ("begins like this one".into(), "--another"),
    };
    Repeat(format!(
        "the ledger has had a file that {likeness} ({}), so these rows may have been paid. If this is that \
         file, `tallyrun recover` rebuilds its journal. If all rows are to be paid once more, give {remedy}",
        stories(earlier)
    ))
}

pub(super) fn stories(earlier: &[Earlier]) -> String {
    Vec::from_iter(earlier.iter().map(|earlier| &*earlier.story)).join("; ")
}

pub(super) fn join(series: SeriesId, journal: &mut Journal<Fates>) -> Result<()> {
    if journal.book.mark.is_none() {
        journal.record(Event::Marked(rand::random()))?;
    }
    journal.join(series)
}

/// Among those who sign the first row, the one on whose behalf it acts. A journal that has signed keeps its own.
pub(super) async fn party(
    file: &BulkFile,
    journal: Option<&Journal<Fates>>,
    Payer { signers, session, assets, .. }: &Payer<'_>,
) -> Result<PartyId> {
    if let Some(series) =
        journal.filter(|journal| journal.sent.has_signed()).and_then(Journal::series)
    {
        return Ok(series.party);
    }
    let keys = signers.keys_for(std::slice::from_ref(&file.first), session, assets).await?;
    let keys = Vec::from_iter(keys.iter().map(|key| key.public()));
    principal::among(&keys, &file.first, session).await
}
