//! A party's proof of who is asking.
//!
//! Some validators answer reads from admitted parties only. And every validator must know whom to charge
//! for an envelope that nobody turns out to pay for. The envelope cannot say: whoever has seen it can send
//! it on, and if it named a validator, then to try another would take a second envelope, which pays twice.
//!
//! So the request carries a pass, which names the URL that it is sent to. A liar is shown only passes for
//! its own URL, and those vouch for nothing at another. A seat's number would not do, since a client
//! knows validators by their URLs, and a liar can claim any seat.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{Digest, PublicKey, SecretKey, Signature, Timestamp, codec};

/// A bearer token. Until `expiry`, whoever holds it reads as `key` at any validator, and submits on the
/// credit of `key` at the one whose URL it names. It can move nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pass {
    pub key: PublicKey,
    pub expiry: Timestamp,
    /// The [hash](Self::hash_of) of a validator's URL.
    pub url: Digest,
    pub signature: Signature,
}

impl Pass {
    /// Validators refuse a pass that expires further ahead than this.
    pub const MAX_LIFETIME_MS: u64 = 24 * 3_600_000;
    /// It may go in this header or in `Authorization`. HTTP/2 libraries send that one in full with every
    /// request, which is as much again as a small envelope, and this one only once.
    pub const HEADER: &str = "tallyrun-pass";

    /// One that is only for reading names the empty URL.
    pub fn sign(network: Digest, key: &SecretKey, expiry: Timestamp, url: &str) -> Self {
        let url = Self::hash_of(url);
        let signature = key.sign(&Self::claim(network, key.public(), expiry, url));
        Self { key: key.public(), expiry, url, signature }
    }

    pub fn is_authentic(&self, network: Digest) -> bool {
        self.key.verifies(&Self::claim(network, self.key, self.expiry, self.url), &self.signature)
    }

    pub fn is_live_at(&self, now: Timestamp) -> bool {
        (now..=now + Self::MAX_LIFETIME_MS).contains(&self.expiry)
    }

    /// What a pass's signature is on.
    pub fn claim(network: Digest, key: PublicKey, expiry: Timestamp, url: Digest) -> Digest {
        Digest::of("pass", &(network, key, expiry, url))
    }

    /// A slash at the end makes no difference.
    pub fn hash_of(url: &str) -> Digest {
        Digest::of("url", &url.trim_end_matches('/'))
    }
}

impl fmt::Display for Pass {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(codec::encode(self)))
    }
}

impl FromStr for Pass {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let pass = hex::decode(text).ok().and_then(|bytes| codec::decode(&bytes).ok());
        pass.ok_or("this is not a pass")
    }
}
