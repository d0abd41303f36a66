//! How fast work is offered to a member, for each counterparty.
//!
//! A small member's offers are few, so a mean over a short time is noisy, and its share would be too. But a mean over a
//! long time misses a change of the load. So it keeps the long one, and starts that anew from the short one whenever
//! the two differ by more than chance explains.

use std::collections::BTreeMap;

use tallyrun_protocol::PartyId;

const LONG_MS: f64 = 8_000.0;
const SHORT_MS: f64 = 1_000.0;
/// The load has changed if the two rates differ by this part, and by so many standard deviations beyond that.
const CHANGE: f64 = 0.1;
const DEVIATIONS: f64 = 3.0;

#[derive(Clone, Copy)]
pub(super) enum Kind {
    Paired(PartyId),
    /// It has no counterparty.
    Alone,
    /// It is never rationed.
    Exempt,
}

/// All are fading sums of work.
#[derive(Default)]
pub(super) struct Offers {
    pub paired: BTreeMap<PartyId, f64>,
    pub alone: f64,
    pub exempt: f64,
    /// What such a sum is for one unit of work a millisecond.
    pub memory_ms: f64,
    short: Short,
}

#[derive(Default)]
struct Short {
    work: f64,
    groups: f64,
    memory_ms: f64,
}

impl Offers {
    pub(super) fn count(&mut self, kind: Kind, work: f64) {
        *match kind {
            Kind::Paired(party) => self.paired.entry(party).or_default(),
            Kind::Alone => &mut self.alone,
            Kind::Exempt => &mut self.exempt,
        } += work;
        self.short.work += work;
        self.short.groups += 1.0;
    }

    /// Of all kinds, in a millisecond.
    pub(super) fn rate(&self) -> f64 {
        self.all() / self.memory_ms.max(1.0)
    }

    fn all(&self) -> f64 {
        self.paired.values().sum::<f64>() + self.alone + self.exempt
    }

    pub(super) fn fade(&mut self, passed_ms: f64) {
        let all = self.all();
        let (short, kept) = (&mut self.short, (-passed_ms / SHORT_MS).exp());
        short.work *= kept;
        short.groups *= kept;
        short.memory_ms = (short.memory_ms + passed_ms) * kept;

        let mut kept = (-passed_ms / LONG_MS).exp();
        self.memory_ms = (self.memory_ms + passed_ms) * kept;
        let ratio = (short.work / short.memory_ms) / (all * kept / self.memory_ms);
        // A fading sum is as exact as a plain one of twice as many.
        if all > 0.0 && ratio.ln().abs() > CHANGE + DEVIATIONS / (2.0 * short.groups).sqrt() {
            kept = short.work / all;
            self.memory_ms = short.memory_ms;
        }
        self.alone *= kept;
        self.exempt *= kept;
        self.paired.retain(|_, sum| {
            *sum *= kept;
            *sum >= 1.0
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rate after so many groups have been offered in each tenth of a second.
    fn rate(counts: impl Iterator<Item = u32>) -> f64 {
        let mut offers = Offers::default();
        for count in counts {
            (0..count).for_each(|_| offers.count(Kind::Alone, 100.0));
            offers.fade(100.0);
        }
        offers.rate()
    }

    #[test]
    fn the_rate_ignores_chance_and_follows_a_change_within_seconds() {
        let uneven = |steps| (0..steps).map(|step| if step / 10 % 2 == 0 { 8 } else { 12 });
        assert!([190, 200].iter().all(|&steps| (rate(uneven(steps)) - 10.0).abs() < 0.2));
        let after_a_step = rate((0..250).map(|step| if step < 200 { 100 } else { 500 }));
        assert!((450.0..=500.0).contains(&after_a_step), "{after_a_step}");
    }
}
