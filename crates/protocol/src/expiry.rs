//! A validator's word that an envelope never committed and never will. It takes a quorum's.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{Committee, Digest, Epoch, SecretKey, Signature, Statement, Timestamp, ValidatorId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ExpiryStatement {
    /// The epoch as whose validator it speaks. Statements of different epochs do not add up.
    pub epoch: Epoch,
    pub validator: ValidatorId,
    pub envelope: Digest,
    /// The envelope's own, as its [`Outline`](crate::Outline) showed. The validator need never have seen more.
    pub expiry: Timestamp,
    pub signature: Signature,
}

impl ExpiryStatement {
    pub fn sign(
        committee: &Committee,
        key: &SecretKey,
        validator: ValidatorId,
        envelope: Digest,
        expiry: Timestamp,
    ) -> Self {
        let signature = key.sign(&committee.digest(Statement::Expired { envelope, expiry }));
        Self { epoch: committee.epoch(), validator, envelope, expiry, signature }
    }

    pub fn is_authentic(&self, committee: &Committee) -> bool {
        let Self { epoch, validator, envelope, expiry, signature } = *self;
        let digest = committee.digest(Statement::Expired { envelope, expiry });
        epoch == committee.epoch()
            && committee
                .identity_key(validator)
                .is_some_and(|key| key.verifies(&digest, &signature))
    }
}
