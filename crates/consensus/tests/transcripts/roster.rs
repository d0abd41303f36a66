//! What a voter signs under a roster: votes for blocks with petitions, consents and complaints.

use tallyrun_consensus::{BatchRange, Grievance, Message, Notice};
use tallyrun_protocol::{
    Batch, BatchBody, Block, Committee, Epoch, EpochRecord, Signature, Tip, ValidatorId, View,
    development,
    leader_election::{self, Backing, Petition, Petitions, Plea, Verdict},
};

use crate::stage::{DELAY_MS, NOTHING, Stage, altered};

const LANE: u16 = 9;

fn petition(committee: &Committee, plea: Plea, view: u64) -> Petition {
    let back = |by| {
        Backing::sign(committee, &development::validator_keys(by).identity, by, plea, View(view))
    };
    Petition((1..=9).map(ValidatorId).map(back).collect())
}

fn carrying(s: &Stage, consents: Petition) -> Block {
    altered(&s.block(&s.tip, 10), |block| {
        let petitions = Petitions { verdict: None, consents: Some(consents) };
        block.schedule =
            leader_election::after_with(&s.committee, &s.tip, block.view, block.author, petitions);
    })
}

/// Everybody is heard from meanwhile.
fn wait_in_company(s: &mut Stage, ms: u64) {
    for _ in 0..ms / 100 {
        s.wait(100);
        s.handle_all(
            (1..16).map(|from| Stage::message(from, Message::Beat { first_turn: View(0) })),
        );
    }
}

/// A view that takes so long, and orders these batches.
fn pass_view(s: &mut Stage, ms: u64, batches: &[Batch]) {
    let block = s.block_ordering(&s.tip, s.tip.view.0 + 1, batches);
    s.tip = altered(&block, |block| block.time = s.now.wall.max(block.time));
    s.propose(&s.tip.clone());
    wait_in_company(s, ms);
    s.certify(&s.tip.clone());
}

fn consented(s: &Stage) -> Vec<u64> {
    let view = |(_, message): (_, &Message)| match message {
        Message::Consent(consent) => Some(consent.view.0),
        _ => None,
    };
    s.sent().filter_map(view).collect()
}

fn accused(s: &Stage) -> Vec<ValidatorId> {
    let leader = |(_, message): (_, &Message)| match message {
        Message::Complaint { leader, .. } => Some(*leader),
        _ => None,
    };
    s.sent().filter_map(leader).collect()
}

fn grievances(s: &Stage) -> Vec<Grievance> {
    let grievance = |notice| match notice {
        Notice::ConsentRefused { grievance, .. } => Some(grievance),
        _ => None,
    };
    s.notices().into_iter().filter_map(grievance).collect()
}

#[test]
fn a_block_with_repeated_forged_future_or_foreign_consents_gets_no_vote() {
    let mut s = Stage::with_roster();
    let good = petition(&s.committee, Plea::Consent, 9);
    let record = EpochRecord { epoch: Epoch(1), ..s.committee.record().clone() };
    let foreign = petition(&s.committee.followed_by(record).unwrap(), Plea::Consent, 9);
    let future = petition(&s.committee, Plea::Consent, 11);
    let forged = Backing { signature: good.0[2].signature, ..good.0[1] };
    for bad in [good.0[0], forged, future.0[1], foreign.0[1]] {
        let (mut s, mut consents) = (Stage::with_roster(), good.clone());
        consents.0[1] = bad;
        let block = carrying(&s, consents);
        s.propose(&block);
        assert_eq!(s.transcript(), NOTHING);
        assert_eq!(s.suspects(), [block.author.0]);
    }
    s.propose(&carrying(&s, good));
    assert_eq!(s.transcript(), ["vote 10"]);
}

#[test]
fn most_blocks_are_relayed_and_only_to_the_next_leader() {
    let (mut s, mut relayed) = (Stage::with_roster(), 0);
    for _ in 0..20 {
        pass_view(&mut s, 0, &[]);
        for (to, message) in s.sent() {
            if let Message::Proposal(proposal) = message {
                assert_eq!((to, &proposal.block), (&s.tip.schedule.next[..1], &s.tip));
                relayed += 1;
            }
        }
        s.transcript();
    }
    assert!((10..20).contains(&relayed), "{relayed}");
}

#[test]
fn consent_ends_thirteen_views_after_a_batch_came_and_stays_away_for_longer_than_a_lease() {
    let mut s = Stage::with_roster();
    let batch = s.batch(LANE, Tip::START, "kept out");
    s.hear(LANE, Message::Batch(batch.clone()));
    (10..25).for_each(|_| pass_view(&mut s, 200, &[]));
    pass_view(&mut s, 200, &[batch]);
    (26..39).for_each(|_| pass_view(&mut s, 200, &[]));
    assert_eq!(consented(&s), Vec::from_iter((11..23).chain(38..40)));
    assert_eq!(grievances(&s), [Grievance::Lane]);
}

#[test]
fn an_overdue_batch_that_needs_acknowledging_is_acknowledged_to_everybody() {
    let mut s = Stage::with_roster();
    s.hear(LANE, Message::Batch(s.batch(LANE, Tip::START, vec![0; 20_000])));
    let widest = |s: &Stage| {
        let acks = s.sent().filter(|(_, message)| matches!(message, Message::LaneAcks(_)));
        acks.map(|(to, _)| to.len()).max()
    };
    (0..12).for_each(|_| pass_view(&mut s, 200, &[]));
    assert_eq!(widest(&s), Some(3));
    (0..2).for_each(|_| pass_view(&mut s, 200, &[]));
    assert_eq!(widest(&s), Some(15));
}

