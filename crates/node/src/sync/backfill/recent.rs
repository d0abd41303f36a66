//! Fetching the recent results of gaps without their blocks, whatever the retention budget.
//!
//! A statement of expiry needs every result of the envelope's window, and a proof needs a quorum of statements.
//! Retention spares those results, so peers have them even if they have pruned the blocks.
//!
//! A log of results grows upwards, though each page comes from the top down. So a *round* goes up through the gaps
//! in *lots*, each of which is gathered in memory. What a round passes over takes a new log in the next.

use std::{
    iter::successors,
    time::{Duration, Instant},
};

use anyhow::Result;
use tallyrun_protocol::{BlockResults, Checkpoint, Height};

use super::{
    fetcher::Fetcher,
    filler::Filler,
    page::Results,
    schedule::{Gap, Obstacle, Outcome},
};

/// A lot has the results of about so much work. They take a fraction of its bytes.
const LOT_WORK: u64 = 64 << 20;
/// A lot that takes longer is written as far as it has come. That time doubles with each round that it cuts
/// short, so a liar that drips results can make only a few logs.
const FIRST_PATIENCE: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(super) struct Recent {
    /// This round is past the heights up to here.
    above: Height,
    /// The top of the lot in hand, the highest first, and when that came.
    fetched: Vec<(Checkpoint, BlockResults)>,
    since: Option<Instant>,
    is_cut_short: bool,
    rounds_cut_short: u32,
}

impl Filler {
    /// The heights of the next lot. They go as far down as the checkpoints are held.
    pub(super) fn next_lot(&self, recent: &mut Recent) -> Option<Gap> {
        let lots = self.lots().unwrap_or_default();
        if lots.iter().all(|lot| *lot.start() <= recent.above) {
            let rounds = recent.rounds_cut_short + u32::from(recent.is_cut_short);
            let rounds_cut_short = if lots.is_empty() { 0 } else { rounds };
            *recent = Recent { rounds_cut_short, ..Recent::default() };
        }
        lots.into_iter().find(|lot| *lot.start() > recent.above)
    }

    fn lots(&self) -> Option<Vec<Gap>> {
        let last = self.certification.last_executed()?;
        let since = self.history.recent_since(last.height, last.time, self.min_results_ms);
        let (gaps, mut lots) = (self.history.with_results().gaps(), Vec::new());
        for gap in gaps.iter().rev().filter(|gap| *gap.end() < last.height) {
            let Some(above) = self.held(*gap.end() + 1) else { continue };
            if above.time <= since {
                break;
            }
            let below = |above: &Checkpoint| {
                let is_needed = above.time > since && above.height > *gap.start();
                let below = is_needed.then(|| self.held(Height(above.height.0 - 1)))?;
                below.filter(|it| it.id() == above.previous)
            };
            let needed = Vec::from_iter(successors(Some(above), below).skip(1));
            let chunks = needed.chunk_by(|a, b| a.work / LOT_WORK == b.work / LOT_WORK);
            lots.extend(chunks.map(|lot| lot[lot.len() - 1].height..=lot[0].height));
        }
        lots.reverse();
        Some(lots)
    }

    pub(super) fn fetch_lot(
        &self,
        lot: &Gap,
        recent: &mut Recent,
        fetcher: &mut Fetcher,
    ) -> Result<Outcome> {
        if self.disk.free_bytes()? < self.min_free_bytes {
            return Ok(Outcome::Stopped(Obstacle::DiskSpace));
        }
        if self.held(*lot.start()).is_some_and(|lowest| !self.fits(&lowest)) {
            return Ok(Outcome::Stopped(Obstacle::AnotherChain));
        }
        // The lot may have been filled in another way meanwhile.
        if recent.fetched.first().is_some_and(|(top, _)| top.height != *lot.end())
            || recent.fetched.len() as u64 > lot.end().since(*lot.start())
        {
            (recent.fetched, recent.since) = (Vec::new(), None);
        }
        let rest = *lot.start()..=Height(lot.end().0 - recent.fetched.len() as u64);
        let Some(top) = self.held(*rest.end()) else {
            return Ok(Outcome::Stopped(Obstacle::NoSource));
        };
        let (_, new) = fetcher.gather((&rest, top.id()), u64::MAX, (Results::new, |it| &it.0))?;
        let has_advanced = !new.is_empty();
        recent.since = recent.since.or(has_advanced.then(Instant::now));
        recent.fetched.extend(new);
        let is_whole = recent.fetched.last().is_some_and(|(it, _)| it.height == *lot.start());
        let patience = FIRST_PATIENCE * (1 << recent.rounds_cut_short.min(16));
        let is_late = recent.since.is_some_and(|since| since.elapsed() >= patience);
        if is_whole || is_late || fetcher.sources.is_empty() {
            recent.is_cut_short |= is_late;
            (recent.above, recent.since) = (*lot.end(), None);
            self.disk.fill_results(&Vec::from_iter(recent.fetched.drain(..).rev()))?;
        }
        Ok(if has_advanced { Outcome::Progress } else { Outcome::Nothing })
    }
}
