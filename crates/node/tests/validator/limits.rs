//! What keeps one client from starving or spying on the rest.

use std::{fs, num::NonZeroU64};

use tallyrun_client::{self as client, Client, ReadError, Verdict, Verifier};
use tallyrun_node::config::{Api, Readers, Tls};
use tallyrun_protocol::{
    Content, Decision, Digest, Envelope, EpochChange, KeyUse, PartyId, Pass, ProvenKey, SecretKey,
    Signature, Timestamp, Transaction, ValidatorId,
    api::{Code, Fate, Problem},
    development,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

use crate::network::{Network, PATIENCE, PAYER, eventually, parse};

async fn running_with(change: impl FnOnce(&mut Api)) -> Network {
    let mut network = Network::lay_out(1);
    change(&mut network.config(0).api);
    network.start_the_rest().await;
    network
}

fn client(network: &Network, config: client::Config) -> Client {
    Client::new(Verifier::new(&network.layout.genesis).unwrap(), config).unwrap()
}

/// A network in which loopback is an address like any other, with a fiftieth of a core.
async fn running_with_little_time() -> Network {
    running_with(|api| {
        api.limits.shared_addresses.clear();
        api.limits.address_cpu_ms_per_second = NonZeroU64::new(20).unwrap();
    })
    .await
}

/// Sends requests in bursts until the validator says that it made this address wait for one.
async fn flood_until_paced<F: Future>(network: &Network, request: impl Fn() -> F) {
    let waits = async || {
        let page = network.exchange(0, "GET /metrics HTTP/1.0", &[]).await.1;
        let name = "tallyrun_api_limited_total{reason=\"time_waited\"} ";
        page.lines().find_map(|line| line.strip_prefix(name)?.parse::<u64>().ok()).unwrap()
    };
    let before = waits().await;
    eventually(async || {
        futures::future::join_all((0..50).map(|_| request())).await;
        (waits().await > before + 20).then_some(())
    })
    .await;
}

#[tokio::test]
async fn an_address_that_reads_too_fast_is_slowed_and_can_still_settle() {
    let network = running_with_little_time().await;
    flood_until_paced(&network, || network.get::<serde_json::Value>(0, "/v1/blocks?limit=1")).await;
    network.settle(0, &network.payment(1, 60_000)).await;
}

#[tokio::test]
async fn an_address_that_submits_what_has_expired_is_slowed() {
    let network = running_with_little_time().await;
    let content = Content { expiry: Timestamp(1), ..network.payment(1, 0).content().clone() };
    let stale = Envelope::new(content, vec![Signature([1; 64])]).unwrap();
    flood_until_paced(&network, || network.submit(0, "none", stale.bytes())).await;
}

#[tokio::test]
async fn an_address_that_forges_is_slowed() {
    let network = running_with_little_time().await;
    let content = network.payment(1, 100_000).content().clone();
    let forged = Envelope::new(content, vec![Signature([1; 64])]).unwrap();
    flood_until_paced(&network, || network.submit(0, "none", forged.bytes())).await;
}

#[tokio::test]
async fn a_party_cannot_make_every_validator_check_the_signatures_of_strangers() {
    let network = running_with(|_| {}).await;
    let entries = network.payment(1, 60_000).content().entries.clone();
    let keys =
        [development::party_key(development::member_of(PAYER)), SecretKey::from_seed([9; 32])];
    let padded = network.client(0).sign(entries, &keys.each_ref()).unwrap();
    assert_eq!(network.submit(0, "none", padded.bytes()).await, Err(Code::UnknownSigner));
}

#[tokio::test]
async fn an_error_does_not_echo_the_body() {
    let network = running_with(|_| {}).await;
    let body = format!("{{\"content\": \"{}\"}}", "\u{7f}".repeat(100_000));
    let head = "POST /v1/envelopes HTTP/1.0";
    let (_, reply) = network.exchange(0, head, body.as_bytes()).await;
    assert!(reply.contains("malformed") && reply.len() < 2_000);
}

#[tokio::test]
async fn a_body_past_the_limit_is_refused() {
    let network = running_with(|api| api.limits.body_bytes = 1_000).await;
    assert_eq!(network.submit(0, "none", &[0; 1_001]).await, Err(Code::Oversized));
    network.settle(0, &network.payment(1, 60_000)).await;
}

#[tokio::test]
async fn a_slow_client_is_cut_off_and_a_waiting_one_is_not() {
    let mut network = running_with(|api| api.limits.slow_client_ms = 1_000).await;
    let address = network.config(0).api.listen;
    let mut sockets = Vec::new();
    for unfinished in [
        "",
        "GET /v1/status HTTP/1.1\r\nhost",
        "POST /v1/envelopes HTTP/1.1\r\ncontent-length: 9\r\n\r\n1",
        "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n",
    ] {
        let mut socket = TcpStream::connect(address).await.unwrap();
        socket.write_all(unfinished.as_bytes()).await.unwrap();
        sockets.push(socket);
    }
    let waiting = network.get::<()>(0, "/v1/accounts/1?min_height=999999999&timeout_ms=2500");
    assert_eq!(waiting.await, Err(Code::Behind));
    for mut socket in sockets {
        timeout(PATIENCE, socket.read_to_end(&mut Vec::new())).await.expect("it is closed").ok();
    }
}

#[tokio::test]
async fn idle_sockets_lock_nobody_out() {
    let mut network = running_with(|api| api.limits.connections = 4).await;
    let mut idle = Vec::new();
    for _ in 0..20 {
        idle.push(TcpStream::connect(network.config(0).api.listen).await.unwrap());
    }
    network.settle(0, &network.payment(1, 60_000)).await;
    assert_eq!(idle[0].read(&mut [0]).await.unwrap(), 0);
}

#[tokio::test]
async fn restricted_reads_need_a_good_pass() {
    let network = running_with(|api| api.readers = Readers::Parties).await;
    let (id, hour) = (network.layout.genesis.network(), client::now() + 3_600_000);
    let member = development::party_key(PartyId(0));
    let read = async |path: &str, pass: Pass| {
        let head = format!("GET {path} HTTP/1.0\r\nauthorization: Bearer {pass}");
        parse::<serde_json::Value>(network.exchange(0, &head, &[]).await).map(drop)
    };
    let good = Pass::sign(id, &member, hour, "");
    let operator = development::validator_keys(ValidatorId(0)).identity;
    assert_eq!(read("/v1/accounts/1", good).await, Ok(()));
    assert_eq!(read("/v1/accounts/1", Pass::sign(id, &operator, hour, "")).await, Ok(()));
    for bad in [
        Pass::sign(id, &SecretKey::from_seed([9; 32]), hour, ""),
        Pass::sign(Digest::ZERO, &member, hour, ""),
        Pass::sign(id, &member, network.layout.genesis.time, ""),
        Pass::sign(id, &member, hour + Pass::MAX_LIFETIME_MS, ""),
        Pass { expiry: hour + 1, ..good },
    ] {
        assert_eq!(read("/v1/accounts/1", bad).await, Err(Code::Forbidden));
    }
    let envelope = format!("envelopes/{}", Digest::ZERO);
    let reads = ["blocks", "blocks/stream", "latest", "genesis", "parties", "assets", "evidence"];
    for path in reads.into_iter().chain([envelope.as_str()]) {
        assert_eq!(network.get::<()>(0, &format!("/v1/{path}")).await, Err(Code::Forbidden));
    }
    assert_eq!(network.get::<Vec<EpochChange>>(0, "/v1/epochs").await, Ok(vec![]));
    let refusal = network.client(0).account(PAYER, PATIENCE).await.unwrap_err();
    assert!(matches!(refusal, ReadError::Refused(Problem { code: Code::Forbidden, .. })));
}

#[tokio::test]
async fn a_new_key_is_not_refused_for_good_by_a_validator_that_is_behind() {
    let mut network = Network::lay_out(4);
    network.config(3).api.readers = Readers::Parties;
    let brake = crate::refusals::start_with_a_brake(&mut network, 3);
    network.start_the_rest().await;
    let (id, party) = (network.layout.genesis.network(), PartyId(7));
    let new = SecretKey::from_seed([7; 32]);
    let key = ProvenKey::new(id, KeyUse::Signing { party }, &new).into();
    let rotation =
        network.sign([Transaction::RotateKey { party, key }], &development::party_key(party));
    let held = brake.lock_arc();
    let height = network.settle(0, &rotation).await.height();

    let pass = Pass::sign(id, &new, client::now() + 600_000, "");
    let head = |min_height| {
        format!("GET /v1/accounts/1?min_height={min_height} HTTP/1.0\r\nauthorization: {pass}")
    };
    for (min_height, code) in [(0, Code::Forbidden), (height.0, Code::Behind)] {
        let (_, body) = network.exchange(3, &head(min_height), &[]).await;
        let problem: Problem = serde_json::from_str(&body).unwrap();
        assert!(problem.code == code && problem.retry_after_ms.is_some(), "{problem:?}");
    }
    drop(held);
    network.until(3, |status| status.executed >= height).await;
    assert!(network.exchange(3, &head(height.0), &[]).await.0);
}

#[tokio::test]
async fn a_stream_ends_with_its_pass_or_with_the_key_of_its_pass() {
    let network = running_with(|api| api.readers = Readers::Parties).await;
    let (id, party) = (network.layout.genesis.network(), PartyId(7));
    let (old, new) = (development::party_key(party), SecretKey::from_seed([7; 32]));
    let open = async |lifetime_ms| {
        let pass = Pass::sign(id, &old, client::now() + lifetime_ms, "");
        let head = format!("GET /v1/blocks/stream HTTP/1.0\r\nauthorization: Bearer {pass}");
        let (mut stream, mut status) = (network.send(0, &head, &[]).await, [0; 12]);
        stream.read_exact(&mut status).await.ok()?;
        (&status == b"HTTP/1.0 200").then_some(stream)
    };
    let rest_of = async |mut stream: TcpStream| {
        let mut rest = Vec::new();
        let _ = timeout(PATIENCE, stream.read_to_end(&mut rest)).await.expect("the stream goes on");
        String::from_utf8(rest).unwrap()
    };
    let lasting = open(3_600_000).await.unwrap();
    rest_of(eventually(async || open(1_000).await).await).await;

    let key = ProvenKey::new(id, KeyUse::Signing { party }, &new).into();
    let later = network.payment(1, 100_000);
    for envelope in [&network.sign([Transaction::RotateKey { party, key }], &old), &later] {
        eventually(async || {
            let answer = network.submit(0, "certified", envelope.bytes()).await;
            matches!(answer, Ok(Fate::Certified(_))).then_some(())
        })
        .await;
    }
    assert!(!rest_of(lasting).await.contains(&later.id().to_string()));
}

#[tokio::test]
async fn a_closed_ledger_tells_a_stranger_nothing_of_its_keys_or_its_envelopes() {
    let network = running_with(|api| api.readers = Readers::Parties).await;
    let decision = Decision::Suspend { party: PartyId(8) }.into();
    let settled = network.sign([Transaction::Propose { decision }], &development::governor_key());
    eventually(async || {
        let answer = network.submit(0, "certified", settled.bytes()).await;
        matches!(answer, Ok(Fate::Certified(_))).then_some(())
    })
    .await;

    let keys = [SecretKey::from_seed([9; 32]), development::party_key(PartyId(8))];
    let probes = keys
        .each_ref()
        .map(|key| network.sign([Transaction::OpenAccount { member: PartyId(8) }], key));
    for envelope in probes.iter().chain([&settled]) {
        let unsigned = Envelope::new(envelope.content().clone(), vec![Signature([0; 64])]).unwrap();
        for wait in ["none", "none&hold=true"] {
            assert_eq!(network.submit(0, wait, unsigned.bytes()).await, Err(Code::BadSignature));
        }
    }
    let mut answers = Vec::new();
    for key in &keys {
        let pass = Pass::sign(network.layout.genesis.network(), key, client::now() + 100_000, "");
        let forged = Pass { signature: Signature([0; 64]), ..pass };
        let head = format!("GET /v1/parties HTTP/1.0\r\nauthorization: Bearer {forged}");
        answers.push(network.exchange(0, &head, &[]).await);
    }
    assert_eq!(answers[0], answers[1]);
}

#[tokio::test]
async fn a_party_settles_and_reads_over_tls() {
    let mut network = Network::lay_out(1);
    let site = &network.layout.validators[0];
    let tls = Tls { certificate: site.dir.join("api.crt"), key: site.dir.join("api.key") };
    let url = format!("https://localhost:{}", site.config.api.listen.port());
    let made = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    fs::write(&tls.certificate, made.cert.pem()).unwrap();
    fs::write(&tls.key, made.signing_key.serialize_pem()).unwrap();
    let config = client::Config {
        authorities: Some(tls.certificate.clone()),
        reader: Some(std::sync::Arc::new(development::party_key(PartyId(0)))),
        ..client::Config::new([url])
    };
    let api = &mut network.config(0).api;
    (api.tls, api.readers) = (Some(tls), Readers::Parties);
    network.start(0, Default::default());

    let client = client(&network, config);
    let verdict = client.submit(&network.payment(1, 100_000), PATIENCE).await;
    assert!(matches!(verdict, Verdict::Certified(_)), "{verdict:?}");
    client.account(PAYER, PATIENCE).await.unwrap();
    assert!(network.client(0).status(0, PATIENCE).await.is_err());
}
