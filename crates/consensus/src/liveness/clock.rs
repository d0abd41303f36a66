//! The clock by which blocks are dated and their dates judged.
//!
//! Block time never goes back. So if one bad time source made every system clock jump ahead for a
//! moment, and blocks followed, all envelopes would count as expired until real time had caught up.
//! This clock therefore runs on through such a jump, until the chain makes it too or it has lasted.
//! A jump back does no lasting harm, and is believed at once.

use std::collections::BTreeSet;

use tallyrun_protocol::{Timestamp, ValidatorId};

use crate::Now;

/// A jump that lasts this long was a correction. Operators have this time to say otherwise.
const DISBELIEF_MS: u64 = 600_000;
/// A jump of no more than [`SMALL_JUMP_MS`] need only last this long, so that commits resume within 5 s of
/// a true one.
const GLITCH_MS: u64 = 3_000;
/// Half of an envelope's usual life. If blocks follow a false jump of this size, nothing expires that is
/// about to commit. A true one is likelier, since slow clocks are put right in such steps.
const SMALL_JUMP_MS: u64 = 30_000;

/// What a validator carries over a restart of its process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeptTime {
    /// How far the time that it shares with the chain is ahead of [`Now::ms`].
    pub offset_ms: i64,
    /// The governors' offset that this time includes, if they have changed it during a jump.
    pub followed_ms: Option<u64>,
}

/// Each clock is kept as its offset from [`Now::ms`], which changes only when that clock jumps.
#[derive(Default)]
pub(crate) struct Clock {
    offset: i64,
    /// The offset of the last block that got a QC. It stands through an outage, which says nothing of the time.
    chain: Option<i64>,
    /// Since when the system clock has been disbelieved, and how far ahead of ours it is.
    jump: Option<(u64, i64)>,
    /// The offset that we had before a step back left us behind the chain, for as long as we are.
    before_step_back: Option<i64>,
    /// By how much the governors' offset has changed while we disbelieved a jump.
    unfollowed_ms: i64,
    /// Nothing speaks for our time but the clock with which the machine booted.
    is_from_boot: bool,
    /// Those whose proposals have made the jump that we disbelieve.
    witnesses: BTreeSet<ValidatorId>,
}

impl Clock {
    /// The offset by which we judge a jump, if the chain has roughly the same. One that it has not is not worth keeping.
    pub(crate) fn kept(&self, clock_ahead_ms: u64) -> Option<KeptTime> {
        let offset_ms = self.before_step_back.unwrap_or(self.offset);
        let followed_ms = (self.unfollowed_ms != 0)
            .then(|| clock_ahead_ms.wrapping_sub(self.unfollowed_ms.cast_unsigned()));
        let is_shared = self.chain?.abs_diff(offset_ms) < DISBELIEF_MS / 2;
        is_shared.then_some(KeptTime { offset_ms, followed_ms })
    }

    /// Makes a start no better evidence for a jump than a pause is, whether that comes before it or after. A
    /// small one would be believed in a moment anyway. A step back is believed too, but must be remembered.
    pub(crate) fn resume(
        &mut self,
        kept: Option<KeptTime>,
        clock_ahead_ms: u64,
        now: Now,
        max_skew_ms: u64,
    ) {
        let system = now.wall.0.wrapping_sub(now.ms) as i64;
        let followed_ms = kept.and_then(|it| it.followed_ms).unwrap_or(clock_ahead_ms);
        let unfollowed_ms = clock_ahead_ms.wrapping_sub(followed_ms).cast_signed();
        let (is_from_boot, kept) = (kept.is_none(), kept.map_or(system, |it| it.offset_ms));
        let near_ms = if system < kept { max_skew_ms } else { SMALL_JUMP_MS };
        let offset = if system.abs_diff(kept) > near_ms { kept } else { system };
        *self =
            Self { offset, chain: Some(offset), unfollowed_ms, is_from_boot, ..Self::default() };
    }

