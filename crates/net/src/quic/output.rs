//! The one place where QUIC is asked for packets.
//!
//! A peer can bring QUIC to have something to send that never fits in a packet. It then makes a packet
//! whenever it is asked, for ever, and no window stops it here.

use std::ops::ControlFlow;
use std::time::Instant;

use quinn_proto::Connection;

/// Twice the longest honest flight, which is a handshake's with all its probes.
pub(super) const MOST_PACKETS: usize = 12;

/// The connection must be dropped, or each packet of the peer's would buy as many again.
#[derive(Debug, thiserror::Error)]
#[error("it has left QUIC with something to send that never fits")]
pub(super) struct Endless;

/// Hands QUIC's packets to `take`, until there are no more or it has enough.
pub(super) fn drain(
    quic: &mut Connection,
    scratch: &mut Vec<u8>,
    now: Instant,
    mut take: impl FnMut(&mut Connection, &[u8]) -> ControlFlow<()>,
) -> Result<(), Endless> {
    for _ in 0..MOST_PACKETS {
        // QUIC must start at the beginning of a buffer.
        scratch.clear();
        let Some(packet) = quic.poll_transmit(now, 1, scratch) else { return Ok(()) };
        if take(quic, &scratch[..packet.size]).is_break() {
            return Ok(());
        }
    }
    Err(Endless)
}
