//! Fetching the checkpoints of a gap alone, whatever the retention budget. A height below the gap is proven through them.

use std::time::Instant;

use anyhow::Result;
use tallyrun_protocol::{Checkpoint, Digest, Height};
use tallyrun_store::Heights;

use super::{
    fetcher::{Fetcher, TURN},
    filler::Filler,
    page::{Content, Falsehood},
    schedule::{Gap, Obstacle, Outcome},
};
use crate::frames::backfill::Wanted;

/// The heights of gaps whose checkpoints have been seen to be held.
#[derive(Default)]
pub(super) struct Linked {
    pub heights: Heights,
    with_results: Heights,
}

impl Linked {
    /// A checkpoint may have been held only with its results, so it is in doubt once those are damaged or pruned.
    pub(super) fn forget_lost(&mut self, with_results: Heights) {
        self.heights = self.heights.without(&self.with_results.without(&with_results));
        self.with_results = with_results;
    }
}

/// Consecutive checkpoints from the top down, the next of which has this id.
pub(super) struct Checkpoints(pub Digest);

impl Content for Checkpoints {
    type Part = Checkpoint;
    type Height = Checkpoint;

    fn wanted(&self) -> Wanted {
        Wanted::Checkpoints
    }

    fn take(&mut self, checkpoint: Checkpoint, _: u64) -> Result<Option<Checkpoint>, Falsehood> {
        if checkpoint.id() != self.0 {
            return Err(Falsehood::Checkpoint);
        }
        self.0 = checkpoint.previous;
        Ok(Some(checkpoint))
    }
}

impl Filler {
    pub(super) fn link(
        &self,
        gap: &Gap,
        linked: &mut Linked,
        fetcher: &mut Fetcher,
    ) -> Result<Outcome> {
        let (top, started) = (*gap.end(), Instant::now());
        let is_held =
            |&it: &Height| self.held(it).is_some() && (it == top || started.elapsed() < TURN);
        if let Some(lowest) = (gap.start().0..=top.0).rev().map(Height).take_while(is_held).last() {
            linked.heights.add(lowest..=top);
            return Ok(Outcome::Progress);
        }
        let (Some(expected), Ok(())) = (self.anchor(top), self.disk.check_room()) else {
            return Ok(Outcome::Stopped(Obstacle::NoSource));
        };
        let (_, chain) = fetcher.gather((gap, expected), u64::MAX, (Checkpoints, |it| it))?;
        let Some(lowest) = chain.last() else { return Ok(Outcome::Nothing) };
        if !self.fits(lowest) {
            return Ok(Outcome::Stopped(Obstacle::AnotherChain));
        }
        self.disk.fill_checkpoints(&chain)?;
        linked.heights.add(lowest.height..=top);
        Ok(Outcome::Progress)
    }
}
