//! The memory that clients make the validator hold: open requests, their bodies, and replies that
//! have not left yet.
//!
//! All addresses draw on one pool, and each may hold as much as it leaves free. That needs no
//! knowledge of how many addresses there are: one alone stops at half of the pool, k greedy ones at
//! a (k+1)-th each, and a client that holds little always finds room. (Switches share their buffers
//! in this way, as *dynamic thresholds*.)
//!
//! Past that share new work is refused. But a refusal takes memory too, and so does the answer to
//! what was accepted earlier. These may take an address to twice what is free. One that gets that far
//! is not taking its replies, and is cut off, which frees all that it holds.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use tallyrun_protocol::api::{Code, Problem};
use tokio::sync::Notify;

use super::problem::retry;

pub(crate) struct Memory {
    capacity: usize,
    held: AtomicUsize,
    /// Signalled whenever somebody is denied memory.
    pub shortage: Notify,
}

/// What one address holds of the pool.
pub(crate) struct Share {
    pool: Arc<Memory>,
    held: AtomicUsize,
}

/// Bytes that are charged to an address until this is dropped.
pub(crate) struct Held {
    share: Arc<Share>,
    bytes: usize,
}

/// The address holds too much even to be answered.
#[derive(Debug, thiserror::Error)]
#[error("the client does not take its replies")]
pub(crate) struct Overdrawn;

impl Memory {
    pub(crate) fn new(capacity: usize) -> Arc<Self> {
        Arc::new(Self { capacity, held: 0.into(), shortage: Notify::new() })
    }

    pub(crate) fn share(self: &Arc<Self>) -> Arc<Share> {
        Arc::new(Share { pool: self.clone(), held: 0.into() })
    }
}

impl Share {
    /// For new work.
    pub(crate) fn hold(self: &Arc<Self>, bytes: usize) -> Result<Held, Problem> {
        let mut held = Held { share: self.clone(), bytes: 0 };
        held.grow(bytes).map(|()| held)
    }

    /// For a request that has already arrived, or a reply that must be given.
    pub(crate) fn overdraw(self: &Arc<Self>, bytes: usize) -> Result<Held, Overdrawn> {
        let mut held = Held { share: self.clone(), bytes: 0 };
        if held.take(bytes, 2) { Ok(held) } else { Err(Overdrawn) }
    }

    /// It comes to this when others take their own shares after it has taken its.
    pub(crate) fn is_overdrawn(&self) -> bool {
        !self.fits(0, 2)
    }

    fn fits(&self, bytes: usize, times_free: usize) -> bool {
        let free = self.pool.capacity.saturating_sub(self.pool.held.load(Relaxed) + bytes);
        self.held.load(Relaxed) + bytes <= times_free * free
    }
}

impl Held {
    pub(crate) fn grow(&mut self, bytes: usize) -> Result<(), Problem> {
        if self.take(bytes, 1) {
            return Ok(());
        }
        let reason = "this address's open requests and untaken replies fill its share of memory";
        Err(retry(Code::RateLimited, reason, 250))
    }

    fn take(&mut self, bytes: usize, times_free: usize) -> bool {
        if !self.share.fits(bytes, times_free) {
            self.share.pool.shortage.notify_one();
            return false;
        }
        self.bytes += bytes;
        self.share.held.fetch_add(bytes, Relaxed);
        self.share.pool.held.fetch_add(bytes, Relaxed);
        true
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.share.held.fetch_sub(self.bytes, Relaxed);
        self.share.pool.held.fetch_sub(self.bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn greedy_addresses_leave_room_and_the_first_of_them_must_give_way() {
        let memory = Memory::new(1_200);
        let [first, second, third, modest] = [(); 4].map(|()| memory.share());
        let fill = |share: &Arc<Share>| Vec::from_iter((0..).map_while(|_| share.hold(10).ok()));
        let (firsts, seconds) = (fill(&first), fill(&second));
        assert_eq!((firsts.len(), seconds.len()), (60, 30));
        assert!(second.overdraw(10).is_ok() && second.overdraw(200).is_err());
        let _thirds = fill(&third);
        assert!(modest.hold(10).is_ok());
        assert!(first.is_overdrawn() && !second.is_overdrawn());
        drop(firsts);
        assert!(second.hold(10).is_ok());
    }
}
