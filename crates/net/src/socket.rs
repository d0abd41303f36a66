//! Opening TCP sockets, with the options that keep a vote's way short.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, AsRawFd};
use std::time::{Duration, SystemTime};

use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
use nix::sys::time::TimeValLike;
use socket2::{Domain, Socket, Type};
use tokio::net::{TcpSocket, TcpStream};

/// Enough for every peer of a large network to dial at once.
const BACKLOG: i32 = 1024;

pub(crate) fn listen(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let socket = open(address)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(socket.into())
}

/// Connects from the address `source`, if that can reach `target`, so that a firewall sees one
/// address for each validator.
pub(crate) async fn connect(source: IpAddr, target: SocketAddr) -> io::Result<TcpStream> {
    let socket = open(target)?;
    let reaches = source.is_ipv4() == target.is_ipv4()
        && (target.ip().is_loopback() || !source.is_loopback());
    if reaches && !source.is_unspecified() {
        // Leave the choice of port until the target is known, or 300 validators on one address
        // would need more ports than there are.
        #[cfg(target_os = "linux")]
        setsockopt(&socket, sockopt::IpBindAddressNoPort, &true)?;
        socket.bind(&SocketAddr::new(source, 0).into())?;
    }
    let stream = TcpSocket::from_std_stream(socket.into()).connect(target).await?;
    // Dialling a closed local port can be given that very port as its source, and then succeeds.
    if stream.local_addr()? == target {
        return Err(io::ErrorKind::ConnectionRefused.into());
    }
    Ok(stream)
}

/// Has the kernel note when bytes arrive, for [`receive`] to report.
pub(crate) fn stamp_arrivals(socket: &impl AsFd) -> io::Result<()> {
    Ok(setsockopt(socket, sockopt::ReceiveTimestamp, &true)?)
}

/// Reads once. Returns how many bytes, and how long the last of them had waited, or zero if the
/// kernel does not say.
pub(crate) fn receive(socket: &impl AsRawFd, into: &mut [u8]) -> io::Result<(usize, Duration)> {
    #[repr(align(8))]
    struct Control([u8; 32]);
    let (mut slices, mut control) = ([IoSliceMut::new(into)], Control([0; 32]));
    let received =
        recvmsg::<()>(socket.as_raw_fd(), &mut slices, Some(&mut control.0), MsgFlags::empty())?;
    let waited = received.cmsgs()?.find_map(|message| {
        let ControlMessageOwned::ScmTimestamp(stamp) = message else { return None };
        let stamp = Duration::from_micros(stamp.num_microseconds().try_into().ok()?);
        (SystemTime::UNIX_EPOCH + stamp).elapsed().ok()
    });
    Ok((received.bytes, waited.unwrap_or_default()))
}

/// The kernel's smoothed round trip, or zero where it does not say.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no library that we use reads TCP_INFO")]
pub(crate) fn round_trip(socket: &impl AsRawFd) -> Duration {
    use nix::libc;
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` is plain numbers, and the kernel writes at most `length` bytes of it.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let into = (&raw mut info).cast();
        libc::getsockopt(socket.as_raw_fd(), libc::SOL_TCP, libc::TCP_INFO, into, &mut length);
        info
    };
    Duration::from_micros(info.tcpi_rtt.into())
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn round_trip(_: &impl AsRawFd) -> Duration {
    Duration::ZERO
}

/// An accepted socket inherits these options from its listener.
fn open(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_nonblocking(true)?;
    socket.set_tcp_nodelay(true)?;
    // Neither an old connection nor a neighbour's outgoing one may keep a restarted validator
    // from its port.
    socket.set_reuse_address(true)?;
    #[cfg(target_os = "linux")]
    {
        // Bytes that the kernel has accepted but not sent can no longer be overtaken.
        socket.set_tcp_notsent_lowat(32 << 10)?;
        // BBR paces a burst over the round trip, which holds back the votes in it.
        if let Err(error) = socket.set_tcp_congestion(b"cubic") {
            tracing::debug!(%error, "CUBIC is not available");
        }
    }
    Ok(socket)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};
    use std::time::Instant;

    use super::*;

    #[test]
    fn a_read_tells_how_long_its_bytes_waited_and_never_more() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (receiver, _) = listener.accept().unwrap();
        stamp_arrivals(&receiver).unwrap();
        let pause = Duration::from_millis(5);
        // The kernel starts stamping a moment after it is asked to.
        assert!((0..2_000).any(|_| {
            let sent = Instant::now();
            sender.write_all(b"x").unwrap();
            std::thread::sleep(pause);
            let (bytes, waited) = receive(&receiver, &mut [0; 8]).unwrap();
            // A stamp is rounded down to a microsecond.
            assert!(bytes == 1 && waited <= sent.elapsed() + Duration::from_micros(1));
            waited >= pause
        }));
    }
}
