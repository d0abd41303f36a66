//! Getting batches and blocks to those who need them.

use std::{collections::BTreeSet, slice::from_ref};

use tallyrun_consensus::{BatchRange, Event, Message};
use tallyrun_protocol::{Batch, BatchBody, Tip, ValidatorId};

use crate::stage::{DELAY_MS, NOTHING, Stage};

fn own_batches(s: &Stage) -> Vec<Batch> {
    let mut batches: Vec<_> = (s.sent())
        .filter_map(|(_, message)| match message {
            Message::Batch(batch) => Some(batch.clone()),
            _ => None,
        })
        .collect();
    batches.dedup();
    batches
}

#[test]
fn a_gap_in_a_lane_is_fetched_from_its_author_and_a_near_peer_before_any_block_needs_it() {
    let mut s = Stage::new();
    s.handle(Event::RoundTrips(vec![0, 300, 400, 100]));
    let first = s.batch(2, Tip::START, "first");
    let lost = s.batch(2, first.tip(), "lost");
    let last = s.batch(2, lost.tip(), "last");
    s.hear(2, Message::Batch(first.clone()));
    s.hear(2, Message::Batch(last.clone()));
    s.wait(300);
    let gap = BatchRange { lane: ValidatorId(2), after: 1, tip: lost.tip() };
    assert!(
        s.sent().any(|sent| sent == (&[2, 3].map(ValidatorId), &Message::FetchBatches(vec![gap])))
    );

    s.hear(3, Message::Batches(vec![lost.clone()]));
    s.transcript();
    s.propose(&s.block_ordering(&s.tip, 10, &[first, lost, last]));
    assert_eq!(s.transcript(), ["vote 10"]);
}

#[test]
fn an_author_that_has_long_been_heard_is_asked_for_a_gap_only_after_the_near_peer() {
    let mut s = Stage::new();
    s.handle(Event::RoundTrips(vec![0, 300, 400, 100]));
    let listen = |s: &mut Stage, ms: u64| {
        for _ in 0..ms / 100 {
            (1..4).for_each(|from| s.hear(from, Message::Beat { first_turn: <_>::default() }));
            s.wait(100);
        }
    };
    listen(&mut s, tallyrun_protocol::timing::CONGESTION_MS);
    let lost = s.batch(2, Tip::START, "lost");
    s.hear(2, Message::Batch(s.batch(2, lost.tip(), "last")));
    listen(&mut s, 3 * DELAY_MS);
    let requests = s.sent().filter(|(_, message)| matches!(message, Message::FetchBatches(_)));
    assert_eq!(Vec::from_iter(requests.map(|(to, _)| to)), [[ValidatorId(3)], [ValidatorId(2)]]);
}

#[test]
fn the_messages_of_a_leaders_answer_may_come_in_any_order() {
    let mut s = Stage::new();
    let leader = s.block(&s.tip, 10).author.0;
    let lane = if leader == 1 { 2 } else { 1 };
    let first = s.batch(lane, Tip::START, "first");
    let last = s.batch(lane, first.tip(), "last");
    s.propose(&s.block_ordering(&s.tip, 10, &[first.clone(), last.clone()]));
    s.wait(DELAY_MS / 2);
    s.hear(leader, Message::Batches(vec![first]));
    s.hear(leader, Message::Batches(vec![last]));
    assert_eq!(s.transcript(), ["vote 10"]);
}

#[test]
fn a_lane_that_stands_still_sends_its_last_batch_again_and_no_more() {
    let mut s = Stage::new();
    for envelope in ["first", "second", "third"] {
        s.handle(Event::Submit(envelope.into()));
        s.wait(10);
    }
    let sealed = own_batches(&s);
    assert_eq!(sealed.len(), 3);
    s.actions.clear();
    s.show(1, s.certificates(&s.tip, Some(10)));
    s.wait(2_000);
    assert_eq!(own_batches(&s), sealed[2..]);
}

/// Admission refuses while the lane has no results, so no new batch would show the others what they lack.
#[test]
fn on_a_full_line_the_last_batch_is_not_sent_again_until_the_line_has_grown() {
    let mut s = Stage::new();
    s.handle(Event::Submit("lost".into()));
    s.handle(Event::LineIsFull);
    s.wait(10);
    let sealed = own_batches(&s);
    s.actions.clear();
    s.show(1, s.certificates(&s.tip, Some(10)));
    s.wait(2_000);
    assert!(own_batches(&s).is_empty());
    s.handle(Event::LineHasGrown);
    assert_eq!((sealed.len(), own_batches(&s)), (1, sealed));
}

#[test]
fn a_validator_seals_fewer_batches_while_it_is_short_of_cores() {
    for (is_short, expected) in [(false, 3), (true, 1)] {
        let mut s = Stage::new();
        let mut tip = s.tip.clone();
        for view in 10..16 {
            tip = s.block(&tip, view);
            s.propose(&tip);
            s.wait(100);
            s.certify(&tip);
        }
        s.handle(Event::ShortOfCores(is_short));
        for envelope in ["first", "second", "third"] {
            s.handle(Event::Submit(envelope.into()));
            s.wait(10);
        }
        assert_eq!(own_batches(&s).len(), expected);
        s.wait(25);
        assert_eq!(own_batches(&s).iter().map(|batch| batch.envelopes.len()).sum::<usize>(), 3);
    }
}

