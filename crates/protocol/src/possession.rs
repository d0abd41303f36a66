//! A key comes onto the ledger only with proof that somebody holds its secret.
//!
//! Without one, a mistyped key would lock its party out for good. The proof says what the key is
//! for, so that it cannot be used again for another party, purpose or network.

use std::{fmt, str::FromStr};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{Digest, PartyId, PublicKey, Role, SecretKey, Signature, ValidatorId, bls};

/// Who is to hold a key, and for what.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum KeyUse {
    /// The first key of a party that the governors are to admit, which has no id yet.
    Admission { role: Role },
    /// The key that replaces the one with which the party signs.
    Signing { party: PartyId },
    /// The key that the party keeps offline, to replace the other if that is lost or stolen.
    Recovery { party: PartyId },
    /// The key of a governor that the others are to add.
    Governor,
    /// The identity key of a seat, or of a newcomer that has none yet, beside this voting key.
    Validator { validator: Option<ValidatorId>, voting_key: bls::PublicKey },
}

impl KeyUse {
    /// What `key` signs to prove itself.
    pub fn digest(self, network: Digest, key: PublicKey) -> Digest {
        Digest::of("possession", &(network, self, key))
    }
}

/// A key with its proof of possession. The proof is checked with the signatures of the envelope that
/// carries it, so that execution never checks a signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ProvenKey {
    pub key: PublicKey,
    pub proof: Signature,
}

impl ProvenKey {
    pub fn new(network: Digest, usage: KeyUse, secret: &SecretKey) -> Self {
        let key = secret.public();
        Self { key, proof: secret.sign(&usage.digest(network, key)) }
    }

    pub fn holds(&self, network: Digest, usage: KeyUse) -> bool {
        self.key.is_sound() && self.key.verifies(&usage.digest(network, self.key), &self.proof)
    }
}

/// As people pass it on: the key, a colon, and the proof.
impl fmt::Display for ProvenKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.key, self.proof)
    }
}

impl FromStr for ProvenKey {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let form = "expected KEY:PROOF, as `tallyrun keys prove` prints it";
        let (key, proof) = text.split_once(':').ok_or(form)?;
        Ok(Self { key: key.parse()?, proof: proof.parse()? })
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;
    use crate::{
        Credentials, Decision, Entry, Envelope, GenesisError, Malformed, MotionId, Reconfiguration,
        Timestamp, Transaction, development, ed25519,
    };

    const PARTY: PartyId = PartyId(0);

    fn rotations(keys: &[ProvenKey]) -> Result<Envelope, Malformed> {
        let entry = |&key: &ProvenKey| {
            let transaction = Transaction::RotateKey { party: PARTY, key: key.into() };
            Entry::new(transaction)
        };
        let entries = keys.iter().map(entry).collect();
        Envelope::sign(Digest::ZERO, Timestamp(0), 0, entries, &[&development::party_key(PARTY)])
    }

    fn proven() -> ProvenKey {
        ProvenKey::new(
            Digest::ZERO,
            KeyUse::Signing { party: PARTY },
            &SecretKey::from_seed([1; 32]),
        )
    }

    #[test]
    fn no_encoding_of_a_point_of_small_order_is_accepted_as_a_key() {
        // 2^255 - 19 and the next number are other ways to write the coordinates 0 and 1.
        let unreduced = [0xed, 0xee].map(|low| {
            let mut bytes = [0xff; 32];
            bytes[0] = low;
            bytes
        });
        let mut genesis = development::genesis(1, 0, Timestamp(0));
        for mut bytes in EIGHT_TORSION.iter().map(|point| point.compress().0).chain(unreduced) {
            for _ in 0..2 {
                bytes[31] ^= 0x80;
                let key = PublicKey(bytes);
                let proven = ProvenKey { key, proof: Signature([0; 64]) };
                assert_eq!(rotations(&[proven]), Err(Malformed::UnsoundKey));
                genesis.parties[0].key = key;
                assert_eq!(genesis.check(), Err(GenesisError::UnsoundKey(key)));
            }
        }
    }

    #[test]
    fn a_false_proof_spoils_its_envelope_in_a_batch_as_it_does_alone() {
        let false_proof = ProvenKey { proof: Signature([1; 64]), ..proven() };
        let good = rotations(&[proven(); 9]).unwrap();
        let bad = rotations(&[&[proven(); 8][..], &[false_proof]].concat()).unwrap();
        assert!(good.is_well_signed() && !bad.is_well_signed());
        assert_eq!(
            ed25519::check_envelopes(&[&good, &bad], ed25519::Vectors::Ifma, [7; 32]),
            [true, false]
        );
    }

    #[test]
    fn a_false_proof_of_a_newcomers_voting_key_spoils_a_proposal_and_an_approval() {
        let [genuine, other] = [4, 5].map(|seat| {
            let keys = development::validator_keys(ValidatorId(seat));
            Credentials::new(Digest::ZERO, None, &keys, Some("elm.example:7640".into()))
        });
        let forged = Credentials { possession: other.possession, ..genuine.clone() };
        for (credentials, holds) in [(genuine, true), (forged, false)] {
            let (name, credentials) = ("elm".into(), credentials.into());
            let change = Reconfiguration::AdmitObserver { name, credentials };
            let decision = Decision::Reconfigure { change };
            let proposal = Transaction::Propose { decision: decision.clone().into() };
            let approval = Transaction::Approve { motion: MotionId(0), decision: decision.into() };
            for transaction in [proposal, approval] {
                let (entries, key) = (vec![Entry::new(transaction)], development::party_key(PARTY));
                let envelope =
                    Envelope::sign(Digest::ZERO, Timestamp(0), 0, entries, &[&key]).unwrap();
                assert_eq!(envelope.is_well_signed(), holds);
                assert_eq!(
                    ed25519::all_well_signed(&[&envelope], ed25519::Vectors::Ifma, [7; 32]),
                    holds
                );
            }
        }
    }

    #[test]
    fn proofs_count_towards_the_most_signatures_that_an_envelope_can_cost() {
        let most = rotations(&[proven(); Envelope::MAX_SIGNERS - 1]).unwrap();
        assert_eq!(most.claims().count(), Envelope::MAX_SIGNERS);
        assert_eq!(rotations(&[proven(); Envelope::MAX_SIGNERS]), Err(Malformed::NewKeys));
    }
}
