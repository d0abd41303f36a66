//! Where the handles and the hub meet: frames on their way out and in, and the state of each link.
//! Nothing here does I/O, so the one lock is only ever held briefly.

use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tallyrun_protocol::{SecretKey, Urgency, ValidatorId};
use tokio::sync::Notify;

use crate::config::{Config, Roster};
use crate::intake;
use crate::outbox::Outbox;
use crate::status::{Backlog, LinkStatus};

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
    pub black_holed: bool,
    pub vacant: bool,
    /// The receiver wants nothing read from it before then.
    pub paused_until: Option<Instant>,
    inbox_bytes: usize,
}

impl Peer {
    pub(crate) fn inbox_is_full(&self) -> bool {
        self.inbox_bytes >= INBOX_BYTES_PER_PEER
    }

    /// Whether the receiver will take more from it.
    pub(crate) fn is_wanted(&self, now: Instant) -> bool {
        !self.inbox_is_full() && self.paused_until.is_none_or(|end| end <= now)
    }
}

pub(crate) struct Exchange {
    pub peers: Vec<Peer>,
    /// Packets that belonged to no connection and began none.
    pub stray_packets: u64,
    /// As last measured.
    pub backlog: Backlog,
    /// What the hub is to go on with.
    pub update: Option<(Config, SecretKey)>,
    lazy_wait: Duration,
    /// When each peer's link next has something to send.
    turns: Vec<Option<Instant>>,
    inbox: Vec<(ValidatorId, Bytes)>,
}

impl Exchange {
    pub(crate) fn new(validators: usize, lazy_wait: Duration) -> Self {
        Self {
            peers: (0..validators).map(|_| Peer::default()).collect(),
            stray_packets: 0,
            backlog: Backlog::default(),
            update: None,
            lazy_wait,
            turns: vec![None; validators],
            inbox: Vec::new(),
        }
    }

    /// Seats are only ever added.
    pub(crate) fn seat(&mut self, roster: &Roster) {
        let seats = self.peers.len().max(roster.len());
        self.peers.resize_with(seats, Peer::default);
        self.turns.resize(seats, None);
        self.peers.iter_mut().zip(roster).for_each(|(peer, seat)| peer.vacant = seat.is_none());
    }

    pub(crate) fn peer(&mut self, id: ValidatorId) -> &mut Peer {
        &mut self.peers[id.index()]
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

    /// Moves the peers whose turn has come into `out`. Each validator starts after itself, so that
    /// no peer is always served last.
    pub(crate) fn take_due(&mut self, me: ValidatorId, now: Instant, out: &mut Vec<ValidatorId>) {
        for id in (me.0..self.turns.len() as u16).chain(0..me.0).map(ValidatorId) {
            if self.turns[id.index()].take_if(|turn| *turn <= now).is_some() {
                out.push(id);
            }
        }
    }

    pub(crate) fn next_turn(&self) -> Option<Instant> {
        self.turns.iter().flatten().min().copied()
    }

    pub(crate) fn measure_backlog(&mut self) {
        let up = self.peers.iter().filter(|it| it.status.connected);
        let links = up.map(|it| (it.outbox.live_bytes() as u64, it.status.bytes_per_second));
        let seated = self.peers.iter().filter(|it| !it.vacant).count();
        self.backlog = Backlog::of(links, seated.saturating_sub(1) / 3);
    }

    pub(crate) fn deliver(&mut self, from: ValidatorId, frame: Bytes) {
        let peer = self.peer(from);
        peer.inbox_bytes += frame.len() + intake::FRAME;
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
