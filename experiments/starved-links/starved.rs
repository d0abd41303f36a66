//! One validator's real links to many peers, on a thread that gets only a share of a core.
//!
//!     starved peers VALIDATORS FIRST_PORT SECONDS
//!     starved slow VALIDATORS FIRST_PORT SECONDS:SHARE,SECONDS:SHARE...
//!
//! The peers are one process, and have no links to each other. The slow one prints a line each second.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tallyrun_net::{Config, Delays, Network, Sender, Tuning, thread_time};
use tallyrun_protocol::{Digest, SecretKey, Urgency, ValidatorId};
use tokio::time::sleep;

fn key(id: u16) -> SecretKey {
    let mut seed = [1; 32];
    seed[..2].copy_from_slice(&id.to_le_bytes());
    SecretKey::from_seed(seed)
}

/// Joins the network, and sends a vote and a batch every 100 ms. Also returns the count of frames received.
fn join(me: u16, slow: u16, validators: u16, first_port: u16) -> (Sender, Arc<AtomicU64>) {
    let address =
        |id: u16| SocketAddr::from(([127, 1, (id >> 8) as u8, id as u8], first_port + id));
    let is_known = |id| me == slow || id == slow || id == me;
    let seat = |id| is_known(id).then(|| (key(id).public(), address(id).to_string()));
    let config = Config {
        network: Digest::ZERO,
        validators: (0..validators).map(seat).collect(),
        observers: [].into(),
        max_frame_bytes: 4 << 20,
        delays: Delays::default(),
        tuning: Tuning { read_interval_ms: Some(16), ..Tuning::default() },
    };
    let (sender, mut receiver) =
        Network::bind(address(me)).unwrap().start(config, &key(me)).unwrap();
    let (speaker, received) = (sender.clone(), Arc::new(AtomicU64::new(0)));
    let others =
        Vec::from_iter((0..validators).filter(|&id| id != me && is_known(id)).map(ValidatorId));
    tokio::spawn(async move {
        sleep(Duration::from_millis(u64::from(me) * 37 % 100)).await;
        loop {
            for urgency in [Urgency::Urgent, Urgency::Lazy] {
                speaker.send_to_each(&others, Bytes::from_static(&[0; 200]), urgency);
            }
            sleep(Duration::from_millis(100)).await;
        }
    });
    let count = received.clone();
    tokio::spawn(async move {
        loop {
            let mut frames = Vec::new();
            receiver.recv(&mut frames).await;
            count.fetch_add(frames.len() as u64, Relaxed);
        }
    });
    (sender, received)
}

/// Blocks the thread whenever it has had more than its share, in millionths.
async fn withhold(share: Arc<AtomicU64>) {
    let mut last = (Instant::now(), thread_time(Instant::now()));
    loop {
        let used = thread_time(Instant::now()) - last.1;
        if used < Duration::from_micros(300) {
            sleep(Duration::from_millis(1)).await;
            continue;
        }
        let due = || used.mul_f64(1e6 / share.load(Relaxed).max(1) as f64);
        while let Some(rest) = due().checked_sub(last.0.elapsed()) {
            std::thread::sleep(rest.min(Duration::from_millis(100)));
        }
        last = (Instant::now(), last.1 + used);
        tokio::task::yield_now().await;
    }
}

/// What the system has dropped at the sockets on this port that are still open.
fn dropped(port: u16) -> u64 {
    let table = std::fs::read_to_string("/proc/net/udp").unwrap();
    let rows = table.lines().map(|line| Vec::from_iter(line.split_whitespace()));
    let own = rows.filter(|row| row[1].ends_with(&format!(":{port:04X}")));
    own.map(|row| row[12].parse::<u64>().unwrap()).sum()
}

fn runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap()
}

fn main() {
    let words = Vec::from_iter(std::env::args());
    let (validators, first_port): (u16, u16) =
        (words[2].parse().unwrap(), words[3].parse().unwrap());
    let slow = validators / 2;
    if words[1] == "peers" {
        for part in 0..2 {
            std::thread::spawn(move || {
                runtime().block_on(async {
                    for me in (0..validators).filter(|&me| me != slow && me % 2 == part) {
                        join(me, slow, validators, first_port);
                    }
                    std::future::pending::<()>().await;
                });
            });
        }
        return std::thread::sleep(Duration::from_secs(words[4].parse().unwrap()));
    }
    let (share, (started, start)) =
        (Arc::new(AtomicU64::new(1_000_000)), std::sync::mpsc::channel());
    let (its_share, used) = (share.clone(), Arc::new(AtomicU64::new(0)));
    let its_use = used.clone();
    std::thread::spawn(move || {
        runtime().block_on(async {
            started.send(join(slow, slow, validators, first_port)).unwrap();
            tokio::spawn(withhold(its_share));
            loop {
                its_use.store(thread_time(Instant::now()).as_millis() as u64, Relaxed);
                sleep(Duration::from_millis(50)).await;
            }
        })
    });
    let ((sender, received), mut before) = (start.recv().unwrap(), [0; 6]);
    println!("share links  made frames packets  stray dropped thread_ms");
    for (seconds, part) in words[4].split(',').filter_map(|phase| phase.split_once(':')) {
        share.store((part.parse::<f64>().unwrap() * 1e6) as u64, Relaxed);
        for _ in 0..seconds.parse().unwrap() {
            std::thread::sleep(Duration::from_secs(1));
            let links = sender.links();
            let totals = [
                links.iter().map(|(_, link)| link.connections).sum(),
                received.load(Relaxed),
                links.iter().map(|(_, link)| link.packets_received).sum(),
                sender.stray_packets(),
                dropped(first_port + slow),
                used.load(Relaxed),
            ];
            print!("{part:>5} {:5}", links.iter().filter(|(_, link)| link.connected).count());
            for (total, earlier) in totals.into_iter().zip(std::mem::replace(&mut before, totals)) {
                print!(" {:6}", total.saturating_sub(earlier));
            }
            println!();
        }
    }
}
