//! The ways by which a block gets into the block tree and rises in it. They are counted, because the
//! simulator says nothing about one that its seeds never take.

use std::ops::AddAssign;

use strum::{EnumCount, IntoStaticStr, VariantArray};

#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, IntoStaticStr, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum Way {
    FromDisk,
    FromOwnProposal,
    FromProposal,
    FromPage,
    FromWalk,
    FromSeal,
    FromSnapshot,
    QcOfItsOwn,
    QcByHash,
    CommitByChild,
    CommitByState,
    CommitByHash,
}

/// How often each was taken.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ways([u64; Way::COUNT]);

impl Ways {
    pub(super) fn note(&mut self, way: Way) {
        self.0[way as usize] += 1;
    }

    pub fn counts(self) -> impl Iterator<Item = (Way, u64)> {
        Way::VARIANTS.iter().copied().zip(self.0)
    }
}

impl AddAssign for Ways {
    fn add_assign(&mut self, other: Self) {
        for (count, more) in self.0.iter_mut().zip(other.0) {
            *count += more;
        }
    }
}
