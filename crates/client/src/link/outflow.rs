//! How much of what was written to a connection its peer has acknowledged.
//!
//! On a slow uplink a ping waits for seconds behind an envelope, and the validator has nothing to say until that is
//! whole. Its acknowledgements are then the only sign of life. Those of bytes behind the ping are none, since
//! the kernel of a validator that hangs sends them too.

use std::{
    io,
    pin::Pin,
    sync::{Arc, Weak},
    task::{Context, Poll},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};

use crate::locks::Mutex;

/// The most that HTTP/2 and TLS keep while the socket is full.
const BUFFERED_BYTES: u64 = 96 << 10;

pub(super) struct Metered(Arc<Mutex<Meter>>);

/// The default is that of a socket which shows nothing, such as a [connector's](super::Connector).
#[derive(Default)]
pub(super) struct Outflow(Weak<Mutex<Meter>>);

struct Meter {
    tcp: TcpStream,
    written: u64,
    is_full: bool,
    /// How many bytes come before the last ping.
    mark: u64,
}

impl Metered {
    pub(super) fn new(tcp: TcpStream) -> (Self, Outflow) {
        let meter = Arc::new(Mutex::new(Meter { tcp, written: 0, is_full: false, mark: 0 }));
        let outflow = Outflow(Arc::downgrade(&meter));
        (Self(meter), outflow)
    }
}

impl Outflow {
    /// A ping is about to be written.
    pub(super) fn mark(&self) {
        if let Some(meter) = self.0.upgrade() {
            let mut meter = meter.lock();
            meter.mark = meter.written + if meter.is_full { BUFFERED_BYTES } else { 0 };
        }
    }

    /// How many of the bytes before the last ping are yet to be acknowledged.
    pub(super) fn ahead_of_ping(&self) -> u64 {
        let Some(meter) = self.0.upgrade() else { return 0 };
        let Meter { tcp, written, mark, .. } = &*meter.lock();
        unacknowledged(tcp).map_or(0, |bytes| (mark + bytes).saturating_sub(*written))
    }
}

#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no library of ours wraps this request")]
fn unacknowledged(tcp: &TcpStream) -> Option<u64> {
    use std::os::fd::AsRawFd;
    let mut bytes: libc::c_int = 0;
    // SAFETY: the descriptor is open while it is borrowed, and the request writes one `int`.
    let status = unsafe { libc::ioctl(tcp.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
    u64::try_from(bytes).ok().filter(|_| status == 0)
}

#[cfg(not(target_os = "linux"))]
fn unacknowledged(_: &TcpStream) -> Option<u64> {
    None
}

impl AsyncRead for Metered {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().tcp).poll_read(context, buffer)
    }
}

impl AsyncWrite for Metered {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let mut meter = self.0.lock();
        let outcome = Pin::new(&mut meter.tcp).poll_write(context, bytes);
        meter.is_full = outcome.is_pending();
        if let Poll::Ready(Ok(length)) = outcome {
            meter.written += length as u64;
        }
        outcome
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().tcp).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().tcp).poll_shutdown(context)
    }
}
