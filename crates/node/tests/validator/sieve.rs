//! Drops some of what a validator's consensus core sends, or adds to what it is given.

use std::sync::mpsc::Receiver;

use bytes::Bytes;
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

struct Smuggler(Receiver<Bytes>);

/// Hooks with which these envelopes go into the validator's lane unchecked.
pub(crate) fn smuggler(envelopes: Receiver<Bytes>) -> Hooks {
    Hooks { messages: Some(Box::new(Smuggler(envelopes))), ..Hooks::default() }
}

impl Interceptor for Smuggler {
    fn received(&mut self, _: Now, _: ValidatorId, _: &Message) {}

    fn send(&mut self, _: Now, outgoing: Vec<Outgoing>) -> Vec<Outgoing> {
        outgoing
    }

    fn submissions(&mut self, _: Now, _: u64) -> Vec<Bytes> {
        self.0.try_iter().collect()
    }

    fn deadline(&self) -> Option<u64> {
        None
    }
}
