//! How the next epoch is made to differ from this one.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{
    Digest, KeyUse, Malformed, Parameters, ProvenKey, ValidatorId, ValidatorKeys, bls, json::Count,
};

/// What the governors can change. It takes effect when the next epoch begins, a second or two later.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Reconfiguration {
    /// Creates a seat. Every newcomer begins as an observer, so that it can catch up before it counts.
    AdmitObserver { name: String, credentials: Box<Credentials> },
    /// The observers in `add` become validators, and the validators in `remove` become observers.
    ChangeValidators { add: Vec<ValidatorId>, remove: Vec<ValidatorId> },
    /// Vacates the seat of a validator or an observer for good, as when its key is lost or stolen.
    Expel { validator: ValidatorId },
    /// The horizon must stay as it is, because every proof of expiry depends on it.
    SetParameters { parameters: Parameters },
    /// To the next version, which every validator must have declared that it supports.
    RaiseProtocol { protocol: u32 },
    /// From then on everybody adds this to its clock. It is the way out when block time has followed a
    /// false jump of all clocks, since block time can never go back.
    SetClock {
        #[serde(with = "Count")]
        ahead_ms: u64,
    },
    /// As `ChangeValidators`, but f may fall as far as `least_f`.
    ChangeValidatorsLoweringF { add: Vec<ValidatorId>, remove: Vec<ValidatorId>, least_f: u16 },
    /// As `Expel`, but f may fall as far as `least_f`.
    ExpelLoweringF { validator: ValidatorId, least_f: u16 },
}

/// A validator's public keys with their proofs of possession, and where it can be reached.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Credentials {
    /// Its proof also covers the voting key and the seat.
    pub identity: ProvenKey,
    pub voting_key: bls::PublicKey,
    /// The voting key's proof, which also covers the identity key.
    pub possession: bls::Signature,
    /// `host:port`. Without one, a validator keeps the address that it has.
    pub address: Option<String>,
}

impl Reconfiguration {
    /// How far it lets f fall, if at all.
    pub fn least_f(&self) -> Option<usize> {
        match *self {
            Self::ChangeValidatorsLoweringF { least_f, .. }
            | Self::ExpelLoweringF { least_f, .. } => Some(least_f.into()),
            _ => None,
        }
    }

    pub(crate) fn check(&self) -> Result<(), Malformed> {
        match self {
            Self::AdmitObserver { name, .. } if !is_word(name, Self::MAX_NAME_BYTES) => {
                Err(Malformed::Name)
            }
            Self::AdmitObserver { credentials, .. } => {
                credentials.address.as_ref().ok_or(Malformed::Address).and(credentials.check())
            }
            Self::ChangeValidators { add, remove }
            | Self::ChangeValidatorsLoweringF { add, remove, .. } => {
                let mut named = [&add[..], remove].concat();
                named.sort_unstable();
                let distinct = !named.is_empty() && named.is_sorted_by(|a, b| a < b);
                distinct.then_some(()).ok_or(Malformed::Validators)
            }
            Self::Expel { .. }
            | Self::ExpelLoweringF { .. }
            | Self::SetParameters { .. }
            | Self::RaiseProtocol { .. }
            | Self::SetClock { .. } => Ok(()),
        }
    }
}

impl Credentials {
    /// For the seat `validator`, or without one for a newcomer.
    pub fn new(
        network: Digest,
        validator: Option<ValidatorId>,
        keys: &ValidatorKeys,
        address: Option<String>,
    ) -> Self {
        let voting_key = keys.voting.public();
        let usage = KeyUse::Validator { validator, voting_key };
        let identity = ProvenKey::new(network, usage, &keys.identity);
        let possession = keys.voting.prove_possession(network, identity.key);
        Self { identity, voting_key, possession, address }
    }

    /// Whether the voting key's proof holds, which takes a pairing.
    pub(crate) fn is_possessed(&self, network: Digest) -> bool {
        self.voting_key.is_possessed(network, self.identity.key, &self.possession)
    }

    /// The identity key, and what its proof must say.
    pub fn new_key(&self, validator: Option<ValidatorId>) -> (&ProvenKey, KeyUse) {
        (&self.identity, KeyUse::Validator { validator, voting_key: self.voting_key })
    }

    pub fn check(&self) -> Result<(), Malformed> {
        let is_address = |address: &str| {
            let (host, port) = address.rsplit_once(':').unwrap_or_default();
            is_word(address, Self::MAX_ADDRESS_BYTES)
                && !host.is_empty()
                && port.parse::<u16>().is_ok()
        };
        self.address.as_deref().is_none_or(is_address).then_some(()).ok_or(Malformed::Address)
    }
}

/// Names and addresses end up in logs and on terminals.
fn is_word(text: &str, max_bytes: usize) -> bool {
    (1..=max_bytes).contains(&text.len()) && text.bytes().all(|byte| byte.is_ascii_graphic())
}
