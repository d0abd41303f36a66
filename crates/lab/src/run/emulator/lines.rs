//! What all shards know of each machine's line: the bytes that it has carried, and the queue of its downlink.

use std::{
    mem,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

use super::{
    host::{Host, Role},
    paths::Packets,
};
use crate::run::traffic::Carried;

/// By machine.
pub(crate) struct Lines(Vec<Mutex<Line>>);

struct Line {
    carried: Carried,
    /// When the downlink will have delivered all that it has queued.
    downlink_free: Instant,
}

impl Lines {
    pub(crate) fn new(machines: usize, now: Instant) -> Self {
        let line = |_| Mutex::new(Line { carried: Carried::default(), downlink_free: now });
        Self((0..machines).map(line).collect())
    }

    pub(crate) fn count_sent(&self, (from, to): (Host, Host), bytes: usize) {
        let carried = &mut self.0[from.machine.index()].lock().carried;
        let count = match (from.role, to.role) {
            (Role::Validator, Role::Validator) => &mut carried.to_peers,
            (Role::Validator, _) => &mut carried.to_members,
            (Role::Dominant, _) => &mut carried.from_dominant,
            (Role::Members, _) => &mut carried.from_others,
            (Role::Rival | Role::Sink, _) => return,
        };
        *count += bytes as u64;
    }

    /// When the last bit of a packet that reaches the downlink now has passed it, if the queue has room.
    pub(crate) fn receive(
        &self,
        packets: &Packets,
        to: Host,
        bytes: usize,
        now: Instant,
    ) -> Option<Instant> {
        if !packets.is_behind_line(to) {
            return Some(now);
        }
        let line = &mut *self.0[to.machine.index()].lock();
        let mut passed = now;
        if let Some(mbit) = packets.downlink_mbit {
            let wait = line.downlink_free.saturating_duration_since(now);
            if wait.as_secs_f64() * 1e3 > packets.queue_ms {
                return None;
            }
            passed += wait + Duration::from_secs_f64(8.0 * bytes as f64 / (1e6 * mbit));
            line.downlink_free = passed;
        }
        line.carried.received += bytes as u64;
        Some(passed)
    }

    /// By machine, since the last call.
    pub(crate) fn take_carried(&self) -> Vec<Carried> {
        self.0.iter().map(|line| mem::take(&mut line.lock().carried)).collect()
    }
}

#[cfg(test)]
mod tests {
    use tallyrun_protocol::ValidatorId;

    use super::*;

    #[test]
    fn a_downlink_carries_its_rate_and_drops_what_its_queue_cannot_hold() {
        let (start, to) = (Instant::now(), Host::validator(ValidatorId(1)));
        let passed = |downlink_mbit| {
            let (lines, packets) =
                (Lines::new(2, start), Packets { downlink_mbit, ..Packets::default() });
            // At 12 Mbit/s one packet a millisecond fits, and two are offered, for a second.
            let times = (0..2_000).map(|nth| start + Duration::from_micros(500) * nth);
            let count = times.filter_map(|now| lines.receive(&packets, to, 1_500, now)).count();
            assert_eq!(lines.take_carried()[1].received, 1_500 * count as u64);
            count
        };
        assert!((1_049..=1_052).contains(&passed(Some(12.0))));
        assert_eq!(passed(None), 2_000);
    }
}
