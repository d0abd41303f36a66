//! Filling a gap with whole heights, from a checkpoint that is trusted down.
//!
//! That is the one above the gap. If no peer has the gap's top, it takes a *foothold*: a peer's proof of a lower one.

use std::time::Instant;

use anyhow::Result;
use rustix::process::{Resource, getrlimit};
use tallyrun_protocol::{CheckpointProof, Digest, Epochs, Height, ValidatorId};
use tallyrun_store::WholeHeight;

use super::{
    fetcher::Fetcher,
    filler::Filler,
    page::{Content, Falsehood, Whole},
    schedule::{Gap, Obstacle, Outcome},
};
use crate::frames::backfill::Wanted;

/// Each write costs syncs and a run of the index, so pages are gathered up to this size, or for a turn.
const WRITE_BYTES: u64 = 16 << 20;
const MAX_STRETCHES: u64 = 1_024;
/// A stretch keeps four open, so stretches from footholds take at most a quarter of the limit.
const FILES_PER_STRETCH: u64 = 16;

/// A peer's proof of the highest height in this gap at which it could begin a page.
pub(super) struct Foothold<'a>(pub Option<(&'a Gap, &'a Epochs)>);

impl Content for Foothold<'_> {
    type Part = CheckpointProof;
    type Height = CheckpointProof;

    fn wanted(&self) -> Wanted {
        Wanted::Foothold
    }

    /// An honest peer's proof fails if one of us has not heard of an epoch's end, so that is no lie.
    fn take(&mut self, proof: Self::Part, _: u64) -> Result<Option<Self::Height>, Falsehood> {
        let (gap, epochs) = self.0.take().ok_or(Falsehood::OutOfOrder)?;
        let is_true = gap.contains(&proof.checkpoint().height) && epochs.prove(&proof).is_ok();
        Ok(is_true.then_some(proof))
    }
}

impl Filler {
    pub(super) fn fill_whole(&self, gap: &Gap, fetcher: &mut Fetcher) -> Result<Outcome> {
        let (top, epochs) = (*gap.end(), self.epochs.lock().clone());
        let (room, expected) = match (self.room(top)?, self.anchor(top)) {
            (Ok(room), Some(expected)) => (room.min(WRITE_BYTES), expected),
            (room, _) => return Ok(Outcome::Stopped(room.err().unwrap_or(Obstacle::NoSource))),
        };
        let whole = |id| Whole::new(&epochs, id);
        let (peers, heights) =
            fetcher.gather((gap, expected), room, (whole, |it| &it.checkpoint))?;
        self.keep(&peers, &heights, fetcher)
    }

    /// Fills in one height within the gap, below which it then goes on as any other.
    pub(super) fn take_foothold(&self, gap: &Gap, fetcher: &mut Fetcher) -> Result<Outcome> {
        let (now, epochs) = (Instant::now(), self.epochs.lock().clone());
        let has_room = self.disk.stretches() < max_stretches();
        let Fetcher { sources, accounts, .. } = fetcher;
        sources.retain(|&peer| has_room && accounts.may_begin_stretch(peer, now));
        let Some((peer, proofs)) = fetcher.fetch(gap, || Foothold(Some((gap, &epochs))))? else {
            return Ok(Outcome::Nothing);
        };
        let proof = &proofs[0].0;
        let (height, id) = (proof.checkpoint().height, proof.checkpoint().id());
        if let Err(obstacle) = self.room(height)? {
            return Ok(Outcome::Stopped(obstacle));
        }
        // A liar can prove a height that it will not give.
        let whole = Whole::new(&epochs, id);
        let Some((_, mut page)) = fetcher.fetch_from(peer, &(height..=height), whole)? else {
            return Ok(Outcome::Nothing);
        };
        fetcher.accounts.charge_stretch(peer, now);
        self.disk
            .fill_checkpoints(&[&proof.links[..], &[proof.certificate.checkpoint]].concat())?;
        self.keep(&[peer], &[page.remove(0).0], fetcher)
    }

    fn keep(
        &self,
        peers: &[ValidatorId],
        heights: &[WholeHeight],
        fetcher: &mut Fetcher,
    ) -> Result<Outcome> {
        let Some(lowest) = heights.last() else { return Ok(Outcome::Nothing) };
        if !self.fits(&lowest.checkpoint) {
            return Ok(Outcome::Stopped(Obstacle::AnotherChain));
        }
        self.disk.fill(heights, || fetcher.pause())?;
        self.metrics.filled_heights.inc_by(heights.len() as u64);
        // The other half of the stretches is paid for by time alone, so no liar can take them all at once.
        if self.disk.stretches() < max_stretches() / 2 {
            peers.iter().for_each(|&peer| fetcher.accounts.credit_height(peer, Instant::now()));
        }
        if self.history.whole_heights().contains(Height(1.max(lowest.checkpoint.height.0 - 1))) {
            tracing::info!(from = lowest.checkpoint.height.0, "filled in a gap in history");
        }
        Ok(Outcome::Progress)
    }

    /// The id of the checkpoint at the top of a gap, which the one above it names, or which is held.
    pub(super) fn anchor(&self, top: Height) -> Option<Digest> {
        let above = self.held(top + 1);
        above.map(|above| above.previous).or_else(|| self.held(top).map(|proven| proven.id()))
    }

    /// How many bytes may be filled in from `top` down.
    ///
    /// A budget is for the latest history, so what lies below the gap does not count: retention will
    /// drop that to make room. Filling ends at three quarters of the budget, and retention begins at
    /// all of it, so that the two never undo each other's work.
    pub(super) fn room(&self, top: Height) -> Result<Result<u64, Obstacle>> {
        if self.disk.free_bytes()? < self.min_free_bytes {
            return Ok(Err(Obstacle::DiskSpace));
        }
        let Some(budget) = self.retention_bytes else { return Ok(Ok(u64::MAX)) };
        let budget = self.recompute.snapshot_store.left_of(budget);
        // Below what retention has dropped lie only the results that it must spare.
        let is_dropped = top < self.history.floor();
        let used =
            if is_dropped { self.disk.used_bytes() } else { self.disk.used_bytes_from(top)? };
        let room = (budget / 4 * 3).saturating_sub(used);
        let has_room = room > 0 && self.disk.used_bytes() <= budget;
        Ok(if has_room { Ok(room) } else { Err(Obstacle::RetentionBudget) })
    }
}

/// With so many stretches, no foothold is taken from anybody.
fn max_stretches() -> usize {
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    MAX_STRETCHES.min(files / FILES_PER_STRETCH) as usize
}
