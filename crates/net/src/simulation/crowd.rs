//! One validator among many peers, on a thread whose work takes time. It is read and written as the
//! hub does that: each link has a socket of its own, and all other packets share the listening one.
//! The peers have time enough, and no links to each other.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use tallyrun_protocol::{Digest, SecretKey, Urgency, ValidatorId};

use super::world::{DELAY, MS, Packet, SECOND};
use crate::exchange::Exchange;
use crate::hub::{INSPECTION_PERIOD, STEP, TURN, take_turns};
use crate::quic::{Arrival, Endpoint, Letter, Packets, Route};
use crate::{Config, Delays, Payer, Tuning};

/// The validator whose thread is modelled.
pub(crate) const SLOW: ValidatorId = ValidatorId(0);
const PEER_PORT: u16 = 7_000;
/// What a core of its own takes to read or write a packet, to begin dialling, and for each later step of a handshake.
const PACKET_TIME: Duration = Duration::from_micros(10);
const DIAL_TIME: Duration = Duration::from_micros(100);
const HANDSHAKE_TIME: Duration = Duration::from_micros(300);
/// Linux holds about so many packets in a link's socket, and so many of a handshake in the listening one.
const LINK_SOCKET_PACKETS: usize = 4_000;
const LISTENING_SOCKET_PACKETS: usize = 450;
/// A smaller crowd stands for one of this size: its costs are higher, and its listening socket is smaller.
const FULL_SIZE: u16 = 300;
/// A packet with a report and no shard is shorter than this, and one with a frame is longer.
const FRAME_BYTES: usize = 200;
/// Everybody sends a vote and a batch this often, which makes 21 packets a second on each link.
const FRAME_PERIOD_MS: u128 = 140;
/// The peers look at their sockets this often.
const TICK_MS: u128 = 5;

/// What the slow validator has been sent, and what became of it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Counts {
    /// Packets with frames, their copies, and repairs.
    pub frames: usize,
    /// Packets with nothing but a report, or QUIC's own frames.
    pub reports: usize,
    /// The first packets of the peers' handshakes, with their repeats.
    pub dials: usize,
    /// The other packets of handshakes, and farewells.
    pub answers: usize,
    /// Parcels of which shards were sent again.
    pub repairs: u64,
    /// Packets that a full socket has dropped.
    pub dropped: usize,
    /// The handshakes that it has begun itself.
    pub own_dials: usize,
    /// The frames that it has been delivered.
    pub delivered: usize,
}

impl Counts {
    pub(crate) fn packets(&self) -> usize {
        self.frames + self.reports + self.dials + self.answers
    }
}

pub(crate) struct Node {
    pub endpoint: Endpoint,
    pub exchange: Exchange,
}

#[derive(Default)]
struct Port {
    sockets: Vec<(Option<Route>, VecDeque<Arrival>)>,
}

pub(crate) struct Crowd {
    /// The share of a core that the slow validator's links get. Their usual traffic takes a tenth.
    pub core: f64,
    counts: Counts,
    nodes: Vec<Node>,
    ports: Vec<Port>,
    unread: Vec<ValidatorId>,
    letters: Vec<Letter>,
    to_peers: Vec<VecDeque<(Instant, Packet)>>,
    to_slow: BTreeMap<(Instant, usize), Packet>,
    packets: usize,
    /// Those of the slow validator's attempts to dial, so that it pays for each once.
    greetings: BTreeSet<Vec<u8>>,
    next_inspection: Instant,
    /// The slow thread's clock, which is ahead of `now` while it works.
    thread: Instant,
    began: Instant,
    now: Instant,
}

pub(crate) fn address(id: ValidatorId, fresh_port: Option<usize>) -> SocketAddr {
    let [high, low] = id.0.to_be_bytes();
    ([10, 0, high, low], fresh_port.map_or(PEER_PORT, |nth| 30_000 + nth as u16)).into()
}

fn owner(address: SocketAddr) -> ValidatorId {
    let std::net::IpAddr::V4(ip) = address.ip() else { unreachable!("all addresses are IPv4") };
    ValidatorId(ip.to_bits() as u16)
}

