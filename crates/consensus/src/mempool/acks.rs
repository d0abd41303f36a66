//! Acknowledgements in three bytes for each lane, and what a leader reads from either form.
//!
//! Every voter may have to name every lane to the coming leaders, so whole tips would fill their lines. A *mark*
//! is the end of a tip's sequence and a short hash of its id. An author could easily make two forks with one
//! short hash, and have a leader order the one that no voter holds. So each message hashes with a salt of its
//! own, drawn after the batches came. A fork then passes in one message by a chance of one in 2,048 at most, or
//! one in 256 over all that a leader keeps of a voter. And it takes more than f voters to be mistaken about it before a quorum lacks it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyrun_protocol::{Batch, Signers, Tip, ValidatorId};

use crate::LaneAcks;

/// Among fewer, a fork would have to pass with too few voters, and whole tips take little room.
pub(crate) const FEWEST_VALIDATORS: usize = 16;
pub(crate) const MARK_BYTES: usize = 3;
const HASH_BITS: u32 = 12;
/// A mark has its sequence modulo this, which is twice as many batches as anybody holds of a lane.
const SEQUENCES: u64 = 1 << (8 * MARK_BYTES as u32 - HASH_BITS);
const _: () = assert!(SEQUENCES >= 4 * super::lanes::MAX_BATCHES as u64);

/// It says what [`LaneAcks`] do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShortAcks {
    salt: [u8; 16],
    doubted: Signers,
    vouched: Signers,
    /// One for each lane that is in either set, in the order of the lanes.
    marks: Bytes,
}

impl LaneAcks {
    /// Nobody must be able to foresee the salt.
    pub fn shortened(&self, salt: [u8; 16]) -> ShortAcks {
        let lanes = |tips: &[(ValidatorId, Tip)]| tips.iter().map(|&(lane, _)| lane).collect();
        let mut all = [&self.tips[..], &self.vouched].concat();
        all.sort_by_key(|&(lane, _)| lane);
        let bytes =
            |&(_, tip): &(_, Tip)| mark(salt, tip).to_le_bytes().into_iter().take(MARK_BYTES);
        let marks = all.iter().flat_map(bytes).collect();
        ShortAcks { salt, doubted: lanes(&self.tips), vouched: lanes(&self.vouched), marks }
    }
}

/// The hash multiplies and shifts, which is universal (Dietzfelbinger et al., 1997).
fn mark(salt: [u8; 16], tip: Tip) -> u32 {
    let id = u128::from_le_bytes(*tip.batch.0.first_chunk().expect("an id has 32 bytes"));
    let hash = id.wrapping_mul(u128::from_le_bytes(salt) | 1) >> (u128::BITS - HASH_BITS);
    ((tip.sequence % SEQUENCES) as u32) << HASH_BITS | hash as u32
}

/// One message of a voter's.
#[derive(Clone)]
pub(crate) enum Heard {
    Whole(LaneAcks),
    Short {
        salt: [u8; 16],
        doubted: Signers,
        /// By seat.
        marks: Vec<Option<u32>>,
    },
}

impl Heard {
    /// Nothing if it has not one mark for each lane that it names.
    pub(crate) fn of_short(acks: &ShortAcks, seats: usize) -> Option<Self> {
        let ShortAcks { salt, doubted, vouched, marks } = acks;
        let (mut given, []) = marks.as_chunks::<MARK_BYTES>() else { return None };
        let mut marks = vec![None; seats];
        for (lane, mark) in (0..).map(ValidatorId).zip(&mut marks) {
            if doubted.contains(lane) || vouched.contains(lane) {
                let &[low, middle, high] = given.split_off_first()?;
                *mark = Some(u32::from_le_bytes([low, middle, high, 0]));
            }
        }
        let lanes = (0..seats as u16).map(ValidatorId);
        let doubted = lanes.filter(|&lane| doubted.contains(lane)).collect();
        given.is_empty().then_some(Self::Short { salt: *salt, doubted, marks })
    }

    /// Whether it does not vouch for the lane.
    pub(crate) fn doubts(&self, lane: ValidatorId) -> bool {
        match self {
            Self::Whole(acks) => acks.doubts(lane),
            Self::Short { doubted, .. } => doubted.contains(lane),
        }
    }

    /// How many lanes it does not vouch for.
    pub(crate) fn doubted(&self) -> usize {
        match self {
            Self::Whole(acks) => acks.tips.len(),
            Self::Short { doubted, .. } => doubted.count(),
        }
    }

    /// The sequence of the tip that it names in this batch's lane. A mark stands for the nearest that fits it.
    pub(crate) fn sequence(&self, near: &Batch) -> Option<u64> {
        match self {
            Self::Whole(acks) => acks.tip(near.lane).map(|tip| tip.sequence),
            Self::Short { marks, .. } => {
                let named = u64::from(marks[near.lane.index()]? >> HASH_BITS);
                let least = near.tip().sequence.saturating_sub(SEQUENCES / 2);
                least.checked_add(named.wrapping_sub(least) % SEQUENCES)
            }
        }
    }

    /// How many batches at the start of a run it acknowledges. That is none if its tip is not in the run.
    pub(crate) fn acknowledged(&self, run: &[Batch]) -> usize {
        let count = || {
            let first = run.first()?;
            let place = self.sequence(first)?.checked_sub(first.tip().sequence)?;
            let tip = run.get(usize::try_from(place).ok()?)?.tip();
            let is_named = match self {
                Self::Whole(acks) => acks.tip(first.lane) == Some(tip),
                Self::Short { salt, marks, .. } => {
                    marks[first.lane.index()] == Some(mark(*salt, tip))
                }
            };
            is_named.then_some(place as usize + 1)
        };
        count().unwrap_or(0)
    }
}
