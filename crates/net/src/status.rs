//! The state of the link to one peer, and its counters since the start.

use std::time::{Duration, Instant};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkStatus {
    pub connected: bool,
    /// When bytes last came from the peer.
    pub last_heard: Option<Instant>,
    /// The smoothed round trip, injected delay included. It is `None` until the first connection,
    /// and keeps its last value while the link is down.
    pub round_trip: Option<Duration>,
    /// Connections established. More than one means that the link was lost.
    pub connections: u64,
    pub frames_sent: u64,
    pub frames_received: u64,
    /// Frames given up unsent: stale, evicted from a full queue, or cut off by a lost connection.
    pub frames_dropped: u64,
    /// Bytes on the socket, TLS included.
    pub bytes_sent: u64,
    pub bytes_received: u64,
    /// Writes to the socket. Fewer than `frames_sent` means that frames shared them.
    pub writes: u64,
    /// Times that the peer spent its receive budget.
    pub throttled: u64,
    /// Bytes waiting to be sent, with a fixed overhead for each frame.
    pub queued_bytes: u64,
}
