//! Measuring the round trips and the syncs that Δ follows.
//!
//! The links time their packets, which costs nothing but leaves out every wait for a busy thread. So while
//! Δ is in question we also time probes, which take the way that votes do.

use tallyrun_protocol::{Urgency, ValidatorId};

use super::Consensus;
use crate::{Message, Record};

/// Probes are this many of the configured Δ apart, which is about the limit on a view.
const PROBE_DELAYS: u64 = 5;

/// When the first and the last of the present series of probes left. Each has that time for its nonce.
pub(crate) type Soundings = Option<(u64, u64)>;

impl Consensus {
    pub(super) fn measure_delay(&mut self) {
        let others = self.committee.quorum() - usize::from(self.is_validator);
        self.pacemaker.delay.saw_round_trip(self.peers.round_trip_to_nearest(others).unwrap_or(0));
    }

    pub(super) fn sound_peers(&mut self) {
        if !self.pacemaker.delay.is_in_question() || self.startup.forgotten().is_none() {
            if self.soundings.take().is_some() {
                self.peers.forget_echoes();
            }
            return;
        }
        let now_ms = self.now.ms;
        let period_ms = PROBE_DELAYS * self.pacemaker.delay.configured_ms();
        if self.soundings.is_none_or(|(_, last_ms)| now_ms >= last_ms + period_ms) {
            self.soundings =
                Some((self.soundings.map_or(now_ms, |(first_ms, _)| first_ms), now_ms));
            let probe = Message::Probe { nonce: now_ms };
            self.outbox.send(self.committee.validators(), Urgency::Urgent, probe);
        }
    }

    /// Whoever waits for a leader signs nothing, and so would never learn that its disk is quick again.
    pub(super) fn sound_disk(&mut self) {
        // Until rule 6 lets us vote, this record could make a lost disk pass for a sound one.
        if let Some(at_ms) = self.pacemaker.delay.sync_again_ms()
            && self.is_voting()
            && self.is_due(at_ms)
        {
            // A sync with nothing to write would be quick on any disk.
            self.outbox.append(Record::Safety(self.rules.safety().clone()));
            self.outbox.sync();
        }
    }

    /// A liar can make this say what it likes, as it can the round trip of its link.
    pub(super) fn note_echo(&mut self, from: ValidatorId, nonce: u64) {
        if self.soundings.is_some_and(|(first_ms, last_ms)| (first_ms..=last_ms).contains(&nonce)) {
            self.peers.saw_echo(from, self.now.ms - nonce);
        }
    }
}
