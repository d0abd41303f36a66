//! Loopback ports for networks that share a machine, such as those of tests that run side by side.
//!
//! A port that was merely found free can be found by somebody else before its validator starts, or
//! while it restarts. So ports come in blocks, and a block belongs to whoever has bound its lock,
//! which is a UDP port below them all. That is atomic across processes, leaves the block's own ports
//! unbound, and ends with the process however it ends.
//!
//! The system can take a port too, as the source of an outgoing connection. Where Linux is set to
//! draw those from our range, the port is also bound for TCP, but not listened on: the kernel then
//! passes it over, and a validator can still listen there.

use std::{
    fs, io,
    net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket},
    ops::{Range, RangeInclusive},
};

use anyhow::{Result, bail, ensure};
use parking_lot::Mutex;
use tokio::net::TcpSocket;

/// Below the ports that most systems hand to outgoing connections, and above 10080, the highest at
/// which browsers refuse to open a console.
const PORTS: Range<u16> = 10_096..32_000;
const BLOCK: usize = 16;
const FIRST_LOCK: u16 = 8_506;

static CLAIMS: Mutex<Vec<Claim>> = Mutex::new(Vec::new());

/// Consecutive free ports, which nobody else gets for as long as this process lives.
pub fn reserve(count: usize) -> Result<Vec<u16>> {
    let mut firsts = Vec::from_iter(PORTS.step_by(BLOCK));
    // A stopped devnet expects its ports back, so the lowest must not always be taken first.
    let turn = rand::random_range(0..firsts.len());
    firsts.rotate_left(turn);
    let outgoing = outgoing_ports();
    for first in firsts {
        let ports = Vec::from_iter((first..PORTS.end).take(count));
        if let Ok(claim) = Claim::new(&ports, outgoing.as_ref())
            && ports.len() == count
            && ports.iter().all(is_free)
        {
            CLAIMS.lock().push(claim);
            return Ok(ports);
        }
    }
    bail!("this machine has too few free ports; stop other networks")
}

struct Claim {
    _blocks: Vec<UdpSocket>,
    _withheld: Vec<TcpSocket>,
}

impl Claim {
    fn new(ports: &[u16], outgoing: Option<&RangeInclusive<u16>>) -> io::Result<Self> {
        let blocks = ports.iter().step_by(BLOCK).map(|&port| UdpSocket::bind(lock_of(port)));
        let exposed = ports.iter().filter(|port| outgoing.is_some_and(|it| it.contains(port)));
        Ok(Self {
            _blocks: blocks.collect::<io::Result<_>>()?,
            _withheld: exposed.map(withhold).collect::<io::Result<_>>()?,
        })
    }
}

fn lock_of(port: u16) -> SocketAddr {
    loopback(FIRST_LOCK + (port - PORTS.start) / BLOCK as u16)
}

fn withhold(&port: &u16) -> io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind(loopback(port))?;
    Ok(socket)
}

/// The ports that Linux hands to outgoing connections.
fn outgoing_ports() -> Option<RangeInclusive<u16>> {
    let setting = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let mut bounds = setting.split_whitespace().map_while(|bound| bound.parse().ok());
    Some(bounds.next()?..=bounds.next()?)
}

/// The free ports from `first` on, which the caller has chosen and answers for.
pub fn free_from(first: u16, count: usize) -> Result<Vec<u16>> {
    let ports = Vec::from_iter((first.max(1)..=u16::MAX).filter(is_free).take(count));
    ensure!(ports.len() == count, "too few ports are free from {first} on; choose a lower one");
    Ok(ports)
}

/// The API needs its port for TCP, and the links theirs for UDP.
fn is_free(&port: &u16) -> bool {
    TcpListener::bind(loopback(port)).is_ok() && UdpSocket::bind(loopback(port)).is_ok()
}

fn loopback(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn no_port_is_reserved_twice_though_none_is_bound() {
        let ports = Vec::from_iter((0..40).flat_map(|_| reserve(BLOCK + 1).unwrap()));
        assert_eq!(BTreeSet::from_iter(&ports).len(), ports.len());
    }

    #[test]
    fn a_chosen_port_is_where_the_search_begins() {
        let ports = reserve(3).unwrap();
        let _busy = TcpListener::bind(loopback(ports[1])).unwrap();
        assert_eq!(free_from(ports[0], 2).unwrap(), [ports[0], ports[2]]);
        assert!(free_from(u16::MAX, 2).is_err());
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn a_port_that_the_system_could_hand_out_is_kept_for_a_listener_alone() {
        assert!(outgoing_ports().is_some());
        let port = reserve(2).unwrap()[1];
        let _withheld = withhold(&port).unwrap();
        for _restart in 0..2 {
            assert!(TcpSocket::new_v4().unwrap().bind(loopback(port)).is_err());
            assert!(is_free(&port));
        }
    }
}
