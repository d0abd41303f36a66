//! The timers of a view. Each is a multiple of Δ, the longest that a message between honest validators
//! is expected to take, and is just long enough that an honest leader's turn cannot be made to fail.
//! `docs/protocol.md` derives them.

use std::collections::BTreeSet;

use tallyrun_protocol::{Digest, ValidatorId, View};

/// Δ is never less than the shortest of this many rounds of votes. Liars can drag out their own
/// views, but seldom all of these.
const ROUNDS: usize = 8;
/// Liars and lost messages explain this many failed views in a row better than slowness does.
const FREE_FAILURES: u64 = 3;
/// A leader waits this long after the last block, so that a fast network does not spend its time on
/// certificates. The timers allow for it.
pub(crate) const PAUSE_MS: u64 = 25;
const MAX_DELAY_MS: u64 = 15_000;

#[derive(Default)]
pub(crate) struct Pacemaker {
    pub turn: Turn,
    /// The last view in which we timed out.
    pub timed_out: Option<View>,
    /// When we last sent the others a vote, a timeout or our certificates.
    pub spoke_ms: u64,
    configured_delay_ms: u64,
    /// The last times from our vote to the QC.
    rounds_ms: [u64; ROUNDS],
    /// Views since the last commit that timed out although proposals were coming, which suggests
    /// that Δ is too short. An outage brings none, and so leaves the timers alone.
    fruitless: u64,
    /// The validators whose return has shortened the timers since the last commit.
    returned: BTreeSet<ValidatorId>,
}

/// How far the current view has got.
#[derive(Clone, Copy, Default)]
pub(crate) struct Turn {
    pub view: View,
    pub entered_ms: u64,
    pub entered_by_qc: bool,
    /// The highest QC that we have passed on in this view.
    pub passed_on: Option<View>,
    /// The highest QC whose block we have seen to it that the leader has, and when. Timers run from then.
    pub started: Option<(View, u64)>,
    /// Whether a new block has come, for whichever view.
    pub saw_proposal: bool,
    /// The block that gets our vote as soon as we have its batches.
    pub chosen: Option<Digest>,
    pub voted_ms: Option<u64>,
}

impl Pacemaker {
    pub(crate) fn new(view: View, configured_delay_ms: u64, now_ms: u64) -> Self {
        let turn = Turn { view, entered_ms: now_ms, ..Turn::default() };
        Self { turn, spoke_ms: now_ms, configured_delay_ms, ..Self::default() }
    }

    /// The network is as slow in a new epoch as it was in the last.
    pub(crate) fn follow(&mut self, last: &Self) {
        self.rounds_ms = last.rounds_ms;
    }

    pub(crate) fn enter(&mut self, view: View, entered_by_qc: bool, now_ms: u64) {
        if let Some(voted_ms) = self.turn.voted_ms.filter(|_| entered_by_qc) {
            self.rounds_ms.rotate_left(1);
            self.rounds_ms[ROUNDS - 1] = now_ms - voted_ms;
        }
        self.fruitless += u64::from(!entered_by_qc && self.turn.saw_proposal);
        self.turn = Turn { view, entered_ms: now_ms, entered_by_qc, ..Turn::default() };
    }

    pub(crate) fn saw_commit(&mut self) {
        (self.fruitless, self.returned) = (0, BTreeSet::new());
    }

    /// While an honest validator is away, liars can drag out or fail every view, as a slow network would.
    /// So its return shortens the timers again. Each can do that once, or liars could keep them short.
    pub(crate) fn saw_return(&mut self, validator: ValidatorId) {
        if self.delay_ms() > self.configured_delay_ms && self.returned.insert(validator) {
            (self.fruitless, self.rounds_ms) = (0, [0; ROUNDS]);
        }
    }

    /// The median time from our vote to the QC.
    pub(crate) fn round_ms(&self) -> u64 {
        *self.rounds_ms.clone().select_nth_unstable(ROUNDS / 2).1
    }

    /// Δ: as configured, or longer while the network is evidently slower.
    pub(crate) fn delay_ms(&self) -> u64 {
        let least = self.rounds_ms.into_iter().min().unwrap_or(0).max(self.configured_delay_ms);
        let stretch = self.fruitless.saturating_sub(FREE_FAILURES).saturating_pow(2);
        (least + least.saturating_mul(stretch) / 32).min(MAX_DELAY_MS)
    }

    pub(crate) fn round_trip_ms(&self) -> u64 {
        2 * self.delay_ms()
    }

    /// How long a batch may trail the proposal that orders it before we ask for it.
    pub(crate) fn grace_ms(&self) -> u64 {
        self.delay_ms() / 2
    }

    /// The limit on a view: a round trip for the proposal, the grace and a round trip for its
    /// batches, and a delay for the votes.
    pub(crate) fn timeout_ms(&self) -> u64 {
        PAUSE_MS + 2 * self.round_trip_ms() + self.grace_ms() + self.delay_ms()
    }

    /// Longer than a healthy view, so that nothing is sent twice in one. Others rely on it to tell
    /// that we are alive, so it does not grow with our own Δ.
    pub(crate) fn resend_ms(&self) -> u64 {
        self.configured_delay_ms * 3 / 2
    }

    /// An honest validator is heard from at least this often.
    pub(crate) fn silence_ms(&self) -> u64 {
        self.resend_ms() + self.delay_ms() * 3 / 2
    }
}
