//! How many envelopes a validator may be sent, once it has refused one or failed.
//!
//! When the network is full, every envelope that waits could be offered to every validator after each
//! pause, and on a full line those uploads keep it full. So a refusal *closes* the window, to leads and
//! standbys alike. After a pause it opens for one envelope. A validator refuses at once, so a round trip
//! without a refusal shows that there was room, and the window then doubles, as in TCP's slow start.
//! Each time, a validator therefore has to refuse about as many envelopes as it has taken, and one more.
//! A client with thousands on their way would need seconds of that, so its second step follows their number.
//!
//! Each validator has a window of its own, so a liar can close none but its own.

use tallyrun_protocol::api::Problem;

/// A validator next door takes about this long to fill a batch, and so to find out that it is full.
const SHORTEST_STEP_MS: u64 = 100;
/// An answer that took longer than this has waited for something else than the line.
const LONGEST_STEP_MS: u64 = 1_000;
/// The window's unit is one for each so many envelopes that the validator was leading when it refused.
const LED_PER_UNIT: u64 = 32;
/// The first in line looks for room five times in this, if it stays that long.
const UNCLAIMED_MS: u64 = 100;

pub(super) struct Window {
    /// When it may open, and once it has, when it did.
    opens: u64,
    /// How long a refusal takes to come back.
    step_ms: u64,
    sent: u64,
    /// How many envelopes count as one, after the first.
    unit: u64,
    /// What closed it, unless that was a failure.
    refusal: Option<Problem>,
}

impl Window {
    pub(super) fn closed(
        until: u64,
        answer_took_ms: u64,
        led: u64,
        refusal: Option<Problem>,
    ) -> Self {
        let step_ms = answer_took_ms.clamp(SHORTEST_STEP_MS, LONGEST_STEP_MS);
        let unit = (led / LED_PER_UNIT).max(1);
        Self { opens: until, step_ms, sent: 0, unit, refusal }
    }

    pub(super) fn room(&self, now: u64) -> u64 {
        if now < self.opens {
            return 0;
        }
        let size = match self.steps(now) {
            0 => 1,
            steps => 2_u64.saturating_pow(steps).saturating_mul(self.unit),
        };
        size.saturating_sub(self.sent)
    }

    /// Whether it has long been open for one envelope, and the first in line has not come for that. If envelopes
    /// leave the line fast, as they expire or their calls end, none is the first for long enough to look.
    pub(super) fn is_unclaimed(&self, first_looked: u64, now: u64) -> bool {
        self.sent == 0 && now >= self.opens.max(first_looked) + UNCLAIMED_MS
    }

    pub(super) fn send(&mut self, now: u64) {
        if self.sent == 0 {
            self.opens = now;
        }
        self.sent += 1;
    }

    /// The validator's last word, until it has been seen to take an envelope.
    pub(super) fn refusal(&self, now: u64) -> Option<&Problem> {
        self.refusal.as_ref().filter(|_| self.steps(now) == 0)
    }

    fn steps(&self, now: u64) -> u32 {
        if self.sent == 0 { 0 } else { ((now - self.opens) / self.step_ms).min(64) as u32 }
    }
}
