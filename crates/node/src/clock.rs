//! The only place where the validator asks what time it is.

use std::time::SystemTime;

use tallyrun_protocol::Timestamp;

pub fn wall() -> Timestamp {
    Timestamp(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64)
}
