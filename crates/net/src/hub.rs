//! The one task that reads and writes every established connection.
//!
//! The sockets are in a poller of the hub's own, not in the runtime's, so the hub decides what
//! wakes the thread. In a small network that is every arrival. In a large one, where a wake-up for
//! each message would cost more than the message, it is a tick every few milliseconds.

use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, OwnedFd};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::{Events, Interest, Poll, Token};
use tallyrun_protocol::ValidatorId;
use tokio::io::unix::AsyncFd;
use tokio::sync::mpsc;
use tokio::time::Sleep;

use crate::budget::Budget;
use crate::config::Config;
use crate::connection::Connection;
use crate::delay::DelayLine;
use crate::exchange::Shared;
use crate::socket;
use crate::wire::HEARTBEAT;

/// A link on which nothing was written for this long gets a heartbeat.
const IDLE: Duration = Duration::from_millis(750);
/// A link on which nothing was read for this long is dropped. After an outage a new connection is
/// much sooner than the old one's next retransmission.
const SILENCE: Duration = Duration::from_secs(3);
const INSPECTION_PERIOD: Duration = Duration::from_millis(250);
/// About the most that is read from, or written to, one peer before the others have their turn.
const TURN_BYTES: usize = 64 << 10;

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

struct Link {
    connection: Option<Connection>,
    /// It outlives a connection, so that reconnecting earns a flooder nothing.
    budget: Budget,
    /// Whether the peer is in `Hub::unread`.
    unread: bool,
}

pub(crate) struct Hub {
    shared: Arc<Shared>,
    links: Vec<Link>,
    max_frame_bytes: usize,
    trigger: Trigger,
    poll: Poll,
    events: Events,
    /// Peers whose sockets may hold bytes.
    unread: Vec<ValidatorId>,
    delay_line: DelayLine,
    next_tick: Instant,
    next_inspection: Instant,
    // Scratch space, shared by all links so that it stays in the cache.
    ciphertext: Vec<u8>,
    plaintext: Vec<u8>,
    frames: Vec<Bytes>,
    due: Vec<ValidatorId>,
}

impl Hub {
    pub fn new(shared: Arc<Shared>, config: &Config) -> io::Result<Self> {
        let (validators, now) = (config.validators.len(), Instant::now());
        let poll = Poll::new()?;
        let trigger = match config.tuning.read_interval(validators) {
            Duration::ZERO => Trigger::arrival(&poll)?,
            interval => Trigger::Tick(interval),
        };
        let rate = config.tuning.peer_bytes_per_second(validators);
        let link = |_| Link { connection: None, budget: Budget::new(rate, now), unread: false };
        Ok(Self {
            links: (0..validators).map(link).collect(),
            max_frame_bytes: config.max_frame_bytes,
            trigger,
            poll,
            // Room for every event at once: the runtime reports the poller only on a new one.
            events: Events::with_capacity(2 * validators),
            unread: Vec::new(),
            delay_line: DelayLine::new(config.delays, shared.me, validators, now),
            next_tick: now,
            next_inspection: now,
            ciphertext: vec![0; TURN_BYTES],
            plaintext: Vec::new(),
            frames: Vec::new(),
            due: Vec::new(),
            shared,
        })
    }

    pub async fn run(mut self, mut established: mpsc::Receiver<Connection>) {
        let mut timer = pin!(tokio::time::sleep(Duration::ZERO));
        loop {
            let must_poll = self.wait(timer.as_mut(), &mut established).await;
            let now = Instant::now();
            let must_inspect = now >= self.next_inspection;
            // Polling first means that a process that was paused does not blame its peers.
            if must_poll || must_inspect {
                self.poll_sockets(now);
            }
            self.read_unread(now);
            self.deliver_arrived(now);
            if must_inspect {
                self.inspect(now);
            }
            self.write_due(now);
        }
    }

