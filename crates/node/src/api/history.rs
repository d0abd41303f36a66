//! Finds for clients what the validator has executed, in memory if it can and else in the store.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tallyrun_protocol::{
    BlockResults, CertifiedBlock, Checkpoint, CheckpointProof, Digest, EnvelopeResult, Height,
    Timestamp,
    api::{Code, Problem},
};
use tallyrun_store as store;
use tokio::time::sleep;

use crate::{
    api::{
        copies::{self, Waste},
        extract::Caller,
        shared::Shared,
    },
    certification::{ExecutedBlock, Place, Progress},
    clients::problem::{RETRY_MS, internal, refuse, retry},
};

pub(crate) const REBUILDING: &str = "a damaged file of the index of envelopes is being rebuilt";
const REBUILD_WAIT: Duration = Duration::from_millis(100);
const REBUILD_WAITS: u32 = 8;

pub(crate) enum Search {
    Found(Place),
    /// Not executed yet, but on its way.
    Coming,
    /// This proves nothing: see [`absent_through`].
    NotFound,
}

/// Looks through the envelope's window or, without its expiry, through all history.
pub(crate) async fn search(
    caller: &Caller,
    id: Digest,
    expiry: Option<Timestamp>,
) -> Result<Search, Problem> {
    let shared = &*caller.shared;
    let since = expiry.map_or(Timestamp(0), |expiry| window_start(shared, expiry));
    let consult = move |shared: &Shared| shared.history.candidates(&id, since);
    // Every submission comes this way, and the index of the live windows is small and cached.
    let live = expiry.is_some_and(|expiry| expiry >= shared.now());
    let mut heights = match live.then(|| consult(shared)) {
        Some(Ok(heights)) => heights,
        _ => by_the_index(caller, consult).await?,
    };
    heights.sort_unstable();
    for height in heights {
        if height > shared.certification.progress().executed {
            return Ok(Search::Coming);
        }
        let block = match executed_block(caller, height).await {
            // A receipt takes no proof.
            Err(Problem { code: Code::Pruned, .. }) => unprovable_block(caller, height).await,
            block => block,
        };
        let block = match block {
            Err(Problem { code: Code::Pruned, .. }) => continue,
            block => block?,
        };
        if let Some(position) = block.results.iter().position(|result| result.envelope == id) {
            return Ok(Search::Found(Place { block, position }));
        }
    }
    Ok(Search::NotFound)
}

/// Whether the index alone shows that a [`search`] would not find this envelope, which must be live.
pub(crate) fn is_plainly_new(shared: &Shared, id: Digest, expiry: Timestamp) -> bool {
    let candidates = shared.history.candidates(&id, window_start(shared, expiry));
    candidates.is_ok_and(|heights| heights.is_empty())
}

/// Looks through all history for a notice that is filed under `id`, and that `look` finds in a block.
pub(crate) async fn search_notices(
    caller: &Caller,
    id: Digest,
    look: impl Fn(&ExecutedBlock) -> Option<usize>,
) -> Result<Option<(Arc<ExecutedBlock>, usize)>, Problem> {
    let consult = move |shared: &Shared| shared.history.candidates(&id, Timestamp(0));
    for height in by_the_index(caller, consult).await? {
        caller.shared.certification.wait_for(|progress| progress.executed >= height).await;
        let block = match executed_block(caller, height).await {
            Err(Problem { code: Code::Pruned, .. }) => continue,
            block => block?,
        };
        if let Some(position) = look(&block) {
            return Ok(Some((block, position)));
        }
    }
    Ok(None)
}

/// The checkpoint up to which this validator holds the results of every block that could have
/// committed the envelope, if it is in none of them. Straight after a snapshot from peers, the results
/// end before the state does.
pub(crate) async fn absent_through(
    caller: &Caller,
    id: Digest,
    expiry: Timestamp,
) -> Result<Option<Checkpoint>, Problem> {
    let since = window_start(&caller.shared, expiry);
    let find = move |shared: &Shared| shared.history.find(&id, since);
    match by_the_index(caller, find).await? {
        store::Lookup::Absent { through } => Ok(Some(through)),
        store::Lookup::Found { .. } | store::Lookup::Unknown => Ok(None),
    }
}

