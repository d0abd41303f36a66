//! Which gaps the filler has tried in vain. Only those are refused for good.

use tallyrun_protocol::Height;
use tallyrun_store::Heights;

#[derive(Clone, Debug, Default)]
pub(crate) struct GivenUp {
    /// Their blocks and results will stay as they are.
    pub heights: Heights,
    /// No peer gives their checkpoints.
    pub checkpoints: Heights,
}

impl GivenUp {
    /// A proof leads through later checkpoints.
    pub(crate) fn may_bar_proof_of(&self, height: Height) -> bool {
        self.checkpoints.ranges().any(|gap| *gap.end() >= height)
    }

    /// `unfilled` is what could not be had whole. Recent results come without their blocks, but only after
    /// their checkpoints, so a gap counts once those at its top are `linked` or given up.
    pub(super) fn update(&mut self, unfilled: &Heights, linked: &Heights) {
        self.checkpoints = self.checkpoints.without(linked);
        self.heights = self.heights.intersection(unfilled);
        for gap in unfilled.ranges() {
            if linked.contains(*gap.end()) || self.checkpoints.contains(*gap.end()) {
                self.heights.add(gap);
            }
        }
    }
}
