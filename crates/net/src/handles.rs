//! What the rest of a validator holds: the two ends of its links.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use parking_lot::Mutex;
use tallyrun_protocol::{SecretKey, Urgency, ValidatorId};
use tokio::task::JoinSet;

use crate::budget::Budget;
use crate::config::{Config, MAX_FRAME_BYTES};
use crate::delay::Delays;
use crate::exchange::Shared;
use crate::status::{Backlog, LinkStatus};

/// Sends frames from any thread, and never blocks. On the runtime's own thread it costs no system
/// call, and all that a task sends before it yields shares its packets to each peer.
#[derive(Clone)]
pub struct Sender {
    pub(crate) delays: Delays,
    pub(crate) shared: Arc<Shared>,
}

impl Sender {
    /// Sends to one peer. A frame to ourselves, or to an id that no validator has, goes nowhere.
    pub fn send(&self, to: ValidatorId, frame: Bytes, urgency: Urgency) {
        self.enqueue(to.0..=to.0, &frame, urgency);
    }

    /// Sends to each of these peers.
    pub fn send_to_each(&self, to: &[ValidatorId], frame: Bytes, urgency: Urgency) {
        self.enqueue(to.iter().map(|peer| peer.0), &frame, urgency);
    }

    /// Sends to every validator but ourselves.
    pub fn broadcast(&self, frame: Bytes, urgency: Urgency) {
        let validators = self.shared.exchange.lock().peers.len() as u16;
        self.enqueue(0..validators, &frame, urgency);
    }

    fn enqueue(&self, ids: impl Iterator<Item = u16>, frame: &Bytes, urgency: Urgency) {
        if frame.len() > MAX_FRAME_BYTES {
            tracing::error!(bytes = frame.len(), "dropped a frame that is too large to send");
            return;
        }
        let mut exchange = self.shared.exchange.lock();
        let now = Instant::now();
        for to in ids.map(ValidatorId) {
            if to != self.shared.me && exchange.peers.get(to.index()).is_some_and(|it| !it.vacant) {
                exchange.enqueue(to, frame.clone(), urgency, now);
            }
        }
        drop(exchange);
        self.shared.wake_hub.notify_one();
    }

    /// Goes on with the roster and the longest frame of `config`, and with `key` as our own. A link is
    /// closed if the key at either end has changed, and all others stay up.
    pub fn update(&self, config: Config, key: SecretKey) {
        let mut exchange = self.shared.exchange.lock();
        exchange.seat(&config);
        exchange.update = Some((config, key));
        drop(exchange);
        self.shared.wake_hub.notify_one();
    }

    /// The link to each peer, in the order of their ids.
    pub fn links(&self) -> Vec<(ValidatorId, LinkStatus)> {
        let exchange = self.shared.exchange.lock();
        let peers = (0..).map(ValidatorId).zip(&exchange.peers);
        peers
            .filter(|(id, peer)| *id != self.shared.me && !peer.vacant)
            .map(|(id, peer)| {
                let status = LinkStatus {
                    usage: exchange.budget.lock().usage(id),
                    frames_sent: peer.outbox.frames_sent,
                    frames_dropped: peer.outbox.frames_dropped,
                    queued_bytes: peer.outbox.queued_bytes() as u64,
                    round_trip: (peer.status.round_trip)
                        .map(|real| real + self.delays.round_trip(self.shared.me, id)),
                    ..peer.status
                };
                (id, status)
            })
            .collect()
    }

    pub fn backlog(&self) -> Backlog {
        self.shared.exchange.lock().backlog
    }

    /// How many packets belonged to no connection and began none: junk, or a stale connection's.
    pub fn stray_packets(&self) -> u64 {
        self.shared.exchange.lock().stray_packets
    }

    pub fn black_holes(&self) -> BlackHoles {
        BlackHoles { shared: self.shared.clone() }
    }
}

/// Receives frames. Dropping it closes the port and every link.
pub struct Receiver {
    pub(crate) shared: Arc<Shared>,
    pub(crate) tasks: JoinSet<()>,
}

impl Receiver {
    /// Waits for at least one frame, then appends all that have arrived, each with its
    /// authenticated sender. It is safe to cancel.
    pub async fn recv(&mut self, frames: &mut Vec<(ValidatorId, Bytes)>) {
        let before = frames.len();
        loop {
            if self.shared.exchange.lock().take_inbox(frames) {
                self.shared.wake_hub.notify_one();
            }
            if frames.len() > before {
                return;
            }
            self.shared.wake_receiver.notified().await;
        }
    }

    /// The accounts that the peers' packets are charged to, for charging their frames too. While a peer
    /// is over its budget its sockets are left unread, which costs no other peer anything. What has been
    /// read already still arrives. What overflows the socket is sent again, and slows the peer.
    pub fn budget(&self) -> Arc<Mutex<Budget>> {
        self.shared.exchange.lock().budget.clone()
    }

    /// Closes the port and every link, and waits until they are closed.
    pub async fn close(mut self) {
        self.tasks.shutdown().await;
    }
}

/// Turns each datagram that a link would send into those that it does send.
pub type Tamper = Box<dyn FnMut(Bytes) -> Vec<Bytes> + Send>;

/// Interferes with links at run time, for fault tests.
#[derive(Clone)]
pub struct BlackHoles {
    shared: Arc<Shared>,
}

impl BlackHoles {
    /// Makes this validator a faulty one on its link to that peer.
    pub fn tamper(&self, peer: ValidatorId, tamper: Tamper) {
        self.shared.exchange.lock().peer(peer).tamper = Some(tamper);
    }

    /// From now on nothing reaches these peers, and all others are reachable again.
    ///
    /// It acts as a firewall that drops outgoing packets does. Neither side is told. Their frames
    /// still reach us until they find the link silent, and no new connection can be made.
    pub fn set(&self, peers: &[ValidatorId]) {
        let mut exchange = self.shared.exchange.lock();
        for id in (0..exchange.peers.len() as u16).map(ValidatorId) {
            exchange.peer(id).black_holed = peers.contains(&id);
        }
    }
}
