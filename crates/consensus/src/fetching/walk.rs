//! Taking a chain by hash, from a block whose id is trusted.
//!
//! That id vouches for the chain from the top down, but blocks must be taken from the bottom up, and there
//! may be millions. So we first walk down, and keep a *mark* for each page: the id of its last block. The
//! lowest pages are kept whole. The others are fetched again on the way up, and each is taken by its mark.

use std::{collections::VecDeque, iter::successors};

use tallyrun_protocol::{Block, Digest, Height, ValidatorId};

use super::blocks::{BLOCKS_AHEAD, PAGE, Progress};
use crate::safety::block_tree::BlockTree;

/// The default has nowhere to go.
#[derive(Default)]
pub(crate) struct Walk {
    /// Blocks of the true chain that we lack, from the top down. They are a page apart, but the last may be less.
    marks: Vec<(Height, Digest)>,
    /// Blocks of the true chain that follow each other, the lowest first, each with its sender.
    kept: VecDeque<(ValidatorId, Block)>,
    /// The height of the last mark that we have reached on the way up.
    reached: Height,
}

impl Walk {
    pub(crate) fn down_from(height: Height, block: Digest) -> Self {
        Self { marks: vec![(height, block)], ..Self::default() }
    }

    pub(crate) fn lowest_mark(&self) -> Option<(Height, Digest)> {
        self.marks.last().copied()
    }

    /// The pages to ask for, in order: the height after which each begins, and a block that it leads to.
    pub(crate) fn pages(&self, chain: &BlockTree, count: usize) -> Vec<(Height, Digest)> {
        let (Some(&(top, _)), Some((lowest, toward))) = (self.marks.first(), self.lowest_mark())
        else {
            return Vec::new();
        };
        let floor = self.reached.max(chain.committed().height);
        if lowest <= floor || self.has_next(chain) {
            return Vec::new();
        }
        let page_of = |height| {
            let below_top = (top.since(height) / PAGE + 1) * PAGE;
            Height(top.0.saturating_sub(below_top)).max(floor)
        };
        if page_of(lowest) == floor && self.kept.is_empty() {
            let up = self.marks.iter().rev().map(|&(height, block)| (page_of(height), block));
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
        let (top, _) = *self.marks.first()?;
        let (_, mark) = self.lowest_mark().filter(|_| !self.has_next(chain))?;
        let proven = &blocks[..=blocks.iter().position(|block| block.id() == mark)?];
        if self.kept.front().is_some_and(|(_, lowest)| lowest.parent != mark) {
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
            self.marks.pop_if(|(height, _)| !ends_page(*height));
            let below = Height(block.height.0 - 1);
            self.marks.push((below, block.parent));
            if ends_page(below) {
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
    pub(crate) fn ascend(&mut self, chain: &BlockTree) -> Option<Digest> {
        let mut highest = None;
        while let Some((height, block)) =
            self.marks.pop_if(|(_, block)| chain.get(*block).is_some())
        {
            self.reached = height;
            highest = Some(block);
        }
        highest
    }

    pub(crate) fn skip_below(&mut self, height: Height) {
        while self.marks.pop_if(|(marked, _)| *marked < height).is_some() {}
        while self.kept.pop_front_if(|(_, block)| block.height <= height).is_some() {}
    }
}
