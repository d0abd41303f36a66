//! How much of each lane a leader orders, what voters tell it, and what changes when lines are full.

use std::slice::from_ref;

use tallyrun_consensus::{BatchRange, Event, LaneAcks, Message};
use tallyrun_protocol::{
    Batch, BatchBody, Signature, Tip, ValidatorId,
    timing::{CONGESTION_MS, QUEUE_DELAYS},
};

use crate::{
    stage::{DELAY_MS, Stage},
    turn::{before_turn, hear_votes, ordered},
};

/// An idle lane is trusted with a little more than this.
const TRUSTED: usize = 7 << 10;

/// The author sends a batch of so many bytes.
fn send(s: &mut Stage, lane: u16, parent: Tip, bytes: usize) -> Batch {
    let batch = s.batch(lane, parent, vec![0; bytes]);
    s.hear(lane, Message::Batch(batch.clone()));
    batch
}

fn congest(s: &mut Stage) {
    s.handle(Event::LineIsFull);
}

/// The lanes that it acknowledges next.
fn acknowledged(s: &mut Stage) -> Vec<u16> {
    s.actions.clear();
    s.wait(2 * DELAY_MS);
    let lanes = s.sent().filter_map(|(_, message)| match message {
        Message::LaneAcks(acks) => {
            Some(acks.tips.iter().chain(&acks.vouched).map(|(lane, _)| lane.0).collect())
        }
        _ => None,
    });
    lanes.last().unwrap_or_default()
}

fn requests(s: &Stage) -> Vec<(Vec<ValidatorId>, Vec<BatchRange>)> {
    let requests = s.sent().filter_map(|(to, message)| match message {
        Message::FetchBatches(ranges) => Some((to.to_vec(), ranges.clone())),
        _ => None,
    });
    requests.collect()
}

/// Liars give a leader large forks that nobody else has, which it would have to send to every voter.
#[test]
fn a_batch_beyond_the_lanes_trust_is_ordered_only_if_a_quorum_holds_it() {
    for (holders, expected) in [(5, 1), (6, 2)] {
        let (mut s, b10, _) = before_turn(0);
        let small = send(&mut s, 1, Tip::START, 100);
        let large = send(&mut s, 1, small.tip(), 2 * TRUSTED);
        s.acknowledge(1..1 + holders, &[&large]);
        hear_votes(&mut s, 1..7, &b10);
        assert_eq!(ordered(&s)[1], expected, "{holders} others hold it");
    }
}

#[test]
fn a_heavy_lane_is_trusted_with_as_much_as_it_has_lately_had() {
    let mut s = Stage::leading(10);
    let earlier = send(&mut s, 1, Tip::START, 2 * TRUSTED);
    let within = send(&mut s, 1, earlier.tip(), 3 * TRUSTED);
    send(&mut s, 1, within.tip(), TRUSTED);
    let b10 = s.block_ordering(&s.tip, 10, &[earlier]);
    for block in [b10.clone(), s.block(&b10, 11)] {
        s.propose(&block);
        s.wait(30);
        s.certify(&block);
    }
    assert_eq!(ordered(&s)[1], 2);
}

#[test]
fn a_voter_acknowledges_a_lane_that_is_beyond_its_trust_and_no_other() {
    let mut s = Stage::new();
    send(&mut s, 1, Tip::START, TRUSTED);
    send(&mut s, 2, Tip::START, 2 * TRUSTED);
    assert_eq!(acknowledged(&mut s), [2]);
}

/// Whether the leader after so many views, which all fail at once, has heard of a lane that needs acknowledgements.
fn sudden_leader_was_told(failed_views: u64) -> bool {
    let mut s = Stage::with_roster();
    send(&mut s, 7, Tip::START, 2 * TRUSTED);
    assert_eq!(acknowledged(&mut s), [7]);
    let acks = s.sent().filter(|(_, message)| matches!(message, Message::LaneAcks(_)));
    let told = Vec::from_iter(acks.flat_map(|(to, _)| to.to_vec()));
    let next = s.view() + failed_views;
    s.show(1, s.certificates(&s.tip, Some(next - 1)));
    assert_eq!(s.view(), next);
    told.contains(&s.status().leaders[0])
}

