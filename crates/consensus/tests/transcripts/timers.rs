//! When a view's timers run out, and what is sent again meanwhile.

use tallyrun_consensus::{Action, Certificates, Event, Message, TimeoutReason};
use tallyrun_protocol::{Block, Tip, Urgency, ValidatorId};

use crate::{
    stage::{DELAY_MS, NOTHING, PAUSE_MS, Stage},
    turn::{before_turn, hear_votes},
};

/// How long it says nothing before it repeats itself.
const RESEND_MS: u64 = DELAY_MS * 3 / 2;

/// Checks that it gives up its view after exactly this long, and for this reason.
fn times_out_after(s: &mut Stage, ms: u64, reason: TimeoutReason) {
    s.transcript();
    s.wait(ms - 1);
    assert_eq!(s.transcript(), NOTHING);
    s.wait(1);
    assert_eq!(s.timeout_reasons(), [reason]);
}

/// Whom it has sent such a message since the transcript was last read.
fn receivers(s: &Stage, is_such: impl Fn(&Message) -> bool) -> Vec<u16> {
    let sent = s.sent().filter(|(_, message)| is_such(message));
    sent.flat_map(|(to, _)| to).map(|id| id.0).collect()
}

/// Liars conceal a QC, and show it to us late in the next view. Its leader may lack that block, and gets
/// it from us only now.
#[test]
fn a_higher_qc_starts_the_timers_again() {
    let mut s = Stage::new();
    let b10 = s.block(&s.tip, 10);
    s.propose(&b10);
    s.show(b10.author.0, s.certificates(&s.tip, Some(10)));
    s.wait(DELAY_MS);
    s.show(b10.author.0, s.certificates(&b10, None));
    times_out_after(&mut s, 2 * DELAY_MS + PAUSE_MS, TimeoutReason::NoProposal);
}

/// After a TC, an honest leader may have waited a round trip to learn whether its early block has votes.
#[test]
fn a_view_after_a_tc_has_a_round_trip_more_for_its_votes() {
    for (view, timed_out, more_ms) in [(10, None, 0), (11, Some(10), 2 * DELAY_MS)] {
        let mut s = Stage::new();
        s.propose_with(&s.block(&s.tip, view), s.certificates(&s.tip, timed_out));
        times_out_after(&mut s, PAUSE_MS + DELAY_MS * 11 / 2 + more_ms, TimeoutReason::NoQuorum);
    }
}

/// Our own line was down, and one peer is the first to get through again. The leader is as likely to be next.
#[test]
fn a_leader_is_not_taken_for_silent_while_we_hear_no_quorum() {
    let mut s = Stage::new();
    let b10 = s.block(&s.tip, 10);
    s.propose(&b10);
    s.wait(4 * DELAY_MS);
    s.show(b10.author.0, s.certificates(&b10, None));
    assert_eq!(s.transcript(), ["vote 10", "commit 9"]);
    times_out_after(&mut s, 2 * DELAY_MS + PAUSE_MS, TimeoutReason::NoProposal);
}

/// The network is slower than its operators have said. Liars can seem as far away as they like, but count
/// only while the quorum needs them.
#[test]
fn the_timers_follow_the_round_trip_to_the_validator_that_completes_a_quorum() {
    let mut s = Stage::new();
    s.handle(Event::RoundTrips(vec![0, 100, 400, 20_000]));
    assert_eq!(s.status().delay_ms, DELAY_MS);
    s.handle(Event::RoundTrips(vec![0, 100, 800, 20_000]));
    assert_eq!(s.status().delay_ms, 440);
    for _ in 0..10 {
        s.wait(DELAY_MS);
        [2, 3].into_iter().for_each(|from| s.show(from, Certificates::default()));
    }
    assert_eq!(s.status().delay_ms, 11_000);
    s.show(1, Certificates::default());
    assert_eq!(s.status().delay_ms, 440);
}

