//! The network, for a liar that also decides which messages between honest validators are lost.
//!
//! Its attack needs a link to fail between two messages, and no fault of a scenario is that exact. So it sends
//! an order, which passes for a probe, to a wrapper around each honest validator. That only drops messages.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use tallyrun_consensus::{Message, Now};
use tallyrun_node::{Interceptor, Outgoing};
use tallyrun_protocol::ValidatorId;

/// The upper half of an order's nonce.
const MARK: u64 = 0x5e7e_7a9c;
/// The bits below this one stand for seats.
const SPARES_LANES: u64 = 1 << 31;

pub struct Severance {
    last_order: u64,
    /// Once the scenario sets this, no message is lost, whatever the liar orders.
    is_over: Arc<AtomicBool>,
}

impl Severance {
    pub fn until(is_over: Arc<AtomicBool>) -> Self {
        Self { last_order: 0, is_over }
    }

    /// Nothing that its receiver's core sends reaches these peers.
    pub(super) fn cut(peers: &[ValidatorId]) -> Message {
        Self::order(peers, 0)
    }

    /// The same for all but batches and signs of life.
    pub(super) fn cut_sparing_lanes(peers: &[ValidatorId]) -> Message {
        Self::order(peers, SPARES_LANES)
    }

    fn order(peers: &[ValidatorId], flags: u64) -> Message {
        Message::Probe { nonce: peers.iter().fold(MARK << 32 | flags, |bits, id| bits | 1 << id.0) }
    }
}

pub(super) fn is_of_lanes(message: &Message) -> bool {
    use Message::{Batch, Batches, Beat, FetchBatches, LaneAcks};
    matches!(message, Batch(_) | Batches(_) | FetchBatches(_) | LaneAcks(_) | Beat { .. })
}

impl Interceptor for Severance {
    fn received(&mut self, _: Now, _: ValidatorId, message: &Message) {
        if let &Message::Probe { nonce } = message
            && nonce >> 32 == MARK
        {
            self.last_order = nonce;
        }
    }

    fn send(&mut self, _: Now, mut outgoing: Vec<Outgoing>) -> Vec<Outgoing> {
        if self.is_over.load(Relaxed) {
            return outgoing;
        }
        for Outgoing { to, message, .. } in &mut outgoing {
            if self.last_order & SPARES_LANES == 0 || !is_of_lanes(message) {
                to.retain(|id| self.last_order & 1 << id.0 == 0);
            }
        }
        outgoing
    }

    fn deadline(&self) -> Option<u64> {
        None
    }
}
