//! Damaged requests to a running validator get no server error, and leave it running.

#![no_main]

use std::{
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
    sync::LazyLock,
    time::Duration,
};

use libfuzzer_sys::fuzz_target;
use tallyrun_fuzz::{Edit, edited};
use tallyrun_node::{
    Hooks, Node,
    config::DelayProfile,
    devnet::{self, Plan},
};
use tallyrun_protocol::{
    AccountId, AssetId, Entry, Envelope, PartyId, RELEASED_PROTOCOL, Transaction,
    api::share::{Exchange, Share},
    api::{
        BINARY,
        group::{Group, Offer, Subject},
    },
    codec, development,
};

/// Long polls are cut short, and a client that hangs up is worth testing too.
const PATIENCE: Duration = Duration::from_millis(20);

struct Target {
    address: SocketAddr,
    /// Valid requests: a head without its length, and a body.
    requests: Vec<(String, Vec<u8>)>,
}

static TARGET: LazyLock<Target> = LazyLock::new(|| {
    let plan = Plan {
        validators: 1,
        accounts: 1_000,
        delays: DelayProfile::None,
        first_port: None,
        large_blocks: false,
        protocol: RELEASED_PROTOCOL,
    };
    let layout = devnet::lay_out(&tempfile::tempdir().unwrap().keep(), &plan).unwrap();
    let config = layout.validators[0].config.clone();
    let address = config.api.listen;
    std::mem::forget(Node::start(config, Hooks::default()).unwrap());

    let (from, to) = (AccountId(100), AccountId(101));
    let transaction = Transaction::Transfer { from, to, asset: AssetId::CASH, quantity: 1 };
    let entries = vec![Entry::new(transaction)];
    let (network, expiry) = (layout.genesis.network(), layout.genesis.time + 100_000);
    let envelope =
        Envelope::sign(network, expiry, 0, entries, &[&development::party_key(PartyId(0))])
            .unwrap();
    let post = |kind| {
        format!("POST /v1/envelopes?wait=none&timeout_ms=1 HTTP/1.0\r\ncontent-type: {kind}")
    };
    let group = |path| format!("POST /v1/{path} HTTP/1.0\r\ncontent-type: {BINARY}");
    let offers = Group(vec![Offer { age_ms: 200, envelope: envelope.bytes().clone() }; 2]);
    let subjects = Group(vec![Subject { expiry, body: envelope.outline().body }; 2]);
    let (party, time) = (PartyId(0), layout.genesis.time);
    let signature = development::party_key(party).sign(&Share::claim(network, party, time, 1));
    let own = Some(Share { party, time, part: 1, signature });
    let exchange = Exchange { own, since: time, known: vec![(party, 1)] };
    let mut requests = vec![
        (group("submissions?timeout_ms=1"), codec::encode(&offers)),
        (group("submissions?hold=true&timeout_ms=1"), codec::encode(&offers)),
        (group("inquiries"), codec::encode(&subjects)),
        (group("shares"), codec::encode(&exchange)),
        (post(BINARY), envelope.bytes().to_vec()),
        (post("application/json"), serde_json::to_vec(&envelope).unwrap()),
    ];
    let paths = [
        &format!(
            "envelopes/{}?wait=certified&timeout_ms=1&expiry={expiry}&body={}",
            envelope.id(),
            envelope.outline().body
        ),
        "accounts/100?min_height=1&timeout_ms=1",
        "blocks?height=1&index=0&limit=2&timeout_ms=1",
        "blocks/stream?height=1&index=0",
        "status",
        "health",
        "latest",
        "validators",
        "evidence",
    ];
    for (path, kind) in paths.iter().flat_map(|path| [(path, BINARY), (path, "application/json")]) {
        requests.push((format!("GET /v1/{path} HTTP/1.0\r\naccept: {kind}"), vec![]));
    }
    Target { address, requests }
});

fuzz_target!(|input: (u8, Vec<Edit>, Vec<Edit>)| {
    let (Target { address, requests }, (request, to_head, to_body)) = (&*TARGET, input);
    let (head, body) = requests[usize::from(request) % requests.len()].clone();
    let (head, body) = (edited(head.into(), &to_head), edited(body, &to_body));
    let length = format!("\r\ncontent-length: {}\r\n\r\n", body.len());

    let mut socket = TcpStream::connect(address).expect("the validator has stopped");
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    let mut status = [0; "HTTP/1.0 200".len()];
    let sent = socket.write_all(&[head, length.into(), body].concat());
    if sent.and_then(|()| socket.read_exact(&mut status)).is_ok() {
        assert!(!status.ends_with(b" 500"), "a server error");
    }
});
