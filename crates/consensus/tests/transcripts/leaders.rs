//! How a leader is let into its view, and how soon one that will not lead is given up on.

use tallyrun_consensus::{Certificates, Charge, Event, Message, TimeoutReason, Vote};
use tallyrun_protocol::{Block, Digest, StateCertificate, Statement, Tip, ValidatorId};

use crate::stage::{DELAY_MS, NOTHING, OTHERS, PAUSE_MS, Stage, altered, checkpoint, sibling};

/// Makes `peer` a suspect, by a batch in another's name.
fn misbehave(s: &mut Stage, peer: u16) {
    s.hear(peer, Message::Batch(s.batch(0, Tip::START, "not its lane")));
    assert_eq!(s.suspects(), [peer]);
}

fn was_sent(s: &Stage, to: ValidatorId, message: &Message) -> bool {
    s.sent().any(|(receivers, sent)| receivers.contains(&to) && sent == message)
}

/// Long enough for `silent` to count as that, while all others give signs of life.
fn wait_without(s: &mut Stage, silent: u16) {
    for _ in 0..3 {
        s.wait(300);
        for from in OTHERS.into_iter().filter(|&from| from != silent) {
            s.show(from, Certificates::default());
        }
    }
}

/// After an outage the links come back one by one, and the leader's need not be among the first quorum.
#[test]
fn a_leader_is_not_taken_for_silent_just_after_the_quorum_has_come_back() {
    let mut s = Stage::new();
    let b10 = s.block(&s.tip, 10);
    s.propose(&b10);
    s.wait(900);
    for from in OTHERS.into_iter().filter(|&from| from != b10.schedule.next[0].0) {
        s.hear(from, s.vote(from, &b10));
    }
    s.wait(DELAY_MS);
    s.propose(&s.block(&b10, 11));
    assert_eq!(s.transcript(), ["vote 10", "commit 9", "vote 11"]);
}

/// One that started later than the others is kept out of later views too.
#[test]
fn a_leader_that_has_timed_out_in_its_own_view_is_not_waited_for() {
    let mut s = Stage::new();
    let leader = s.block(&s.tip, 10).author.0;
    s.hear(leader, s.timeout(leader, 10, &s.tip));
    assert_eq!(s.timeout_reasons(), [TimeoutReason::NoProposal]);
}

/// With f down, every other vote is needed, and the view would run to its longest timer.
#[test]
fn a_view_is_left_at_once_when_too_few_can_still_vote_in_it() {
    for (has_voted, expected) in [(false, &[TimeoutReason::Joined][..]), (true, &[])] {
        let mut s = Stage::new();
        let b10 = s.block(&s.tip, 10);
        s.propose(&b10);
        wait_without(&mut s, 3);
        if has_voted {
            s.hear(2, s.vote(2, &b10));
        }
        s.hear(2, s.timeout(2, 10, &s.tip));
        assert_eq!(s.timeout_reasons(), expected);
    }
}

#[test]
fn a_leader_that_has_long_been_over_its_budget_is_passed_over_but_its_vote_counts() {
    let mut s = Stage::new();
    let b10 = s.block(&s.tip, 10);
    let flooder = b10.schedule.next[0];
    s.handle(Event::OverBudget([flooder].into_iter().collect()));
    s.propose(&b10);
    wait_without(&mut s, flooder.0);
    let other = OTHERS.into_iter().find(|&id| id != flooder.0 && id != b10.author.0).unwrap();
    s.hear(b10.author.0, s.vote(b10.author.0, &s.tip));
    [other, flooder.0].into_iter().for_each(|from| s.hear(from, s.vote(from, &b10)));
    assert_eq!((s.view(), s.status().scheduled), (11, Some(flooder)));
    assert_ne!(s.status().leaders[0], flooder);
}

