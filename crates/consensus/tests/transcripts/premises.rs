//! The rules check what the proof assumes, however they are called.

use tallyrun_consensus::{
    Archive, BlockTree, Bls, Event, Message, Safety, Startup, Verified, Verifier, Vouched, Way,
    rules::{QcCertified, Rules},
};
use tallyrun_protocol::{
    Batch, Block, Checkpoint, Height, Qc, StateCertificate, ValidatorId, View, development,
};

use crate::stage::{OTHERS, SUBJECT, Stage, altered, checkpoint, sibling};

fn startup(recovered: bool) -> Startup {
    Startup::Joined { forgotten: View(0), height: Height(0), answer_from: None, recovered }
}

fn qc(s: &Stage, block: &Block) -> Verified<Qc> {
    let key = development::validator_keys(SUBJECT).voting;
    let scheme = Bls { committee: s.committee.clone(), key };
    Verifier::new(s.committee.clone(), Box::new(scheme)).qc(&s.qc(block)).unwrap()
}

/// Rules that hold the QC of `high`, and a tree of `blocks` on the stage's tip.
fn holding(s: &Stage, high: &Block, blocks: &[&Block]) -> (Rules, BlockTree) {
    let mut rules = Rules::new(Safety::default());
    rules.begin_afresh();
    rules.observe_qc(&qc(s, high));
    let mut tree = BlockTree::new(s.tip.clone(), 0);
    for &block in blocks {
        assert!(tree.insert(block.clone(), Way::FromProposal, 0));
        tree.supply(block.id(), Vec::new());
    }
    (rules, tree)
}

#[test]
fn no_vote_is_permitted_before_the_batches_are_logged_and_the_recovery_is_over() {
    let s = Stage::new();
    let b10 = s.block(&s.tip, 10);
    let (mut rules, mut tree) = holding(&s, &s.tip, &[&b10]);
    assert!(rules.vote(&tree, &startup(true), b10.id(), None).is_none());
    tree.log_batches(b10.id(), |_| {});
    assert!(rules.vote(&tree, &startup(false), b10.id(), None).is_none());
    let mut starting = Rules::new(rules.safety().clone());
    assert!(starting.vote(&tree, &startup(true), b10.id(), None).is_none());
    assert!(starting.time_out().is_none());
    assert!(rules.vote(&tree, &startup(true), b10.id(), None).is_some());
}

#[test]
fn a_walk_marks_no_block_above_the_highest_qc() {
    let s = Stage::new();
    let b10 = s.block(&s.tip, 10);
    let b11 = s.block(&b10, 11);
    let (rules, mut tree) = holding(&s, &b10, &[&b10, &b11]);
    tree.vouch_for(Vouched::by_qc(QcCertified::new(&b11, &qc(&s, &b11)).unwrap()), &rules);
    assert_eq!([tree.has_qc(b10.id()), tree.has_qc(b11.id())], [true, false]);
}

#[test]
fn nothing_after_a_closing_block_is_endorsed_or_committed_even_if_it_denies_the_end() {
    let s = Stage::new();
    let child = |parent: &Block, ending| {
        let checkpoint = Checkpoint { ending, ..checkpoint(&s.tip) };
        let state = StateCertificate { checkpoint, quorum: s.sum(&OTHERS, checkpoint.statement()) };
        altered(&s.block(parent, parent.view.0 + 1), |block| block.certificate = Some(state))
    };
    let closing = child(&s.tip, true);
    let b11 = child(&closing, false);
    let b12 = child(&b11, false);
    let blocks = [&closing, &b11, &b12];
    let (rules, mut tree) = holding(&s, &b12, &blocks);
    tree.add_qc(&qc(&s, &b12));
    assert_eq!(tree.committed(), &closing);
    let endorsable =
        |tree: &BlockTree| blocks.map(|it| rules.endorse(tree, &checkpoint(it)).is_some());
    assert_eq!(endorsable(&tree), [false; 3]);
    blocks.iter().for_each(|block| tree.log_batches(block.id(), |_| {}));
    assert_eq!(endorsable(&tree), [true, false, false]);
}

struct Blocks(Vec<Block>);

impl Archive for Blocks {
    fn block(&self, height: Height) -> Option<(Block, Option<Qc>)> {
        self.0.iter().find(|block| block.height == height).map(|block| (block.clone(), None))
    }

    fn batch(&self, _: ValidatorId, _: u64) -> Option<Batch> {
        None
    }
}

#[test]
fn a_replayed_block_is_endorsed_and_its_rival_is_not() {
    let mut s = Stage::new();
    let mut chain = vec![s.tip.clone()];
    for view in 10..15 {
        let block = s.block(chain.last().unwrap(), view);
        s.propose(&block);
        s.certify(&block);
        chain.push(block);
    }
    s.restart();
    s.core.recall(&Blocks(chain.clone()));
    for (block, is_endorsed) in [(sibling(&chain[1]), false), (chain[1].clone(), true)] {
        s.transcript();
        s.handle(Event::Executed(checkpoint(&block)));
        assert_eq!(s.sent().any(|(_, it)| matches!(it, Message::Endorsement(_))), is_endorsed);
    }
}
