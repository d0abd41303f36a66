//! Failures of execution that other chains shipped. Those of ordering are in the consensus crate.

use std::{num::NonZeroUsize, sync::mpsc};

use tallyrun_node::{Hooks, config::History};
use tallyrun_protocol::{
    AccountId, AssetId, Block, CertifiedAccount, Decision, Entry, Envelope, Height, KeyUse,
    MotionId, Outcome, PartyId, ProvenKey, Quotas, Role, SecretKey, Transaction,
    api::Fate,
    development::{self, ISSUER, VENUE},
};

use crate::{
    network::{Network, OPENING_CASH, PAYEE, PAYER, eventually},
    sieve::smuggler,
    snapshots::{cash, frequent, pruned_past},
};

/// No two validators execute with the same number of threads.
fn unalike() -> Network {
    let mut network = Network::lay_out(4);
    for validator in 0..4 {
        network.config(validator).execution.threads = NonZeroUsize::MIN.saturating_add(validator);
    }
    network
}

/// Signed by the payer's member, the venue, the issuer and the governor.
fn seal(network: &Network, transactions: impl IntoIterator<Item = Transaction>) -> Envelope {
    let entry = |transaction| Entry::new(transaction).with_reference(u64::MAX.into());
    let entries = transactions.into_iter().map(entry).collect();
    let [member, venue, issuer] =
        [development::member_of(PAYER), VENUE, ISSUER].map(development::party_key);
    let keys = [&member, &venue, &issuer, &development::governor_key()];
    let (network, expiry) = (network.layout.genesis.network(), tallyrun_client::now() + 100_000);
    Envelope::sign(network, expiry, rand::random(), entries, &keys).unwrap()
}

/// A validator proves a read only if its own roots, and all before them, are the certified ones.
async fn all_agree_at(network: &Network, height: Height) {
    for validator in 0..4 {
        let path = format!("/v1/accounts/{PAYER}?min_height={height}");
        eventually(async || network.get::<CertifiedAccount>(validator, &path).await.ok()).await;
    }
}

fn pay(from: AccountId, to: AccountId, quantity: u64) -> Transaction {
    Transaction::Transfer { from, to, asset: AssetId::CASH, quantity }
}

#[tokio::test]
async fn a_failing_transaction_fails_alike_on_every_validator() {
    let mut network = unalike();
    network.start_the_rest().await;
    // The securities run out while the cash comes and goes, so the reason depends on the order.
    let trade = |nth: u64| Transaction::Trade {
        from: PAYER,
        to: PAYEE,
        asset: development::security_of(PAYER),
        quantity: 1 + nth % 7,
        cash: 1 + nth % 5 * OPENING_CASH / 3,
    };
    let certified = network.settle(0, &seal(&network, (0..4_000).map(trade))).await;
    for outcome in [Outcome::Settled, Outcome::InsufficientCash, Outcome::InsufficientSecurities] {
        assert!(certified.result.outcomes.contains(&outcome));
    }
    all_agree_at(&network, certified.height()).await;
}

#[tokio::test]
async fn the_order_of_no_map_reaches_a_root() {
    let mut network = unalike();
    network.start_the_rest().await;
    let (member, first_venue) = (development::member_of(PAYER), ISSUER.0 + 1);
    let first_asset = development::SECURITIES + 1;
    let id = network.layout.genesis.network();
    let upkeep = |nth: u8| {
        let (role, secret) = (Role::Venue, SecretKey::from_seed([nth; 32]));
        let key = ProvenKey::new(id, KeyUse::Admission { role }, &secret);
        let name = format!("new-{nth}").parse().unwrap();
        let symbol = format!("NEW{nth}").parse().unwrap();
        [
            Transaction::Propose { decision: Decision::AdmitParty { name, role, key }.into() },
            Transaction::GrantMandate {
                member,
                venue: PartyId(first_venue + u64::from(nth)),
                limits: Box::default(),
            },
            Transaction::CreateAsset { issuer: ISSUER, symbol, decimals: 0 },
            Transaction::Issue {
                to: PAYER,
                asset: AssetId(first_asset + u64::from(nth)),
                quantity: 1,
            },
        ]
    };
    // One envelope has no room for 200 proofs of possession.
    for half in [0..100, 100..200] {
        let certified = network.settle(0, &seal(&network, half.flat_map(upkeep))).await;
        assert_eq!(certified.result.outcomes, [Outcome::Settled; 400]);
        all_agree_at(&network, certified.height()).await;
    }
}