    /// The governors' offset has changed by this much. That is no glitch, and to doubt it would part us from
    /// those who have just started. But if we keep to a time of the chain's, the offset is meant to lead there.
    pub(crate) fn follow_offset(&mut self, change_ms: i64) {
        if self.jump.is_none() {
            self.offset = self.offset.wrapping_add(change_ms);
            self.chain = self.chain.map(|chain| chain.wrapping_add(change_ms));
            self.before_step_back = self.before_step_back.map(|it| it.wrapping_add(change_ms));
        } else {
            self.unfollowed_ms = self.unfollowed_ms.wrapping_add(change_ms);
        }
    }

    pub(crate) fn saw_qc(&mut self, time: Timestamp, now_ms: u64) {
        self.chain = Some(time.0.wrapping_sub(now_ms) as i64);
    }

    /// The last block with a QC is another's. If it bears our time, more than our boot speaks for that.
    pub(crate) fn confirm(&mut self) {
        let agrees = self.chain.is_some_and(|chain| chain.abs_diff(self.offset) <= SMALL_JUMP_MS);
        self.is_from_boot &= !agrees || self.jump.is_some();
    }

    /// Machines often boot with a slow clock. Such a time is given up once f+1 others show that the jump from
    /// it was a correction, or else a minority would hold back the time of all.
    pub(crate) fn saw_proposal(
        &mut self,
        author: ValidatorId,
        time: Timestamp,
        now_ms: u64,
        max_faulty: usize,
    ) {
        let (theirs, system) =
            (time.0.wrapping_sub(now_ms) as i64, self.offset.saturating_add(self.doubt_ms()));
        if self.is_from_boot
            && theirs.abs_diff(system) < theirs.abs_diff(self.offset).min(SMALL_JUMP_MS)
        {
            self.witnesses.insert(author);
            if self.witnesses.len() > max_faulty {
                *self = Self { offset: system, chain: Some(system), ..Self::default() };
            }
        }
    }

    /// A block with a QC, which may be old, shows only that the chain's time is no earlier.
    pub(crate) fn saw_past_qc(&mut self, time: Timestamp, now_ms: u64) {
        self.chain = self.chain.map(|chain| chain.max(time.0.wrapping_sub(now_ms) as i64));
    }

    /// Corrects `now`. Returns the size of a jump when that is first ignored.
    pub(crate) fn correct(&mut self, now: &mut Now, max_skew_ms: u64) -> Option<i64> {
        let system = now.wall.0.wrapping_sub(now.ms) as i64;
        // The glitch is over, and all that is left of the jump is the governors' doing.
        if self.unfollowed_ms > 0
            && system.abs_diff(self.offset.wrapping_add(self.unfollowed_ms)) <= max_skew_ms
        {
            self.jump = None;
            let change_ms = std::mem::take(&mut self.unfollowed_ms);
            self.follow_offset(change_ms);
        }
        // A step back is no evidence for a large jump beyond where it began.
        let is_return = self
            .before_step_back
            .is_some_and(|before| system <= before.saturating_add_unsigned(SMALL_JUMP_MS));
        if let Some(before) = self.before_step_back.filter(|_| !is_return) {
            self.offset = before;
        }
        // A time by which we would refuse the chain's own blocks is not worth keeping. But a faulty leader can
        // get a QC for a block that is this far ahead of a sound clock, so then we move no further than we must.
        let reach = self.offset.saturating_add_unsigned(2 * max_skew_ms + SMALL_JUMP_MS);
        let near_chain = self.chain.filter(|&chain| chain <= reach && !is_return);
        let chain_is_with_us =
            near_chain.is_some_and(|chain| chain.abs_diff(self.offset) < chain.abs_diff(system));
        if let Some(chain) = near_chain.filter(|_| chain_is_with_us) {
            self.offset = self.offset.max(chain.saturating_sub_unsigned(max_skew_ms).min(system));
        }
        let patience_ms = patience_ms(system.abs_diff(self.offset));
        let has_lasted = self.jump.is_some_and(|(since_ms, _)| now.ms > since_ms + patience_ms);
        let has_jumped_ahead = system > self.offset.saturating_add_unsigned(max_skew_ms);
        if !has_jumped_ahead || !chain_is_with_us || has_lasted {
            let is_behind = self.chain > Some(system.saturating_add_unsigned(max_skew_ms));
            self.before_step_back = is_behind.then(|| self.before_step_back.unwrap_or(self.offset));
            (self.offset, self.jump, self.unfollowed_ms) = (system, None, 0);
            self.witnesses.clear();
            return None;
        }
        now.wall = Timestamp(now.ms.wrapping_add_signed(self.offset));
        let (earlier, ahead_ms) = (self.jump, system.saturating_sub(self.offset));
        self.jump = Some((earlier.map_or(now.ms, |(since_ms, _)| since_ms), ahead_ms));
        earlier.is_none().then_some(ahead_ms)
    }

