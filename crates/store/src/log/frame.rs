//! A frame: a length, a checksum and a payload.
//!
//! The checksum covers the frame's position too, so that bytes which the disk put in the wrong
//! place, or a frame hidden inside a peer's batch, do not pass for one.

use serde::{Deserialize, Serialize};
use tallyrun_protocol::codec;

pub(crate) const HEADER: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Position {
    pub segment: u32,
    pub offset: u32,
}

impl Position {
    pub(crate) fn start_of(segment: u32) -> Self {
        Self { segment, offset: 0 }
    }

    pub(crate) fn after(self, bytes: usize) -> Self {
        let offset = u32::try_from(self.offset as usize + bytes);
        Self { offset: offset.expect("a segment is rolled long before 4 GiB"), ..self }
    }
}

/// Where a frame is, header included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Place {
    pub start: Position,
    pub len: u32,
}

impl Place {
    pub(crate) fn end(self) -> Position {
        self.start.after(self.len as usize)
    }
}

/// Adds a frame that is destined for `start` to the end of `buffer`.
pub(crate) fn push(
    buffer: &mut Vec<u8>,
    start: Position,
    write: impl FnOnce(&mut Vec<u8>),
) -> Place {
    let at = buffer.len();
    buffer.extend([0; HEADER]);
    write(buffer);
    let len = u32::try_from(buffer.len() - at).expect("a record is far below 4 GiB");
    let (header, payload) = buffer[at..].split_at_mut(HEADER);
    header[..4].copy_from_slice(&len.to_le_bytes());
    header[4..].copy_from_slice(&checksum(start, payload));
    Place { start, len }
}

/// What [`push`] takes to write a value.
pub(crate) fn encoding(value: &impl Serialize) -> impl FnOnce(&mut Vec<u8>) {
    move |buffer| *buffer = codec::encode_into(std::mem::take(buffer), value)
}

/// The length that a header claims for its frame.
pub(crate) fn claimed_len(header: &[u8; HEADER]) -> u32 {
    u32::from_le_bytes([header[0], header[1], header[2], header[3]])
}

/// The payload, if `frame` is exactly what was pushed for `start`.
pub(crate) fn payload(frame: &[u8], start: Position) -> Option<&[u8]> {
    let (header, payload) = frame.split_first_chunk()?;
    let whole = claimed_len(header) as usize == frame.len();
    (whole && header[4..] == checksum(start, payload)).then_some(payload)
}

fn checksum(start: Position, payload: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&(u64::from(start.segment) << 32 | u64::from(start.offset)).to_le_bytes());
    hasher.update(payload);
    hasher.finalize().to_le_bytes()
}
