//! How a parcel is cut into shards, and how a lost one is rebuilt.
//!
//! The data shards are dealt out to *groups* in turn, and each group has one shard of parity, the
//! XOR of its members. So each group survives the loss of any one shard, and a run of lost packets
//! falls on different groups. The work follows the bytes, whatever shape a peer names.

use std::iter::StepBy;
use std::ops::Range;

use bytes::Bytes;

use super::datagram::{LONGEST_SHARD, MOST_PADDING};

/// A group has at most this many data shards, so a long parcel's parity is a sixteenth of it.
pub(super) const GROUP_SHARDS: u16 = 16;
/// A parcel is cut evenly into shards that fill more than half of a datagram, so none is shorter.
const LEAST_SHARD_BYTES: u16 = 512;
/// A parcel of up to this many shards is cut so that its packets, with what else they carry, are equally
/// long. The system then takes them in one call.
const EVEN_SHARDS: usize = 8;
/// The first shard is sent without its zeros, in units of this many.
const OMITTED_UNIT: usize = EVEN_SHARDS;
/// With their parity, so many shards can be numbered in 16 bits. The longest frame needs half.
const MOST_SHARDS: u32 = 1 << 15;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Shape {
    /// The parcel's bytes. Zeros go before them, to fill up the first data shard.
    pub length: u32,
    pub shard_bytes: u16,
}

impl Shape {
    /// For a parcel that is not empty. Its first shard is to share a datagram with so many bytes `beside`
    /// it, and its parity with `beside_parity`.
    pub(crate) fn choose(length: usize, beside: usize, beside_parity: usize) -> Self {
        let even = || {
            let total = length + beside;
            if total <= LONGEST_SHARD - MOST_PADDING {
                return Some(length);
            }
            let count = total.div_ceil(LONGEST_SHARD - MOST_PADDING - beside_parity);
            let bytes = (total / count).max(length.div_ceil(count));
            (count <= EVEN_SHARDS && bytes >= LEAST_SHARD_BYTES.into()).then_some(bytes)
        };
        let shares = beside.max(beside_parity) < LEAST_SHARD_BYTES.into();
        let alone = || length.div_ceil(length.div_ceil(LONGEST_SHARD));
        let shard_bytes = shares.then(even).flatten().unwrap_or_else(alone);
        Self { length: length as u32, shard_bytes: shard_bytes as u16 }
    }

    /// A shape that a peer named, if an honest one could have chosen it.
    pub(crate) fn checked(length: u32, shard_bytes: u16) -> Option<Self> {
        let fits = (1..=LONGEST_SHARD).contains(&shard_bytes.into());
        let data = fits.then(|| length.div_ceil(shard_bytes.into()))?;
        let is_cut = (2..MOST_SHARDS).contains(&data) && shard_bytes >= LEAST_SHARD_BYTES;
        (is_cut || length == u32::from(shard_bytes)).then_some(Self { length, shard_bytes })
    }

    pub(crate) fn data(self) -> u16 {
        self.length.div_ceil(self.shard_bytes.into()) as u16
    }

    pub(crate) fn groups(self) -> u16 {
        self.data().div_ceil(GROUP_SHARDS)
    }

    /// The parity follows the data, in the order of the groups.
    pub(crate) fn parity(self) -> Range<u16> {
        self.data()..self.data() + self.groups()
    }

    pub(crate) fn group_of(self, index: u16) -> u16 {
        index.checked_sub(self.data()).unwrap_or(index % self.groups())
    }

    /// The data shards of a group.
    pub(crate) fn members(self, group: u16) -> StepBy<Range<u16>> {
        (group..self.data()).step_by(self.groups().into())
    }

    /// How many data shards one bit of a report stands for.
    pub(crate) fn with_bit(self, bit: u16) -> u16 {
        self.data().saturating_sub(bit).div_ceil(32)
    }

    /// The bytes of the data shards that these bits stand for.
    pub(crate) fn bytes_with(self, bits: u32) -> usize {
        let shards = (0..32).filter(|bit| bits >> bit & 1 == 1).map(|bit| self.with_bit(bit));
        self.place(shards.sum()).start
    }

