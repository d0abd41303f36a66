//! A party's proof of who it is, for validators that answer reads from admitted parties only.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{Digest, PublicKey, SecretKey, Signature, Timestamp, codec};

/// A bearer token: whoever holds it reads as `key` until `expiry`. It can move nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReadPass {
    pub key: PublicKey,
    pub expiry: Timestamp,
    pub signature: Signature,
}

impl ReadPass {
    /// Validators refuse a pass that expires further ahead than this.
    pub const MAX_LIFETIME_MS: u64 = 24 * 3_600_000;

    pub fn sign(network: Digest, key: &SecretKey, expiry: Timestamp) -> Self {
        let signature = key.sign(&Self::claim(network, key.public(), expiry));
        Self { key: key.public(), expiry, signature }
    }

    pub fn is_authentic(&self, network: Digest) -> bool {
        self.key.verifies(&Self::claim(network, self.key, self.expiry), &self.signature)
    }

    pub fn is_live_at(&self, now: Timestamp) -> bool {
        (now..=now + Self::MAX_LIFETIME_MS).contains(&self.expiry)
    }

    /// What a pass's signature is on.
    pub fn claim(network: Digest, key: PublicKey, expiry: Timestamp) -> Digest {
        Digest::of("read-pass", &(network, key, expiry))
    }
}

impl fmt::Display for ReadPass {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(codec::encode(self)))
    }
}

impl FromStr for ReadPass {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let pass = hex::decode(text).ok().and_then(|bytes| codec::decode(&bytes).ok());
        pass.ok_or("this is not a read pass")
    }
}