/// Damage that a search meets in an index is rebuilt at once. That of a recent file takes only a moment.
async fn by_the_index<T: Send + 'static>(
    caller: &Caller,
    search: impl Fn(&Shared) -> store::Result<T> + Copy + Send + 'static,
) -> Result<T, Problem> {
    for _ in 0..REBUILD_WAITS {
        match off_thread(caller, move |shared| Ok(search(shared))).await? {
            Err(store::Error::Damaged { .. }) => sleep(REBUILD_WAIT).await,
            found => return found.map_err(internal),
        }
    }
    Err(retry(Code::CatchingUp, REBUILDING, RETRY_MS))
}

/// Remembers the first height of the latest results that are held without a gap, and its time.
#[derive(Default)]
pub(crate) struct Coverage(Mutex<(Height, Timestamp)>);

impl Coverage {
    /// Whether a [`search`] sees every block so far that could have committed an envelope with this expiry.
    pub(crate) fn holds_window(&self, shared: &Shared, expiry: Timestamp) -> bool {
        let executed = shared.certification.progress().executed;
        let (first, last) = shared.history.executed_heights().into_inner();
        if last < executed || first <= Height(1) {
            return last >= executed;
        }
        let mut known = self.0.lock();
        if known.0 != first {
            let Ok(Some(checkpoint)) = shared.history.checkpoint(first) else { return false };
            *known = (first, checkpoint.time);
        }
        known.1 <= window_start(shared, expiry)
    }
}

fn window_start(shared: &Shared, expiry: Timestamp) -> Timestamp {
    Timestamp(expiry.0.saturating_sub(shared.genesis.parameters.horizon_ms))
}

async fn executed_block(caller: &Caller, height: Height) -> Result<Arc<ExecutedBlock>, Problem> {
    // The block at which a snapshot was loaded may be in memory without its results.
    if let Some(recent) = caller.shared.certification.block(height).filter(|it| it.has_results()) {
        return Ok(recent);
    }
    if let Some(old) = caller.shared.old_blocks.get(&height) {
        return Ok(old);
    }
    // Of all who ask for one height at once, one loads it. This blocks a history thread and not a
    // task, or everybody would wait for a loader whose address is made to wait.
    let load = move |shared: &Shared| {
        shared.old_blocks.get_or_insert_with(&height, || {
            let (proof, results) = proven(shared, height)?;
            Ok(Arc::new(ExecutedBlock::proven(proof, results)))
        })
    };
    off_thread(caller, load).await
}

/// What lies below a gap may be of another chain, so peers are first given the chance to show that.
async fn unprovable_block(caller: &Caller, height: Height) -> Result<Arc<ExecutedBlock>, Problem> {
    let load = move |shared: &Shared| {
        let Progress { executed, gaps_checked, .. } = shared.certification.progress();
        let unchecked = store::Heights::from_iter([gaps_checked.unwrap_or(height) + 1..=executed]);
        if unchecked.without(&shared.history.with_results()).count() > 0 {
            return Err(pruned(shared));
        }
        let (checkpoint, results) = stored_results(shared, height)?;
        Ok(Arc::new(ExecutedBlock::unprovable(checkpoint, results)))
    };
    off_thread(caller, load).await
}

pub(crate) async fn off_thread<T: Send + 'static>(
    caller: &Caller,
    read: impl FnOnce(&Shared) -> Result<T, Problem> + Send + 'static,
) -> Result<T, Problem> {
    let shared = caller.shared.clone();
    caller.address.read_history(move || read(&shared)).await
}

/// Waits until the block is certified, and gives the proof that a client believes. If the block's epoch
/// has ended, that leads up to the epoch's closing checkpoint.
pub(crate) async fn proof(
    caller: &Caller,
    block: &ExecutedBlock,
) -> Result<CheckpointProof, Problem> {
    if block.is_unprovable {
        return Err(pruned(&caller.shared));
    }
    let (shared, proof) = (&caller.shared, block.proof().await);
    let basis = match proof {
        Some(proof) => match shared.epochs.lock().newer_basis(&proof) {
            Some(end) => end.checkpoint.height,
            None => return Ok(proof),
        },
        None => block.checkpoint.height,
    };
    shared.certification.wait_for(|progress| progress.certified >= basis).await;
    let checkpoint = block.checkpoint;
    off_thread(caller, move |shared| stored_proof(shared, &checkpoint)).await
}

/// The same, if that takes no wait and no look into the store.
pub(crate) fn proof_at_hand(shared: &Shared, block: &ExecutedBlock) -> Option<CheckpointProof> {
    block.known_proof().filter(|proof| shared.epochs.lock().newer_basis(proof).is_none())
}