    /// How far the system clock is ahead of this one.
    pub(crate) fn doubt_ms(&self) -> i64 {
        self.jump.map_or(0, |(_, ahead_ms)| ahead_ms)
    }

    /// How much further ahead another's block may be, because it makes a small jump that we disbelieve.
    /// Otherwise the few whose clocks were right all along would lose their turns.
    pub(crate) fn leeway_ms(&self) -> u64 {
        u64::try_from(self.doubt_ms()).ok().filter(|&ms| ms <= SMALL_JUMP_MS).unwrap_or(0)
    }
}

/// How long a jump must last. A glitch thus moves block time by no more than it lasts, plus a small jump.
fn patience_ms(jump_ms: u64) -> u64 {
    (GLITCH_MS + jump_ms.saturating_sub(SMALL_JUMP_MS)).min(DISBELIEF_MS)
}

#[cfg(test)]
mod tests {
    use super::*;

    const RIGHT: i64 = 1 << 40;
    const SKEW_MS: u64 = 1_000;

    fn at(offset: i64) -> Now {
        Now { ms: 0, wall: Timestamp(offset as u64) }
    }

    fn keeping(offset_ms: i64) -> KeptTime {
        KeptTime { offset_ms, followed_ms: None }
    }

    /// What it makes of this system clock, after the chain has shown the right time.
    fn believed(clock: &mut Clock, system: i64) -> i64 {
        clock.correct(&mut at(system), SKEW_MS);
        clock.saw_qc(at(RIGHT).wall, 0);
        let mut now = at(system);
        clock.correct(&mut now, SKEW_MS);
        now.wall.0 as i64
    }

    #[test]
    fn a_small_jump_is_believed_once_it_has_lasted_three_seconds() {
        let mut clock = Clock::default();
        believed(&mut clock, RIGHT);
        for (ms, doubt_ms) in [(0, 30_000), (3_000, 30_000), (3_001, 0)] {
            clock.correct(&mut Now { ms, wall: at(RIGHT).wall + 30_000 + ms }, SKEW_MS);
            assert_eq!(clock.doubt_ms(), doubt_ms);
        }
    }

    #[test]
    fn an_offset_that_changes_during_a_glitch_is_followed_once_that_is_over() {
        let mut clock = Clock::default();
        believed(&mut clock, RIGHT);
        believed(&mut clock, RIGHT + 1_800_000);
        clock.follow_offset(200_000);
        assert_eq!(believed(&mut clock, RIGHT + 2_000_000), RIGHT);
        assert_eq!(believed(&mut clock, RIGHT + 200_000), RIGHT + 200_000);
    }

