//! Taking a chain by hash, from a block whose id is trusted.
//!
//! That id vouches for the chain from the top down, but blocks must be taken from the bottom up, and there
//! may be millions. So we first walk down, and keep a *mark* for each page: the id of its last block. The
//! lowest pages are kept whole. The others are fetched again on the way up, and each is taken by its mark.

use std::{collections::VecDeque, iter::successors};

use tallyrun_protocol::{Block, Digest, Height, ValidatorId};

use super::blocks::{BLOCKS_AHEAD, PAGE, Progress};
use crate::safety::{block_tree::BlockTree, vouched::Vouched};

/// The default has nowhere to go.
#[derive(Default)]
pub(crate) struct Walk {
    /// Blocks of the true chain that we lack, from the top down. They are a page apart, but the last may be less.
    marks: Vec<Vouched>,
    /// Blocks of the true chain that follow each other, the lowest first, each with its sender.
    kept: VecDeque<(ValidatorId, Block)>,
    /// The height of the last mark that we have reached on the way up.
    reached: Height,
}

impl Walk {
    pub(crate) fn down_from(top: Vouched) -> Self {
        Self { marks: vec![top], ..Self::default() }
    }

    pub(crate) fn lowest_mark(&self) -> Option<(Height, Digest)> {
        self.marks.last().map(|mark| (mark.height(), mark.id()))
    }

    /// The pages to ask for, in order: the height after which each begins, and a block that it leads to.
    pub(crate) fn pages(&self, chain: &BlockTree, count: usize) -> Vec<(Height, Digest)> {
        let (Some(top), Some((lowest, toward))) = (self.marks.first(), self.lowest_mark()) else {
            return Vec::new();
        };
        let floor = self.reached.max(chain.committed().height);
        if lowest <= floor || self.has_next(chain) {
            return Vec::new();
        }
        let page_of = |height| {
            let below_top = (top.height().since(height) / PAGE + 1) * PAGE;
            Height(top.height().0.saturating_sub(below_top)).max(floor)
        };
        if page_of(lowest) == floor && self.kept.is_empty() {
            let up = self.marks.iter().rev().map(|mark| (page_of(mark.height()), mark.id()));
            return up.take(count).collect();
        }
        let down =
            successors(Some(page_of(lowest)), |&after| (after > floor).then(|| page_of(after)));
        down.map(|after| (after, toward)).take(count).collect()
    }

    /// Goes on down through `blocks`, if the lowest mark is among them. Each is the parent of the next.
    pub(crate) fn descend(
        &mut self,
        from: ValidatorId,
        blocks: &[Block],
        chain: &BlockTree,
    ) -> Option<Progress> {
        let top = self.marks.first()?.height();
        let mut mark = *self.marks.last().filter(|_| !self.has_next(chain))?;
        let proven = &blocks[..=blocks.iter().position(|block| block.id() == mark.id())?];
        if self.kept.front().is_some_and(|(_, lowest)| lowest.parent != mark.id()) {
            self.kept.clear();
        }
        let ends_page = |height| top.since(height).is_multiple_of(PAGE);
        let mut progress = Progress::Little;
        for block in proven.iter().rev().take_while(|block| block.height > chain.committed().height)
        {
            self.kept.truncate(BLOCKS_AHEAD as usize - 1);
            self.kept.push_front((from, block.clone()));
            if chain.get(block.parent).is_some() {
                return Some(Progress::Page);
            }
            // A liar would send one block at a time, and have us keep a mark for each.
            self.marks.pop_if(|mark| !ends_page(mark.height()));
            mark = mark.parent(block).expect("each block is the parent of the next");
            self.marks.push(mark);
            if ends_page(mark.height()) {
                progress = Progress::Page;
            }
        }
        Some(progress)
    }

    /// Whether it holds blocks that go on from those in the tree.
    pub(crate) fn has_next(&self, chain: &BlockTree) -> bool {
        self.kept.front().is_some_and(|(_, lowest)| chain.get(lowest.parent).is_some())
    }

    pub(crate) fn next(&mut self, chain: &BlockTree) -> Option<(ValidatorId, Block)> {
        self.has_next(chain).then(|| self.kept.pop_front())?
    }

    /// Lets go of the marks that the tree holds, and returns the highest.
    pub(crate) fn ascend(&mut self, chain: &BlockTree) -> Option<Vouched> {
        let mut highest = None;
        while let Some(mark) = self.marks.pop_if(|mark| chain.get(mark.id()).is_some()) {
            self.reached = mark.height();
            highest = Some(mark);
        }
        highest
    }

    pub(crate) fn skip_below(&mut self, height: Height) {
        while self.marks.pop_if(|mark| mark.height() < height).is_some() {}
        while self.kept.pop_front_if(|(_, block)| block.height <= height).is_some() {}
    }
}
