//! Keeps a fresh read pass at hand.

use http::HeaderValue;
use parking_lot::Mutex;
use tallyrun_protocol::{Digest, ReadPass, SecretKey, Timestamp};

use crate::now;

/// A pass is replaced at half of this, which leaves room for clocks that disagree.
const LIFETIME_MS: u64 = 600_000;

pub(crate) struct Passes {
    network: Digest,
    key: SecretKey,
    current: Mutex<Option<(Timestamp, HeaderValue)>>,
}

impl Passes {
    pub fn new(network: Digest, key: SecretKey) -> Self {
        Self { network, key, current: Mutex::default() }
    }

    /// The value for `Authorization`.
    pub fn current(&self) -> HeaderValue {
        let (now, mut current) = (now(), self.current.lock());
        current.take_if(|(expiry, _)| expiry.since(now) < LIFETIME_MS / 2);
        let sign = || {
            let pass = ReadPass::sign(self.network, &self.key, now + LIFETIME_MS);
            (pass.expiry, format!("Bearer {pass}").try_into().expect("a pass is hexadecimal"))
        };
        current.get_or_insert_with(sign).1.clone()
    }
}
