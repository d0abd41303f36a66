//! Settings that change while a validator runs.

use std::{fs, time::Duration};

use tallyrun_client::{self as client, Client, Verifier};
use tallyrun_node::{config::Tls, ports};
use tallyrun_protocol::{Release, api::ValidatorStatus};

use crate::network::{Network, PATIENCE, eventually};

#[tokio::test]
async fn a_renewed_certificate_is_served_and_a_bad_one_changes_nothing() {
    let mut network = Network::lay_out(1);
    let (site, genesis) = (&network.layout.validators[0], network.layout.genesis.clone());
    let (dir, port) = (site.dir.clone(), site.config.api.listen.port());
    for name in ["old", "new"] {
        let made = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
        fs::write(dir.join(format!("{name}.crt")), made.cert.pem()).unwrap();
        fs::write(dir.join(format!("{name}.key")), made.signing_key.serialize_pem()).unwrap();
    }
    let tls = Tls { certificate: dir.join("api.crt"), key: dir.join("api.key") };
    let install = |certificate: &str, key: &str| {
        fs::copy(dir.join(certificate), &tls.certificate).unwrap();
        fs::copy(dir.join(key), &tls.key).unwrap();
    };
    let trusting = |certificate: &str| {
        let mut config = client::Config::new([format!("https://localhost:{port}")]);
        config.authorities = Some(dir.join(certificate));
        Client::new(Verifier::new(&genesis).unwrap(), config).unwrap()
    };
    let is_served = async |client: &Client| client.status(0, PATIENCE).await.is_ok();

    install("old.crt", "old.key");
    network.config(0).api.tls = Some(tls.clone());
    network.start(0, Default::default());
    let connected_early = trusting("old.crt");
    assert!(is_served(&connected_early).await);

    install("new.crt", "old.key");
    assert!(network.reload(0).unwrap_err().to_string().contains("not a pair"));
    network.config(0).api.tls = None;
    assert!(network.reload(0).unwrap_err().to_string().contains("takes a restart"));
    assert!(is_served(&trusting("old.crt")).await);

    install("new.crt", "new.key");
    network.config(0).api.tls = Some(tls.clone());
    network.reload(0).unwrap();
    assert!(is_served(&trusting("new.crt")).await);
    assert!(!is_served(&trusting("old.crt")).await);
    assert!(is_served(&connected_early).await);
}

#[tokio::test]
async fn peers_follow_a_validator_that_has_moved_and_keep_their_other_links() {
    let mut network = Network::running(4).await;
    network.stop(3);
    network.config(3).peers.listen.set_port(ports::reserve(1).unwrap()[0]);
    let moved = network.config(3).peers.listen.to_string();

    network.config(0).peers.addresses[3] = "no port".into();
    assert!(network.reload(0).unwrap_err().to_string().contains("host:port"));
    (0..4).for_each(|validator| network.config(validator).peers.addresses[3].clone_from(&moved));
    (0..3).for_each(|validator| network.reload(validator).unwrap());
    network.start_the_rest().await;

    // It dials only some of its peers, and hears the others' releases only if they dial it.
    let has_heard = |it: &ValidatorStatus| it.release == Some(Release::current());
    eventually(async || {
        let validators: Vec<ValidatorStatus> = network.get(3, "/v1/validators").await.ok()?;
        validators.iter().all(has_heard).then_some(())
    })
    .await;
    network.settle(3, &network.payment(1, 60_000)).await;
    let (_, metrics) = network.exchange(0, "GET /metrics HTTP/1.0", &[]).await;
    assert!(metrics.contains("tallyrun_peer_connections_total 4\n"), "{metrics}");
}

#[tokio::test]
async fn a_reload_takes_the_addresses_of_newcomers_and_needs_those_of_the_founders() {
    let mut network = Network::running(1).await;
    let newcomer = format!("127.0.0.1:{}", ports::reserve(1).unwrap()[0]);
    network.config(0).peers.addresses.push(newcomer);
    network.reload(0).unwrap();
    network.config(0).peers.addresses.pop();
    network.reload(0).unwrap();
    network.config(0).peers.addresses.pop();
    assert!(network.reload(0).unwrap_err().to_string().contains("give one for each"));
    network.settle(0, &network.payment(1, 60_000)).await;
}

/// Only a client that connected in time can still ask for its health.
#[tokio::test]
async fn a_certificate_outside_its_dates_fails_health_and_is_not_reloaded() {
    let mut network = Network::lay_out(1);
    let dir = network.layout.validators[0].dir.clone();
    let tls = Tls { certificate: dir.join("api.crt"), key: dir.join("api.key") };
    let key = rcgen::KeyPair::generate().unwrap();
    fs::write(&tls.key, key.serialize_pem()).unwrap();
    let issue = |from_s: u64, until_s: u64| {
        let now = rcgen::date_time_ymd(1970, 1, 1) + Duration::from_millis(client::now().0);
        let mut terms = rcgen::CertificateParams::new(["localhost".to_owned()]).unwrap();
        terms.not_before = now + Duration::from_secs(from_s);
        terms.not_after = now + Duration::from_secs(until_s);
        fs::write(&tls.certificate, terms.self_signed(&key).unwrap().pem()).unwrap();
    };
    issue(0, 600);
    network.config(0).api.tls = Some(tls.clone());
    network.start(0, Default::default());
    let port = network.config(0).api.listen.port();
    let mut config = client::Config::new([format!("https://localhost:{port}")]);
    config.authorities = Some(tls.certificate.clone());
    let client = Client::new(Verifier::new(&network.layout.genesis).unwrap(), config).unwrap();
    let trouble = async || client.status(0, PATIENCE).await.unwrap().health.reason;
    let healthy = async || trouble().await.is_none().then_some(());
    eventually(healthy).await;

    issue(0, 3);
    network.reload(0).unwrap();
    eventually(async || trouble().await.filter(|it| it.contains("certificate expired"))).await;
    assert!(network.reload(0).unwrap_err().to_string().contains("certificate expired"));
    issue(300, 600);
    assert!(network.reload(0).unwrap_err().to_string().contains("not valid for another"));
    issue(0, 600);
    network.reload(0).unwrap();
    eventually(healthy).await;
}

#[tokio::test]
async fn an_expired_certificate_that_clients_do_not_need_stops_neither_health_nor_a_reload() {
    let mut network = Network::lay_out(1);
    let dir = network.layout.validators[0].dir.clone();
    let tls = Tls { certificate: dir.join("api.crt"), key: dir.join("api.key") };
    let own = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let mut terms = rcgen::CertificateParams::default();
    terms.not_after = rcgen::date_time_ymd(2020, 5, 30);
    let expired = terms.self_signed(&rcgen::KeyPair::generate().unwrap()).unwrap();
    fs::write(dir.join("trusted.crt"), own.cert.pem()).unwrap();
    fs::write(&tls.certificate, own.cert.pem() + &expired.pem()).unwrap();
    fs::write(&tls.key, own.signing_key.serialize_pem()).unwrap();
    network.config(0).api.tls = Some(tls);
    network.start(0, Default::default());
    network.reload(0).unwrap();

    let port = network.config(0).api.listen.port();
    let mut config = client::Config::new([format!("https://localhost:{port}")]);
    config.authorities = Some(dir.join("trusted.crt"));
    let client = Client::new(Verifier::new(&network.layout.genesis).unwrap(), config).unwrap();
    let trouble = async || client.status(0, PATIENCE).await.unwrap().health.reason;
    eventually(async || trouble().await.is_none().then_some(())).await;
}