#[test]
fn the_leader_after_two_views_that_fail_at_once_has_the_acknowledgements() {
    assert!(sudden_leader_was_told(2));
}

#[test]
#[should_panic(expected = "known issue CO32")]
fn the_leader_after_three_views_that_fail_at_once_has_the_acknowledgements() {
    assert!(sudden_leader_was_told(3), "known issue CO32");
}

/// The block may fail, and the next leader then finds the whole lane beyond its trust.
#[test]
fn a_voter_goes_on_acknowledging_what_only_an_uncertified_block_has_ordered() {
    let mut s = Stage::new();
    let batch = s.batch(2, Tip::START, vec![0; 2 * TRUSTED]);
    let b10 = s.block_ordering(&s.tip, 10, from_ref(&batch));
    let events = [(2, Message::Batch(batch)), (b10.author.0, s.proposal(&b10, <_>::default()))];
    s.handle_all(events.map(|(from, message)| Stage::message(from, message)));
    assert_eq!(acknowledged(&mut s), [2]);
}

/// Otherwise a busy lane would never be ordered by a leader that is further from it than the voters are.
#[test]
fn a_voter_holds_all_that_it_has_acknowledged_whatever_it_said_last() {
    let (mut s, b10, _) = before_turn(0);
    let first = send(&mut s, 1, Tip::START, 100);
    let second = send(&mut s, 1, first.tip(), 2 * TRUSTED);
    for batch in [&second, &first, &s.batch(1, second.tip(), "on its way")] {
        s.acknowledge(1..10, &[batch]);
    }
    hear_votes(&mut s, 1..7, &b10);
    assert_eq!(ordered(&s)[1], 2);
}

#[test]
fn a_lane_that_is_vouched_for_keeps_its_trust_however_old_the_acknowledgements_are() {
    let (mut s, b10, _) = before_turn(0);
    send(&mut s, 1, Tip::START, 100);
    let acks = LaneAcks { tips: Vec::new(), vouched: vec![(ValidatorId(1), Tip::START)] };
    (1..10).for_each(|from| s.hear(from, Message::LaneAcks(acks.clone())));
    hear_votes(&mut s, 1..7, &b10);
    assert_eq!(ordered(&s)[1], 1);
}

/// Makes `peer` a suspect, by a batch in another's name.
fn misbehave(s: &mut Stage, peer: u16) {
    s.hear(peer, Message::Batch(s.batch(0, Tip::START, "not its lane")));
}

#[test]
fn a_voter_does_not_vouch_for_the_lane_of_a_suspect() {
    let mut s = Stage::new();
    misbehave(&mut s, 2);
    assert_eq!(acknowledged(&mut s), [2]);
}

#[test]
fn a_voter_does_not_vouch_for_a_lane_whose_batches_wait_for_their_authors_budget() {
    let mut s = Stage::new();
    s.handle(Event::OverBudget([ValidatorId(2)].into_iter().collect()));
    assert_eq!(acknowledged(&mut s), [2]);
}

/// A near peer supplies the other side within Δ, so such a lane could hold up every vote and never be late.
#[test]
fn a_voter_does_not_vouch_for_a_lane_that_keeps_forking() {
    let mut s = Stage::new();
    send(&mut s, 2, Tip::START, 1);
    for (fork, expected) in [("once", &[][..]), ("twice", &[2])] {
        s.hear(3, Message::Batches(vec![s.batch(2, Tip::START, fork)]));
        assert_eq!(acknowledged(&mut s), expected);
    }
}

/// Two voters lack the batch. The suspects claim to hold it, but would not vote.
#[test]
fn suspects_count_among_those_who_lack_a_batch() {
    for (suspects, expected) in [(1, 1), (2, 0)] {
        let (mut s, b10, b11) = before_turn(0);
        let mut others = (1..10).filter(|&id| id != b10.author.0 && id != b11.author.0);
        let lane = send(&mut s, others.next().unwrap(), Tip::START, 100).lane;
        others.by_ref().take(suspects).for_each(|peer| misbehave(&mut s, peer));
        let acks = LaneAcks { tips: vec![(lane, Tip::START)], vouched: Vec::new() };
        others.take(2).for_each(|from| s.hear(from, Message::LaneAcks(acks.clone())));
        hear_votes(&mut s, 1..10, &b10);
        assert_eq!(ordered(&s)[lane.index()], expected);
    }
}

