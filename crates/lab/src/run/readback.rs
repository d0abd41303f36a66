//! Reads the chain through the API, for the checker and for `committed.csv`.
//!
//! That takes time from the validators and from the members, so it is usually left until the load has
//! ended. A run that is long, or in which validators prune, [follows](Readback::follow) the chain.

use std::{fs::File, mem, ops::RangeInclusive, path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use tallyrun_client::{Client, Config, ReadError};
use tallyrun_protocol::{CertifiedBlock, Height, Timestamp, ValidatorId};
use tokio::{sync::mpsc, task::block_in_place, time::sleep};

use super::{check::Checker, context::Run, readers::Readers};
use crate::{
    reference,
    trace::{COLUMNS, Row},
};

const PAGE_WITHIN: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_millis(100);
const STRETCH_BLOCKS: u64 = 64;
const STRETCHES_AT_ONCE: usize = 4;

pub(crate) struct Readback {
    run: Arc<Run>,
    pub checker: Checker,
    csv: Option<csv::Writer<File>>,
}

impl Readback {
    pub(crate) fn new(run: Arc<Run>, checker: Checker, committed: Option<&Path>) -> Result<Self> {
        Ok(Self { run, checker, csv: committed.map(create).transpose()? })
    }

    /// Keeps up with the chain until it is cancelled, or cannot write its file.
    pub(crate) async fn follow(&mut self, readers: &Readers) -> Result<()> {
        let client = self.client(None)?;
        loop {
            let page = client.blocks(self.checker.reached() + 1, 0, PAGE_WITHIN).await;
            // The network may be down, as the scenario wants it.
            for block in page.unwrap_or_default() {
                while !readers.let_checker_reach(block.height()) {
                    sleep(PAUSE).await;
                }
                self.take_record();
                self.take(&block)?;
            }
            sleep(PAUSE).await;
        }
    }

    /// Reads as far as anything in the record points, and on to a block of the time `until`. It asks
    /// `current` first, and others step in if that lacks the early history. Returns why the chain could
    /// not be read that far, if it could not.
    pub(crate) async fn read_the_rest(
        &mut self,
        current: Option<ValidatorId>,
        until: Timestamp,
    ) -> Result<Option<String>> {
        self.take_record();
        let (pages, mut fetched) = mpsc::channel(1);
        let heights = (self.checker.reached(), self.checker.highest());
        let fetching = tokio::spawn(fetch(self.client(current)?, heights, until, pages));
        while let Some(page) = fetched.recv().await {
            block_in_place(|| page.iter().try_for_each(|block| self.take(block)))?;
        }
        self.csv.as_mut().map(csv::Writer::flush).transpose()?;
        Ok(fetching.await?.err().map(|error| format!("{error:#}")))
    }

    fn client(&self, home: Option<ValidatorId>) -> Result<Client> {
        let any = || rand::random_range(0..self.run.plan.scenario.network.validators.into());
        let config = Config {
            home: home.map_or_else(any, ValidatorId::index),
            ..Config::new(&self.run.urls)
        };
        Ok(Client::new(self.run.verifier.clone(), config)?)
    }

    fn take_record(&mut self) {
        let record = mem::take(&mut *self.run.record.lock());
        self.checker.record(record);
    }

    fn take(&mut self, block: &CertifiedBlock) -> Result<()> {
        self.checker.block(block);
        self.csv.as_mut().map_or(Ok(()), |csv| write(csv, block, &self.checker))
    }
}

/// Fetches several stretches at once, as the source may be far away, and hands them on in order.
async fn fetch(
    client: Client,
    (mut reached, head): (Height, Height),
    until: Timestamp,
    to: mpsc::Sender<Vec<CertifiedBlock>>,
) -> Result<()> {
    let starts = (reached.0 + 1..=head.0).step_by(STRETCH_BLOCKS as usize);
    let stretches = starts.map(|start| start..=head.0.min(start + STRETCH_BLOCKS - 1));
    let fetches =
        stream::iter(stretches).map(|heights| tokio::spawn(stretch(client.clone(), heights)));
    let mut fetches = fetches.buffered(STRETCHES_AT_ONCE);
    let mut time = Timestamp(0);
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

fn write(csv: &mut csv::Writer<File>, block: &CertifiedBlock, checker: &Checker) -> Result<()> {
    for (envelope, result) in
        block.executed().filter(|(envelope, _)| !checker.is_about_validators(envelope))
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
