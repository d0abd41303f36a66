//! The requests for the blocks that we lack.
//!
//! Pages are asked for from the bottom up, and a QC on its last block vouches for each. Where no QC can, a
//! [`Walk`] takes over: in an epoch that has ended (rule 9), and where peers have kept none for a whole page.
//!
//! A *round* begins with requests to several peers. Whoever first brings a page is its *source*, and is asked for
//! one more with each that it brings, so the line never runs empty. The round ends when the pages stop coming.

use std::collections::VecDeque;

use tallyrun_protocol::{Digest, Height, Qc, ValidatorId, View};

use super::walk::Walk;
use crate::{
    Message,
    liveness::wait::Wait,
    query::{BLOCKS_WANTED, LAST_BLOCK_ONLY},
    safety::{block_tree::BlockTree, rules::QcCertified, vouched::Vouched},
};

pub(crate) const PAGE: u64 = BLOCKS_WANTED as u64;
/// Blocks are fetched no further ahead of their batches than this, which takes about 10 MB among 100 validators.
pub(crate) const BLOCKS_AHEAD: u64 = 16 * PAGE;
/// A block with a QC can still be abandoned, so a walk from one is given up if it stands still for this long.
const WALK_LASTS_ROUNDS: u32 = 8;

/// How many pages of blocks a peer may be asked for at once. They come to about a megabyte.
pub fn pages_at_once(seats: usize) -> usize {
    (256 / seats.max(1)).clamp(1, 8)
}

/// What an answer has brought.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Progress {
    /// Enough to ask its sender again.
    Page,
    /// The end of its sender's chain, or a liar's dribble.
    Little,
}

#[derive(Default)]
pub(crate) struct BlockFetch {
    /// When this round ends, unless a page comes.
    round: Wait,
    source: Option<ValidatorId>,
    /// The pages that are on their way, in order, by the height after which each begins.
    open: VecDeque<Height>,
    /// How many rounds in a row have brought no page, this one included.
    barren_rounds: u32,
    /// Whether a peer has had no QC for the longest page.
    saw_bare_page: bool,
    /// The view of our highest QC when we last asked for a block to walk down from.
    top_wanted: Option<View>,
    pub walk: Walk,
}

/// Requests, and whom they go to.
pub(crate) struct Requests {
    pub messages: Vec<Message>,
    /// There is none in a new round.
    pub source: Option<ValidatorId>,
    /// How many rounds in a row have brought no page before this one.
    pub barren_rounds: u32,
}

impl BlockFetch {
    /// Takes nothing but this block and its ancestors.
    pub(crate) fn by_hash(top: Vouched) -> Self {
        Self { walk: Walk::down_from(top), ..Self::default() }
    }

    pub(crate) fn round(&self) -> Wait {
        self.round
    }

    /// What to ask for now, so that `window` pages are on their way, which have a round trip to come.
    /// `goal` is our highest QC, unless its epoch has ended.
    pub(crate) fn requests(
        &mut self,
        chain: &BlockTree,
        goal: Option<&Qc>,
        window: usize,
        now_ms: u64,
        delay_ms: u64,
    ) -> Option<Requests> {
        if now_ms >= self.round.end_ms(delay_ms) {
            self.open.clear();
            self.source = None;
        } else if self.source.is_none() || self.open.len() >= window {
            return None;
        }
        let barren_rounds = self.barren_rounds;
        // After a barren round many peers are asked.
        let window = if barren_rounds > 0 { 1 } else { window };
        let mut pages = match goal {
            Some(goal) if !self.is_walking() => self.pages_up_to(goal, chain, window),
            _ => self.walk.pages(chain, window),
        };
        pages.retain(|(after, _)| !self.open.contains(after));
        pages.truncate(window.saturating_sub(self.open.len()));
        if pages.is_empty() {
            return None;
        }
        if self.open.is_empty() {
            self.round = Wait::round_trip(now_ms, delay_ms);
        }
        self.open.extend(pages.iter().map(|&(after, _)| after));
        self.barren_rounds = barren_rounds.saturating_add(self.source.is_none().into());

        if let Some(goal) = goal.filter(|_| self.saw_bare_page && barren_rounds > 0) {
            self.top_wanted = Some(goal.view);
            pages.push((LAST_BLOCK_ONLY, goal.block));
        }
        let request = |(after, toward)| Message::FetchBlocks { after, toward };
        let messages = pages.into_iter().map(request).collect();
        Some(Requests { messages, source: self.source, barren_rounds })
    }

    fn pages_up_to(&self, goal: &Qc, chain: &BlockTree, count: usize) -> Vec<(Height, Digest)> {
        let first = self.open.back().map_or_else(|| self.last_held(chain), |&last| last + PAGE);
        // A QC names no height, but each block takes a view.
        let highest = chain.committed().height + goal.view.since(chain.committed().view).max(1);
        let pages = (0..count as u64).map(|page| (first + page * PAGE, goal.block));
        pages.take_while(|&(after, _)| after < highest).collect()
    }

    /// If more blocks are uncommitted than an answer holds, the committed height would bring nothing new. The
    /// latest that we hold may be on a dead fork, so we begin a page below it, and try the pages further down in
    /// turn while no answer fits.
    fn last_held(&self, chain: &BlockTree) -> Height {
        let committed = chain.committed().height;
        let with_qcs = chain.nodes_at(committed..).filter(|node| node.qc_certified().is_some());
        let latest = with_qcs.max_by_key(|node| node.block.view).map(|node| node.block.height);
        let pages = latest.map_or(0, |height| height.since(committed)) / PAGE;
        let back = u64::from(self.barren_rounds / 3) % pages.max(1);
        committed + pages.saturating_sub(back + 1) * PAGE
    }

    /// An answer that began at `first` has brought new blocks.
    pub(crate) fn note_answer(&mut self, from: ValidatorId, first: Height, progress: Progress) {
        if progress == Progress::Page {
            // One peer's answers keep their order, so none has to be held for later.
            self.source.get_or_insert(from);
            self.barren_rounds = 0;
            let answered = self.open.iter().position(|&after| after + 1 == first);
            self.open.drain(..answered.map_or(0, |place| place + 1));
        } else if self.source.is_none_or(|source| source == from) {
            self.round = Wait::default();
        }
    }

    pub(crate) fn end_round_after(&mut self, wait: Wait) {
        self.round = wait;
    }

    /// A liar can bring about a walk in this way, which at worst fetches each block twice.
    pub(crate) fn saw_bare_page(&mut self) {
        if !std::mem::replace(&mut self.saw_bare_page, true) && self.source.is_none() {
            self.round = Wait::default();
        }
    }

    /// Whether to walk down from a block of this view, if it has a QC.
    pub(crate) fn wants_top(&self, view: View) -> bool {
        let rounds = if self.is_walking() { WALK_LASTS_ROUNDS } else { 0 };
        self.barren_rounds > rounds && self.top_wanted.is_some_and(|wanted| view >= wanted)
    }

    pub(crate) fn walk_down_from(&mut self, top: QcCertified) {
        *self = Self { saw_bare_page: true, ..Self::by_hash(Vouched::by_qc(top)) };
    }

    fn is_walking(&self) -> bool {
        self.walk.lowest_mark().is_some()
    }
}
