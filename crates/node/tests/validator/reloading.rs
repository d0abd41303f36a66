//! Settings that change while a validator runs.

use std::fs;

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
