//! When envelopes with instructions lose their places in line.
//!
//! In a long overload a line outgrows the instructions' validity, and then all that gets in is stale. If each member
//! skipped envelopes on its own, few trades would keep both their sides. So all skip at the same moments of the
//! ledger's time. If the line is long at the end of a *period*, what waits in it is *left over*, and gets only the
//! room that later envelopes do not need. journal/matched-overload.md has the figures.

use tallyrun_protocol::{Envelope, Timestamp};

use super::window::Window;

/// Each longer period is twice the one before, so members that differ still share the ends of the longer.
const SHORTEST_MS: u64 = 3_000;
/// An envelope takes about this long from the line into a block.
const USUAL_MS: u64 = 1_000;
/// Envelopes expire before they have waited for so long.
const AMPLE_MS: u64 = 120_000;
/// A line is long if an envelope has waited for this part of its period. A shorter one can last for another.
const LONG_PARTS: u64 = 4;
/// An overloaded validator takes and refuses in waves, which are no further apart than this.
const WAVE_MS: u64 = 2_000;
/// How often the number of leftovers doubles that may be sent.
const STEP_MS: u64 = 250;

/// An envelope's present period, on the policy's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Period {
    pub(super) ends: u64,
    length_ms: u64,
    /// When the envelope was first submitted.
    began: u64,
}

impl Period {
    /// Nothing if the envelope has no instruction that can go stale in line. The ledger's `time` is that of `now`.
    ///
    /// The date in a trade's id binds only the first side. Once it has passed, only a second side is worth sending.
    pub fn of(envelope: &Envelope, time: Timestamp, now: u64) -> Option<Self> {
        let entries = envelope.content().entries.iter();
        let instructions = entries.filter_map(|entry| entry.transaction.instruction());
        let stale = instructions.map(|(side, _)| match side.remembered_until() {
            date if date >= time => side.valid_until.min(date),
            _ => side.valid_until,
        });
        Self::until(stale.min()?, time, now)
    }

    /// The same, given when its first instruction goes `stale`.
    pub fn until(stale: Timestamp, time: Timestamp, now: u64) -> Option<Self> {
        let slack_ms = Some(stale.since(time + USUAL_MS)).filter(|&ms| ms < AMPLE_MS)?;
        // Under twice the load that can be carried, the last one to get in has waited for half of the period.
        let length_ms = SHORTEST_MS << (2 * slack_ms / SHORTEST_MS).max(1).ilog2();
        Some(Self { ends: now + length_ms - time.0 % length_ms, length_ms, began: now })
    }

    pub(super) fn next(self, now: u64) -> Self {
        let ends = self.ends + (now + 1 - self.ends).next_multiple_of(self.length_ms);
        Self { ends, ..self }
    }
}

/// What a client's deliveries know together of an overload.
#[derive(Default)]
pub(super) struct Overload {
    /// When an envelope was last seen to have waited long.
    long_wait: Option<u64>,
    last_result: Option<u64>,
    /// It closes whenever another envelope has to wait.
    leftovers: Option<Window>,
}

impl Overload {
    /// An envelope that is not left over finds no room.
    pub(super) fn note_wait(&mut self, period: Option<Period>, now: u64) {
        self.leftovers = Some(Window::closed(now + WAVE_MS, STEP_MS, 0, None));
        if period.is_some_and(|period| now >= period.began + period.length_ms / LONG_PARTS) {
            self.long_wait = Some(now);
        }
    }

    pub(super) fn note_result(&mut self, now: u64) {
        self.last_result = Some(now);
    }

    /// Whether the line is long although the chain moves. What an outage has held up can all get in afterwards.
    pub(super) fn is_lasting(&self, now: u64) -> bool {
        self.long_wait.is_some_and(|at| now < at + WAVE_MS) && self.has_results(now)
    }

    pub(super) fn has_results(&self, now: u64) -> bool {
        self.last_result.is_some_and(|at| now < at + WAVE_MS)
    }

    pub(super) fn room_for_leftovers(&self, now: u64) -> u64 {
        self.leftovers.as_ref().map_or(u64::MAX, |window| window.room(now))
    }

    pub(super) fn send_leftover(&mut self, now: u64) {
        if let Some(window) = &mut self.leftovers {
            window.send(now);
        }
    }
}
