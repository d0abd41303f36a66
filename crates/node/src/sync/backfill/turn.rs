//! A long gap is filled in turns, between which the thread does its other work and reports its health.

use std::time::{Duration, Instant};

use tallyrun_protocol::Height;
use tallyrun_store::Heights;

use super::fetcher::Sources;

/// Within these bounds a turn lasts as long as the work since the last one, which liars can draw out.
const SHORTEST: Duration = Duration::from_secs(2);
const LONGEST: Duration = Duration::from_secs(60);

pub(super) struct Turn {
    length: Duration,
    last: Option<Pause>,
    /// Is set if the turn has ended within a gap.
    pub pause: Option<Pause>,
}

pub(super) struct Pause {
    /// Of what is left of the gap.
    top: Height,
    /// They are kept, or each turn would give every liar a new share of the time.
    sources: Sources,
    since: Instant,
}

impl Turn {
    pub(super) fn after(last: Option<Pause>) -> Self {
        let waited = last.as_ref().map_or(Duration::ZERO, |pause| pause.since.elapsed());
        Self { length: waited.clamp(SHORTEST, LONGEST), last, pause: None }
    }

    /// For how long one gap may ask for pages.
    pub(super) fn length(&self) -> Duration {
        self.length
    }

    /// The sources of the last turn, if that ended at `top`.
    pub(super) fn resume(&mut self, top: Height) -> Option<Sources> {
        self.last.take_if(|pause| pause.top == top).map(|pause| pause.sources)
    }

    pub(super) fn end_at(&mut self, top: Height, sources: Sources) {
        self.pause = Some(Pause { top, sources, since: Instant::now() });
    }
}

/// The heights for which peers are yet to be asked.
pub(super) fn waiting(pause: Option<&Pause>) -> Heights {
    pause.map(|pause| Height(1)..=pause.top).into_iter().collect()
}
