//! Which envelopes share their standbys, so that their holds can travel together.

use tallyrun_protocol::timing::HOLD_GROUP_MS;

#[derive(Default)]
pub(super) struct Gathering {
    alert_until: u64,
    /// When the latest group left whose envelopes had one lot.
    last_shared: Option<u64>,
    /// When the latest group leaves, and its lot.
    latest: Option<(u64, u64)>,
}

impl Gathering {
    /// No lot is shared before that time.
    pub(super) fn alert(&mut self, until: u64) {
        self.alert_until = self.alert_until.max(until);
    }

    pub(super) fn is_alert(&self, now: u64) -> bool {
        now < self.alert_until
    }

    /// Whether an envelope of that time may have had the lot of another.
    pub(super) fn may_have_shared(&self, sent: u64) -> bool {
        self.last_shared.is_some_and(|last| sent <= last)
    }

    /// Returns when a new envelope's first holds leave, and its [lot](super::Terms::lot), which is `fresh_lot`
    /// if it begins a group. The first after a pause has nothing to wait for.
    pub(super) fn join(&mut self, fresh_lot: u64, now: u64) -> (u64, u64) {
        match self.latest {
            Some((leaves, _)) if now < leaves.min(self.alert_until) => (leaves, fresh_lot),
            Some(group @ (leaves, _)) if now < leaves => {
                self.last_shared = Some(leaves);
                group
            }
            before => {
                let group = *self.latest.insert((now + HOLD_GROUP_MS, fresh_lot));
                let is_busy = before.is_some_and(|(left, _)| now < left + HOLD_GROUP_MS);
                if is_busy { group } else { (now, fresh_lot) }
            }
        }
    }
}
