//! All of a validator's connections: which one a packet belongs to, and when they begin and end.

use std::net::SocketAddr;
use std::time::Instant;

use bytes::Bytes;
use quinn_proto::{
    Connection, ConnectionHandle, DatagramEvent, EcnCodepoint, EndpointEvent, VarInt,
};
use tallyrun_protocol::{SecretKey, ValidatorId};

use super::greeting;
use super::handshakes::{Handshakes, Outcome};
use super::link::{End, Link, SILENCE};
use super::packets::{Arrival, Letter, Packets, Route};
use crate::config::Config;
use crate::exchange::{Exchange, Peer};
use crate::intake::Intake;
use crate::status::Trouble;

struct Contact {
    link: Option<Box<Link>>,
    /// Where to dial it, as last looked up. Empty for a peer that dials us.
    addresses: Vec<SocketAddr>,
    /// When it was last left without a connection.
    lost: Instant,
}

pub(crate) struct Endpoint {
    me: ValidatorId,
    max_frame_bytes: usize,
    quic: quinn_proto::Endpoint,
    handshakes: Handshakes,
    contacts: Vec<Contact>,
    /// The peer of each established connection, by its handle.
    owners: Vec<Option<ValidatorId>>,
}

impl Endpoint {
    /// `seed` decides QUIC's own random choices, none of which is a key.
    pub(crate) fn new(
        config: &Config,
        me: ValidatorId,
        key: &SecretKey,
        seed: [u8; 32],
        now: Instant,
    ) -> Self {
        let (handshakes, quic) = Handshakes::new(config, me, key, seed, now);
        let contact = |_| Contact { link: None, addresses: Vec::new(), lost: now };
        let contacts = config.validators.iter().map(contact).collect();
        let max_frame_bytes = config.max_frame_bytes;
        Self { me, max_frame_bytes, quic, handshakes, contacts, owners: Vec::new() }
    }

    pub(crate) fn update(
        &mut self,
        config: &Config,
        key: &SecretKey,
        exchange: &mut Exchange,
        now: Instant,
    ) {
        let contact = || Contact { link: None, addresses: Vec::new(), lost: now };
        self.contacts.resize_with(self.contacts.len().max(config.validators.len()), contact);
        self.max_frame_bytes = config.max_frame_bytes;
        for peer in self.handshakes.update(&mut self.quic, config.keys(), key) {
            self.end(peer, &End::KeyRetired, exchange, now);
        }
    }

    /// Whether it is for us to make the connection to this peer.
    pub(crate) fn dials(&self, peer: ValidatorId) -> bool {
        greeting::dials(self.me, peer)
    }

    /// Tells where a peer that we dial can be found.
    pub(crate) fn locate(
        &mut self,
        peer: ValidatorId,
        addresses: Vec<SocketAddr>,
        exchange: &mut Exchange,
        now: Instant,
    ) {
        let moved = self.route(peer).is_some_and(|route| !addresses.contains(&route.remote));
        if moved && !exchange.peer(peer).status.connected {
            self.end(peer, &End::Moved, exchange, now);
        }
        self.contacts[peer.index()].addresses = addresses;
    }

    pub(crate) fn route(&self, peer: ValidatorId) -> Option<Route> {
        self.contacts[peer.index()].link.as_ref().map(|link| link.route)
    }

    /// The packets of handshakes, refusals and farewells that wait to be sent.
    pub(crate) fn letters(&mut self) -> impl Iterator<Item = Letter> {
        self.handshakes.letters.drain(..)
    }

    /// Takes any packet from anybody. Returns the peer whose frames it added to `intake`, if it
    /// belongs to an established connection.
    pub(crate) fn receive(
        &mut self,
        Arrival { route, at, ecn, bytes }: Arrival,
        exchange: &mut Exchange,
        intake: &mut Intake,
        now: Instant,
    ) -> Option<ValidatorId> {
        let (length, mut reply) = (bytes.len(), Vec::new());
        intake.charge_packet(length);
        let event = self.quic.handle(now, route.remote, route.local, ecn, bytes, &mut reply);
        let Some(DatagramEvent::ConnectionEvent(handle, event)) = event else {
            let began = match event {
                Some(DatagramEvent::NewConnection(incoming)) => {
                    self.handshakes.answer(&mut self.quic, incoming, now)
                }
                Some(DatagramEvent::Response(transmit)) => {
                    self.handshakes.letters.push(Letter::new(None, &transmit, reply));
                    false
                }
                _ => false,
            };
            exchange.stray_packets += u64::from(!began);
            return None;
        };

        let peer = if let Some(&Some(peer)) = self.owners.get(handle.0) {
            let link = self.contacts[peer.index()].link.as_mut()?;
            if link.route.remote != route.remote {
                exchange.stray_packets += 1;
                return None;
            }
            let marked = ecn == Some(EcnCodepoint::Ce);
            link.count_received(length, marked, &mut exchange.peer(peer).status);
            link.quic.handle_event(event);
            peer
        } else {
            match self.handshakes.advance(&mut self.quic, handle, event, now) {
                Outcome::Pending => return None,
                Outcome::Established(connection) => self.adopt(*connection, exchange, now),
                Outcome::Refused(peer, error) => {
                    let trouble = Trouble::Refused;
                    if exchange.peer(peer).status.trouble.replace(trouble) != Some(trouble) {
                        tracing::warn!(peer = peer.0, %error, reason = %trouble, "no link");
                    }
                    return None;
                }
            }
        };
        let link = self.contacts[peer.index()].link.as_mut()?;
        match link.receive(at, intake, &mut exchange.peer(peer).status) {
            // It may have something to answer, or room to send more.
            Ok(()) => exchange.schedule(peer, now),
            Err(reason) => self.end(peer, &reason, exchange, now),
        }
        Some(peer)
    }

