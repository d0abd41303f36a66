//! Its own turn as leader, in view 12. There are ten validators, so seven make a quorum.

use std::ops::Range;

use tallyrun_consensus::{LaneAcks, Message};
use tallyrun_protocol::{Block, Tip};

use crate::stage::{NOTHING, Stage, sibling};

/// It has voted for the first block and holds the second. The last `silent` validators are so.
fn before_turn(silent: u16) -> (Stage, Block, Block) {
    let mut s = Stage::leading(10);
    let b10 = s.block(&s.tip, 10);
    let b11 = s.block(&b10, 11);
    s.propose(&b10);
    s.propose(&b11);
    s.wait(900);
    let b9 = s.tip.clone();
    hear_votes(&mut s, 1..10 - silent, &b9);
    assert_eq!(s.transcript(), ["vote 10"]);
    (s, b10, b11)
}

fn hear_votes(s: &mut Stage, voters: Range<u16>, block: &Block) {
    voters.for_each(|from| s.hear(from, s.vote(from, block)));
}

#[test]
fn a_leader_proposes_before_its_own_vote_once_the_qc_is_near() {
    let (mut s, b10, _) = before_turn(0);
    hear_votes(&mut s, 1..5, &b10);
    assert_eq!(s.transcript(), NOTHING);
    hear_votes(&mut s, 5..6, &b10);
    assert_eq!(s.transcript(), ["propose 12"]);
    hear_votes(&mut s, 6..7, &b10);
    assert_eq!(s.transcript(), ["commit 9", "vote 11"]);
}

#[test]
fn with_only_a_quorum_active_a_leader_proposes_as_it_votes() {
    let (mut s, b10, _) = before_turn(3);
    hear_votes(&mut s, 1..6, &b10);
    assert_eq!(s.transcript(), NOTHING);
    hear_votes(&mut s, 6..7, &b10);
    assert_eq!(s.transcript(), ["commit 9", "vote 11", "propose 12"]);
}

#[test]
fn a_leader_does_not_build_on_a_block_that_it_could_not_vote_for() {
    let children: [fn(&Stage, &Block) -> Block; 2] = [
        |s, b10| s.block_ordering(b10, 11, &[s.batch(1, Tip::START, "withheld")]),
        |s, b10| s.block(&sibling(b10), 11),
    ];
    for child in children {
        let mut s = Stage::leading(10);
        let b10 = s.block(&s.tip, 10);
        for block in [&b10, &sibling(&b10), &child(&s, &b10)] {
            s.propose(block);
        }
        s.wait(300);
        s.transcript();
        hear_votes(&mut s, 1..7, &b10);
        assert!(!s.transcript().contains(&"propose 12".into()));
    }
}

#[test]
fn a_block_on_the_wrong_one_of_two_parents_is_replaced_on_entering_the_view() {
    let (mut s, b10, b11) = before_turn(0);
    hear_votes(&mut s, 1..6, &b10);
    let other = sibling(&b11);
    s.propose(&other);
    s.certify(&b10);
    s.wait(300);
    let accusal = format!("accuse {}", b11.author);
    assert_eq!(s.transcript(), ["propose 12", &accusal, "commit 9", "vote 11"]);
    s.show(b10.author.0, s.certificates(&other, None));
    assert_eq!(s.transcript(), ["commit 10", "propose 12", "vote 12"]);
}

#[test]
fn rule_6_an_early_block_that_was_forgotten_is_not_proposed_again() {
    // View 12 is the second after those that it keeps out of, and then the first.
    for shown in [8, 9] {
        let (mut s, b10, b11) = before_turn(0);
        hear_votes(&mut s, 1..6, &b10);
        assert_eq!(s.transcript(), ["propose 12"]);

        let certified = if shown == 8 { s.disk.root.clone().unwrap() } else { s.tip.clone() };
        s.disk.safety = None;
        s.disk.blocks.retain(|block| block.view < b11.view);
        s.restart();
        s.answer_probes(s.certificates(&certified, None));
        s.propose_with(&b11, s.certificates(&b10, None));
        s.wait(300);
        s.show(1, s.certificates(&b11, None));
        s.wait(100);
        assert!(s.view() == 12 && s.status().voting);
        assert!(!s.transcript().contains(&"propose 12".into()), "shown {shown}");
    }
}

#[test]
fn rule_6_after_all_have_restarted_the_first_leader_makes_both_blocks_of_a_commit() {
    let (mut s, ..) = before_turn(0);
    s.restart();
    s.answer_probes(s.certificates(&s.tip, None));
    s.transcript();
    s.show(1, s.certificates(&s.tip, Some(11)));
    s.wait(400);
    assert_eq!(s.transcript(), ["propose 12", "vote 12", "propose 13"]);
}

#[test]
fn silent_lanes_go_by_the_marks_and_so_do_all_on_an_accusation_unless_f_are_silent() {
    // With the leader, six holders are a quorum.
    for (silent, withheld, holders, expected) in [
        (1, false, 5, [1, 0]),
        (1, false, 6, [1, 1]),
        (2, true, 5, [0, 0]),
        (2, true, 6, [1, 1]),
        (3, true, 5, [1, 0]),
        (3, true, 6, [1, 1]),
    ] {
        let (mut s, b10, _) = before_turn(silent);
        let mut tips = vec![Tip::START; 10];
        for lane in [1, 9] {
            let batch = s.batch(lane, Tip::START, "an envelope");
            tips[usize::from(lane)] = batch.tip();
            s.hear(lane, Message::Batch(batch));
        }
        for from in 1..7 {
            let tips = if from <= holders { tips.clone() } else { vec![Tip::START; 10] };
            s.hear(from, Message::LaneAcks(LaneAcks { tips, withheld }));
        }
        hear_votes(&mut s, 1..7, &b10);
        let ordered = s.sent().find_map(|(_, message)| match message {
            Message::Proposal(ours) => Some([1, 9].map(|lane| ours.block.cut[lane].sequence)),
            _ => None,
        });
        assert_eq!(
            ordered,
            Some(expected),
            "{silent} silent, withheld: {withheld}, {holders} hold"
        );
    }
}
