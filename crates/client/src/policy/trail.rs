//! Whom a follower of notices asks for its next page.
//!
//! A validator that executes slowly, or pretends to, has news all the time, only late. It would win every race for the
//! next notice, since it is near. So the follower goes by the age of what it gets, and leaves a source whose news is
//! older than it used to be.

use std::mem;

/// Results come this much sooner or later from one block to the next.
const LATE_MS: i64 = 400;
/// A busy member has a notice in every block, and the next comes within this time.
const BLOCK_MS: i64 = 250;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ask {
    /// The best validator, and another if that has nothing for long.
    Best,
    /// The best and the last source, and another from `others_from` on.
    Again { source: usize, others_from: u64 },
    /// A near validator that is not the last source, and the best only if that fails.
    Instead { source: usize },
    /// Any validator, and the best only if that has nothing for long.
    Anybody,
}

/// What a page says of its source.
#[derive(Clone, Copy)]
pub(crate) struct Delivered {
    pub source: usize,
    /// That of its last notice's block, on the chain's clock.
    pub block_time: u64,
    /// It is long, and of several blocks, so it is the follower that is behind.
    pub is_full: bool,
    /// It is seconds old by the client's clock.
    pub is_old: bool,
}

pub(crate) struct Trail {
    /// The least time from a block to its notice's arrival, since the last move. It includes the difference between the two clocks.
    usual_age: i64,
    source: Option<usize>,
    /// The last page's block time, and when it came.
    last: (u64, u64),
    pub ask: Ask,
}

impl Default for Trail {
    fn default() -> Self {
        Self { usual_age: 0, source: None, last: (0, 0), ask: Ask::Best }
    }
}

impl Trail {
    pub(crate) fn note(
        &mut self,
        Delivered { source, block_time, is_full, is_old }: Delivered,
        now: u64,
    ) {
        let age = now as i64 - block_time as i64;
        // A new source was asked late, and if it stays as late as the last, then so is the chain.
        let has_moved = self.source.replace(source) != Some(source);
        let usual = if has_moved { age } else { age.min(self.usual_age) };
        self.usual_age = usual;
        // A liar can fill its pages too, and send them slowly.
        let (last_time, last_at) = mem::replace(&mut self.last, (block_time, now));
        let gains = is_full && 2 * block_time.saturating_sub(last_time) >= 3 * (now - last_at);
        let late_ms = age - usual;
        self.ask = if gains {
            Ask::Again { source, others_from: u64::MAX }
        } else if is_old {
            Ask::Anybody
        } else if late_ms > LATE_MS {
            Ask::Instead { source }
        } else {
            Ask::Again { source, others_from: now + (LATE_MS + BLOCK_MS - late_ms) as u64 }
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHAIN_CLOCK: u64 = 1_700_000_000_000;

    fn after(trail: &mut Trail, source: usize, block_ms: u64, now: u64) -> Ask {
        let block_time = CHAIN_CLOCK + block_ms;
        trail.note(Delivered { source, block_time, is_full: false, is_old: false }, now);
        trail.ask
    }

    #[test]
    fn a_source_that_falls_behind_is_left_although_it_never_pauses() {
        let trail = &mut Trail::default();
        // It takes 300 ms for each block of 200.
        let asks = [0, 1, 2, 3, 4, 5].map(|nth| after(trail, 0, 200 * nth, 700 + 300 * nth));
        assert_eq!(asks[0], Ask::Again { source: 0, others_from: 1_350 });
        assert!(matches!(asks[4], Ask::Again { source: 0, .. }));
        assert_eq!(asks[5], Ask::Instead { source: 0 });
    }

    #[test]
    fn a_chain_that_has_slowed_costs_one_move() {
        let trail = &mut Trail::default();
        after(trail, 0, 0, 700);
        assert_eq!(after(trail, 0, 200, 1_900), Ask::Instead { source: 0 });
        assert!(matches!(after(trail, 5, 400, 2_150), Ask::Again { source: 5, .. }));
        assert!(matches!(after(trail, 0, 600, 2_300), Ask::Again { source: 0, .. }));
    }

    #[test]
    fn old_notices_keep_their_source_only_while_its_pages_are_full_and_gain_on_the_chain() {
        let mut trail = Trail::default();
        let page = Delivered { source: 3, block_time: CHAIN_CLOCK, is_full: true, is_old: true };
        trail.note(page, 100);
        assert_eq!(trail.ask, Ask::Again { source: 3, others_from: u64::MAX });
        trail.note(Delivered { block_time: CHAIN_CLOCK + 1_000, ..page }, 700);
        assert_eq!(trail.ask, Ask::Again { source: 3, others_from: u64::MAX });
        trail.note(Delivered { block_time: CHAIN_CLOCK + 2_200, ..page }, 1_800);
        assert_eq!(trail.ask, Ask::Anybody);
        trail.note(Delivered { block_time: CHAIN_CLOCK + 9_000, is_full: false, ..page }, 1_900);
        assert_eq!(trail.ask, Ask::Anybody);
    }
}
