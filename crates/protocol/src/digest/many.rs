//! BLAKE3 of many short inputs at once, one in each lane of a vector.
//!
//! A short hash by itself waits for each of its 14 steps in turn. `blake3` fills lanes only with whole blocks,
//! and no id ends on one. So its compression is written out here, as a loop that the compiler vectorises.

use serde::Serialize;

use super::{Digest, put_heading};
use crate::codec;

const LANES: usize = 16;
/// Every instruction fits with its heading. What does not is hashed by itself.
const ROOM_BYTES: usize = 4 * blake3::BLOCK_LEN;

// From the BLAKE3 specification.
const IV: [u32; 8] = [
    0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19,
];
const PERMUTATION: [usize; 16] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
const CHUNK_START: u32 = 1;
const CHUNK_END: u32 = 2;
const ROOT: u32 = 8;

type Words = [u32; LANES];

/// Gathers inputs of one purpose, and gives their digests in the same order.
pub struct Digests<'a> {
    purpose: &'a str,
    /// Where an input begins, after the heading.
    start: usize,
    /// Each is zeros beyond its length.
    rooms: [[u8; ROOM_BYTES]; LANES],
    lengths: Words,
    waiting: usize,
    done: Vec<Digest>,
}

impl<'a> Digests<'a> {
    pub fn new(purpose: &'a str, capacity: usize) -> Self {
        let mut room = [0; ROOM_BYTES];
        let start = put_heading(&mut room, purpose);
        let done = Vec::with_capacity(capacity);
        Self { purpose, start, rooms: [room; LANES], lengths: [0; LANES], waiting: 0, done }
    }

    /// [`Digest::of`] each value.
    #[inline]
    pub fn of<T: Serialize>(purpose: &'a str, values: impl Iterator<Item = T>) -> Vec<Digest> {
        let mut digests = Self::new(purpose, values.size_hint().0);
        values.for_each(|value| digests.add(&value));
        digests.finish()
    }

    /// As [`Digest::of`].
    #[inline]
    pub fn add<T: Serialize + ?Sized>(&mut self, value: &T) {
        match codec::encode_in(&mut self.rooms[self.waiting][self.start..], value) {
            Ok(len) => self.end_input(self.start + len),
            Err(len) => self.add_long(Digest::of_long(self.purpose, value, len)),
        }
    }

    /// As [`Digest::of_bytes`], of one part after the other.
    #[inline]
    pub fn add_bytes(&mut self, first: &[u8], second: &[u8]) {
        let end = self.start + first.len() + second.len();
        let Some(room) = self.rooms[self.waiting].get_mut(self.start..end) else {
            return self.add_long(Digest::of_bytes(self.purpose, &[first, second].concat()));
        };
        room[..first.len()].copy_from_slice(first);
        room[first.len()..].copy_from_slice(second);
        self.end_input(end);
    }

    pub fn finish(mut self) -> Vec<Digest> {
        self.hash_waiting();
        self.done
    }

    #[inline]
    fn end_input(&mut self, end: usize) {
        self.lengths[self.waiting] = end as u32;
        self.waiting += 1;
        if self.waiting == LANES {
            self.hash_waiting();
        }
    }

    #[cold]
    fn add_long(&mut self, digest: Digest) {
        self.rooms[self.waiting][self.start..].fill(0);
        self.hash_waiting();
        self.done.push(digest);
    }

    fn hash_waiting(&mut self) {
        let count = std::mem::take(&mut self.waiting);
        // All lanes take about as long as four inputs one at a time.
        match (count > 4).then(|| hash_with_vectors(&self.rooms, &self.lengths)).flatten() {
            Some(digests) => self.done.extend(&digests[..count]),
            None => {
                let inputs = self.rooms.iter().zip(self.lengths).take(count);
                let hash = |(room, len): (&[u8; _], u32)| blake3::hash(&room[..len as usize]);
                self.done.extend(inputs.map(|input| Digest(hash(input).into())));
            }
        }
        self.rooms[..count].iter_mut().for_each(|room| room[self.start..].fill(0));
        self.lengths = [0; LANES];
    }
}

/// Nothing if the processor has no vectors that are wide enough to gain.
#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "the lanes make a short hash three times as fast")]
fn hash_with_vectors(
    rooms: &[[u8; ROOM_BYTES]; LANES],
    lengths: &Words,
) -> Option<[Digest; LANES]> {
    #[target_feature(enable = "avx512f")]
    fn avx512(rooms: &[[u8; ROOM_BYTES]; LANES], lengths: &Words) -> [Digest; LANES] {
        hash(rooms, lengths)
    }

    #[target_feature(enable = "avx2")]
    fn avx2(rooms: &[[u8; ROOM_BYTES]; LANES], lengths: &Words) -> [Digest; LANES] {
        hash(rooms, lengths)
    }

    if is_x86_feature_detected!("avx512f") {
        // SAFETY: The processor has these instructions, and the function is otherwise safe.
        return Some(unsafe { avx512(rooms, lengths) });
    }
    // SAFETY: Likewise.
    is_x86_feature_detected!("avx2").then(|| unsafe { avx2(rooms, lengths) })
}

