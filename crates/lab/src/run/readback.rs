//! Reads the chain back through the API, for the checker and for `committed.csv`.

use std::{fs::File, ops::RangeInclusive, path::Path, time::Duration};

use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use tallyrun_client::{Client, Config, ReadError};
use tallyrun_protocol::{CertifiedBlock, Height, Timestamp};
use tokio::{sync::mpsc, task::block_in_place};

use super::{
    check::{Checker, Depth, Verdict},
    context::Run,
    record::{Record, Sent},
};
use crate::{
    reference,
    trace::{COLUMNS, Row},
};

const PAGE_WITHIN: Duration = Duration::from_secs(30);
const STRETCH_BLOCKS: u64 = 64;
const STRETCHES_AT_ONCE: usize = 4;

/// Reads as far as anything in the record points, and on to a block of the time `until`. If the
/// chain cannot be read that far, the run fails.
pub(crate) async fn check(
    run: &Run,
    record: &Record,
    depth: Depth,
    until: Timestamp,
    committed: Option<&Path>,
) -> Result<Verdict> {
    // One that is known to be up and current; others step in if it lacks the early history.
    let current = record.last_words.iter().find(|(_, said)| said.is_ok());
    let any = || rand::random_range(0..run.urls.len());
    let home = current.map_or_else(any, |(validator, _)| validator.index());
    let client = Client::new(run.verifier.clone(), Config { home, ..Config::new(&run.urls) })?;
    let (pages, mut fetched) = mpsc::channel(1);
    let fetching = tokio::spawn(fetch(client, highest(record), until, pages));

    let mut csv = committed.map(create).transpose()?;
    let mut checker = Checker::new(record, run.plan.scenario.network.accounts, depth);
    while let Some(page) = fetched.recv().await {
        block_in_place(|| {
            page.iter().try_for_each(|block| {
                checker.block(block);
                csv.as_mut().map_or(Ok(()), |csv| write(csv, block, record))
            })
        })?;
    }
    csv.as_mut().map(csv::Writer::flush).transpose()?;
    Ok(checker.finish(fetching.await?.err().map(|error| format!("{error:#}"))))
}

fn highest(record: &Record) -> Height {
    let reads = record.all_reads().map(|read| read.height);
    let notices = record.notices.iter().map(|&(height, _)| height);
    record.sent.iter().flat_map(Sent::heights).chain(reads).chain(notices).max().unwrap_or_default()
}

/// Fetches several stretches at once, as the source may be far away, and hands them on in order.
async fn fetch(
    client: Client,
    head: Height,
    until: Timestamp,
    to: mpsc::Sender<Vec<CertifiedBlock>>,
) -> Result<()> {
    let starts = (1..=head.0).step_by(STRETCH_BLOCKS as usize);
    let stretches = starts.map(|start| start..=head.0.min(start + STRETCH_BLOCKS - 1));
    let fetches =
        stream::iter(stretches).map(|heights| tokio::spawn(stretch(client.clone(), heights)));
    let mut fetches = fetches.buffered(STRETCHES_AT_ONCE);
    let (mut reached, mut time) = (Height(0), Timestamp(0));
    while reached < head || time < until {
        let blocks = match fetches.next().await {
            Some(stretch) => stretch?,
            None => client.blocks(reached + 1, 0, PAGE_WITHIN).await,
        };
        let blocks =
            blocks.with_context(|| format!("cannot read the chain past height {reached}"))?;
        let last = blocks.last().expect("a page is not empty").proof.checkpoint();
        (reached, time) = (last.height, last.time);
        to.send(blocks).await?;
    }
    Ok(())
}

async fn stretch(
    client: Client,
    heights: RangeInclusive<u64>,
) -> Result<Vec<CertifiedBlock>, ReadError> {
    let mut blocks = Vec::new();
    while let Some(next) = heights.clone().nth(blocks.len()) {
        blocks.extend(client.blocks(Height(next), 0, PAGE_WITHIN).await?);
    }
    blocks.truncate(heights.count());
    Ok(blocks)
}

fn create(path: &Path) -> Result<csv::Writer<File>> {
    let mut csv = csv::Writer::from_path(path)
        .with_context(|| format!("cannot create {}", path.display()))?;
    csv.write_record(COLUMNS.iter().chain(&["height", "index", "outcome"]))?;
    Ok(csv)
}

fn write(csv: &mut csv::Writer<File>, block: &CertifiedBlock, record: &Record) -> Result<()> {
    for (envelope, result) in
        block.executed().filter(|(_, it)| !record.changes.contains(&it.envelope))
    {
        let executed = envelope.content().entries.iter().zip(&result.outcomes);
        for ((entry, outcome), index) in executed.zip(result.first_index..) {
            let row = Row {
                at_us: reference::number(&entry.reference),
                transaction: entry.transaction.clone(),
            };
            csv.serialize((row.fields()?, block.height(), index, outcome))?;
        }
    }
    Ok(())
}
