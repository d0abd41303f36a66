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

use anyhow::{Result, ensure};
use tallyrun_protocol::{BlockResults, Checkpoint, Height};

use super::{
    fetcher::Fetcher,
    filler::Filler,
    page::Results,
    schedule::{Gap, Obstacle},
};
use crate::frames::backfill::Wanted;

/// A lot has the results of about so much work. They take a fraction of its bytes.
const LOT_WORK: u64 = 64 << 20;
/// A lot that takes longer is written as far as it has come. That time doubles with each round that it cuts
/// short, so a liar that drips results can make only a few logs.
const FIRST_PATIENCE: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(super) struct Recent {
    pub lots: Vec<Gap>,
    /// This round is past the heights up to here.
    above: Height,
    /// The top of the lot in hand, the highest first, and when that came.
    fetched: Vec<(Checkpoint, BlockResults)>,
    since: Option<Instant>,
    is_cut_short: bool,
    rounds_cut_short: u32,
}

impl Filler {
    /// The lowest first. They go as far down as the checkpoints are held.
    pub(super) fn lots(&self) -> Option<Vec<Gap>> {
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

    pub(super) fn fetch_lot(&self, recent: &mut Recent, fetcher: &mut Fetcher) -> Result<bool> {
        self.check_space()?;
        ensure!(!fetcher.sources.is_empty(), Obstacle::NoSource);
        let mut lots = recent.lots.iter().filter(|lot| *lot.start() > recent.above);
        let lot =
            lots.next().or(recent.lots.first()).expect("the task is listed by its lots").clone();
        self.check_fit(&self.held(*lot.start()).ok_or(Obstacle::NoSource)?)?;
        // The lot may have been filled in another way meanwhile.
        let is_its_top = |(top, _): &(Checkpoint, _)| top.height == *lot.end();
        if !recent.fetched.first().is_some_and(is_its_top) {
            (recent.fetched, recent.since) = (Vec::new(), None);
        }
        let rest = *lot.start()..=Height(lot.end().0 - recent.fetched.len() as u64);
        let from = (Wanted::Results, &rest, self.anchor(&rest)?);
        let (_, new) = fetcher.gather(from, u64::MAX, (Results::new, |it| &it.0))?;
        let has_advanced = !new.is_empty();
        recent.since = recent.since.or(has_advanced.then(Instant::now));
        recent.fetched.extend(new);
        let is_whole = recent.fetched.last().is_some_and(|(it, _)| it.height <= *lot.start());
        let patience = FIRST_PATIENCE * (1 << recent.rounds_cut_short.min(16));
        let is_late = recent.since.is_some_and(|since| since.elapsed() >= patience);
        if !is_whole && !is_late && !fetcher.sources.is_empty() {
            return Ok(has_advanced);
        }
        let is_last = recent.lots.last() == Some(&lot);
        recent.is_cut_short |= is_late;
        recent.rounds_cut_short += u32::from(is_last && std::mem::take(&mut recent.is_cut_short));
        recent.above = if is_last { Height(0) } else { *lot.end() };
        self.disk.fill_results(&Vec::from_iter(recent.fetched.drain(..).rev()))?;
        Ok(has_advanced || !is_last)
    }
}