#[test]
fn missing_data_is_asked_of_the_leader_and_only_the_named_batch_will_do() {
    let mut s = Stage::new();
    let leader = s.tip.schedule.next[0];
    let lane = s.tip.schedule.next[1].0;
    let (named, fork) = (s.batch(lane, Tip::START, "named"), s.batch(lane, Tip::START, "fork"));
    s.hear(lane, Message::Batch(fork.clone()));
    s.propose(&s.block_ordering(&s.tip, 10, from_ref(&named)));
    s.wait(DELAY_MS / 2);
    let mut requests = s.sent().filter(|(_, message)| matches!(message, Message::FetchBatches(_)));
    assert!(requests.any(|(to, _)| to.contains(&leader)));
    drop(requests);
    s.hear(leader.0, Message::Batches(vec![fork]));
    assert_eq!(s.transcript(), NOTHING);
    s.hear(leader.0, Message::Batches(vec![named]));
    assert_eq!(s.transcript(), ["vote 10"]);
}

#[test]
fn a_leader_that_does_not_send_what_it_ordered_is_given_one_round_trip() {
    let mut s = Stage::new();
    s.propose(&s.block_ordering(&s.tip, 10, &[s.batch(2, Tip::START, "withheld")]));
    s.wait(500);
    assert_eq!(s.transcript(), NOTHING);
    s.wait(100);
    assert_eq!(s.transcript(), ["timeout 10 qc 9"]);
}

/// If liars withhold their votes and join every timeout, one honest voter's impatience ends the view.
#[test]
fn a_block_that_an_honest_validator_has_voted_for_is_waited_for_until_the_views_limit() {
    let mut s = Stage::among(7);
    let batch = s.batch(2, Tip::START, "slow");
    let b10 = s.block_ordering(&s.tip, 10, from_ref(&batch));
    s.propose(&b10);
    (1..=3).for_each(|from| s.hear(from, s.vote(from, &b10)));
    s.wait(4 * DELAY_MS);
    assert_eq!(s.transcript(), NOTHING);
    s.hear(3, Message::Batches(vec![batch]));
    assert_eq!(s.transcript(), ["vote 10"]);
}

#[test]
fn a_leader_that_dribbles_its_batches_gains_no_time() {
    let mut s = Stage::new();
    let first = s.batch(2, Tip::START, "first");
    let second = s.batch(2, first.tip(), "second");
    let b10 = s.block_ordering(&s.tip, 10, &[first, second.clone()]);
    s.propose(&b10);
    s.wait(500);
    s.hear(b10.author.0, Message::Batches(vec![second]));
    s.wait(100);
    assert_eq!(s.transcript(), ["timeout 10 qc 9"]);
}

/// The lanes that it acknowledges, and so does not vouch for, after each of three blocks for which
/// lane 2's batch comes `delay_ms` after the proposal.
fn acknowledged_after(delay_ms: u64) -> Vec<Vec<u16>> {
    let mut s = Stage::new();
    let play = |view| {
        let batch = s.batch(2, s.tip.cut[2], "an envelope");
        s.tip = s.block_ordering(&s.tip, view, from_ref(&batch));
        s.propose(&s.tip.clone());
        s.wait(delay_ms);
        s.hear(2, Message::Batch(batch));
        s.actions.clear();
        s.certify(&s.tip.clone());
        s.wait(50);
        s.handle(Event::RoundTrips(Vec::new()));
        let lanes = s.sent().flat_map(|(_, message)| match message {
            Message::LaneAcks(acks) => Vec::from_iter(acks.tips.iter().map(|(lane, _)| lane.0)),
            _ => Vec::new(),
        });
        Vec::from_iter(BTreeSet::from_iter(lanes))
    };
    (10..13).map(play).collect()
}

#[test]
fn a_lane_that_holds_up_two_votes_is_no_longer_vouched_for_and_no_other_is_touched() {
    assert_eq!(acknowledged_after(DELAY_MS), [[0; 0]; 3]);
    assert_eq!(acknowledged_after(DELAY_MS + 1), [vec![], vec![2], vec![2]]);
}

#[test]
fn batches_may_overtake_each_other() {
    let mut s = Stage::leading(10);
    let first = s.batch(1, Tip::START, "first");
    let second = s.batch(1, first.tip(), "second");
    s.hear(1, Message::Batch(second.clone()));
    s.hear(1, Message::Batch(first));
    s.show(1, s.certificates(&s.tip, Some(11)));
    s.wait(50);
    let orders_both =
        |it: &Message| matches!(it, Message::Proposal(it) if it.block.cut[1] == second.tip());
    assert!(s.sent().any(|(_, message)| orders_both(message)));
}

#[test]
fn a_vote_does_not_wait_for_the_batches_of_a_certified_parent() {
    let mut s = Stage::new();
    let b10 = s.block_ordering(&s.tip, 10, &[s.batch(2, Tip::START, "withheld")]);
    s.propose(&b10);
    s.propose(&s.block(&b10, 11));
    s.certify(&b10);
    assert_eq!(s.transcript(), ["commit 9", "vote 11"]);
}

