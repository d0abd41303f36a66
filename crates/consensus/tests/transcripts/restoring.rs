//! A snapshot takes no block from a validator that holds it.

use std::slice::from_ref;

use tallyrun_consensus::{Action, Event, Message, Record, Recovered};
use tallyrun_protocol::{Batch, Block, Epoch, Tip};

use crate::{
    retired::Node,
    stage::{Stage, altered, sibling},
};

type Whole = (Block, Vec<Batch>);

/// Three blocks with a batch each, for which the subject has voted. Their views are not consecutive,
/// so none has committed, and the last has no QC here.
fn voted_for_three() -> (Stage, Vec<Whole>) {
    let mut s = Stage::new();
    let (mut parent, mut held) = (s.tip.clone(), Vec::new());
    for view in [11, 13, 15] {
        let batch = s.batch(1, parent.cut[1], "a payment");
        let block = s.block_ordering(&parent, view, from_ref(&batch));
        s.hear(1, Message::Batch(batch.clone()));
        s.propose_with(&block, s.certificates(&parent, Some(view - 1)));
        assert_eq!(s.transcript(), [format!("vote {view}")]);
        parent = block.clone();
        held.push((block, vec![batch]));
    }
    (s, held)
}

/// The blocks with batches that it has committed, those that it has stranded, and whether it has skipped any.
fn outcome(actions: &[Action]) -> (Vec<Whole>, Vec<Whole>, bool) {
    let (mut committed, mut stranded, mut has_skipped) = (Vec::new(), Vec::new(), false);
    for action in actions {
        match action {
            Action::Append(Record::Commit(it)) => committed.push(it.clone()),
            Action::Append(Record::Stranded(them)) if !has_skipped => stranded.extend(them.clone()),
            Action::Append(Record::Restore(_)) => has_skipped = true,
            _ => {}
        }
    }
    let [committed, stranded] = [committed, stranded].map(|blocks| {
        let blocks = blocks.into_iter().filter(|it| !it.batches.is_empty());
        blocks.map(|it| (it.block, it.batches)).collect()
    });
    (committed, stranded, has_skipped)
}

#[test]
fn the_blocks_below_a_snapshot_or_its_seal_are_committed_even_after_a_restart() {
    for event in [Event::Restore, Event::Sealed] {
        for restarts in [false, true] {
            let (mut s, held) = voted_for_three();
            if restarts {
                s.restart();
            }
            s.handle(event(held[2].0.clone()));
            assert_eq!(outcome(&s.actions), (held, vec![], false));
        }
    }
}

#[test]
fn a_snapshots_block_whose_batch_is_missing_commits_its_ancestors_and_is_skipped() {
    let (mut s, held) = voted_for_three();
    let unseen = s.batch(2, Tip::START, "kept from the subject");
    s.handle(Event::Restore(s.block_ordering(&held[2].0, 17, &[unseen])));
    assert_eq!(outcome(&s.actions), (held, vec![], true));
}

#[test]
fn a_seal_commits_no_rival_of_its_block() {
    let (mut s, mut held) = voted_for_three();
    held[2].0 = sibling(&held[2].0);
    s.handle(Event::Sealed(held[2].0.clone()));
    assert_eq!(outcome(&s.actions), (held, vec![], false));
}

#[test]
fn blocks_that_may_or_may_not_lead_to_a_snapshot_are_stranded() {
    let (mut s, held) = voted_for_three();
    let far = s.block(&s.block(&held[2].0, 17), 19);
    s.handle(Event::Sealed(far.clone()));
    assert_eq!(outcome(&s.actions), (vec![], vec![], false));
    s.handle(Event::Restore(far));
    assert_eq!(outcome(&s.actions), (vec![], held, true));
}

#[test]
fn blocks_above_one_whose_batch_is_missing_are_stranded() {
    let (mut s, held) = voted_for_three();
    s.disk.batches.retain(|batch| *batch != held[1].1[0]);
    s.restart();
    s.handle(Event::Restore(held[2].0.clone()));
    assert_eq!(outcome(&s.actions), (held[..1].to_vec(), held[2..].to_vec(), true));
}

#[test]
fn a_snapshot_of_a_later_epoch_strands_the_blocks_of_this_one() {
    let mut node = Node::new(3);
    let batches = vec![node.s.batch(1, Tip::START, "a payment")];
    let block = node.s.block_ordering(&node.chain[0], 1, &batches);
    let blocks = vec![block.clone()];
    let disk = Recovered { blocks, batches: batches.clone(), ..Recovered::default() };
    node.replica = Node::start(&node.s, node.replica.epochs().clone(), disk);
    node.learn_the_end(|_| {});
    let later = altered(&node.chain[3], |it| (it.epoch, it.height) = (Epoch(1), it.height + 3));
    node.replica.handle(node.s.now, Event::Restore(later));
    node.wait(0);
    assert_eq!(outcome(&node.actions), (vec![], vec![(block, batches)], true));
}
