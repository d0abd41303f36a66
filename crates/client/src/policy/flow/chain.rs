//! What a member's certified results show of the whole chain, and of its own part of that. All is in gross work.

use std::collections::VecDeque;

/// The chain's rate is taken over the first time. Until results have come for so long, it is over the second at least.
const RATE_MS: u64 = 5_000;
const LEAST_RATE_MS: u64 = 1_000;
/// The member's present part is a mean over the first time. What is usual goes by the second, as does the best rate.
const PRESENT_MS: f64 = 6_000.0;
const USUAL_MS: f64 = 60_000.0;
/// The chain has room to spare while it carries less than this part of its recent best.
const BUSY: f64 = 0.85;

#[derive(Default)]
pub(super) struct Chain {
    /// When each of the latest blocks first gave a result, and the chain's running total then. Their dates would
    /// show how fast work is ordered, which for a while can be faster than it is executed.
    blocks: VecDeque<(u64, u64)>,
    best_rate: f64,
    present: Part,
    /// From when the member signed all that it was offered.
    usual: Part,
}

/// Fading sums.
#[derive(Default)]
struct Part {
    own: f64,
    all: f64,
}

impl Part {
    fn add(&mut self, own: u64, all: u64, kept: f64) {
        self.own = self.own * kept + own as f64;
        self.all = self.all * kept + all as f64;
    }

    fn get(&self) -> f64 {
        (self.own / self.all.max(1.0)).min(1.0)
    }
}

impl Chain {
    /// The member has a result for so much work, from a block with this running total.
    pub(super) fn note(&mut self, work: u64, total: u64, is_usual: bool, now: u64) {
        let (latest, before) = self.blocks.back().copied().unwrap_or((now, total));
        if before < total || self.blocks.is_empty() {
            self.blocks.push_back((now, total));
        }
        while self.blocks.get(1).is_some_and(|&(then, _)| then + RATE_MS <= now) {
            self.blocks.pop_front();
        }
        // What the chain had before the first block is not known.
        if self.blocks.len() == 1 {
            return;
        }
        let passed_ms = if before < total { (now - latest) as f64 } else { 0.0 };
        let all = total.saturating_sub(before);
        self.present.add(work, all, (-passed_ms / PRESENT_MS).exp());
        if is_usual {
            self.usual.add(work, all, (-passed_ms / USUAL_MS).exp());
        }
    }

    pub(super) fn follow(&mut self, passed_ms: f64) {
        self.best_rate *= (-passed_ms / USUAL_MS).exp();
        // A rate over less time may be that of one large block.
        if self.span().0 >= RATE_MS {
            self.best_rate = self.best_rate.max(self.rate());
        }
    }

    /// Its length, and its work.
    fn span(&self) -> (u64, u64) {
        let ends = self.blocks.front().zip(self.blocks.back());
        ends.map_or((0, 0), |(first, last)| (last.0 - first.0, last.1 - first.1))
    }

    /// In a millisecond.
    pub(super) fn rate(&self) -> f64 {
        let (ms, work) = self.span();
        work as f64 / ms.max(LEAST_RATE_MS) as f64
    }

    pub(super) fn best_rate(&self) -> f64 {
        self.best_rate
    }

    pub(super) fn has_spare(&self) -> bool {
        self.rate() < BUSY * self.best_rate
    }

    pub(super) fn usual_part(&self) -> f64 {
        self.usual.get()
    }

    /// By how much the member's part is below its usual one, as a logarithm.
    pub(super) fn shortfall(&self) -> f64 {
        (self.usual.get().max(f64::EPSILON) / self.present.get().max(f64::EPSILON)).ln()
    }
}
