//! How a parcel is cut into shards, and how a lost one is rebuilt.
//!
//! The data shards are dealt out to *groups* in turn, and each group has one shard of parity, the
//! XOR of its members. So each group survives the loss of any one shard, and a run of lost packets
//! falls on different groups. The work follows the bytes, whatever shape a peer names.

use std::iter::StepBy;
use std::ops::Range;

use super::datagram::LONGEST_SHARD;

/// A group has at most this many data shards, so a long parcel's parity is a sixteenth of it.
const GROUP_SHARDS: u16 = 16;
/// A parcel is cut evenly into shards that fill more than half of a datagram, so none is shorter.
const LEAST_SHARD_BYTES: u16 = 512;
/// With their parity, so many shards can be numbered in 16 bits. The longest frame needs half.
const MOST_SHARDS: u32 = 1 << 15;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Shape {
    /// The parcel's bytes. The last data shard is filled up with zeros.
    pub length: u32,
    pub shard_bytes: u16,
}

impl Shape {
    /// For a parcel that is not empty.
    pub(crate) fn choose(length: usize) -> Self {
        let shard_bytes = length.div_ceil(length.div_ceil(LONGEST_SHARD));
        Self { length: length as u32, shard_bytes: shard_bytes as u16 }
    }

    /// A shape that a peer named, if an honest one could have chosen it.
    pub(crate) fn checked(length: u32, shard_bytes: u16) -> Option<Self> {
        let data = (shard_bytes > 0).then(|| length.div_ceil(shard_bytes.into()))?;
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

    /// Extends a parcel's bytes to all of its shards.
    pub(crate) fn encode(self, buffer: &mut Vec<u8>) {
        buffer.resize(self.buffer_bytes(), 0);
        let (data, parity) = buffer.split_at_mut(self.place(self.data()).start);
        for (shard, index) in data.chunks(self.shard_bytes.into()).zip(0..) {
            xor(&mut parity[self.place(self.group_of(index))], shard);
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
        for _ in 0..200 {
            let frame = Vec::from_iter((0..rng.random_range(1_401..60_000)).map(|_| rng.random()));
            let mut buffer = [&(frame.len() as u32).to_le_bytes()[..], &frame].concat();
            let shape = Shape::choose(buffer.len());
            shape.encode(&mut buffer);
            let (mut incoming, mut frames) = (Incoming::new(MAX_FRAME_BYTES), Vec::new());
            for group in 0..shape.groups() {
                let mut shards = Vec::from_iter(shape.members(group).chain([shape.data() + group]));
                shards.swap_remove(rng.random_range(0..shards.len()));
                for index in shards {
                    let shard = Shard {
                        parcel: 0,
                        is_bulk: false,
                        shape,
                        index,
                        bytes: &buffer[shape.place(index)],
                    };
                    incoming.take(&shard, &mut frames, &mut LinkStatus::default()).unwrap();
                }
            }
            assert!(frames == [frame]);
        }
    }

    #[test]
    fn every_shape_that_is_chosen_is_accepted_and_has_little_parity() {
        for shape in (1..5_000).chain([42_000, MAX_FRAME_BYTES + 4]).map(Shape::choose) {
            assert_eq!(Shape::checked(shape.length, shape.shard_bytes), Some(shape));
        }
        let parity = |length| Shape::choose(length).parity();
        assert_eq!([5_000, 42_000, MAX_FRAME_BYTES].map(parity), [5..6, 36..39, 14_303..15_197]);
    }
}