/// A certified height, with the envelopes that reach `index` or beyond.
pub(crate) fn certified_block(
    shared: &Shared,
    height: Height,
    index: u32,
) -> Result<(CertifiedBlock, Waste), Problem> {
    let (proof, BlockResults { envelopes: results, notices }) = proven(shared, height)?;
    let committed = shared.history.committed(height).map_err(unreadable)?;
    let protocol = shared.epochs.lock().at(height).record().protocol;
    let batches = committed.ok_or_else(|| lacks(shared, height))?.batches;
    let end = |result: &EnvelopeResult| result.first_index as usize + result.outcomes.len();
    let wanted = results.iter().filter(|result| end(result) > index as usize);
    let (envelopes, waste) = copies::select(&batches, protocol, wanted.map(|it| it.envelope))
        .ok_or_else(|| lacks(shared, height))?;
    Ok((CertifiedBlock { envelopes, results, notices, proof }, waste))
}

/// The lowest height from which blocks and results are held without a gap.
pub(crate) fn oldest(shared: &Shared) -> Height {
    let history = &shared.history;
    *history.committed_heights().start().max(history.executed_heights().start())
}

/// How many heights are not held whole. It is at least 1 until the validator has caught up, since it
/// cannot know before.
pub(crate) fn missing(shared: &Shared) -> u64 {
    let is_current = shared.answering().is_ok();
    let executed =
        store::Heights::from_iter([Height(1)..=shared.certification.progress().executed]);
    executed.without(&shared.history.whole_heights()).count().max((!is_current).into())
}

pub(crate) fn check_held(shared: &Shared, height: Height) -> Result<(), Problem> {
    if height < oldest(shared) && !shared.history.whole_heights().contains(height) {
        return Err(pruned(shared));
    }
    Ok(())
}

/// Also of a height whose block has been pruned.
pub(crate) fn proof_of(shared: &Shared, height: Height) -> Result<CheckpointProof, Problem> {
    let checkpoint = shared.history.checkpoint(height).map_err(unreadable)?;
    stored_proof(shared, &checkpoint.ok_or_else(|| lacks(shared, height))?)
}

fn proven(shared: &Shared, height: Height) -> Result<(CheckpointProof, BlockResults), Problem> {
    let (checkpoint, results) = stored_results(shared, height)?;
    Ok((stored_proof(shared, &checkpoint)?, results))
}

fn stored_results(shared: &Shared, height: Height) -> Result<(Checkpoint, BlockResults), Problem> {
    shared.history.results(height).map_err(unreadable)?.ok_or_else(|| lacks(shared, height))
}

fn stored_proof(shared: &Shared, checkpoint: &Checkpoint) -> Result<CheckpointProof, Problem> {
    let (history, height) = (&shared.history, checkpoint.height);
    let end = shared.epochs.lock().end_of(checkpoint.epoch).cloned();
    let certificate = match end {
        None => history.certificate(height).map_err(unreadable)?,
        end => end,
    };
    // While catching up, the certificate can be for a height that is not executed yet.
    let unproven =
        || retry(Code::CatchingUp, format!("height {height} has no proof here yet"), 100);
    history
        .proof(checkpoint, certificate.ok_or_else(unproven)?)
        .map_err(unreadable)?
        // A snapshot may have taken the validator off the chain that this height is of.
        .filter(CheckpointProof::is_linked)
        .ok_or_else(unproven)
}

fn unreadable(error: store::Error) -> Problem {
    match error {
        // The store has logged the damage, and counts the height as a gap.
        store::Error::Pruned | store::Error::Damaged { .. } => {
            refuse(Code::Pruned, store::Error::Pruned)
        }
        _ => internal(error),
    }
}

/// A snapshot from peers may have skipped the height since the request was checked. Only the lack of
/// a height that the store claims to hold is a fault.
fn lacks(shared: &Shared, height: Height) -> Problem {
    if !shared.history.whole_heights().contains(height) {
        return pruned(shared);
    }
    internal(format!("the store lacks a part of height {height}"))
}

fn pruned(shared: &Shared) -> Problem {
    let held = shared.history.whole_heights();
    refuse(
        Code::Pruned,
        format!("{}. Of the chain's heights it holds {held}", store::Error::Pruned),
    )
}
