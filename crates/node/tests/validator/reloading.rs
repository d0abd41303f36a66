//! Settings that change while a validator runs.

use std::fs;

use tallyrun_client::{self as client, Client, Verifier};
use tallyrun_node::config::Tls;

use crate::network::{Network, PATIENCE};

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
