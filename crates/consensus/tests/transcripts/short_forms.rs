//! Proposals that name only what has changed, and acknowledgements by marks.

use std::slice::from_ref;

use tallyrun_consensus::{Event, LaneAcks, Message, ShortProposal};
use tallyrun_protocol::{Batch, Block, Tip, ValidatorId, codec};

use crate::{
    stage::{DELAY_MS, NOTHING, Stage},
    turn::{hear_votes, ordered},
};

fn short(s: &Stage, block: &Block, parent: &Block) -> ShortProposal {
    let Message::Proposal(whole) = s.proposal(block, <_>::default()) else { unreachable!() };
    ShortProposal::of(&whole, parent).unwrap()
}

fn send(s: &mut Stage, lane: u16, parent: Tip, envelope: Vec<u8>) -> Batch {
    let batch = s.batch(lane, parent, envelope);
    s.hear(lane, Message::Batch(batch.clone()));
    batch
}

#[test]
fn a_short_proposal_that_overtakes_its_parent_gets_its_vote_when_that_has_come() {
    let mut s = Stage::new();
    let [first, third] = [1, 3].map(|lane| send(&mut s, lane, Tip::START, vec![1]));
    let later = send(&mut s, 3, third.tip(), vec![2]);
    let b10 = s.block_ordering(&s.tip, 10, &[first, third]);
    let b11 = s.block_ordering(&b10, 11, from_ref(&later));
    let [parent, child] = [short(&s, &b10, &s.tip), short(&s, &b11, &b10)];
    assert_eq!([parent.changes.len(), child.changes.len()], [2, 1]);

    s.hear(b11.author.0, Message::ShortProposal(child.into()));
    assert_eq!(s.transcript(), NOTHING);
    s.hear(b10.author.0, Message::ShortProposal(parent.into()));
    assert_eq!(s.transcript(), ["vote 10"]);
    s.certify(&b10);
    assert_eq!(s.transcript(), ["commit 9", "vote 11"]);
}

#[test]
fn whoever_passes_on_a_proposal_with_false_changes_is_suspected_and_its_leader_is_not() {
    let lies: [fn(&mut ShortProposal); 4] = [
        |short| short.changes[0].unchanged = u16::MAX,
        |short| short.changes[0].more_batches = u64::MAX,
        |short| short.changes[0].batch.0[0] ^= 1,
        |short| short.changes = short.changes.repeat(5),
    ];
    for lie in lies {
        let mut s = Stage::new();
        let batch = send(&mut s, 1, Tip::START, vec![1]);
        let b10 = s.block_ordering(&s.tip, 10, &[batch]);
        let (mut bent, liar) = (short(&s, &b10, &s.tip), b10.author.0 % 3 + 1);
        lie(&mut bent);
        s.hear(liar, Message::ShortProposal(bent.into()));
        assert_eq!((s.transcript(), s.suspects()), (vec![], vec![liar]));
        s.propose(&b10);
        assert_eq!(s.transcript(), ["vote 10"]);
    }
}

/// How far the leader of view 12 among 16 orders a lane of two large batches, when so many voters name this
/// tip of it, each by a mark of its own salt.
fn ordered_after_marks(voters: u16, name: impl Fn(&Stage, &[Batch; 2]) -> Tip) -> u64 {
    let mut s = Stage::leading(16);
    let b10 = s.block(&s.tip, 10);
    for block in [&b10, &s.block(&b10, 11)] {
        s.propose(block);
    }
    send(&mut s, 3, Tip::START, vec![3]);
    let first = send(&mut s, 1, Tip::START, vec![1; 16 << 10]);
    let second = send(&mut s, 1, first.tip(), vec![2; 16 << 10]);
    let vouched = vec![(ValidatorId(1), name(&s, &[first, second]))];
    let acks = LaneAcks { tips: vec![(ValidatorId(2), Tip::START)], vouched };
    for voter in 1..=voters {
        let salt = tallyrun_protocol::Digest::of("salt", &voter).0;
        s.hear(voter, Message::ShortAcks(acks.shortened(*salt.first_chunk().unwrap())));
    }
    s.wait(DELAY_MS / 4);
    hear_votes(&mut s, 1..16, &b10);
    assert!(s.suspects().is_empty());
    ordered(&s)[1]
}

#[test]
fn a_batch_beyond_trust_is_ordered_only_if_a_quorum_names_it_by_its_mark() {
    assert_eq!(ordered_after_marks(10, |_, run| run[1].tip()), 2);
    assert_eq!(ordered_after_marks(10, |_, run| run[0].tip()), 1);
    assert_eq!(ordered_after_marks(9, |_, run| run[1].tip()), 0);
}

/// With 2^32 tries an author could find such a pair.
#[test]
fn a_fork_whose_id_begins_with_the_same_eight_bytes_is_not_taken_for_the_leaders() {
    let fork = |_: &Stage, run: &[Batch; 2]| {
        let mut tip = run[1].tip();
        tip.batch.0[8] ^= 1;
        tip
    };
    assert_eq!(ordered_after_marks(15, fork), 0);
}

#[test]
fn marks_for_lanes_that_do_not_exist_make_their_sender_a_suspect() {
    let mut s = Stage::new();
    let acks = LaneAcks { tips: vec![(ValidatorId(4), Tip::START)], vouched: Vec::new() };
    s.hear(1, Message::ShortAcks(acks.shortened([0; 16])));
    assert_eq!(s.suspects(), [1]);
}

#[test]
fn among_many_a_congested_voter_names_each_lane_in_under_four_bytes() {
    let shortened = |validators| {
        let mut s = Stage::among(validators);
        s.handle(Event::LineIsFull);
        s.wait(DELAY_MS);
        let acks = s.sent().find(|(_, message)| matches!(message, Message::LaneAcks(_)));
        s.core.shortened(acks.unwrap().1, || [0; 16]).map(|short| codec::encoded_len(&short))
    };
    assert!(shortened(40).unwrap() < 4 * 40);
    assert_eq!(shortened(4), None);
}