#[test]
fn quick_views_make_nothing_overdue_before_eight_delays() {
    let mut s = Stage::with_roster();
    s.hear(LANE, Message::Batch(s.batch(LANE, Tip::START, "kept out")));
    (0..8 * DELAY_MS / 100).for_each(|_| pass_view(&mut s, 100, &[]));
    assert_eq!(grievances(&s), []);
    (0..3).for_each(|_| pass_view(&mut s, 100, &[]));
    assert_eq!(grievances(&s), [Grievance::Lane]);
}

#[test]
fn a_lane_that_is_forked_or_unsigned_is_never_overdue() {
    let mut s = Stage::with_roster();
    s.hear(LANE, Message::Batch(s.batch(LANE, Tip::START, "one side")));
    s.hear(LANE, Message::Batch(s.batch(LANE, Tip::START, "the other")));
    let signed = s.batch(LANE + 1, Tip::START, "unsigned");
    let unsigned = BatchBody { signature: Signature([0; 64]), ..BatchBody::clone(&signed) };
    s.hear(LANE + 1, Message::Batch(Batch::new(unsigned)));
    (0..16).for_each(|_| pass_view(&mut s, 200, &[]));
    assert_eq!(grievances(&s), []);
}

#[test]
fn a_chain_whose_clock_has_stopped_gets_no_consent() {
    let mut s = Stage::with_roster();
    for view in 10..30 {
        s.tip = s.block(&s.tip, view);
        s.propose(&s.tip.clone());
        s.wait(200);
        s.certify(&s.tip.clone());
    }
    assert_eq!(grievances(&s), [Grievance::Time]);
}

#[test]
fn a_batch_that_waits_is_announced_and_one_that_is_announced_is_fetched() {
    let mut s = Stage::with_roster();
    let [held, lacking] = [LANE, LANE + 1].map(|lane| s.batch(lane, Tip::START, "waits"));
    s.hear(LANE, Message::Batch(held.clone()));
    s.hear(3, Message::Waiting(vec![(lacking.lane, lacking.tip())]));
    (0..5).for_each(|_| pass_view(&mut s, 200, &[]));

    let announcement = Message::Waiting(vec![(held.lane, held.tip())]);
    let request = Message::FetchBatches(vec![BatchRange {
        lane: lacking.lane,
        after: 0,
        tip: lacking.tip(),
    }]);
    assert!(s.sent().any(|(to, message)| to.len() == 15 && *message == announcement));
    assert!(s.sent().any(|sent| sent == (&[ValidatorId(3)][..], &request)));
}

/// Whoever fetched it would throw it away, and fetch it again in the next view.
#[test]
fn a_batch_that_waits_unsigned_is_not_announced() {
    let mut s = Stage::with_roster();
    let body = BatchBody::clone(&s.batch(LANE, Tip::START, "waits"));
    s.hear(LANE, Message::Batch(Batch::new(BatchBody { signature: Signature([0; 64]), ..body })));
    (0..5).for_each(|_| pass_view(&mut s, 200, &[]));
    assert!(!s.sent().any(|(_, message)| matches!(message, Message::Waiting(_))));
    assert_eq!(s.suspects(), [LANE]);
}

#[test]
fn a_leader_whose_views_are_a_little_slow_again_and_again_is_complained_of() {
    let mut s = Stage::with_roster();
    let slow = s.tip.schedule.next[1];
    // The stage's lanes are idle, so a view may take 1.4Δ and the leader's wait for work.
    let round = |s: &mut Stage| [200, 700, 500, 500, 500].map(|ms| pass_view(s, ms, &[]));
    round(&mut s);
    round(&mut s);
    assert_eq!(accused(&s), []);
    round(&mut s);
    assert_eq!(accused(&s), [slow]);
}

#[test]
fn nobody_is_complained_of_for_an_outage() {
    let mut s = Stage::with_roster();
    pass_view(&mut s, 200, &[]);
    s.wait(20 * DELAY_MS);
    assert_eq!(accused(&s), []);
}

#[test]
fn a_verdict_that_no_block_carries_is_passed_on_ends_consent_and_makes_its_leader_away() {
    let mut s = Stage::with_roster();
    let leader = s.tip.schedule.next[0];
    let complaints = petition(&s.committee, Plea::Complaint(leader), 9);
    for &complaint in &complaints.0 {
        s.hear(complaint.by.0, Message::Complaint { leader, complaint });
    }
    assert_eq!(s.status().leaders[0], leader);
    (10..20).for_each(|_| pass_view(&mut s, 200, &[]));

    let verdict = Message::Verdict(Verdict { leader, complaints });
    assert!(s.sent().any(|(_, message)| *message == verdict));
    assert_eq!(grievances(&s), [Grievance::Verdict]);
    assert_eq!(s.status().scheduled, Some(leader));
    assert_ne!(s.status().leaders[0], leader);
}

#[test]
fn a_forged_complaint_or_verdict_makes_its_sender_a_suspect() {
    let mut s = Stage::with_roster();
    let leader = s.tip.schedule.next[0];
    let mut complaints = petition(&s.committee, Plea::Complaint(leader), 9);
    complaints.0[6].view = View(10);
    s.hear(7, Message::Complaint { leader, complaint: complaints.0[6] });
    s.hear(8, Message::Verdict(Verdict { leader, complaints }));
    assert_eq!(s.suspects(), [7, 8]);
}
