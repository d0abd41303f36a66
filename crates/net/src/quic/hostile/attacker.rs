//! The other end of a handshake. It has real TLS and so the real keys, but writes its own packets
//! (RFC 9000, sections 17 and 19).

use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use quinn_proto::coding::Codec;
use quinn_proto::crypto::{ClientConfig, Keys, ServerConfig, Session};
use quinn_proto::transport_parameters::TransportParameters;
use quinn_proto::{ConnectionId, Side, VarInt};
use rustls::crypto::{GetRandomFailed, SecureRandom};
use tallyrun_protocol::Digest;

use super::victim::{ATTACKER, VICTIM, Victim, Watchdog, key};
use crate::quic::greeting::Greeter;
use crate::quic::tls::Identity;

/// The levels of keys.
pub(super) const INITIAL: usize = 0;
pub(super) const HANDSHAKE: usize = 1;
pub(super) const DATA: usize = 2;

const GREETER: Greeter = Greeter { me: ATTACKER, validators: 2, network: Digest::ZERO };
const VERSION: [u8; 4] = [0, 0, 0, 1];
const TAG_BYTES: usize = 16;

/// TLS would shuffle its extensions, and a case would then spoil another field in each run.
#[derive(Debug)]
struct NoChance;

impl SecureRandom for NoChance {
    fn fill(&self, bytes: &mut [u8]) -> Result<(), GetRandomFailed> {
        bytes.fill(7);
        Ok(())
    }
}

fn identity() -> Identity {
    Identity::new(&key(ATTACKER), GREETER.protocol_name()).drawing_from(&NoChance)
}

pub(super) fn varints(numbers: &[u64]) -> Vec<u8> {
    let mut bytes = Vec::new();
    numbers.iter().for_each(|&it| VarInt::from_u64(it).unwrap_or(VarInt::MAX).encode(&mut bytes));
    bytes
}

/// These numbers, and then the bytes behind their length.
pub(super) fn with_bytes(numbers: &[u64], bytes: &[u8]) -> Vec<u8> {
    [&varints(numbers), &varints(&[bytes.len() as u64]), bytes].concat()
}

fn varint(bytes: &mut &[u8]) -> Option<usize> {
    Some(VarInt::decode(bytes).ok()?.into_inner() as usize)
}

fn connection_id<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = bytes.try_get_u8().ok()?;
    bytes.split_off(..usize::from(length))
}

pub(super) struct Level {
    keys: Keys,
    /// What TLS has to say at this level, and how much has been said.
    pub flight: Vec<u8>,
    said: usize,
    heard: usize,
    /// That of the next packet.
    pub number: u64,
}

impl Level {
    fn new(keys: Keys) -> Self {
        Self { keys, flight: Vec::new(), said: 0, heard: 0, number: 0 }
    }
}

pub(super) struct Attacker {
    pub victim: Victim,
    /// Those whose keys it has so far.
    pub levels: Vec<Level>,
    tls: Box<dyn Session>,
    side: Side,
    ours: Vec<u8>,
    theirs: Vec<u8>,
    key_phase: u8,
}

/// What an attacker decides before its first packet.
pub(super) struct Opening {
    pub id_bytes: usize,
    /// Transport parameters that are numbers, by their ids.
    pub parameters: Vec<(u64, u64)>,
}

impl Default for Opening {
    /// It takes datagrams, as a link requires.
    fn default() -> Self {
        Self { id_bytes: 8, parameters: vec![(0x20, 65_535)] }
    }
}

impl Opening {
    /// TLS takes only parameters that QUIC can read, so others are left out.
    fn parameters(&self, ids: &[(u64, &[u8])]) -> TransportParameters {
        let read = |bytes: &[u8]| TransportParameters::read(Side::Client, &mut &*bytes);
        let mut bytes = Vec::from_iter(ids.iter().flat_map(|(id, it)| with_bytes(&[*id], it)));
        for &(id, value) in &self.parameters {
            let longer = [&bytes[..], &with_bytes(&[id], &varints(&[value]))].concat();
            if read(&longer).is_ok() {
                bytes = longer;
            }
        }
        read(&bytes).unwrap()
    }
}

