//! The time of a run: microseconds since its load began.

use std::time::{Duration, SystemTime};

use tallyrun_protocol::Timestamp;
use tokio::time::{Instant, sleep_until};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock(Instant, Timestamp);

impl Clock {
    pub(crate) fn starting_now() -> Self {
        Self(Instant::now(), timestamp(SystemTime::now()))
    }

    /// The start may be past, even before this machine booted.
    pub(crate) fn starting_at(start: SystemTime) -> Self {
        let now = Instant::now();
        let instant = match start.elapsed() {
            Ok(since) => now.checked_sub(since).unwrap_or(now),
            Err(ahead) => now + ahead.duration(),
        };
        Self(instant, timestamp(start))
    }

    pub(crate) fn start(self) -> Timestamp {
        self.1
    }

    /// Zero until the start.
    pub(crate) fn now_us(self) -> u64 {
        self.0.elapsed().as_micros() as u64
    }

    pub(crate) async fn reach(self, at_us: u64) {
        let at = self.0 + Duration::from_micros(at_us);
        if at > Instant::now() {
            sleep_until(at).await;
        }
    }
}

pub(crate) fn timestamp(time: SystemTime) -> Timestamp {
    Timestamp(time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64)
}