#[test]
fn a_leader_that_is_starting_with_us_is_not_passed_over() {
    for probes in [false, true] {
        let mut s = Stage::starting();
        let leader = s.block(&s.tip, 10).author.0;
        wait_without(&mut s, leader);
        for from in OTHERS.into_iter().filter(|&from| from != leader) {
            s.hear(
                from,
                Message::ProbeReply { nonce: s.nonce, certificates: Certificates::default() },
            );
        }
        if probes {
            s.hear(leader, Message::Probe { nonce: 1 });
        }
        for view in [8, 9] {
            for from in OTHERS.into_iter().filter(|&from| from != leader) {
                s.hear(from, s.timeout(from, view, &s.tip));
            }
        }
        assert_eq!(s.view(), 10);
        assert_eq!(s.transcript()[2..], NOTHING);
        assert_eq!(s.status().leaders[0].0 == leader, probes);
    }
}

#[test]
fn a_leader_that_turns_suspect_after_its_proposal_gets_no_vote_and_no_time() {
    let mut s = Stage::new();
    let b10 = s.block(&s.tip, 10);
    let b11 = s.block(&b10, 11);
    s.propose(&b10);
    s.propose(&b11);
    misbehave(&mut s, b11.author.0);
    s.certify(&b10);
    assert_eq!(s.timeout_reasons(), [TimeoutReason::LeaderSuspect]);
    assert_eq!(s.transcript(), ["vote 10", "commit 9", "timeout 11 qc 10"]);
}

/// So many leaders in a row show their QC only after the TC. For each turn that it then gives up at once,
/// returns whether that was the first of those leaders'.
fn given_up_after_concealed_qcs(concealers: u64) -> Vec<bool> {
    let mut s = Stage::among(7);
    let (first, mut given_up) = (s.block(&s.tip, 10).author, Vec::new());
    for view in 10..30 {
        let block = s.block(&s.tip, view);
        s.propose(&block);
        s.wait(PAUSE_MS);
        if s.timeout_reasons().contains(&TimeoutReason::LeaderSuspect) {
            given_up.push(block.author == first);
        }
        s.transcript();
        if view < 10 + concealers {
            s.show(1, s.certificates(&s.tip, Some(view)));
        }
        s.show(1, s.certificates(&block, None));
        s.tip = block;
    }
    given_up
}

#[test]
fn a_leader_that_conceals_its_qc_forfeits_one_turn_unless_too_many_seem_to() {
    assert_eq!(given_up_after_concealed_qcs(1), [true]);
    assert_eq!(given_up_after_concealed_qcs(3), [true; 0]);
}

#[test]
fn a_good_vote_by_a_suspect_counts_once_it_is_needed_and_a_bad_one_never() {
    for is_good in [true, false] {
        let mut s = Stage::new();
        let b10 = s.block(&s.tip, 10);
        s.propose(&b10);
        misbehave(&mut s, 3);
        let signature = s.sign(3, Statement::Checkpoint(Digest::ZERO));
        let bad = Message::Vote(Vote { view: b10.view, block: b10.id(), signature });
        s.pairings();
        s.hear(3, if is_good { s.vote(3, &b10) } else { bad });
        s.hear(2, s.vote(2, &b10));
        assert_eq!((s.view(), s.pairings()), (10, 0));
        s.wait(s.status().timeout_ms);
        assert_eq!((s.view() == 11, s.suspects()), (is_good, vec![3]));
        let charge = Charge { peer: ValidatorId(3), pairings: 1 };
        assert_eq!(s.core.take_charges(), [charge]);
    }
}

/// Each view would otherwise run to its limit for as long as that validator catches up.
#[test]
fn a_suspect_s_vote_is_needed_at_once_while_another_is_heard_but_still_starting() {
    let mut s = Stage::new();
    let b12 = s.block(&s.tip, 12);
    let others = Vec::from_iter(OTHERS.into_iter().filter(|&id| id != b12.author.0));
    s.propose_with(&b12, s.certificates(&s.tip, Some(11)));
    misbehave(&mut s, others[0]);
    s.hear(others[1], Message::Beat { first_turn: b12.view + 4 });
    [b12.author.0, others[0]].into_iter().for_each(|from| s.hear(from, s.vote(from, &b12)));
    assert_eq!(s.view(), 13);
}

