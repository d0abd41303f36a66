//! What the execution thread has to do.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex};
use tallyrun_protocol::{Batch, Block, Checkpoint, CommittedBlock, Digest, Height, api::Problem};
use tallyrun_state::State;
use tokio::{
    sync::{oneshot, watch},
    time::timeout,
};

use crate::{
    certification::ExecutedBlock,
    clients::{address::Address, memory::Held},
};

/// Past either of these, committed blocks wait in the store instead of in memory.
const MAX_QUEUED_WORK: u64 = 4 * tallyrun_protocol::Parameters::MAX_BLOCK_WORK;
const MAX_QUEUED_BLOCKS: usize = 1_024;
const MAX_READS_PER_TURN: usize = 4_096;
/// What a read and its proof take, apart from the account's holdings.
const READ_BYTES: usize = 2 << 10;
/// A block commits within two message delays of its execution, unless the chain has stalled. Taking a
/// slow chain for a stalled one costs only a second execution.
pub(crate) const READ_PATIENCE: Duration = Duration::from_secs(1);

/// A read that is dropped unanswered is asked again, if its client is still there.
pub(crate) struct Read {
    /// Whether tentative blocks must be undone for it.
    pub committed_only: bool,
    /// It may be shown a state as early as this, if the chain stands still and no later one is certified.
    pub min_height: Height,
    pub payer: Arc<Address>,
    pub answer: Box<Answer>,
}

/// Looks at the state if the reader can pay for that, replies, and returns how many bytes it copied.
type Answer = dyn FnOnce(&State, Shown) -> usize + Send;

/// The block after which a state was read. It comes only if that block commits.
pub(crate) type Shown = watch::Receiver<Option<Arc<ExecutedBlock>>>;

#[derive(Default)]
pub(crate) struct ExecutionQueue {
    items: Mutex<Items>,
    changed: Condvar,
}

#[derive(Default)]
struct Items {
    committed: Height,
    /// In rising order, with gaps where there was no room, each with the time of its commit.
    blocks: VecDeque<(CommittedBlock, Instant)>,
    /// The blocks that will most likely commit next, in rising order. They stay until they do, since
    /// they may have to be executed more than once.
    candidates: Vec<(Block, Vec<Batch>)>,
    /// A read has had the candidates undone, and they rest until there is a new one.
    stalled: bool,
    reads: Vec<Read>,
    /// The height of a snapshot from peers, which has been saved with its seal.
    restoration: Option<Height>,
    /// Execution has no state yet, and builds the genesis only if no snapshot is to come.
    awaits_offers: bool,
    wants_snapshot: bool,
    closed: bool,
}

pub(crate) enum Task {
    Prove(Vec<Read>),
    Execute(CommittedBlock, Instant),
    ExecuteTentatively(Block, Vec<Batch>),
    ExecuteFromStore(Height),
    Restore(Height),
    SaveSnapshot,
}

impl ExecutionQueue {
    /// Announces that the store holds the chain up to `height`.
    pub(crate) fn stored(&self, height: Height) {
        let mut items = self.items.lock();
        items.committed = items.committed.max(height);
        self.changed.notify_one();
    }

    /// Hands over a block that has been appended to the store.
    pub(crate) fn commit(&self, committed: CommittedBlock) {
        let mut items = self.items.lock();
        items.committed = committed.block.height;
        items.candidates.retain(|(block, _)| block.height > committed.block.height);
        let span = |(first, _): &(CommittedBlock, _)| committed.block.work - first.block.work;
        if items.blocks.front().map_or(0, span) <= MAX_QUEUED_WORK
            && items.blocks.len() < MAX_QUEUED_BLOCKS
        {
            items.blocks.push_back((committed, Instant::now()));
        }
        self.changed.notify_one();
    }

    /// Hands over the next block to execute, which the store has lost.
    pub(crate) fn supply(&self, committed: CommittedBlock) {
        let mut items = self.items.lock();
        items.blocks.retain(|(queued, _)| queued.block.height > committed.block.height);
        items.blocks.push_front((committed, Instant::now()));
        self.changed.notify_one();
    }

    /// Hands over a block that may yet be abandoned, in place of any at its height or above.
    pub(crate) fn offer(&self, block: Block, batches: Vec<Batch>) {
        let mut items = self.items.lock();
        items.candidates.retain(|(earlier, _)| earlier.height < block.height);
        items.candidates.push((block, batches));
        items.stalled = false;
        self.changed.notify_one();
    }

    /// Announces a saved snapshot, to go on from if it is ahead.
    pub(crate) fn restore(&self, height: Height) {
        self.items.lock().restoration = Some(height);
        self.end_wait_for_offers();
    }

    /// Has a snapshot taken out of turn, in place of one that is damaged.
    pub(crate) fn ask_for_snapshot(&self) {
        self.items.lock().wants_snapshot = true;
        self.changed.notify_one();
    }

    /// Returns false if the validator is stopping.
    pub(crate) fn wait_for_offers(&self) -> bool {
        let mut items = self.items.lock();
        items.awaits_offers = true;
        self.changed.wait_while(&mut items, |items| items.awaits_offers && !items.closed);
        !items.closed
    }

    pub(crate) fn awaits_offers(&self) -> bool {
        self.items.lock().awaits_offers
    }