fn key(id: ValidatorId) -> SecretKey {
    let mut seed = [1; 32];
    seed[..2].copy_from_slice(&id.0.to_le_bytes());
    SecretKey::from_seed(seed)
}

pub(crate) fn config(validators: u16) -> Config {
    let seat = |id| Some((key(ValidatorId(id)).public(), String::new()));
    Config {
        network: Digest::ZERO,
        validators: (0..validators).map(seat).collect(),
        observers: [].into(),
        max_frame_bytes: 4 << 20,
        delays: Delays::default(),
        tuning: Tuning::default(),
    }
}

fn is_handshake(packet: &[u8]) -> bool {
    packet[0] & 0x80 != 0
}

/// The connection id in a dialler's first packet.
pub(crate) fn greeting(packet: &[u8]) -> Option<&[u8]> {
    packet.get(6..26).filter(|id| is_handshake(packet) && id.starts_with(b"tlly"))
}

pub(crate) fn arrival(packet: &Packet, at: Instant) -> Arrival {
    let route = Route { remote: packet.from, local: None, fresh_port: None };
    Arrival { route, at, bytes: BytesMut::from(&packet.bytes[..]) }
}

impl Crowd {
    /// Validators whose links are up, and carry their usual traffic.
    pub(crate) fn connected(validators: u16) -> Self {
        let ids = (0..validators).map(ValidatorId);
        let (config, now) = (config(validators), Instant::now());
        let mut crowd = Self {
            core: 1.0,
            counts: Counts::default(),
            nodes: ids.clone().map(|id| Node::start(&config, id, now)).collect(),
            ports: ids.clone().map(|_| Port::default()).collect(),
            unread: Vec::new(),
            letters: Vec::new(),
            to_peers: ids.map(|_| VecDeque::new()).collect(),
            to_slow: BTreeMap::new(),
            packets: 0,
            greetings: BTreeSet::new(),
            next_inspection: now,
            thread: now,
            began: now,
            now,
        };
        crowd.ports[SLOW.index()].sockets.push((None, VecDeque::new()));
        crowd.run(4 * SECOND);
        assert_eq!(crowd.links(), crowd.peers().count());
        crowd
    }

    fn peers(&self) -> impl Iterator<Item = ValidatorId> + use<> {
        (1..self.nodes.len() as u16).map(ValidatorId)
    }

    /// How many links are up at both ends.
    pub(crate) fn links(&self) -> usize {
        let is_up = |from: ValidatorId, to: ValidatorId| {
            self.nodes[from.index()].exchange.peers[to.index()].status.connected
        };
        self.peers().filter(|&peer| is_up(SLOW, peer) && is_up(peer, SLOW)).count()
    }

    pub(crate) fn run(&mut self, length: Duration) -> Counts {
        let repairs = |crowd: &Self| -> u64 {
            let links = crowd.nodes.iter().map(|node| &node.exchange.peers[SLOW.index()]);
            links.map(|link| link.status.repaired_by_request).sum()
        };
        let before = repairs(self);
        for _ in 0..length.as_millis() {
            self.peers().for_each(|peer| self.step_peer(peer));
            self.fill_sockets();
            self.thread = self.thread.max(self.now);
            if (self.now - self.began).as_millis().is_multiple_of(FRAME_PERIOD_MS) {
                for peer in self.peers() {
                    self.nodes[SLOW.index()].say(peer, self.now);
                }
            }
            self.now += MS;
            while self.core > 0.0 && self.thread < self.now && self.turn() {}
        }
        Counts { repairs: repairs(self) - before, ..std::mem::take(&mut self.counts) }
    }

