//! The [`LaneLimits`] that execution has reported, and which of them bind a block.
//!
//! A block keeps to the limits at the height that its parent's state certificate covers. More than f
//! honest validators have executed that height and hold the block to them, so the others need not wait.

use std::collections::BTreeMap;

use tallyrun_protocol::{Block, Height, LaneLimits, Tip, ValidatorId, timing::EXECUTION_SPREAD};

pub(crate) struct Limits(BTreeMap<Height, LaneLimits>);

impl Limits {
    pub(crate) fn new(first: LaneLimits) -> Self {
        Self(BTreeMap::from([(Height(0), first)]))
    }

    pub(crate) fn insert(&mut self, height: Height, limits: LaneLimits) {
        self.0.insert(height, limits);
        if self.0.len() > EXECUTION_SPREAD {
            self.0.pop_first();
        }
    }

    /// The lane's limit at `height`, or an older and so lower one.
    pub(crate) fn at_least(&self, height: Height, lane: ValidatorId) -> u64 {
        self.0.range(..=height).next_back().map_or(0, |(_, limits)| limits.of(lane))
    }

    /// Whether a child of `parent` may have this cut, as far as we can tell.
    pub(crate) fn allow(&self, parent: &Block, cut: &[Tip]) -> bool {
        self.0.range(parent.certified_height()..).next().is_none_or(|(_, limits)| {
            let mut lanes = (0..).map(ValidatorId).zip(parent.cut.iter().zip(cut));
            lanes.all(|(lane, (old, new))| new == old || new.work <= limits.of(lane))
        })
    }
}
