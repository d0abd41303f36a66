//! A group goes its way whether or not the client reads its reports. One that stood still would keep its
//! tickets, and through them whole blocks, for as long as the client liked.

use bytes::Bytes;
use h2::client::{Builder, SendRequest};
use hyper::{Request, Response};
use tallyrun_protocol::{
    Envelope,
    api::{
        Fate,
        group::{Group, Offer},
    },
    codec,
};
use tokio::net::TcpStream;

use crate::{
    groups::offer,
    network::{Network, eventually},
};

/// Asks validator 1 to hold the envelope, on a stream without a window. The refusal of the junk before it
/// is ready at once, and can never leave.
async fn hold_unread(
    network: &Network,
    envelope: &Envelope,
    timeout_ms: u64,
) -> (SendRequest<Bytes>, Response<h2::RecvStream>) {
    let url = network.layout.validators[1].api_url();
    let socket = TcpStream::connect(url.trim_start_matches("http://")).await.unwrap();
    let (client, connection) =
        Builder::new().initial_window_size(0).handshake(socket).await.unwrap();
    tokio::spawn(connection);
    let mut client = client.ready().await.unwrap();
    let request = Request::post(format!("{url}/v1/submissions?hold=true&timeout_ms={timeout_ms}"));
    let (response, mut body) = client.send_request(request.body(()).unwrap(), false).unwrap();
    let offers = vec![Offer { age_ms: 0, envelope: "junk".into() }, offer(envelope, 0)];
    body.send_data(Bytes::from(codec::encode(&Group(offers))), true).unwrap();
    (client, response.await.unwrap())
}

#[tokio::test]
async fn a_group_whose_reports_are_not_read_is_seen_through() {
    let network = Network::running(4).await;
    let left_out = network.payment(1, 100_000);
    let _unread = hold_unread(&network, &left_out, 60_000).await;
    let path = format!("/v1/envelopes/{}?wait=none", left_out.id());
    eventually(async || {
        matches!(network.get(0, &path).await, Ok(Fate::Certified(_))).then_some(())
    })
    .await;
}

/// Without a quorum nothing but the deadline can end the hold.
#[tokio::test]
async fn a_group_whose_reports_are_not_read_ends_at_its_deadline() {
    let mut network = Network::lay_out(4);
    network.config(1).admission.max_commit_gap_ms = 600_000;
    network.start_the_rest().await;
    network.stop(2);
    network.stop(3);
    let _unread = hold_unread(&network, &network.payment(1, 100_000), 50).await;
    let counts_an_end = |line: &str| line.starts_with("tallyrun_holds") && line.ends_with("} 1");
    eventually(async || {
        let (_, metrics) = network.exchange(1, "GET /metrics HTTP/1.0", &[]).await;
        metrics.lines().any(counts_an_end).then_some(())
    })
    .await;
}