#[test]
fn the_timers_allow_for_a_disk_that_stays_slow_but_not_for_one_slow_sync() {
    let mut s = Stage::new();
    s.slow_disk = true;
    let mut delay_after = |sync_ms| {
        s.tip = s.block(&s.tip, s.view());
        s.propose(&s.tip.clone());
        s.wait(sync_ms);
        s.finish_syncs();
        s.certify(&s.tip.clone());
        s.status().delay_ms
    };
    assert_eq!([900, 400, 5].map(&mut delay_after), [DELAY_MS, 400, DELAY_MS]);
}

/// While a third are down, every signature is needed. One that a broken link has lost would stall the chain for good.
#[test]
fn our_vote_and_our_timeout_are_sent_again_while_the_view_lasts() {
    let mut s = Stage::new();
    s.propose(&s.block(&s.tip, 10));
    s.wait(s.status().timeout_ms);
    assert_eq!(s.transcript(), ["vote 10", "timeout 10 qc 9"]);
    s.wait(RESEND_MS);
    assert_eq!(receivers(&s, |sent| matches!(sent, Message::Vote(_))), [1, 2, 3]);
    assert_eq!(receivers(&s, |sent| matches!(sent, Message::Timeout(_))), [1, 2, 3]);
}

/// The subject has proposed and voted in view 12. Returns its block.
fn lead(s: &mut Stage, b10: &Block, b11: &Block) -> Block {
    hear_votes(s, 1..10, b10);
    hear_votes(s, 1..10, b11);
    let proposed = s.sent().find_map(|(_, message)| match message {
        Message::Proposal(ours) => Some(ours.block.clone()),
        _ => None,
    });
    assert!(s.transcript().contains(&"vote 12".into()));
    proposed.expect("it has voted for its block")
}

/// Its links lost the proposal, so there may be no vote from which the others could learn of it.
#[test]
fn a_leader_sends_its_block_again_to_those_who_have_not_answered_it() {
    let (mut s, b10, b11) = before_turn(0);
    let b12 = lead(&mut s, &b10, &b11);
    hear_votes(&mut s, 1..5, &b12);
    s.wait(RESEND_MS);
    assert_eq!(receivers(&s, |sent| matches!(sent, Message::Proposal(_))), [5, 6, 7, 8, 9]);
}

/// The subject leads view 12 among ten. Five others have voted, and one has timed out.
fn short_of_a_vote() -> (Stage, Block) {
    let (mut s, b10, b11) = before_turn(0);
    let b12 = lead(&mut s, &b10, &b11);
    hear_votes(&mut s, 1..6, &b12);
    s.hear(6, s.timeout(6, 12, &b11));
    (s, b12)
}

/// One validator has just started, and three liars say nothing. Had they been honest, they would have answered.
#[test]
fn a_leader_gives_up_once_every_honest_voter_would_have_voted_or_asked_for_batches() {
    let (mut s, _) = short_of_a_vote();
    s.wait(RESEND_MS);
    times_out_after(&mut s, DELAY_MS * 5 / 2 + PAUSE_MS - RESEND_MS, TimeoutReason::NoQuorum);
}

#[test]
fn a_leader_waits_a_round_trip_for_the_vote_of_one_who_has_asked_for_batches() {
    for (asker, more_ms) in [(7, 2 * DELAY_MS), (6, DELAY_MS / 2), (5, DELAY_MS / 2)] {
        let (mut s, _) = short_of_a_vote();
        s.wait(2 * DELAY_MS);
        s.hear(asker, Message::FetchBatches(Vec::new()));
        times_out_after(&mut s, more_ms + PAUSE_MS, TimeoutReason::NoQuorum);
    }
}

#[test]
fn a_leader_does_not_give_up_early_while_votes_keep_coming() {
    let (mut s, b10, b11) = before_turn(0);
    let b12 = lead(&mut s, &b10, &b11);
    hear_votes(&mut s, 1..5, &b12);
    s.hear(6, s.timeout(6, 12, &b11));
    s.wait(2 * DELAY_MS);
    s.show(7, s.certificates(&b11, None));
    hear_votes(&mut s, 5..6, &b12);
    times_out_after(&mut s, 2 * DELAY_MS + PAUSE_MS, TimeoutReason::NoQuorum);
}

