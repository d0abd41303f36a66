//! Δ: the longest that a message between honest validators is expected to take.
//!
//! It follows what is measured now, and remembers next to nothing, since liars could fill any memory while
//! an honest validator is away. The first round trip to that validator ends whatever they have made of it.

use crate::SyncId;

/// Liars and lost messages explain this many failed views in a row better than slowness does.
const FREE_FAILURES: u64 = 3;
/// No route on Earth is nearly this slow, and after a longer Δ a network would seem dead for minutes.
const MAX_DELAY_MS: u64 = 15_000;
/// Syncs that lengthen Δ are timed again after this long. Much sooner, and votes would often wait behind that.
const SYNC_COUNTS_MS: u64 = 2_000;

#[derive(Clone, Copy, Default)]
pub(crate) struct Delay {
    configured_ms: u64,
    /// To the validator that completes a quorum, counting from the nearest that is heard.
    round_trip_ms: u64,
    /// How long our last syncs took. The quicker counts, since one alone may have spanned a pause.
    syncs_ms: [u64; 2],
    /// When the last of them ended.
    synced_ms: u64,
    /// The sync that is being timed, and when we asked for it.
    syncing: Option<(SyncId, u64)>,
    /// Views since the last commit that timed out although proposals were coming, which suggests
    /// that Δ is too short. An outage brings none.
    fruitless: u64,
}

impl Delay {
    pub(crate) fn new(configured_ms: u64) -> Self {
        Self { configured_ms, ..Self::default() }
    }

    pub(crate) fn configured_ms(&self) -> u64 {
        self.configured_ms
    }

    /// Failed views add a backoff of at most half.
    pub(crate) fn ms(&self) -> u64 {
        let backoff = self.fruitless.saturating_sub(FREE_FAILURES).min(4).pow(2);
        let measured_ms = self.measured_ms();
        (measured_ms + measured_ms * backoff / 32).min(MAX_DELAY_MS)
    }

    /// One way may well take a little more than half of the round trip.
    fn measured_ms(&self) -> u64 {
        let one_way_ms = self.round_trip_ms.saturating_mul(11) / 20;
        (one_way_ms + self.sync_ms()).max(self.configured_ms).min(MAX_DELAY_MS)
    }

    /// Whether the setting seems to be too short, so that a closer look at the round trips is worth its messages.
    pub(crate) fn is_in_question(&self) -> bool {
        self.fruitless > FREE_FAILURES || self.measured_ms() * 4 / 5 > self.configured_ms
    }

    pub(crate) fn saw_round_trip(&mut self, round_trip_ms: u64) {
        self.round_trip_ms = round_trip_ms;
    }

    pub(crate) fn asked_for_sync(&mut self, id: SyncId, now_ms: u64) {
        self.syncing.get_or_insert((id, now_ms));
    }

    pub(crate) fn saw_sync(&mut self, synced: SyncId, now_ms: u64) {
        if let Some((_, asked_ms)) = self.syncing.take_if(|(id, _)| *id <= synced) {
            self.syncs_ms = [self.syncs_ms[1], now_ms - asked_ms];
            self.synced_ms = now_ms;
        }
    }

    /// When to sync only to see whether the disk is still slow, if its syncs alone exceed the setting.
    pub(crate) fn sync_again_ms(&self) -> Option<u64> {
        let is_slow = self.sync_ms() > self.configured_ms && self.syncing.is_none();
        is_slow.then_some(self.synced_ms + SYNC_COUNTS_MS)
    }

    fn sync_ms(&self) -> u64 {
        self.syncs_ms[0].min(self.syncs_ms[1])
    }

    pub(crate) fn saw_fruitless_view(&mut self) {
        self.fruitless += 1;
    }

    pub(crate) fn saw_commit(&mut self) {
        self.fruitless = 0;
    }
}
