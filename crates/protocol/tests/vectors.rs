//! Pins the formats of docs/reference/wire.md to `vectors.json`, which every SDK tests itself against.
//!
//! To add vectors under a new key, run this with `WRITE_VECTORS=1`. Those that are there are frozen.

#[path = "vectors/clearing.rs"]
mod clearing;
#[path = "vectors/cover.rs"]
mod cover;
#[path = "vectors/guards.rs"]
mod guards;

use std::{env, fs};

use serde::Serialize;
use serde_json::{Value, json};
use tallyrun_protocol::{
    Account, AccountId, AccountProof, Aggregate, AssetId, Certified, CertifiedAccount,
    CertifiedBlock, CertifiedNotice, CertifiedResult, Checkpoint, CheckpointProof, Committee,
    Credentials, Decision, Digest, End, Ending, Entry, Envelope, EnvelopeResult, Epochs,
    ExpiryStatement, Genesis, Height, Holding, Instruction, KeyUse, MandateLimits, MotionId,
    Notice, Opening, Outcome, Parameters, PartyId, Pass, ProvenKey, Quotas, Reconfiguration, Role,
    Side, StateCertificate, StateSummary, Timestamp, Transaction, ValidatorId,
    api::{Fate, Receipt, share},
    bls, codec,
    development::{self, VENUE, party_key, validator_keys},
    merkle,
    record::{self, Record},
    results_tree,
};

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/vectors.json");
const TIME: Timestamp = Timestamp(1_800_000_000_000);
const EXPIRY: Timestamp = Timestamp(TIME.0 + 60_000);
const LIMITS: MandateLimits = MandateLimits {
    until: Some(Timestamp(TIME.0 + 30 * Timestamp::DAY_MS)),
    cash_per_day: Some(500_000_000),
    units_per_day: None,
};

#[test]
fn the_formats_match_the_published_vectors() {
    let vectors = vectors();
    let published: Value = serde_json::from_slice(&fs::read(PATH).unwrap()).unwrap();
    for (key, frozen) in published.as_object().unwrap() {
        assert!(vectors[key] == *frozen, "a published format has changed, under `{key}`");
    }
    let vectors = serde_json::to_string_pretty(&vectors).unwrap() + "\n";
    if env::var_os("WRITE_VECTORS").is_some() {
        fs::write(PATH, &vectors).unwrap();
    }
    assert!(vectors == fs::read_to_string(PATH).unwrap(), "the file differs from the vectors");
}

fn vectors() -> Value {
    let genesis = genesis();
    let committee = Committee::new(&genesis).unwrap();
    let epochs = Epochs::new(Committee::new(&genesis).unwrap().into());
    let envelopes = envelopes(genesis.network());
    let results = results(&envelopes);
    let notices = notices();
    let (tree, states) = (results_tree(&results, &notices), account_proofs());
    let proof = certify(&committee, tree.root(), states[0].summary.root());

    let result = |at: usize| {
        let (result, path, proof) = (results[at].clone(), tree.path(at), proof.clone());
        let certified = CertifiedResult { result, path, proof };
        certified.verify(&epochs).unwrap();
        Fate::Certified(Box::new(certified))
    };
    let accounts = states.into_iter().map(|state| {
        let read = CertifiedAccount { state, proof: proof.clone() };
        read.verify(&epochs).unwrap();
        json!({ "id": read.state.id, "account": read.state.account, "bytes": bytes(&read) })
    });
    let certified_notices = notices.iter().zip(results.len()..).map(|(notice, at)| {
        let (path, proof) = (tree.path(at), proof.clone());
        let certified = CertifiedNotice { notice: notice.clone(), path, proof };
        certified.verify(&epochs).unwrap();
        json!({ "notice": notice, "bytes": bytes(&certified) })
    });
    let (signer, id) = (ValidatorId(2), envelopes[0].id());
    let identity = validator_keys(signer).identity;
    let block = CertifiedBlock {
        results: results.clone(),
        notices: notices.clone(),
        envelopes: envelopes.clone(),
        proof: proof.clone(),
    };
    let envelope =
        |it: &Envelope| json!({ "json": it, "id": it.id(), "bytes": hex::encode(it.bytes()) });
    json!({
        "genesis": genesis,
        "network": genesis.network(),
        "network_with_protocol_2": Genesis { protocol: 2, ..genesis.clone() }.network(),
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
        "instruction": { "json": instruction(), "id": instruction().id() },
        "notices": Vec::from_iter(certified_notices),
        "block": bytes(&block),
        "clearing": clearing::vectors(&committee),
        "guards": guards::vectors(&committee),
        "cover": cover::vectors(&committee),
        "shares": shares(genesis.network()),
        "pass": Pass::sign(genesis.network(), &party_key(PartyId(0)), EXPIRY, "https://one.example:8640/").to_string(),
    })
}

