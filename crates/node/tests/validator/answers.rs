//! What a healthy network says.

use tallyrun_protocol::{
    AccountId, AssetId, Certified, CertifiedAccount, CertifiedAssets, CertifiedBlock, Digest,
    Entry, Height, Outcome, Outline, Party, Transaction,
    api::{Code, Fate, PartyStatus, ValidatorStatus},
    development,
};
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::network::{Network, OPENING_CASH, PATIENCE, PAYEE, PAYER, parse};

#[tokio::test]
async fn a_trade_is_certified_and_every_validator_proves_its_effect() {
    let network = Network::running(4).await;
    let (client, asset) = (network.client(0), development::security_of(PAYER));
    let transaction = Transaction::Trade { from: PAYER, to: PAYEE, asset, quantity: 3, cash: 500 };
    let entries = vec![Entry::new(transaction)];
    let envelope = client.sign(entries, &[&development::party_key(development::VENUE)]).unwrap();
    let certified = network.settle(0, &envelope).await;
    assert_eq!(certified.result.outcomes, [Outcome::Settled]);

    for reader in (0..4).map(|validator| network.client(validator)) {
        let read = reader.account_from(PAYEE, certified.height(), PATIENCE).await;
        let buyer = read.unwrap().state.account.unwrap();
        assert_eq!((buyer.balance(asset), buyer.balance(AssetId::CASH)), (3, OPENING_CASH - 500));
        let blocks = reader.blocks(certified.height(), 0, PATIENCE).await.unwrap();
        assert_eq!(blocks[0].envelopes, std::slice::from_ref(&envelope));
    }
    assert_eq!(client.account(AccountId(5_000), PATIENCE).await.unwrap().state.account, None);
}

#[tokio::test]
async fn an_envelope_sent_everywhere_and_again_is_applied_once() {
    let network = Network::running(4).await;
    let envelope = network.payment(10, 60_000);
    let copies = (0..8).map(|copy| network.settle(copy % 4, &envelope));
    let results = futures::future::join_all(copies).await;
    let again = network.settle(1, &envelope).await;
    assert!(results.iter().all(|it| (it.height(), &it.result) == (again.height(), &again.result)));

    network.settle(1, &network.payment(1, 60_000)).await;
    let payer = network.client(1).account(PAYER, PATIENCE).await.unwrap().state.account.unwrap();
    assert_eq!(payer.balance(AssetId::CASH), OPENING_CASH - 11);
    let (_, metrics) = network.exchange(1, "GET /metrics HTTP/1.0", &[]).await;
    let admitted = |count| metrics.contains(&format!("admitted_envelopes_total {count}\n"));
    assert!(admitted(1) || admitted(2), "{metrics}");
}

#[tokio::test]
async fn a_first_result_outlasts_its_expiry_and_only_an_absent_envelope_is_said_to_have_expired() {
    let network = Network::running(1).await;
    let (sent, unsent) = (network.payment(1, 5_000), network.payment(2, 5_000));
    let first = network.settle(0, &sent).await;
    let (id, expiry) = (unsent.id(), unsent.content().expiry);
    let path = format!("/v1/envelopes/{id}?expiry={expiry}&body={}", unsent.outline().body);
    let early = format!("/v1/envelopes/{id}?expiry={}&wait=none", expiry + 60_000);
    assert_eq!(network.get(0, &early).await, Ok(Fate::Unknown));

    let Ok(Fate::Expired(statement)) = network.get(0, &format!("{path}&timeout_ms=60000")).await
    else {
        panic!("no statement");
    };
    assert_eq!((statement.envelope, statement.expiry), (id, expiry));
    assert_eq!(network.submit(0, "none", unsent.bytes()).await, Err(Code::Expired));
    let Ok(Fate::Certified(again)) = network.submit(0, "none", sent.bytes()).await else {
        panic!("the first result is forgotten");
    };
    assert_eq!((again.height(), &again.result), (first.height(), &first.result));
}

#[tokio::test]
async fn an_expiry_is_stated_only_for_the_network_and_the_expiry_that_the_id_covers() {
    let network = Network::running(1).await;
    let ask = async |id, expiry, body: &str| {
        let path = format!("/v1/envelopes/{id}?wait=none&expiry={expiry}{body}");
        network.get::<Fate>(0, &path).await.unwrap()
    };
    let unsent = network.payment(2, 0).outline();
    let (past, body) = (unsent.expiry, format!("&body={}", unsent.body));
    network.until(0, |status| status.time > past).await;
    let closed = network.settle(0, &network.payment(3, 60_000)).await.height();
    network.until(0, |status| status.certified > closed).await;
    assert!(matches!(ask(unsent.id(), past, &body).await, Fate::Expired(_)));
    assert_eq!(ask(unsent.id(), past, "").await, Fate::Unknown);

    let foreign = Outline { network: Digest([7; 32]), ..unsent };
    assert_eq!(ask(foreign.id(), past, &body).await, Fate::Unknown);
    // An envelope that can still settle, under an expiry that has passed.
    let live = network.payment(4, 60_000).outline();
    for body in [String::new(), format!("&body={}", live.body)] {
        assert_eq!(ask(live.id(), past, &body).await, Fate::Unknown);
    }
}

#[tokio::test]
async fn json_serves_submissions_the_stream_and_the_registry() {
    let network = Network::running(1).await;
    let envelope = network.payment(5, 60_000);
    let body = serde_json::to_vec(&envelope).unwrap();
    let fate = parse(network.exchange(0, "POST /v1/envelopes HTTP/1.0", &body).await);
    let Ok(Fate::Certified(certified)) = fate else { panic!("not certified: {fate:?}") };
    let epochs = network.client(0).verifier().epochs();
    certified.verify(&epochs).unwrap();

    let stream = network.send(0, "GET /v1/blocks/stream?height=1 HTTP/1.0", &[]).await;
    let mut lines = BufReader::new(stream).lines();
    while lines.next_line().await.unwrap().unwrap() != "" {}
    for height in (1..certified.height().0 + 3).map(Height) {
        let line = lines.next_line().await.unwrap().unwrap();
        let block: CertifiedBlock = serde_json::from_str(&line).unwrap();
        assert!(block.verify(&epochs).is_ok() && block.is_whole_from(0));
        assert_eq!(block.height(), height);
        assert_eq!(block.envelopes.contains(&envelope), height == certified.height());
    }

    let genesis = &network.layout.genesis;
    let parties: Vec<PartyStatus> = network.get(0, "/v1/parties").await.unwrap();
    let parties =
        parties.into_iter().map(|PartyStatus { name, role, key, .. }| Party { name, role, key });
    assert_eq!(Vec::from_iter(parties), genesis.parties);
    let listed: CertifiedAssets = network.get(0, "/v1/assets").await.unwrap();
    listed.verify(&epochs).unwrap();
    assert_eq!(listed.assets(), genesis.assets);
    assert!(network.get::<Vec<ValidatorStatus>>(0, "/v1/validators").await.unwrap()[0].connected);
}

#[tokio::test]
async fn a_read_from_beyond_the_chain_is_refused() {
    let network = Network::running(1).await;
    let path = "/v1/accounts/100?min_height=1000000&timeout_ms=50";
    assert_eq!(network.get::<CertifiedAccount>(0, path).await, Err(Code::Behind));
}
