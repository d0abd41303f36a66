//! Where simulated time begins.

use tallyrun_protocol::Timestamp;

/// The wall clock when a run begins.
pub(crate) const START: Timestamp = Timestamp(1_800_000_000_000);
