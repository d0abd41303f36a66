//! Live traffic on one connection: frames that must not wait a round trip for a lost packet.
//!
//! Frames that leave together form a *parcel*, which is cut into *shards* that each fit in a
//! packet. A moment later follow a few more shards of `parity`, from which the receiver rebuilds
//! what was lost. Only if that is not enough does it ask for shards again. The two ends exchange
//! reports, from which the `meter` learns the state of the path and the `rate` follows.
//!
//! Nothing here knows of QUIC, sockets or clocks. Datagrams go in and come out.

mod datagram;
mod incoming;
mod meter;
mod outgoing;
mod parity;
mod rate;

use std::time::{Duration, Instant};

use bytes::Bytes;

pub use self::datagram::Malformed;
use self::datagram::{Record, Report, Writer};
use self::incoming::Incoming;
use self::meter::Meter;
use self::outgoing::Outgoing;
pub(crate) use self::parity::prepare_tables;
use self::rate::Rate;
use crate::intake::Intake;
use crate::outbox::{Class, Outbox};
use crate::status::LinkStatus;

/// While packets flow in either direction, a report goes this often.
const REPORT_PERIOD: Duration = Duration::from_millis(100);
/// On an idle link, and during an outage, a report goes this often as a heartbeat.
const HEARTBEAT_PERIOD: Duration = Duration::from_millis(250);
/// After this many packets a report is worth a packet of its own.
const PACKETS_WORTH_A_REPORT: u32 = 32;
/// Urgent frames may run this far ahead of the rate, so that no vote waits behind a batch.
const URGENT_OVERDRAFT: Duration = Duration::from_millis(500);

pub struct Channel {
    outgoing: Outgoing,
    incoming: Incoming,
    meter: Meter,
    rate: Rate,
    last_report: Instant,
}

impl Channel {
    pub fn new(validators: usize, max_frame_bytes: usize, now: Instant) -> Self {
        Self {
            outgoing: Outgoing::default(),
            incoming: Incoming::new(max_frame_bytes),
            meter: Meter::new(now),
            rate: Rate::new(validators, now),
            last_report: now.checked_sub(HEARTBEAT_PERIOD).unwrap_or(now),
        }
    }

    /// Counts a packet of the connection that we sent, whatever it carried.
    pub fn count_sent(&mut self, bytes: usize, now: Instant) {
        self.meter.count_sent(now);
        self.rate.charge(bytes, now);
    }

    /// Counts a packet that arrived. `marked` says that a router marked it for congestion (ECN).
    pub fn count_received(&mut self, bytes: usize, marked: bool) {
        self.meter.count_received(bytes, marked);
    }

    /// When we sent the latest datagram that the peer is known to have received.
    pub fn answered(&self) -> Instant {
        self.meter.answered()
    }

    /// How long traffic that is not urgent must wait for the rate, if at all.
    pub fn wait(&self, now: Instant) -> Option<Duration> {
        self.rate.debt(now)
    }

    /// How many bytes the rate lets go at once.
    pub fn burst_bytes(&self) -> usize {
        self.rate.burst_bytes()
    }

    /// Takes a datagram whose sender has been authenticated.
    pub fn receive(
        &mut self,
        datagram: &[u8],
        arrived: Instant,
        intake: &mut Intake,
        status: &mut LinkStatus,
    ) -> Result<(), Malformed> {
        let (stamp, records) = datagram::parse(datagram)?;
        self.meter.heard(stamp, arrived);
        for record in records {
            intake.charge_record();
            match record? {
                Record::Shard(shard) => self.incoming.take(&shard, intake, status)?,
                Record::Request(request) => self.outgoing.send_again(request, arrived),
                Record::Report(report) => self.take_report(&report, stamp, arrived, intake, status),
            }
        }
        Ok(())
    }

