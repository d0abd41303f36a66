//! Who leads in the place of a leader that is away. There are ten validators, so seven make a quorum.

use tallyrun_consensus::{Event, Message, TimeoutReason};
use tallyrun_protocol::{Block, Tip, ValidatorId, View, leader_election};

use crate::{
    retired::Node,
    stage::{DELAY_MS, NOTHING, PAUSE_MS, SUBJECT, Stage, altered},
};

const BEAT_MS: u64 = DELAY_MS / 2;
const QUIET_MS: u64 = DELAY_MS * 7 / 4;

fn beat(first_turn: u64) -> Message {
    Message::Beat { first_turn: View(first_turn) }
}

/// All the others keep giving signs of life.
fn wait_without(s: &mut Stage, ms: u64, quiet: &[ValidatorId]) {
    let end_ms = s.now.ms + ms;
    while s.now.ms < end_ms {
        s.wait(BEAT_MS.min(end_ms - s.now.ms));
        let heard = (1..10).filter(|&id| !quiet.contains(&ValidatorId(id)));
        s.handle_all(heard.map(|id| Stage::message(id, beat(0))));
    }
}

/// The block of this view by its leader, and those by its first two deputies.
fn line(s: &Stage, parent: &Block, view: u64) -> [Block; 3] {
    let block = s.block(parent, view);
    let mut authors = vec![block.author];
    for deputy in leader_election::deputies(&s.committee, parent, View(view)) {
        if !authors.contains(&deputy) {
            authors.push(deputy);
        }
    }
    std::array::from_fn(|place| altered(&block, |block| block.author = authors[place]))
}

fn in_view_10() -> (Stage, [Block; 3]) {
    let mut s = Stage::among(10);
    let line = line(&s, &s.tip, 10);
    for block in &line {
        s.show(block.author.0, s.certificates(&s.tip, None));
    }
    (s, line)
}

fn has_voted_for(s: &Stage, block: &Block) -> bool {
    s.sent().any(|(_, sent)| matches!(sent, Message::Vote(vote) if vote.block == block.id()))
}

fn beats(s: &Stage) -> Vec<u64> {
    let first_turn = |(_, sent): (_, &Message)| match sent {
        Message::Beat { first_turn } => Some(first_turn.0),
        _ => None,
    };
    s.sent().filter_map(first_turn).collect()
}

#[test]
fn a_deputy_gets_the_vote_as_soon_as_the_leader_is_quiet_and_no_sooner() {
    let (mut s, [leader, deputy, second]) = in_view_10();
    s.propose(&second);
    s.propose(&deputy);
    wait_without(&mut s, QUIET_MS - 1, &[leader.author]);
    assert_eq!(s.transcript(), NOTHING);
    s.wait(1);
    assert!(has_voted_for(&s, &deputy));
    s.certify(&deputy);
    assert_eq!((s.view(), s.suspects()), (11, vec![]));
}

#[test]
fn a_deputy_proposes_early_as_its_leader_would_have() {
    let mut s = Stage::leading(10);
    let (parent, [leader, ..]) = loop {
        let parent = s.block(&s.tip, s.view());
        let line = line(&s, &parent, s.view() + 1);
        if line[1].author == SUBJECT && parent.author != SUBJECT {
            break (parent, line);
        }
        s.hear(1, Message::Blocks { blocks: vec![parent.clone()], qc: Some(s.qc(&parent)) });
        s.tip = parent;
    };
    wait_without(&mut s, QUIET_MS, &[leader.author]);
    s.transcript();
    s.propose(&parent);
    s.wait(DELAY_MS);
    assert_eq!(
        s.transcript(),
        [format!("vote {}", parent.view), format!("propose {}", leader.view)]
    );
}

#[test]
fn a_leader_that_proposed_before_it_died_keeps_its_view() {
    let (mut s, [b10, ..]) = in_view_10();
    let [leader, deputy, _] = line(&s, &b10, 11);
    [&b10, &leader, &deputy].into_iter().for_each(|block| s.propose(block));
    wait_without(&mut s, QUIET_MS, &[leader.author]);
    s.show(b10.author.0, s.certificates(&b10, None));
    assert!(has_voted_for(&s, &leader));
}

#[test]
fn nobody_is_passed_over_if_more_than_f_fall_quiet_together() {
    for (count, is_passed_over) in [(3, true), (4, false)] {
        let (mut s, [leader, ..]) = in_view_10();
        let others = (1..10).map(ValidatorId).filter(|&id| id != leader.author);
        let quiet = Vec::from_iter([leader.author].into_iter().chain(others).take(count));
        wait_without(&mut s, QUIET_MS, &quiet);
        assert_eq!(s.status().leaders[0] != leader.author, is_passed_over);
    }
}

#[test]
fn a_declined_turn_is_never_taken_back() {
    let (mut s, [leader, deputy, _]) = in_view_10();
    s.hear(leader.author.0, beat(10));
    assert_eq!(s.status().leaders[0], leader.author);
    s.hear(leader.author.0, beat(11));
    s.hear(leader.author.0, beat(9));
    assert_eq!(s.status().leaders[0], deputy.author);
}

