//! One admitted party tries to take up every validator's memory or disk through the ordinary API.

use tallyrun_protocol::{
    AccountId, AssetId, Decision, Height, Outcome, PartyId, Quotas, Transaction,
    api::{Code, PartyStatus},
    development::{ISSUER, governor_key, party_key},
};

use crate::network::{Network, PATIENCE};

const FLOODER: PartyId = PartyId(7);

async fn running() -> Network {
    let mut network = Network::lay_out(1);
    network.start_the_rest().await;
    network
}

async fn decide(network: &Network, decision: Decision) {
    let envelope =
        network.sign([Transaction::Propose { decision: decision.into() }], &governor_key());
    assert_eq!(network.settle(0, &envelope).await.result.outcomes, [Outcome::Settled]);
}

async fn another_member_notices_nothing(network: &Network) {
    let open =
        network.sign([Transaction::OpenAccount { member: PartyId(8) }], &party_key(PartyId(8)));
    for envelope in [open, network.payment(1, 60_000)] {
        assert_eq!(network.settle(0, &envelope).await.result.outcomes, [Outcome::Settled]);
    }
}

#[tokio::test]
async fn a_flood_of_accounts_ends_at_the_quota() {
    let (network, key) = (running().await, party_key(FLOODER));
    let (mut opened, mut last) = (0, Outcome::Settled);
    for _ in 0..126 {
        let flood = vec![Transaction::OpenAccount { member: FLOODER }; 8_000];
        let result = network.settle(0, &network.sign(flood, &key)).await.result;
        (opened, last) = (opened + result.created.len(), result.outcomes[7_999]);
    }
    assert_eq!((opened, last.to_string().as_str()), (1_000_000, "accounts_quota"));
    another_member_notices_nothing(&network).await;
}

#[tokio::test]
async fn an_account_stays_readable_whatever_an_issuer_sends_it() {
    let (network, key, victim) = (running().await, party_key(ISSUER), AccountId(42));
    let mut height = Height(0);
    for first in (0..700_000).step_by(2_500) {
        let create = |number| Transaction::CreateAsset {
            issuer: ISSUER,
            symbol: format!("J{number:06}").parse().unwrap(),
            decimals: 0,
        };
        let creating = network.sign((first..first + 2_500).map(create), &key);
        let assets = network.settle(0, &creating).await.result.created;
        if assets.is_empty() {
            break;
        }
        let dust = |id| Transaction::Issue { to: victim, asset: AssetId(id), quantity: u64::MAX };
        height =
            network.settle(0, &network.sign(assets.into_iter().map(dust), &key)).await.height();
    }
    let read = network.client(0).account_from(victim, height, PATIENCE).await.unwrap();
    assert!(read.state.account.unwrap().holdings.len() > 14_000);
    let parties: Vec<PartyStatus> = network.get(0, "/v1/parties").await.unwrap();
    assert_eq!(parties[42].used.holdings, 10, "the dust does not count against the victim");
}

#[tokio::test]
async fn a_flood_of_failing_trades_is_refused_once_the_days_bytes_are_spent() {
    let (network, key) = (running().await, party_key(FLOODER));
    let quotas = Quotas { work_per_day: 1 << 20, ..Quotas::STANDARD };
    decide(&network, Decision::SetQuotas { party: FLOODER, quotas }).await;
    let (from, to, asset) = (AccountId(u64::MAX - 1), AccountId(u64::MAX), AssetId(u64::MAX));
    let trade = Transaction::Trade { from, to, asset, quantity: u64::MAX, cash: u64::MAX };
    let mut ordered = 0;
    let refusal = loop {
        let envelope = network.sign(vec![trade.clone(); 4_200], &key);
        match network.submit(0, "certified", envelope.bytes()).await {
            Ok(_) => ordered += envelope.bytes().len() as u64,
            Err(code) => break code,
        }
        // Midnight may pass meanwhile.
        assert!(ordered <= 2 * quotas.work_per_day);
    };
    assert_eq!(refusal, Code::WorkQuota);
    assert!(ordered > quotas.work_per_day / 2);
    another_member_notices_nothing(&network).await;
}

#[tokio::test]
async fn a_suspended_party_is_refused_until_it_is_reinstated() {
    let network = running().await;
    let open = network.sign([Transaction::OpenAccount { member: FLOODER }], &party_key(FLOODER));
    decide(&network, Decision::Suspend { party: FLOODER }).await;
    assert_eq!(network.submit(0, "none", open.bytes()).await, Err(Code::Suspended));
    another_member_notices_nothing(&network).await;
    decide(&network, Decision::Reinstate { party: FLOODER }).await;
    assert_eq!(network.settle(0, &open).await.result.outcomes, [Outcome::Settled]);
}
