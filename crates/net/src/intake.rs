//! What a peer's packets yielded, and what they cost us.
//!
//! The cost is counted in bytes against the peer's budget. Small things take far more work than
//! their bytes suggest, so each kind of work is charged as the bytes that would take as long.

use bytes::Bytes;

const PACKET: usize = 1 << 10;
const RECORD: usize = 64;
pub(crate) const FRAME: usize = 4 << 10;
/// A Reed-Solomon decode takes a quarter of a millisecond however small the parcel.
const DECODE: usize = 128 << 10;
const DECODED_SHARD: usize = 256;

#[derive(Default)]
pub struct Intake {
    pub frames: Vec<Bytes>,
    pub cost: usize,
}

impl Intake {
    pub(crate) fn deliver(&mut self, frame: Bytes) {
        self.cost += FRAME;
        self.frames.push(frame);
    }

    pub(crate) fn charge_packet(&mut self, bytes: usize) {
        self.cost += PACKET + bytes;
    }

    pub(crate) fn charge_record(&mut self) {
        self.cost += RECORD;
    }

    /// For memory that is cleared or looked through on the peer's word.
    pub(crate) fn charge_memory(&mut self, bytes: usize) {
        self.cost += bytes / 8;
    }

    pub(crate) fn charge_repair(&mut self, bytes: usize, shards: usize, reed_solomon: bool) {
        self.cost += if reed_solomon { DECODE + shards * DECODED_SHARD + bytes } else { bytes / 8 };
    }
}
