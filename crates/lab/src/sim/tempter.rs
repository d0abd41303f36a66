//! Liars that lead honest validators onto paths which faults alone all but never open.
//!
//! They hear every honest signature as it leaves, and have a link to everybody that no partition cuts. They
//! sign with their own keys alone. So they are the first to hold each certificate, and show it to whom they like.

use std::collections::{BTreeMap, HashMap};

use rand::{RngExt, seq::IndexedRandom};
use tallyrun_consensus::{Certificates, Message, Record};
use tallyrun_protocol::{
    Aggregate, Batch, Block, BlockBody, CommittedBlock, Digest, Epoch, Height, Qc, Statement, Tip,
    ValidatorId, bls,
};

use super::{Dice, cast::Cast};

/// The length of the longest page. One without a QC makes its receiver walk.
const LONGEST_PAGE: usize = 384;

/// What the liars do about something that an honest validator has sent.
pub(super) enum Temptation {
    /// For that validator, one after the other.
    Answer(Vec<Message>),
    /// For some of the honest validators.
    Show(Vec<Message>),
    /// They offer some a snapshot of this block, whose state certificate they hold.
    Snapshot(Block),
}

pub(super) struct Tempter {
    /// Its own, so that a seed draws the same faults with and without it.
    pub dice: Dice,
    /// How many in a hundred pages of others are lost, so that its own get a chance.
    loss_percent: u32,
    show_percent: u32,
    snapshot_percent: u32,
    blocks: HashMap<Digest, Block>,
    batches: BTreeMap<(ValidatorId, Tip), Batch>,
    /// By what was signed.
    signatures: HashMap<Digest, BTreeMap<ValidatorId, bls::Signature>>,
    /// The last QC that it could form.
    top: Option<Qc>,
}

impl Tempter {
    pub(super) fn new(mut dice: Dice) -> Self {
        let mut one_of = |chances: [u32; 3]| *chances.choose(&mut dice).expect("they are listed");
        Self {
            loss_percent: one_of([0, 50, 100]),
            show_percent: one_of([0, 10, 50]),
            snapshot_percent: one_of([0, 5, 30]),
            dice,
            blocks: HashMap::new(),
            batches: BTreeMap::new(),
            signatures: HashMap::new(),
            top: None,
        }
    }

    pub(super) fn learn(&mut self, record: &Record) {
        match record {
            Record::Block(block) => drop(self.blocks.insert(block.id(), block.clone())),
            Record::Batch(it) => drop(self.batches.insert((it.lane, it.tip()), it.clone())),
            _ => {}
        }
    }

    pub(super) fn intercepts(&mut self, message: &Message) -> bool {
        matches!(message, Message::Blocks { .. }) && self.dice.random_ratio(self.loss_percent, 100)
    }

    pub(super) fn overhear(
        &mut self,
        cast: &Cast,
        (from, epoch): (ValidatorId, Epoch),
        message: &Message,
    ) -> Option<Temptation> {
        match *message {
            Message::Vote(vote) => {
                let quorum =
                    self.complete(cast, epoch, vote.statement(), (from, vote.signature))?;
                self.top = Some(Qc { view: vote.view, block: vote.block, quorum });
                let shown = Message::Certificates(Certificates { qc: self.top.clone(), tc: None });
                self.dice
                    .random_ratio(self.show_percent, 100)
                    .then_some(Temptation::Show(vec![shown]))
            }
            Message::Endorsement(it) => {
                self.complete(cast, epoch, it.checkpoint.statement(), (from, it.signature))?;
                let offer = Temptation::Snapshot(self.blocks.get(&it.checkpoint.block)?.clone());
                self.dice.random_ratio(self.snapshot_percent, 100).then_some(offer)
            }
            Message::FetchBlocks { after, toward } => {
                self.pages(after, toward).map(Temptation::Answer)
            }
            _ => None,
        }
    }

