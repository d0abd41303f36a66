//! Which series has a file's turns, and whether the ledger has had a file like it.
//!
//! The series is named by the file's first row and a number, so copies and cuts of the file meet it. Two equal
//! payments may both be meant, so each turn's note has fingerprints of the first rows, and the user decides on files
//! that are alike. A file that states a reference has the one series of that name, and is compared with those that state none.

use std::pin::pin;

use anyhow::Result;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tallyrun_protocol::{Certified, Digest, PartyId, Reference, codec};
use tallyrun_sender::{Batch, Journal, Last, Sender, SeriesId};

use super::{
    fates::Fates,
    file::BulkFile,
    payer::Payer,
    repeats::{self, Repeat},
};
use crate::{instructions, principal};

const READS_AT_ONCE: usize = 16;
/// A file that is paid every day has many.
const STORIES_SHOWN: usize = 10;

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

/// For a file of which no turn is known to have run. Numbers below its journal's have been passed already. If it
/// `is_another`, earlier files do not matter.
pub(super) async fn search(
    file: &BulkFile,
    (party, is_another): (PartyId, bool),
    journal: Option<&Journal<Fates>>,
    sender: &Sender<'_>,
) -> Result<Search> {
    let by_rows = scan(file, None, (party, is_another), journal, sender);
    if file.reference.is_none() {
        return by_rows.await;
    }
    let named = scan(file, file.reference, (party, false), journal, sender).await?;
    let has_passed = is_another || journal.and_then(Journal::series) == Some(&named.series);
    if named.is_own || !named.earlier.is_empty() || has_passed {
        return Ok(named);
    }
    // The `file` row may have been added after these rows were paid.
    Ok(Search { earlier: by_rows.await?.earlier, ..named })
}

/// Looks at the series of a reference, or else at those of the file's first row.
async fn scan(
    file: &BulkFile,
    reference: Option<Reference>,
    (party, is_another): (PartyId, bool),
    journal: Option<&Journal<Fates>>,
    sender: &Sender<'_>,
) -> Result<Search> {
    let joined = journal.and_then(Journal::series).filter(|series| series.party == party);
    let first = joined.and_then(|series| series.name.as_str().rsplit('.').next()?.parse().ok());
    let first = first.unwrap_or(0);
    let has_signed = journal.is_some_and(|journal| journal.sent.has_signed());
    let mark = journal.and_then(|journal| journal.book.mark);
    let read = async |number| {
        let series = SeriesId { party, name: name(file, reference, number).parse()? };
        let last = match is_another && mark.is_none() {
            true => Last::Gone { head: sender.head(&series).await? },
            false => sender.last_turn(&series).await?,
        };
        anyhow::Ok((number, series, last))
    };
    // Nearly every file has the first number.
    let mut lasts = pin!(
        stream::once(read(first))
            .chain(stream::iter(first + 1..).map(&read).buffered(READS_AT_ONCE))
    );
    let own = Heading::new(0, file);
    let mut earlier = Vec::new();
    loop {
        let (number, series, last) = lasts.next().await.expect("numbers have no end")?;
        let (heading, when) = match last {
            Last::Gone { head } if head.turns > 0 => {
                (None, format!("height {} and pruned since", head.height))
            }
            Last::Found { batch, result, .. } => {
                (Heading::of(&batch), instructions::show_time(result.proof().checkpoint().time))
            }
            Last::Gone { .. } | Last::NoSeries => {
                return Ok(Search { series, is_own: false, earlier });
            }
        };
        // What this journal has signed may be in a series whose last note cannot be read.
        let may_be_own = has_signed && joined == Some(&series);
        if heading.as_ref().map_or(may_be_own, |heading| Some(heading.mark) == mark) {
            return Ok(Search { series, is_own: true, earlier: Vec::new() });
        }
        if heading.is_none_or(|heading| repeats::are_alike(&heading.rows, &own.rows))
            || reference.is_some()
        {
            let story = format!("number {number}, last sent at {when}");
            earlier.push(Earlier { number, series: series.clone(), story });
        }
        if reference.is_some() {
            return Ok(Search { series, is_own: false, earlier });
        }
    }
}

fn name(file: &BulkFile, reference: Option<Reference>, number: u64) -> String {
    let short = |digest: Digest| hex::encode(&digest.0[..16]);
    match reference {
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
    // The ledger takes none of its rows twice, so it may well be sent again.
    let is_another = is_another || file.beginning.rows.is_empty();
    let Search { series, earlier, .. } =
        search(file, (party, is_another), journal, &payer.sender()).await?;
    let is_taken = earlier.iter().any(|earlier| earlier.series == series);
    if earlier.is_empty() || is_another && !is_taken {
        return Ok(series);
    }
    Err(refusal(file.reference.filter(|_| is_taken), &earlier).into())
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
    let older = earlier.len().saturating_sub(STORIES_SHOWN);
    let shown = Vec::from_iter(earlier[older..].iter().map(|earlier| &*earlier.story)).join("; ");
    if older > 0 { format!("{shown}; and {older} before those") } else { shown }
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
