//! What stands between a validator and the internet, and may rewrite its packets: a public address
//! that can change, and a NAT that can forget its mappings.

use std::net::Ipv4Addr;

use foldhash::HashMap;
use parking_lot::Mutex;

use super::host::{Addresses, FAR, Host, IP_HEADER_BYTES, MOVED, Role};

const TCP: u8 = 6;
const UDP: u8 = 17;
/// Where in an IP header these are.
const PROTOCOL: usize = 9;
const CHECKSUM: usize = 10;
const SOURCE: usize = 12;
const DESTINATION: usize = 16;

#[derive(Debug, Default)]
pub(crate) struct Gateway {
    /// The validator's public address is in `MOVED` and not in `FAR`. What is sent to the other is lost.
    pub moved: bool,
    pub nat: Option<Mutex<Nat>>,
}

/// It translates UDP. Each flow that begins inside gets a public port of its own, and the validator's
/// own port is forwarded to it, as its operator would have arranged.
#[derive(Debug)]
pub(crate) struct Nat {
    forwarded: u16,
    /// By the other end and the inside port.
    public_ports: HashMap<(End, u16), u16>,
    /// By the other end and the public port.
    inside_ports: HashMap<(End, u16), u16>,
    last_given: u16,
}

type End = (Host, u16);

impl Nat {
    pub(crate) fn new(forwarded: u16) -> Self {
        let (public_ports, inside_ports) = Default::default();
        Self { forwarded, public_ports, inside_ports, last_given: 0 }
    }

    /// As when it restarts. Whatever is sent out next gets a new public port.
    pub(crate) fn forget(&mut self) {
        self.public_ports.clear();
        self.inside_ports.clear();
    }

    fn public_port(&mut self, other: End, inside: u16) -> u16 {
        *self.public_ports.entry((other, inside)).or_insert_with(|| {
            let ports = (1..).map(|step| self.last_given.wrapping_add(step));
            let free = { ports }.find(|&port| port != 0 && port != self.forwarded);
            self.last_given = free.expect("at most two are skipped");
            self.inside_ports.insert((other, self.last_given), inside);
            self.last_given
        })
    }