    /// The blocks above `after` up to this one, each with its batches.
    pub(super) fn history(&self, after: Height, last: &Block) -> Option<Vec<CommittedBlock>> {
        let with_batches = |block: Block| {
            let parent = self.blocks.get(&block.parent)?;
            let mut batches = Vec::new();
            for lane in block.lane_order() {
                let first = batches.len();
                let mut tip = block.tip(lane);
                while tip != parent.tip(lane) {
                    batches.insert(first, self.batches.get(&(lane, tip))?.clone());
                    tip = batches[first].parent;
                }
            }
            Some(CommittedBlock { block, qc: None, batches })
        };
        self.chain(after, last.id()).into_iter().map(with_batches).collect()
    }

    /// Adds an honest signature, and gives the quorum if it is the last that the liars have needed.
    fn complete(
        &mut self,
        cast: &Cast,
        epoch: Epoch,
        statement: Statement,
        (from, signature): (ValidatorId, bls::Signature),
    ) -> Option<Aggregate> {
        let committee = cast.succession.committee(epoch);
        let digest = committee.digest(statement);
        let liars =
            Vec::from_iter(cast.faulty().into_iter().filter(|&id| committee.is_validator(id)));
        let honest = self.signatures.entry(digest).or_default();
        let is_new = honest.insert(from, signature).is_none();
        if !is_new || honest.len() + liars.len() != committee.quorum() {
            return None;
        }
        let scheme = |id| cast.keyring(id, epoch)(committee).1;
        let mut all = honest.clone();
        all.extend(liars.iter().map(|&id| (id, scheme(id).sign(&digest))));
        let signature = scheme(*liars.first()?).sum(&Vec::from_iter(all.values().copied()))?;
        Some(Aggregate { signers: all.into_keys().collect(), signature })
    }

    /// What leads to a walk from its latest QC, and through it, unless the draw spoils that.
    fn pages(&mut self, after: Height, toward: Digest) -> Option<Vec<Message>> {
        let qc = self.top.clone()?;
        let top = self.blocks.get(&qc.block).filter(|top| top.height > after)?.clone();
        let toward = if self.dice.random_ratio(1, 4) { toward } else { top.id() };
        let next = self.chain(after, top.id()).into_iter().next()?;
        let mut pages = vec![
            Message::Blocks { blocks: made_up(&next, LONGEST_PAGE), qc: None },
            Message::Blocks { blocks: vec![top], qc: Some(qc) },
            self.page(after, toward)?,
            self.page(after, toward)?,
        ];
        pages.retain(|_| self.dice.random_ratio(7, 8));
        Some(pages)
    }

    fn page(&mut self, after: Height, toward: Digest) -> Option<Message> {
        let mut blocks = self.chain(after, toward);
        let cut = self.dice.random_range(0..blocks.len().max(1));
        match self.dice.random_range(0..4) {
            0 => blocks = blocks.split_off(cut),
            1 => {
                let rivals = made_up(blocks.get(cut)?, blocks.len() - cut);
                blocks.splice(cut.., rivals);
            }
            _ => {}
        }
        Some(Message::Blocks { blocks, qc: None })
    }

    /// The lowest first.
    fn chain(&self, after: Height, last: Digest) -> Vec<Block> {
        let down = std::iter::successors(self.blocks.get(&last), |it| self.blocks.get(&it.parent));
        let mut chain = Vec::from_iter(down.take_while(|block| block.height > after).cloned());
        chain.reverse();
        chain
    }
}

/// A chain that begins with a rival of `block`.
fn made_up(block: &Block, length: usize) -> Vec<Block> {
    let rival = Block::new(BlockBody { time: block.time + 1, ..BlockBody::clone(block) });
    let child = |parent: &Block| {
        Some(Block::new(BlockBody {
            parent: parent.id(),
            height: parent.height + 1,
            view: parent.view + 1,
            time: parent.time + 1,
            ..BlockBody::clone(parent)
        }))
    };
    std::iter::successors(Some(rival), child).take(length).collect()
}