#[test]
fn a_start_is_passed_over_however_many_others_decline_too() {
    let (mut s, [_, deputy, _]) = in_view_10();
    (1..10).filter(|&id| id != deputy.author.0).for_each(|id| s.hear(id, beat(11)));
    assert_eq!(s.status().leaders[0], deputy.author);
}

/// A first turn of 13 closes the views up to 10. No early block for view 11 can be on the block of view 9.
#[test]
fn after_a_failed_view_a_start_is_passed_over_only_in_the_views_that_are_closed_to_it() {
    for (first_turn, is_passed_over) in [(13, false), (14, true)] {
        let (mut s, _) = in_view_10();
        let leader = s.block(&s.tip, 11).author;
        s.hear(leader.0, beat(first_turn));
        s.show(1, s.certificates(&s.tip, Some(10)));
        assert_eq!(s.status().leaders[0] != leader, is_passed_over);
    }
}

#[test]
fn a_view_that_more_than_f_sit_out_is_left_without_waiting_for_all_their_timeouts() {
    let (mut s, [leader, ..]) = in_view_10();
    s.propose(&leader);
    let starters = Vec::from_iter((1..10).filter(|&id| id != leader.author.0));
    starters[..3].iter().for_each(|&id| s.hear(id, beat(13)));
    s.hear(starters[0], s.timeout(starters[0], 10, &s.tip));
    s.hear(starters[3], beat(12));
    assert_eq!(s.timeout_reasons(), []);
    s.hear(starters[3], beat(13));
    assert_eq!(s.timeout_reasons(), [TimeoutReason::Joined]);
}

#[test]
fn one_that_has_just_missed_a_turn_leads_none_of_the_views_that_were_fixed_before() {
    let (mut s, [b10, ..]) = in_view_10();
    let again = b10.schedule.next[0];
    let b10 = altered(&b10, |block| block.schedule.next[1] = again);
    s.hear(1, Message::Blocks { blocks: vec![b10.clone()], qc: Some(s.qc(&b10)) });
    assert_eq!(s.status().leaders[0], again);
    s.show(1, s.certificates(&b10, Some(11)));
    assert_ne!(s.status().leaders[0], again);
    let b12 = altered(&s.block(&b10, 12), |block| block.schedule.next[0] = again);
    s.hear(1, Message::Blocks { blocks: vec![b12.clone()], qc: Some(s.qc(&b12)) });
    assert_eq!(s.status().scheduled, Some(again));
    assert_ne!(s.status().leaders[0], again);
}

#[test]
fn a_start_declines_four_views_ahead_and_says_so_until_they_have_passed() {
    let mut s = Stage::starting();
    assert_eq!(beats(&s), [12]);
    s.wait(BEAT_MS);
    assert_eq!(beats(&s), [12, 12]);
    let mut s = s.joined();
    for (view, expected) in [(10, &[12][..]), (11, &[12]), (12, &[])] {
        s.transcript();
        s.tip = s.block(&s.tip, view);
        s.wait(BEAT_MS / 2);
        s.propose(&s.tip.clone());
        s.wait(BEAT_MS / 2);
        assert_eq!(beats(&s), expected);
        s.certify(&s.tip.clone());
    }
}

/// Liars can put any honest validator behind, and would then get its turns.
#[test]
fn falling_behind_declines_no_turn() {
    let mut s = Stage::among(10);
    s.show(1, s.certificates(&s.block(&s.tip, 1_000), None));
    s.wait(2 * BEAT_MS);
    assert_eq!(beats(&s), [0, 0]);
}

#[test]
fn suspects_and_flooders_are_passed_over_as_leaders_and_as_deputies() {
    let (mut s, [leader, deputy, second]) = in_view_10();
    s.handle(Event::OverBudget([leader.author].into_iter().collect()));
    s.hear(deputy.author.0, Message::Batch(s.batch(0, Tip::START, "not its lane")));
    s.propose(&second);
    wait_without(&mut s, QUIET_MS, &[]);
    assert!(has_voted_for(&s, &second));
}

/// An accomplice passes it on, or a validator that has restarted and forgotten the suspicion.
#[test]
fn a_suspect_s_block_that_another_passes_on_does_not_fail_its_deputy_s_view() {
    let (mut s, [leader, deputy, second]) = in_view_10();
    s.hear(leader.author.0, Message::Batch(s.batch(0, Tip::START, "not its lane")));
    s.propose(&deputy);
    s.hear(second.author.0, s.proposal(&leader, s.certificates(&s.tip, None)));
    assert!(has_voted_for(&s, &deputy));
    assert_eq!(s.timeout_reasons(), []);
}

#[test]
fn once_a_suspect_has_missed_a_turn_those_of_other_suspects_are_given_up_at_once() {
    let (mut s, [b10, ..]) = in_view_10();
    for suspect in [b10.author, b10.schedule.next[0]] {
        s.hear(suspect.0, Message::Batch(s.batch(0, Tip::START, "not its lane")));
    }
    assert_eq!(s.timeout_reasons(), []);
    s.show(b10.schedule.next[1].0, s.certificates(&s.tip, Some(10)));
    assert_eq!(s.timeout_reasons(), [TimeoutReason::LeaderSuspect]);
}

