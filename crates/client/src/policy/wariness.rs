//! How a client behaves after a lead has sat on its envelopes, or is said to.
//!
//! Every validator near a member may be that lead's accomplice. But a far lead makes every later result slower,
//! while a liar costs one slow moment. So a *wary* client gives a validator that has never served it only one envelope,
//! as a *trial*, and the next envelope goes to the next in its order. It thus tries many at once, and each that sits
//! delays one envelope. A liar can pass its trial and sit later. So only the first few of that order are the nearest,
//! and each later one is drawn by lot from further afield.

use super::standing::{MEMORY_MS, PAUSE_MS, Standing};

/// For each place after the home: the percentage of the validators, nearest first, that it is drawn from. The
/// last holds for the rest, and is the least of which half are surely honest.
const REACH_PERCENT: [usize; 6] = [0, 0, 0, 35, 50, 67];
/// For this long after a lead has sat or has withheld a result, envelopes get all their standbys, since the next lead may be no better.
const ALERT_MS: u64 = 30_000;

#[derive(Default)]
pub(super) struct Wariness {
    /// No validator knows it.
    pub lot: Option<u64>,
    order: Vec<usize>,
    until: u64,
    alert_until: u64,
}

impl Wariness {
    pub(super) fn note_word(&mut self, now: u64) {
        self.until = self.until.max(now + PAUSE_MS);
        self.alert_until = self.alert_until.max(now + PAUSE_MS);
    }

    /// A lead has sat on an envelope, and is avoided for so long.
    pub(super) fn note_sitting(&mut self, for_ms: u64, now: u64) {
        self.until = self.until.max(now + for_ms + MEMORY_MS);
        self.alert(now);
    }

    pub(super) fn note_outpacing(&mut self, now: u64) {
        self.until = self.until.max(now + MEMORY_MS);
    }

    pub(super) fn alert(&mut self, now: u64) {
        self.alert_until = now + ALERT_MS;
    }

    pub(super) fn is_alert(&self, now: u64) -> bool {
        now < self.alert_until
    }

    pub(super) fn is_wary(&self, now: u64) -> bool {
        now < self.until
    }

    /// The order of leads, if the client is wary.
    pub(super) fn order(&self, now: u64) -> Option<&[usize]> {
        self.is_wary(now).then_some(&self.order)
    }

    /// The home stays first, unless it is outpaced. Those that have sat go to the back, so that no honest lead is left for one of them.
    /// One that has sat on its trial has cost little, so it uses up no place.
    pub(super) fn draw<'a>(
        &mut self,
        nearest_first: &[usize],
        standing: impl Fn(usize) -> &'a Standing,
    ) {
        let mut lot = self.lot.unwrap_or(0);
        self.order = nearest_first.to_vec();
        let others = &mut self.order[1..];
        others.sort_by_key(|&it| standing(it).last_sitting_ms() > 0 && !standing(it).has_served());
        for nth in 0..others.len() {
            let percent = REACH_PERCENT[nth.min(REACH_PERCENT.len() - 1)];
            let reach = (others.len() * percent).div_ceil(100).max(nth + 1);
            let drawn = nth + next_lot(&mut lot) as usize % (reach - nth);
            others[nth..=drawn].rotate_right(1);
        }
        let fixed = usize::from(!standing(nearest_first[0]).is_outpaced());
        self.order[fixed..].sort_by_key(|&place| standing(place).rank());
    }
}

/// Knuth's linear congruential generator, of which the high bits are best.
pub(super) fn next_lot(lot: &mut u64) -> u64 {
    *lot = lot.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
    *lot >> 32
}
