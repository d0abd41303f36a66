//! A client's socket, read in a way that keeps the HTTP library from buffering what is not charged.
//!
//! A request is charged when the library hands it over, and a reply's body until it is written. That
//! leaves two gaps. Given the chance, the library decodes all the requests that have arrived before
//! it hands over the first; and it queues replies that have no body without limit.
//!
//! The socket also sees what the library does not: that a long answer is still leaving.

use std::{
    future::poll_fn,
    io::{self, IoSlice},
    pin::{Pin, pin},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};

use super::connections::Connection;

/// A client that takes so much within `slow_client_ms` is not idle.
const FLOW_BYTES: usize = 16 << 10;
/// The system would take megabytes ahead of a slow client, and ask for more only when a third of them had left.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 256 << 10;
/// A client whose machine has gone is found by TCP's probes. HTTP/2's pings would wait behind a long answer.
const PROBE_PERIOD: Duration = Duration::from_secs(20);
/// After this much the task yields, and what was read is handed over and paid for.
const STEP_BYTES: usize = 16 << 10;

pub(crate) struct Socket {
    stream: TcpStream,
    read_in_this_step: Arc<AtomicUsize>,
    /// Nothing is read from a client that is not reading itself.
    is_write_blocked: bool,
    connection: Arc<Connection>,
    /// Since the connection was last told.
    written: usize,
}

impl Socket {
    /// Lets `serve` use the stream. The count of bytes begins anew with each step of the task, which
    /// the socket itself cannot see: within one step, the library tries again after every request.
    pub(crate) async fn lend<F: Future>(
        stream: TcpStream,
        connection: Arc<Connection>,
        serve: impl FnOnce(Self) -> F,
    ) -> F::Output {
        let read = Arc::new(AtomicUsize::new(0));
        let read_in_this_step = read.clone();
        let socket =
            Self { stream, read_in_this_step, is_write_blocked: false, connection, written: 0 };
        let mut serving = pin!(serve(socket));
        poll_fn(|context| {
            read.store(0, Relaxed);
            serving.as_mut().poll(context)
        })
        .await
    }
}

pub(crate) fn configure(stream: &TcpStream, patience: Duration) -> io::Result<()> {
    let socket = SockRef::from(stream);
    let probes = TcpKeepalive::new().with_time(PROBE_PERIOD).with_interval(PROBE_PERIOD);
    socket.set_tcp_keepalive(&probes)?;
    // A system that lacks these still serves its clients.
    #[cfg(target_os = "linux")]
    {
        socket.set_tcp_user_timeout(Some(patience.max(PROBE_PERIOD) + PROBE_PERIOD)).ok();
        socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES).ok();
    }
    stream.set_nodelay(true)
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.is_write_blocked {
            return Poll::Pending;
        }
        if self.read_in_this_step.load(Relaxed) >= STEP_BYTES {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let filled = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        self.read_in_this_step.fetch_add(buffer.filled().len() - filled, Relaxed);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write_vectored(context, slices);
        if self.is_write_blocked && written.is_ready() {
            // One task both reads and writes, and may have been denied a read.
            context.waker().wake_by_ref();
        }
        self.is_write_blocked = written.is_pending();
        if let Poll::Ready(Ok(bytes)) = written {
            self.written += bytes;
        }
        if self.written >= FLOW_BYTES {
            self.written = 0;
            self.connection.touch();
        }
        written
    }

    /// Otherwise the library would copy a reply into its own buffer, and drop its charge early.
    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
