//! The one task that moves packets between the sockets and the connections.
//!
//! The sockets are in a poller of the hub's own, not in the runtime's, so the hub decides what
//! wakes the thread. In a small network that is every arrival. In a large one, where a wake-up for
//! each message would cost more than the message, it is a tick every few milliseconds.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::os::fd::{AsFd, OwnedFd};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use tallyrun_protocol::{SecretKey, ValidatorId};
use tokio::io::unix::AsyncFd;
use tokio::time::Sleep;

use crate::config::Config;
use crate::delay::DelayLine;
use crate::exchange::Shared;
use crate::intake::Intake;
use crate::lookup::Lookups;
use crate::quic::{Arrival, Endpoint, Packets, Route};
use crate::socket::{ReadBuffer, Socket};
use crate::token_bucket::TokenBucket;

const INSPECTION_PERIOD: Duration = Duration::from_millis(50);
/// A quiet peer saves up this much of its budget.
const BUDGET_BURST: Duration = Duration::from_millis(250);

/// What makes the hub look at its sockets.
enum Trigger {
    Arrival(AsyncFd<OwnedFd>),
    Tick(Duration),
}

impl Trigger {
    #[expect(unsafe_code, reason = "tokio has no safe way to watch a descriptor")]
    fn arrival(poll: &Poll) -> io::Result<Self> {
        let poller = poll.registry().as_fd().try_clone_to_owned()?;
        // SAFETY: an `OwnedFd` stays open and unchanged for as long as the `AsyncFd` owns it.
        let poller =
            unsafe { AsyncFd::register_with_interest(poller, tokio::io::Interest::READABLE) };
        Ok(Self::Arrival(poller?))
    }
}

/// Where one peer's packets come in. Our own place holds the listening socket, so that all
/// strangers together have the budget of one peer.
struct Port {
    socket: Option<Socket>,
    /// What the socket is connected to.
    route: Option<Route>,
    /// It outlives a connection, so that reconnecting earns a flooder nothing.
    budget: TokenBucket,
    /// Whether it is in `Hub::unread`.
    unread: bool,
}

impl Port {
    fn new(config: &Config, now: Instant) -> Self {
        let rate = config.tuning.peer_bytes_per_second(config.validators.len());
        let budget =
            TokenBucket::new(rate.try_into().unwrap_or(NonZeroU64::MIN), BUDGET_BURST, now);
        Self { socket: None, route: None, budget, unread: false }
    }
}

pub(crate) struct Hub {
    shared: Arc<Shared>,
    endpoint: Endpoint,
    listening: SocketAddr,
    lookups: Lookups,
    ports: Vec<Port>,
    trigger: Trigger,
    poll: Poll,
    events: Events,
    /// The ports that may hold packets.
    unread: Vec<ValidatorId>,
    delay_line: DelayLine,
    next_tick: Instant,
    next_inspection: Instant,
    // Scratch space, shared by all links so that it stays in the cache.
    read_buffer: ReadBuffer,
    arrivals: Vec<Arrival>,
    intake: Intake,
    packets: Packets,
    due: Vec<ValidatorId>,
}

impl Hub {
    pub(crate) fn new(
        shared: Arc<Shared>,
        endpoint: Endpoint,
        listener: Socket,
        config: &Config,
    ) -> io::Result<Self> {
        let (validators, me, now) = (config.validators.len(), shared.me, Instant::now());
        let poll = Poll::new()?;
        let trigger = match config.tuning.read_interval(validators) {
            Duration::ZERO => Trigger::arrival(&poll)?,
            interval => Trigger::Tick(interval),
        };
        let listening = listener.local_addr()?;
        let mut hub = Self {
            listening,
            lookups: Lookups::start(&shared, config, &endpoint, listening),
            ports: (0..validators).map(|_| Port::new(config, now)).collect(),
            trigger,
            poll,
            // Room for every event at once: the runtime reports the poller only on a new one.
            events: Events::with_capacity(2 * validators),
            unread: Vec::new(),
            delay_line: DelayLine::new(config.delays, me, validators, now),
            next_tick: now,
            next_inspection: now,
            read_buffer: ReadBuffer::default(),
            arrivals: Vec::new(),
            intake: Intake::default(),
            packets: Packets::default(),
            due: Vec::new(),
            shared,
            endpoint,
        };
        hub.watch(me, listener)?;
        Ok(hub)
    }