#[test]
fn a_leader_cannot_write_in_anothers_lane() {
    let mut s = Stage::new();
    let [leader, victim] = s.tip.schedule.next;
    let own = s.batch(leader.0, Tip::START, "forged");
    let forged = Batch::new(BatchBody { lane: victim, ..(*own).clone() });
    s.propose(&s.block_ordering(&s.tip, 10, from_ref(&forged)));
    s.hear(leader.0, Message::Batches(vec![forged]));
    assert_eq!(s.transcript(), ["timeout 10 qc 9"]);
}

#[test]
fn a_cut_must_extend_its_parents_and_not_a_fork_of_it() {
    let mut s = Stage::new();
    let (ordered, fork) = (s.batch(1, Tip::START, "true"), s.batch(1, Tip::START, "fork"));
    let on_fork = s.batch(1, fork.tip(), "next");
    for batch in [&ordered, &fork, &on_fork] {
        s.hear(1, Message::Batch(batch.clone()));
    }
    let b10 = s.block_ordering(&s.tip, 10, &[ordered]);
    s.propose(&b10);
    s.propose(&s.block_ordering(&b10, 11, &[on_fork]));
    s.certify(&b10);
    assert_eq!(s.transcript(), ["vote 10", "commit 9", "timeout 11 qc 10"]);
}

#[test]
fn an_author_goes_on_from_a_forgotten_fork_of_its_lane_as_soon_as_a_block_takes_it() {
    let mut s = Stage::new();
    s.handle(Event::Submit("new".into()));
    s.wait(10);
    s.actions.clear();
    let forgotten = s.batch(0, Tip::START, "from before the disk was lost");
    let b10 = s.block_ordering(&s.tip, 10, from_ref(&forgotten));
    s.propose(&b10);
    s.hear(b10.author.0, Message::Batches(vec![forgotten.clone()]));
    s.hear(1, s.vote(1, &b10));
    assert_eq!(own_batches(&s), [s.batch(0, forgotten.tip(), "new")]);
}

#[test]
fn history_is_asked_of_everybody_in_turn_however_long_nobody_answers() {
    let mut s = Stage::new();
    s.show(1, s.certificates(&s.block(&s.tip, 10), None));
    s.wait(10_000);
    s.actions.clear();
    s.wait(1_000);
    let asked = s.sent().filter(|(_, message)| matches!(message, Message::FetchBlocks { .. }));
    assert_eq!(BTreeSet::from_iter(asked.flat_map(|(to, _)| to)).len(), 3);
}

#[test]
fn a_suspect_is_not_asked_for_blocks_while_others_may_have_them() {
    let mut s = Stage::new();
    s.handle(Event::RoundTrips(vec![0, 300, 400, 100]));
    s.hear(3, Message::Batch(s.batch(0, Tip::START, "not its lane")));
    s.show(1, s.certificates(&s.block(&s.tip, 10), None));
    let asked = s.sent().filter(|(_, message)| matches!(message, Message::FetchBlocks { .. }));
    assert_eq!(Vec::from_iter(asked.flat_map(|(to, _)| to)), [&ValidatorId(1), &ValidatorId(2)]);
}

#[test]
fn catching_up_goes_on_after_a_restart_that_kept_the_fetched_blocks_but_not_their_qc() {
    let mut s = Stage::starting();
    let b8 = s.block(&s.tip, 8);
    let b9 = s.block(&b8, 9);
    s.disk.blocks = vec![b8.clone(), b9.clone()];
    s.restart();
    s.answer_probes(s.certificates(&s.block(&s.block(&b9, 10), 11), None));
    s.transcript();
    s.hear(1, Message::Blocks { qc: Some(s.qc(&b9)), blocks: vec![b8, b9] });
    assert_eq!(s.transcript(), ["commit 8"]);
}

#[test]
fn an_answer_that_helps_but_falls_short_is_followed_by_the_next_question_at_once() {
    let mut s = Stage::new();
    let b11 = s.block(&s.tip, 11);
    s.show(1, s.certificates(&s.block(&b11, 13), None));
    s.actions.clear();
    s.hear(1, Message::Blocks { qc: Some(s.qc(&b11)), blocks: vec![b11] });
    assert!(s.sent().any(|(_, message)| matches!(message, Message::FetchBlocks { .. })));
}

/// Liars who are our nearest peers can keep a batch from us for seconds, and meanwhile help the chain on.
#[test]
fn one_withheld_batch_does_not_cost_later_leaders_our_vote() {
    let mut s = Stage::new();
    s.tip = s.block_ordering(&s.tip, 10, &[s.batch(2, Tip::START, "withheld")]);
    s.propose(&s.tip.clone());
    for view in 11..=40 {
        s.certify(&s.tip.clone());
        s.tip = s.block(&s.tip, view);
        s.propose(&s.tip.clone());
        assert!(s.transcript().contains(&format!("vote {view}")), "view {view}");
    }
}