#[test]
fn a_leader_whose_line_is_full_does_not_give_up_early() {
    let (mut s, _) = short_of_a_vote();
    s.handle(Event::LineIsFull);
    s.wait(DELAY_MS * 5 / 2 + PAUSE_MS);
    assert_eq!(s.timeout_reasons(), []);
}

#[test]
fn voters_follow_a_leader_that_gives_up_on_its_own_block() {
    let mut s = Stage::among(10);
    let b10 = s.block(&s.tip, 10);
    s.propose(&b10);
    s.hear(b10.author.0, s.timeout(b10.author.0, 10, &s.tip));
    assert_eq!(s.timeout_reasons(), [TimeoutReason::Joined]);
}

/// If view 11 failed too, an early block would cost the next view a round trip.
#[test]
fn no_early_block_is_made_after_a_failed_view_once_somebody_has_left_this_one_too() {
    for (has_left, expected) in [(false, &["vote 11", "propose 12"][..]), (true, &["vote 11"])] {
        let mut s = Stage::leading(10);
        let b11 = s.block(&s.tip, 11);
        s.show(1, s.certificates(&s.tip, Some(10)));
        let other = if b11.author.0 == 1 { 2 } else { 1 };
        if has_left {
            s.hear(other, s.timeout(other, 11, &s.tip));
        }
        s.propose_with(&b11, s.certificates(&s.tip, Some(10)));
        s.wait(DELAY_MS);
        assert_eq!(s.transcript(), expected);
    }
}

/// A peer that has lost one vote of a bare quorum would wait for it to be sent again. A neighbour's QC comes sooner.
#[test]
fn a_new_qc_goes_to_the_two_nearest_peers_too() {
    let mut s = Stage::among(10);
    let b10 = s.block(&s.tip, 10);
    let leader = b10.schedule.next[0];
    let round_trip_ms = |id: ValidatorId| if id == leader { 300 } else { 100 - u64::from(id.0) };
    s.handle(Event::RoundTrips((0..10).map(ValidatorId).map(round_trip_ms).collect()));
    s.propose(&b10);
    hear_votes(&mut s, 1..7, &b10);
    assert!(leader.0 < 8);
    assert_eq!(receivers(&s, |sent| matches!(sent, Message::Certificates(_))), [leader.0, 8, 9]);
}

/// A batch saves a packet to each peer by riding with our next vote. But when the chain is idle there is no
/// next vote, and the block that orders the batch would wait for it.
#[test]
fn after_a_quiet_spell_a_batch_waits_for_no_vote() {
    for (quiet_ms, is_lazy) in [(0, true), (100, false)] {
        let mut s = Stage::among(10);
        for _ in 0..5 {
            s.tip = s.block(&s.tip, s.view());
            s.propose(&s.tip.clone());
            s.wait(150);
            s.certify(&s.tip.clone());
        }
        s.propose(&s.block(&s.tip, s.view()));
        s.wait(quiet_ms);
        s.handle(Event::Submit("an envelope".into()));
        let is_lazy_batch = |action: &Action| {
            matches!(
                action,
                Action::Send { message: Message::Batch(_), urgency: Urgency::Lazy, .. }
            )
        };
        assert_eq!(s.actions.iter().any(is_lazy_batch), is_lazy);
    }
}

/// The last batch is long ago, and the new one is not ordered yet. That is no reason to send it again.
#[test]
fn the_first_batch_after_a_pause_is_sent_once() {
    let mut s = Stage::new();
    s.wait(4 * DELAY_MS);
    s.handle(Event::Submit("an envelope".into()));
    assert_eq!(receivers(&s, |sent| matches!(sent, Message::Batch(_))), [1, 2, 3]);
}

