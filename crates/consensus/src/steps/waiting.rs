//! Spreading the batches that wait.
//!
//! A liar can give a batch to many and keep it from the seats, who would then seem to starve its lane. So whoever has
//! held one for a while says so, and whoever lacks it fetches it.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

use tallyrun_protocol::{Batch, Tip, Urgency, ValidatorId};

use super::Consensus;
use crate::{BatchRange, Message, Misbehaviour, liveness::hindsight::Age, query::MESSAGE_WORK};

/// What we have held for this long should be in a block.
const WAITING: Age = Age { views: 3, delays: 2 };
/// To spread a batch and commit it takes most of the time until it is overdue. So a lane that has waited that long
/// within so many views is announced sooner.
const WAITING_AGAIN: Age = Age { views: 1, delays: 0 };
const REMEMBERED_VIEWS: u64 = 32;
/// So many of those who have announced something are asked in each view. A sixth of the validators must hold a batch
/// to end the lease, so at least one in three of them is honest.
const SOURCES: usize = 3;
/// Each is asked for no further lane once it has been for this much.
const MOST_ASKED: u64 = 2 * MESSAGE_WORK;

/// What each validator has announced since we last entered a view.
pub(crate) type Announcements = BTreeMap<ValidatorId, Vec<(ValidatorId, Tip)>>;

impl Consensus {
    pub(super) fn announce_waiting(&mut self) {
        let (view, delay_ms) = (self.rules.view(), self.pacemaker.delay_ms());
        if self.holdings.is_congested(self.now.ms) {
            return;
        }
        // This view's block has usually come early, and without it we are a view further behind.
        let parent = self.high_block().unwrap_or(self.chain.committed());
        let early =
            self.candidates_of(view).map(|it| &it.block).find(|it| it.parent == parent.id());
        let waiting_for = |age: Age| {
            let age = Age { views: age.views + u64::from(early.is_none()), ..age };
            let then = self.lease.hindsight.before(age, delay_ms);
            then.map_or(Vec::new(), |then| self.starving(early.unwrap_or(parent), then))
        };
        let mut waiting = waiting_for(WAITING);
        let lanes = Vec::from_iter(waiting.iter().map(|batch| batch.lane));
        if !self.lease.have_waited.is_empty() {
            let has_waited = |batch: &Batch| self.lease.have_waited.contains_key(&batch.lane);
            waiting.retain(|batch| !has_waited(batch));
            waiting.extend(waiting_for(WAITING_AGAIN).into_iter().filter(has_waited));
        }
        self.lease.have_waited.retain(|_, last| view <= *last + REMEMBERED_VIEWS);
        // If more than f wait, then an honest lane does, which the seats have.
        let mut tips = match waiting.len() <= self.committee.max_faulty() {
            true => {
                // Those who fetched an unsigned batch would throw it away, and fetch it again in every view.
                waiting.retain(|batch| self.authenticate(batch));
                self.lease.have_waited.extend(lanes.into_iter().map(|lane| (lane, view)));
                Vec::from_iter(waiting.iter().map(|batch| (batch.lane, batch.tip())))
            }
            false => Vec::new(),
        };
        tips.extend(self.announced_forks().iter().map(|batch| (batch.lane, batch.tip())));
        if !tips.is_empty() {
            tips.sort_unstable();
            tips.dedup();
            self.outbox.broadcast(Urgency::Lazy, Message::Waiting(tips));
        }
    }

    /// Both sides of each fork that we hold in a lane which others find waiting. It may be why the lane waits.
    fn announced_forks(&mut self) -> Vec<Batch> {
        let announced = self.announcements.values().flat_map(|tips| {
            // Whoever names a lane more than once has seen its fork.
            tips.chunk_by(|first, second| first.0 == second.0).filter(|it| it.len() == 1)
        });
        let lanes = BTreeSet::from_iter(announced.map(|tips| tips[0].0));
        let forks =
            lanes.into_iter().filter_map(|lane| Some(self.lanes.fork(lane)?.map(Batch::clone)));
        let mut forks = Vec::from_iter(forks.take(self.committee.max_faulty()));
        forks.retain(|sides| sides.iter().all(|side| self.authenticate(side)));
        forks.into_flattened()
    }

    pub(super) fn on_waiting(
        &mut self,
        from: ValidatorId,
        tips: Vec<(ValidatorId, Tip)>,
    ) -> Result<(), Misbehaviour> {
        if !self.has_roster
            || tips.len() > self.committee.size()
            || tips.iter().any(|&(lane, _)| !self.committee.is_validator(lane))
        {
            return Err(Misbehaviour::Malformed);
        }
        self.announcements.insert(from, tips);
        Ok(())
    }

    /// The sources are drawn by a secret lot, so liars gain nothing by announcing first.
    pub(super) fn fetch_waiting(&mut self) {
        let announcements = mem::take(&mut self.announcements);
        if self.holdings.is_congested(self.now.ms) {
            return;
        }
        let lot = self.secret_lot("waiting", self.rules.view().0);
        let lacking = announcements.into_iter().map(|(from, tips)| {
            (from, Vec::from_iter(tips.into_iter().filter_map(|it| self.lacking(it))))
        });
        let mut sources = Vec::from_iter(lacking.filter(|(_, ranges)| !ranges.is_empty()));
        sources.sort_by_cached_key(|(from, _)| self.secret_lot("source", lot ^ u64::from(from.0)));
        let lanes = sources.iter().map(|(_, ranges)| ranges.len()).max().unwrap_or(0);
        for (nth, (from, mut ranges)) in sources.into_iter().take(SOURCES).enumerate() {
            // Each begins with other lanes, so that together they bring more.
            let first = ((lot % lanes as u64) as usize + nth * lanes / SOURCES) % ranges.len();
            ranges.rotate_left(first);
            let mut asked = 0_u64;
            let within = ranges.into_iter().take_while(|&(_, work)| {
                let has_room = asked < MOST_ASKED;
                asked = asked.saturating_add(work);
                has_room
            });
            let request = Message::FetchBatches(within.map(|(range, _)| range).collect());
            self.outbox.send([from], Urgency::Prompt, request);
        }
    }

    /// What we lack up to this tip, and its work. If we hold as much, it is the other side of a fork, which we must
    /// see to excuse the lane.
    fn lacking(&self, (lane, tip): (ValidatorId, Tip)) -> Option<(BatchRange, u64)> {
        let base = self.head().tip(lane);
        let reach = self.lanes.reach(lane, base);
        if tip.sequence <= base.sequence || self.lanes.run(lane, base, tip).is_some() {
            return None;
        }
        let has_gap = reach.sequence < tip.sequence && self.lanes.get(lane, tip).is_none();
        let after = if has_gap { reach } else { base };
        let is_wanted = has_gap || self.lanes.fork(lane).is_none();
        let range = BatchRange { lane, after: after.sequence, tip };
        is_wanted.then_some((range, tip.work.saturating_sub(after.work)))
    }
}
