//! One established connection: a non-blocking socket, its TLS session and its decoder.

use std::io::{self, BufRead, ErrorKind, Write};
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::net::TcpStream;
use tallyrun_protocol::ValidatorId;
use tokio::sync::oneshot;
use tokio_rustls::TlsStream;

use crate::socket;
use crate::wire::Decoder;

/// What one read took from the socket.
#[derive(Default)]
pub(crate) struct Intake {
    pub bytes: usize,
    /// TLS records and fragments.
    pub pieces: usize,
    /// Whether the socket may hold more.
    pub more: bool,
    /// How long the bytes had been in the socket, at least.
    pub waited: Duration,
}

pub(crate) struct Connection {
    pub peer: ValidatorId,
    pub socket: TcpStream,
    pub last_read: Instant,
    pub last_write: Instant,
    /// The peer has closed its end. No further event will come, so read until the end shows.
    pub hung_up: bool,
    tls: rustls::Connection,
    decoder: Decoder,
    _alive: oneshot::Sender<()>,
}

impl Connection {
    /// Takes over from a finished handshake. The receiver resolves when the connection is dropped.
    pub fn new(
        peer: ValidatorId,
        stream: TlsStream<tokio::net::TcpStream>,
    ) -> io::Result<(Self, oneshot::Receiver<()>)> {
        let (socket, mut tls): (_, rustls::Connection) = match stream {
            TlsStream::Client(stream) => {
                let (socket, tls) = stream.into_inner();
                (socket, tls.into())
            }
            TlsStream::Server(stream) => {
                let (socket, tls) = stream.into_inner();
                (socket, tls.into())
            }
        };
        // The hub adds nothing while anything is unsent, which is bound enough.
        tls.set_buffer_limit(None);
        let (alive, dropped) = oneshot::channel();
        let now = Instant::now();
        let connection = Self {
            peer,
            socket: TcpStream::from_std(socket.into_std()?),
            last_read: now,
            last_write: now,
            hung_up: false,
            tls,
            decoder: Decoder::default(),
            _alive: alive,
        };
        Ok((connection, dropped))
    }

    /// Reads the socket once, and appends the frames that this completes.
    pub fn read(
        &mut self,
        scratch: &mut [u8],
        max_frame_bytes: usize,
        frames: &mut Vec<Bytes>,
    ) -> io::Result<Intake> {
        // The handshake may have read past its own end.
        let mut pieces = self.decode(max_frame_bytes, frames)?;
        let (bytes, waited) = match socket::receive(&self.socket, scratch) {
            Ok((0, _)) => {
                return Err(io::Error::new(ErrorKind::UnexpectedEof, "closed by the peer"));
            }
            Ok(received) => received,
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(Intake::default()),
            Err(error) => return Err(error),
        };
        let mut ciphertext = &scratch[..bytes];
        while !ciphertext.is_empty() {
            if self.tls.read_tls(&mut ciphertext)? == 0 {
                return Err(io::Error::new(ErrorKind::UnexpectedEof, "closed by the peer"));
            }
            self.tls.process_new_packets().map_err(io::Error::other)?;
            pieces += self.decode(max_frame_bytes, frames)?;
        }
        // A short read emptied the socket, which saves the call that would only say so.
        Ok(Intake { bytes, pieces, more: bytes == scratch.len() || self.hung_up, waited })
    }

    fn decode(&mut self, max_frame_bytes: usize, frames: &mut Vec<Bytes>) -> io::Result<usize> {
        let mut reader = self.tls.reader();
        let mut pieces = 0;
        while let Ok(record @ [_, ..]) = reader.fill_buf() {
            let length = record.len();
            let fragments = self.decoder.decode(record, max_frame_bytes, frames);
            pieces += 1 + fragments.map_err(io::Error::other)?;
            reader.consume(length);
        }
        Ok(pieces)
    }

    /// Whether the socket has yet to take some of what was written.
    pub fn is_backed_up(&self) -> bool {
        self.tls.wants_write()
    }

    /// Encrypts `plaintext`, and gives the socket all that it will take. Returns how much that was.
    pub fn write(&mut self, plaintext: &[u8]) -> io::Result<usize> {
        self.tls.writer().write_all(plaintext)?;
        let mut written = 0;
        while self.tls.wants_write() {
            match self.tls.write_tls(&mut self.socket) {
                Ok(bytes) => written += bytes,
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        Ok(written)
    }
}
