//! How a parcel is cut into shards, how much parity it gets, and how lost shards are rebuilt.
//!
//! Any `data` of a parcel's shards give back the whole. One parity shard is the XOR of the others,
//! and more are a Reed-Solomon code.

use std::ops::Range;

use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};

/// An urgent parcel of up to this many shards is simply sent twice. That survives the loss of all
/// of its first packets, which a little parity would not.
const MOST_REPEATED: usize = 8;
/// The code allows this many data shards with any amount of parity. The longest frame needs half.
const MOST_SHARDS: u32 = 1 << 15;
/// Parity is always enough for this share of lost packets, so that it need not be measured first.
const LEAST_LOSS: f64 = 0.005;
/// A path that loses more than this share is helped by asking again, not by still more parity.
const MOST_LOSS: f64 = 0.1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Shape {
    /// The parcel's bytes. The last data shard is filled up with zeros.
    pub length: u32,
    /// Even, as the code requires.
    pub shard_bytes: u16,
    /// Zero for a parcel that is sent twice instead.
    pub parity: u16,
}

impl Shape {
    /// For a parcel that is not empty, on a path that loses the share `loss` of its packets.
    pub(crate) fn choose(length: usize, longest_shard: usize, urgent: bool, loss: f64) -> Self {
        let data = length.div_ceil(longest_shard & !1);
        let shard_bytes = length.div_ceil(data).next_multiple_of(2);
        // The losses to expect, and four standard deviations.
        let expected = data as f64 * loss.clamp(LEAST_LOSS, MOST_LOSS);
        let parity = (expected + 4.0 * expected.sqrt()).ceil() as usize;
        let repeated = data == 1 || (urgent && data <= MOST_REPEATED);
        Self {
            length: length as u32,
            shard_bytes: shard_bytes as u16,
            parity: if repeated { 0 } else { parity.min(data) as u16 },
        }
    }

    /// A shape that a peer named, if the code supports it.
    pub(crate) fn checked(length: u32, shard_bytes: u16, parity: u16) -> Option<Self> {
        let data = (shard_bytes > 0).then(|| length.div_ceil(shard_bytes.into()))?;
        (shard_bytes.is_multiple_of(2) && (1..MOST_SHARDS).contains(&data) && data >= parity.into())
            .then_some(Self { length, shard_bytes, parity })
    }

    pub(crate) fn data(self) -> u16 {
        self.length.div_ceil(self.shard_bytes.into()) as u16
    }

    /// The shards that follow the data: its parity, or the data again.
    pub(crate) fn protection(self) -> Range<u16> {
        if self.parity == 0 { 0..self.data() } else { self.data()..self.data() + self.parity }
    }

    /// Where a shard lies in a buffer that holds them all.
    pub(crate) fn place(self, index: u16) -> Range<usize> {
        let (index, bytes) = (usize::from(index), usize::from(self.shard_bytes));
        index * bytes..(index + 1) * bytes
    }

    pub(crate) fn buffer_bytes(self) -> usize {
        usize::from(self.data() + self.parity) * usize::from(self.shard_bytes)
    }

    /// Extends a parcel's bytes to all of its shards.
    pub(crate) fn encode(self, buffer: &mut Vec<u8>) {
        let size = usize::from(self.shard_bytes);
        buffer.resize(self.buffer_bytes(), 0);
        let (data, parity) = buffer.split_at_mut(self.place(self.data()).start);
        match self.parity {
            0 => {}
            1 => data.chunks(size).for_each(|shard| xor(parity, shard)),
            _ => {
                let mut encoder =
                    ReedSolomonEncoder::new(self.data().into(), self.parity.into(), size)
                        .expect("the code supports every shape");
                for shard in data.chunks(size) {
                    encoder.add_original_shard(shard).expect("it has the shape's size");
                }
                let encoded = encoder.encode().expect("it has every shard");
                for (place, shard) in parity.chunks_mut(size).zip(encoded.recovery_iter()) {
                    place.copy_from_slice(shard);
                }
            }
        }
    }

    /// Rebuilds the data shards that are not `present`, and whose places hold zeros. At least as
    /// many shards must be present as there are data shards.
    pub(crate) fn repair(self, buffer: &mut [u8], present: &[bool]) {
        let (size, data) = (usize::from(self.shard_bytes), usize::from(self.data()));
        if self.parity == 1 {
            let mut sum = vec![0; size];
            buffer.chunks(size).for_each(|shard| xor(&mut sum, shard));
            if let Some(lost) = present.iter().position(|present| !present) {
                buffer[self.place(lost as u16)].copy_from_slice(&sum);
            }
            return;
        }
        let mut decoder = ReedSolomonDecoder::new(data, self.parity.into(), size)
            .expect("the code supports every shape");
        for (index, shard) in buffer.chunks(size).enumerate().filter(|(index, _)| present[*index]) {
            match index.checked_sub(data) {
                None => decoder.add_original_shard(index, shard),
                Some(index) => decoder.add_recovery_shard(index, shard),
            }
            .expect("each shard is added once, and has the shape's size");
        }
        let decoded = decoder.decode().expect("enough shards are present");
        for (index, shard) in decoded.restored_original_iter() {
            buffer[self.place(index as u16)].copy_from_slice(shard);
        }
    }
}

fn xor(sum: &mut [u8], shard: &[u8]) {
    sum.iter_mut().zip(shard).for_each(|(sum, byte)| *sum ^= byte);
}

/// The code computes its tables on first use, which would hold up the votes of that moment.
pub(crate) fn prepare_tables() {
    let (shape, mut buffer) = (Shape { length: 4, shard_bytes: 2, parity: 2 }, Vec::new());
    shape.encode(&mut buffer);
    shape.repair(&mut buffer, &[false, false, true, true]);
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::index::sample;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::MAX_FRAME_BYTES;

    #[test]
    fn any_shards_as_many_as_the_data_give_the_parcel_back() {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..200 {
            let parcel: Vec<u8> = (0..rng.random_range(1401..60_000)).map(|n| n as u8).collect();
            let shape = Shape::choose(parcel.len(), 1401, false, rng.random::<f64>().powi(6));
            let mut buffer = parcel.clone();
            shape.encode(&mut buffer);
            let mut present = vec![true; (shape.data() + shape.parity).into()];
            for lost in sample(&mut rng, present.len(), shape.parity.into()) {
                present[lost] = false;
                buffer[shape.place(lost as u16)].fill(0);
            }
            shape.repair(&mut buffer, &present);
            assert!(buffer[..parcel.len()] == parcel);
        }
    }

    #[test]
    fn small_parcels_are_repeated_and_large_ones_get_little_parity() {
        let shards = |length, urgent, loss| {
            let shape = Shape::choose(length, 1400, urgent, loss);
            assert_eq!(Shape::checked(shape.length, shape.shard_bytes, shape.parity), Some(shape));
            (shape.data(), shape.protection())
        };
        assert_eq!(shards(200, false, 0.0), (1, 0..1));
        assert_eq!(shards(5_000, true, 0.0), (4, 0..4));
        assert_eq!(shards(5_000, false, 0.0), (4, 4..5));
        assert_eq!(shards(42_000, false, 0.001), (30, 30..32));
        assert_eq!(shards(42_000, false, 0.02), (30, 30..34));
        assert_eq!(shards(MAX_FRAME_BYTES, false, 1.0), (11_984, 11_984..13_321));
    }
}
