//! What the execution thread has to do.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex};
use tallyrun_protocol::{AccountId, AccountProof, CommittedBlock, Height};
use tallyrun_state::{Seal, State};
use tokio::sync::oneshot;

use crate::execution::certification::ExecutedBlock;

/// Past either of these, committed blocks wait in the store instead of in memory.
const MAX_QUEUED_WORK: u64 = 32 << 20;
const MAX_QUEUED_BLOCKS: usize = 1_024;
const MAX_QUEUED_READS: usize = 4_096;

pub type Read = (AccountId, oneshot::Sender<(AccountProof, Arc<ExecutedBlock>)>);

/// A state from peers, which has been saved with its seal.
pub struct Restoration {
    pub state: State,
    pub seal: Seal,
}

#[derive(Default)]
pub struct ExecutionQueue {
    items: Mutex<Items>,
    changed: Condvar,
}

#[derive(Default)]
struct Items {
    committed: Height,
    /// In rising order, with gaps where there was no room, each with the time of its commit.
    blocks: VecDeque<(CommittedBlock, Instant)>,
    reads: Vec<Read>,
    restoration: Option<Box<Restoration>>,
    closed: bool,
}

pub enum Task {
    Prove(Vec<Read>),
    Execute(CommittedBlock, Instant),
    ExecuteFromStore(Height),
    Restore(Box<Restoration>),
}

impl ExecutionQueue {
    /// Announces that the store holds the chain up to `height`.
    pub fn stored(&self, height: Height) {
        let mut items = self.items.lock();
        items.committed = items.committed.max(height);
        self.changed.notify_one();
    }

    /// Hands over a block that has been appended to the store.
    pub fn commit(&self, committed: CommittedBlock) {
        let mut items = self.items.lock();
        items.committed = committed.block.height;
        let span = |(first, _): &(CommittedBlock, _)| committed.block.work - first.block.work;
        if items.blocks.front().map_or(0, span) <= MAX_QUEUED_WORK
            && items.blocks.len() < MAX_QUEUED_BLOCKS
        {
            items.blocks.push_back((committed, Instant::now()));
        }
        self.changed.notify_one();
    }

    /// Hands over a certified state, to go on from if it is ahead.
    pub fn restore(&self, restoration: Restoration) {
        self.items.lock().restoration = Some(restoration.into());
        self.changed.notify_one();
    }

    /// The account in the latest executed state, unless too many are waiting.
    pub async fn read(&self, id: AccountId) -> Option<(AccountProof, Arc<ExecutedBlock>)> {
        let (reply, answer) = oneshot::channel();
        {
            let mut items = self.items.lock();
            if items.reads.len() >= MAX_QUEUED_READS {
                return None;
            }
            items.reads.push((id, reply));
        }
        self.changed.notify_one();
        answer.await.ok()
    }

    pub fn close(&self) {
        self.items.lock().closed = true;
        self.changed.notify_all();
    }

    /// Reads and blocks take turns, so that neither can starve the other.
    pub fn next(&self, height: Height, may_read: bool) -> Option<Task> {
        let mut items = self.items.lock();
        while !items.closed {
            if let Some(restoration) = items.restoration.take() {
                return Some(Task::Restore(restoration));
            }
            let behind = height <= items.committed;
            if !items.reads.is_empty() && (may_read || !behind) {
                return Some(Task::Prove(std::mem::take(&mut items.reads)));
            }
            items.blocks.retain(|(queued, _)| queued.block.height >= height);
            match items.blocks.pop_front_if(|(first, _)| first.block.height == height) {
                Some((block, committed_at)) => return Some(Task::Execute(block, committed_at)),
                None if behind => return Some(Task::ExecuteFromStore(height)),
                None => self.changed.wait(&mut items),
            }
        }
        None
    }

    /// Returns after a second at most, since the missing block may have been filled in instead.
    pub fn wait_for_restoration(&self) {
        let waiting = |items: &mut Items| items.restoration.is_none() && !items.closed;
        self.changed.wait_while_for(&mut self.items.lock(), waiting, Duration::from_secs(1));
    }

    pub fn wait_until_closed(&self) {
        self.changed.wait_while(&mut self.items.lock(), |items| !items.closed);
    }
}
