//! What the scheduler synchronises with. Its tests put a model checker's in their place.

pub(crate) use std::sync::atomic::AtomicBool;
pub(crate) use std::sync::{Mutex, RwLock};
pub(crate) use std::thread;
use std::time::{Duration, Instant};

/// About the longest gap between two steps of one block. Between blocks, threads sleep.
const LINGER: Duration = Duration::from_micros(500);

/// Stays awake for a moment, unless or until `is_ready`, because a wake-up costs more than that.
/// Any other thread that wants the core gets it.
pub(crate) fn linger(is_ready: impl Fn() -> bool) {
    let start = Instant::now();
    while !is_ready() && start.elapsed() < LINGER {
        thread::yield_now();
    }
}
