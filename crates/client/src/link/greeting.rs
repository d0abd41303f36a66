//! Finds out, without a round trip of its own, that a server does not speak HTTP/2.
//!
//! Where TLS has not settled the version, requests leave at once as HTTP/2. A server that speaks it greets
//! with a frame of settings. After any other greeting, or none, they are sent again as HTTP/1.1.

use std::{
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::Instant,
};

use super::{REDIAL_PAUSE, Socket};
use crate::locks::Mutex;

/// After this, HTTP/2 is tried again.
const PERIOD: Duration = Duration::from_secs(60);

/// Until when a link uses HTTP/1.1.
#[derive(Clone, Default)]
pub(super) struct Downgrade(Arc<Mutex<Option<Instant>>>);

struct Greeted {
    socket: Box<dyn Socket>,
    /// None once the first byte has come.
    downgrade: Option<Downgrade>,
}

impl Downgrade {
    pub(super) fn begin(&self) {
        self.last_for(PERIOD);
    }

    fn last_for(&self, period: Duration) {
        *self.0.lock() = Some(Instant::now() + period);
    }

    pub(super) fn is_in_force(&self) -> bool {
        self.0.lock().is_some_and(|until| Instant::now() < until)
    }

    pub(super) fn unless_greeted(&self, socket: Box<dyn Socket>) -> impl Socket + 'static {
        Greeted { socket, downgrade: Some(self.clone()) }
    }
}

impl AsyncRead for Greeted {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        let read = ready!(Pin::new(&mut self.socket).poll_read(context, buffer));
        match (self.downgrade.take(), buffer.filled().get(before)) {
            // A frame begins with the highest byte of its length, and no text begins with a zero.
            (None, _) | (_, Some(0)) => {}
            (Some(downgrade), Some(_)) => {
                downgrade.begin();
                return Poll::Ready(Err(io::ErrorKind::InvalidData.into()));
            }
            // A validator that is full or is stopping also hangs up without a word.
            (Some(downgrade), None) => downgrade.last_for(REDIAL_PAUSE),
        }
        Poll::Ready(read)
    }
}

impl AsyncWrite for Greeted {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        match ready!(Pin::new(&mut self.socket).poll_write(context, bytes)) {
            // The server has hung up, and its greeting is yet to be read.
            Err(_) if self.downgrade.is_some() => Poll::Ready(Ok(bytes.len())),
            written => Poll::Ready(written),
        }
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
