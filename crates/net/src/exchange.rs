//! Where the handles and the hub meet: frames on their way out and in, and the state of each link.
//! Nothing here does I/O, so the one lock is only ever held briefly.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::io::Errno;
use tallyrun_protocol::{SecretKey, Urgency, ValidatorId};
use tokio::sync::Notify;

use crate::budget::{Budget, Payer};
use crate::config::Config;
use crate::handles::Tamper;
use crate::outbox::{ENTRY_BYTES, Outbox};
use crate::status::{Backlog, LinkStatus, common};

/// A peer with this much in the inbox is not read until the receiver has taken it.
const INBOX_BYTES_PER_PEER: usize = 2 << 20;

pub(crate) struct Shared {
    pub me: ValidatorId,
    pub exchange: Mutex<Exchange>,
    pub wake_hub: Notify,
    pub wake_receiver: Notify,
}

#[derive(Default)]
pub(crate) struct Peer {
    pub outbox: Outbox,
    pub status: LinkStatus,
    /// Where to dial it, as last looked up.
    pub addresses: Vec<SocketAddr>,
    pub black_holed: bool,
    pub tamper: Option<Tamper>,
    pub vacant: bool,
    /// Whether the seat is an observer's, or vacant.
    has_no_vote: bool,
    inbox_bytes: usize,
}

impl Peer {
    pub(crate) fn is_validator(&self) -> bool {
        !self.has_no_vote
    }

    pub(crate) fn inbox_is_full(&self) -> bool {
        self.inbox_bytes >= INBOX_BYTES_PER_PEER
    }
}

pub(crate) struct Exchange {
    pub peers: Vec<Peer>,
    /// Packets that belonged to no connection and began none.
    pub stray_packets: u64,
    pub budget: Arc<Mutex<Budget>>,
    /// As last measured.
    pub backlog: Backlog,
    /// What the hub is to go on with.
    pub update: Option<(Config, SecretKey)>,
    lazy_wait: Duration,
    /// When each peer's link next has something to send.
    turns: Vec<Option<Instant>>,
    first_place: f64,
    inbox: Vec<(ValidatorId, Bytes)>,
}

impl Exchange {
    pub(crate) fn new(validators: usize, lazy_wait: Duration) -> Self {
        Self {
            peers: (0..validators).map(|_| Peer::default()).collect(),
            stray_packets: 0,
            budget: Arc::new(Mutex::new(Budget::new("ordering"))),
            backlog: Backlog::default(),
            update: None,
            lazy_wait,
            turns: vec![None; validators],
            first_place: 0.0,
            inbox: Vec::new(),
        }
    }

    /// Seats are only ever added.
    pub(crate) fn seat(&mut self, config: &Config) {
        let seats = self.peers.len().max(config.validators.len());
        self.peers.resize_with(seats, Peer::default);
        self.turns.resize(seats, None);
        for (id, seat) in (0..).map(ValidatorId).zip(&config.validators) {
            let peer = self.peer(id);
            peer.vacant = seat.is_none();
            peer.has_no_vote = peer.vacant || config.observers.contains(&id);
        }
        let ids = (0..seats as u16).map(ValidatorId);
        let mut budget = self.budget.lock();
        budget.non_voters = ids.filter(|id| self.peers[id.index()].has_no_vote).collect();
        budget.validators = seats - budget.non_voters.len();
    }

    pub(crate) fn peer(&mut self, id: ValidatorId) -> &mut Peer {
        &mut self.peers[id.index()]
    }

    /// Of a socket's errors, only that of a packet which is too long says more than a loss does.
    pub(crate) fn note_error(&mut self, id: ValidatorId, error: &io::Error) {
        if Errno::from_io_error(error) == Some(Errno::MSGSIZE) {
            let status = &mut self.peer(id).status;
            let is_news = status.path_trouble().is_none();
            status.last_too_long = Some(Instant::now());
            if is_news {
                tracing::warn!(peer = id.0, reason = status.path_trouble(), "a link loses packets");
            }
        }
    }