/// A liar keeps its block from the next leader, and has its QC formed by us alone.
#[test]
fn whoever_enters_a_view_sends_the_leader_the_qc_and_the_block_and_waits_a_round_trip() {
    let mut s = Stage::new();
    let b10 = s.block(&s.tip, 10);
    let leader = b10.schedule.next[0];
    s.propose(&b10);
    for from in OTHERS.into_iter().filter(|&from| from != leader.0) {
        s.hear(from, s.vote(from, &b10));
    }
    let is_the_block = |it: &Message| matches!(it, Message::Blocks { blocks, qc: Some(_) } if *blocks == [b10.clone()]);
    assert!(s.sent().any(|(to, message)| to == [leader] && is_the_block(message)));
    assert!(
        s.sent().any(|(to, it)| to.contains(&leader) && matches!(it, Message::Certificates(_)))
    );
    s.transcript();
    s.wait(2 * DELAY_MS + PAUSE_MS - 1);
    assert_eq!(s.transcript(), NOTHING);
    s.wait(1);
    assert_eq!(s.timeout_reasons(), [TimeoutReason::NoProposal]);
}

#[test]
fn a_qc_that_we_could_not_form_is_passed_on_to_the_leader() {
    let mut s = Stage::new();
    let b10 = s.block(&s.tip, 10);
    s.propose(&b10);
    s.show(b10.author.0, s.certificates(&b10, None));
    assert!(was_sent(&s, b10.schedule.next[0], &Message::Certificates(s.certificates(&b10, None))));
}

/// Liars can complete a QC for us alone. The others would then get neither our vote nor the QC.
#[test]
fn a_qc_that_comes_before_our_vote_goes_to_everybody_in_its_place() {
    let mut s = Stage::leading(10);
    let b10 = s.block(&s.tip, 10);
    s.hear(1, Message::Blocks { blocks: vec![b10.clone()], qc: Some(s.qc(&b10)) });
    let shown = Message::Certificates(s.certificates(&b10, None));
    assert!((1..10).all(|peer| was_sent(&s, ValidatorId(peer), &shown)));
}

#[test]
fn a_waiting_proposal_is_not_displaced_by_an_older_one_that_it_has_overtaken() {
    let mut s = Stage::new();
    let chain = std::iter::successors(Some(s.tip.clone()), |it| Some(s.block(it, it.view.0 + 1)));
    let chain = Vec::from_iter(chain.skip(1).take(8));
    let again = 1 + chain[1..].iter().position(|it| it.author == chain[0].author).unwrap();
    s.propose(&chain[again]);
    for block in &chain[..again] {
        s.propose(block);
        s.certify(block);
    }
    assert!(s.transcript().contains(&format!("vote {}", chain[again].view)));
}

/// Or the others would take us for dead, and not wait for us when our turn comes.
#[test]
fn entering_a_view_does_not_put_off_our_sign_of_life() {
    let mut s = Stage::leading(10);
    s.propose(&s.block(&s.tip, 10));
    s.wait(DELAY_MS);
    s.show(1, s.certificates(&s.tip, Some(10)));
    s.transcript();
    s.wait(DELAY_MS / 2);
    assert!(s.sent().any(|(to, _)| to.len() == 9));
}

#[test]
fn no_timer_runs_while_we_lack_the_block_that_the_leader_must_build_on() {
    let mut s = Stage::new();
    let b10 = s.block(&s.tip, 10);
    s.show(1, s.certificates(&b10, None));
    s.wait(10_000);
    assert_eq!(s.transcript(), NOTHING);
    s.hear(b10.schedule.next[0].0, Message::Blocks { blocks: vec![b10], qc: None });
    s.wait(2 * DELAY_MS + PAUSE_MS);
    assert_eq!(s.transcript(), ["commit 9", "timeout 11 qc 10"]);
}

#[test]
fn a_lost_proposal_is_asked_of_the_nearest_voter() {
    let mut s = Stage::new();
    let b10 = s.block(&s.tip, 10);
    let voter = b10.schedule.next[0];
    s.hear(voter.0, s.vote(voter.0, &b10));
    let request = Message::FetchBlocks { after: s.status().committed, toward: b10.id() };
    assert!(was_sent(&s, voter, &request));
    s.hear(voter.0, s.proposal(&b10, Certificates::default()));
    assert_eq!(s.transcript(), ["vote 10"]);
}