    fn inside_port(&mut self, other: End, public: u16) -> Option<u16> {
        if public == self.forwarded {
            self.public_ports.insert((other, public), public);
            return Some(public);
        }
        self.inside_ports.get(&(other, public)).copied()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Passage {
    pub ends: (Host, Host),
    /// If not, it is addressed to a public address or port that is no longer in use.
    pub deliverable: bool,
}

/// Readdresses a packet that was sent, through the gateways at both ends, so that it can be received.
/// Gives nothing if it is not an IPv4 packet between two hosts.
pub(crate) fn pass(
    addresses: Addresses,
    gateways: &[Gateway],
    packet: &mut [u8],
) -> Option<Passage> {
    let to_moved = packet.get(..IP_HEADER_BYTES)?[DESTINATION..].starts_with(&MOVED.octets()[..2]);
    if to_moved {
        set_prefix(packet, DESTINATION, FAR);
    }
    let ends @ (from, to) = addresses.turn_around(packet)?;
    let gateway =
        |host: Host| (host.role == Role::Validator).then(|| &gateways[host.machine.index()]);
    let (sender, receiver) = (gateway(from), gateway(to));
    if sender.is_some_and(|gateway| gateway.moved) {
        set_prefix(packet, SOURCE, MOVED);
    }
    let mut deliverable = to_moved == receiver.is_some_and(|gateway| gateway.moved);

    let (source_port, destination_port) = (body(packet), body(packet) + 2);
    if packet[PROTOCOL] == UDP && packet.len() >= body(packet) + 8 {
        if let Some(nat) = sender.and_then(|gateway| gateway.nat.as_ref()) {
            let other = (to, word(packet, destination_port));
            rewrite(packet, source_port, nat.lock().public_port(other, word(packet, source_port)));
        }
        if let Some(nat) = receiver.and_then(|gateway| gateway.nat.as_ref()) {
            let other = (from, word(packet, source_port));
            match nat.lock().inside_port(other, word(packet, destination_port)) {
                Some(inside) => rewrite(packet, destination_port, inside),
                None => deliverable = false,
            }
        }
    }
    Some(Passage { ends, deliverable })
}

fn body(packet: &[u8]) -> usize {
    4 * usize::from(packet[0] & 0xf)
}

fn word(packet: &[u8], at: usize) -> u16 {
    u16::from_be_bytes([packet[at], packet[at + 1]])
}

fn set_prefix(packet: &mut [u8], address: usize, prefix: Ipv4Addr) {
    rewrite(packet, address, (prefix.to_bits() >> 16) as u16);
}

/// Changes two bytes of an address or a port, and the checksums that cover them, as RFC 1624 shows.
fn rewrite(packet: &mut [u8], at: usize, new: u16) {
    let old = word(packet, at);
    let of_header = (at < IP_HEADER_BYTES).then_some(CHECKSUM);
    let of_transport = match packet[PROTOCOL] {
        TCP => Some(body(packet) + 16),
        UDP => Some(body(packet) + 6),
        _ => None,
    };
    let length = packet.len();
    for checksum in of_header.into_iter().chain(of_transport).filter(|at| at + 2 <= length) {
        let sum = u32::from(!word(packet, checksum)) + u32::from(!old) + u32::from(new);
        let sum = (sum & 0xffff) + (sum >> 16);
        let folded = ((sum & 0xffff) + (sum >> 16)) as u16;
        packet[checksum..checksum + 2].copy_from_slice(&(!folded).to_be_bytes());
    }
    packet[at..at + 2].copy_from_slice(&new.to_be_bytes());
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddrV4;

    use tallyrun_protocol::ValidatorId;

    use super::*;

    const ADDRESSES: Addresses = Addresses { machines: 2, shards: 1 };
    const PORT: u16 = 7_000;

    fn validator(machine: u16) -> Host {
        Host::validator(ValidatorId(machine))
    }

    /// With right checksums.
    fn datagram(from: SocketAddrV4, to: SocketAddrV4) -> Vec<u8> {
        let mut packet = vec![0x45, 0, 0, 28, 0, 0, 0, 0, 64, UDP, 0, 0];
        packet.extend([from, to].iter().flat_map(|end| end.ip().octets()));
        packet.extend([from.port(), to.port(), 8, 0].iter().flat_map(|word| word.to_be_bytes()));
        for (at, covered, more) in [(CHECKSUM, 0..20, 0), (26, 12..28, u32::from(UDP) + 8)] {
            let sum = covered.step_by(2).map(|at| u32::from(word(&packet, at))).sum::<u32>() + more;
            packet[at..at + 2].copy_from_slice(&(!((sum % 0xffff) as u16)).to_be_bytes());
        }
        packet
    }

    /// From whom it seems to come, if it reaches the other machine's validator intact.
    fn send(gateways: &[Gateway], machine: u16, to: SocketAddrV4) -> Option<SocketAddrV4> {
        let near = |machine| SocketAddrV4::new(ADDRESSES.near(validator(machine)), PORT);
        let mut packet = datagram(near(machine), to);
        pass(ADDRESSES, gateways, &mut packet).unwrap().deliverable.then(|| {
            let source = Ipv4Addr::new(packet[12], packet[13], packet[14], packet[15]);
            let source = SocketAddrV4::new(source, word(&packet, 20));
            assert_eq!(packet, datagram(source, near(1 - machine)));
            source
        })
    }

    fn far(machine: u16) -> SocketAddrV4 {
        SocketAddrV4::new(ADDRESSES.far(validator(machine)), PORT)
    }

    #[test]
    fn a_validator_that_has_moved_is_reached_only_at_the_address_that_it_now_sends_from() {
        let gateways = [Gateway { moved: true, nat: None }, Gateway::default()];
        let new = send(&gateways, 0, far(1)).unwrap();
        assert_eq!(*new.ip(), ADDRESSES.moved(validator(0)));
        assert_eq!((send(&gateways, 1, new), send(&gateways, 1, far(0))), (Some(far(1)), None));
    }

    #[test]
    fn a_nat_that_forgets_drops_the_answers_to_its_old_port_and_still_forwards_the_validators() {
        let nat = Some(Mutex::new(Nat::new(PORT)));
        let gateways = [Gateway { moved: false, nat }, Gateway::default()];
        let first = send(&gateways, 0, far(1)).unwrap();
        assert!(first != far(0) && send(&gateways, 1, first).is_some());

        gateways[0].nat.as_ref().unwrap().lock().forget();
        let second = send(&gateways, 0, far(1)).unwrap();
        assert!(send(&gateways, 1, first).is_none() && send(&gateways, 1, second).is_some());

        assert_eq!(send(&gateways, 1, far(0)), Some(far(1)));
        assert_eq!(send(&gateways, 0, far(1)), Some(far(0)));
    }
}
