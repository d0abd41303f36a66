//! Small networks for the tests, and ways to wait on them.

use std::collections::VecDeque;
use std::net::{SocketAddr, TcpListener};
use std::time::Duration;

use bytes::Bytes;
use tallyrun_net::{
    Config, Delays, LinkStatus, MAX_FRAME_BYTES, Network, Receiver, Sender, Tuning,
};
use tallyrun_protocol::{Digest, SecretKey, ValidatorId};
use tokio::time::{sleep, timeout};

/// Validator 0 dials validator 1.
pub(crate) const DIALLER: ValidatorId = ValidatorId(0);
pub(crate) const ACCEPTOR: ValidatorId = ValidatorId(1);

/// Reached only by a test that is failing.
const PATIENCE: Duration = Duration::from_secs(60);

pub(crate) fn key(id: u16) -> SecretKey {
    SecretKey::from_seed([id as u8; 32])
}

/// The same port stays bound for TCP for good, so that no other test is given it while this one
/// restarts its node.
pub(crate) fn any_port() -> Network {
    loop {
        let keeper = TcpListener::bind("127.0.0.1:0").unwrap();
        if let Ok(port) = Network::bind(keeper.local_addr().unwrap()) {
            std::mem::forget(keeper);
            return port;
        }
    }
}

/// Bound ports and a config that names them.
pub(crate) fn plan<const N: usize>() -> ([Network; N], Config) {
    let ports = std::array::from_fn(|_| any_port());
    let validators =
        (0..).zip(&ports).map(|(id, port)| (key(id).public(), port.local_addr().to_string()));
    let config = Config {
        network: Digest([7; 32]),
        validators: validators.map(Some).collect(),
        observers: [].into(),
        max_frame_bytes: MAX_FRAME_BYTES,
        delays: Delays::default(),
        tuning: Tuning::default(),
    };
    (ports, config)
}

/// A network in which every link is up.
pub(crate) async fn connected<const N: usize>(adjust: impl FnOnce(&mut Config)) -> [Node; N] {
    let (ports, mut config) = plan::<N>();
    adjust(&mut config);
    let mut ids = 0..;
    let nodes = ports.map(|port| Node::start(port, &config, &key(ids.next().unwrap())));
    let all_up = |node: &Node| node.sender.links().iter().all(|(_, link)| link.connected);
    until(|| nodes.iter().all(all_up)).await;
    nodes
}

pub(crate) async fn eventually<T>(future: impl Future<Output = T>) -> T {
    timeout(PATIENCE, future).await.expect("waited in vain")
}

pub(crate) async fn until(mut condition: impl FnMut() -> bool) {
    eventually(async {
        while !condition() {
            sleep(Duration::from_millis(5)).await;
        }
    })
    .await;
}

pub(crate) struct Node {
    pub sender: Sender,
    pub receiver: Receiver,
    pub address: SocketAddr,
    arrived: VecDeque<(ValidatorId, Bytes)>,
}

impl Node {
    pub(crate) fn start(port: Network, config: &Config, key: &SecretKey) -> Self {
        let address = port.local_addr();
        let (sender, receiver) = port.start(config.clone(), key).unwrap();
        Self { sender, receiver, address, arrived: VecDeque::new() }
    }

    pub(crate) fn link(&self, peer: ValidatorId) -> LinkStatus {
        self.sender.links().into_iter().find(|(id, _)| *id == peer).unwrap().1
    }

    pub(crate) async fn next(&mut self) -> (ValidatorId, Bytes) {
        if self.arrived.is_empty() {
            let mut frames = Vec::new();
            eventually(self.receiver.recv(&mut frames)).await;
            self.arrived = frames.into();
        }
        self.arrived.pop_front().unwrap()
    }
}
