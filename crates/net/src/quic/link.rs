//! One established connection: what it sends in its turn, and whether it is up.

use std::time::{Duration, Instant};

use bytes::Bytes;
use quinn_proto::{Connection, ConnectionError, ConnectionHandle, Event};
use tallyrun_protocol::ValidatorId;

use super::bulk::{BulkReader, BulkWriter};
use super::packets::{Packets, Route};
use crate::exchange::Peer;
use crate::intake::Intake;
use crate::live::{Channel, Malformed};
use crate::outbox::Outbox;
use crate::status::{LinkStatus, Trouble};

/// A link is down when the peer has confirmed nothing that we sent in this time. It then sends only
/// heartbeats, and is up again as soon as one is answered.
pub(super) const SILENCE: Duration = Duration::from_secs(3);
/// Only after this long is the connection given up, so that most outages end without a handshake.
const ABANDON_AFTER: Duration = Duration::from_secs(30);
const _: () = assert!(SILENCE.as_millis() < ABANDON_AFTER.as_millis());
/// The most packets for one peer before the others have their turn.
const TURN_PACKETS: usize = 44;
/// A turn with urgent frames ends sooner, so that the batches that ride with a vote do not fill the
/// uplink ahead of the same vote to other peers.
const URGENT_TURN_PACKETS: usize = 4;
/// No path that carries QUIC has less room for a datagram, so a peer that allows less is faulty.
const LEAST_DATAGRAM_BYTES: usize = 1100;

/// Nearly every path carries this much, also through a tunnel.
const USUAL_PACKET_BYTES: u16 = 1300;
const SHORT_FOR_LONG: Duration = Duration::from_secs(60);

