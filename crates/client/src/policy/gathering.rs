//! Which envelopes share their standbys, so that their holds can travel together.

use tallyrun_protocol::timing::HOLD_GROUP_MS;

#[derive(Default)]
pub struct Gathering {
    /// When the latest group leaves, and its lot.
    latest: Option<(u64, u64)>,
}

impl Gathering {
    /// Returns when a new envelope's first holds leave, and its [lot](super::Terms::lot), which is `fresh_lot`
    /// if it begins a group. The first after a pause has nothing to wait for.
    pub fn join(&mut self, fresh_lot: u64, now: u64) -> (u64, u64) {
        match self.latest {
            Some(group @ (leaves, _)) if now < leaves => group,
            before => {
                let group = *self.latest.insert((now + HOLD_GROUP_MS, fresh_lot));
                let is_busy = before.is_some_and(|(left, _)| now < left + HOLD_GROUP_MS);
                if is_busy { group } else { (now, fresh_lot) }
            }
        }
    }
}
