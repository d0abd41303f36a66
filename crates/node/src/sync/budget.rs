//! Shares a rate evenly among the peers that are using it. No one peer gets more than half.

use std::time::{Duration, Instant};

use tallyrun_protocol::ValidatorId;

/// How far ahead of its share a peer may get.
const BURST: Duration = Duration::from_millis(500);

pub struct Budget {
    per_second: f64,
    paid_until: Vec<Instant>,
}

impl Budget {
    pub fn new(peers: usize, per_second: f64, now: Instant) -> Self {
        Self { per_second, paid_until: vec![now; peers] }
    }

    pub fn allows(&self, peer: ValidatorId, now: Instant) -> bool {
        self.wait(peer, now).is_zero()
    }

    /// How long until the peer is within its share again.
    pub fn wait(&self, peer: ValidatorId, now: Instant) -> Duration {
        self.paid_until[peer.index()].saturating_duration_since(now + BURST)
    }

    pub fn charge(&mut self, peer: ValidatorId, used: f64, now: Instant) {
        let from = now.max(std::mem::replace(&mut self.paid_until[peer.index()], now));
        let others = self.paid_until.iter().filter(|&&until| until > now).count();
        let share = self.per_second / (1 + others.max(1)) as f64;
        self.paid_until[peer.index()] = from + Duration::from_secs_f64(used / share);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_greedy_peers_share_one_rate_and_a_lone_one_gets_half() {
        for (peers, mib_per_second) in [(1, 32), (33, 64)] {
            let start = Instant::now();
            let mut budget = Budget::new(peers, 64.0, start);
            let mut served_mib = vec![0_u64; peers];
            for now in (0..100_000).step_by(10).map(|ms| start + Duration::from_millis(ms)) {
                for peer in (0..peers as u16).map(ValidatorId) {
                    if budget.allows(peer, now) {
                        budget.charge(peer, 1.0, now);
                        served_mib[peer.index()] += 1;
                    }
                }
            }
            let fair_mib = 100 * mib_per_second / peers as u64;
            assert!(served_mib.iter().all(|mib| mib.abs_diff(fair_mib) <= fair_mib / 10));
        }
    }
}
