//! The timers of a view. They follow how long a round of votes really takes.

use tallyrun_protocol::View;

const FIRST_GUESS_MS: u64 = 200;
/// Leaves room for a leader that waits for work on an idle network.
const MIN_PATIENCE_MS: u64 = 450;
const MAX_PATIENCE_MS: u64 = 30_000;
const MIN_RESEND_MS: u64 = 250;
const MAX_RESEND_MS: u64 = 500;
/// Liars and lost messages explain this many failed views in a row better than slowness does.
const FREE_FAILURES: u64 = 3;

pub struct Pacemaker {
    pub view: View,
    pub entered_ms: u64,
    pub entered_by_qc: bool,
    /// When a justified proposal for this view was first at hand.
    pub proposal_ms: Option<u64>,
    pub voted_ms: Option<u64>,
    /// The last view in which we timed out.
    pub timed_out: Option<View>,
    /// When the others last heard from us, or we from a certificate.
    pub spoke_ms: u64,
    /// From our vote to the QC.
    round_ms: u64,
    /// Views since the last commit that timed out though proposals were coming, which suggests that
    /// the timers are too short. An outage brings none, and so leaves the timers alone.
    fruitless: u64,
    proposals_came: bool,
}

impl Pacemaker {
    pub fn new(view: View, now_ms: u64) -> Self {
        Self {
            view,
            entered_ms: now_ms,
            entered_by_qc: false,
            proposal_ms: None,
            voted_ms: None,
            timed_out: None,
            spoke_ms: now_ms,
            round_ms: FIRST_GUESS_MS,
            fruitless: 0,
            proposals_came: false,
        }
    }

    pub fn enter(&mut self, view: View, by_qc: bool, now_ms: u64) {
        if let Some(voted_ms) = self.voted_ms.filter(|_| by_qc) {
            // The cap keeps one outage from passing for a slow network.
            let sample = (now_ms - voted_ms).min(2 * self.round_ms.max(FIRST_GUESS_MS));
            let slowness_passed = sample < self.round_ms / 2;
            self.round_ms =
                if slowness_passed { self.round_ms / 2 } else { (3 * self.round_ms + sample) / 4 };
        }
        self.fruitless += u64::from(!by_qc && self.proposals_came);
        let Self { round_ms, fruitless, timed_out, .. } = *self;
        *self = Self {
            entered_by_qc: by_qc,
            round_ms,
            fruitless,
            timed_out,
            ..Self::new(view, now_ms)
        };
    }

    pub fn round_ms(&self) -> u64 {
        self.round_ms
    }

    pub fn saw_proposal(&mut self) {
        self.proposals_came = true;
    }

    pub fn saw_commit(&mut self) {
        self.fruitless = 0;
    }

    /// How long to wait for a proposal, or for any other answer: a round trip and some slack.
    pub fn patience_ms(&self) -> u64 {
        let measured = (2 * self.round_ms + 100).max(MIN_PATIENCE_MS);
        let stretch = self.fruitless.saturating_sub(FREE_FAILURES).pow(2);
        (measured + measured * stretch / 32).min(MAX_PATIENCE_MS)
    }

    /// The limit on a view with a proposal, whose data may have to be fetched before the votes.
    pub fn timeout_ms(&self) -> u64 {
        2 * self.patience_ms()
    }

    pub fn deadline_ms(&self) -> u64 {
        self.entered_ms + self.proposal_ms.map_or(self.patience_ms(), |_| self.timeout_ms())
    }

    /// Longer than a healthy view, so that nothing is sent twice in one.
    pub fn resend_ms(&self) -> u64 {
        (self.round_ms * 3 / 2).clamp(MIN_RESEND_MS, MAX_RESEND_MS)
    }

    /// A live validator votes or resends at least twice in this time.
    pub fn silence_ms(&self) -> u64 {
        2 * self.resend_ms().max(self.round_ms * 3 / 2) + 100
    }
}
