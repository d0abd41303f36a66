//! Which envelopes share their standbys, so that their holds can travel together, and how many those are.
//!
//! A hold costs the member's line as much as the envelope does. One honest standby's rescue moves all that its
//! lead has, so an envelope in a stream needs only one standby: the groups around it have others.

use tallyrun_protocol::timing::HOLD_GROUP_MS;

#[derive(Default)]
pub(super) struct Gathering {
    latest: Option<Group>,
}

#[derive(Clone, Copy)]
struct Group {
    leaves: u64,
    lot: u64,
    /// Whether it closely follows another.
    is_in_stream: bool,
}

impl Gathering {
    /// Returns when a new envelope's first holds leave, and its [lot](super::Terms::lot), which is `fresh_lot`
    /// if it begins a group. The first after a pause has nothing to wait for.
    pub(super) fn join(&mut self, fresh_lot: u64, now: u64) -> (u64, u64) {
        if let Some(group) = self.latest.filter(|group| now < group.leaves) {
            return (group.leaves, group.lot);
        }
        let is_in_stream = self.latest.is_some_and(|before| now < before.leaves + HOLD_GROUP_MS);
        let leaves = now + HOLD_GROUP_MS;
        self.latest = Some(Group { leaves, lot: fresh_lot, is_in_stream });
        (if is_in_stream { leaves } else { now }, fresh_lot)
    }

    /// Whether the latest envelopes were part of a stream.
    pub(super) fn is_streaming(&self) -> bool {
        self.latest.is_some_and(|group| group.is_in_stream)
    }
}
