//! Measures what the lines between the hosts carry, before a run on them.
//!
//! All machines send to all others at once, as validators do, in UDP packets as long as theirs. They do so at one
//! rate after another. In the end each tells the others how much came from them.

use std::{
    net::{Ipv4Addr, SocketAddr, ToSocketAddrs, UdpSocket},
    path::PathBuf,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use socket2::SockRef;

use super::hosts;

const PACKET_BYTES: usize = 1_280;
const IP_AND_UDP_BYTES: usize = 28;
const TICK: Duration = Duration::from_millis(1);
/// After each rate, so that queues drain.
const PAUSE: Duration = Duration::from_secs(1);
/// A machine's counts are sent so many times within a pause, in case they are lost.
const TELLINGS: u32 = 5;

#[derive(Debug, clap::Args)]
pub struct LinesArgs {
    /// As for `host`.
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
    /// This machine's place in that file, from 0.
    #[arg(long)]
    index: usize,
    /// When to begin, in seconds since 1970. The same on all machines.
    #[arg(long)]
    start: u64,
    /// What each machine tries to send to all others together, one rate after another.
    #[arg(long, value_delimiter = ',', default_value = "50,100,200,400,800")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=100_000))]
    mbit: Vec<u32>,
    /// How long each rate lasts.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..=600))]
    seconds: u32,
    /// Machine i listens on this UDP port plus i.
    #[arg(long, default_value_t = 7000, value_parser = clap::value_parser!(u16).range(1..60_000))]
    first_port: u16,
}

#[derive(Serialize, Deserialize)]
enum Packet {
    /// Zeros follow.
    Load { from: usize, step: usize },
    /// How many packets of each step its sender has received from its receiver.
    Counts { from: usize, packets: Vec<u64> },
}

/// Prints one line, and tells whether every other machine was heard.
pub fn lines(args: LinesArgs) -> Result<bool> {
    let LinesArgs { ref hosts, index, start, ref mbit, seconds, first_port } = args;
    let hosts = hosts::read(hosts, 0)?;
    ensure!((2..5_000).contains(&hosts.len()), "it takes 2 to 4,999 hosts to measure lines");
    ensure!(index < hosts.len(), "the hosts are 0 to {}", hosts.len() - 1);
    ensure!(mbit.len() <= 100, "give at most 100 rates");
    let mut peers = Vec::new();
    for (nth, host) in hosts.iter().enumerate().filter(|&(nth, _)| nth != index) {
        let found = (host.name.as_str(), first_port + nth as u16).to_socket_addrs();
        let address = found.ok().and_then(|mut all| all.find(SocketAddr::is_ipv4));
        peers.push((nth, address.with_context(|| format!("cannot find the host {}", host.name))?));
    }
    // Otherwise all machines would send to the same one at once.
    peers.rotate_left(index % (hosts.len() - 1));
    let port = first_port + index as u16;
    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, port))
        .with_context(|| format!("cannot listen on port {port}"))?;
    SockRef::from(&socket).set_recv_buffer_size(4 << 20)?;
    socket.set_read_timeout(Some(PAUSE / 10))?;
    let mut at = SystemTime::UNIX_EPOCH + Duration::from_secs(start);
    ensure!(at > SystemTime::now(), "the start is past; choose a later one for all machines");

    let (span, mut tally) =
        (Duration::from_secs(seconds.into()), Tally::new(hosts.len(), mbit.len()));
    tally.listen_while(&socket, || {
        for (step, &rate) in mbit.iter().enumerate() {
            sleep_until(at);
            send_load(&socket, &peers, &Packet::Load { from: index, step }, rate, at..at + span);
            at += span + PAUSE;
        }
        sleep_until(at);
    });
    let received = tally.received.clone();
    tally.listen_while(&socket, || {
        for _ in 0..TELLINGS {
            for &(peer, address) in &peers {
                let counts = Packet::Counts { from: index, packets: received[peer].clone() };
                socket.send_to(&postcard::to_stdvec(&counts).expect("it is plain"), address).ok();
            }
            thread::sleep(PAUSE / TELLINGS);
        }
        thread::sleep(PAUSE);
    });

    let rates = |counts: &[Vec<u64>]| {
        let packets = |step: usize| counts.iter().filter_map(|it| it.get(step)).sum::<u64>();
        let rate = |step| 8e-6 * (packets(step) * PACKET_BYTES as u64) as f64 / f64::from(seconds);
        Vec::from_iter((0..mbit.len()).map(|step| format!("{:.1}", rate(step)))).join(" ")
    };
    let (up, down) = (rates(&tally.delivered), rates(&received));
    println!("of {mbit:?} Mbit/s: up {up}; down {down}");
    let unheard = peers.iter().map(|&(peer, _)| peer).filter(|&it| tally.delivered[it].is_empty());
    let unheard = Vec::from_iter(unheard);
    if !unheard.is_empty() {
        println!("machines {unheard:?} did not say what reached them");
    }
    Ok(unheard.is_empty())
}

fn sleep_until(at: SystemTime) {
    thread::sleep(at.duration_since(SystemTime::now()).unwrap_or_default());
}

/// What the machine cannot send in time is left out, and so counts as not carried.
fn send_load(
    socket: &UdpSocket,
    peers: &[(usize, SocketAddr)],
    packet: &Packet,
    mbit: u32,
    span: std::ops::Range<SystemTime>,
) {
    let mut bytes = postcard::to_stdvec(packet).expect("it is plain");
    bytes.resize(PACKET_BYTES - IP_AND_UDP_BYTES, 0);
    let gap = Duration::from_secs_f64(8e-6 * PACKET_BYTES as f64 / f64::from(mbit));
    let mut due = span.start;
    for (_, address) in peers.iter().cycle() {
        let now = SystemTime::now();
        if now.max(due) >= span.end {
            return;
        } else if now < due {
            sleep_until(due.max(now + TICK));
        }
        socket.send_to(&bytes, address).ok();
        due += gap;
    }
}

/// Packets, by machine and then by step.
struct Tally {
    received: Vec<Vec<u64>>,
    /// Empty for a machine that has not said.
    delivered: Vec<Vec<u64>>,
}

impl Tally {
    fn new(machines: usize, steps: usize) -> Self {
        Self { received: vec![vec![0; steps]; machines], delivered: vec![Vec::new(); machines] }
    }

    fn listen_while(&mut self, socket: &UdpSocket, work: impl FnOnce()) {
        let is_over = AtomicBool::new(false);
        thread::scope(|scope| {
            scope.spawn(|| {
                let mut bytes = [0; PACKET_BYTES];
                while !is_over.load(Relaxed) {
                    let length = socket.recv(&mut bytes).unwrap_or(0);
                    postcard::from_bytes(&bytes[..length]).ok().and_then(|it| self.count(it));
                }
            });
            work();
            is_over.store(true, Relaxed);
        });
    }

    fn count(&mut self, packet: Packet) -> Option<()> {
        match packet {
            Packet::Load { from, step } => *self.received.get_mut(from)?.get_mut(step)? += 1,
            Packet::Counts { from, packets } => *self.delivered.get_mut(from)? = packets,
        }
        Some(())
    }
}
