//! Fetching the batches of many small committed blocks at once.
//!
//! A window of 32 blocks takes a round trip however little they hold. So beyond it we ask for a *stretch* of blocks
//! in one request, whose answer is one message. Each block takes its own batches from that by their ids, as from any
//! other. What is still missing when the block comes into the window is asked for in the usual way.

use std::collections::BTreeMap;

use tallyrun_protocol::{Block, Digest, Urgency, ValidatorId, timing::FETCH_WINDOW};

use super::Consensus;
use crate::{
    BatchRange, Message,
    fetching::blocks::pages_at_once,
    liveness::peers::Peer,
    mempool::assembly::Assembly,
    query::{BLOCKS_WANTED, MESSAGE_WORK},
    safety::block_tree::Payload,
};

/// Stretches reach no further above the root than this much work, which is a 32nd of what the window may hold.
const REACH_WORK: u64 = FETCH_WINDOW * MESSAGE_WORK;
/// To look for them walks thousands of blocks.
const LOOK_PERIOD_MS: u64 = 20;

/// Blocks that follow each other, and what they lack of each lane.
#[derive(Default)]
struct Stretch {
    blocks: Vec<Digest>,
    work: u64,
    ranges: BTreeMap<ValidatorId, BatchRange>,
}

impl Consensus {
    pub(super) fn fetch_stretches(&mut self) {
        if self.blocks_ahead() <= FETCH_WINDOW
            || self.holdings.is_line_full(self.now.ms)
            || !self.is_due(self.stretches_ms)
        {
            return;
        }
        self.stretches_ms = self.now.ms + LOOK_PERIOD_MS;
        let (root, committed) = (self.chain.root(), self.chain.committed());
        let window = root.height + FETCH_WINDOW;
        // What is noted of each block grows with the seats, as a block does.
        let reach =
            root.height + 2 * (pages_at_once(self.committee.seats()) * BLOCKS_WANTED) as u64;
        let is_beyond = |it: &&Block| it.height > reach || it.work - root.work > REACH_WORK;
        let chain = self.chain.ancestry(committed.id()).map(|node| &node.block);
        let chain = chain.skip_while(is_beyond).take_while(|it| it.height >= window);
        let chain = Vec::from_iter(chain.cloned());
        let mut stretch = Stretch::default();
        for (parent, block) in chain.iter().rev().zip(chain.iter().rev().skip(1)) {
            let (lacking, work) = (self.unasked(parent, block), block.work - parent.work);
            if lacking.is_none()
                || stretch.work + work > MESSAGE_WORK
                || stretch.blocks.len() == BLOCKS_WANTED
            {
                self.ask_for_stretch(std::mem::take(&mut stretch));
            }
            let Some(lacking) = lacking else { continue };
            stretch.blocks.push(block.id());
            stretch.work += work;
            for range in lacking {
                stretch.ranges.entry(range.lane).or_insert(range).tip = range.tip;
            }
        }
        self.ask_for_stretch(stretch);
    }

    /// What the block lacks, unless that may be on its way. The answers wait behind each other, so
    /// we ask again only once their source has also failed us within the window.
    fn unasked(&mut self, parent: &Block, block: &Block) -> Option<Vec<BatchRange>> {
        let (node, now_ms) = (self.chain.get_mut(block.id())?, self.now.ms);
        if let Payload::Unsought = node.payload {
            let assembly = Assembly::new(parent.clone(), block.clone(), &self.lanes);
            node.payload = Payload::Partial(assembly);
        }
        let Payload::Partial(assembly) = &node.payload else { return None };
        let has_failed = assembly.sources.iter().all(|&id| self.peers[id].has_failed(now_ms));
        (has_failed && assembly.ask_after.end_ms(self.pacemaker.delay_ms()) <= now_ms)
            .then(|| assembly.missing().collect())
    }

    fn ask_for_stretch(&mut self, Stretch { blocks, ranges, .. }: Stretch) {
        if ranges.is_empty() {
            return;
        }
        let has_them = |id, peer: &Peer| {
            self.committee.is_validator(id) || peer.epoch > self.committee.epoch()
        };
        let sources = self.peers.sources(1, has_them, self.now.ms);
        let again = self.ask_again(2);
        for block in blocks {
            if let Some(Payload::Partial(it)) = self.chain.get_mut(block).map(|it| &mut it.payload)
            {
                (it.asked, it.ask_after, it.sources) = (1, again, sources.clone());
            }
        }
        let request = Message::FetchBatches(ranges.into_values().collect());
        self.outbox.send(sources, Urgency::Urgent, request);
    }
}
