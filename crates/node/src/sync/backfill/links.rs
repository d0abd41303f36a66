//! Fetching the checkpoints of a gap alone, whatever the retention budget. A height below the gap is proven through them.

use std::time::Instant;

use anyhow::Result;
use tallyrun_protocol::{Checkpoint, Digest, Height};
use tallyrun_store::Heights;

use super::{
    fetcher::{Fetcher, TURN},
    filler::Filler,
    page::{Falsehood, Plain},
    schedule::{Gap, Obstacle},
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

/// Consecutive checkpoints from the top down, the first of which has the id `expected`.
pub(super) fn checkpoints(mut expected: Digest) -> Plain<'static, Checkpoint> {
    Plain(Box::new(move |checkpoint| {
        let is_true = std::mem::replace(&mut expected, checkpoint.previous) == checkpoint.id();
        is_true.then_some(true).ok_or(Falsehood::Checkpoint)
    }))
}

impl Filler {
    pub(super) fn link(&self, gap: &Gap, held: &mut Linked, fetcher: &mut Fetcher) -> Result<bool> {
        let (top, started) = (*gap.end(), Instant::now());
        let is_held =
            |&it: &Height| self.held(it).is_some() && (it == top || started.elapsed() < TURN);
        if let Some(lowest) = (gap.start().0..=top.0).rev().map(Height).take_while(is_held).last() {
            held.heights.add(lowest..=top);
            return Ok(true);
        }
        self.disk.check_room().map_err(|_| Obstacle::DiskSpace)?;
        let from = (Wanted::Checkpoints, gap, self.anchor(gap)?);
        let (_, chain) = fetcher.gather(from, u64::MAX, (checkpoints, |it| it))?;
        let Some(lowest) = chain.last() else { return Ok(false) };
        self.check_fit(lowest)?;
        self.disk.fill_checkpoints(&chain)?;
        held.heights.add(lowest.height..=top);
        Ok(true)
    }
}