impl Attacker {
    /// It has yet to send its first packet.
    pub(super) fn dialling(opening: &Opening, watchdog: &Watchdog) -> Self {
        let (ours, greeting) = (vec![7; opening.id_bytes], GREETER.write());
        let identity = identity();
        let tls = Arc::new(identity.connector(&key(VICTIM).public()))
            .start_session(1, "0.0.0.0", &opening.parameters(&[(0x0f, &ours)]))
            .unwrap();
        let levels = vec![Level::new(tls.initial_keys(&greeting, Side::Client))];
        let (victim, theirs) = (Victim::new(false, watchdog), greeting.to_vec());
        let mut attacker =
            Self { victim, levels, tls, side: Side::Client, ours, theirs, key_phase: 0 };
        attacker.listen();
        attacker
    }

    /// It has been dialled, and has answered with a Retry if there is a `token`.
    pub(super) fn dialled(opening: &Opening, token: Option<&[u8]>, watchdog: &Watchdog) -> Self {
        let (ours, mut victim) = (vec![7; opening.id_bytes], Victim::new(true, watchdog));
        victim.wait(Duration::ZERO);
        let mut first = &victim.sent[0][5..];
        let [greeting, theirs] = [(); 2].map(|()| connection_id(&mut first).unwrap().to_vec());
        let mut ids = vec![(0x00, &greeting[..]), (0x0f, &ours[..])];
        ids.extend(token.map(|_| (0x10, &ours[..])));
        let identity = identity();
        let acceptor = Arc::new(identity.acceptor(&key(VICTIM).public()));
        let tls = acceptor.clone().start_session(1, &opening.parameters(&ids));
        let greeting = ConnectionId::new(&greeting);
        let levels = vec![Level::new(tls.initial_keys(&greeting, Side::Server))];
        let mut attacker =
            Self { victim, levels, tls, side: Side::Server, ours, theirs, key_phase: 0 };
        attacker.listen();
        if let Some(token) = token {
            let retry = [&attacker.long_header(0xf0), token].concat();
            let tag = acceptor.retry_tag(1, &greeting, &retry);
            attacker.levels[INITIAL].keys =
                attacker.tls.initial_keys(&ConnectionId::new(&attacker.ours), Side::Server);
            attacker.send(&[&retry[..], &tag].concat());
        }
        attacker
    }

    fn long_header(&self, first: u8) -> Vec<u8> {
        let (to, from) = (&self.theirs, &self.ours);
        [&[first][..], &VERSION, &[to.len() as u8], to, &[from.len() as u8], from].concat()
    }

    /// A validly protected packet with the level's next number.
    pub(super) fn seal(&mut self, level: usize, frames: &[u8]) -> Vec<u8> {
        let mut frames = frames.to_vec();
        if level == INITIAL && self.side.is_client() {
            frames.resize(frames.len().max(1_200), 0);
        }
        let length = varints(&[(4 + frames.len() + TAG_BYTES) as u64]);
        let mut packet = match level {
            INITIAL => [self.long_header(0xc3), vec![0], length].concat(),
            HANDSHAKE => [self.long_header(0xe3), length].concat(),
            _ => [&[0x43 | self.key_phase << 2], &self.theirs[..]].concat(),
        };
        let (at, Level { keys, number, .. }) = (packet.len(), &mut self.levels[level]);
        packet.extend([&(*number as u32).to_be_bytes(), &frames[..], &[0; TAG_BYTES]].concat());
        keys.packet.local.encrypt(*number, &mut packet, at + 4);
        keys.header.local.encrypt(at, &mut packet);
        *number += 1;
        packet
    }

    pub(super) fn send(&mut self, datagram: &[u8]) {
        self.victim.receive(datagram);
        self.listen();
    }

    pub(super) fn send_frames(&mut self, level: usize, frames: &[u8]) {
        let packet = self.seal(level, frames);
        self.send(&packet);
    }

    /// Sends up to so many bytes of what TLS has yet to say at this level.
    pub(super) fn say(&mut self, level: usize, most_bytes: usize) {
        let Level { flight, said, .. } = &mut self.levels[level];
        let from = flight.len().min(*said);
        *said = flight.len().min(from + most_bytes);
        let frame = with_bytes(&[6, from as u64], &flight[from..*said]);
        self.send_frames(level, &frame);
    }