    /// Waits until there is something to do, and returns whether that includes polling.
    async fn wait(
        &mut self,
        mut timer: Pin<&mut Sleep>,
        established: &mut mpsc::Receiver<Connection>,
    ) -> bool {
        let Some(deadline) = self.next_deadline(Instant::now()) else {
            // A busy peer must keep neither other tasks nor other peers' frames waiting.
            tokio::task::yield_now().await;
            while let Ok(connection) = established.try_recv() {
                self.adopt(connection);
            }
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
            Some(connection) = established.recv() => self.adopt(connection),
            () = timer => {}
            () = self.shared.wake_hub.notified() => {}
        }
        matches!(self.trigger, Trigger::Tick(_)) && Instant::now() >= self.next_tick
    }

    /// When there will next be work that nothing announces, or `None` if there is work now.
    fn next_deadline(&self, now: Instant) -> Option<Instant> {
        let mut exchange = self.shared.exchange.lock();
        if exchange.has_due() {
            return None;
        }
        let mut deadline = self.next_inspection;
        for &id in &self.unread {
            let peer = exchange.peer(id);
            if !peer.inbox_is_full() {
                let spent = self.links[id.index()].budget.spent_until(now);
                deadline = deadline.min(spent.max(peer.paused_until).filter(|&end| end > now)?);
            }
        }
        if let Trigger::Tick(_) = self.trigger {
            return Some(self.next_tick);
        }
        let lazy = exchange.first_lazy().map(|(deadline, _)| deadline);
        Some(lazy.into_iter().chain(self.delay_line.next_arrival()).fold(deadline, Instant::min))
    }

    fn adopt(&mut self, mut connection: Connection) {
        let id = connection.peer;
        // The peer would not have dialled again if the old connection worked.
        self.close(id, &io::Error::other("replaced by a newer connection"));
        let (token, interest) = (Token(id.0.into()), Interest::READABLE | Interest::WRITABLE);
        if let Err(error) = self.poll.registry().register(&mut connection.socket, token, interest) {
            tracing::warn!(peer = id.0, %error, "cannot watch a new connection");
            return;
        }
        if self.delay_line.holds_back()
            && let Err(error) = socket::stamp_arrivals(&connection.socket)
        {
            tracing::debug!(%error, "injected delays will count from when a frame is read");
        }
        let round_trip = socket::round_trip(&connection.socket) + self.delay_line.round_trip(id);
        let link = &mut self.links[id.index()];
        link.connection = Some(connection);
        if !std::mem::replace(&mut link.unread, true) {
            self.unread.push(id);
        }
        let mut exchange = self.shared.exchange.lock();
        let peer = exchange.peer(id);
        peer.outbox.drop_stale(Instant::now());
        peer.status.connected = true;
        peer.status.round_trip = Some(round_trip);
        peer.status.connections += 1;
        exchange.mark_due(id);
        drop(exchange);
        tracing::debug!(peer = id.0, "link up");
    }

    fn close(&mut self, id: ValidatorId, reason: &io::Error) {
        if self.links[id.index()].connection.take().is_some() {
            self.shared.exchange.lock().peer(id).status.connected = false;
            tracing::info!(peer = id.0, %reason, "link down");
        }
    }

    fn poll_sockets(&mut self, now: Instant) {
        if let Trigger::Tick(interval) = self.trigger {
            self.next_tick = now + interval;
        }
        while let Err(error) = self.poll.poll(&mut self.events, Some(Duration::ZERO)) {
            assert_eq!(error.kind(), ErrorKind::Interrupted, "the poller is ours and valid");
        }
        for event in &self.events {
            let link = &mut self.links[event.token().0];
            let Some(connection) = &mut link.connection else { continue };
            connection.hung_up |= event.is_read_closed() || event.is_error();
            let readable = event.is_readable() || connection.hung_up;
            if readable && !std::mem::replace(&mut link.unread, true) {
                self.unread.push(connection.peer);
            }
            if event.is_writable() && connection.is_backed_up() {
                self.shared.exchange.lock().mark_due(connection.peer);
            }
        }
    }

