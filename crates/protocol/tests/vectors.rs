//! Pins the formats of docs/wire.md to `vectors.json`, which every SDK tests itself against.
//!
//! To change a format on purpose, run this with `WRITE_VECTORS=1`.

use std::{env, fs};

use serde::Serialize;
use serde_json::{Value, json};
use tallyrun_protocol::{
    Account, AccountId, AccountProof, Aggregate, AssetId, CertifiedAccount, CertifiedBlock,
    CertifiedResult, Checkpoint, CheckpointProof, Committee, Decision, Digest, Entry, Envelope,
    EnvelopeResult, ExpiryStatement, Genesis, Height, Holding, KeyUse, MotionId, Opening, Outcome,
    PartyId, ProvenKey, Quotas, ReadPass, Role, StateCertificate, StateSummary, Timestamp,
    Transaction, ValidatorId,
    api::{Fate, Receipt},
    bls, codec,
    development::{self, VENUE, party_key, validator_keys},
    merkle,
    record::{self, Record},
};

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/vectors.json");
const TIME: Timestamp = Timestamp(1_800_000_000_000);
const EXPIRY: Timestamp = Timestamp(TIME.0 + 60_000);

#[test]
fn the_formats_match_the_published_vectors() {
    let vectors = serde_json::to_string_pretty(&vectors()).unwrap() + "\n";
    if env::var_os("WRITE_VECTORS").is_some() {
        fs::write(PATH, &vectors).unwrap();
    }
    assert!(vectors == fs::read_to_string(PATH).unwrap(), "a published format has changed");
}

fn vectors() -> Value {
    let genesis = genesis();
    let committee = Committee::new(&genesis).unwrap();
    let envelopes = envelopes(genesis.network());
    let results = results(&envelopes);
    let (tree, states) = (EnvelopeResult::tree(&results), account_proofs());
    let proof = certify(&committee, tree.root(), states[0].summary.root());

    let result = |at: usize| {
        let (result, path, proof) = (results[at].clone(), tree.path(at), proof.clone());
        let certified = CertifiedResult { result, path, proof };
        certified.verify_inclusion().unwrap();
        Fate::Certified(Box::new(certified))
    };
    let accounts = states.into_iter().map(|state| {
        let read = CertifiedAccount { state, proof: proof.clone() };
        read.verify_inclusion().unwrap();
        json!({ "id": read.state.id, "account": read.state.account, "bytes": bytes(&read) })
    });
    let (signer, id) = (ValidatorId(2), envelopes[0].id());
    let identity = validator_keys(signer).identity;
    let block = CertifiedBlock {
        results: results.clone(),
        envelopes: envelopes.clone(),
        proof: proof.clone(),
    };
    let envelope =
        |it: &Envelope| json!({ "json": it, "id": it.id(), "bytes": hex::encode(it.bytes()) });
    json!({
        "genesis": genesis,
        "network": genesis.network(),
        "envelopes": Vec::from_iter(envelopes[..2].iter().map(envelope)),
        "results": results[..2],
        "fates": {
            "unknown": bytes(&Fate::Unknown),
            "pending": bytes(&Fate::Pending),
            "committed": bytes(&Fate::Committed(Receipt { height: Height(300), first_index: 1 })),
            "certified": [bytes(&result(0)), bytes(&result(1))],
            "expired": bytes(&Fate::Expired(ExpiryStatement::sign(&committee, &identity, signer, id, EXPIRY))),
        },
        "accounts": Vec::from_iter(accounts),
        "block": bytes(&block),
        "read_pass": ReadPass::sign(genesis.network(), &party_key(PartyId(0)), EXPIRY).to_string(),
    })
}

fn bytes(value: &impl Serialize) -> String {
    hex::encode(codec::encode(value))
}

fn genesis() -> Genesis {
    let mut genesis = development::genesis(4, 0, TIME);
    genesis.parties.drain(1..VENUE.0 as usize);
    genesis.mandates.truncate(1);
    genesis.assets.truncate(2);
    Genesis { opening: Opening::File { digest: Digest([7; 32]) }, ..genesis }
}

