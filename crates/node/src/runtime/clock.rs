//! The only place where the validator asks what time it is.

use std::time::{Duration, SystemTime};

use rustix::time::{ClockId, clock_gettime};
use tallyrun_protocol::Timestamp;

pub fn wall() -> Timestamp {
    Timestamp(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64)
}

/// How long this thread has run, which a pause or a busy machine does not add to.
pub fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