#[tokio::test]
async fn blocks_executed_back_to_back_each_see_the_one_before() {
    let mut network = unalike();
    let (release, held) = mpsc::channel::<()>();
    let hold = move |_: &Block, envelopes: &mut Vec<Envelope>| {
        if !envelopes.is_empty() {
            let _ = held.recv();
        }
    };
    network.config(3).history = frequent();
    network.start(3, Hooks { before_block: Some(Box::new(hold)), ..Hooks::default() });
    network.start_the_rest().await;
    let mut height = Height(0);
    for hop in 1..9 {
        // It needs all that the block before brought.
        let [from, to] = [hop, hop + 1].map(|nth| AccountId(nth * PAYER.0));
        let certified =
            network.settle(0, &seal(&network, [pay(from, to, hop * OPENING_CASH)])).await;
        assert_eq!(certified.result.outcomes, [Outcome::Settled]);
        height = certified.height();
    }
    drop(release);
    all_agree_at(&network, height).await;
}

#[tokio::test]
async fn a_validator_that_has_pruned_an_envelope_does_not_apply_it_again() {
    let mut network = unalike();
    network.config(3).history = History { retention_mib: Some(0), ..frequent() };
    network.start_the_rest().await;
    let envelope = network.payment(25, 110_000);
    let height = network.settle(3, &envelope).await.height();
    pruned_past(&network, 3, height).await;
    network.stop(3);
    let (smuggle, smuggled) = std::sync::mpsc::sync_channel(0);
    network.start(3, smuggler(smuggled));
    network.start_the_rest().await;

    // It no longer has the result, and takes no copy. So one is put straight into its lane, ahead of the next payment.
    eventually(async || {
        network.settle(3, &network.payment(u64::MAX, 100_000)).await;
        network.submit(3, "none", envelope.bytes()).await.ok().filter(|it| *it == Fate::Unknown)
    })
    .await;
    smuggle.send(envelope.bytes().clone()).unwrap();
    let next = network.settle(3, &network.payment(1, 100_000)).await;
    all_agree_at(&network, next.height()).await;
    assert_eq!(cash(&network, 3).await, OPENING_CASH - 26);
}

#[tokio::test]
async fn no_number_in_an_ordered_transaction_stops_a_validator_or_its_replay() {
    let mut network = unalike();
    network.start_the_rest().await;
    let edges = [0, 1, PAYER.0, 1_000, 1_001, u32::MAX.into(), 1 << 32, u64::MAX];
    let triples = edges
        .into_iter()
        .flat_map(|a| edges.into_iter().flat_map(move |b| edges.map(|c| (a, b, c))));
    let transactions = triples.flat_map(|(a, b, c)| {
        let (from, to, asset, quantity) = (AccountId(a), AccountId(b), AssetId(c), b);
        let (member, venue) = (PartyId(a), PartyId(b));
        [
            Transaction::Transfer { from, to, asset, quantity },
            Transaction::Trade { from, to, asset, quantity: a, cash: c },
            Transaction::Sweep { from, to, asset },
            Transaction::Issue { to: from, asset, quantity },
            Transaction::Redeem { from, asset, quantity },
            Transaction::OpenAccount { member },
            Transaction::Freeze { account: from },
            Transaction::Unfreeze { account: from },
            Transaction::CreateAsset { issuer: member, symbol: "-".parse().unwrap(), decimals: 18 },
            Transaction::GrantMandate { member, venue, limits: Box::default() },
            Transaction::RevokeMandate { member, venue },
        ]
    });
    let envelope = seal(&network, transactions.filter(|it| it.check().is_ok()));
    network.settle(0, &envelope).await;

    // Proofs of possession take up the room of signers, so these have an envelope of their own.
    let id = network.layout.genesis.network();
    let governance = edges.into_iter().flat_map(|edge| {
        let (party, motion) = (PartyId(edge), MotionId(edge));
        let prove = |usage| ProvenKey::new(id, usage, &development::governor_key()).into();
        let quotas = Quotas {
            accounts: edge,
            holdings: edge,
            assets: edge,
            instructions: edge,
            work_per_day: edge,
        };
        let largest = Quotas { work_per_day: u64::MAX, ..quotas };
        [
            Transaction::RotateKey { party, key: prove(KeyUse::Signing { party }) },
            Transaction::SetRecoveryKey { party, key: prove(KeyUse::Recovery { party }) },
            Transaction::Propose { decision: Decision::SetQuotas { party, quotas }.into() },
            Transaction::Propose {
                decision: Decision::SetQuotas { party, quotas: largest }.into(),
            },
            Transaction::Propose { decision: Decision::Suspend { party }.into() },
            Transaction::Approve { motion, decision: Decision::Reinstate { party }.into() },
            Transaction::Withdraw { motion },
        ]
    });
    let height = network.settle(0, &seal(&network, governance)).await.height();
    (0..4).for_each(|validator| network.stop(validator));
    network.start_the_rest().await;
    all_agree_at(&network, height).await;
}
