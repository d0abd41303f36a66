//! Lasting distrust of the lanes that have held up our votes.
//!
//! If one late batch a minute were forgiven, f liars could slow every other view. So under a roster a lane that is late
//! loses our trust for long, and for longer at each relapse. It is then ordered only as far as it is acknowledged.

use std::collections::BTreeMap;

use tallyrun_protocol::{ValidatorId, timing::CONGESTION_MS};

/// A lane pays off one batch that was a little late in this time, and may owe so many.
const SLIP_MS: u64 = 20_000;
const FORGIVEN_SLIPS: u64 = 3;
const FIRST_TERM_MS: u64 = 600_000;
const LONGEST_TERM_MS: u64 = 86_400_000;
/// A relapse multiplies the term by this. It is none if the lane has been trusted for so many terms since.
const RELAPSE: u64 = 8;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Offence {
    /// A batch came a third of Δ after its block, which is about when a neighbour can have sent it.
    Slip,
    /// It came Δ after, or forked its lane.
    Late,
}

#[derive(Default)]
pub(crate) struct Distrust(BTreeMap<ValidatorId, Record>);

#[derive(Default)]
struct Record {
    slips_paid_ms: u64,
    since_ms: u64,
    term_ms: u64,
}

impl Record {
    fn until_ms(&self) -> u64 {
        self.since_ms + self.term_ms
    }
}

impl Distrust {
    pub(crate) fn holds(&self, lane: ValidatorId, now_ms: u64) -> bool {
        self.0.get(&lane).is_some_and(|record| now_ms < record.until_ms())
    }

    /// Returns whether a term begins.
    pub(crate) fn note(
        &mut self,
        lane: ValidatorId,
        offence: Offence,
        max_faulty: usize,
        now_ms: u64,
    ) -> bool {
        let record = self.0.entry(lane).or_default();
        if now_ms < record.until_ms() {
            return false;
        }
        record.slips_paid_ms = record.slips_paid_ms.max(now_ms) + SLIP_MS;
        if offence == Offence::Slip && record.slips_paid_ms <= now_ms + FORGIVEN_SLIPS * SLIP_MS {
            return false;
        }
        let is_relapse = now_ms < record.until_ms() + RELAPSE * record.term_ms;
        let term_ms = if is_relapse { RELAPSE * record.term_ms } else { FIRST_TERM_MS };
        *record =
            Record { slips_paid_ms: 0, since_ms: now_ms, term_ms: term_ms.min(LONGEST_TERM_MS) };

        // More than f cannot all be lying.
        let serving = self.0.iter().filter(|(_, record)| now_ms < record.until_ms());
        if serving.clone().count() > max_faulty
            && let Some((&first, _)) = serving.min_by_key(|(_, record)| record.until_ms())
        {
            self.0.remove(&first);
        }
        true
    }

    /// A congestion shows only once more than f lanes have been late, and the first of them were no more to blame.
    pub(crate) fn forgive_congestion(&mut self, now_ms: u64) {
        self.0.retain(|_, record| record.term_ms == 0 || record.since_ms + CONGESTION_MS < now_ms);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LANE: ValidatorId = ValidatorId(1);
    const MINUTE_MS: u64 = 60_000;

    #[test]
    fn each_relapse_lasts_eight_times_as_long_until_the_lane_has_behaved_for_long() {
        let (mut distrust, mut now_ms) = (Distrust::default(), 0);
        for (pause, minutes) in [(0, 10), (0, 80), (600, 640), (0, 1_440), (8 * 1_440, 10)] {
            now_ms += pause * MINUTE_MS;
            assert!(distrust.note(LANE, Offence::Late, 5, now_ms));
            now_ms += minutes * MINUTE_MS;
            assert!(distrust.holds(LANE, now_ms - 1) && !distrust.holds(LANE, now_ms));
        }
    }

    #[test]
    fn three_slips_a_minute_are_forgiven_and_a_fourth_is_not() {
        let mut distrust = Distrust::default();
        assert!((0..100).all(|nth| !distrust.note(LANE, Offence::Slip, 5, nth * SLIP_MS)));
        let at_once = [(); 4].map(|()| distrust.note(LANE, Offence::Slip, 5, 100 * SLIP_MS));
        assert_eq!(at_once, [false, false, false, true]);
    }

    #[test]
    fn no_more_than_f_lanes_are_distrusted_and_none_for_a_congestion() {
        let mut distrust = Distrust::default();
        let held =
            |distrust: &Distrust| [0, 1, 2].map(|it| distrust.holds(ValidatorId(it), 21_000));
        for lane in 0..3 {
            distrust.note(ValidatorId(lane), Offence::Late, 2, 10_000 * u64::from(lane));
        }
        assert_eq!(held(&distrust), [false, true, true]);
        distrust.forgive_congestion(21_000);
        assert_eq!(held(&distrust), [false, true, false]);
    }
}
