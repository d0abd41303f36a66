//! Carries peers' replies from the ordering thread to a thread that has asked for them.
//!
//! Any peer can send a reply, and far faster than it can be looked at. In one queue for all, such a
//! flood would displace the replies of honest sources. So each peer has room of its own: much while it is
//! a source, and otherwise for one reply. A reply that finds no room is dropped, and asked for again.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        mpsc::{self, RecvTimeoutError},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tallyrun_protocol::ValidatorId;

#[derive(Default)]
struct Room {
    sources: Vec<ValidatorId>,
    waiting: BTreeMap<ValidatorId, usize>,
}

pub(crate) struct Sender<T> {
    queue: mpsc::Sender<(ValidatorId, T)>,
    room: Arc<Mutex<Room>>,
    for_a_source: usize,
}

pub(crate) struct Receiver<T> {
    queue: mpsc::Receiver<(ValidatorId, T)>,
    room: Arc<Mutex<Room>>,
}

#[derive(Debug, thiserror::Error)]
#[error("the ordering thread has gone")]
pub(crate) struct Stopped;

/// So many replies of each source may wait.
pub(crate) fn queue<T>(for_a_source: usize) -> (Sender<T>, Receiver<T>) {
    let ((sender, receiver), room) = (mpsc::channel(), Arc::<Mutex<Room>>::default());
    (Sender { queue: sender, room: room.clone(), for_a_source }, Receiver { queue: receiver, room })
}

impl<T> Sender<T> {
    pub(crate) fn offer(&self, from: ValidatorId, reply: T) {
        let mut room = self.room.lock();
        let most = if room.sources.contains(&from) { self.for_a_source } else { 1 };
        let waiting = room.waiting.entry(from).or_default();
        if *waiting < most && self.queue.send((from, reply)).is_ok() {
            *waiting += 1;
        }
    }
}

impl<T> Receiver<T> {
    /// They take the place of the sources before them.
    pub(crate) fn expect(&self, sources: &[ValidatorId]) {
        self.room.lock().sources = sources.to_vec();
    }

    /// None once the deadline has passed, even if replies keep coming.
    pub(crate) fn receive(&self, deadline: Instant) -> Result<Option<(ValidatorId, T)>, Stopped> {
        let Some(left) = deadline.checked_duration_since(Instant::now()) else { return Ok(None) };
        match self.queue.recv_timeout(left) {
            Ok((from, reply)) => {
                self.room.lock().waiting.entry(from).and_modify(|waiting| *waiting -= 1);
                Ok(Some((from, reply)))
            }
            Err(RecvTimeoutError::Timeout) => Ok(None),
            Err(RecvTimeoutError::Disconnected) => Err(Stopped),
        }
    }

    pub(crate) fn ignore_for(&self, time: Duration) -> Result<(), Stopped> {
        let deadline = Instant::now() + time;
        while self.receive(deadline)?.is_some() {}
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_replies_displaces_only_its_own_even_if_it_comes_from_a_source() {
        let ((sender, receiver), peers) = (queue(3), [0, 1, 2].map(ValidatorId));
        receiver.expect(&peers[1..]);
        for _ in 0..2 {
            peers.iter().for_each(|&peer| (0..1_000).for_each(|_| sender.offer(peer, ())));
            let soon = || Instant::now() + Duration::from_millis(200);
            let taken = std::iter::from_fn(|| receiver.receive(soon()).ok()?);
            assert!(taken.map(|(from, ())| from.0).eq([0, 1, 1, 1, 2, 2, 2]));
        }
    }
}
