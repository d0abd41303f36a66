//! Fetching the recent results of a gap without their blocks, whatever the retention budget.
//!
//! A statement of expiry needs every result of the envelope's window, and a proof needs a quorum of statements.
//! Retention spares those results, so peers have them even if they have pruned the blocks.

use std::ops::RangeInclusive;

use anyhow::Result;
use tallyrun_protocol::{BlockResults, Checkpoint, Height, Timestamp, ValidatorId};

use super::{
    fetcher::{Failure, Fetcher},
    filler::Filler,
    page::{Page, Results},
};
use crate::{frames::backfill::Wanted, sync::replies::Stopped};

/// The results of about so much work are written together. They take a fraction of its bytes.
const WRITE_WORK: u64 = 64 << 20;

impl Filler {
    /// It goes as far down as the checkpoints are held.
    pub(super) fn fetch_recent_results(&self) -> Result<()> {
        let Some(last) = self.certification.last_executed() else { return Ok(()) };
        let since = self.history.recent_since(last.height, last.time, self.min_results_ms);
        let mut peers = self.peers(true);
        let gaps = self.history.with_results().gaps().into_iter();
        for gap in gaps.filter(|gap| *gap.end() < last.height) {
            // A log of results grows upwards, though each page comes from the top down.
            let checkpoints = self.checkpoints_since(gap, since);
            for some in checkpoints.chunk_by(|a, b| a.work / WRITE_WORK == b.work / WRITE_WORK) {
                if self.disk.free_bytes()? < self.min_free_bytes || !self.fits(&some[0]) {
                    return Ok(());
                }
                self.disk.fill_results(&self.results_of(some, &mut peers)?)?;
            }
        }
        Ok(())
    }

    /// Those of the gap whose results a search from `since` on needs, the lowest first.
    fn checkpoints_since(&self, gap: RangeInclusive<Height>, since: Timestamp) -> Vec<Checkpoint> {
        let held = |height| self.history.checkpoint(height).ok().flatten();
        let below = |above: &Checkpoint| {
            let is_needed = above.time > since && above.height > *gap.start();
            is_needed
                .then(|| held(Height(above.height.0 - 1)))?
                .filter(|it| it.id() == above.previous)
        };
        let mut needed = Vec::from_iter(std::iter::successors(held(*gap.end() + 1), below).skip(1));
        needed.reverse();
        needed
    }

    /// For as many of the last of these as any peer gives. One that lies or is slow is taken off the list.
    fn results_of(
        &self,
        checkpoints: &[Checkpoint],
        peers: &mut Vec<ValidatorId>,
    ) -> Result<Vec<(Checkpoint, BlockResults)>, Stopped> {
        let (ask, bottom) = (|peer, request| self.ask(peer, request), checkpoints[0].height);
        let among = |peers: &[ValidatorId]| {
            Fetcher::new(&ask, &self.replies, peers.iter().copied(), bottom)
                .wanting(Wanted::Results)
        };
        let (mut fetcher, mut fetched, mut asked_all_at) = (among(peers), Vec::new(), 0);
        while let Some(top) = checkpoints.iter().rev().nth(fetched.len()) {
            if !fetcher.has_sources() {
                // A peer that lacked a later height, for a gap of its own, may hold this one.
                if std::mem::replace(&mut asked_all_at, fetched.len()) == fetched.len() {
                    break;
                }
                fetcher = among(peers);
            }
            let mut page = Page::of(Results::new(top.id()));
            if let Some((peer, failure)) = fetcher.fetch(top.height, &mut page)? {
                self.note(peer, failure);
                peers.retain(|&it| it != peer || failure == Failure::DoesNotHoldIt);
            }
            fetched.extend(page.heights.into_iter().map(|(height, _)| height));
        }
        fetched.reverse();
        Ok(fetched)
    }
}
