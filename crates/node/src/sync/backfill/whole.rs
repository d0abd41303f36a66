//! Filling a gap with whole heights, from a checkpoint that is trusted down.
//!
//! That is the one above the gap. If no peer has the gap's top, it takes a *foothold*: a peer's proof of a lower one.

use std::time::Instant;

use anyhow::{Result, ensure};
use rustix::process::{Resource, getrlimit};
use tallyrun_protocol::{CheckpointProof, Digest, Epochs, Height, ValidatorId};
use tallyrun_store::WholeHeight;

use super::{
    fetcher::Fetcher,
    filler::Filler,
    page::{Plain, Whole},
    schedule::{Gap, Obstacle},
};
use crate::frames::backfill::Wanted;

/// Each write costs syncs and a run of the index, so pages are gathered up to this size, or for a turn.
const WRITE_BYTES: u64 = 16 << 20;
const MAX_STRETCHES: u64 = 1_024;
/// A stretch keeps four open, so stretches from footholds take at most a quarter of the limit.
const FILES_PER_STRETCH: u64 = 16;

/// A peer's proof of the highest height in this gap at which it could begin a page.
/// An honest peer's fails if one of us has not heard of an epoch's end, so that is no lie.
pub(super) fn foothold<'a>(gap: &'a Gap, epochs: &'a Epochs) -> Plain<'a, CheckpointProof> {
    Plain::single(|proof: &CheckpointProof| {
        Ok(gap.contains(&proof.checkpoint().height) && epochs.prove(proof).is_ok())
    })
}

impl Filler {
    pub(super) fn fill_whole(&self, gap: &Gap, fetcher: &mut Fetcher) -> Result<bool> {
        let (room, epochs) = (self.room(*gap.end())?.min(WRITE_BYTES), self.epochs.lock().clone());
        let (from, whole) = ((Wanted::Page, gap, self.anchor(gap)?), |id| Whole::new(&epochs, id));
        let (peers, heights) = fetcher.gather(from, room, (whole, |it| &it.checkpoint))?;
        self.keep(&peers, &heights, fetcher)
    }

    /// Fills in one height within the gap, below which it then goes on as any other.
    pub(super) fn take_foothold(&self, gap: &Gap, fetcher: &mut Fetcher) -> Result<bool> {
        let (now, epochs) = (Instant::now(), self.epochs.lock().clone());
        ensure!(self.disk.stretches() < max_stretches(), Obstacle::NoSource);
        fetcher.sources.retain(|&peer| fetcher.accounts.may_begin_stretch(peer, now));
        let offer = fetcher.fetch((Wanted::Foothold, gap), || foothold(gap, &epochs))?;
        let Some((peer, mut proofs)) = offer else { return Ok(false) };
        let (proof, _) = proofs.remove(0);
        let (height, id) = (proof.checkpoint().height, proof.checkpoint().id());
        self.room(height)?;
        // A liar can prove a height that it will not give.
        let page = fetcher.fetch_from(
            peer,
            (Wanted::Page, &(height..=height)),
            Whole::new(&epochs, id),
        )?;
        let Some((_, mut page)) = page else { return Ok(false) };
        fetcher.accounts.charge_stretch(peer, now);
        self.disk.fill_checkpoints(&[proof.links, vec![proof.certificate.checkpoint]].concat())?;
        self.keep(&[peer], &[page.remove(0).0], fetcher)
    }

    fn keep(
        &self,
        from: &[ValidatorId],
        all: &[WholeHeight],
        fetcher: &mut Fetcher,
    ) -> Result<bool> {
        let Some(WholeHeight { checkpoint: lowest, .. }) = all.last() else { return Ok(false) };
        self.check_fit(lowest)?;
        self.disk.fill(all, || fetcher.pause())?;
        self.metrics.filled_heights.inc_by(all.len() as u64);
        // The other half of the stretches is paid for by time alone, so no liar can take them all at once.
        if self.disk.stretches() < max_stretches() / 2 {
            from.iter().for_each(|&peer| fetcher.accounts.credit_height(peer, Instant::now()));
        }
        if self.history.whole_heights().contains(Height(1.max(lowest.height.0 - 1))) {
            tracing::info!(from = lowest.height.0, "filled in a gap in history");
        }
        Ok(true)
    }

    /// The id of the checkpoint at the top of a gap, which the one above it names, or which is held.
    pub(super) fn anchor(&self, gap: &Gap) -> Result<Digest, Obstacle> {
        let named = self.held(*gap.end() + 1).map(|above| above.previous);
        named.or_else(|| Some(self.held(*gap.end())?.id())).ok_or(Obstacle::NoSource)
    }

    /// How many bytes may be filled in from `top` down.
    ///
    /// A budget is for the latest history, so what lies below the gap does not count: retention will
    /// drop that to make room. Filling ends at three quarters of the budget, and retention begins at
    /// all of it, so that the two never undo each other's work.
    pub(super) fn room(&self, top: Height) -> Result<u64> {
        self.check_space()?;
        let Some(budget) = self.retention_bytes else { return Ok(u64::MAX) };
        let budget = self.recompute.snapshot_store.left_of(budget);
        // Below what retention has dropped lie only the results that it must spare.
        let is_dropped = top < self.history.floor();
        let used =
            if is_dropped { self.disk.used_bytes() } else { self.disk.used_bytes_from(top)? };
        let room = (budget / 4 * 3).saturating_sub(used);
        ensure!(room > 0 && self.disk.used_bytes() <= budget, Obstacle::RetentionBudget);
        Ok(room)
    }
}

/// With so many stretches, no foothold is taken from anybody.
fn max_stretches() -> usize {
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    MAX_STRETCHES.min(files / FILES_PER_STRETCH) as usize
}
