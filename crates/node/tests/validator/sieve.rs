//! Drops some of what a validator's consensus core sends.

use tallyrun_consensus::{Message, Now};
use tallyrun_node::{Hooks, Interceptor, Outgoing};
use tallyrun_protocol::ValidatorId;

struct Sieve<F>(F);

/// Hooks with which a message reaches a peer only if `passes`.
pub(crate) fn sieve(passes: impl FnMut(&Message, ValidatorId) -> bool + Send + 'static) -> Hooks {
    Hooks { messages: Some(Box::new(Sieve(passes))), ..Hooks::default() }
}

impl<F: FnMut(&Message, ValidatorId) -> bool + Send> Interceptor for Sieve<F> {
    fn received(&mut self, _: Now, _: ValidatorId, _: &Message) {}

    fn send(&mut self, _: Now, mut outgoing: Vec<Outgoing>) -> Vec<Outgoing> {
        for Outgoing { to, message, .. } in &mut outgoing {
            to.retain(|&peer| self.0(message, peer));
        }
        outgoing
    }

    fn deadline(&self) -> Option<u64> {
        None
    }
}