#[test]
fn the_unordered_part_of_the_own_lane_is_sent_once_after_a_start_unless_others_are_voting() {
    let mut s = Stage::new();
    for envelope in ["the first", "the second"] {
        s.wait(DELAY_MS);
        s.handle(Event::Submit(envelope.into()));
    }
    let sequences = |s: &Stage| {
        let to_3 = s.sent().filter(|(to, _)| to.iter().any(|to| to.0 == 3));
        Vec::from_iter(to_3.filter_map(|(_, sent)| match sent {
            Message::Batch(batch) => Some(batch.tip().sequence),
            _ => None,
        }))
    };
    s.transcript();
    s.restart();
    assert_eq!(sequences(&s), [0; 0]);
    s.answer_probes(s.certificates(&s.tip, None));
    s.wait(DELAY_MS);
    assert_eq!(sequences(&s), [1, 2]);

    s.transcript();
    s.restart();
    let b10 = s.block(&s.tip, 10);
    s.show(1, s.certificates(&s.tip, None));
    (1..3).for_each(|voter| s.hear(voter, s.vote(voter, &b10)));
    s.answer_probes(s.certificates(&s.tip, None));
    assert!(s.status().answer_from.is_some());
    assert_eq!(sequences(&s), [2], "only the last is repeated, as at any time");
}

/// A leader that is short of votes waits only for those who have asked it for batches by then.
#[test]
fn a_liar_that_sends_some_of_the_batches_cannot_put_off_the_request_to_the_leader() {
    let mut s = Stage::among(10);
    let first = s.batch(5, Tip::START, "withheld");
    let large = s.batch(5, first.tip(), vec![0; 256 << 10]);
    let b10 = s.block_ordering(&s.tip, 10, &[first, large.clone()]);
    let requests = |s: &Stage| receivers(s, |sent| matches!(sent, Message::FetchBatches(_)));
    s.propose(&b10);
    s.wait(DELAY_MS / 2 - 1);
    s.hear(5, Message::Batches(vec![large]));
    s.transcript();
    s.wait(1);
    assert!(requests(&s).contains(&b10.author.0), "it has asked only {:?}", requests(&s));
}

/// Otherwise a liar would show the QC that its block needs at the last moment, and get its timers twice.
#[test]
fn a_higher_qc_gives_no_more_time_to_a_leader_that_has_proposed_on_it() {
    let mut s = Stage::new();
    let b10 = s.block(&s.tip, 10);
    let b11 = s.block(&b10, 11);
    s.propose(&b10);
    s.propose(&b11);
    s.show(b10.author.0, s.certificates(&s.tip, Some(10)));
    s.wait(3 * DELAY_MS);
    s.show(b11.author.0, s.certificates(&b10, None));
    times_out_after(&mut s, DELAY_MS * 9 / 2 + PAUSE_MS, TimeoutReason::NoQuorum);
}

#[test]
fn no_early_block_is_made_after_a_failed_view_while_somebody_is_starting() {
    let mut s = Stage::leading(10);
    let b11 = s.block(&s.tip, 11);
    let other = if b11.author.0 == 1 { 2 } else { 1 };
    s.hear(other, Message::Beat { first_turn: b11.view + 3 });
    s.propose_with(&b11, s.certificates(&s.tip, Some(10)));
    s.wait(DELAY_MS);
    assert_eq!(s.transcript(), ["vote 11"]);
}

/// Sixteen can spare five votes.
#[test]
fn an_early_block_is_made_after_a_failed_view_if_few_are_starting() {
    for (starters, expected) in [(1, &["vote 11", "propose 12"][..]), (2, &["vote 11"])] {
        let mut s = Stage::leading(16);
        let b11 = s.block(&s.tip, 11);
        for other in (1..16).filter(|&other| other != b11.author.0).take(starters) {
            s.hear(other, Message::Beat { first_turn: b11.view + 3 });
        }
        s.propose_with(&b11, s.certificates(&s.tip, Some(10)));
        s.wait(DELAY_MS);
        assert_eq!(s.transcript(), expected);
    }
}

#[test]
fn a_timely_vote_does_not_make_a_leader_wait_longer_for_the_rest() {
    let (mut s, b10, b11) = before_turn(0);
    let b12 = lead(&mut s, &b10, &b11);
    s.hear(6, s.timeout(6, 12, &b11));
    s.wait(RESEND_MS);
    hear_votes(&mut s, 1..6, &b12);
    times_out_after(&mut s, DELAY_MS * 5 / 2 + PAUSE_MS - RESEND_MS, TimeoutReason::NoQuorum);
}
