//! How many expired envelopes a client asks about at once.
//!
//! An outage leaves a backlog of them with every member, and each takes the signatures of a quorum. If all
//! were asked about when it ends, new envelopes would wait behind them. So the number of rounds that may be
//! open grows by one with each that is answered promptly, and shrinks by one with each that is not.
//!
//! A round is prompt once f+1 validators have been. Liars can neither make that so, nor prevent it. A prompt
//! result will do as well, since it ends the round.

/// Each round asks f+1 validators at once. With 100 validators this keeps them to some 2,000 requests, a
/// small part of what deliveries may have.
const MOST_ROUNDS: usize = 64;
/// However slow the answers are, one round may be open for so many envelopes of a backlog. So it takes no
/// longer than that many rounds, one after the other, unless it is too long for [`MOST_ROUNDS`].
const BACKLOG_PER_ROUND: usize = 32;
/// An answer is prompt within a round trip and this. A new envelope queues about ten times on its way, so
/// such waits leave it within the 2 s that are promised.
pub(crate) const PROMPT_MS: u64 = 100;

#[derive(Default)]
pub(crate) struct Pace {
    /// The rounds that are open or wait to be.
    backlog: usize,
    /// The most that there have been since there were none.
    longest: usize,
    open: usize,
    /// How many may be open beyond the least.
    earned: usize,
}

impl Pace {
    pub(crate) fn join(&mut self) {
        self.backlog += 1;
        self.longest = self.longest.max(self.backlog);
    }

    /// Whether one that has joined may begin, which it then has.
    pub(crate) fn begin(&mut self) -> bool {
        let may_begin = self.open < self.allowed();
        self.open += usize::from(may_begin);
        may_begin
    }

    /// An open round has proved prompt. Room that nobody waits for is not earned.
    pub(crate) fn prompt(&mut self) {
        self.earned += usize::from(self.allowed() < self.backlog.min(MOST_ROUNDS));
    }

    /// An open round has ended, and was not.
    pub(crate) fn slow(&mut self) {
        self.earned = self.earned.saturating_sub(1);
    }

    /// Must be called in the end by each that has joined.
    pub(crate) fn leave(&mut self, has_begun: bool) {
        self.open -= usize::from(has_begun);
        self.backlog -= 1;
        if self.backlog == 0 {
            *self = Self::default();
        }
    }

    fn allowed(&self) -> usize {
        MOST_ROUNDS.min(self.longest.div_ceil(BACKLOG_PER_ROUND) + self.earned)
    }
}
