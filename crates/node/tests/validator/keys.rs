//! No key comes onto the ledger unless somebody, and not everybody, can sign with it.

use tallyrun_protocol::{
    AccountId, AssetId, Content, Credentials, Digest, Entry, Envelope, KeyUse, Outcome, PartyId,
    ProvenKey, PublicKey, SecretKey, Signature, Transaction, ValidatorId,
    api::Code,
    codec,
    development::{ISSUER, party_key, validator_keys},
};

use crate::network::Network;

/// Signed, but without the checks of [`Envelope::sign`].
fn unchecked(network: &Network, transaction: Transaction, signer: &SecretKey) -> Vec<u8> {
    let content = content(network, transaction, signer.public());
    codec::encode(&(&content, vec![signer.sign(&content.id())]))
}

fn content(network: &Network, transaction: Transaction, signer: PublicKey) -> Content {
    let entries = vec![Entry::new(transaction)];
    Content { signers: vec![signer], entries, ..network.payment(1, 60_000).content().clone() }
}

#[tokio::test]
async fn nobody_can_rotate_to_a_key_for_which_anybody_can_sign() {
    let network = Network::running(1).await;
    let (key, zeros) = (PublicKey([0; 32]), Signature([0; 64]));
    let issue = Transaction::Issue { to: AccountId(500), asset: AssetId::CASH, quantity: 1 << 56 };
    let theft = Envelope::new(content(&network, issue, key), vec![zeros]).unwrap();
    assert!(theft.is_well_signed(), "so a proof of possession alone would not keep the key out");

    let retire =
        Transaction::RotateKey { party: ISSUER, key: ProvenKey { key, proof: zeros }.into() };
    let retire = unchecked(&network, retire, &party_key(ISSUER));
    assert_eq!(network.submit(0, "certified", &retire).await, Err(Code::Malformed));
    assert_eq!(network.submit(0, "certified", theft.bytes()).await, Err(Code::UnknownSigner));
}

#[tokio::test]
async fn a_proof_is_good_for_one_key_party_purpose_and_network() {
    let network = Network::running(1).await;
    let (id, party, new) =
        (network.layout.genesis.network(), PartyId(3), SecretKey::from_seed([1; 32]));
    let right = ProvenKey::new(id, KeyUse::Signing { party }, &new);
    let mistyped = (0..=u8::MAX).map(|byte| {
        let mut key = right.key;
        key.0[0] = byte;
        key
    });
    let mistyped = mistyped.filter(|key| *key != right.key).find(PublicKey::is_sound).unwrap();
    let rotation = |key: ProvenKey| {
        network.sign([Transaction::RotateKey { party, key: key.into() }], &party_key(party))
    };
    for wrong in [
        ProvenKey { key: mistyped, ..right },
        ProvenKey::new(id, KeyUse::Signing { party: PartyId(4) }, &new),
        ProvenKey::new(id, KeyUse::Recovery { party }, &new),
        ProvenKey::new(Digest::ZERO, KeyUse::Signing { party }, &new),
    ] {
        let answer = network.submit(0, "certified", rotation(wrong).bytes()).await;
        assert_eq!(answer, Err(Code::BadSignature));
    }
    assert_eq!(network.settle(0, &rotation(right)).await.result.outcomes, [Outcome::Settled]);
}

/// Credentials can be read in an open motion, or in a lane before they are ordered.
#[tokio::test]
async fn nobody_can_take_a_voting_key_that_another_has_announced() {
    let network = Network::running(1).await;
    let (id, validator) = (network.layout.genesis.network(), ValidatorId(0));
    let (own, theirs) = (
        validator_keys(validator),
        Credentials::new(id, None, &validator_keys(ValidatorId(10)), None),
    );
    let usage = KeyUse::Validator { validator: Some(validator), voting_key: theirs.voting_key };
    let stolen = Credentials { identity: ProvenKey::new(id, usage, &own.identity), ..theirs };
    let replacement = |credentials: Credentials| {
        let credentials = credentials.into();
        network.sign([Transaction::ReplaceCredentials { validator, credentials }], &own.identity)
    };
    assert_eq!(
        network.submit(0, "certified", replacement(stolen).bytes()).await,
        Err(Code::BadSignature)
    );
    let genuine = replacement(Credentials::new(id, Some(validator), &own, None));
    assert_eq!(network.settle(0, &genuine).await.result.outcomes, [Outcome::Settled]);
}
