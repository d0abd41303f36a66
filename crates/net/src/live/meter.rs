//! Measures the path: its round trip, and in our direction its queue, its losses and what it
//! delivers.
//!
//! QUIC's acknowledgements are too rare here to time, and a round trip would mix the queues of both
//! directions. So every datagram bears its sender's clock, and the receiver reports the least
//! difference from its own. The clocks need not agree: the queue is how far that difference lies
//! above the least that it has recently been.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::datagram::Measures;

/// The least transit is that of the last one or two such periods. That forgets a route that has
/// changed, and clocks drift apart by only a few milliseconds in it.
const BASE_PERIOD: Duration = Duration::from_secs(30);
/// A path with a shorter round trip stays within one building.
const LOCAL_ROUND_TRIP: Duration = Duration::from_millis(3);
/// Stands for `held` in a report whose sender has received no datagram since its last.
const NOTHING_HEARD: u32 = u32::MAX;

/// What a report says about our packets since the one before.
#[derive(Clone, Copy, Debug)]
pub(super) struct Feedback {
    /// When the last of these packets was sent.
    pub sent: Instant,
    /// The time in which they arrived.
    pub span: Duration,
    pub bytes: u32,
    pub received: u32,
    pub lost: u32,
    pub marked: u32,
    /// The least that any of them waited in queues.
    pub queueing: Duration,
}

pub(super) struct Meter {
    began: Instant,
    /// Our next report, as far as it is counted.
    ours: Measures,
    /// Packets sent and received since our last report.
    unreported: u32,
    /// The latest stamp since our last report, and when it arrived.
    heard: Option<(u32, Instant)>,
    /// The last report that we read, and its stamp.
    theirs: Option<(Measures, u32)>,
    /// The stamps that the peer has yet to echo, each with how many packets we had sent before it.
    unechoed: VecDeque<(u32, u32)>,
    /// The most that were ever missing. A packet that was only overtaken lowers the count again.
    most_missing: u32,
    /// The least transit in this period and the one before.
    base: [u32; 2],
    base_since: Instant,
    round_trip: Duration,
    answered: Instant,
    /// Whether any round trip has been under [`LOCAL_ROUND_TRIP`], and any packet lost.
    local: bool,
    lossy: bool,
}

/// How far one wrapping number is ahead of another.
fn ahead(this: u32, other: u32) -> i32 {
    this.wrapping_sub(other) as i32
}

fn least(this: u32, other: u32) -> u32 {
    if ahead(this, other) < 0 { this } else { other }
}

fn micros(count: i32) -> Duration {
    Duration::from_micros(count.max(0) as u64)
}

impl Meter {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            began: now,
            ours: Measures::default(),
            unreported: 0,
            heard: None,
            theirs: None,
            unechoed: VecDeque::new(),
            most_missing: 0,
            base: [0; 2],
            base_since: now,
            round_trip: Duration::ZERO,
            answered: now,
            local: false,
            lossy: false,
        }
    }

    pub(crate) fn stamp(&self, now: Instant) -> u32 {
        now.saturating_duration_since(self.began).as_micros() as u32
    }

    pub(crate) fn round_trip(&self) -> Duration {
        self.round_trip
    }

    /// Whether the path is local and has never lost a packet. A long one is expected to lose some.
    pub(crate) fn is_flawless(&self) -> bool {
        self.local && !self.lossy
    }

    pub(crate) fn answered(&self) -> Instant {
        self.answered
    }

    pub(crate) fn unreported_packets(&self) -> u32 {
        self.unreported
    }

    pub(crate) fn count_sent(&mut self, now: Instant) {
        let stamp = self.stamp(now);
        if self.unechoed.back().is_none_or(|(last, _)| *last != stamp) {
            self.unechoed.push_back((stamp, self.ours.sent));
        }
        self.ours.sent = self.ours.sent.wrapping_add(1);
        self.unreported += 1;
    }

    pub(crate) fn count_received(&mut self, bytes: usize, marked: bool) {
        self.ours.received = self.ours.received.wrapping_add(1);
        self.ours.marked = self.ours.marked.wrapping_add(marked.into());
        self.ours.bytes = self.ours.bytes.wrapping_add(bytes as u32);
        self.unreported += 1;
    }

    pub(crate) fn heard(&mut self, stamp: u32, arrived: Instant) {
        let transit = self.stamp(arrived).wrapping_sub(stamp);
        let first = self.heard.replace((stamp, arrived)).is_none();
        self.ours.transit = if first { transit } else { least(transit, self.ours.transit) };
    }

    pub(crate) fn write(&mut self, now: Instant) -> Measures {
        self.unreported = 0;
        (self.ours.echo, self.ours.held) = self.heard.take().map_or((0, NOTHING_HEARD), |heard| {
            (heard.0, now.saturating_duration_since(heard.1).as_micros() as u32)
        });
        self.ours.clone()
    }

    /// Reads the peer's report. One that was overtaken, or tells of no new datagram, says nothing.
    pub(crate) fn read(
        &mut self,
        report: &Measures,
        stamp: u32,
        arrived: Instant,
    ) -> Option<Feedback> {
        if self.theirs.as_ref().is_some_and(|(_, last)| ahead(stamp, *last) <= 0) {
            return None;
        }
        self.ours.missing = report.sent.wrapping_add(1).wrapping_sub(self.ours.received);
        if report.held == NOTHING_HEARD {
            return None;
        }
        let age = micros(ahead(self.stamp(arrived), report.echo));
        let sent = arrived.checked_sub(age)?;
        self.answered = self.answered.max(sent);
        let round_trip = age.saturating_sub(Duration::from_micros(report.held.into()));

        let missing = self.missing(report);
        let (last, last_stamp) =
            self.theirs.replace((report.clone(), stamp)).unwrap_or_else(|| {
                (self.round_trip, self.base) = (round_trip, [report.transit; 2]);
                self.most_missing = missing;
                (report.clone(), stamp)
            });
        self.round_trip = (7 * self.round_trip + round_trip) / 8;
        let lost = ahead(missing, self.most_missing).max(0) as u32;
        self.most_missing = self.most_missing.wrapping_add(lost);
        self.local |= round_trip < LOCAL_ROUND_TRIP;
        self.lossy |= lost > 0;
        Some(Feedback {
            sent,
            span: micros(ahead(stamp, last_stamp)),
            bytes: report.bytes.wrapping_sub(last.bytes),
            received: report.received.wrapping_sub(last.received),
            marked: report.marked.wrapping_sub(last.marked),
            lost,
            queueing: self.queueing(report.transit, arrived),
        })
    }

    /// The peer counts what is missing only when a report of ours arrives, and a full queue may drop
    /// every one of those. But all that we sent before the stamp that it echoes should have arrived.
    fn missing(&mut self, report: &Measures) -> u32 {
        while self.unechoed.pop_front_if(|(stamp, _)| ahead(*stamp, report.echo) < 0).is_some() {}
        let echoed = self.unechoed.front().filter(|(stamp, _)| *stamp == report.echo);
        let by_echo =
            echoed.map(|(_, before)| before.wrapping_add(1).wrapping_sub(report.received));
        by_echo.filter(|&count| ahead(count, report.missing) > 0).unwrap_or(report.missing)
    }

    fn queueing(&mut self, transit: u32, now: Instant) -> Duration {
        if now >= self.base_since + BASE_PERIOD {
            (self.base, self.base_since) = ([transit, self.base[0]], now);
        }
        self.base[0] = least(self.base[0], transit);
        micros(ahead(transit, least(self.base[0], self.base[1])))
    }
}