fn shares(network: Digest) -> Value {
    let (party, part) = (PartyId(0), 20_000);
    let claim = share::Share::claim(network, party, TIME, part);
    let own = share::Share { party, time: TIME, part, signature: party_key(party).sign(&claim) };
    let known = vec![(PartyId(1), 250), (VENUE, 4_000)];
    let exchange = share::Exchange { own: Some(own), since: TIME, known };
    let lot = |trade: &str| json!({ "trade": trade, "lot": share::lot(&trade.parse().unwrap()) });
    json!({
        "share": { "json": own, "claim": claim, "bytes": bytes(&own) },
        "exchange": { "json": exchange, "bytes": bytes(&exchange) },
        "lots": [lot("T"), lot("TRD-2027-0001")],
    })
}

fn bytes(value: &impl Serialize) -> String {
    hex::encode(codec::encode(value))
}

fn genesis() -> Genesis {
    let mut genesis = development::genesis(4, 0, TIME);
    genesis.parties.drain(1..VENUE.0 as usize);
    genesis.mandates.truncate(1);
    genesis.mandates[0].limits = LIMITS;
    genesis.assets.truncate(2);
    Genesis { opening: Opening::File { digest: Digest([7; 32]) }, protocol: 1, ..genesis }
}

/// A trade, then one transaction of every kind, then enough trades for a tree of two levels.
fn envelopes(network: Digest) -> Vec<Envelope> {
    use Transaction::*;
    let (from, to, asset, member) = (AccountId(100), AccountId(201), AssetId(101), PartyId(0));
    let prove = |usage| ProvenKey::new(network, usage, &party_key(PartyId(1)));
    let (role, party, motion) = (Role::Issuer, member, MotionId(3));
    let approve = |decision| Approve { motion, decision: Box::new(decision) };
    let reconfigure = |change| approve(Decision::Reconfigure { change });
    let validator = ValidatorId(2);
    let credentials = |seat, address: Option<&str>| {
        let keys = validator_keys(ValidatorId(4));
        Box::new(Credentials::new(network, seat, &keys, address.map(String::from)))
    };
    let trade = || Trade { from, to, asset, quantity: 10, cash: 52_300 };
    let every_kind = [
        Transfer { from, to, asset, quantity: u64::MAX },
        trade(),
        Sweep { from, to, asset },
        Instruct(instruction().into()),
        Cancel(instruction().cancellation().into()),
        OpenAccount { member },
        Freeze { account: from },
        Unfreeze { account: from },
        CreateAsset { issuer: PartyId(101), symbol: "ACME.B-1".parse().unwrap(), decimals: 18 },
        Issue { to, asset, quantity: 127 },
        Redeem { from, asset, quantity: 128 },
        Propose {
            decision: Box::new(Decision::AdmitParty {
                name: "newcomer".parse().unwrap(),
                role,
                key: prove(KeyUse::Admission { role }),
            }),
        },
        RotateKey { party, key: prove(KeyUse::Signing { party }).into() },
        GrantMandate { member, venue: VENUE, limits: LIMITS.into() },
        RevokeMandate { member, venue: VENUE },
        approve(Decision::SetQuotas { party, quotas: Quotas::STANDARD }),
        approve(Decision::Suspend { party }),
        approve(Decision::Reinstate { party }),
        Withdraw { motion },
        SetRecoveryKey { party, key: prove(KeyUse::Recovery { party }).into() },
        ReplaceCredentials { validator, credentials: credentials(Some(validator), None) },
        DeclareProtocol { validator, protocol: 2 },
        reconfigure(Reconfiguration::AdmitObserver {
            name: "newcomer".into(),
            credentials: credentials(None, Some("validator.example:7640")),
        }),
        reconfigure(Reconfiguration::ChangeValidators {
            add: vec![ValidatorId(4)],
            remove: vec![validator],
        }),
        reconfigure(Reconfiguration::Expel { validator }),
        reconfigure(Reconfiguration::SetParameters { parameters: Parameters::for_validators(4) }),
        reconfigure(Reconfiguration::RaiseProtocol { protocol: 2 }),
        approve(Decision::ChangeGovernors {
            add: vec![prove(KeyUse::Governor)],
            remove: vec![development::governor_key().public()],
            threshold: 1,
        }),
    ];
    // More trades make it as long as the list of outcomes.
    let every_kind = Vec::from_iter(
        every_kind.into_iter().chain(std::iter::repeat(trade())).take(outcomes().len()),
    );
    let contents = [&[trade()][..], &every_kind, &[trade()], &[trade()], &[trade()]];
    let sign = |(transactions, nonce): (&[Transaction], u64)| {
        let entry = |(transaction, position): (_, usize)| Entry {
            reference: ["TRD-2027-0001", ""][position / 2 % 2].parse().unwrap(),
            to_reference: (position < 2 && nonce == 2)
                .then(|| Box::new("B/77 \"x\"".parse().unwrap())),
            linked: position == 1 || position == 2,
            transaction,
        };
        let entries = transactions.iter().cloned().zip(0..).map(entry).collect();
        Envelope::sign(network, EXPIRY, nonce, entries, &[&party_key(member), &party_key(VENUE)])
    };
    contents.into_iter().zip(1..).map(sign).collect::<Result<_, _>>().unwrap()
}

