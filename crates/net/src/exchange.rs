//! Where the handles and the hub meet: frames on their way out and in, and the state of each link.
//! Nothing here does I/O, so the one lock is only ever held briefly.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tallyrun_protocol::{Urgency, ValidatorId};
use tokio::sync::Notify;

use crate::budget::PIECE_BYTES;
use crate::outbox::Outbox;
use crate::status::LinkStatus;
use crate::wire::{self, FRAGMENT_BYTES};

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
    /// The receiver wants nothing read from it before then.
    pub paused_until: Option<Instant>,
    /// Whether the peer is in `Exchange::due`.
    due: bool,
    /// When its waiting lazy frames must be written.
    lazy_deadline: Option<Instant>,
    inbox_bytes: usize,
}

impl Peer {
    pub fn inbox_is_full(&self) -> bool {
        self.inbox_bytes >= INBOX_BYTES_PER_PEER
    }

    /// Whether the receiver will take more from it.
    pub fn is_wanted(&self, now: Instant) -> bool {
        !self.inbox_is_full() && self.paused_until.is_none_or(|end| end <= now)
    }
}

pub(crate) struct Exchange {
    pub peers: Vec<Peer>,
    lazy_wait: Duration,
    /// Peers to write to now.
    due: Vec<ValidatorId>,
    /// Peers to write to later, soonest first. An entry that is not its peer's deadline is void.
    lazy: VecDeque<(Instant, ValidatorId)>,
    inbox: Vec<(ValidatorId, Bytes)>,
}

impl Exchange {
    pub fn new(validators: usize, lazy_wait: Duration) -> Self {
        Self {
            peers: (0..validators).map(|_| Peer::default()).collect(),
            lazy_wait,
            due: Vec::new(),
            lazy: VecDeque::new(),
            inbox: Vec::new(),
        }
    }

    pub fn peer(&mut self, id: ValidatorId) -> &mut Peer {
        &mut self.peers[id.index()]
    }

    pub fn enqueue(&mut self, to: ValidatorId, frame: Bytes, urgency: Urgency, now: Instant) {
        let deadline = now + self.lazy_wait;
        let peer = self.peer(to);
        peer.outbox.push(wire::stream_of(urgency), frame, now);
        if !peer.status.connected {
            peer.outbox.drop_stale(now);
        } else if urgency != Urgency::Lazy || peer.outbox.queued_bytes() >= FRAGMENT_BYTES {
            self.mark_due(to);
        } else if peer.lazy_deadline.is_none() {
            peer.lazy_deadline = Some(deadline);
            self.lazy.push_back((deadline, to));
        }
    }

    pub fn mark_due(&mut self, id: ValidatorId) {
        if !std::mem::replace(&mut self.peer(id).due, true) {
            self.due.push(id);
        }
    }

    /// Moves the peers that should be written to now into `out`.
    pub fn take_due(&mut self, now: Instant, out: &mut Vec<ValidatorId>) {
        while let Some((_, id)) = self.first_lazy().filter(|(deadline, _)| *deadline <= now) {
            self.lazy.pop_front();
            self.mark_due(id);
        }
        for id in self.due.drain(..) {
            let peer = &mut self.peers[id.index()];
            peer.due = false;
            peer.lazy_deadline = None;
            out.push(id);
        }
    }

    pub fn has_due(&self) -> bool {
        !self.due.is_empty()
    }

    pub fn first_lazy(&mut self) -> Option<(Instant, ValidatorId)> {
        loop {
            let (deadline, id) = *self.lazy.front()?;
            if self.peer(id).lazy_deadline == Some(deadline) {
                return Some((deadline, id));
            }
            self.lazy.pop_front();
        }
    }

    pub fn deliver(&mut self, from: ValidatorId, frame: Bytes) {
        let peer = self.peer(from);
        peer.inbox_bytes += frame.len() + PIECE_BYTES;
        peer.status.frames_received += 1;
        self.inbox.push((from, frame));
    }

    /// Moves the inbox into `out`. Returns whether that lets the hub read a peer again.
    pub fn take_inbox(&mut self, out: &mut Vec<(ValidatorId, Bytes)>) -> bool {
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

#[cfg(test)]
mod tests {
    use super::*;

    const WAIT: Duration = Duration::from_millis(80);
    const PEER: ValidatorId = ValidatorId(1);

    fn connected() -> Exchange {
        let mut exchange = Exchange::new(2, WAIT);
        exchange.peer(PEER).status.connected = true;
        exchange
    }

    fn due(exchange: &mut Exchange, now: Instant) -> Vec<ValidatorId> {
        let mut due = Vec::new();
        exchange.take_due(now, &mut due);
        due
    }

    #[test]
    fn lazy_frames_wait_for_the_deadline_of_the_first() {
        let (mut exchange, start) = (connected(), Instant::now());
        exchange.enqueue(PEER, "a".into(), Urgency::Lazy, start);
        exchange.enqueue(PEER, "b".into(), Urgency::Lazy, start + WAIT / 2);
        assert_eq!(due(&mut exchange, start + WAIT / 2), []);
        assert_eq!(due(&mut exchange, start + WAIT), [PEER]);
        assert_eq!(exchange.first_lazy(), None);
    }

    #[test]
    fn a_lazy_frame_that_rode_with_a_vote_needs_no_write_of_its_own() {
        let (mut exchange, start) = (connected(), Instant::now());
        exchange.enqueue(PEER, "batch".into(), Urgency::Lazy, start);
        exchange.enqueue(PEER, "vote".into(), Urgency::Urgent, start);
        assert_eq!(due(&mut exchange, start), [PEER]);
        assert_eq!(due(&mut exchange, start + WAIT), []);
    }
}
