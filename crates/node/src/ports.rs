//! Loopback ports for networks that share a machine, such as those of tests that run side by side.
//!
//! A port that was merely found free can be found by somebody else before its validator starts, or
//! while it restarts. So ports come in blocks, and a block belongs to whoever has bound its first
//! port for UDP. That is atomic across processes, leaves the TCP ports unbound, and ends with the
//! process however it ends.

use std::{
    io,
    net::{Ipv4Addr, TcpListener, UdpSocket},
    ops::Range,
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;

/// Below the ports that systems hand to outgoing connections.
const PORTS: Range<u16> = 10_000..32_000;
const BLOCK: usize = 16;

static CLAIMS: Mutex<Vec<UdpSocket>> = Mutex::new(Vec::new());

/// Consecutive free ports, which no other caller gets for as long as this process lives.
pub fn reserve(count: usize) -> Result<Vec<u16>> {
    let mut firsts = Vec::from_iter(PORTS.step_by(BLOCK));
    // A stopped devnet expects its ports back, so the lowest must not always be taken first.
    let turn = rand::random_range(0..firsts.len());
    firsts.rotate_left(turn);
    let claim = |first| {
        let ports = Vec::from_iter((first..PORTS.end).take(count));
        let claims =
            ports.iter().step_by(BLOCK).map(|&port| UdpSocket::bind((Ipv4Addr::LOCALHOST, port)));
        let claims = claims.collect::<io::Result<Vec<_>>>().ok()?;
        (ports.len() == count && ports.iter().all(is_free)).then(|| {
            CLAIMS.lock().extend(claims);
            ports
        })
    };
    let ports = firsts.into_iter().find_map(claim);
    ports.context("this machine has too few free ports; stop other networks")
}

/// The free ports from `first` on, which the caller has chosen and answers for.
pub fn free_from(first: u16, count: usize) -> Result<Vec<u16>> {
    let ports = Vec::from_iter((first.max(1)..=u16::MAX).filter(is_free).take(count));
    ensure!(ports.len() == count, "too few ports are free from {first} on; choose a lower one");
    Ok(ports)
}

fn is_free(&port: &u16) -> bool {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn no_port_is_reserved_twice_though_none_is_bound() {
        let ports = Vec::from_iter((0..100).flat_map(|_| reserve(BLOCK + 1).unwrap()));
        assert_eq!(BTreeSet::from_iter(&ports).len(), ports.len());
    }

    #[test]
    fn a_chosen_port_is_where_the_search_begins() {
        let ports = reserve(3).unwrap();
        let _busy = TcpListener::bind((Ipv4Addr::LOCALHOST, ports[1])).unwrap();
        assert_eq!(free_from(ports[0], 2).unwrap(), [ports[0], ports[2]]);
        assert!(free_from(u16::MAX, 2).is_err());
    }
}