    /// Where a shard lies in a buffer that holds them all.
    pub(crate) fn place(self, index: u16) -> Range<usize> {
        let (index, bytes) = (usize::from(index), usize::from(self.shard_bytes));
        index * bytes..(index + 1) * bytes
    }

    pub(crate) fn buffer_bytes(self) -> usize {
        self.place(self.parity().end).start
    }

    /// How many zeros go before the parcel's bytes.
    pub(crate) fn zeros(self) -> usize {
        self.place(self.data()).start - self.length as usize
    }

    /// How many of its last bytes a shard is sent as.
    pub(crate) fn sent_bytes(self, index: u16) -> usize {
        let omitted = if index == 0 { self.zeros() / OMITTED_UNIT * OMITTED_UNIT } else { 0 };
        usize::from(self.shard_bytes) - omitted
    }

    /// Writes a shard of the parcel of these frames over zeros, of which there are its `sent_bytes`.
    pub(crate) fn write(self, frames: &[Bytes], index: u16, out: &mut [u8]) {
        if index < self.data() {
            self.gather(frames, index, out, <[u8]>::copy_from_slice);
        } else {
            for member in self.members(self.group_of(index)) {
                self.gather(frames, member, out, xor);
            }
        }
    }

    /// Has `put` bring each piece of a data shard to its place in `out`, which ends where the shard does.
    /// A parcel is each frame's length, and then its bytes.
    fn gather(self, frames: &[Bytes], index: u16, out: &mut [u8], put: impl Fn(&mut [u8], &[u8])) {
        let end = self.place(index).end;
        let start = end - out.len();
        let mut at = self.zeros();
        for frame in frames {
            for piece in [&(frame.len() as u32).to_le_bytes()[..], frame] {
                let (from, to) = (at.max(start), (at + piece.len()).min(end));
                if from < to {
                    put(&mut out[from - start..to - start], &piece[from - at..to - at]);
                }
                at += piece.len();
            }
            if at >= end {
                return;
            }
        }
    }
}

pub(super) fn xor(sum: &mut [u8], shard: &[u8]) {
    sum.iter_mut().zip(shard).for_each(|(sum, byte)| *sum ^= byte);
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::live::datagram::Shard;
    use crate::live::incoming::Incoming;
    use crate::{LinkStatus, MAX_FRAME_BYTES};

    #[test]
    fn the_loss_of_any_one_shard_in_each_group_is_repaired() {
        let mut rng = StdRng::seed_from_u64(1);
        for longest in [5_000, 60_000].repeat(200) {
            let frame = Vec::from_iter((0..rng.random_range(1_401..longest)).map(|_| rng.random()));
            let frame = Bytes::from(frame);
            let shape = Shape::choose(4 + frame.len(), rng.random_range(0..600), 0);
            let (mut incoming, mut frames) = (Incoming::new(MAX_FRAME_BYTES), Vec::new());
            for group in 0..shape.groups() {
                let mut shards = Vec::from_iter(shape.members(group).chain([shape.data() + group]));
                shards.swap_remove(rng.random_range(0..shards.len()));
                for index in shards {
                    let bytes = &mut vec![0; shape.sent_bytes(index)];
                    shape.write(std::slice::from_ref(&frame), index, bytes);
                    let shard = Shard { parcel: 0, is_bulk: false, shape, index, bytes };
                    incoming.take(&shard, &mut frames, &mut LinkStatus::default()).unwrap();
                }
            }
            assert!(frames == [frame]);
        }
    }

    #[test]
    fn every_shape_that_is_chosen_is_accepted_and_has_little_parity() {
        for length in (1..10_000).chain([42_000, MAX_FRAME_BYTES + 4]) {
            for (beside, beside_parity) in [(0, 0), (30, 0), (180, 150), (511, 511), (1_186, 1_186)]
            {
                let shape = Shape::choose(length, beside, beside_parity);
                assert_eq!(Shape::checked(shape.length, shape.shard_bytes), Some(shape));
                assert!(usize::from(shape.shard_bytes) <= LONGEST_SHARD);
            }
        }
        let parity = |length| Shape::choose(length, 0, 0).parity();
        assert_eq!([5_000, 42_000, MAX_FRAME_BYTES].map(parity), [5..6, 36..39, 14_303..15_197]);
    }
}
