//! What we knew as we entered each recent view, and so what every honest leader has known since.

use std::collections::VecDeque;

use tallyrun_protocol::{Block, Height, Parameters, Timestamp, ValidatorId, View, heavy_lanes};

/// How long ago something was: both so many views and so many Δ, since liars can make views quick or slow.
#[derive(Clone, Copy)]
pub(crate) struct Age {
    pub views: u64,
    pub delays: u64,
}

pub(crate) struct Moment {
    pub ms: u64,
    pub wall: Timestamp,
    pub certified: Height,
    /// The lanes' limits at that height, by seat. Those that bind the chain would be its leaders' choice.
    pub limits: Vec<u64>,
    pub committed: Block,
}

#[derive(Default)]
pub(crate) struct Hindsight {
    /// Each with the first view that it stands for. One that we skip counts as entered with the next.
    moments: VecDeque<(View, Moment)>,
    view: View,
}

impl Hindsight {
    pub(crate) fn view(&self) -> View {
        self.view
    }

    /// Forgets what is not needed to look back by `longest`.
    pub(crate) fn enter(&mut self, view: View, moment: Moment, longest: Age, delay_ms: u64) {
        let first = if self.moments.is_empty() { view } else { self.view + 1 };
        self.view = view;
        self.moments.push_back((first, moment));
        self.moments.drain(..self.place(longest, delay_ms).unwrap_or(0));
    }

    /// The latest that is as old as that.
    pub(crate) fn before(&self, age: Age, delay_ms: u64) -> Option<&Moment> {
        self.place(age, delay_ms).map(|place| &self.moments[place].1)
    }

    fn place(&self, age: Age, delay_ms: u64) -> Option<usize> {
        let now_ms = self.moments.back()?.1.ms;
        self.moments.iter().rposition(|(view, moment)| {
            *view + age.views <= self.view && moment.ms + age.delays * delay_ms <= now_ms
        })
    }
}

/// What a lane must have had between two blocks to have had its share. It has none to be content with unless the
/// blocks were about as full as they may be, for otherwise leaders could have given it more.
pub(crate) fn fair_share(
    parameters: &Parameters,
    max_faulty: usize,
    from: &Block,
    to: &Block,
) -> Option<u64> {
    let lanes = (0..to.cut.len() as u16).map(ValidatorId);
    let mut works = Vec::from_iter(lanes.map(|lane| work_between(from, to, lane)));
    works.sort_unstable();
    let (light, heavy) = works.split_at(works.len() - max_faulty);
    let [light, heavy] = [light, heavy].map(|works| works.iter().sum::<u64>());
    // With four, a share is more than all that may wait in a lane whose wait has a bound.
    let blocks = to.height.since(from.height).max(4);
    let are_full = heavy >= (light + blocks * heavy_lanes::fixed_amount(parameters)) / 2
        || light + heavy >= blocks * parameters.max_block_work / 2;
    are_full.then(|| heavy / (2 * max_faulty as u64))
}

pub(crate) fn work_between(from: &Block, to: &Block, lane: ValidatorId) -> u64 {
    to.tip(lane).work.saturating_sub(from.tip(lane).work)
}