/// The leader is last heard just too early to show that it lived to be called.
#[test]
fn a_deputy_gets_a_round_trip_to_propose_and_the_view_no_longer_a_limit() {
    for (proposes, due_ms, reason) in [
        (false, DELAY_MS - 1 + QUIET_MS + 2 * DELAY_MS, TimeoutReason::NoProposal),
        (true, DELAY_MS * 11 / 2, TimeoutReason::NoQuorum),
    ] {
        let (mut s, [leader, deputy, _]) = in_view_10();
        wait_without(&mut s, DELAY_MS - 1, &[]);
        wait_without(&mut s, QUIET_MS - 1, &[leader.author]);
        assert_eq!(s.transcript(), NOTHING);
        s.wait(1);
        let is_shown = |sent: &Message| matches!(sent, Message::Certificates(_));
        assert!(s.sent().any(|(to, sent)| to.contains(&deputy.author) && is_shown(sent)));
        if proposes {
            s.propose(&deputy);
        }
        let left_ms = due_ms + PAUSE_MS - s.now.ms;
        wait_without(&mut s, left_ms - 1, &[leader.author]);
        assert_eq!(s.timeout_reasons(), []);
        s.wait(1);
        assert_eq!(s.timeout_reasons(), [reason]);
    }
}

#[test]
fn a_view_is_given_up_once_its_votes_are_too_split_for_any_qc() {
    let (mut s, [leader, deputy, _]) = in_view_10();
    s.propose(&leader);
    (1..4).for_each(|id| s.hear(id, s.vote(id, &leader)));
    (4..7).for_each(|id| s.hear(id, s.vote(id, &deputy)));
    assert_eq!(s.timeout_reasons(), []);
    s.hear(7, s.vote(7, &deputy));
    assert_eq!(s.timeout_reasons(), [TimeoutReason::Joined]);
}

#[test]
fn a_deputy_s_block_that_has_a_qc_is_taken_although_we_hear_the_leader() {
    let (mut s, [_, deputy, _]) = in_view_10();
    s.propose(&deputy);
    s.propose(&s.block(&deputy, 11));
    s.certify(&deputy);
    assert_eq!(s.transcript(), ["commit 9", "vote 11"]);
}

/// A faulty leader can have its view given up while an honest deputy's block gets a QC.
#[test]
fn a_qc_that_comes_after_the_tc_costs_the_leader_a_turn_and_not_its_deputy() {
    let (mut s, [leader, deputy, _]) = in_view_10();
    s.hear(leader.author.0, beat(1_000));
    s.propose(&deputy);
    s.show(1, s.certificates(&s.tip, Some(10)));
    s.show(1, s.certificates(&deputy, None));
    s.tip = deputy;
    let mut forfeited = Vec::new();
    for view in 11..30 {
        let block = s.block(&s.tip, view);
        if s.timeout_reasons() == [TimeoutReason::LeaderSuspect] {
            forfeited.push(block.author);
        }
        s.transcript();
        s.hear(1, Message::Blocks { blocks: vec![block.clone()], qc: Some(s.qc(&block)) });
        s.tip = block;
    }
    assert_eq!(forfeited, [leader.author]);
}

/// As release 0.3.0 made them, when blocks named who was absent and the rotation skipped those.
#[test]
fn a_block_of_another_election_is_taken_on_its_qc_and_can_be_built_on() {
    let (mut s, [b10, ..]) = in_view_10();
    let old = altered(&b10, |block| {
        block.schedule.absences[3] = 4;
        block.schedule.passed_over = 1;
        block.schedule.next.reverse();
    });
    s.hear(1, Message::Blocks { blocks: vec![old.clone()], qc: Some(s.qc(&old)) });
    let b11 = s.block(&old, 11);
    s.propose(&b11);
    assert_eq!(s.transcript(), ["commit 9", "vote 11"]);
    assert_eq!((b11.schedule.passed_over, &b11.schedule.absences[..]), (0, &[0; 10][..]));
}

#[test]
fn a_leader_that_is_an_epoch_behind_keeps_its_turn_unless_it_is_starting() {
    let mut node = Node::new(3);
    node.learn_the_end(|_| {});
    node.supply(usize::MAX);
    let mut leaders_after = |beats: &dyn Fn(u16) -> (u64, Message)| {
        for _ in 0..=QUIET_MS / BEAT_MS + 1 {
            node.wait(BEAT_MS);
            for from in 1..4 {
                let (epoch, beat) = beats(from);
                node.hear(from, epoch, beat);
            }
        }
        node.replica.status().leaders
    };
    let leaders = leaders_after(&|_| (1, beat(0)));
    let leader = *leaders.iter().find(|&&id| id != SUBJECT).unwrap();
    let behind =
        |first_turn| move |id| if id == leader.0 { (0, beat(first_turn)) } else { (1, beat(0)) };
    assert_eq!(leaders_after(&behind(0)), leaders);
    assert!(!leaders_after(&behind(9)).contains(&leader));
    assert_eq!(leaders_after(&|_| (1, beat(0))), leaders);
}
