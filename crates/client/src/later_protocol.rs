//! Answers that this software cannot decode, since the network has gone on to a later protocol version.
//!
//! Such bytes prove nothing, and a liar can send them in place of an answer that would have decoded. So they
//! are put down to the version only if a verified epoch has a later one, and a call gives up only once more than
//! a third of the addresses have sent them. Nobody is blamed, unless another validator's answer does decode.

use std::collections::BTreeMap;

use tallyrun_protocol::{Epoch, EpochRecord, NEWEST_PROTOCOL};

use crate::{Client, Failure, client::Shared, locks::Mutex, policy::Fault};

/// A protocol version that the network has certified, and this software lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the network has gone on to protocol version {0}, and this software reads only up to \
     {NEWEST_PROTOCOL}; upgrade it to read this answer"
)]
pub struct LaterProtocol(pub u32);

impl LaterProtocol {
    pub fn of(record: &EpochRecord) -> Option<Self> {
        (record.protocol > NEWEST_PROTOCOL).then_some(Self(record.protocol))
    }
}

/// The validators that have given one call such an answer, and when.
#[derive(Default)]
pub(crate) struct Undecoded(Mutex<BTreeMap<usize, u64>>);

impl Undecoded {
    /// Returns whether the call must end with this validator's failure, since no other would do better.
    pub(crate) fn is_final(&self, shared: &Shared, validator: usize, failure: &Failure) -> bool {
        if !matches!(failure, Failure::LaterProtocol(_)) {
            return matches!(failure, Failure::Deceived(_));
        }
        let mut senders = self.0.lock();
        senders.entry(validator).or_insert(shared.ms());
        senders.len() >= shared.confirmer.needed()
    }

    pub(crate) fn has(&self, validator: usize) -> bool {
        self.0.lock().contains_key(&validator)
    }

    /// The call has an answer after all, so they have lied.
    pub(crate) fn blame(&self, shared: &Shared) {
        for (&liar, &at_ms) in self.0.lock().iter() {
            shared.directory.lock().blame(liar, Fault::Failed, at_ms, shared.ms());
        }
    }
}

impl Client {
    /// What it means that this validator's answer does not decode. The answer may be the first of a new epoch.
    pub(crate) async fn undecodable(&self, validator: usize) -> Failure {
        let later = || LaterProtocol::of(self.committee().record());
        if later().is_none() {
            let learning = &self.0.learning[validator];
            if learning.try_lock().is_ok() {
                self.learn_epochs(validator, Epoch(u64::MAX)).await.ok();
            } else {
                // One question serves all the answers that come together.
                drop(learning.lock().await);
            }
        }
        later().map_or(Failure::Garbled(200), Failure::LaterProtocol)
    }
}