/// The other voters would have to fetch it, and the view needs every one of them.
#[test]
fn flooders_count_among_those_who_lack_the_batch_of_a_flooder_and_of_nobody_else() {
    for (author_floods, expected) in [(false, 1), (true, 0)] {
        let (mut s, b10, b11) = before_turn(0);
        let mut others = (1..10).filter(|&id| id != b10.author.0 && id != b11.author.0);
        let lane = send(&mut s, others.next().unwrap(), Tip::START, 100).lane;
        let flooders = others.by_ref().take(2).map(ValidatorId);
        s.handle(Event::OverBudget(flooders.chain(author_floods.then_some(lane)).collect()));
        let acks = LaneAcks { tips: vec![(lane, Tip::START)], vouched: Vec::new() };
        others.take(2).for_each(|from| s.hear(from, Message::LaneAcks(acks.clone())));
        hear_votes(&mut s, 1..10, &b10);
        assert_eq!(ordered(&s)[lane.index()], expected);
    }
}

/// Lane 1's batch is older than lane 2's by `age_ms`. Validators 7 to 9 say that they lack only the
/// older, and 1 to 3 only the newer. So a quorum holds each, but no quorum holds both.
fn ordered_when_no_quorum_holds_both(is_congested: bool, age_ms: u64) -> Vec<u64> {
    let (mut s, b10, _) = before_turn(0);
    let older = send(&mut s, 1, Tip::START, 100);
    s.now.ms += 10;
    let newer = send(&mut s, 2, Tip::START, TRUSTED);
    // The view's timers are not the subject, so all that follows happens before the next poll.
    s.now.ms += age_ms;
    let acks = |tips: [Tip; 2]| {
        let tips = vec![(ValidatorId(1), tips[0]), (ValidatorId(2), tips[1])];
        Message::LaneAcks(LaneAcks { tips, ..LaneAcks::default() })
    };
    let mut events = Vec::from_iter(is_congested.then_some(Event::LineIsFull));
    for from in 1..10 {
        let held = match from {
            1..4 => [older.tip(), Tip::START],
            4..7 => [older.tip(), newer.tip()],
            _ => [Tip::START, newer.tip()],
        };
        events
            .extend([acks(held), s.vote(from, &b10)].map(|message| Stage::message(from, message)));
    }
    s.handle_all(events);
    ordered(&s)[1..3].to_vec()
}

/// Liars who claim to lack one lane alone lack fewer bytes than honest voters do, but older ones.
#[test]
fn in_a_congestion_one_quorum_holds_all_that_is_ordered_and_the_oldest_batch_goes_first() {
    assert_eq!(ordered_when_no_quorum_holds_both(false, 0), [1, 1]);
    assert_eq!(ordered_when_no_quorum_holds_both(true, 0), [1, 0]);
}

#[test]
fn a_congestion_holds_back_nothing_for_long_that_a_quorum_has() {
    assert_eq!(ordered_when_no_quorum_holds_both(true, CONGESTION_MS - 1), [1, 0]);
    assert_eq!(ordered_when_no_quorum_holds_both(true, CONGESTION_MS), [1, 1]);
}

#[test]
fn in_a_congestion_the_quorum_is_one_of_the_living() {
    let (mut s, b10, _) = before_turn(3);
    congest(&mut s);
    let batch = send(&mut s, 1, Tip::START, 100);
    let tips = vec![(ValidatorId(1), Tip::START)];
    s.hear(6, Message::LaneAcks(LaneAcks { tips, ..LaneAcks::default() }));
    s.acknowledge(1..6, &[&batch]);
    hear_votes(&mut s, 1..7, &b10);
    assert_eq!(ordered(&s)[1], 0);
}

#[test]
fn a_voter_acknowledges_every_lane_until_its_line_has_been_free_for_a_while() {
    let mut s = Stage::new();
    congest(&mut s);
    assert_eq!(acknowledged(&mut s), [0, 1, 2, 3]);
    s.wait(CONGESTION_MS);
    assert!(!s.status().congested && acknowledged(&mut s).is_empty());
}

