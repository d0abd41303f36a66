//! Gaps are filled in turns, between which the thread does its other work and reports its health.
//!
//! Only a gap that an honest peer is supplying may hold up the others. The rest share the turns.

use std::{
    collections::BTreeMap,
    ops::RangeInclusive,
    time::{Duration, Instant},
};

use tallyrun_protocol::Height;
use tallyrun_store::Heights;

use super::fetcher::Sources;

/// Within these bounds a turn lasts as long as the work since the last one, which liars can draw out.
const SHORTEST: Duration = Duration::from_secs(2);
const LONGEST: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Turns {
    length: Duration,
    /// When the last turn ended, if it left work for the next.
    interrupted: Option<Instant>,
    /// By the top of what is left of each gap in which a turn has ended. They are kept, or each turn would
    /// give every liar a new share of the time.
    paused: BTreeMap<Height, Sources>,
    /// That top, where more peers were supplying the gap than can be liars.
    supplied: Option<Height>,
    /// The gaps that have been tried in this round, which takes several turns if peers are slow.
    tried: Heights,
    /// Those for which this turn had no time.
    put_off: Heights,
}

impl Turns {
    /// Gives one turn to `fill`: for the latest gap, for one that is being supplied, and for as many of the
    /// others as there is time for, but at least one.
    pub(super) fn take<E>(
        &mut self,
        gaps: &Heights,
        now: impl Fn() -> Instant,
        mut fill: impl FnMut(RangeInclusive<Height>, &mut Self) -> Result<(), E>,
    ) -> Result<(), E> {
        let (started, supplied) = (now(), self.supplied.take());
        let waited = self.interrupted.map_or(Duration::ZERO, |since| started - since);
        self.length = waited.clamp(SHORTEST, LONGEST);
        self.paused.retain(|&top, _| gaps.contains(top) && !gaps.contains(top + 1));
        self.tried = self.tried.intersection(gaps);
        self.put_off = Heights::default();
        let mut has_advanced = false;
        for (place, gap) in gaps.ranges().rev().enumerate() {
            if place > 0 && supplied != Some(*gap.end()) {
                if self.tried.contains(*gap.end()) {
                    continue;
                } else if has_advanced && now() - started >= self.length {
                    self.put_off.add(gap);
                    continue;
                }
                has_advanced = true;
            }
            self.tried.add(gap.clone());
            fill(gap, self)?;
            if self.supplied.is_some() {
                break;
            }
        }
        if !self.is_within_a_round() {
            self.tried = Heights::default();
        }
        self.interrupted = (self.is_within_a_round() || !self.paused.is_empty()).then(now);
        Ok(())
    }

    fn is_within_a_round(&self) -> bool {
        self.put_off.count() > 0
    }

    pub(super) fn has_work_left(&self) -> bool {
        self.interrupted.is_some()
    }

    /// For how long one gap may ask for pages.
    pub(super) fn length(&self) -> Duration {
        self.length
    }

    /// The sources of an earlier turn, if that ended at `top`.
    pub(super) fn resume(&mut self, top: Height) -> Option<Sources> {
        self.paused.remove(&top)
    }

    pub(super) fn end_at(&mut self, top: Height, sources: Sources, has_honest_source: bool) {
        self.paused.insert(top, sources);
        self.supplied = has_honest_source.then_some(top);
    }

    /// The heights that an honest peer is supplying, and those that wait for them.
    pub(super) fn behind_supply(&self) -> Heights {
        self.supplied.map(|top| Height(1)..=top).into_iter().collect()
    }

    /// The heights for which peers are yet to be asked.
    pub(super) fn unasked(&self) -> Heights {
        self.put_off.ranges().chain(self.behind_supply().ranges()).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// Each gap is one height and takes `cost`. Returns those that were tried.
    fn turn(turns: &mut Turns, tops: &[u64], cost: Duration, supplied: u64) -> Vec<u64> {
        let gaps = tops.iter().map(|&top| Height(top)..=Height(top)).collect();
        let (now, mut tried) = (Cell::new(Instant::now()), Vec::new());
        turns.interrupted = None;
        let fill = |gap: RangeInclusive<Height>, turns: &mut Turns| {
            now.set(now.get() + cost);
            tried.push(gap.end().0);
            turns.supplied = Some(*gap.end()).filter(|top| top.0 == supplied);
            Ok::<_, ()>(())
        };
        turns.take(&gaps, || now.get(), fill).unwrap();
        tried
    }

    #[test]
    fn gaps_that_take_no_time_are_all_tried_in_each_turn() {
        let mut turns = Turns::default();
        for _ in 0..2 {
            assert_eq!(turn(&mut turns, &[2, 4, 6, 8], Duration::ZERO, 0), [8, 6, 4, 2]);
            assert!(!turns.has_work_left());
        }
    }

    #[test]
    fn slow_gaps_share_the_turns_and_hold_up_no_later_one() {
        let mut turns = Turns::default();
        assert_eq!(turn(&mut turns, &[2, 4, 6, 8], LONGEST, 0), [8, 6]);
        assert_eq!(turn(&mut turns, &[2, 4, 6, 8, 10], LONGEST, 0), [10, 4]);
        assert!(turns.has_work_left() && turns.unasked().contains(Height(2)));
        assert_eq!(turn(&mut turns, &[2, 4, 6, 8, 10], LONGEST, 0), [10, 2]);
        assert!(!turns.has_work_left());
        assert_eq!(turn(&mut turns, &[2, 4, 6, 8, 10], LONGEST, 0), [10, 8]);
    }

    #[test]
    fn a_gap_that_is_being_supplied_has_a_part_in_each_turn_and_those_below_it_wait() {
        let mut turns = Turns::default();
        let tried = [(); 5].map(|()| turn(&mut turns, &[2, 4, 6, 8, 10], LONGEST, 4));
        assert_eq!(tried, [&[10, 8][..], &[10, 6], &[10, 4], &[10, 8, 4], &[10, 6, 4]]);
    }
}