    fn read_unread(&mut self, now: Instant) {
        let mut unread = std::mem::take(&mut self.unread);
        unread.retain(|&id| {
            let more = self.read(id, now).unwrap_or_else(|error| {
                self.close(id, &error);
                false
            });
            self.links[id.index()].unread = more;
            more
        });
        self.unread = unread;
    }

    /// Gives a peer its turn to be read, and returns whether it needs another.
    fn read(&mut self, id: ValidatorId, now: Instant) -> io::Result<bool> {
        let Link { connection: Some(connection), budget, .. } = &mut self.links[id.index()] else {
            return Ok(false);
        };
        if budget.spent_until(now).is_some() || !self.shared.exchange.lock().peer(id).is_wanted(now)
        {
            // The silence is ours, not the peer's.
            connection.last_read = now;
            return Ok(true);
        }
        let intake = connection.read(&mut self.ciphertext, self.max_frame_bytes, &mut self.frames);
        // A real network's delay would have run while the bytes waited for our tick, and after it
        // they wait for a tick again. Counting from now would charge them both.
        let waited = intake.as_ref().map_or(Duration::ZERO, |intake| intake.waited);
        let received = Instant::now().checked_sub(waited).unwrap_or(now);
        for frame in self.frames.drain(..) {
            self.delay_line.push(id, frame, received);
        }
        let intake = intake?;
        if intake.bytes > 0 {
            connection.last_read = now;
            budget.charge(intake.bytes, intake.pieces, now);
            let mut exchange = self.shared.exchange.lock();
            let status = &mut exchange.peer(id).status;
            status.last_heard = Some(now);
            status.bytes_received += intake.bytes as u64;
            status.throttled += u64::from(budget.spent_until(now).is_some());
        }
        Ok(intake.more)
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

    /// Drops silent links, and has idle ones send a heartbeat.
    fn inspect(&mut self, now: Instant) {
        self.next_inspection = now + INSPECTION_PERIOD;
        for id in (0..self.links.len() as u16).map(ValidatorId) {
            let Some(connection) = &self.links[id.index()].connection else { continue };
            let real = socket::round_trip(&connection.socket);
            self.shared.exchange.lock().peer(id).status.round_trip =
                Some(real + self.delay_line.round_trip(id));
            if now >= connection.last_read + SILENCE {
                self.close(id, &io::Error::new(ErrorKind::TimedOut, "the peer fell silent"));
            } else if now >= connection.last_write + IDLE {
                self.shared.exchange.lock().mark_due(id);
            }
        }
    }

    fn write_due(&mut self, now: Instant) {
        let mut due = std::mem::take(&mut self.due);
        self.shared.exchange.lock().take_due(now, &mut due);
        for id in due.drain(..) {
            if let Err(error) = self.write(id, now) {
                self.close(id, &error);
            }
        }
        self.due = due;
    }

    /// Gives a peer its turn to be written to. Frames stay in the outbox, where a vote can still
    /// overtake them, until the socket has taken everything before them.
    fn write(&mut self, id: ValidatorId, now: Instant) -> io::Result<()> {
        let Some(connection) = &mut self.links[id.index()].connection else { return Ok(()) };
        self.plaintext.clear();
        let mut exchange = self.shared.exchange.lock();
        let peer = exchange.peer(id);
        if peer.black_holed {
            return Ok(());
        }
        if !connection.is_backed_up() {
            peer.outbox.drain_into(&mut self.plaintext, TURN_BYTES);
            if self.plaintext.is_empty() && now >= connection.last_write + IDLE {
                self.plaintext.extend(HEARTBEAT);
            }
        }
        drop(exchange);

        let written = connection.write(&self.plaintext)?;
        if written > 0 {
            connection.last_write = now;
            let mut exchange = self.shared.exchange.lock();
            let peer = exchange.peer(id);
            peer.status.writes += 1;
            peer.status.bytes_sent += written as u64;
            if !connection.is_backed_up() && peer.outbox.queued_bytes() > 0 {
                exchange.mark_due(id);
            }
        }
        Ok(())
    }
}