    fn step_peer(&mut self, id: ValidatorId) {
        // The peers are not in step with each other.
        let (now, ms) = (self.now, (self.now - self.began).as_millis() + 37 * u128::from(id.0));
        if !ms.is_multiple_of(TICK_MS) {
            return;
        }
        let node = &mut self.nodes[id.index()];
        while let Some((at, packet)) = self.to_peers[id.index()].pop_front_if(|it| it.0 <= now) {
            node.endpoint.receive(arrival(&packet, at), &mut node.exchange, &mut Vec::new(), now);
        }
        if ms.is_multiple_of(FRAME_PERIOD_MS) {
            node.say(SLOW, now);
        }
        if ms.is_multiple_of(INSPECTION_PERIOD.as_millis()) {
            node.endpoint.inspect(&mut node.exchange, now);
        }
        let mut outgoing = Vec::new();
        for (_, route, bytes) in node.transmit(now) {
            let is_report = bytes.len() < FRAME_BYTES;
            *if is_report { &mut self.counts.reports } else { &mut self.counts.frames } += 1;
            outgoing.push((route, bytes));
        }
        for letter in node.endpoint.letters() {
            let is_dial = greeting(&letter.bytes).is_some();
            *if is_dial { &mut self.counts.dials } else { &mut self.counts.answers } += 1;
            outgoing.push((letter.route, letter.bytes));
        }
        for (route, bytes) in outgoing {
            self.packets += 1;
            let packet = Packet { from: address(id, route.fresh_port), to: route.remote, bytes };
            self.to_slow.insert((now + DELAY, self.packets), packet);
        }
    }

    /// Sorts the packets that have come by their two addresses, as the system does.
    fn fill_sockets(&mut self) {
        while let Some(first) = self.to_slow.first_entry().filter(|it| it.key().0 <= self.now) {
            let ((at, _), packet) = first.remove_entry();
            let takes = |route: Route| {
                route.remote == packet.from && address(SLOW, route.fresh_port) == packet.to
            };
            let peer = owner(packet.from);
            let own =
                self.ports[peer.index()].sockets.iter().position(|it| it.0.is_some_and(takes));
            let (id, socket, room) = match own {
                Some(socket) => (peer, socket, LINK_SOCKET_PACKETS),
                None if packet.to.port() == PEER_PORT => {
                    (SLOW, 0, LISTENING_SOCKET_PACKETS * self.nodes.len() / usize::from(FULL_SIZE))
                }
                None => continue,
            };
            let (_, queue) = &mut self.ports[id.index()].sockets[socket];
            if queue.len() >= room {
                self.counts.dropped += 1;
                continue;
            }
            queue.push_back(arrival(&packet, at));
            if !self.unread.contains(&id) {
                self.unread.push(id);
            }
        }
    }

    /// Lets the thread work for what takes so long on a core of its own, and returns how long that took.
    fn spend(&mut self, time: Duration) -> Duration {
        let time = time.mul_f64(f64::from(FULL_SIZE) / self.nodes.len() as f64 / self.core);
        self.thread += time;
        time
    }

    /// Once through the hub's loop. Returns whether there was anything to do.
    fn turn(&mut self) -> bool {
        let began = self.thread;
        let mut unread = std::mem::take(&mut self.unread);
        let budget = self.nodes[SLOW.index()].exchange.budget.clone();
        let used = |id| {
            let budget = budget.lock();
            budget.debt(Payer::Peer(id), began).max(budget.debt(Payer::StrangersAt(id), began))
        };
        let longest = TURN * u32::from(FULL_SIZE) / self.nodes.len() as u32;
        take_turns(&mut unread, used, |id| {
            let is_held = self.nodes[SLOW.index()].exchange.held_until(id, self.thread).is_some();
            (self.thread <= began + longest && !is_held).then(|| self.read(id))
        });
        self.unread = unread;
        if began >= self.next_inspection {
            self.inspect();
        }
        for (peer, route, bytes) in self.nodes[SLOW.index()].transmit(self.thread) {
            self.open(peer, route);
            self.send(route, bytes);
        }
        self.letters.extend(self.nodes[SLOW.index()].endpoint.letters());
        for letter in std::mem::take(&mut self.letters) {
            if greeting(&letter.bytes).is_some_and(|id| self.greetings.insert(id.to_vec())) {
                self.counts.own_dials += 1;
                self.spend(DIAL_TIME);
            }
            if let Some(peer) = letter.peer.filter(|_| letter.route.fresh_port.is_some()) {
                self.open(peer, letter.route);
            }
            self.send(letter.route, letter.bytes);
        }
        self.thread > began
    }

