//! The transactions that were meant to be sent in some seconds of a run.

use std::ops::Range;

use tallyrun_protocol::PartyId;

use super::{findings::Findings, tally::Tally, watch::Lag};

pub(crate) struct Window<'a> {
    pub findings: &'a Findings,
    pub seconds: Range<usize>,
}

impl Window<'_> {
    pub(crate) fn members(&self) -> impl Iterator<Item = (PartyId, Tally)> {
        let tallies = self.findings.tallies.iter();
        tallies.map(|(&member, seconds)| (member, Tally::sum(&seconds[self.seconds.clone()])))
    }

    pub(crate) fn all(&self) -> Tally {
        Tally::sum(&self.by_second())
    }

    pub(crate) fn worst_member_p99(&self) -> Option<f64> {
        self.worst_p99_of(|_| true)
    }

    pub(crate) fn worst_p99_of(&self, counts: impl Fn(PartyId) -> bool) -> Option<f64> {
        let counted = self.members().filter(|&(member, _)| counts(member));
        worst(counted.map(|(_, tally)| tally.wait_ms(990)))
    }

    /// How many seconds' worth of the worst member's transactions took over 2 s.
    pub(crate) fn slow_seconds(&self) -> Option<f64> {
        let share = worst(self.members().map(|(_, tally)| tally.slow_share()))?;
        Some(share * self.seconds.len() as f64)
    }

    pub(crate) fn worst_10s_p99(&self) -> Option<f64> {
        let seconds = self.by_second();
        worst(seconds.windows(seconds.len().clamp(1, 10)).map(|ten| Tally::sum(ten).wait_ms(990)))
    }

    /// The mean of counts by second.
    pub(crate) fn per_second(&self, counts: &[u64]) -> f64 {
        let sum: u64 = self.seconds.clone().filter_map(|at| counts.get(at)).sum();
        sum as f64 / self.seconds.len() as f64
    }

    pub(crate) fn lag(&self) -> Lag {
        self.findings.progress.lags[self.seconds.clone()]
            .iter()
            .copied()
            .fold(Lag::default(), Lag::max)
    }

    pub(crate) fn by_second(&self) -> Vec<Tally> {
        let members = self.findings.tallies.values();
        let sum = |second: usize| Tally::sum(members.clone().map(|tallies| &tallies[second]));
        self.seconds.clone().map(sum).collect()
    }
}

pub(crate) fn worst(values: impl Iterator<Item = Option<f64>>) -> Option<f64> {
    values.flatten().reduce(f64::max)
}