    fn take_report(
        &mut self,
        report: &Report,
        stamp: u32,
        arrived: Instant,
        intake: &mut Intake,
        status: &mut LinkStatus,
    ) {
        self.outgoing.forget_below(report.complete);
        self.incoming.review(report.kept..report.finished, arrived, intake, status);
        if let Some(feedback) = self.meter.read(&report.measures, stamp, arrived) {
            status.packets_lost += u64::from(feedback.lost);
            status.queueing = feedback.queueing;
            if let Some(reason) = self.rate.adjust(&feedback, arrived) {
                status.slowdowns[reason as usize] += 1;
                status.last_slowdown = Some((reason, arrived));
            }
            status.bytes_per_second = self.rate.bytes_per_second();
            status.round_trip = Some(self.meter.round_trip());
            self.incoming.set_round_trip(self.meter.round_trip());
        }
    }

    /// The next datagram of shards, of at most `capacity` bytes, if any may go now. A report takes
    /// the room that the last one leaves.
    pub fn next_datagram(
        &mut self,
        capacity: usize,
        outbox: &mut Outbox,
        now: Instant,
    ) -> Option<Bytes> {
        let debt = self.rate.debt(now);
        let mut datagram = Writer::new(self.meter.stamp(now), capacity);
        let loss = (!self.meter.is_flawless()).then(|| self.rate.random_loss());
        let parcel_bytes = self.rate.parcel_bytes();
        if debt.is_none_or(|debt| debt <= URGENT_OVERDRAFT) {
            self.outgoing.fill(Class::Urgent, &mut datagram, outbox, loss, parcel_bytes, now);
        }
        if debt.is_none() {
            if !datagram.is_empty() {
                outbox.hurry(now);
            }
            self.outgoing.fill(Class::Data, &mut datagram, outbox, loss, parcel_bytes, now);
        }
        if datagram.is_empty() {
            return None;
        }
        let more = self.next_shard(outbox, now).is_some_and(|due| due <= now);
        if !more && now >= self.last_report + REPORT_PERIOD && datagram.fits_report() {
            self.write_report(&mut datagram, now);
        }
        Some(datagram.finish())
    }

    /// A datagram with a report and our requests, if either is due.
    pub fn next_report(&mut self, capacity: usize, now: Instant) -> Option<Bytes> {
        if now < self.report_due() {
            return None;
        }
        let mut datagram = Writer::new(self.meter.stamp(now), capacity);
        self.write_report(&mut datagram, now);
        self.incoming.write_requests(&mut datagram);
        Some(datagram.finish())
    }

    fn write_report(&mut self, datagram: &mut Writer, now: Instant) {
        self.last_report = now;
        let finished = self.outgoing.review(now);
        datagram.report(&Report {
            kept: finished.start,
            finished: finished.end,
            complete: self.incoming.complete(),
            measures: self.meter.write(now),
        });
    }

    pub fn has_just_reported(&self, now: Instant) -> bool {
        self.last_report == now
    }

    pub fn report_due(&self) -> Instant {
        if self.incoming.has_requests() {
            self.last_report
        } else if self.meter.unreported_packets() >= PACKETS_WORTH_A_REPORT {
            self.last_report + REPORT_PERIOD
        } else {
            self.last_report + HEARTBEAT_PERIOD
        }
    }

    /// When [`Self::next_datagram`] will next have something, unless more is queued.
    pub fn next_shard(&self, outbox: &Outbox, now: Instant) -> Option<Instant> {
        let debt = self.rate.debt(now).unwrap_or_default();
        [(Class::Urgent, debt.saturating_sub(URGENT_OVERDRAFT)), (Class::Data, debt)]
            .into_iter()
            .filter_map(|(class, wait)| {
                Some(self.outgoing.due(class, outbox, now)?.max(now + wait))
            })
            .min()
    }

    pub fn has_urgent(&self, outbox: &Outbox, now: Instant) -> bool {
        self.outgoing.due(Class::Urgent, outbox, now).is_some_and(|due| due <= now)
    }

    /// Gives up all parcels, which would be stale by the time that the peer answers again.
    pub fn abandon(&mut self) {
        self.outgoing.abandon();
    }

    /// Parcels' numbers never wrap. A connection that has used them up is replaced.
    pub fn is_exhausted(&self) -> bool {
        self.outgoing.is_exhausted()
    }
}