    /// One step at a port. Returns whether it has more.
    fn read(&mut self, id: ValidatorId) -> bool {
        let end = self.thread + STEP * u32::from(FULL_SIZE) / self.nodes.len() as u32;
        while self.thread < end {
            let mut queues = self.ports[id.index()].sockets.iter_mut().map(|(_, queue)| queue);
            let Some(arrival) = queues.find_map(VecDeque::pop_front) else { return false };
            let (Node { endpoint, exchange }, mut frames) =
                (&mut self.nodes[SLOW.index()], Vec::new());
            let (may_shake_hands, sender) =
                (is_handshake(&arrival.bytes), owner(arrival.route.remote));
            let connections = exchange.peer(sender).status.connections;
            let from = endpoint.receive(arrival, exchange, &mut frames, self.thread);
            let letters = endpoint.letters();
            let has_advanced =
                !letters.is_empty() || exchange.peer(sender).status.connections > connections;
            self.letters.extend(letters);
            self.counts.delivered += frames.len();
            let time = if may_shake_hands && has_advanced { HANDSHAKE_TIME } else { PACKET_TIME };
            let time = self.spend(time);
            let Node { endpoint, exchange } = &mut self.nodes[SLOW.index()];
            let mut budget = exchange.budget.lock();
            budget.charge(from.map_or(Payer::StrangersAt(id), Payer::Peer), time, self.thread);
            if budget.unread_until(Payer::StrangersAt(id), self.thread).is_some() {
                endpoint.move_link(id);
            }
        }
        self.ports[id.index()].sockets.iter().any(|(_, queue)| !queue.is_empty())
    }

    fn inspect(&mut self) {
        self.next_inspection = self.thread + INSPECTION_PERIOD;
        let Node { endpoint, exchange } = &mut self.nodes[SLOW.index()];
        endpoint.inspect(exchange, self.thread);
        for (id, port) in (0..).map(ValidatorId).zip(&mut self.ports) {
            port.sockets.retain(|(route, _)| route.is_none_or(|it| endpoint.uses(id, it)));
        }
    }

    fn open(&mut self, peer: ValidatorId, route: Route) {
        let sockets = &mut self.ports[peer.index()].sockets;
        if sockets.iter().all(|(other, _)| *other != Some(route)) {
            sockets.push((Some(route), VecDeque::new()));
        }
    }

    fn send(&mut self, route: Route, bytes: Vec<u8>) {
        self.spend(PACKET_TIME);
        let packet = Packet { from: address(SLOW, route.fresh_port), to: route.remote, bytes };
        self.to_peers[owner(route.remote).index()].push_back((self.thread + DELAY, packet));
    }
}

impl Node {
    pub(crate) fn start(config: &Config, me: ValidatorId, now: Instant) -> Self {
        let endpoint = Endpoint::new(config, me, &key(me), [0; 32], now);
        let mut exchange = Exchange::new(config.validators.len(), config.tuning.lazy_wait());
        exchange.seat(config);
        exchange.budget.lock().listening = Some(Payer::StrangersAt(me));
        for (peer, _) in config.occupied().filter(|&(peer, _)| (peer == SLOW) != (me == SLOW)) {
            exchange.peer(peer).addresses = vec![address(peer, None)];
        }
        Self { endpoint, exchange }
    }

    fn say(&mut self, to: ValidatorId, now: Instant) {
        for urgency in [Urgency::Urgent, Urgency::Lazy] {
            self.exchange.enqueue(to, Bytes::from_static(&[0; FRAME_BYTES]), urgency, now);
        }
    }

    /// The packets of the links whose turn has come.
    fn transmit(&mut self, now: Instant) -> Vec<(ValidatorId, Route, Vec<u8>)> {
        let (mut due, mut packets, mut outgoing) = (Vec::new(), Packets::default(), Vec::new());
        self.exchange.take_due(now, &mut due);
        for peer in due {
            self.endpoint.transmit(peer, &mut self.exchange, &mut packets, now);
            let Some(route) = self.endpoint.route(peer) else { continue };
            outgoing.extend(packets.runs(1).map(|(_, bytes)| (peer, route, bytes.to_vec())));
        }
        outgoing
    }
}
