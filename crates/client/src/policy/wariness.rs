//! How a client behaves after a lead has sat on its envelopes, or is said to.
//!
//! Every validator near a member may be that lead's accomplice. But a far lead makes every later result slower,
//! while a liar costs one slow moment. So a *wary* client takes its leads in an order that it has drawn by lot: the
//! first few from the nearest validators, and each later one from further afield.

use super::standing::{MEMORY_MS, PAUSE_MS};

/// For each place after the home: the percentage of the validators, nearest first, that it is drawn from. The
/// last holds for the rest, and is the least of which half are surely honest.
const REACH_PERCENT: [usize; 6] = [15, 15, 15, 35, 50, 67];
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

    pub(super) fn alert(&mut self, now: u64) {
        self.alert_until = now + ALERT_MS;
    }

    pub(super) fn is_alert(&self, now: u64) -> bool {
        now < self.alert_until
    }

    /// The order of leads, if the client is wary.
    pub(super) fn order(&self, now: u64) -> Option<&[usize]> {
        (now < self.until).then_some(&self.order)
    }

    /// The home stays first. Those that have sat go to the back, so that no honest lead is left for one of them.
    pub(super) fn draw(&mut self, nearest_first: &[usize], last_sitting_ms: impl Fn(usize) -> u64) {
        let mut lot = self.lot.unwrap_or(0);
        self.order = nearest_first.to_vec();
        let others = &mut self.order[1..];
        for nth in 0..others.len() {
            let percent = REACH_PERCENT[nth.min(REACH_PERCENT.len() - 1)];
            let reach = (others.len() * percent).div_ceil(100).max(nth + 1);
            let drawn = nth + next_lot(&mut lot) as usize % (reach - nth);
            others[nth..=drawn].rotate_right(1);
        }
        others.sort_by_key(|&place| last_sitting_ms(place));
    }
}

/// Knuth's linear congruential generator, of which the high bits are best.
pub(super) fn next_lot(lot: &mut u64) -> u64 {
    *lot = lot.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
    *lot >> 32
}