    pub(crate) async fn run(mut self) {
        let mut timer = pin!(tokio::time::sleep(Duration::ZERO));
        loop {
            let must_poll = self.wait(timer.as_mut()).await;
            let now = Instant::now();
            let update = self.shared.exchange.lock().update.take();
            if let Some((config, key)) = update {
                self.update(&config, &key, now);
            }
            let must_inspect = now >= self.next_inspection;
            // Reading first means that a process that was paused does not blame its peers.
            if must_poll || must_inspect {
                self.poll_sockets(now);
            }
            self.read_unread(now);
            self.deliver_arrived(now);
            if must_inspect {
                self.next_inspection = now + INSPECTION_PERIOD;
                let mut exchange = self.shared.exchange.lock();
                while let Ok((peer, addresses)) = self.lookups.found.try_recv() {
                    self.endpoint.locate(peer, addresses, &mut exchange, now);
                }
                self.endpoint.inspect(&mut exchange, now);
                exchange.measure_backlog();
            }
            self.write_due(now);
            self.post_letters();
        }
    }

    fn update(&mut self, config: &Config, key: &SecretKey, now: Instant) {
        let seats = self.ports.len().max(config.validators.len());
        self.ports.resize_with(seats, || Port::new(config, now));
        self.events = Events::with_capacity(2 * seats);
        self.delay_line.make_room(seats, now);
        self.endpoint.update(config, key, &mut self.shared.exchange.lock(), now);
        self.lookups = Lookups::start(&self.shared, config, &self.endpoint, self.listening);
    }

    /// Waits until there is something to do, and returns whether that includes polling.
    async fn wait(&mut self, mut timer: Pin<&mut Sleep>) -> bool {
        let Some(deadline) = self.next_deadline(Instant::now()) else {
            // A busy peer must keep neither other tasks nor other peers' frames waiting.
            tokio::task::yield_now().await;
            return true;
        };
        if timer.deadline() != deadline.into() {
            timer.as_mut().reset(deadline.into());
        }
        let arrival = async {
            match &self.trigger {
                Trigger::Arrival(poller) => poller.readable().await.map(|mut it| it.clear_ready()),
                Trigger::Tick(_) => std::future::pending().await,
            }
        };
        tokio::select! {
            Ok(()) = arrival => return true,
            () = timer => {}
            () = self.shared.wake_hub.notified() => {}
        }
        matches!(self.trigger, Trigger::Tick(_)) && Instant::now() >= self.next_tick
    }

    /// When there will next be work that nothing announces, or `None` if there is work now.
    fn next_deadline(&self, now: Instant) -> Option<Instant> {
        let mut exchange = self.shared.exchange.lock();
        let turn = exchange.next_turn();
        if turn.is_some_and(|turn| turn <= now) {
            return None;
        }
        let mut deadline = self.next_inspection;
        for &id in &self.unread {
            let peer = exchange.peer(id);
            if !peer.inbox_is_full() {
                let spent = self.ports[id.index()].budget.debt(now).map(|debt| now + debt);
                deadline = deadline.min(spent.max(peer.paused_until).filter(|&end| end > now)?);
            }
        }
        if let Trigger::Tick(_) = self.trigger {
            return Some(self.next_tick);
        }
        Some(turn.into_iter().chain(self.delay_line.next_arrival()).fold(deadline, Instant::min))
    }

    fn watch(&mut self, id: ValidatorId, socket: Socket) -> io::Result<()> {
        let (source, token) = (&mut SourceFd(&socket.descriptor()), Token(id.index()));
        self.poll.registry().register(source, token, Interest::READABLE)?;
        self.ports[id.index()].socket = Some(socket);
        Ok(())
    }