    pub(crate) fn enqueue(
        &mut self,
        to: ValidatorId,
        frame: Bytes,
        urgency: Urgency,
        now: Instant,
    ) {
        let peer = &mut self.peers[to.index()];
        let due = peer.outbox.push(frame, urgency, self.lazy_wait, now);
        if peer.status.connected {
            self.schedule(to, due);
        } else {
            peer.outbox.drop_stale(false, now);
        }
    }

    /// Gives a link its turn to send by `due`.
    pub(crate) fn schedule(&mut self, id: ValidatorId, due: Instant) {
        let turn = &mut self.turns[id.index()];
        *turn = Some(turn.map_or(due, |earlier| earlier.min(due)));
    }

    /// Moves the peers whose turn has come into `out`. The first place moves on by the golden ratio,
    /// so that no peer is always served last, where a full queue would drop all that it is sent.
    pub(crate) fn take_due(&mut self, now: Instant, out: &mut Vec<ValidatorId>) {
        self.first_place = (self.first_place + 0.618_034).fract();
        let seats = self.turns.len() as u16;
        let first = (self.first_place * f64::from(seats)) as u16;
        for id in (first..seats).chain(0..first).map(ValidatorId) {
            if self.turns[id.index()].take_if(|turn| *turn <= now).is_some() {
                out.push(id);
            }
        }
    }

    pub(crate) fn next_turn(&self) -> Option<Instant> {
        self.turns.iter().flatten().min().copied()
    }

    /// How many of the validators may be faulty.
    pub(crate) fn faulty(&self) -> usize {
        self.peers.iter().filter(|peer| peer.is_validator()).count().saturating_sub(1) / 3
    }

    pub(crate) fn linked_validators(&self) -> impl Iterator<Item = &Peer> {
        self.peers.iter().filter(|peer| peer.is_validator() && peer.status.connected)
    }

    pub(crate) fn measure_backlog(&mut self, is_slowed: bool, is_bursting: bool) {
        let up = Vec::from_iter(self.linked_validators().map(|peer| &peer.status));
        let wait = common(&up, self.faulty(), |link| link.wait.as_secs_f64());
        let rate = common(&up, self.faulty(), |link| -(link.bytes_per_second as f64));
        let validators = self.peers.iter().filter(|peer| peer.is_validator()).count();
        let unreachable = validators.saturating_sub(up.len() + 1);
        self.backlog = Backlog {
            is_quorum_bare: unreachable >= self.faulty().max(1),
            wait: wait.map_or(Duration::ZERO, |link| link.wait),
            bytes_per_second: rate.map_or(0, |link| link.bytes_per_second),
            is_slowed,
            is_bursting,
        };
    }

    /// When a peer's sockets may be read again, if not now. Its packets cannot be taken without
    /// those that strangers have put between them, so those hold it up too, until its link has moved.
    pub(crate) fn held_until(&self, id: ValidatorId, now: Instant) -> Option<Instant> {
        let budget = self.budget.lock();
        budget
            .unread_until(Payer::Peer(id), now)
            .max(budget.unread_until(Payer::StrangersAt(id), now))
    }

    /// Whether the peer is over its own budget, or has filled its part of the inbox.
    pub(crate) fn must_wait(&self, id: ValidatorId, now: Instant) -> bool {
        self.peers[id.index()].inbox_is_full()
            || self.budget.lock().unread_until(Payer::Peer(id), now).is_some()
    }

    pub(crate) fn deliver(&mut self, from: ValidatorId, frame: Bytes) {
        let peer = self.peer(from);
        peer.inbox_bytes += frame.len() + ENTRY_BYTES;
        peer.status.frames_received += 1;
        self.inbox.push((from, frame));
    }

    /// Moves the inbox into `out`. Returns whether that lets the hub read a peer again.
    pub(crate) fn take_inbox(&mut self, out: &mut Vec<(ValidatorId, Bytes)>) -> bool {
        let mut unblocked = false;
        for (from, _) in &self.inbox {
            let peer = &mut self.peers[from.index()];
            unblocked |= peer.inbox_is_full();
            peer.inbox_bytes = 0;
        }
        out.append(&mut self.inbox);
        unblocked
    }
}