    /// The lowest level at which TLS has something left to say.
    pub(super) fn next_to_say(&self) -> Option<usize> {
        self.levels.iter().position(|level| level.said < level.flight.len())
    }

    /// Sends runs of packets whose numbers lie far apart, which takes long to acknowledge.
    pub(super) fn scatter(&mut self, level: usize, (runs, length, gap): Runs, frames: &[u8]) {
        let mut datagram = Vec::new();
        for _ in 0..runs {
            self.levels[level].number += gap;
            for _ in 0..length {
                datagram.extend(self.seal(level, frames));
                if level == DATA || datagram.len() > 1_100 {
                    self.send(&std::mem::take(&mut datagram));
                }
            }
        }
        self.send(&datagram);
    }

    /// Replaces the scheme of its signature, after which it does not matter whose key made it.
    pub(super) fn claim_scheme(&mut self, scheme: u16) {
        let Some(Level { flight, .. }) = self.levels.get_mut(HANDSHAKE) else { return };
        let mut at = 0;
        while let Some(&[kind, _, high, low, _, _]) = flight.get(at..at + 6) {
            if kind == 15 {
                flight[at + 4..at + 6].copy_from_slice(&scheme.to_be_bytes());
            }
            at += 4 + usize::from(u16::from_be_bytes([high, low]));
        }
    }

    pub(super) fn update_keys(&mut self) {
        if self.levels.len() > DATA {
            self.levels[DATA].keys.packet = self.tls.next_1rtt_keys().unwrap();
            self.key_phase ^= 1;
        }
    }

    pub(super) fn wait(&mut self, time: Duration) {
        self.victim.wait(time);
        self.listen();
    }

    /// Gives TLS whatever the victim has said.
    fn listen(&mut self) {
        self.ask_tls();
        for datagram in std::mem::take(&mut self.victim.sent) {
            let mut rest = &datagram[..];
            while self.read_packet(&mut rest).is_some() {}
        }
    }

    fn ask_tls(&mut self) {
        while let Some(keys) = self.tls.write_handshake(&mut self.levels.last_mut().unwrap().flight)
        {
            self.levels.push(Level::new(keys));
        }
    }

    /// Returns `None` if it is no packet of this handshake.
    fn read_packet(&mut self, datagram: &mut &[u8]) -> Option<()> {
        let level = [0xc0, 0xe0]
            .iter()
            .position(|kind| datagram.first().is_some_and(|it| it & 0xb0 == kind & 0xb0))?;
        let mut rest = datagram.get(5..)?;
        let (_, from) = (connection_id(&mut rest)?, connection_id(&mut rest)?);
        if level == INITIAL {
            let token_bytes = varint(&mut rest)?;
            rest.split_off(..token_bytes)?;
        }
        let length = varint(&mut rest)?;
        let at = datagram.len() - rest.len();
        let mut packet = BytesMut::from(datagram.split_off(..at + length)?);
        let keys = &self.levels.get(level)?.keys;
        keys.header.remote.decrypt(at, &mut packet);
        let header = packet.split_to(at + 1 + usize::from(packet[0] & 3));
        let number = (&header[at..]).get_uint(header.len() - at);
        keys.packet.remote.decrypt(number, &header, &mut packet).ok()?;
        self.theirs = from.to_vec();
        self.read_frames(level, &packet);
        Some(())
    }

    fn read_frames(&mut self, level: usize, mut frames: &[u8]) -> Option<()> {
        loop {
            match varint(&mut frames)? {
                0 | 1 => {}
                2 => {
                    let ranges = [(); 4].map(|()| varint(&mut frames))[2]?;
                    (0..2 * ranges).try_for_each(|_| varint(&mut frames).map(drop))?;
                }
                6 => {
                    let (offset, length) = (varint(&mut frames)?, varint(&mut frames)?);
                    let (bytes, heard) =
                        (frames.split_off(..length)?, &mut self.levels[level].heard);
                    let news =
                        bytes.get(heard.checked_sub(offset)?..).filter(|it| !it.is_empty())?;
                    *heard += news.len();
                    self.tls.read_handshake(news).ok()?;
                    self.ask_tls();
                }
                _ => return None,
            }
        }
    }
}

/// How many runs, the packets in each, and the numbers skipped before each.
pub(super) type Runs = (u64, u64, u64);