#[test]
fn a_leader_that_splits_the_vote_is_found_out_and_given_up_at_once() {
    let mut s = Stage::new();
    let b10 = s.block(&s.tip, 10);
    let (voter, rival) = (b10.schedule.next[0], sibling(&b10));
    s.propose(&b10);
    s.hear(voter.0, s.vote(voter.0, &rival));
    assert!(was_sent(
        &s,
        voter,
        &Message::FetchBlocks { after: s.status().committed, toward: rival.id() }
    ));
    s.hear(voter.0, s.proposal(&rival, Certificates::default()));
    assert_eq!(s.timeout_reasons(), [TimeoutReason::LeaderSuspect]);
    assert_eq!(s.suspects(), [b10.author.0]);
}

#[test]
fn after_a_tc_an_early_block_gets_our_vote_only_if_its_leader_stands_by_it() {
    let play = |last_word: fn(&mut Stage, &Block)| {
        let mut s = Stage::new();
        let b10 = s.block(&s.tip, 10);
        s.propose(&b10);
        s.propose(&s.block(&b10, 11));
        s.show(b10.author.0, s.certificates(&s.tip, Some(10)));
        s.show(b10.author.0, s.certificates(&b10, None));
        s.handle(Event::RoundTrips(Vec::new()));
        assert_eq!(s.transcript(), ["vote 10", "commit 9"]);
        last_word(&mut s, &b10);
        let voted = s.sent().find_map(|(_, message)| match message {
            Message::Vote(vote) => Some(vote.block),
            _ => None,
        });
        [s.block(&b10, 11), s.block(&s.tip, 11)].map(|block| Some(block.id()) == voted)
    };
    let stands_by = play(|s, b10| s.show(b10.schedule.next[0].0, s.certificates(b10, None)));
    let replaces =
        play(|s, _| s.propose_with(&s.block(&s.tip, 11), s.certificates(&s.tip, Some(10))));
    assert_eq!([stands_by, replaces], [[true, false], [false, true]]);
}

/// Nobody is charged for the time of a pairing, so the core itself must bound them.
#[test]
fn a_bad_proposal_costs_one_pairing_whatever_is_sent_between_its_copies() {
    let mut s = Stage::new();
    let checkpoint = checkpoint(&s.tip);
    let quorum = s.sum(&OTHERS, Statement::Checkpoint(Digest::ZERO));
    let certificate = Some(StateCertificate { checkpoint, quorum });
    let costly = altered(&s.block(&s.tip, 10), |block| block.certificate = certificate);
    let cheap = altered(&s.block(&s.tip, 11), |block| block.work += 1);
    s.pairings();
    for block in [&costly, &cheap].repeat(50) {
        s.hear(costly.author.0, s.proposal(block, Certificates::default()));
    }
    assert_eq!(s.pairings(), 1);
}

#[test]
fn a_block_with_more_absences_than_there_can_be_seats_is_merely_invalid() {
    let mut s = Stage::new();
    let b10 = altered(&s.block(&s.tip, 10), |block| block.schedule.absences = vec![0; 1 << 17]);
    s.propose(&b10);
    assert_eq!(s.suspects(), [b10.author.0]);
}

/// Liars conceal a QC until the next leader has gone on from a TC. Then they show it to a voter, which
/// therefore keeps no TC, and bring it the leader's proposal before the leader does.
#[test]
fn a_copy_of_a_proposal_without_its_tc_does_not_cost_the_leader_our_vote() {
    let mut s = Stage::new();
    let (b10, b11) = (s.block(&s.tip, 10), s.block(&s.tip, 11));
    s.propose(&b10);
    s.show(b10.author.0, s.certificates(&b10, None));
    s.hear(b10.author.0, s.proposal(&b11, Certificates::default()));
    assert_eq!(s.transcript(), ["vote 10", "commit 9"]);
    s.propose_with(&b11, s.certificates(&s.tip, Some(10)));
    assert_eq!(s.transcript(), ["vote 11"]);
}
