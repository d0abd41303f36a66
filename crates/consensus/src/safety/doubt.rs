//! Rule 12: whether a disk may be a backup from before the network went on without it.
//!
//! The driver judges this at a start, and again for as long as the doubt lasts. A doubt that has ended
//! does not come back: such a node is like one that has run ever since.

use serde::Serialize;
use strum::{IntoStaticStr, VariantNames};
use tallyrun_protocol::{Block, Digest, Epoch, Epochs, Genesis, Timestamp};

use crate::{Record, Recovered, Safety};

#[derive(Clone, Copy, Debug, PartialEq, Eq, IntoStaticStr, VariantNames)]
#[strum(serialize_all = "snake_case")]
pub enum Doubt {
    Empty,
    Copy,
    /// Its last block is this much older than the system clock, or than the time that the node keeps.
    Old {
        ms: u64,
    },
    /// Its last block is this much ahead of either, which says as little as an old one.
    Ahead {
        ms: u64,
    },
}

/// What is known of a disk. Its times are those of a system clock, without the governors' offset.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Provenance {
    /// Of the last committed block, or else of the genesis. A disk that was lost has none. If the validator
    /// has since run beyond doubt at this very [`Position`], it is the end of that time.
    pub last_block: Option<Timestamp>,
    pub is_copy: bool,
    /// When its operator last said that the network has not gone on without it.
    pub confirmed: Option<Timestamp>,
}

impl Provenance {
    /// `kept` is the time that the node keeps, which is behind `system` while it disbelieves a jump. Either
    /// may be the false one: a machine that is reverted with its memory takes the kept time back with it.
    pub fn doubt(&self, system: Timestamp, kept: Timestamp, max_absence_ms: u64) -> Option<Doubt> {
        if self.confirmed.is_some_and(|time| time.0.abs_diff(system.0) <= max_absence_ms) {
            return None;
        }
        match self.last_block {
            None => Some(Doubt::Empty),
            Some(_) if self.is_copy => Some(Doubt::Copy),
            Some(time) => {
                let is_far = |now: &Timestamp| time.0.abs_diff(now.0) > max_absence_ms;
                [system, kept].into_iter().find(is_far).map(|now| match time < now {
                    true => Doubt::Old { ms: now.since(time) },
                    false => Doubt::Ahead { ms: time.since(now) },
                })
            }
        }
    }

    /// What a disk gives for [`Self::last_block`]. `ran_until` must have been noted at the disk's [`Position`].
    pub fn last_block_of(
        disk: &Recovered,
        genesis: &Genesis,
        epochs: &Epochs,
        ran_until: Option<Timestamp>,
    ) -> Option<Timestamp> {
        let time = disk.root.as_ref().map_or(genesis.time, |root| Self::date(root, epochs));
        disk.safety.is_some().then_some(time.max(ran_until.unwrap_or(time)))
    }

    /// What a system clock showed when the block was made. A later epoch's offset does not change that.
    pub fn date(block: &Block, epochs: &Epochs) -> Timestamp {
        let committee = epochs.committee(block.epoch);
        let ahead_ms = committee.map_or(0, |committee| committee.record().clock_ahead_ms);
        Timestamp(block.time.0.saturating_sub(ahead_ms))
    }
}

/// All that a validator's word as a witness rests on. One that starts at the position at which it stopped has
/// forgotten no vote, no certificate, no commit and no end of an epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Position {
    safety: Option<Safety>,
    root: Option<Digest>,
    epoch: Epoch,
}

impl Position {
    /// `epoch` is the latest that is proven.
    pub fn of(disk: &Recovered, epoch: Epoch) -> Self {
        Self { safety: disk.safety.clone(), root: disk.root.as_ref().map(Block::id), epoch }
    }

    /// Returns whether the record changes it.
    pub fn follow(&mut self, record: &Record) -> bool {
        match record {
            Record::Safety(safety) if self.safety.as_ref() != Some(safety) => {
                self.safety = Some(safety.clone());
            }
            Record::Commit(committed) => self.root = Some(committed.block.id()),
            Record::Restore(block) => self.root = Some(block.id()),
            Record::Epoch(change) if change.next.epoch > self.epoch => {
                self.epoch = change.next.epoch;
            }
            _ => return false,
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: u64 = 1_000;
    const LIMIT: u64 = 100;

    fn doubt(last_block: Option<u64>, is_copy: bool, confirmed: Option<u64>) -> Option<Doubt> {
        let (last_block, confirmed) = (last_block.map(Timestamp), confirmed.map(Timestamp));
        Provenance { last_block, is_copy, confirmed }.doubt(Timestamp(NOW), Timestamp(NOW), LIMIT)
    }

    #[test]
    fn only_an_original_with_a_recent_block_is_beyond_doubt() {
        assert_eq!(doubt(Some(900), false, None), None);
        assert_eq!(doubt(Some(1_100), false, None), None);
        assert_eq!(doubt(Some(899), false, None), Some(Doubt::Old { ms: 101 }));
        assert_eq!(doubt(Some(1_101), false, None), Some(Doubt::Ahead { ms: 101 }));
        assert_eq!(doubt(Some(NOW), true, None), Some(Doubt::Copy));
        assert_eq!(doubt(None, false, None), Some(Doubt::Empty));
    }

    #[test]
    fn the_word_of_an_operator_ages_as_a_block_does() {
        for last_block in [None, Some(0)] {
            let ends_it = [899, 900, 1_100, 1_101]
                .map(|confirmed| doubt(last_block, false, Some(confirmed)).is_none());
            assert_eq!(ends_it, [false, true, true, false]);
        }
    }
}
