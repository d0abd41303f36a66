//! The hosts of the emulated network, and their addresses.
//!
//! All hosts share one network namespace, and the kernel would deliver a packet between two of its
//! own addresses directly. So each host has two. It binds to its *near* address, in 198.18.0.0/16,
//! and others send to its *far* address, in 198.19.0.0/16, which is routed to the emulator. The
//! emulator turns a packet from near to far into one from far to near by swapping the two prefixes.
//! A checksum is a sum, so the swap keeps every checksum right. RFC 2544 sets both ranges aside for
//! benchmarks.

use std::net::Ipv4Addr;

use tallyrun_protocol::{Genesis, ValidatorId};

pub(crate) const NEAR: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 0);
pub(crate) const FAR: Ipv4Addr = Ipv4Addr::new(198, 19, 0, 0);
/// A validator that gets a new address has this in place of `FAR`. RFC 6598 keeps it off the internet.
pub(crate) const MOVED: Ipv4Addr = Ipv4Addr::new(100, 64, 0, 0);

/// The lower half of an address holds the shard, the role and the machine, from the top down.
const MACHINE_BITS: u32 = 11;
const ROLE_BITS: u32 = 2;
const ROLES: [Role; 1 << ROLE_BITS] = [Role::Validator, Role::Members, Role::Rival, Role::Sink];
pub(crate) const SHARD_PREFIX_BITS: u32 = 32 - ROLE_BITS - MACHINE_BITS;
pub(crate) const MOST_SHARDS: usize = 1 << (SHARD_PREFIX_BITS - 16);
const _: () = assert!(Genesis::MAX_VALIDATORS < 1 << MACHINE_BITS);

const ICMP: u8 = 1;
const ICMP_UNREACHABLE: u8 = 3;
const ICMP_HEADER_BYTES: usize = 8;
pub(crate) const IP_HEADER_BYTES: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Host {
    /// A machine is named after the validator that it runs.
    pub machine: ValidatorId,
    pub role: Role,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Role {
    Validator,
    /// The members whose home the machine is.
    Members,
    /// One of those on the first machine, whose packets are counted by themselves.
    Dominant,
    /// Another program on the machine, which competes for the uplink.
    Rival,
    /// Where the rival sends: in the machine's region, but not behind its uplink.
    Sink,
}

/// A shard is a share of the machines, whose outgoing packets one thread handles. It is part of the
/// address, so that one routing rule for each shard is enough.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Addresses {
    pub machines: usize,
    pub shards: usize,
}

impl Addresses {
    pub(crate) fn near(self, host: Host) -> Ipv4Addr {
        Ipv4Addr::from_bits(NEAR.to_bits() | self.number(host))
    }

    pub(crate) fn far(self, host: Host) -> Ipv4Addr {
        Ipv4Addr::from_bits(FAR.to_bits() | self.number(host))
    }

    pub(crate) fn moved(self, host: Host) -> Ipv4Addr {
        Ipv4Addr::from_bits(MOVED.to_bits() | self.number(host))
    }

    /// The first of a shard's near addresses.
    pub(crate) fn prefix(shard: usize) -> Ipv4Addr {
        Ipv4Addr::from_bits(NEAR.to_bits() | (shard as u32) << (ROLE_BITS + MACHINE_BITS))
    }

    fn number(self, Host { machine, role }: Host) -> u32 {
        let shard = (machine.index() % self.shards) as u32;
        // The dominant member has the one number among the members' that no machine has.
        let (role, number) =
            if role == Role::Dominant { (Role::Members, 0) } else { (role, machine.0 + 1) };
        let role = ROLES.iter().position(|&it| it == role).expect("it is listed") as u32;
        (shard << ROLE_BITS | role) << MACHINE_BITS | u32::from(number)
    }

    fn host(self, address: &[u8], prefix: Ipv4Addr) -> Option<Host> {
        let number = u16::from_be_bytes([address[2], address[3]]);
        let role = ROLES[usize::from(number >> MACHINE_BITS) % ROLES.len()];
        let (machine, role) = match (number % (1 << MACHINE_BITS), role) {
            (0, Role::Members) => (ValidatorId(0), Role::Dominant),
            (number, role) => (ValidatorId(number.checked_sub(1)?), role),
        };
        let known = address[..2] == prefix.octets()[..2] && machine.index() < self.machines;
        known.then_some(Host { machine, role })
    }

    /// Readdresses a packet that was sent so that it can be received. Tells its sender and receiver,
    /// or nothing if it is not an IPv4 packet between two hosts.
    pub(crate) fn turn_around(self, packet: &mut [u8]) -> Option<(Host, Host)> {
        let header = packet.get(..IP_HEADER_BYTES).filter(|header| header[0] >> 4 == 4)?;
        let ends = (self.host(&header[12..16], NEAR)?, self.host(&header[16..20], FAR)?);
        let (protocol, body) = (header[9], 4 * usize::from(header[0] & 0xf));
        swap_prefixes(packet);
        // "Port unreachable" quotes the packet that it answers, by which its receiver finds the socket.
        let quote = body + ICMP_HEADER_BYTES;
        if protocol == ICMP
            && packet.len() >= quote + IP_HEADER_BYTES
            && packet[body] == ICMP_UNREACHABLE
        {
            swap_prefixes(&mut packet[quote..]);
        }
        Some(ends)
    }
}

/// They differ in their second bytes alone.
fn swap_prefixes(header: &mut [u8]) {
    header.swap(13, 17);
}

#[cfg(test)]
mod tests {
    use super::*;

    fn packet(from: Ipv4Addr, to: Ipv4Addr) -> Vec<u8> {
        [&[0x45; 12][..], &from.octets(), &to.octets()].concat()
    }

    #[test]
    fn a_packet_arrives_from_the_address_that_an_answer_must_go_to() {
        let addresses = Addresses { machines: 300, shards: MOST_SHARDS };
        let to = Host { machine: ValidatorId(1), role: Role::Validator };
        for (machine, role) in [(299, Role::Members), (0, Role::Members), (0, Role::Dominant)] {
            let from = Host { machine: ValidatorId(machine), role };
            let mut sent = packet(addresses.near(from), addresses.far(to));
            assert_eq!(addresses.turn_around(&mut sent), Some((from, to)));
            assert_eq!(sent, packet(addresses.far(from), addresses.near(to)));
        }
    }

    #[test]
    fn other_packets_are_not_carried() {
        let addresses = Addresses { machines: 4, shards: 2 };
        let host = |machine| Host { machine: ValidatorId(machine), role: Role::Validator };
        for (from, to) in [(Ipv4Addr::LOCALHOST, host(1)), (addresses.near(host(0)), host(4))] {
            assert_eq!(addresses.turn_around(&mut packet(from, addresses.far(to))), None);
        }
        assert_eq!(addresses.turn_around(&mut [0x45; 19]), None);
    }
}
