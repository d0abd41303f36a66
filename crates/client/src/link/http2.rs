//! One HTTP/2 connection, watched while it is in use.

use std::{
    mem,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::FutureExt;
use h2::{
    Ping, PingPong, Reason, RecvStream,
    client::{ResponseFuture, SendRequest},
};
use http::{Request, Response};
use tokio::{
    runtime::Handle,
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use super::{
    AnyError, IDLE_TIMEOUT, LAST_ANSWER, MAX_HEADER_BYTES, SILENCE, SILENT, Socket,
    outflow::Outflow,
};
use crate::{locks::Mutex, policy::TICK_MS};

/// Enough to keep a line of 300 Mbit/s full across the world.
const WINDOW_BYTES: u32 = 16 << 20;
/// How often a ping looks for signs of life. The policy must have one before its earliest verdict, at the second tick.
const STEP: Duration = Duration::from_millis(TICK_MS / 2);

#[derive(Clone)]
pub(super) struct Connection {
    sender: SendRequest<Bytes>,
    pulse: Arc<Pulse>,
}

pub(crate) struct Body {
    stream: RecvStream,
    pulse: Arc<Pulse>,
}

/// Held by the link, by the task that drives the connection, and by each request in flight.
struct Pulse {
    pings: tokio::sync::Mutex<PingPong>,
    last_used: Mutex<Instant>,
    /// How many parts of answers have come.
    received: AtomicU64,
    outflow: Outflow,
    /// Tells that task to drop the connection.
    stopped: Notify,
}

/// The answer to an envelope, while it is awaited. When one validator has given the result, the others
/// are about to. Hanging up on them would cost each a packet and a wake-up, so they get a moment to finish.
struct Posted(Option<ResponseFuture>);

impl Posted {
    async fn answer(mut self) -> Result<Response<RecvStream>, h2::Error> {
        let answer = self.0.as_mut().expect("it is awaited once").await;
        self.0 = None;
        answer
    }
}

impl Drop for Posted {
    fn drop(&mut self) {
        if let (Some(response), Ok(runtime)) = (self.0.take(), Handle::try_current()) {
            runtime.spawn(async { timeout(LAST_ANSWER, response).await.is_ok() });
        }
    }
}

impl Connection {
    pub(super) async fn open(
        socket: impl Socket + 'static,
        outflow: Outflow,
    ) -> Result<Self, AnyError> {
        let (sender, mut driver) = h2::client::Builder::new()
            .initial_window_size(WINDOW_BYTES)
            .initial_connection_window_size(WINDOW_BYTES)
            .enable_push(false)
            .max_header_list_size(MAX_HEADER_BYTES as u32)
            .handshake(socket)
            .await?;
        let pulse = Arc::new(Pulse {
            pings: driver.ping_pong().expect("nobody else has taken it").into(),
            last_used: Instant::now().into(),
            received: AtomicU64::new(0),
            outflow,
            stopped: Notify::new(),
        });
        let connection = Self { sender, pulse: pulse.clone() };
        tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = driver => {}
                () = pulse.stopped.notified() => {}
                () = pulse.keep() => {}
            }
        });
        Ok(connection)
    }

    pub(super) fn is_open(&self) -> bool {
        !matches!(self.sender.clone().ready().now_or_never(), Some(Err(_)))
    }

    pub(super) async fn send(self, request: Request<Bytes>) -> Result<Response<Body>, h2::Error> {
        let Self { sender, pulse } = self;
        *pulse.last_used.lock() = Instant::now();
        let (head, body) = request.into_parts();
        let (response, mut upload) =
            sender.ready().await?.send_request(Request::from_parts(head, ()), body.is_empty())?;
        let response = if body.is_empty() {
            response.await
        } else {
            // A refusal may cut the upload short, and is then the better thing to report.
            upload.send_data(body, true).ok();
            Posted(Some(response)).answer().await
        };
        Ok(response?.map(|stream| Body { stream, pulse }))
    }

    pub(super) async fn ping(&self, on_progress: impl Fn(Duration)) -> Result<(), AnyError> {
        self.pulse.ping(on_progress).await
    }
}

/// Whether the server has retired the connection before it began on the request. Proxies do that after so many.
pub(super) fn was_retired(error: &h2::Error) -> bool {
    error.is_go_away() && error.reason() == Some(Reason::NO_ERROR)
}

impl Body {
    pub(super) async fn chunk(&mut self) -> Result<Option<Bytes>, AnyError> {
        let Some(chunk) = self.stream.data().await.transpose()? else { return Ok(None) };
        self.pulse.received.fetch_add(1, Relaxed);
        self.stream.flow_control().release_capacity(chunk.len())?;
        Ok(Some(chunk))
    }
}

impl Pulse {
    async fn ping(&self, on_progress: impl Fn(Duration)) -> Result<(), AnyError> {
        let mut pong = pin!(async {
            let mut pings = self.pings.lock().await;
            self.outflow.mark();
            pings.ping(Ping::opaque()).await
        });
        // Counted in steps, which stretch when it is this process that cannot keep up.
        let (mut age, mut silence) = (Duration::ZERO, Duration::ZERO);
        let (mut received, mut ahead) = (self.received.load(Relaxed), 0);
        while silence < SILENCE {
            if let Ok(answer) = timeout(STEP, &mut pong).await {
                return Ok(answer.map(drop)?);
            }
            // On a slow line the ping waits behind a long request, or the pong behind a long answer.
            let has_sent = mem::replace(&mut ahead, self.outflow.ahead_of_ping()) > ahead;
            let has_received = mem::replace(&mut received, self.received.load(Relaxed)) < received;
            if has_sent {
                on_progress(age);
            }
            age += STEP;
            silence = if has_sent || has_received { Duration::ZERO } else { silence + STEP };
        }
        self.stopped.notify_one();
        Err(SILENT.into())
    }

    /// Returns when the connection is idle or dead. The policy pings only leads, so this is what ends
    /// the other requests to a validator that has gone.
    async fn keep(self: &Arc<Self>) {
        loop {
            sleep(SILENCE).await;
            let is_over = if Arc::strong_count(self) > 2 {
                *self.last_used.lock() = Instant::now();
                self.ping(drop).await.is_err()
            } else {
                self.last_used.lock().elapsed() > IDLE_TIMEOUT
            };
            if is_over {
                return;
            }
        }
    }
}