/// Why a connection ended.
#[derive(Debug, thiserror::Error)]
pub(super) enum End {
    #[error(transparent)]
    Quic(#[from] ConnectionError),
    #[error("it sent {0}")]
    Malformed(#[from] Malformed),
    #[error("it takes no datagrams of a useful size")]
    NoDatagrams,
    #[error("it has been down for too long")]
    Abandoned,
    #[error("the connection has used up its numbers")]
    Exhausted,
    #[error("the peer has made a newer connection")]
    Replaced,
    #[error("the peer's name has a new address")]
    Moved,
    #[error("the key at one of its ends has been replaced or expelled")]
    KeyRetired,
    #[error("this validator is stopping")]
    Stopping,
}

pub(super) struct Link {
    pub peer: ValidatorId,
    pub handle: ConnectionHandle,
    pub quic: Connection,
    pub route: Route,
    live: Channel,
    bulk_out: BulkWriter,
    bulk_in: BulkReader,
    /// When its packets were last of the usual length, unless the operator has been told since.
    short_since: Option<Instant>,
}

impl Link {
    pub(crate) fn new(
        (peer, handle, quic): (ValidatorId, ConnectionHandle, Connection),
        validators: usize,
        max_frame_bytes: usize,
        now: Instant,
    ) -> Self {
        Self {
            route: Route { remote: quic.remote_address(), local: quic.local_ip() },
            live: Channel::new(validators, max_frame_bytes, now),
            bulk_out: BulkWriter::default(),
            bulk_in: BulkReader::new(max_frame_bytes),
            short_since: Some(now),
            peer,
            handle,
            quic,
        }
    }

    pub(crate) fn count_received(&mut self, bytes: usize, marked: bool, status: &mut LinkStatus) {
        self.live.count_received(bytes, marked);
        status.packets_received += 1;
        status.bytes_received += bytes as u64;
    }

    /// Takes what QUIC has found in the packets that it was given.
    pub(crate) fn receive(
        &mut self,
        arrived: Instant,
        intake: &mut Intake,
        status: &mut LinkStatus,
    ) -> Result<(), End> {
        let before = status.last_slowdown;
        while let Some(datagram) = self.quic.datagrams().recv() {
            status.last_heard = Some(arrived);
            self.live.receive(&datagram, arrived, intake, status)?;
        }
        if let Some((reason, _)) = status.last_slowdown.filter(|last| Some(*last) != before) {
            let (peer, reason, rate) = (self.peer.0, reason.name(), status.bytes_per_second);
            tracing::debug!(peer, reason, rate, queueing = ?status.queueing, "link slowed down");
        }
        while let Some(event) = self.quic.poll() {
            match event {
                Event::Stream(_) => self.bulk_in.read(&mut self.quic, intake)?,
                Event::ConnectionLost { reason } => return Err(reason.into()),
                _ => {}
            }
        }
        Ok(())
    }

    /// Takes a turn to send, and returns when it needs the next.
    pub(crate) fn transmit(
        &mut self,
        peer: &mut Peer,
        packets: &mut Packets,
        now: Instant,
    ) -> Result<Instant, End> {
        self.judge(peer, now)?;
        let capacity = self.quic.datagrams().max_size().filter(|it| *it >= LEAST_DATAGRAM_BYTES);
        let capacity = capacity.ok_or(End::NoDatagrams)?;
        let Peer { outbox, status, .. } = peer;
        let up = status.connected;
        outbox.drop_stale(up, now);

        let urgent = self.live.has_urgent(outbox, now);
        while up
            && packets.len() < TURN_PACKETS
            && (packets.len() < URGENT_TURN_PACKETS || !urgent || self.live.has_urgent(outbox, now))
            && let Some(datagram) = self.live.next_datagram(capacity, outbox, now)
        {
            self.send(datagram, packets, status, now);
        }
        if let Some(report) = self.live.next_report(capacity, now) {
            self.send(report, packets, status, now);
        }
        // QUIC's timers are served only here. The report has just carried the acknowledgements and
        // probed the path, which they would otherwise spend packets of their own on.
        if self.live.has_just_reported(now) {
            self.quic.handle_timeout(now);
            self.note_packet_size(status, now);
        }
        let report = self.live.report_due();
        if !up {
            return Ok(report);
        }
        let shard = self.live.next_shard(outbox, now);
        let next = shard.map_or(report, |shard| shard.min(report));
        if next <= now {
            return Ok(now);
        }

        // What is left of the rate goes to what QUIC has to send by itself, and to bulk frames.
        while packets.len() < TURN_PACKETS {
            if let Some(wait) = self.live.wait(now) {
                return Ok(next.min(now + wait.max(Duration::from_millis(2))));
            }
            if !self.poll(packets, status, now) {
                let limit = self.live.burst_bytes().min(TURN_PACKETS * capacity);
                if !(self.bulk_out.has_more(outbox)
                    && self.bulk_out.write(&mut self.quic, outbox, limit))
                {
                    return Ok(next);
                }
            }
        }
        Ok(now)
    }

    /// Sends a datagram before QUIC is given the next, or it might pack shards that protect each
    /// other into one packet.
    fn send(
        &mut self,
        datagram: Bytes,
        packets: &mut Packets,
        status: &mut LinkStatus,
        now: Instant,
    ) {
        let empty = self.quic.datagrams().send_buffer_space();
        // It fits, since its capacity was asked for in this turn.
        self.quic.datagrams().send(datagram, true).ok();
        while self.quic.datagrams().send_buffer_space() < empty && self.poll(packets, status, now) {
        }
    }

    /// Has QUIC make a packet, and returns whether it had anything to send.
    fn poll(&mut self, packets: &mut Packets, status: &mut LinkStatus, now: Instant) -> bool {
        let Some(bytes) = packets.add(|buffer| self.quic.poll_transmit(now, 1, buffer)) else {
            return false;
        };
        self.live.count_sent(bytes, now);
        status.packets_sent += 1;
        status.bytes_sent += bytes as u64;
        true
    }

    /// Decides whether the link is up.
    fn judge(&mut self, peer: &mut Peer, now: Instant) -> Result<(), End> {
        let unanswered = now.saturating_duration_since(self.live.answered());
        if unanswered >= ABANDON_AFTER {
            return Err(End::Abandoned);
        } else if self.live.is_exhausted() {
            return Err(End::Exhausted);
        }
        let status = &mut peer.status;
        if unanswered < SILENCE {
            if !status.connected {
                self.come_up(status, &mut peer.outbox, now);
            }
            return Ok(());
        }
        // Once a peer is silent its last heartbeat is about as old as its last answer.
        let heard = status.last_heard.is_some_and(|heard| now < heard + SILENCE / 3);
        let trouble = if heard { Trouble::OneWay } else { Trouble::Silent };
        status.trouble = Some(trouble);
        if std::mem::replace(&mut status.connected, false) {
            tracing::info!(peer = self.peer.0, reason = %trouble, "link down");
            self.live.abandon();
        }
        Ok(())
    }

    pub(crate) fn come_up(&self, status: &mut LinkStatus, outbox: &mut Outbox, now: Instant) {
        status.connected = true;
        status.connections += 1;
        outbox.drop_stale(false, now);
        match status.trouble.take() {
            Some(_) => tracing::info!(peer = self.peer.0, "link up"),
            None => tracing::debug!(peer = self.peer.0, "link up"),
        }
    }

    /// QUIC falls back to short packets whenever many long ones are lost, which congestion can cause
    /// too. It is the path's fault only if they stay short after QUIC has searched again.
    fn note_packet_size(&mut self, status: &mut LinkStatus, now: Instant) {
        let bytes = self.quic.current_mtu();
        status.packet_bytes = bytes;
        if bytes >= USUAL_PACKET_BYTES {
            self.short_since = Some(now);
        } else if self.short_since.take_if(|since| now >= *since + SHORT_FOR_LONG).is_some() {
            tracing::warn!(
                peer = self.peer.0,
                bytes,
                "longer packets than this do not reach the peer, so the link needs more of them; \
                 check the MTU of the path"
            );
        }
    }
}