    pub(crate) fn end_wait_for_offers(&self) {
        self.items.lock().awaits_offers = false;
        self.changed.notify_one();
    }

    /// What `look` finds in the state after a committed block, the latest executed one or a later one.
    /// It also says how many bytes it has copied. The address pays for those, and for the time.
    ///
    /// It looks at the state as it is, and what it finds stays here until that block has committed. If
    /// the block is undone or takes too long, it looks again without tentative blocks.
    ///
    /// In a stall it is the latest certified block instead, unless that is below `min_height`.
    pub(crate) async fn read<T: Send + 'static>(
        &self,
        address: &Arc<Address>,
        min_height: Height,
        look: impl Fn(&State) -> (T, usize) + Copy + Send + 'static,
    ) -> Result<(T, Held, Arc<ExecutedBlock>), Problem> {
        let mut committed_only = false;
        loop {
            let (found, held, mut block) =
                self.look(address, look, committed_only, min_height).await?;
            let committed = timeout(READ_PATIENCE, block.wait_for(Option::is_some)).await;
            if let Some(block) = committed.ok().and_then(|block| block.ok()?.clone()) {
                return Ok((found, held, block));
            }
            committed_only = true;
        }
    }

    /// What `look` finds at once, in a state whose last blocks may yet be undone. No client may be told it.
    pub(crate) async fn glance<T: Send + 'static>(
        &self,
        address: &Arc<Address>,
        look: impl Fn(&State) -> (T, usize) + Copy + Send + 'static,
    ) -> Result<T, Problem> {
        Ok(self.look(address, look, false, Height(u64::MAX)).await?.0)
    }

    async fn look<T: Send + 'static>(
        &self,
        address: &Arc<Address>,
        look: impl Fn(&State) -> (T, usize) + Copy + Send + 'static,
        committed_only: bool,
        min_height: Height,
    ) -> Result<(T, Held, Shown), Problem> {
        loop {
            address.wait_until_it_may_prove().await;
            let (reply, replied) = oneshot::channel();
            let (mut held, payer) = (address.hold(READ_BYTES)?, address.clone());
            let answer = Box::new(move |state: &State, block: Shown| {
                if reply.is_closed() {
                    return 0;
                }
                let copied = payer.prove(|| {
                    let (found, bytes) = look(state);
                    // The client may have gone meanwhile.
                    let _ = reply.send(held.grow(bytes).map(|()| (found, held, block)));
                    bytes
                });
                copied.unwrap_or(0)
            });
            self.ask(Read { committed_only, min_height, payer: address.clone(), answer });
            if let Ok(replied) = replied.await {
                return replied;
            }
        }
    }

    fn ask(&self, read: Read) {
        let mut items = self.items.lock();
        items.stalled |= read.committed_only;
        items.reads.push(read);
        self.changed.notify_one();
    }

    pub(crate) fn close(&self) {
        self.items.lock().closed = true;
        self.changed.notify_all();
    }

    /// Reads and blocks take turns, so that neither can starve the other.
    ///
    /// The state holds the committed chain up to `last`, and then the `tentative` blocks.
    pub(crate) fn next(
        &self,
        last: &Checkpoint,
        tentative: &[Digest],
        may_read: bool,
    ) -> Option<Task> {
        let (mut items, height) = (self.items.lock(), last.height + 1);
        while !items.closed {
            if let Some(restoration) = items.restoration.take() {
                return Some(Task::Restore(restoration));
            }
            if std::mem::take(&mut items.wants_snapshot) {
                return Some(Task::SaveSnapshot);
            }
            let behind = height <= items.committed;
            let candidate = items.next_candidate(last, tentative).filter(|_| !behind);
            if !items.reads.is_empty() && (may_read || !behind && candidate.is_none()) {
                let turn = items.reads.len().min(MAX_READS_PER_TURN);
                return Some(Task::Prove(items.reads.drain(..turn).collect()));
            }
            if let Some((block, batches)) = candidate.cloned() {
                return Some(Task::ExecuteTentatively(block, batches));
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

    /// Waits for a snapshot, or for the `missing` block to be supplied. Returns after a second at most, since
    /// it may have been filled in instead.
    pub(crate) fn wait_for_restoration(&self, missing: Height) {
        let waiting = |items: &mut Items| {
            let has_come = items.blocks.front().is_some_and(|(it, _)| it.block.height == missing);
            !has_come && items.restoration.is_none() && !items.closed
        };
        self.changed.wait_while_for(&mut self.items.lock(), waiting, Duration::from_secs(1));
    }

    pub(crate) fn wait_until_closed(&self) {
        self.changed.wait_while(&mut self.items.lock(), |items| !items.closed);
    }
}

impl Items {
    /// The first candidate that is not in the state, if its parent is.
    fn next_candidate(
        &self,
        last: &Checkpoint,
        tentative: &[Digest],
    ) -> Option<&(Block, Vec<Batch>)> {
        let is_new = |block: &Block| block.height > last.height && !tentative.contains(&block.id());
        let next @ (block, _) = self.candidates.iter().find(|(block, _)| is_new(block))?;
        // The genesis checkpoint names the network, and not the genesis block.
        let follows_last = block.parent == last.block || block.height == Height(1);
        (!self.stalled && (follows_last || tentative.contains(&block.parent))).then_some(next)
    }
}
