//! A large batch, compressed with Zstandard. It serves for peers that know no [columns](tallyrun_columns), and for
//! batches that those do not fit. journal/packed-batches.md has the figures.

use std::cell::RefCell;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyrun_consensus::Message;
use zstd_safe::{CCtx, CParameter, DCtx, ResetDirective};

/// A shorter frame would save a packet at most.
const SHORTEST_BYTES: usize = 4 << 10;
/// Each so many bytes become one Zstandard frame of one block. Every block may bring tables of its own, so
/// a liar's thousands of tiny ones would take far longer to decode than any honest frame.
const PIECE_BYTES: usize = 64 << 10;
const MOST_PIECES: usize = Message::MAX_LOAD_BYTES / PIECE_BYTES;
/// Zstandard's magic number, and the descriptor of a frame without optional fields (RFC 8878, 3.1.1).
const HEADER: [u8; 5] = [0x28, 0xb5, 0x2f, 0xfd, 0];

thread_local! {
    static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::default();
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::default();
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Packed(Bytes);

impl Packed {
    /// Absent unless it is worth the time, and saves a quarter.
    pub fn of(frame: &[u8]) -> Option<Self> {
        let sizes = SHORTEST_BYTES..=MOST_PIECES * PIECE_BYTES;
        if !sizes.contains(&frame.len()) {
            return None;
        }
        COMPRESSOR.with_borrow_mut(|compressor| {
            // The last frame may have been given up half way, for want of room.
            compressor.reset(ResetDirective::SessionOnly).ok()?;
            compressor.set_parameter(CParameter::CompressionLevel(1)).ok()?;
            compressor.set_parameter(CParameter::ContentSizeFlag(false)).ok()?;
            let mut packed = vec![0; frame.len() * 3 / 4];
            let mut length = 0;
            for piece in frame.chunks(PIECE_BYTES) {
                let rest = &mut packed[length..];
                compressor.compress2(rest, piece).ok()?;
                length += first_piece(rest)?.len();
            }
            packed.truncate(length);
            Some(Self(packed.into()))
        })
    }

    /// Absent if no honest validator has made it.
    pub fn unpack(&self) -> Option<Vec<u8>> {
        DECOMPRESSOR.with_borrow_mut(|decompressor| {
            let mut rest = &self.0[..];
            let mut frame = Vec::new();
            let mut unpacked = Vec::with_capacity(PIECE_BYTES);
            for _ in 0..MOST_PIECES {
                let piece = first_piece(rest)?;
                decompressor.decompress(&mut unpacked, piece).ok()?;
                frame.extend_from_slice(&unpacked);
                rest = &rest[piece.len()..];
                if rest.is_empty() {
                    return Some(frame);
                }
            }
            None
        })
    }
}

/// The Zstandard frame at the start, if its first block is its last.
fn first_piece(bytes: &[u8]) -> Option<&[u8]> {
    let &[_window, block_header, ..] = bytes.strip_prefix(&HEADER)? else { return None };
    if block_header & 1 == 0 {
        return None;
    }
    bytes.get(..zstd_safe::find_frame_compressed_size(bytes).ok()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ids(bytes: usize) -> Vec<u8> {
        let id = |number: u64| format!("T-{}@{}", number * 7_919, 1_800_000_000_000 + number);
        (0..).flat_map(|number| id(number).into_bytes()).take(bytes).collect()
    }

    /// A frame of blocks that each repeat one byte so many times.
    fn runs(lengths: &[u32]) -> Vec<u8> {
        let mut frame = [&HEADER[..], &[0x38]].concat();
        for (place, length) in lengths.iter().enumerate() {
            let header = length << 3 | 2 | u32::from(place + 1 == lengths.len());
            frame.extend(header.to_le_bytes());
        }
        frame
    }

    fn unpacked_length(bytes: Vec<u8>) -> Option<usize> {
        Packed(bytes.into()).unpack().map(|frame| frame.len())
    }

    #[test]
    fn a_frame_of_any_length_comes_back_whole() {
        for bytes in [SHORTEST_BYTES, PIECE_BYTES, PIECE_BYTES + 1, MOST_PIECES * PIECE_BYTES] {
            let packed = Packed::of(&ids(bytes)).unwrap();
            assert!(packed.0.len() <= bytes * 3 / 4);
            assert_eq!(packed.unpack(), Some(ids(bytes)));
        }
    }

    #[test]
    fn what_would_gain_little_is_left_as_it_is() {
        assert!(Packed::of(&ids(SHORTEST_BYTES - 1)).is_none());
        assert!(Packed::of(&Vec::from_iter((0..PIECE_BYTES).map(|_| rand::random()))).is_none());
    }

    #[test]
    fn a_frame_that_does_not_shrink_keeps_no_later_one_from_being_packed() {
        let noise = Vec::from_iter((0..PIECE_BYTES).map(|_| rand::random()));
        assert!(Packed::of(&noise).is_none());
        assert_eq!(Packed::of(&ids(PIECE_BYTES)).unwrap().unpack(), Some(ids(PIECE_BYTES)));
    }

    #[test]
    fn a_few_bytes_cannot_cost_more_than_the_longest_frame() {
        let full = runs(&[PIECE_BYTES as u32]);
        assert_eq!(unpacked_length(full.repeat(MOST_PIECES)), Some(MOST_PIECES * PIECE_BYTES));
        assert_eq!(unpacked_length(full.repeat(MOST_PIECES + 1)), None);
        assert_eq!(unpacked_length(runs(&[PIECE_BYTES as u32 + 1])), None);
        assert_eq!(unpacked_length(runs(&[1, 1])), None);
    }

    #[test]
    fn one_that_is_cut_short_or_goes_on_is_refused() {
        let packed = Packed::of(&ids(SHORTEST_BYTES)).unwrap().0;
        assert!((0..packed.len()).all(|end| unpacked_length(packed[..end].into()).is_none()));
        assert_eq!(unpacked_length([&packed[..], &[0]].concat()), None);
    }
}