    fn poll_sockets(&mut self, now: Instant) {
        if let Trigger::Tick(interval) = self.trigger {
            self.next_tick = now + interval;
        }
        while let Err(error) = self.poll.poll(&mut self.events, Some(Duration::ZERO)) {
            assert_eq!(error.kind(), ErrorKind::Interrupted, "the poller is ours and valid");
        }
        for event in &self.events {
            if !std::mem::replace(&mut self.ports[event.token().0].unread, true) {
                self.unread.push(ValidatorId(event.token().0 as u16));
            }
        }
    }

    fn read_unread(&mut self, now: Instant) {
        let mut unread = std::mem::take(&mut self.unread);
        unread.retain(|&id| {
            self.ports[id.index()].unread = self.read(id, now);
            self.ports[id.index()].unread
        });
        self.unread = unread;
    }

    /// Gives a port its turn to be read, and returns whether it needs another.
    fn read(&mut self, id: ValidatorId, now: Instant) -> bool {
        let Port { socket: Some(socket), budget, .. } = &mut self.ports[id.index()] else {
            return false;
        };
        if budget.debt(now).is_some() || !self.shared.exchange.lock().peer(id).is_wanted(now) {
            return true;
        }
        let more = socket.receive(&mut self.read_buffer, &mut self.arrivals);
        // An empty packet yields no arrival, but reading it was work all the same.
        self.intake.charge_packet(0);
        let mut exchange = self.shared.exchange.lock();
        for arrival in self.arrivals.drain(..) {
            // A real network's delay would have run while the packet waited for our tick, and after
            // it frames wait for a tick again. Counting from now would charge them both.
            let arrived = arrival.at;
            if let Some(from) = self.endpoint.receive(arrival, &mut exchange, &mut self.intake, now)
            {
                for frame in self.intake.frames.drain(..) {
                    self.delay_line.push(from, frame, arrived);
                }
            }
        }
        budget.charge(std::mem::take(&mut self.intake.cost) as u64, now);
        exchange.peer(id).status.throttled += u64::from(budget.debt(now).is_some());
        more
    }

    fn deliver_arrived(&mut self, now: Instant) {
        if self.delay_line.next_arrival().is_some_and(|arrival| arrival <= now) {
            let mut exchange = self.shared.exchange.lock();
            while let Some((from, frame)) = self.delay_line.pop_arrived(now) {
                exchange.deliver(from, frame);
            }
            drop(exchange);
            self.shared.wake_receiver.notify_one();
        }
    }

    fn write_due(&mut self, now: Instant) {
        let mut due = std::mem::take(&mut self.due);
        self.shared.exchange.lock().take_due(self.shared.me, now, &mut due);
        for id in due.drain(..) {
            self.follow_route(id);
            let mut exchange = self.shared.exchange.lock();
            // The clock is read anew, because datagrams bear the time at which they leave.
            self.endpoint.transmit(id, &mut exchange, &mut self.packets, Instant::now());
            let black_holed = exchange.peer(id).black_holed;
            drop(exchange);
            if !black_holed && let Some(socket) = &mut self.ports[id.index()].socket {
                socket.send(&self.packets);
            }
        }
        self.due = due;
    }

    /// Gives a peer a socket for the route of its connection, if it has none for that.
    fn follow_route(&mut self, id: ValidatorId) {
        let port = &mut self.ports[id.index()];
        let Some(route) = self.endpoint.route(id) else { return };
        let moved = port.route.replace(route) != Some(route);
        if moved || port.socket.is_none() {
            port.socket = None;
            let opened = Socket::connect(self.listening, route).and_then(|it| self.watch(id, it));
            if moved && let Err(error) = opened {
                tracing::warn!(peer = id.0, %error, "cannot open a socket for a peer");
            }
        }
    }

    fn post_letters(&mut self) {
        let listener = self.ports[self.shared.me.index()].socket.as_ref();
        for letter in self.endpoint.letters() {
            if !letter.peer.is_some_and(|peer| self.shared.exchange.lock().peer(peer).black_holed) {
                listener.expect("it is never closed").post(&letter);
            }
        }
    }
}

impl Drop for Hub {
    fn drop(&mut self) {
        self.endpoint.close(&mut self.shared.exchange.lock(), Instant::now());
        self.post_letters();
    }
}