/// The block never gets its last batch, so its view fails.
#[test]
fn more_than_f_late_lanes_are_a_congestion_and_liars_cannot_feign_one() {
    for (signed, is_congested) in [(1, false), (2, true)] {
        let mut s = Stage::new();
        let batches = [1, 2, 3].map(|lane| {
            let batch = s.batch(lane, Tip::START, "late");
            let signature = if lane <= signed { batch.signature } else { Signature([0; 64]) };
            Batch::new(BatchBody { signature, ..(*batch).clone() })
        });
        let b10 = s.block_ordering(&s.tip, 10, &batches);
        s.propose(&b10);
        s.wait(DELAY_MS + 1);
        s.hear(b10.author.0, Message::Batches(batches[..2].to_vec()));
        assert_eq!(s.status().congested, is_congested);
    }
}

#[test]
fn a_batch_that_was_fetched_for_a_block_that_failed_is_not_fetched_again() {
    let mut s = Stage::new();
    let leader = s.block(&s.tip, 10).author.0;
    let batch = s.batch(if leader == 1 { 2 } else { 1 }, Tip::START, "fetched");
    s.hear(leader, Message::Batches(vec![batch.clone()]));
    s.propose(&s.block_ordering(&s.tip, 10, from_ref(&batch)));
    assert_eq!(s.transcript(), ["vote 10"]);
}

#[test]
fn on_full_lines_a_request_names_every_hole_and_nothing_that_is_here_already() {
    let mut s = Stage::new();
    congest(&mut s);
    let mut run = vec![s.batch(2, Tip::START, "lost")];
    for _ in 0..4 {
        run.push(s.batch(2, run[run.len() - 1].tip(), "next"));
    }
    s.handle_all([1, 4].map(|nth| Stage::message(2, Message::Batch(run[nth].clone()))));
    s.wait(2 * DELAY_MS);
    let hole = |after, nth: usize| BatchRange { lane: ValidatorId(2), after, tip: run[nth].tip() };
    let asked = Vec::from_iter(requests(&s).into_iter().map(|(_, ranges)| ranges));
    assert_eq!(asked, [[hole(0, 0), hole(2, 3)]]);
}

/// A late lane's batch is asked for at once. But on full lines it is late because it is on its way.
#[test]
fn on_full_lines_even_a_late_lane_has_its_grace() {
    for is_congested in [false, true] {
        let mut s = Stage::new();
        let late = s.batch(2, Tip::START, "late");
        let b10 = s.block_ordering(&s.tip, 10, from_ref(&late));
        s.propose(&b10);
        s.wait(DELAY_MS + 1);
        s.hear(2, Message::Batch(late.clone()));
        s.certify(&b10);
        if is_congested {
            congest(&mut s);
        }
        s.actions.clear();
        s.propose(&s.block_ordering(&b10, 11, &[s.batch(2, late.tip(), "next")]));
        assert_eq!(requests(&s).is_empty(), is_congested);
    }
}

#[test]
fn on_full_lines_a_batch_is_asked_of_the_leader_and_then_of_nobody_until_it_is_overdue() {
    let mut s = Stage::new();
    congest(&mut s);
    let b10 = s.block_ordering(&s.tip, 10, &[s.batch(2, Tip::START, "on its way")]);
    s.propose(&b10);
    let voter = b10.author.0 % 3 + 1;
    s.hear(voter, s.vote(voter, &b10));
    s.wait(DELAY_MS / 2);
    s.certify(&b10);
    s.wait(QUEUE_DELAYS * DELAY_MS - 1);
    assert_eq!(Vec::from_iter(requests(&s).into_iter().flat_map(|(to, _)| to)), [b10.author]);
    s.wait(1);
    assert_eq!(requests(&s).len(), 2);
}

