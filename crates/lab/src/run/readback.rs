//! Reads the chain through the API, for the checker and for `committed.csv`.
//!
//! That takes time from the validators and from the members, so it is usually left until the load has
//! ended. A run that is long, or in which validators prune, [follows](Readback::follow) the chain.

use std::{fs::File, mem, ops::RangeInclusive, path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use tallyrun_client::{Client, Config, ReadError, UnparsedBlock};
use tallyrun_protocol::{CertifiedBlock, Height, Timestamp, ValidatorId};
use tokio::{
    sync::mpsc,
    task::{JoinSet, block_in_place, spawn_blocking},
    time::sleep,
};

use super::{check::Checker, context::Run, readers::Readers};
use crate::{
    reference,
    trace::{COLUMNS, Row},
};

const PAGE_WITHIN: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_millis(100);
const STRETCH_BLOCKS: u64 = 64;
const STRETCHES_AT_ONCE: usize = 4;
/// While it follows, a stretch waits for its last block to be made.
const FOLLOWED_STRETCH_BLOCKS: u64 = 8;
/// The checker is serial, and slower than the validators at their peak. So many stretches, or some twenty minutes,
/// can wait for it in memory, where nobody prunes them.
const WAITING_STRETCHES: usize = 1_024;
const PARSED_BLOCKS: usize = 4;

pub(crate) struct Readback {
    run: Arc<Run>,
    pub checker: Checker,
    csv: Option<csv::Writer<File>>,
    /// What has been fetched, and not checked yet.
    waiting: Option<mpsc::Receiver<CertifiedBlock>>,
    at_hand: Option<CertifiedBlock>,
}

impl Readback {
    pub(crate) fn new(run: Arc<Run>, checker: Checker, committed: Option<&Path>) -> Result<Self> {
        let csv = committed.map(create).transpose()?;
        Ok(Self { run, checker, csv, waiting: None, at_hand: None })
    }

    /// Keeps up with the chain until it is cancelled, or cannot write its file.
    pub(crate) async fn follow(&mut self, readers: &Readers) -> Result<()> {
        let stretches = self.new_queue(WAITING_STRETCHES);
        let _fetching = JoinSet::from_iter([keep_fetching(self.client(None)?, stretches)]);
        while let Some(height) = self.next_at_hand().await {
            while !readers.let_checker_reach(height) {
                sleep(PAUSE).await;
            }
            self.take_next()?;
        }
        Ok(())
    }

    /// The stretches that are sent into it wait as bytes, and are parsed just ahead of the checker.
    fn new_queue(&mut self, most_stretches: usize) -> mpsc::Sender<Vec<UnparsedBlock>> {
        let (stretches, mut unparsed) = mpsc::channel::<Vec<UnparsedBlock>>(most_stretches);
        let (parsed, waiting) = mpsc::channel(PARSED_BLOCKS);
        self.waiting = Some(waiting);
        spawn_blocking(move || {
            let mut blocks = std::iter::from_fn(|| unparsed.blocking_recv()).flatten();
            blocks.all(|block| parsed.blocking_send(block.parse()).is_ok())
        });
        stretches
    }

    /// The height of the next block in the queue, until that has no sender. It can be cancelled.
    async fn next_at_hand(&mut self) -> Option<Height> {
        if self.at_hand.is_none() {
            self.at_hand = self.waiting.as_mut()?.recv().await;
        }
        self.at_hand.as_ref().map(CertifiedBlock::height)
    }

    fn take_next(&mut self) -> Result<()> {
        self.take_record();
        self.at_hand.take().map_or(Ok(()), |block| self.take(&block))
    }

    async fn take_all(&mut self) -> Result<()> {
        while self.next_at_hand().await.is_some() {
            block_in_place(|| self.take_next())?;
        }
        Ok(())
    }

    /// Reads as far as anything in the record points, and on to a block of the time `until`. It asks
    /// `current` first, and others step in if that lacks the early history. Returns why the chain could
    /// not be read that far, if it could not.
    pub(crate) async fn read_the_rest(
        &mut self,
        current: Option<ValidatorId>,
        until: Timestamp,
    ) -> Result<Option<String>> {
        self.take_all().await?;
        self.take_record();
        let heights = (self.checker.reached(), self.checker.highest());
        // A machine without a validator has memory to spare, and so needs the others only until it has fetched all.
        let queue = self.new_queue(if current.is_some() { 1 } else { WAITING_STRETCHES });
        let fetching = tokio::spawn(fetch(self.client(current)?, heights, until, queue));
        self.take_all().await?;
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

/// Fetches all blocks in order, as they are made.
async fn keep_fetching(client: Client, to: mpsc::Sender<Vec<UnparsedBlock>>) {
    let starts = (1..).step_by(FOLLOWED_STRETCH_BLOCKS as usize);
    let fetches = stream::iter(starts).map(|start| {
        let client = client.clone();
        let insist = async move {
            loop {
                match stretch(client.clone(), start..=start + FOLLOWED_STRETCH_BLOCKS - 1).await {
                    Ok(blocks) => return blocks,
                    // The network may be down, as the scenario wants it.
                    Err(_) => sleep(PAUSE).await,
                }
            }
        };
        JoinSet::from_iter([insist]).join_all()
    });
    let mut stretches = fetches.buffered(STRETCHES_AT_ONCE).flat_map(stream::iter);
    while let Some(blocks) = stretches.next().await
        && to.send(blocks).await.is_ok()
    {}
}

/// Fetches several stretches at once, as the source may be far away, and hands them on in order.
async fn fetch(
    client: Client,
    (mut reached, head): (Height, Height),
    until: Timestamp,
    to: mpsc::Sender<Vec<UnparsedBlock>>,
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
            None => page(&client, reached + 1).await,
        };
        let blocks =
            blocks.with_context(|| format!("cannot read the chain past height {reached}"))?;
        let last = blocks.last().expect("a page is not empty").checkpoint();
        (reached, time) = (last.height, last.time);
        to.send(blocks).await?;
    }
    Ok(())
}

async fn stretch(
    client: Client,
    heights: RangeInclusive<u64>,
) -> Result<Vec<UnparsedBlock>, ReadError> {
    let mut blocks = Vec::new();
    while let Some(next) = heights.clone().nth(blocks.len()) {
        blocks.extend(page(&client, Height(next)).await?);
    }
    blocks.truncate(heights.count());
    Ok(blocks)
}

async fn page(client: &Client, first: Height) -> Result<Vec<UnparsedBlock>, ReadError> {
    let mut follower = client.follow(first, 0);
    let first = follower.next_unparsed(PAGE_WITHIN).await?;
    Ok(std::iter::successors(Some(first), |_| follower.next_at_hand()).collect())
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
