//! The system's clocks, beyond what [`std::time::Instant`] offers.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, SystemTime},
};

use rustix::time::{ClockId, clock_gettime};
use tallyrun_protocol::Timestamp;

static AHEAD_MS: AtomicU64 = AtomicU64::new(0);

pub(crate) fn wall() -> Timestamp {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Timestamp(now.as_millis() as u64) + AHEAD_MS.load(Relaxed)
}

/// Makes this process's wall clock fast, for a test harness that may not set the machine's. The
/// product never calls it.
pub fn set_clock_ahead(ms: u64) {
    AHEAD_MS.store(ms, Relaxed);
}

/// Never jumps, and unlike an `Instant` goes on while the machine sleeps. The wall clock does too, and
/// waking must not look like a jump of it.
pub(crate) fn uptime() -> Duration {
    #[cfg(target_os = "linux")]
    let clock = ClockId::Boottime;
    #[cfg(not(target_os = "linux"))]
    let clock = ClockId::Monotonic;
    clock_gettime(clock).try_into().unwrap_or_default()
}

/// How long this thread has run, which a pause or a busy machine does not add to.
pub(crate) fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// By that clock, so that nobody is charged for the time that other programs take.
pub(crate) fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let before = thread_cpu();
    (work(), thread_cpu().saturating_sub(before))
}
