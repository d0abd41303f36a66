//! Computing lost results again, from the blocks that this validator holds.
//!
//! It executes them in a second state, from the genesis or a snapshot. A result is kept only once a
//! checkpoint at or above it has been confirmed, by one that is stored or that a committed block carries.

use std::{
    collections::VecDeque,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use tallyrun_protocol::{BlockResults, Checkpoint, CommittedBlock, Genesis, Height};
use tallyrun_state::{SnapshotFile, State};
use tallyrun_store::{Disk, Error, Heights, Reader};

use super::{
    fetcher::Fetcher,
    filler::Filler,
    schedule::{Gap, Obstacle},
};
use crate::{execution::serial, snapshots::SnapshotStore};

/// It saves what it has, and pauses, once in this time.
pub(super) const TURN: Duration = Duration::from_millis(500);
/// The state of a larger snapshot, with some five million accounts, is not held twice if peers can help.
const SMALL_SNAPSHOT_BYTES: u64 = 64 << 20;

pub(crate) struct Recompute {
    pub genesis: Arc<Genesis>,
    pub balances: Option<PathBuf>,
    pub snapshot_store: Arc<SnapshotStore>,
    pub history: Reader,
    pub disk: Disk,
    /// See [`Hooks`](crate::Hooks).
    pub takes_state_for_large: bool,
}

/// One run through consecutive blocks.
struct Plan {
    /// Without one it begins at the genesis.
    snapshot: Option<Arc<SnapshotFile>>,
    from: Height,
    /// The heights whose results it would supply.
    heights: Heights,
    last: Height,
}

/// With a second state a plan may take days, so none is repeated lightly.
#[derive(Default)]
pub(super) struct Plans {
    chosen: Option<Plan>,
    /// The heights whose results it has tried to compute, and which blocks were missing then.
    tried: (Heights, Vec<Gap>),
}

impl Plans {
    /// Peers are quicker for a few heights of a long chain, but what comes from them brings its blocks
    /// again, and takes several times the space.
    pub(super) fn better_than_fetching(&self, recompute: &Recompute, gaps: &Heights) -> Heights {
        let is_better = |plan: &Plan| {
            recompute.is_state_small() && 2 * plan.heights.count() >= plan.last.since(plan.from)
        };
        self.untried(recompute, gaps).filter(is_better).map(|it| it.heights).unwrap_or_default()
    }

    /// Returns the heights that the plan would execute.
    pub(super) fn choose(&mut self, recompute: &Recompute, gaps: &Heights) -> Option<Gap> {
        self.chosen = self.untried(recompute, gaps);
        self.chosen.as_ref().map(|plan| plan.from + 1..=plan.last)
    }

    fn untried(&self, recompute: &Recompute, gaps: &Heights) -> Option<Plan> {
        let is_same = self.tried.1 == recompute.history.with_blocks().gaps();
        recompute.plan(&if is_same { gaps.without(&self.tried.0) } else { gaps.clone() })
    }
}

impl Filler {
    pub(super) fn compute_again(&self, plans: &mut Plans, fetcher: &mut Fetcher) -> Result<bool> {
        self.check_space()?;
        let plan = plans.chosen.take().expect("the task is listed by its plan");
        if let Err(error) = self.recompute.run(&plan, || fetcher.pause()) {
            tracing::warn!("cannot compute results again: {error:#}");
            // With room, or from an earlier state, the same heights are worth another try.
            ensure!(!matches!(error.downcast_ref(), Some(Error::Full(_))), Obstacle::DiskSpace);
            if self.give_up_snapshot(&error) {
                return Ok(false);
            }
        }
        let tried = Heights::from_iter(plans.tried.0.ranges().chain(plan.heights.ranges()));
        plans.tried =
            (tried.without(&self.history.whole_heights()), self.history.with_blocks().gaps());
        Ok(true)
    }
}

pub(super) fn execute(state: &mut State, committed: &CommittedBlock) -> (Checkpoint, BlockResults) {
    let (_, executed) = serial::execute(state, committed);
    (executed.checkpoint, BlockResults { envelopes: executed.results, notices: executed.notices })
}

impl Recompute {
    pub(super) fn is_state_small(&self) -> bool {
        !self.takes_state_for_large && self.snapshot_store.base_bytes() <= SMALL_SNAPSHOT_BYTES
    }

    /// For those of these heights that lack only their results, if any can be reached.
    fn plan(&self, gaps: &Heights) -> Option<Plan> {
        let blocks = self.history.with_blocks();
        let lacking = gaps.without(&self.history.with_results());
        blocks.ranges().rev().find_map(|held| {
            let lacking = lacking.intersection(&Heights::from_iter([held.clone()]));
            let (snapshot, from) = lacking.ranges().find_map(|range| {
                let snapshot = self.snapshot_store.newest_below(*range.start());
                let from = snapshot.as_ref().map_or(Height(0), |it| it.checkpoint().height);
                held.contains(&(from + 1)).then_some((snapshot, from))
            })?;
            let heights = lacking.intersection(&Heights::from_iter([from + 1..=*held.end()]));
            let last = *heights.ranges().next_back()?.end();
            Some(Plan { snapshot, from, heights, last })
        })
    }

    pub(super) fn state_of(&self, snapshot: Option<&SnapshotFile>) -> Result<State> {
        Ok(match snapshot {
            Some(snapshot) => snapshot.load(&self.genesis)?,
            None => State::genesis(&self.genesis, self.balances.as_deref())?,
        })
    }

    /// Gives up when `pause` returns false.
    fn run(&self, plan: &Plan, mut pause: impl FnMut() -> bool) -> Result<()> {
        tracing::info!(heights = %plan.heights, from = plan.from.0, "computing lost results again");
        let mut state = self.state_of(plan.snapshot.as_deref())?;
        let (mut unconfirmed, mut confirmed) = (VecDeque::<(Checkpoint, _)>::new(), Vec::new());
        let mut turn = Instant::now();
        let is_needed = |(it, _): &(Checkpoint, BlockResults)| plan.heights.contains(it.height);
        while state.checkpoint().height < plan.last || unconfirmed.iter().any(is_needed) {
            let height = state.checkpoint().height + 1;
            let Ok(Some(committed)) = self.history.committed(height) else { break };
            unconfirmed.push_back(execute(&mut state, &committed));

            let carried = committed.block.certificate.as_ref().map(|it| it.checkpoint);
            let stored = self.history.checkpoint(height).ok().flatten();
            for known in carried.into_iter().chain(stored) {
                if let Some(at) = unconfirmed.iter().position(|(it, _)| it.height == known.height) {
                    ensure!(
                        unconfirmed[at].0 == known,
                        "executing up to height {} gives another checkpoint; run `tallyrun audit`",
                        known.height
                    );
                    confirmed.extend(unconfirmed.drain(..=at).filter(is_needed));
                }
            }
            if turn.elapsed() >= TURN {
                self.disk.check_room().context("results can wait")?;
                self.disk.fill_results(&std::mem::take(&mut confirmed))?;
                if !pause() {
                    break;
                }
                turn = Instant::now();
            }
        }
        Ok(self.disk.fill_results(&confirmed)?)
    }
}
