//! By these frames a validator asks a peer to prove that it is running, for [a second process](crate::sync::twins).

use serde::{Deserialize, Serialize};
use tallyrun_protocol::{Digest, Signature};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum SignOfLife {
    Wanted {
        nonce: Digest,
    },
    /// Its identity key's signature on the network and the nonce.
    Given {
        nonce: Digest,
        signature: Signature,
    },
}

impl SignOfLife {
    pub fn claim(network: Digest, nonce: Digest) -> Digest {
        Digest::of("sign-of-life", &(network, nonce))
    }
}