fn instruction() -> Instruction {
    Instruction {
        member: PartyId(0),
        side: Side::Deliver,
        account: AccountId(100),
        counterparty: PartyId(1),
        asset: AssetId(101),
        quantity: 10,
        cash: 52_300,
        trade: "TRD-2027-0001".parse().unwrap(),
        valid_until: TIME + Timestamp::DAY_MS,
        hold: true,
    }
}

/// One end of each kind, in two notices.
fn notices() -> Vec<Notice> {
    let other = |trade: &str, valid_until, end| {
        let (side, trade) = (Side::Receive, trade.parse().unwrap());
        let instruction = Instruction { side, trade, valid_until, ..instruction() };
        Ending { instruction, reference: Default::default(), end }
    };
    let end = End::Settled { index: 300, other_account: AccountId(201) };
    let first = vec![
        other("TRD-2026-0931", Timestamp(TIME.0 - 1), End::Expired),
        Ending { instruction: instruction(), reference: "ALD/88231".parse().unwrap(), end },
    ];
    let second = vec![other("TRD-2027-0002", TIME, End::Cancelled { index: 301 })];
    let notice =
        |(endings, number)| Notice { member: PartyId(0), number, endings, events: Vec::new() };
    [first, second].into_iter().zip(41..).map(notice).collect()
}

/// Those of protocol 1.
fn outcomes() -> Vec<Outcome> {
    all_outcomes().take_while(|&outcome| outcome != Outcome::Matched).collect()
}

fn all_outcomes() -> impl Iterator<Item = Outcome> {
    (0..).map_while(|number| codec::decode(&[number]).ok())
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
        let swept = if created.is_empty() { vec![] } else { vec![0, u64::MAX] };
        EnvelopeResult { envelope: envelope.id(), first_index, outcomes, created, swept }
    };
    envelopes.iter().map(result).collect()
}

/// One account for each way of hashing securities, one with holds, and one that does not exist.
fn account_proofs() -> Vec<AccountProof> {
    let mut accounts = [0, 1, 4, 5, 20, 21, 2].map(|count| {
        let holding = |n: u64| Holding { asset: AssetId(n * n * 2), amount: 1_000 + n };
        let holdings = (u64::from(count == 1)..=count).map(holding).collect();
        Account {
            member: PartyId(300 + count),
            frozen: count == 4,
            needs_consent: false,
            holdings,
            held: Vec::new(),
        }
    });
    accounts[6].held = accounts[6].holdings[..2].to_vec();
    accounts[6].held[0].amount = 300;
    let mut records = Vec::from_iter(accounts.iter().map(|account| Record::of(account).unwrap()));
    records.resize(2 * record::PER_LEAF, Record([0; 64]));
    let leaves = Vec::from_iter(records.chunks(record::PER_LEAF));
    let hash = |leaf: &&[Record]| record::hash(&Vec::from_iter(leaf.iter().flat_map(|it| it.0)));
    let tree = merkle::Tree::new(leaves.iter().map(hash).collect());
    let summary = StateSummary {
        accounts: accounts.len() as u64,
        accounts_root: tree.root(),
        registry: Digest([1; 32]),
        instructions: Digest([5; 32]),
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

/// Proves height 300 by a certificate for height 304, which skips to 301.
fn certify(committee: &Committee, results_root: Digest, state_root: Digest) -> CheckpointProof {
    let proven = Checkpoint {
        height: Height(300),
        block: Digest([3; 32]),
        time: TIME,
        work: 123_456,
        results_root,
        state_root,
        previous: Digest([4; 32]),
        skip: Digest([5; 32]),
        opened_by: Digest([6; 32]),
        ..Checkpoint::default()
    };
    let next = Checkpoint {
        height: Height(301),
        time: TIME + 200,
        results_root: Digest::ZERO,
        previous: proven.id(),
        ..proven
    };
    let checkpoint = Checkpoint { height: Height(304), skip: next.id(), ..next };
    let (signers, digest) = ([0, 1, 3].map(ValidatorId), committee.digest(checkpoint.statement()));
    let signatures = signers.map(|signer| validator_keys(signer).voting.sign(&digest));
    let signature = bls::Signature::sum(&signatures).unwrap();
    let quorum = Aggregate { signers: signers.into_iter().collect(), signature };
    let certificate = StateCertificate { checkpoint, quorum };
    certificate.verify(committee).unwrap();
    CheckpointProof { links: vec![proven, next], certificate }
}