#[cfg(not(target_arch = "x86_64"))]
fn hash_with_vectors(
    rooms: &[[u8; ROOM_BYTES]; LANES],
    lengths: &Words,
) -> Option<[Digest; LANES]> {
    cfg!(target_feature = "neon").then(|| hash(rooms, lengths))
}

/// A lane whose input has ended keeps its value while the others go on.
#[inline(always)]
fn hash(rooms: &[[u8; ROOM_BYTES]; LANES], lengths: &Words) -> [Digest; LANES] {
    const BLOCK: u32 = blake3::BLOCK_LEN as u32;
    let mut values = IV.map(|word| [word; LANES]);
    for block in 0..lengths.iter().fold(0, |most, &len| len.max(most)).div_ceil(BLOCK) {
        let mut message = [[0; LANES]; 16];
        for (lane, room) in rooms.iter().enumerate() {
            let words = &room.as_chunks().0[16 * block as usize..][..16];
            for (word, bytes) in message.iter_mut().zip(words) {
                word[lane] = u32::from_le_bytes(*bytes);
            }
        }
        let first = if block == 0 { CHUNK_START } else { 0 };
        for lane in 0..LANES {
            let left = lengths[lane].saturating_sub(BLOCK * block);
            let flags = first | if left <= BLOCK { CHUNK_END | ROOT } else { 0 };
            let mut state = [0; 16];
            let mut words = [0; 16];
            for at in 0..8 {
                state[at] = values[at][lane];
            }
            state[8..].copy_from_slice(&[IV[0], IV[1], IV[2], IV[3], 0, 0, left.min(BLOCK), flags]);
            for at in 0..16 {
                words[at] = message[at][lane];
            }
            compress(&mut state, words);
            for at in 0..8 {
                let before = values[at][lane];
                values[at][lane] = if left > 0 { state[at] ^ state[at + 8] } else { before };
            }
        }
    }
    let mut digests = [Digest::ZERO; LANES];
    for (lane, digest) in digests.iter_mut().enumerate() {
        for (bytes, word) in digest.0.as_chunks_mut().0.iter_mut().zip(&values) {
            *bytes = word[lane].to_le_bytes();
        }
    }
    digests
}

/// The rounds are written out, since only an innermost loop is vectorised.
#[inline(always)]
fn compress(state: &mut [u32; 16], words: [u32; 16]) {
    let words = round(state, words);
    let words = round(state, words);
    let words = round(state, words);
    let words = round(state, words);
    let words = round(state, words);
    let words = round(state, words);
    round(state, words);
}

/// Returns the words in the next round's order.
#[inline(always)]
fn round(state: &mut [u32; 16], words: [u32; 16]) -> [u32; 16] {
    mix(state, [0, 4, 8, 12], words[0], words[1]);
    mix(state, [1, 5, 9, 13], words[2], words[3]);
    mix(state, [2, 6, 10, 14], words[4], words[5]);
    mix(state, [3, 7, 11, 15], words[6], words[7]);
    mix(state, [0, 5, 10, 15], words[8], words[9]);
    mix(state, [1, 6, 11, 12], words[10], words[11]);
    mix(state, [2, 7, 8, 13], words[12], words[13]);
    mix(state, [3, 4, 9, 14], words[14], words[15]);
    let mut next = [0; 16];
    for at in 0..16 {
        next[at] = words[PERMUTATION[at]];
    }
    next
}

#[inline(always)]
fn mix(state: &mut [u32; 16], [a, b, c, d]: [usize; 4], first: u32, second: u32) {
    state[a] = state[a].wrapping_add(state[b]).wrapping_add(first);
    state[d] = (state[d] ^ state[a]).rotate_right(16);
    state[c] = state[c].wrapping_add(state[d]);
    state[b] = (state[b] ^ state[c]).rotate_right(12);
    state[a] = state[a].wrapping_add(state[b]).wrapping_add(second);
    state[d] = (state[d] ^ state[a]).rotate_right(8);
    state[c] = state[c].wrapping_add(state[d]);
    state[b] = (state[b] ^ state[c]).rotate_right(7);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inputs_of_every_length_beside_any_others_hash_as_they_do_alone() {
        for (count, stride, longest) in [(0, 1, 1), (5, 70, 230), (700, 37, 230), (700, 1, 300)] {
            let input = |nth: usize| {
                Vec::from_iter((0..nth * stride % longest).map(|at| (at * 151 + nth) as u64 % 130))
            };
            let inputs = Vec::from_iter((0..count).map(input));
            let alone = Vec::from_iter(inputs.iter().map(|input| Digest::of("test", input)));
            assert_eq!(Digests::of("test", inputs.iter()), alone);

            let mut digests = Digests::new("test", 0);
            for bytes in inputs.iter().map(codec::encode) {
                let (first, second) = bytes.split_at(bytes.len() / 3);
                digests.add_bytes(first, second);
            }
            assert_eq!(digests.finish(), alone);
        }
    }
}
