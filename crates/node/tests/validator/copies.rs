//! Copies of a member's envelopes, and the passes that tell them from the member's own requests.

use tallyrun_client::{Client, Config, Verifier, now};
use tallyrun_protocol::{
    Envelope, Pass,
    api::{BINARY, Code, Fate},
    development,
};

use crate::network::{Network, PATIENCE, PAYER, eventually, parse};

const VICTIM: usize = 1;

async fn submit(network: &Network, envelope: &Envelope, pass: &str) -> Result<Fate, Code> {
    let head = format!(
        "POST /v1/envelopes?wait=none HTTP/1.0\r\ncontent-type: {BINARY}\r\nauthorization: Bearer {pass}"
    );
    parse(network.exchange(VICTIM, &head, envelope.bytes()).await)
}

/// While two of the four are down nothing is ordered, so no copy earns anything back.
#[tokio::test]
async fn a_liar_that_shows_a_members_pass_elsewhere_does_not_use_up_the_members_credit() {
    let mut network = Network::lay_out(4);
    network.config(VICTIM).admission.max_commit_gap_ms = 600_000;
    network.start_the_rest().await;
    network.settle(VICTIM, &network.payment(1, 100_000)).await;
    network.stop(2);
    network.stop(3);

    let key = development::party_key(development::member_of(PAYER));
    let url = |validator: usize| network.layout.validators[validator].api_url();
    let (id, hour) = (network.layout.genesis.network(), now() + 3_600_000);
    let (stolen, own) =
        (Pass::sign(id, &key, hour, &url(0)), Pass::sign(id, &key, hour, &url(VICTIM)));
    let payment = network.payment(1, 100_000).content().entries[0].transaction.clone();
    for entries in [10_000, 100, 1] {
        let copy = || network.sign(vec![payment.clone(); entries], &key);
        while submit(&network, &copy(), &stolen.to_string()).await.is_ok() {}
    }

    let envelope = network.sign(vec![payment; 100], &key);
    let relabelled = Pass { url: own.url, ..stolen };
    for pass in [String::new(), stolen.to_string(), relabelled.to_string()] {
        assert!(submit(&network, &envelope, &pass).await.is_err());
    }
    assert_eq!(submit(&network, &envelope, &own.to_string()).await, Ok(Fate::Pending));

    // The SDK makes such a pass by itself.
    let config = Config { reader: Some(std::sync::Arc::new(key)), ..Config::new([url(VICTIM)]) };
    let client = Client::new(Verifier::new(&network.layout.genesis).unwrap(), config).unwrap();
    let envelope = network.payment(1, 100_000);
    let is_taken = async {
        let path = format!("/v1/envelopes/{}?wait=none", envelope.id());
        eventually(async || (network.get(VICTIM, &path).await == Ok(Fate::Pending)).then_some(()))
            .await;
    };
    tokio::select! {
        verdict = client.submit(&envelope, PATIENCE) => panic!("{verdict:?}"),
        () = is_taken => {}
    }
}
