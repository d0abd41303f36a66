//! How long each leader's views take, against what a view may.
//!
//! A view is timed as a whole. While liars withhold their votes, a leader slows everybody by starving one voter, and
//! the time at which its proposal comes would not show that.

use std::collections::{BTreeMap, VecDeque};

use tallyrun_protocol::{ValidatorId, View, timing::IDLE_INTERVAL_MS};

// All in hundredths of Δ.
/// What a view may take at least, and at most however slow the network is.
const LEAST_ALLOWANCE: u64 = 140;
const MOST_ALLOWANCE: u64 = 250;
/// The arrears at which we complain.
const MOST_ARREARS: u64 = 150;
/// A view after a TC has no early block, or none that all may vote for.
const AFTER_TC: u64 = 300;
/// The leader could not know that a lane which we had vouched for would be late.
const AFTER_FIRST_OFFENCE: u64 = 200;
/// A slow leader may have kept its block from the next.
const AFTER_COMPLAINT: u64 = 150;

/// The usual view is the median of so many leaders', of whom liars are seldom most.
const USUAL_LEADERS: usize = 15;

#[derive(Default)]
pub(crate) struct Arrears {
    timed: Option<Timed>,
    /// The last view that we have seen begin, and the last of which we have complained.
    begun: View,
    complained: Option<View>,
    owed_ms: BTreeMap<ValidatorId, u64>,
    /// The latest leaders, each with a moving average of its ordinary views.
    usual: VecDeque<(ValidatorId, u64)>,
}

#[derive(Clone, Copy)]
pub(crate) struct Timed {
    pub view: View,
    /// Whose turn it is.
    pub leader: ValidatorId,
    pub entered_ms: u64,
    pub entered_by_qc: bool,
    /// Its leader may have had nothing to order, and then waits.
    pub is_idle: bool,
    pub has_first_offence: bool,
}

impl Arrears {
    /// Views are counted anew in each epoch, but leaders are as slow as they were.
    pub(crate) fn follow(&mut self, last: Self) {
        self.owed_ms = last.owed_ms;
        self.usual = last.usual;
    }

    /// Returns whether the view is a new one.
    pub(crate) fn begin(&mut self, view: View) -> bool {
        std::mem::replace(&mut self.begun, view) < view
    }

    pub(crate) fn time(&mut self, timed: Timed) {
        self.timed = Some(timed);
    }

    pub(crate) fn excuse_first_offence(&mut self) {
        if let Some(timed) = &mut self.timed {
            timed.has_first_offence = true;
        }
    }

    /// The view that is being timed, and when its leader will be too far in arrears.
    pub(crate) fn deadline(&self, delay_ms: u64) -> Option<(View, u64)> {
        let timed = self.timed.as_ref()?;
        let owed_ms = self.owed_ms.get(&timed.leader).copied().unwrap_or(0);
        let left_ms = (delay_ms * MOST_ARREARS / 100).saturating_sub(owed_ms);
        Some((timed.view, timed.entered_ms + self.allowance_ms(timed, delay_ms) + left_ms))
    }

    /// The view says nothing about its leader.
    pub(crate) fn discard(&mut self) {
        self.timed = None;
    }

    /// What the view took over its allowance is added to the arrears, and what it took less is taken off.
    pub(crate) fn end(&mut self, now_ms: u64, delay_ms: u64) {
        let Some(timed) = self.timed.take() else { return };
        let (took_ms, allowed_ms) =
            (now_ms - timed.entered_ms, self.allowance_ms(&timed, delay_ms));
        let owed_ms = self.owed_ms.entry(timed.leader).or_default();
        *owed_ms = (*owed_ms + took_ms).saturating_sub(allowed_ms);
        if self.extra(&timed) == 0 && !timed.is_idle {
            let place = self.usual.iter().position(|&(leader, _)| leader == timed.leader);
            let last = place.and_then(|place| self.usual.remove(place));
            let usual_ms = last.map_or(took_ms, |(_, usual_ms)| (3 * usual_ms + took_ms) / 4);
            self.usual.push_front((timed.leader, usual_ms));
            self.usual.truncate(USUAL_LEADERS);
        }
    }

    /// The deadline has come. Returns the leader to complain of.
    pub(crate) fn call_in(&mut self, now_ms: u64, delay_ms: u64) -> Option<ValidatorId> {
        let Timed { view, leader, .. } = self.timed?;
        self.end(now_ms, delay_ms);
        self.owed_ms.insert(leader, delay_ms * MOST_ARREARS / 100);
        self.complained = Some(view);
        Some(leader)
    }

    /// Where most leaders are slow the machines are, and verdicts would only favour liars who help each other.
    fn allowance_ms(&self, timed: &Timed, delay_ms: u64) -> u64 {
        let mut usual = [0; USUAL_LEADERS];
        usual.iter_mut().zip(&self.usual).for_each(|(slot, &(_, ms))| *slot = ms);
        let usual_ms = *usual.select_nth_unstable(USUAL_LEADERS / 2).1;
        let [least_ms, most_ms, extra_ms] =
            [LEAST_ALLOWANCE, MOST_ALLOWANCE, self.extra(timed)].map(|it| delay_ms * it / 100);
        let idle_ms = if timed.is_idle { IDLE_INTERVAL_MS } else { 0 };
        (usual_ms * 5 / 4).clamp(least_ms, most_ms) + extra_ms + idle_ms
    }

    fn extra(&self, timed: &Timed) -> u64 {
        if !timed.entered_by_qc {
            AFTER_TC
        } else if timed.has_first_offence {
            AFTER_FIRST_OFFENCE
        } else if self.complained.is_some_and(|view| view + 1 == timed.view) {
            AFTER_COMPLAINT
        } else {
            0
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DELAY_MS: u64 = 240;

    /// The leaders of whom we complain, if sixteen take turns and the views of each take so long.
    fn accused(took_ms: impl Fn(u16) -> u64) -> Vec<u16> {
        let (mut arrears, mut now_ms, mut accused) = (Arrears::default(), 0, Vec::new());
        for view in 0..400 {
            let leader = ValidatorId(view % 16);
            let (view, entered_ms) = (View(view.into()), now_ms);
            let (entered_by_qc, is_idle, has_first_offence) = (true, false, false);
            arrears.time(Timed {
                view,
                leader,
                entered_ms,
                entered_by_qc,
                is_idle,
                has_first_offence,
            });
            now_ms += took_ms(leader.0);
            match arrears.deadline(DELAY_MS).filter(|&(_, due_ms)| due_ms <= now_ms) {
                Some((_, due_ms)) => {
                    accused.extend(arrears.call_in(due_ms, DELAY_MS).map(|it| it.0))
                }
                None => arrears.end(now_ms, DELAY_MS),
            }
        }
        accused.sort_unstable();
        accused.dedup();
        accused
    }

    #[test]
    fn a_third_that_is_slow_is_accused_and_a_slow_network_is_not() {
        assert_eq!(accused(|leader| if leader % 3 == 1 { 400 } else { 250 }), [1, 4, 7, 10, 13]);
        assert_eq!(accused(|_| 400), [0; 0]);
        assert_eq!(accused(|leader| if leader % 3 == 1 { 200 } else { 400 }), [0; 0]);
    }
}
