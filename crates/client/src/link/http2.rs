//! One HTTP/2 connection, watched while it is in use.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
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
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use super::{AnyError, IDLE_TIMEOUT, LAST_ANSWER, MAX_HEADER_BYTES, SILENCE, SILENT, Socket};
use crate::policy::TICK_MS;

/// Enough to keep a line of 300 Mbit/s full across the world.
const WINDOW_BYTES: u32 = 16 << 20;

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
    /// Whether part of an answer has come since a ping last looked.
    has_received: AtomicBool,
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
    pub(super) async fn open(socket: impl Socket + 'static) -> Result<Self, AnyError> {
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
            has_received: AtomicBool::new(false),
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

    pub(super) async fn ping(&self) -> Result<(), AnyError> {
        self.pulse.ping().await
    }
}

/// Whether the server has retired the connection before it began on the request. Proxies do that after so many.
pub(super) fn was_retired(error: &h2::Error) -> bool {
    error.is_go_away() && error.reason() == Some(Reason::NO_ERROR)
}

impl Body {
    pub(super) async fn chunk(&mut self) -> Result<Option<Bytes>, AnyError> {
        let Some(chunk) = self.stream.data().await.transpose()? else { return Ok(None) };
        self.pulse.has_received.store(true, Relaxed);
        self.stream.flow_control().release_capacity(chunk.len())?;
        Ok(Some(chunk))
    }
}

impl Pulse {
    async fn ping(&self) -> Result<(), AnyError> {
        let mut pings = self.pings.lock().await;
        let mut pong = pin!(pings.ping(Ping::opaque()));
        // Counted in ticks, which stretch when it is this process that cannot keep up.
        let mut silent_ticks = 0;
        while silent_ticks < SILENCE.as_millis() as u64 / TICK_MS {
            if let Ok(answer) = timeout(Duration::from_millis(TICK_MS), &mut pong).await {
                return Ok(answer.map(drop)?);
            }
            // On a slow line the pong waits behind a long answer.
            silent_ticks =
                if self.has_received.swap(false, Relaxed) { 0 } else { silent_ticks + 1 };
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
                self.ping().await.is_err()
            } else {
                self.last_used.lock().elapsed() > IDLE_TIMEOUT
            };
            if is_over {
                return;
            }
        }
    }
}
