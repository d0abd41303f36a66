//! A stream that has nothing to send keeps neither a place that another needs nor a right that has lapsed.

use tallyrun_client as client;
use tallyrun_node::config::{Api, Readers};
use tallyrun_protocol::{PartyId, Pass, development};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

use crate::network::{Network, PATIENCE, eventually};

/// Validator 0 is left alone, with these settings.
async fn stalled(change: impl FnOnce(&mut Api)) -> Network {
    let mut network = Network::lay_out(4);
    change(&mut network.config(0).api);
    network.start_the_rest().await;
    (1..4).for_each(|validator| network.stop(validator));
    network
}

/// None unless it is answered. With a byte after the request, the HTTP library no longer looks for a hang-up.
async fn open(network: &Network, path: &str, headers: &str) -> Option<TcpStream> {
    let address = network.layout.validators[0].config.api.listen;
    let (mut socket, mut status) = (TcpStream::connect(address).await.ok()?, [0; 12]);
    socket.write_all(format!("GET {path} HTTP/1.1\r\n{headers}\r\n\r\n").as_bytes()).await.ok()?;
    socket.read_exact(&mut status).await.ok()?;
    (&status == b"HTTP/1.1 200").then_some(socket)
}

async fn ends(mut stream: TcpStream) {
    timeout(PATIENCE, stream.read_to_end(&mut Vec::new())).await.expect("it is closed").ok();
}

async fn a_fifth_client_is_served_after_four_streams(network: Network) {
    let mut streams = Vec::new();
    for _ in 0..4 {
        streams.push(eventually(async || open(&network, "/v1/blocks/stream", "").await).await);
    }
    eventually(async || open(&network, "/v1/status", "").await).await;
}

#[tokio::test]
async fn a_stream_from_a_height_far_ahead_is_idle() {
    let mut network = Network::lay_out(1);
    network.config(0).api.limits.slow_client_ms = 1_000;
    network.start_the_rest().await;
    let path = "/v1/blocks/stream?height=999999999999";
    ends(eventually(async || open(&network, path, "").await).await).await;
}

#[tokio::test]
async fn streams_that_wait_out_a_stall_lock_nobody_out() {
    a_fifth_client_is_served_after_four_streams(stalled(|api| api.limits.connections = 4).await)
        .await;
}

#[tokio::test]
async fn streams_that_wait_out_a_stall_do_not_lock_their_own_address_out() {
    let network = stalled(|api| {
        api.limits.shared_addresses.clear();
        api.limits.address_connections = 4;
        api.limits.slow_client_ms = 1_000;
    });
    a_fifth_client_is_served_after_four_streams(network.await).await;
}

#[tokio::test]
async fn a_stream_that_has_nothing_to_send_ends_with_its_pass() {
    let network = stalled(|api| api.readers = Readers::Parties).await;
    let (id, key) = (network.layout.genesis.network(), development::party_key(PartyId(7)));
    let stream = eventually(async || {
        let pass = Pass::sign(id, &key, client::now() + 1_000, "");
        open(&network, "/v1/blocks/stream", &format!("authorization: Bearer {pass}\r\n")).await
    });
    ends(stream.await).await;
}