/// A trade, then one transaction of every kind, then enough trades for a tree of two levels.
fn envelopes(network: Digest) -> Vec<Envelope> {
    use Transaction::*;
    let (from, to, asset, member) = (AccountId(100), AccountId(201), AssetId(101), PartyId(0));
    let prove = |usage| ProvenKey::new(network, usage, &party_key(PartyId(1)));
    let (role, party, motion) = (Role::Issuer, member, MotionId(3));
    let approve = |decision| Approve { motion, decision: Box::new(decision) };
    let trade = || Trade { from, to, asset, quantity: 10, cash: 52_300 };
    let every_kind = [
        Transfer { from, to, asset, quantity: u64::MAX },
        trade(),
        Sweep { from, to, asset },
        OpenAccount { member },
        Freeze { account: from },
        Unfreeze { account: from },
        CreateAsset { issuer: PartyId(101), symbol: "ACME.B-1".parse().unwrap(), decimals: 18 },
        Issue { to, asset, quantity: 127 },
        Redeem { from, asset, quantity: 128 },
        Propose {
            decision: Box::new(Decision::AdmitParty {
                role,
                key: prove(KeyUse::Admission { role }),
            }),
        },
        RotateKey { party, key: prove(KeyUse::Signing { party }).into() },
        GrantMandate { member, venue: VENUE },
        RevokeMandate { member, venue: VENUE },
        approve(Decision::SetQuotas { party, quotas: Quotas::STANDARD }),
        approve(Decision::Suspend { party }),
        approve(Decision::Reinstate { party }),
        Withdraw { motion },
        SetRecoveryKey { party, key: prove(KeyUse::Recovery { party }).into() },
    ];
    // More trades make it as long as the list of outcomes.
    let every_kind = Vec::from_iter(
        every_kind.into_iter().chain(std::iter::repeat(trade())).take(outcomes().len()),
    );
    let contents = [&[trade()][..], &every_kind, &[trade()], &[trade()], &[trade()]];
    let sign = |(transactions, nonce): (&[Transaction], u64)| {
        let entry =
            |(transaction, reference)| Entry { reference, linked: reference == 8, transaction };
        let entries = transactions.iter().cloned().zip(7..).map(entry).collect();
        Envelope::sign(network, EXPIRY, nonce, entries, &[&party_key(member), &party_key(VENUE)])
    };
    contents.into_iter().zip(1..).map(sign).collect::<Result<_, _>>().unwrap()
}

fn outcomes() -> Vec<Outcome> {
    (0..).map_while(|number| codec::decode(&[number]).ok()).collect()
}

/// The envelope with every kind of transaction gets every outcome.
fn results(envelopes: &[Envelope]) -> Vec<EnvelopeResult> {
    let mut next_index = 0;
    let result = |envelope: &Envelope| {
        let (first_index, count) = (next_index, envelope.content().entries.len());
        next_index += count as u32;
        let (outcomes, created) = match count {
            1 => (vec![Outcome::Settled], vec![]),
            _ => (outcomes(), vec![25_000_000]),
        };
        EnvelopeResult { envelope: envelope.id(), first_index, outcomes, created }
    };
    envelopes.iter().map(result).collect()
}

/// One account for each way of hashing securities, and one that does not exist.
fn account_proofs() -> Vec<AccountProof> {
    let accounts = [0, 1, 4, 5, 20, 21].map(|count| {
        let holding = |n: u64| Holding { asset: AssetId(n * n * 2), amount: 1_000 + n };
        let holdings = (u64::from(count == 1)..=count).map(holding).collect();
        Account { member: PartyId(300 + count), frozen: count == 4, holdings }
    });
    let mut records = Vec::from_iter(accounts.iter().map(|account| Record::of(account).unwrap()));
    records.resize(2 * record::PER_LEAF, Record([0; 64]));
    let leaves = Vec::from_iter(records.chunks(record::PER_LEAF));
    let hash = |leaf: &&[Record]| record::hash(&Vec::from_iter(leaf.iter().flat_map(|it| it.0)));
    let tree = merkle::Tree::new(leaves.iter().map(hash).collect());
    let summary = StateSummary {
        accounts: accounts.len() as u64,
        accounts_root: tree.root(),
        registry: Digest([1; 32]),
        seen: Digest([2; 32]),
    };
    let proof = |id: usize| {
        let (account, leaf) = (accounts.get(id).cloned(), id / record::PER_LEAF);
        let mut neighbours = leaves[leaf].to_vec();
        neighbours.remove(id % record::PER_LEAF);
        let (neighbours, path) = match account {
            Some(_) => (neighbours, tree.path(leaf)),
            None => (vec![], merkle::Path { index: 0, siblings: vec![] }),
        };
        AccountProof { id: AccountId(id as u64), account, neighbours, path, summary }
    };
    (0..=accounts.len()).map(proof).collect()
}

/// Proves height 300 by a certificate for height 301.
fn certify(committee: &Committee, results_root: Digest, state_root: Digest) -> CheckpointProof {
    let proven = Checkpoint {
        height: Height(300),
        block: Digest([3; 32]),
        time: TIME,
        work: 123_456,
        results_root,
        state_root,
        previous: Digest([4; 32]),
    };
    let checkpoint = Checkpoint {
        height: Height(301),
        time: TIME + 200,
        results_root: Digest::ZERO,
        previous: proven.id(),
        ..proven
    };
    let (signers, digest) = ([0, 1, 3].map(ValidatorId), committee.digest(checkpoint.statement()));
    let signatures = signers.map(|signer| validator_keys(signer).voting.sign(&digest));
    let signature = bls::Signature::sum(&signatures).unwrap();
    let quorum = Aggregate { signers: signers.into_iter().collect(), signature };
    let certificate = StateCertificate { checkpoint, quorum };
    certificate.verify(committee).unwrap();
    CheckpointProof { links: vec![proven], certificate }
}
