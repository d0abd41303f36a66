//! Reads the chain back through the API, for the checker and for `committed.csv`.

use std::{fs::File, path::Path, time::Duration};

use anyhow::{Context, Result};
use tallyrun_client::{Client, Config};
use tallyrun_protocol::{CertifiedBlock, Height, Timestamp, ValidatorId};
use tokio::{sync::mpsc, task::block_in_place};

use super::{
    check::{Checker, Depth, Verdict},
    machine::Run,
    record::{End, Record},
};
use crate::trace::{COLUMNS, Row};

const PAGE_WITHIN: Duration = Duration::from_secs(30);

/// Reads as far as anything in the record points, and on to a block of the time `until`. If the
/// chain ends short of that, the checker says what is missing.
pub async fn check(
    run: &Run,
    record: &Record,
    depth: Depth,
    until: Timestamp,
    committed: Option<&Path>,
) -> Result<Verdict> {
    // One that is known to be up and current; others step in if it lacks the early history.
    let current = record.last_words.iter().find(|(_, said)| said.is_ok());
    let home = current.map_or(ValidatorId(0), |(validator, _)| *validator).index();
    let client = Client::new(run.verifier.clone(), Config { home, ..Config::new(&run.urls) })?;
    let (pages, mut fetched) = mpsc::channel(2);
    tokio::spawn(fetch(client, highest(record), until, pages));

    let mut csv = committed.map(create).transpose()?;
    let mut checker = Checker::new(record, run.plan.scenario.network.accounts, depth);
    while let Some(page) = fetched.recv().await {
        block_in_place(|| {
            page.iter().try_for_each(|block| {
                checker.block(block);
                csv.as_mut().map_or(Ok(()), |csv| write(csv, block))
            })
        })?;
    }
    csv.as_mut().map(csv::Writer::flush).transpose()?;
    Ok(checker.finish())
}

fn highest(record: &Record) -> Height {
    let receipts = record.sent.iter().flat_map(|sent| &sent.receipts).map(|(_, told)| told.height);
    let results = record.sent.iter().filter_map(|sent| match sent.end {
        End::Certified { place, .. } => Some(place.height),
        _ => None,
    });
    let reads = record.all_reads().map(|read| read.height);
    receipts.chain(results).chain(reads).max().unwrap_or_default()
}

async fn fetch(
    client: Client,
    head: Height,
    until: Timestamp,
    to: mpsc::Sender<Vec<CertifiedBlock>>,
) {
    let mut next = Height(1);
    while let Ok(page) = client.blocks(next, 0, PAGE_WITHIN).await {
        let last = *page.last().expect("a page is not empty").proof.checkpoint();
        next = last.height + 1;
        if to.send(page).await.is_err() || last.height >= head && last.time >= until {
            return;
        }
    }
}

fn create(path: &Path) -> Result<csv::Writer<File>> {
    let mut csv = csv::Writer::from_path(path)
        .with_context(|| format!("cannot create {}", path.display()))?;
    csv.write_record(COLUMNS.iter().chain(&["height", "index", "outcome"]))?;
    Ok(csv)
}

fn write(csv: &mut csv::Writer<File>, block: &CertifiedBlock) -> Result<()> {
    for (envelope, result) in block.executed() {
        let executed = envelope.content().entries.iter().zip(&result.outcomes);
        for ((entry, outcome), index) in executed.zip(result.first_index..) {
            let row = Row { at_us: entry.reference, transaction: entry.transaction };
            csv.serialize((row.fields()?, block.height(), index, outcome))?;
        }
    }
    Ok(())
}
