//! Fetches, verifies and selects from blocks while the database is busy, within a bound on their memory.

use std::{sync::Arc, time::Duration};

use tallyrun_client::ReadError;
use tallyrun_protocol::Height;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    task::JoinSet,
};

use crate::{Error, Export, batch::Kept, part::Part};

/// A run ends with the block that takes their [sizes](tallyrun_protocol::CertifiedBlock::size) to this, which is some
/// 170,000 trades. A longer run has fewer round trips for each transaction, and holds more in memory.
const RUN_SIZE: usize = 8 << 20;
/// For one run that is being written and one that waits. A block that is larger takes all of it.
const ROOM: usize = 2 * RUN_SIZE;

type Fetched = Result<(Kept, OwnedSemaphorePermit), ReadError>;

pub(crate) struct ReadAhead {
    /// The room bounds it.
    fetched: mpsc::UnboundedReceiver<Fetched>,
    /// It has come behind the blocks of the last run, which are written first.
    failure: Option<ReadError>,
    /// Dropping it ends the task.
    _fetching: JoinSet<()>,
}

/// Consecutive blocks, and the room that they take.
pub(crate) struct Run {
    pub blocks: Vec<Kept>,
    pub room: OwnedSemaphorePermit,
}

impl ReadAhead {
    /// It waits for the first block with this `patience`, and for later ones as long as the export says.
    pub(crate) fn start(
        export: &Export,
        first: Height,
        last: Height,
        mut patience: Duration,
        mut part: Option<Part>,
    ) -> Self {
        let (mut follower, timeout) = (export.client.follow(first, 0), export.timeout);
        let ((sender, fetched), mut fetching) = (mpsc::unbounded_channel(), JoinSet::new());
        let room = Arc::new(Semaphore::new(ROOM));
        let take = move |size: usize| room.clone().acquire_many_owned(size.min(ROOM) as u32);
        fetching.spawn(async move {
            for _ in first.0..=last.0 {
                // Fetching takes memory too, which must not come on top of the largest block's.
                drop(take(1).await);
                let block = match follower.next(std::mem::replace(&mut patience, timeout)).await {
                    Ok(block) => block,
                    Err(failure) => return drop(sender.send(Err(failure))),
                };
                let room = take(block.size()).await.expect("nobody closes it");
                let kept = match &mut part {
                    Some(part) => part.select(block),
                    None => Kept { block, part: None },
                };
                sender.send(Ok((kept, room))).ok();
            }
        });
        Self { fetched, failure: None, _fetching: fetching }
    }

    /// Waits for one block, and adds those that are there already. None follows the last height.
    pub(crate) async fn next_run(&mut self) -> Result<Option<Run>, Error> {
        if let Some(failure) = self.failure.take() {
            return Err(Error::Chain(failure));
        }
        let Some(first) = self.fetched.recv().await else { return Ok(None) };
        let (block, room) = first.map_err(Error::Chain)?;
        let mut run = Run { blocks: vec![block], room };
        while run.room.num_permits() < RUN_SIZE
            && let Ok(next) = self.fetched.try_recv()
        {
            match next {
                Ok((block, room)) => {
                    run.blocks.push(block);
                    run.room.merge(room);
                }
                Err(failure) => self.failure = Some(failure),
            }
        }
        Ok(Some(run))
    }
}
