//! A client's socket, read in a way that keeps the HTTP library from buffering what is not charged.
//!
//! A request is charged when the library hands it over, and a reply's body until it is written. That
//! leaves two gaps. Given the chance, the library decodes all the requests that have arrived before
//! it hands over the first; and it queues replies that have no body without limit.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};

/// After this much the task yields, and what was read is handed over and paid for.
const STEP_BYTES: usize = 16 << 10;

pub struct Socket {
    stream: TcpStream,
    read_in_this_step: usize,
    /// Nothing is read from a client that is not reading itself.
    is_write_blocked: bool,
}

impl Socket {
    pub fn new(stream: TcpStream) -> Self {
        Self { stream, read_in_this_step: 0, is_write_blocked: false }
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let earlier = std::mem::take(&mut self.read_in_this_step);
        if self.is_write_blocked {
            return Poll::Pending;
        }
        if earlier >= STEP_BYTES {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let filled = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        self.read_in_this_step = earlier + buffer.filled().len() - filled;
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