    #[test]
    fn an_offset_that_changes_during_a_glitch_is_followed_after_restarts_too() {
        let (glitch, right) = (RIGHT + 2_050_000, RIGHT + 250_000);
        for starts in [&[glitch][..], &[right], &[glitch, glitch], &[glitch, right]] {
            let mut clock = Clock::default();
            believed(&mut clock, RIGHT);
            believed(&mut clock, RIGHT + 1_800_000);
            // From 50 s to 300 s.
            clock.follow_offset(250_000);
            for &system in starts {
                clock.resume(clock.kept(300_000), 300_000, at(system), SKEW_MS);
                assert_eq!(
                    believed(&mut clock, system),
                    if system == glitch { RIGHT } else { right }
                );
            }
            assert_eq!(believed(&mut clock, right), right);
            assert_eq!(clock.kept(300_000).unwrap().followed_ms, None);
        }
    }

    #[test]
    fn a_block_that_is_a_little_ahead_is_evidence_for_no_more_than_that() {
        let (mut clock, wild) = (Clock::default(), RIGHT + 3_000_000);
        believed(&mut clock, RIGHT);
        clock.saw_qc(at(RIGHT + 1_100).wall, 0);
        let mut now = at(wild);
        clock.correct(&mut now, SKEW_MS);
        assert_eq!(now.wall, at(RIGHT + 100).wall);
    }

    #[test]
    fn the_end_of_a_step_back_is_believed_at_once_although_block_time_has_stood_still() {
        let mut clock = Clock::default();
        believed(&mut clock, RIGHT);
        believed(&mut clock, RIGHT - 110_000);
        clock.saw_qc(at(RIGHT - 90_000).wall, 0);
        assert_eq!(clock.correct(&mut at(RIGHT), SKEW_MS), None);
    }

    #[test]
    fn a_clock_that_starts_behind_the_chain_is_believed_as_soon_as_it_is_right() {
        let (mut clock, slow) = (Clock::default(), RIGHT - 200_000);
        clock.resume(Some(keeping(slow)), 0, at(slow), SKEW_MS);
        clock.saw_past_qc(at(RIGHT - 150_000).wall, 0);
        assert_eq!(clock.correct(&mut at(RIGHT), SKEW_MS), None);
    }

    #[test]
    fn only_a_time_that_rests_on_the_boot_alone_yields_to_more_than_f_others() {
        let slow = RIGHT - 300_000;
        for (kept, is_confirmed, authors, yields) in [
            (None, false, [1, 2], true),
            (None, false, [1, 1], false),
            (None, true, [1, 2], false),
            (Some(slow), false, [1, 2], false),
        ] {
            let mut clock = Clock::default();
            clock.resume(kept.map(keeping), 0, at(slow), SKEW_MS);
            if is_confirmed {
                clock.confirm();
            }
            for author in authors {
                clock.correct(&mut at(RIGHT), SKEW_MS);
                clock.saw_qc(at(slow).wall, 0);
                clock.confirm();
                clock.saw_proposal(ValidatorId(author), at(RIGHT).wall, 0, 1);
            }
            clock.correct(&mut at(RIGHT), SKEW_MS);
            assert_eq!(clock.doubt_ms() == 0, yields, "{kept:?} {is_confirmed} {authors:?}");
        }
    }

    #[test]
    fn a_restart_after_a_step_back_is_no_evidence_for_a_jump_ahead() {
        let wild = RIGHT + 3_600_000;
        for back in [2_000, 200_000, 400_000, 3_600_000].map(|ms| RIGHT - ms) {
            for at_the_start in [back, wild] {
                let (mut before, mut after) = (Clock::default(), Clock::default());
                believed(&mut before, RIGHT);
                let earlier = before.kept(0);
                believed(&mut before, back);
                after.resume(before.kept(0).or(earlier), 0, at(at_the_start), SKEW_MS);
                let first = believed(&mut after, at_the_start);
                assert_eq!(first, if at_the_start == back { back } else { RIGHT });
                assert_eq!(believed(&mut after, wild), RIGHT, "{}", RIGHT - back);
                assert_eq!(believed(&mut after, RIGHT), RIGHT);
            }
        }
    }
}
