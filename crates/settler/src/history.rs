//! Values the nets whose date began to fall due before the settler followed the chain, from the blocks of that time.
//!
//! It reads beside the settling, the newest dates first. Meanwhile such nets are [tied](crate::cover::Tie::AllOrNone).

use std::{collections::BTreeSet, time::Duration};

use tallyrun_client::{Client, ReadError};
use tallyrun_protocol::{Checkpoint, Digest, Height, Timestamp, api::Code};
use tokio::{sync::mpsc, task::JoinSet, time::Instant};

use crate::{
    Event, PAUSE_AFTER_FAILURE, Settler,
    view::View,
    worth::{Valuer, Worth},
};

/// Between dates that are no further apart, reading on is quicker than searching.
const NEAR_MS: u64 = 10_000;
/// A validator that holds more may have come back by then.
const PAUSE_AFTER_PRUNING: Duration = Duration::from_secs(60);
/// A search goes back by so many blocks, and then by twice as many each time.
const FIRST_STRIDE: u64 = 16;

type Valued = Vec<(Digest, Worth)>;

pub(crate) struct History {
    reader: Reader,
    valued: mpsc::UnboundedReceiver<Valued>,
    reading: JoinSet<Result<(), Lack>>,
    /// The dates up to this one are left alone until then.
    rest: (Timestamp, Instant),
}

enum Lack {
    /// The events of this date, and of those before it.
    Pruned(Timestamp),
    Failed(ReadError),
}

impl History {
    /// `start` is the last block that the settler has not followed.
    pub(crate) fn before(start: &Checkpoint, settler: &Settler) -> Self {
        let (sender, valued) = mpsc::unbounded_channel();
        let reader = Reader {
            client: settler.client.clone(),
            timeout: settler.timeout,
            top: (start.height, start.time),
            valued: sender,
        };
        Self { reader, valued, reading: JoinSet::new(), rest: (Timestamp(0), Instant::now()) }
    }

    /// Gives the view what has been read, and has read what it still lacks.
    pub(crate) fn inform(&mut self, view: &mut View, on_event: &mut impl FnMut(Event)) {
        let ended = self.reading.try_join_next().map(|it| it.expect("the reader does not panic"));
        while let Ok(valued) = self.valued.try_recv() {
            view.value(valued);
        }
        match ended {
            Some(Err(Lack::Pruned(date))) => {
                self.rest = (date, Instant::now() + PAUSE_AFTER_PRUNING);
                on_event(Event::Warning(format!(
                    "the validators have pruned the blocks in which the nets of time {date} and before fell due, \
                     so their prices are unknown. Two members with such a net settle all their nets \
                     that may be lopsided in one set, or none. To free those, settle or waive it by hand"
                )));
            }
            Some(Err(Lack::Failed(error))) => {
                self.rest = (view.time, Instant::now() + PAUSE_AFTER_FAILURE);
                on_event(Event::Waiting(format!("for the prices of earlier dates: {error}")));
            }
            Some(Ok(())) | None => {}
        }
        if self.reading.is_empty() {
            let mut dates = view.unvalued_dates();
            dates.retain(|&date| date > self.rest.0 || Instant::now() >= self.rest.1);
            if !dates.is_empty() {
                self.reading.spawn(self.reader.clone().read(dates));
            }
        }
    }
}

#[derive(Clone)]
struct Reader {
    client: Client,
    timeout: Duration,
    /// A block that is no earlier than any date which is left to read.
    top: (Height, Timestamp),
    valued: mpsc::UnboundedSender<Valued>,
}

impl Reader {
    async fn read(mut self, mut dates: BTreeSet<Timestamp>) -> Result<(), Lack> {
        while let Some(last) = dates.pop_last() {
            let mut first = last;
            while let Some(&near) = dates.last().filter(|&&date| first.since(date) <= NEAR_MS) {
                first = near;
                dates.pop_last();
            }
            let missed = self.go_back_to(first).await?;
            if missed < last {
                let lack = |error| {
                    if is_pruned(&error) { Lack::Pruned(last) } else { Lack::Failed(error) }
                };
                self.replay(Valuer::after(missed), last).await.map_err(lack)?;
            }
            if missed >= first {
                return Err(Lack::Pruned(missed.min(last)));
            }
        }
        Ok(())
    }

    /// Lowers the top to the first block at or after the date, or else to the first that is still held. Returns
    /// the last date of which a net may have fallen due before that block.
    async fn go_back_to(&mut self, date: Timestamp) -> Result<Timestamp, Lack> {
        // The highest block that is too early, or else pruned, in which case it has no time.
        let (mut below, mut its_time) = (0, Some(Timestamp(0)));
        let mut stride = FIRST_STRIDE;
        while below + 1 < self.top.0.0 {
            let Height(top) = self.top.0;
            let probe = Height(top - stride.min((top - below) / 2));
            stride = stride.saturating_mul(2);
            // A pruned height still has a proof, so this asks for the block.
            let block = self.client.follow(probe, u32::MAX).next_unparsed(self.timeout).await;
            match block.map(|block| block.checkpoint().time) {
                Ok(time) if time >= date => self.top = (probe, time),
                Ok(time) => (below, its_time) = (probe.0, Some(time)),
                Err(error) if is_pruned(&error) => (below, its_time) = (probe.0, None),
                Err(error) => return Err(Lack::Failed(error)),
            }
        }
        Ok(its_time.unwrap_or(self.top.1))
    }

    async fn replay(&self, mut valuer: Valuer, last: Timestamp) -> Result<(), ReadError> {
        let mut follower = self.client.follow(self.top.0, 0);
        while valuer.complete < last {
            let block = follower.next_unparsed(self.timeout).await?;
            block.notices().for_each(|notice| valuer.note(&notice));
            self.valued.send(valuer.end_block(block.checkpoint().time)).ok();
        }
        Ok(())
    }
}

fn is_pruned(error: &ReadError) -> bool {
    crate::refusal(error) == Some(Code::Pruned)
}
