//! The state of the link to one peer, and its counters since the start.

use std::time::{Duration, Instant};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkStatus {
    /// Whether the two sides have lately heard each other.
    pub connected: bool,
    /// Why they have not, once that has lasted long enough to mean something.
    pub trouble: Option<Trouble>,
    /// When the system, or a router on the way, last said that a packet to the peer was too long. Short
    /// packets can keep such a link up. Anybody can pose as a router, so this is only for the operator.
    pub last_too_long: Option<Instant>,
    /// When a datagram last came from the peer.
    pub last_heard: Option<Instant>,
    /// The smoothed round trip, injected delay included. It is `None` until the first connection,
    /// and keeps its last value while the link is down.
    pub round_trip: Option<Duration>,
    /// How much longer than the quickest our packets to the peer lately took.
    pub queueing: Duration,
    /// The rate at which the link may send while all others do too.
    pub bytes_per_second: u64,
    /// Times that the rate was lowered, for each of [`Slowdown::ALL`], and the last of them.
    pub slowdowns: [u64; 2],
    pub last_slowdown: Option<(Slowdown, Instant)>,
    /// Times that the link came up. More than one means that it was lost.
    pub connections: u64,
    pub frames_sent: u64,
    pub frames_received: u64,
    /// Frames given up unsent: stale, or evicted from a full queue.
    pub frames_dropped: u64,
    /// UDP payloads, with parity and encryption.
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub packets_sent: u64,
    pub packets_received: u64,
    /// Those of our packets that the peer reports it never got.
    pub packets_lost: u64,
    /// The peer's parcels of frames that lost a packet, and were rebuilt from parity without a wait.
    /// A small parcel is sent twice instead, and it cannot be told which copy came.
    pub repaired_by_parity: u64,
    /// Our parcels of which it was sent shards again, which took a round trip.
    pub repaired_by_request: u64,
    /// The peer's parcels that never arrived.
    pub unrepaired: u64,
    /// How much of the thread's time it has taken, and how often it has had to wait for that.
    pub usage: crate::Usage,
    /// Bytes waiting to be sent, with a fixed overhead for each frame.
    pub queued_bytes: u64,
    /// How long a new prompt frame would wait to be sent.
    pub wait: Duration,
}

impl LinkStatus {
    /// Advice to the operator, if the path has lately not taken a packet for its length.
    pub fn path_trouble(&self) -> Option<&'static str> {
        let is_recent = self.last_too_long?.elapsed() < Duration::from_secs(30);
        is_recent.then_some("packets are too long for the path, which must carry 1,280 bytes (MTU)")
    }
}

/// How well a validator's links keep up with what it sends to everybody. It is what they have in
/// common, so faulty peers can neither hide a backlog nor feign one.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backlog {
    /// How long a frame that is not urgent would now wait before it had left.
    pub wait: Duration,
    /// Zero while too few links have been measured.
    pub bytes_per_second: u64,
    /// Whether the line has just been slowed, and has not been seen clear since.
    pub is_slowed: bool,
    /// Whether a burst has been leaving for some time, on a line that has not been seen to carry as much.
    pub is_bursting: bool,
    /// Whether as many validators are unreachable as may be faulty, or more, and at least one.
    pub is_quorum_bare: bool,
}

/// The link with the least `harm` but for `faulty` others. Faulty peers can report that all is well,
/// but they are too few to be chosen. They can also be as slow as they like, but with all links up
/// that counts only if as many honest ones are slow too.
pub(crate) fn common<T: Copy>(links: &[T], faulty: usize, harm: impl Fn(&T) -> f64) -> Option<T> {
    let mut links = links.to_vec();
    let by_harm = |one: &T, other: &T| harm(one).total_cmp(&harm(other));
    (faulty < links.len()).then(|| *links.select_nth_unstable_by(faulty, by_harm).1)
}

/// Why a link, or the line, lowered its rate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Slowdown {
    /// Its packets kept waiting in a queue.
    Queue,
    /// Many of them were lost, and not in a single burst.
    Loss,
}

impl Slowdown {
    pub const ALL: [Self; 2] = [Self::Queue, Self::Loss];

    pub fn name(self) -> &'static str {
        match self {
            Self::Queue => "queue",
            Self::Loss => "loss",
        }
    }
}

/// Why a link is down. It displays as advice to the operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Trouble {
    #[error(
        "nothing comes from it; if it is running, check that firewalls on both sides let UDP \
         through on the peer ports, and that the path carries packets of 1,280 bytes (MTU)"
    )]
    Silent,
    #[error(
        "we hear it but it does not hear us; check that no firewall drops our UDP packets to it"
    )]
    OneWay,
    #[error("it refuses our handshakes; compare the genesis files, versions and addresses")]
    Refused,
    #[error(
        "it has done what no honest validator does, and is cut off for a while; tell its operator"
    )]
    CutOff,
}
