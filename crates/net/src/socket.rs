//! UDP sockets: one that listens, and one for each connected peer, all on the validator's port.
//!
//! The system sorts packets into them by their source. Each peer so has a buffer of its own, and
//! one that floods, or is left unread, displaces nobody else's packets. Strangers reach only the
//! listening socket, which carries nothing but handshakes.

use std::io::{self, ErrorKind, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsRawFd, RawFd};
use std::time::{Duration, Instant, SystemTime};

use bytes::BytesMut;
use quinn_proto::EcnCodepoint;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use socket2::{Domain, Type};

use crate::quic::{Arrival, Letter, Packets, Route};

/// What we ask for as each socket's buffers. The system may grant much less.
const BUFFER_BYTES: usize = 4 << 20;
/// One read takes this many packets, or runs of packets that the system has kept together (GRO).
const READ_SLOTS: usize = 8;
const SLOT_BYTES: usize = 1 << 16;
/// The most packets that are given to the system as one run (GSO). They fit in a slot.
const RUN_PACKETS: usize = 44;
/// Asks routers to mark our packets when they are congested, instead of dropping them (ECN).
const ECN_CAPABLE: u32 = 0b10;

#[derive(Debug)]
pub(crate) struct Socket {
    socket: UdpSocket,
    state: UdpSocketState,
    /// Whether the system cuts a run into packets for us.
    offloads: bool,
}

/// Where packets are read into. All sockets share one, so that it stays in the cache.
pub(crate) struct ReadBuffer(Vec<u8>);

impl Default for ReadBuffer {
    fn default() -> Self {
        Self(vec![0; READ_SLOTS * SLOT_BYTES])
    }
}

impl Socket {
    pub(crate) fn listen(address: SocketAddr) -> io::Result<Self> {
        let socket = open(address)?;
        socket.bind(&address.into())?;
        // Only now, so that binding fails if the port is taken, as another validator's will.
        socket.set_reuse_port(true)?;
        Self::new(socket)
    }

    /// A socket on the port that `listening` is bound to, for one peer's packets.
    pub(crate) fn connect(mut listening: SocketAddr, route: Route) -> io::Result<Self> {
        let socket = open(listening)?;
        socket.set_reuse_port(true)?;
        // A machine with several addresses must answer from the one that the peer dialled.
        if let Some(local) = route.local.filter(|it| it.is_ipv4() == listening.is_ipv4()) {
            listening.set_ip(local);
        }
        socket.bind(&listening.into())?;
        socket.connect(&route.remote.into())?;
        // Without marks a link still yields to queues and losses.
        match route.remote.ip().to_canonical().is_ipv4() {
            true => socket.set_tos_v4(ECN_CAPABLE).ok(),
            false => socket.set_tclass_v6(ECN_CAPABLE).ok(),
        };
        Self::new(socket)
    }

    fn new(socket: socket2::Socket) -> io::Result<Self> {
        let socket = UdpSocket::from(socket);
        let state = UdpSocketState::new((&socket).into())?;
        Ok(Self { offloads: state.max_gso_segments() >= RUN_PACKETS, socket, state })
    }

    pub(crate) fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    pub(crate) fn descriptor(&self) -> RawFd {
        self.socket.as_raw_fd()
    }

    /// Reads once, appends the packets, and returns whether the socket may hold more.
    pub(crate) fn receive(&self, buffer: &mut ReadBuffer, arrivals: &mut Vec<Arrival>) -> bool {
        let mut slots = buffer.0.chunks_mut(SLOT_BYTES).map(IoSliceMut::new);
        let mut slots: [_; READ_SLOTS] = std::array::from_fn(|_| slots.next().expect("it has all"));
        let mut details = [RecvMeta::default(); READ_SLOTS];
        let filled = match self.state.recv((&self.socket).into(), &mut slots, &mut details) {
            Ok(filled) => filled,
            // Any other error tells of an earlier packet of ours, and reading it has cleared it.
            Err(error) => return error.kind() != ErrorKind::WouldBlock,
        };
        let (now, wall) = (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
        for (slot, detail) in slots.iter().zip(&details).take(filled) {
            let waited = detail.timestamp.map_or(Duration::ZERO, |at| wall.saturating_sub(at));
            let at = now.checked_sub(waited).unwrap_or(now);
            let route = Route { remote: detail.addr, local: detail.dst_ip };
            let ecn = detail.ecn.and_then(|ecn| EcnCodepoint::from_bits(ecn as u8));
            let mut run = BytesMut::from(&slot[..detail.len]);
            while !run.is_empty() {
                let bytes = run.split_to(detail.stride.clamp(1, run.len()));
                arrivals.push(Arrival { route, at, ecn, bytes });
            }
        }
        filled == READ_SLOTS
    }

    /// Sends to any address. A packet that the system will not take is as good as lost on the way.
    pub(crate) fn post(&self, letter: &Letter) {
        let transmit = Transmit {
            destination: letter.route.remote,
            src_ip: letter.route.local,
            contents: &letter.bytes,
            ecn: None,
            segment_size: None,
        };
        if let Err(error) = self.state.try_send((&self.socket).into(), &transmit) {
            tracing::debug!(to = %letter.route.remote, %error, "cannot send");
        }
    }

    /// Sends to the connected peer. What the system will not take shows in its reports as lost.
    pub(crate) fn send(&mut self, packets: &Packets) {
        for (length, run) in packets.runs(if self.offloads { RUN_PACKETS } else { 1 }) {
            if run.len() > length {
                let Err(error) = self.send_run(length, run) else { continue };
                // This is how a device says that it cannot cut runs.
                self.offloads &= error.raw_os_error() != Some(nix::libc::EIO);
            }
            for packet in run.chunks(length) {
                self.socket.send(packet).ok();
            }
        }
    }

    #[cfg(target_os = "linux")]
    fn send_run(&self, length: usize, run: &[u8]) -> io::Result<usize> {
        use nix::sys::socket::{ControlMessage, MsgFlags, sendmsg};
        let (run, cut) =
            ([io::IoSlice::new(run)], [ControlMessage::UdpGsoSegments(&(length as u16))]);
        Ok(sendmsg::<()>(self.descriptor(), &run, &cut, MsgFlags::empty(), None)?)
    }

    #[cfg(not(target_os = "linux"))]
    fn send_run(&self, _: usize, _: &[u8]) -> io::Result<usize> {
        Err(ErrorKind::Unsupported.into())
    }
}

fn open(address: SocketAddr) -> io::Result<socket2::Socket> {
    let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    if address.is_ipv6() {
        socket.set_only_v6(false).ok();
    }
    socket.set_recv_buffer_size(BUFFER_BYTES).ok();
    socket.set_send_buffer_size(BUFFER_BYTES).ok();
    Ok(socket)
}
