//! A validator's endpoint, of which every step is held to a limit of time, memory and packets.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use tallyrun_protocol::{Digest, SecretKey, Urgency, ValidatorId};

use crate::exchange::Exchange;
use crate::quic::{Arrival, Endpoint, Packets, Route};
use crate::thread_time;
use crate::{Config, Delays, Tuning};

pub(super) const VICTIM: ValidatorId = ValidatorId(0);
pub(super) const ATTACKER: ValidatorId = ValidatorId(1);

/// Of the processor, not of the clock. An honest step takes under a millisecond.
const STEP_TIME: Duration = Duration::from_millis(500);
const STEP_BYTES: u64 = 1 << 20;
const STEP_PACKETS: usize = 64;
/// What all steps together may leave allocated.
const HELD_BYTES: i64 = 2 << 20;

pub(super) fn key(id: ValidatorId) -> SecretKey {
    SecretKey::from_seed([id.0 as u8; 32])
}

pub(super) struct Victim {
    endpoint: Endpoint,
    exchange: Exchange,
    now: Instant,
    held_bytes: i64,
    /// What it has sent, and the attacker has not read.
    pub sent: Vec<Vec<u8>>,
    steps: Arc<AtomicU64>,
}

impl Victim {
    /// If it `dials`, it knows the attacker's address as that of a seat.
    pub(super) fn new(dials: bool, watchdog: &Watchdog) -> Self {
        let config = Config {
            network: Digest::ZERO,
            validators: [VICTIM, ATTACKER].map(|id| Some((key(id).public(), String::new()))).into(),
            observers: [].into(),
            max_frame_bytes: 64 << 10,
            delays: Delays::default(),
            tuning: Tuning::default(),
        };
        let now = Instant::now();
        let endpoint = Endpoint::new(&config, VICTIM, &key(VICTIM), [0; 32], now);
        let mut exchange = Exchange::new(2, config.tuning.lazy_wait());
        exchange.peer(ATTACKER).addresses.extend(dials.then(Self::attackers_address));
        let steps = watchdog.steps.clone();
        Self { endpoint, exchange, now, held_bytes: 0, sent: Vec::new(), steps }
    }

    fn attackers_address() -> SocketAddr {
        ([10, 0, 0, 1], 7000).into()
    }

    pub(super) fn is_linked(&self) -> bool {
        self.endpoint.route(ATTACKER).is_some()
    }

    pub(super) fn receive(&mut self, datagram: &[u8]) {
        let route = Route { remote: Self::attackers_address(), local: None, fresh_port: None };
        self.step(|endpoint, exchange, now| {
            let arrival = Arrival { route, at: now, bytes: datagram.into() };
            endpoint.receive(arrival, exchange, &mut Vec::new(), now);
        });
    }

    /// Lets time pass, after which it has a frame for the attacker.
    pub(super) fn wait(&mut self, time: Duration) {
        self.now += time;
        self.step(|endpoint, exchange, now| {
            exchange.enqueue(ATTACKER, vec![0; 2_000].into(), Urgency::Urgent, now);
            endpoint.inspect(exchange, now);
        });
    }

    fn step(&mut self, act: impl FnOnce(&mut Endpoint, &mut Exchange, Instant)) {
        let Self { endpoint, exchange, now, .. } = self;
        let (began, mut sent) = (thread_time(Instant::now()), Vec::new());
        let memory = allocation_counter::measure(|| {
            let mut packets = Packets::default();
            act(endpoint, exchange, *now);
            endpoint.transmit(ATTACKER, exchange, &mut packets, *now);
            sent.extend(packets.runs(1).map(|(_, packet)| packet.to_vec()));
            sent.extend(endpoint.letters().into_iter().map(|letter| letter.bytes));
        });
        let time = thread_time(Instant::now()).saturating_sub(began);
        self.steps.fetch_add(1, Relaxed);
        let handed_out =
            sent.iter().map(Vec::capacity).sum::<usize>() + sent.capacity() * size_of::<Vec<u8>>();
        self.held_bytes += memory.bytes_current - handed_out as i64;
        assert!(time <= STEP_TIME, "a step took {time:?}");
        assert!(memory.bytes_total <= STEP_BYTES, "a step allocated {} bytes", memory.bytes_total);
        assert!(sent.len() <= STEP_PACKETS, "a step sent {} packets", sent.len());
        assert!(self.held_bytes <= HELD_BYTES, "it holds {} bytes", self.held_bytes);
        self.sent.append(&mut sent);
    }
}

/// A step that never ends cannot be measured afterwards. This ends the process before it has all memory.
pub(super) struct Watchdog {
    steps: Arc<AtomicU64>,
    case: Arc<AtomicU64>,
}

impl Watchdog {
    pub(super) fn start() -> Self {
        let (steps, case) = (Arc::new(AtomicU64::new(0)), Arc::new(AtomicU64::new(0)));
        let (watched, named) = (Arc::downgrade(&steps), case.clone());
        let test = std::thread::current().name().unwrap_or_default().to_owned();
        std::thread::spawn(move || {
            // It counts its own wake-ups, so that a machine that pauses is no failure.
            let (mut last, mut stuck) = (0, 0);
            while let Some(steps) = watched.upgrade().map(|steps| steps.load(Relaxed)) {
                stuck = if std::mem::replace(&mut last, steps) == steps { stuck + 1 } else { 0 };
                if stuck == 100 {
                    let text = format!("{test}: a step of case {named:?} does not end\n");
                    std::io::Write::write_all(&mut std::io::stderr(), text.as_bytes()).ok();
                    std::process::exit(101);
                }
                std::thread::sleep(Duration::from_millis(100));
            }
        });
        Self { steps, case }
    }

    pub(super) fn begin(&self, case: u64) {
        self.case.store(case, Relaxed);
    }
}

impl Drop for Watchdog {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("in case {:?}", self.case);
        }
    }
}
