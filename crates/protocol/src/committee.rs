//! The validators of an epoch, what they sign, and how many of them it takes.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{Digest, Epoch, Genesis, GenesisError, PublicKey, Timestamp, ValidatorId, View, bls};

/// Everything that a validator ever signs. [`Committee::digest`] adds the network and the epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Statement {
    /// Executing the chain gave the checkpoint with this id. BLS.
    Checkpoint(Digest),
    /// This envelope is in no block of its window, and the window has closed. Ed25519.
    Expired { envelope: Digest, expiry: Timestamp },
    /// BLS.
    Vote { view: View, block: Digest },
    /// No more votes in `view`; the signer's highest QC is for `high_qc`. BLS.
    Timeout { view: View, high_qc: View },
    /// Ed25519.
    Proposal(Digest),
    /// Ed25519.
    Batch(Digest),
}

/// Why an answer or a certificate must not be believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    #[error("too few validators signed")]
    TooFewSigners,
    #[error("the signature does not verify")]
    BadSignature,
    #[error("the checkpoints do not lead to the certified one")]
    BrokenChain,
    #[error("the proof does not lead to the certified root")]
    WrongRoot,
    #[error("the answer is about something other than what was asked")]
    WrongSubject,
}

/// A set of validators: bit `v % 8` of byte `v / 8`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Signers(Vec<u8>);

impl Signers {
    pub fn contains(&self, validator: ValidatorId) -> bool {
        self.0.get(validator.index() / 8).is_some_and(|byte| byte >> (validator.0 % 8) & 1 == 1)
    }

    pub fn count(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }
}

impl FromIterator<ValidatorId> for Signers {
    fn from_iter<I: IntoIterator<Item = ValidatorId>>(validators: I) -> Self {
        let mut bytes = Vec::new();
        for validator in validators {
            bytes.resize(bytes.len().max(validator.index() / 8 + 1), 0);
            bytes[validator.index() / 8] |= 1 << (validator.0 % 8);
        }
        Self(bytes)
    }
}

/// The sum of several validators' signatures on one statement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Aggregate {
    pub signers: Signers,
    pub signature: bls::Signature,
}

#[derive(Clone, Debug)]
pub struct Committee {
    network: Digest,
    epoch: Epoch,
    keys: Vec<(PublicKey, bls::Point)>,
}

impl Committee {
    /// Takes the genesis on trust; [`Genesis::check`] is for whoever first accepts it.
    pub fn new(genesis: &Genesis) -> Result<Self, GenesisError> {
        let keys = genesis.validators.iter().map(|validator| {
            let invalid = || GenesisError::VotingKey(validator.name.clone());
            Ok((validator.identity_key, validator.voting_key.decompress().ok_or_else(invalid)?))
        });
        let keys = keys.collect::<Result<Vec<_>, _>>()?;
        if keys.is_empty() || keys.len() > Genesis::MAX_VALIDATORS {
            return Err(GenesisError::ValidatorCount);
        }
        Ok(Self { network: genesis.network(), epoch: genesis.epoch, keys })
    }

    pub fn network(&self) -> Digest {
        self.network
    }

    pub fn size(&self) -> usize {
        self.keys.len()
    }

    /// How many may crash or lie: f.
    pub fn max_faulty(&self) -> usize {
        (self.size() - 1) / 3
    }

    /// Any two sets of this size share an honest validator. It is 2f+1 when the size is 3f+1.
    pub fn quorum(&self) -> usize {
        self.size() - self.max_faulty()
    }

    pub fn validators(&self) -> impl Iterator<Item = ValidatorId> + Clone + use<> {
        (0..self.size() as u16).map(ValidatorId)
    }

    pub fn identity_key(&self, validator: ValidatorId) -> Option<&PublicKey> {
        self.keys.get(validator.index()).map(|(identity, _)| identity)
    }

    /// What is signed to make `statement` in this network and epoch.
    pub fn digest(&self, statement: Statement) -> Digest {
        Digest::of("statement", &(self.network, self.epoch, statement))
    }

    /// Whether all of the aggregate's signers, however few, signed `digest`.
    pub fn verifies(&self, digest: &Digest, aggregate: &Aggregate) -> bool {
        let Aggregate { signers, signature } = aggregate;
        let known = self.validators().filter(|&validator| signers.contains(validator));
        signers.0.len() <= self.size().div_ceil(8)
            && known.clone().count() == signers.count()
            && signature.is_by(known.map(|validator| &self.keys[validator.index()].1), digest)
    }

    pub fn verify_quorum(
        &self,
        statement: Statement,
        quorum: &Aggregate,
    ) -> Result<(), ProofError> {
        if quorum.signers.count() < self.quorum() {
            return Err(ProofError::TooFewSigners);
        }
        self.verifies(&self.digest(statement), quorum).then_some(()).ok_or(ProofError::BadSignature)
    }
}
