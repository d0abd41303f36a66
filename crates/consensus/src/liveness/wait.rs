//! A wait of so many Δ, which ends sooner if Δ falls meanwhile.
//!
//! Liars can make Δ long while an honest validator is away. A deadline in milliseconds would outlast that.

/// The default has always been over.
#[derive(Clone, Copy, Default)]
pub(crate) struct Wait {
    since_ms: u64,
    half_delays: u32,
    /// Δ when it began.
    delay_ms: u32,
}

impl Wait {
    pub(crate) const ENDLESS: Self = Self { since_ms: u64::MAX, half_delays: 0, delay_ms: 0 };

    pub(crate) fn delays(delays: u64, since_ms: u64, delay_ms: u64) -> Self {
        Self { since_ms, half_delays: 2 * delays as u32, delay_ms: delay_ms as u32 }
    }

    pub(crate) fn round_trip(since_ms: u64, delay_ms: u64) -> Self {
        Self::delays(2, since_ms, delay_ms)
    }

    pub(crate) fn grace(since_ms: u64, delay_ms: u64) -> Self {
        Self { since_ms, half_delays: 1, delay_ms: delay_ms as u32 }
    }

    pub(crate) fn until(at_ms: u64) -> Self {
        Self { since_ms: at_ms, ..Self::default() }
    }

    /// It then ends at most a round trip after it began.
    pub(crate) fn cut_to_round_trip(&mut self) {
        self.half_delays = self.half_delays.min(4);
    }

    pub(crate) fn end_ms(self, delay_ms: u64) -> u64 {
        self.since_ms + u64::from(self.half_delays) * delay_ms.min(self.delay_ms.into()) / 2
    }
}