    /// Gives a peer's link its turn to send, and schedules the next.
    pub(crate) fn transmit(
        &mut self,
        peer: ValidatorId,
        exchange: &mut Exchange,
        packets: &mut Packets,
        now: Instant,
    ) {
        packets.clear();
        let Some(link) = &mut self.contacts[peer.index()].link else { return };
        // The end of a connection is announced by `end`, and only once.
        while let Some(event) = link.quic.poll_endpoint_events() {
            if !event.is_drained()
                && let Some(reply) = self.quic.handle_event(link.handle, event)
            {
                link.quic.handle_event(reply);
            }
        }
        match link.transmit(exchange.peer(peer), packets, now) {
            Ok(next) => exchange.schedule(peer, next),
            Err(reason) => self.end(peer, &reason, exchange, now),
        }
    }

    /// Dials the peers that have no connection. It is to be called several times a second.
    pub(crate) fn inspect(&mut self, exchange: &mut Exchange, now: Instant) {
        self.handshakes.inspect(&mut self.quic, now);
        for (peer, contact) in (0..).map(ValidatorId).zip(&self.contacts) {
            if contact.link.is_some() || peer == self.me || exchange.peer(peer).vacant {
                continue;
            }
            self.handshakes.dial(&mut self.quic, peer, &contact.addresses, now);
            let status = &mut exchange.peer(peer).status;
            if status.trouble.is_none() && now >= contact.lost + SILENCE {
                status.trouble = Some(Trouble::Silent);
                tracing::info!(peer = peer.0, reason = %Trouble::Silent, "no link");
            }
        }
    }

    /// Tells every peer that we are leaving.
    pub(crate) fn close(&mut self, exchange: &mut Exchange, now: Instant) {
        for peer in (0..self.contacts.len() as u16).map(ValidatorId) {
            self.end(peer, &End::Stopping, exchange, now);
        }
    }

    fn adopt(
        &mut self,
        connection: (ValidatorId, ConnectionHandle, Connection),
        exchange: &mut Exchange,
        now: Instant,
    ) -> ValidatorId {
        let link = Link::new(connection, self.contacts.len(), self.max_frame_bytes, now);
        let (peer, handle) = (link.peer, link.handle);
        // The peer would not have dialled again if the old connection worked.
        self.end(peer, &End::Replaced, exchange, now);
        self.owners.resize(self.owners.len().max(handle.0 + 1), None);
        self.owners[handle.0] = Some(peer);
        let Peer { status, outbox, .. } = exchange.peer(peer);
        (status.round_trip, status.packet_bytes) = (Some(link.quic.rtt()), link.quic.current_mtu());
        link.come_up(status, outbox, now);
        self.contacts[peer.index()].link = Some(Box::new(link));
        peer
    }

    fn end(&mut self, peer: ValidatorId, reason: &End, exchange: &mut Exchange, now: Instant) {
        let contact = &mut self.contacts[peer.index()];
        let Some(mut link) = contact.link.take() else { return };
        contact.lost = now;
        let was_up = std::mem::replace(&mut exchange.peer(peer).status.connected, false);
        if was_up && !matches!(reason, End::Stopping) {
            tracing::info!(peer = peer.0, %reason, "link down");
        }
        // If this farewell is lost, the peer's next packet is answered by a stateless reset.
        link.quic.close(now, VarInt::from_u32(0), Bytes::from(reason.to_string()));
        let mut bytes = Vec::new();
        if let Some(transmit) = link.quic.poll_transmit(now, 1, &mut bytes) {
            self.handshakes.letters.push(Letter::new(Some(peer), &transmit, bytes));
        }
        self.owners[link.handle.0] = None;
        self.quic.handle_event(link.handle, EndpointEvent::drained());
    }
}
