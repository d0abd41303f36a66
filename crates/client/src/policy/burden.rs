//! How fast one client's bytes should come to a validator that leads them.
//!
//! A lead sends each byte to every other validator, so a heavy member would fill its home's uplink while the
//! others stood idle, and the home's small members would wait behind it. A refusal would come too late for
//! that, since a validator learns that its line is full only after it has lost packets. So the client reckons
//! the queue that it causes on a line that carries half as much again as the mean lane, which every validator
//! needs anyway. The rest goes elsewhere.
//!
//! That costs the envelopes a round trip, for nothing if lines have room. So a lead gets what a modest line
//! carries, whatever the chain's rate, until there is a sign of strain.

use super::pace::Pace;

/// The bytes a second that a modest line can spare for one member.
const MODEST_UPLINK: u64 = 4_000_000;
/// A larger network needs better lines, so each peer gets this at least: about 12,000 transactions a second.
const MODEST_RATE: u64 = 250_000;
/// So little is never worth spreading.
const LEAST_RATE: u64 = 64_000;
/// About what TCP sends in its first round trip.
pub(super) const FIRST_FLIGHT_BYTES: u64 = 16 << 10;
/// A lead has room while that queue is shorter than this.
const QUEUE_US: u64 = 250_000;
/// For a sender whose envelopes must all go to one lead. Each is on its way for about a second, so this, shared
/// among all receivers, keeps it to about a fifth of a lead's uplink, if that has 1 Gbit/s.
pub const UPLINK_BYTES: u64 = 25_000_000;

/// The bytes a second that one client gives one lead.
pub(super) fn rate(pace: &Pace, validators: u64, now: u64) -> u64 {
    let modest = MODEST_RATE.max(MODEST_UPLINK / validators);
    let least = if pace.is_strained(now) { LEAST_RATE } else { modest };
    least.max(pace.per_second() / validators * 3 / 2)
}

#[derive(Default)]
pub(super) struct Burden {
    /// Of the envelopes that it leads now.
    bytes: u64,
    /// When it should have passed on all that it was given.
    free_us: u64,
    second: u64,
    /// The bytes that had their results in that second, and in the one before.
    delivered: [u64; 2],
}

impl Burden {
    /// What is least for the best lead of a burst.
    pub(super) fn weight(&self, now: u64) -> (u64, u64) {
        (self.queue_us(now), self.bytes)
    }

    pub(super) fn has_room(&self, now: u64) -> bool {
        self.queue_us(now) < QUEUE_US
    }

    /// How many round trips a ping may wait behind these bytes, while the connection gathers speed.
    pub(super) fn upload_round_trips(&self, now: u64) -> u64 {
        (1 + self.bytes / (FIRST_FLIGHT_BYTES + 2 * self.shown_rate(now))).ilog2().into()
    }

    pub(super) fn add(&mut self, bytes: u64, rate: u64, now: u64) {
        self.free_us = self.free_us.max(1_000 * now) + bytes * 1_000_000 / rate;
        self.bytes += bytes;
    }

    pub(super) fn remove(&mut self, bytes: u64) {
        self.bytes -= bytes;
        if self.bytes == 0 {
            self.free_us = 0;
        }
    }

    pub(super) fn delivered(&mut self, bytes: u64, now: u64) {
        self.delivered = self.delivered_until(now);
        self.delivered[0] += bytes;
        self.second = now / 1_000;
    }

    fn shown_rate(&self, now: u64) -> u64 {
        let [latest, earlier] = self.delivered_until(now);
        latest.max(earlier)
    }

    fn queue_us(&self, now: u64) -> u64 {
        self.free_us.saturating_sub(1_000 * now)
    }

    fn delivered_until(&self, now: u64) -> [u64; 2] {
        match (now / 1_000).saturating_sub(self.second) {
            0 => self.delivered,
            1 => [0, self.delivered[0]],
            _ => [0, 0],
        }
    }
}
