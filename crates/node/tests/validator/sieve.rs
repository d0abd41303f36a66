//! Drops some of what a validator's consensus core sends, or adds to what it is given.

use std::sync::mpsc::{self, Receiver, TryRecvError};

use bytes::Bytes;
use tallyrun_consensus::{Message, Now};
use tallyrun_node::{Hooks, Interceptor, Outgoing};
use tallyrun_protocol::ValidatorId;

struct Sieve<F> {
    passes: F,
    envelopes: Receiver<Bytes>,
    /// When to look for more of them, since their coming wakes nobody.
    next_look: Option<u64>,
}

/// Hooks with which a message reaches a peer only if `passes`.
pub(crate) fn sieve(passes: impl FnMut(&Message, ValidatorId) -> bool + Send + 'static) -> Hooks {
    sieve_and_smuggler(mpsc::channel().1, passes)
}

/// Hooks with which these envelopes go into the validator's lane unchecked.
pub(crate) fn smuggler(envelopes: Receiver<Bytes>) -> Hooks {
    sieve_and_smuggler(envelopes, |_, _| true)
}

pub(crate) fn sieve_and_smuggler(
    envelopes: Receiver<Bytes>,
    passes: impl FnMut(&Message, ValidatorId) -> bool + Send + 'static,
) -> Hooks {
    let sieve = Sieve { passes, envelopes, next_look: None };
    Hooks { messages: Some(Box::new(sieve)), ..Hooks::default() }
}

impl<F: FnMut(&Message, ValidatorId) -> bool + Send> Interceptor for Sieve<F> {
    fn received(&mut self, _: Now, _: ValidatorId, _: &Message) {}

    fn send(&mut self, _: Now, mut outgoing: Vec<Outgoing>) -> Vec<Outgoing> {
        for Outgoing { to, message, .. } in &mut outgoing {
            to.retain(|&peer| (self.passes)(message, peer));
        }
        outgoing
    }

    fn submissions(&mut self, now: Now, _: u64) -> Vec<Bytes> {
        let first = self.envelopes.try_recv();
        self.next_look = (first != Err(TryRecvError::Disconnected)).then_some(now.ms + 20);
        first.into_iter().chain(self.envelopes.try_iter()).collect()
    }

    fn deadline(&self) -> Option<u64> {
        self.next_look
    }
}
