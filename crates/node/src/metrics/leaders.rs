//! What this validator sees of the leaders: how long their views last, and how their clocks stand to ours.
//!
//! A leader that proposes just in time breaks no rule, so only the governors can act on it. These
//! figures are for them. Nothing in the protocol reads them.

use std::collections::{BTreeMap, VecDeque};

use tallyrun_consensus::Status;
use tallyrun_protocol::{ValidatorId, View, api::Leadership};

/// Among 100 validators across continents, that is some 40 turns of each, and a quarter of an hour.
const REMEMBERED_VIEWS: usize = 4_096;
/// Enough for many leaders to have a say, so that the few who lie about the time cannot move the median.
const REMEMBERED_BLOCKS: usize = 256;

#[derive(Default)]
pub(crate) struct Leaders {
    view: View,
    entered_ms: u64,
    /// Who leads that view, and the limit on it.
    awaited: Option<(ValidatorId, u64)>,
    /// The leader of each recent view, and how many ms it lasted.
    views: VecDeque<(ValidatorId, u64)>,
    /// How old each recent block was by our clock when it arrived, in ms.
    ages: VecDeque<i64>,
}

impl Leaders {
    pub(crate) fn follow(&mut self, status: &Status, now_ms: u64) {
        if std::mem::replace(&mut self.view, status.view) != status.view {
            let lasted_ms = now_ms - std::mem::replace(&mut self.entered_ms, now_ms);
            // A view outlasts its limit only for want of a quorum, which is not its leader's doing.
            if let Some((leader, limit_ms)) = self.awaited {
                self.views.truncate(REMEMBERED_VIEWS - 1);
                self.views.push_front((leader, lasted_ms.min(limit_ms)));
            }
        }
        let leader = status.leaders.first().filter(|_| status.voting);
        self.awaited = leader.map(|&leader| (leader, status.timeout_ms));
    }

    pub(crate) fn saw_block(&mut self, age_ms: i64) {
        // The blocks that we fetch while catching up are old whatever the clocks say.
        if self.awaited.is_some() {
            self.ages.truncate(REMEMBERED_BLOCKS - 1);
            self.ages.push_front(age_ms);
        }
    }

    pub(crate) fn shares(&self) -> BTreeMap<ValidatorId, Leadership> {
        let mut shares = BTreeMap::<_, Leadership>::new();
        for &(leader, lasted_ms) in &self.views {
            let share = shares.entry(leader).or_default();
            share.views += 1;
            share.waited_ms += lasted_ms;
        }
        shares
    }

    /// How far our clock is ahead of the leaders', with the time that their blocks take to arrive.
    pub(crate) fn clock_offset_ms(&self) -> i64 {
        let mut ages = Vec::from_iter(self.ages.iter().copied());
        ages.sort_unstable();
        ages.get(ages.len() / 2).copied().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn in_view(view: u64, leader: u16, voting: bool) -> Status {
        let leaders = vec![ValidatorId(leader)];
        Status { view: View(view), leaders, voting, timeout_ms: 1_000, ..Status::default() }
    }

    #[test]
    fn a_leader_is_charged_its_views_but_neither_a_stall_nor_our_own_catching_up() {
        let (mut leaders, mut now_ms) = (Leaders::default(), 0);
        let views = [(0, false, 900), (0, true, 100), (1, true, 700), (2, true, 60_000)];
        for (view, (leader, voting, lasts_ms)) in (1..).zip(views) {
            leaders.follow(&in_view(view, leader, voting), now_ms);
            now_ms += lasts_ms;
        }
        leaders.follow(&in_view(5, 0, true), now_ms);
        let shares = leaders.shares().into_values().map(|share| (share.views, share.waited_ms));
        assert_eq!(Vec::from_iter(shares), [(1, 100), (1, 700), (1, 1_000)]);
    }

    #[test]
    fn neither_old_blocks_nor_a_third_of_false_dates_move_the_clocks_offset() {
        let mut leaders = Leaders::default();
        (0..100).for_each(|_| leaders.saw_block(60_000));
        leaders.follow(&in_view(1, 0, true), 0);
        [-900, 120, 100].repeat(10).into_iter().for_each(|age_ms| leaders.saw_block(age_ms));
        assert_eq!(leaders.clock_offset_ms(), 100);
    }
}
