//! The saved states that peers are fetching, which stay open even if their files are deleted.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tallyrun_protocol::{Digest, Height, ValidatorId};
use tallyrun_state::{SavedState, SnapshotError};

use super::stack::Stack;

/// A loan ends when its peer has not asked for this long.
const LEASE: Duration = Duration::from_secs(10);
/// A peer fetches two chunks of several pieces at a time, and begins others in between.
const KEPT_CHUNKS: usize = 3;

/// What each peer last asked about, and when. No peer can end another's loan.
#[derive(Default)]
pub(super) struct Loans(BTreeMap<ValidatorId, (Arc<Loan>, Instant)>);

pub(crate) struct Loan {
    pub stack: Stack,
    /// Absent until a chunk has been asked for. The loans of one height share it.
    state: Arc<Mutex<Option<SavedState>>>,
    /// How often each chunk has been asked for. The loans of one snapshot share it, whatever their deltas.
    asked: Arc<Mutex<BTreeMap<usize, u64>>>,
    /// The last chunks that were too long for one answer.
    long: Mutex<VecDeque<(usize, Bytes)>>,
}

impl Loans {
    pub(super) fn end_those_of(&mut self, file: &Path) {
        self.0.retain(|_, (loan, _)| {
            loan.stack.base.path() != file && loan.stack.deltas.iter().all(|it| it.path() != file)
        });
    }

    /// `kept` gives the files of that height, if they have not been deleted.
    pub(super) fn lend(
        &mut self,
        peer: ValidatorId,
        wanted: Height,
        kept: impl FnOnce() -> Option<Stack>,
    ) -> Option<Arc<Loan>> {
        let is_wanted = |(loan, _): &&(Arc<Loan>, _)| loan.stack.height() == wanted;
        let loan = match self.0.get(&peer).filter(is_wanted) {
            Some((loan, _)) => loan.clone(),
            None => {
                let (stack, state) = match self.0.values().find(is_wanted) {
                    Some((other, _)) => (other.stack.clone(), other.state.clone()),
                    None => (kept()?, Arc::default()),
                };
                let alike =
                    self.0.values().find(|(other, _)| Arc::ptr_eq(&other.stack.base, &stack.base));
                let asked = alike.map(|(other, _)| other.asked.clone()).unwrap_or_default();
                Arc::new(Loan { stack, state, asked, long: Mutex::default() })
            }
        };
        self.0.insert(peer, (loan.clone(), Instant::now()));
        Some(loan)
    }

    /// Ends those that are idle. Liars can keep a deleted snapshot open each, so while space `is_short` it
    /// also ends the loans of the oldest, if more than two are open.
    pub(super) fn end(&mut self, is_short: bool, is_kept: impl Fn(Height) -> bool) {
        self.0.retain(|_, (_, asked_at)| asked_at.elapsed() <= LEASE);
        let base = |loan: &Loan| loan.stack.base.checkpoint().height;
        let bases = self.0.values().map(|(loan, _)| base(loan));
        let deleted = BTreeSet::from_iter(bases.filter(|&height| !is_kept(height)));
        if is_short && deleted.len() > 2 {
            self.0.retain(|_, (loan, _)| Some(&base(loan)) != deleted.first());
        }
    }
}

impl Loan {
    /// Notes that a chunk is asked for, and checks it the second time, the fourth, and so on. Whoever gets a false
    /// chunk comes back, and checking each time would use up the budget for serving.
    pub(crate) fn check_if_repeated(
        &self,
        network: Digest,
        index: usize,
    ) -> Result<(), SnapshotError> {
        let (state, mut asked) = (self.state(network)?, self.asked.lock());
        if index >= state.chunk_count() {
            return Ok(());
        }
        let times = asked.entry(index).or_default();
        *times += 1;
        if *times > 1 && times.is_power_of_two() { state.check(index) } else { Ok(()) }
    }

    fn state(&self, network: Digest) -> Result<MappedMutexGuard<'_, SavedState>, SnapshotError> {
        let mut state = self.state.lock();
        let opened = state.take().map_or_else(|| self.stack.open(network), Ok)?;
        Ok(MutexGuard::map(state, |state| state.insert(opened)))
    }

    /// Puts a chunk together from the snapshot and its deltas. One of over `long_bytes` is kept for a while.
    pub(crate) fn chunk(
        &self,
        network: Digest,
        index: usize,
        long_bytes: usize,
    ) -> Result<Option<Bytes>, SnapshotError> {
        let (state, mut long) = (self.state(network)?, self.long.lock());
        if let Some((_, chunk)) = long.iter().find(|(kept, _)| *kept == index) {
            return Ok(Some(chunk.clone()));
        }
        let Some(chunk) = state.chunk(index)?.map(Bytes::from) else { return Ok(None) };
        if chunk.len() > long_bytes {
            long.push_front((index, chunk.clone()));
            long.truncate(KEPT_CHUNKS);
        }
        Ok(Some(chunk))
    }
}
