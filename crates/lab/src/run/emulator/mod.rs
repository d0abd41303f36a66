//! A wide-area network on one machine, for real packets of any protocol.
//!
//! Delays that validators add to their own frames hide the transport: on loopback nothing is lost,
//! and a window opens in microseconds. Here the kernel routes each packet between two hosts to a TUN
//! device, from which a `shard` reads it. The `paths` decide whether and when it arrives.

mod counts;
mod gateway;
mod host;
mod lines;
mod paths;
mod shard;

use std::{
    fmt::Write as _,
    fs, io, mem,
    net::{Ipv4Addr, SocketAddr},
    process,
    sync::Arc,
    thread,
    time::Instant,
};

use anyhow::{Context, Result};
use parking_lot::{Mutex, RwLock};
use tallyrun_protocol::ValidatorId;
use tokio::net::{TcpSocket, TcpStream};
use tun_rs::DeviceBuilder;

pub(crate) use self::{
    counts::Counts,
    gateway::Nat,
    host::{Addresses, Host, Role},
    paths::{Conditions, Packets, Policer, Trouble},
};
use self::{
    counts::KernelDrops,
    host::{FAR, MOST_SHARDS, MOVED, NEAR, SHARD_PREFIX_BITS},
    lines::Lines,
    paths::PACKET_BYTES,
    shard::Shard,
};
use super::{sandbox::Sandbox, traffic::Carried};

/// How many packets may wait for a shard to read them. Linux allows no more.
const DEVICE_QUEUE: usize = 32_767;
/// More shards than are needed only add wake-ups.
const CORES_PER_SHARD: usize = 4;
const MACHINES_PER_SHARD: usize = 8;

/// Its threads and devices last as long as the process.
pub(crate) struct Emulator {
    pub addresses: Addresses,
    conditions: Arc<RwLock<Conditions>>,
    counts: Arc<Mutex<Counts>>,
    lines: Arc<Lines>,
    counted_drops: Mutex<KernelDrops>,
}

impl Emulator {
    pub(crate) fn start(sandbox: Sandbox, conditions: Conditions, seed: u64) -> Result<Self> {
        let machines = conditions.uplink_mbit.len();
        let shards = thread::available_parallelism()?.get() / CORES_PER_SHARD;
        let shards = shards.min(machines.div_ceil(MACHINES_PER_SHARD));
        let addresses = Addresses { machines, shards: shards.clamp(1, MOST_SHARDS) };
        let conditions = Arc::new(RwLock::new(conditions));
        let counts = Arc::new(Mutex::new(Counts::default()));
        let lines = Arc::new(Lines::new(machines, Instant::now()));

        let (mut routes, mut queues) =
            (format!("route add local {NEAR}/16 dev lo\n"), String::new());
        for number in 0..addresses.shards {
            let name = format!("wan{number}");
            let device = DeviceBuilder::new()
                .name(&name)
                .build_sync()
                .context("cannot make a TUN device")?;
            device.set_nonblocking(true)?;
            let (from, table) = (Addresses::prefix(number), 100 + number);
            writeln!(routes, "link set {name} mtu {PACKET_BYTES} txqueuelen {DEVICE_QUEUE} up")?;
            for prefix in [FAR, MOVED] {
                writeln!(routes, "route add {prefix}/16 dev {name} table {table}")?;
            }
            writeln!(routes, "rule add from {from}/{SHARD_PREFIX_BITS} table {table}")?;
            // The machine's default discipline might pace packets, or drop them uncounted.
            writeln!(queues, "qdisc replace dev {name} root noqueue")?;
            // An answer leaves by its own shard's device, which a strict filter takes for spoofing.
            for device in ["all", &name] {
                fs::write(format!("/proc/sys/net/ipv4/conf/{device}/rp_filter"), "0").ok();
            }

            let seed = seed ^ (number as u64) << 32;
            let shard = Shard::new(device, addresses, conditions.clone(), lines.clone(), seed);
            let counts = counts.clone();
            thread::Builder::new().name(name).spawn(move || {
                if let Err(error) = shard.run(&counts) {
                    eprintln!("error: the emulator's device failed: {error}");
                    process::exit(2);
                }
            })?;
        }
        sandbox.configure("ip", &routes)?;
        sandbox.configure("tc", &queues)?;
        Ok(Self { addresses, conditions, counts, lines, counted_drops: Mutex::default() })
    }

    /// It applies to what is sent from now on.
    pub(crate) fn change(&self, change: impl FnOnce(&mut Conditions)) {
        change(&mut self.conditions.write());
    }

    /// Where others now reach the host.
    pub(crate) fn public_address(&self, host: Host) -> Ipv4Addr {
        let moved = self.conditions.read().gateways[host.machine.index()].moved;
        if moved && host.role == Role::Validator {
            self.addresses.moved(host)
        } else {
            self.addresses.far(host)
        }
    }

    /// Connects two hosts through the emulator.
    pub(crate) async fn connect(&self, from: Host, to: Host, port: u16) -> io::Result<TcpStream> {
        let socket = TcpSocket::new_v4()?;
        socket.bind(SocketAddr::from((self.addresses.near(from), 0)))?;
        socket.connect(SocketAddr::from((self.public_address(to), port))).await
    }

    /// By machine, since the last call.
    pub(crate) fn take_carried(&self) -> Vec<Carried> {
        self.lines.take_carried()
    }

    /// Since the last call.
    pub(crate) fn take_counts(&self) -> Counts {
        let drops = KernelDrops::read();
        let before = mem::replace(&mut *self.counted_drops.lock(), drops);
        let mut counts = mem::take(&mut *self.counts.lock());
        counts.kernel_drops += drops.at_devices - before.at_devices;
        counts.socket_drops += drops.at_sockets - before.at_sockets;
        counts
    }
}

impl Host {
    pub(crate) fn validator(machine: ValidatorId) -> Self {
        Self { machine, role: Role::Validator }
    }
}