/// The author's link is still sending what overflowed its line, oldest first.
#[test]
fn on_full_lines_a_gap_is_asked_for_only_when_it_has_stopped_closing() {
    let mut s = Stage::new();
    congest(&mut s);
    let mut run = vec![s.batch(2, Tip::START, "first")];
    for _ in 0..3 {
        run.push(s.batch(2, run[run.len() - 1].tip(), "next"));
    }
    s.handle_all([0, 3].map(|nth| Stage::message(2, Message::Batch(run[nth].clone()))));
    s.wait(QUEUE_DELAYS * DELAY_MS / 2);
    s.handle_all([1, 3].map(|nth| Stage::message(2, Message::Batch(run[nth].clone()))));
    s.wait((QUEUE_DELAYS - 1) * DELAY_MS);
    assert!(requests(&s).is_empty());
    congest(&mut s);
    s.wait(3 * DELAY_MS);
    assert_eq!(requests(&s).len(), 1);
}

/// The request went into a spell of loss, which our links took for a full line.
#[test]
fn once_the_line_has_grown_a_blocks_batch_is_asked_for_again_after_a_round_trip() {
    let mut s = Stage::new();
    congest(&mut s);
    let b10 = s.block_ordering(&s.tip, 10, &[s.batch(2, Tip::START, "lost")]);
    s.propose(&b10);
    s.wait(DELAY_MS / 2);
    s.certify(&b10);
    s.handle(Event::LineHasGrown);
    s.wait(2 * DELAY_MS - 1);
    assert_eq!(requests(&s).len(), 1);
    s.wait(1);
    assert_eq!(requests(&s).len(), 2);
}

#[test]
fn once_the_line_has_grown_a_gap_is_asked_for_although_it_has_lately_narrowed() {
    let mut s = Stage::new();
    congest(&mut s);
    let first = s.batch(2, Tip::START, "first");
    let last = s.batch(2, s.batch(2, first.tip(), "lost").tip(), "last");
    s.handle_all([first, last].map(|batch| Stage::message(2, Message::Batch(batch))));
    s.wait(4 * DELAY_MS);
    assert!(requests(&s).is_empty());
    s.handle(Event::LineHasGrown);
    s.wait(DELAY_MS);
    assert_eq!(requests(&s).len(), 1);
}

#[test]
fn a_line_that_keeps_growing_and_filling_repeats_no_request_sooner_than_a_free_one() {
    let mut s = Stage::new();
    let last = s.batch(2, s.batch(2, Tip::START, "lost").tip(), "last");
    s.hear(2, Message::Batch(last));
    for _ in 0..2 * DELAY_MS / 10 {
        congest(&mut s);
        s.wait(10);
        s.handle(Event::LineHasGrown);
    }
    assert_eq!(requests(&s).len(), 1);
}

#[test]
fn a_line_that_has_grown_is_no_longer_full_but_its_congestion_goes_on() {
    let mut s = Stage::new();
    congest(&mut s);
    s.handle(Event::LineHasGrown);
    assert!(!s.status().line_is_full && s.status().congested);
    congest(&mut s);
    assert!(s.status().line_is_full);
}

/// Two honest authors have been late, perhaps in an outage. Everybody has their batches, but the three
/// liars say that they have not.
#[test]
fn liars_alone_do_not_hold_up_honest_lanes_that_have_been_late() {
    let (mut s, b10, b11) = before_turn(0);
    let mut others = (1..10).filter(|&id| id != b10.author.0 && id != b11.author.0);
    let [first, second, liars @ ..] = [(); 5].map(|()| others.next().unwrap());
    let batches = [first, second].map(|lane| {
        let batch = send(&mut s, lane, Tip::START, 100);
        for lost in ["with its disk", "and replayed"] {
            s.hear(liars[0], Message::Batches(vec![s.batch(lane, Tip::START, lost)]));
        }
        s.hear(lane, Message::Batch(batch.clone()));
        batch
    });
    (1..10)
        .filter(|id| !liars.contains(id))
        .for_each(|id| s.acknowledge(id..id + 1, &[&batches[0], &batches[1]]));
    let tips = Vec::from_iter(batches.iter().map(|batch| (batch.lane, Tip::START)));
    for liar in liars {
        s.hear(liar, Message::LaneAcks(LaneAcks { tips: tips.clone(), vouched: Vec::new() }));
    }
    hear_votes(&mut s, 1..10, &b10);
    assert_eq!(batches.map(|batch| ordered(&s)[batch.lane.index()]), [1, 1]);
}
