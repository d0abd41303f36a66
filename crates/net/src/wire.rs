//! What travels inside TLS: frames cut into fragments, so that three streams can share a
//! connection and a vote can overtake a large frame that is half sent.
//!
//! A fragment is a tag byte naming its stream, the number of bytes of the frame still to come as a
//! little-endian `u32`, and then that many bytes or [`FRAGMENT_BYTES`], whichever is less.

use bytes::Bytes;
use tallyrun_protocol::Urgency;

/// Peers that speak another version are refused in the handshake.
pub const WIRE_VERSION: u16 = 3;
pub const MAX_FRAME_BYTES: usize = 16 << 20;

pub(crate) const FRAGMENT_BYTES: usize = 16 << 10;
pub(crate) const STREAMS: usize = 3;
const HEADER_BYTES: usize = 5;
/// A header without a payload, which only shows that the link is alive.
pub(crate) const HEARTBEAT: [u8; HEADER_BYTES] = [0xff, 0, 0, 0, 0];

/// Frames keep their order within a stream. A lower stream is sent first.
pub(crate) fn stream_of(urgency: Urgency) -> usize {
    match urgency {
        Urgency::Urgent => 0,
        Urgency::Prompt | Urgency::Lazy => 1,
        Urgency::Bulk => 2,
    }
}

/// Appends the next fragment of a frame whose unsent part is `rest`, and returns its length.
pub(crate) fn encode_fragment(stream: usize, rest: &[u8], out: &mut Vec<u8>) -> usize {
    let length = rest.len().min(FRAGMENT_BYTES);
    out.push(stream as u8);
    out.extend_from_slice(&(rest.len() as u32).to_le_bytes());
    out.extend_from_slice(&rest[..length]);
    length
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub(crate) enum Malformed {
    #[error("a fragment of unknown stream {0}")]
    Stream(u8),
    #[error("a frame of {0} bytes, which is over the limit")]
    Oversized(usize),
    #[error("a fragment that disagrees with the length of its frame")]
    Length,
}

/// A frame being put together.
#[derive(Default)]
struct Partial {
    bytes: Vec<u8>,
    missing: usize,
}

/// Turns the bytes of one connection back into frames.
#[derive(Default)]
pub(crate) struct Decoder {
    header: [u8; HEADER_BYTES],
    header_filled: usize,
    /// The stream of the fragment being read, and how much of that fragment is still to come.
    stream: usize,
    fragment_missing: usize,
    partial: [Partial; STREAMS],
}

impl Decoder {
    /// Appends the frames that `input` completes, and returns how many fragments began in it.
    pub fn decode(
        &mut self,
        mut input: &[u8],
        max_frame_bytes: usize,
        frames: &mut Vec<Bytes>,
    ) -> Result<usize, Malformed> {
        let mut fragments = 0;
        while !input.is_empty() {
            if self.fragment_missing == 0 {
                let part = take(&mut input, HEADER_BYTES - self.header_filled);
                self.header[self.header_filled..][..part.len()].copy_from_slice(part);
                self.header_filled += part.len();
                if self.header_filled < HEADER_BYTES {
                    break;
                }
                self.header_filled = 0;
                fragments += 1;
                if self.header == HEARTBEAT {
                    continue;
                }
                self.begin_fragment(max_frame_bytes)?;
            }
            let part = take(&mut input, self.fragment_missing);
            let partial = &mut self.partial[self.stream];
            partial.bytes.extend_from_slice(part);
            partial.missing -= part.len();
            self.fragment_missing -= part.len();
            if partial.missing == 0 {
                frames.push(std::mem::take(&mut partial.bytes).into());
            }
        }
        Ok(fragments)
    }

    fn begin_fragment(&mut self, max_frame_bytes: usize) -> Result<(), Malformed> {
        let [tag, length @ ..] = self.header;
        let missing = u32::from_le_bytes(length) as usize;
        let partial = self.partial.get_mut(usize::from(tag)).ok_or(Malformed::Stream(tag))?;
        if missing > max_frame_bytes {
            return Err(Malformed::Oversized(missing));
        }
        if partial.missing == 0 {
            *partial = Partial { bytes: Vec::with_capacity(missing), missing };
        } else if partial.missing != missing {
            return Err(Malformed::Length);
        }
        self.stream = tag.into();
        self.fragment_missing = missing.min(FRAGMENT_BYTES);
        Ok(())
    }
}

fn take<'a>(input: &mut &'a [u8], at_most: usize) -> &'a [u8] {
    let (head, tail) = input.split_at(at_most.min(input.len()));
    *input = tail;
    head
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// A frame of two fragments with a heartbeat, a vote and an empty frame between them.
    fn interleaved() -> (Vec<u8>, Vec<Bytes>) {
        let large: Vec<u8> = (0..FRAGMENT_BYTES + 7).map(|n| n as u8).collect();
        let mut wire = Vec::new();
        let sent = encode_fragment(2, &large, &mut wire);
        wire.extend(HEARTBEAT);
        encode_fragment(0, b"vote", &mut wire);
        encode_fragment(1, b"", &mut wire);
        encode_fragment(2, &large[sent..], &mut wire);
        (wire, vec!["vote".into(), Bytes::new(), large.into()])
    }

    fn decode(wire: &[u8], step: usize) -> Result<Vec<Bytes>, Malformed> {
        let (mut decoder, mut frames) = (Decoder::default(), Vec::new());
        for piece in wire.chunks(step) {
            decoder.decode(piece, MAX_FRAME_BYTES, &mut frames)?;
        }
        Ok(frames)
    }

    #[test]
    fn interleaved_frames_decode_however_the_bytes_are_split() {
        let (wire, frames) = interleaved();
        for step in [1, 2, 3, 5, 7, 4096, wire.len()] {
            assert_eq!(decode(&wire, step), Ok(frames.clone()));
        }
    }

    #[test]
    fn malformed_headers_are_errors() {
        assert_eq!(decode(&[3, 0, 0, 0, 0], 5), Err(Malformed::Stream(3)));
        assert_eq!(decode(&[0, 1, 0, 0, 1], 5), Err(Malformed::Oversized(MAX_FRAME_BYTES + 1)));
        let mut wire = Vec::new();
        encode_fragment(1, &[0; FRAGMENT_BYTES + 2], &mut wire);
        encode_fragment(1, &[0; 3], &mut wire);
        assert_eq!(decode(&wire, 100), Err(Malformed::Length));
    }

    #[test]
    fn damaged_input_never_panics_and_splitting_it_changes_nothing() {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..5000 {
            let (mut wire, _) = interleaved();
            for _ in 0..rng.random_range(1..4) {
                let near_a_header = (FRAGMENT_BYTES + rng.random_range(0..45)) % wire.len();
                wire[near_a_header] = rng.random::<u8>() >> rng.random_range(0..8);
            }
            assert_eq!(decode(&wire, rng.random_range(1..99)), decode(&wire, wire.len()));
        }
    }
}
