//! Who pays for which pairings, and how many of them one step can take.

use tallyrun_consensus::{Certificates, Charge, Message, Vote};
use tallyrun_protocol::{Block, Digest, Qc, Statement, ValidatorId, View};

use crate::stage::Stage;

const VALIDATORS: u16 = 31;
const HONEST: std::ops::Range<u16> = 1..21;
const LIARS: std::ops::Range<u16> = 21..VALIDATORS;

/// In view 10, having voted for that view's block.
fn voting() -> (Stage, Block) {
    let mut s = Stage::among(VALIDATORS);
    let b10 = s.block(&s.tip, 10);
    s.propose(&b10);
    s.pairings();
    (s, b10)
}

fn bad_vote(s: &Stage, liar: u16, block: &Block) -> Message {
    let signature = s.sign(liar, Statement::Checkpoint(Digest::ZERO));
    Message::Vote(Vote { view: block.view, block: block.id(), signature })
}

#[test]
fn a_false_tc_is_refuted_in_a_few_pairings_wherever_its_false_group_is_and_its_sender_pays() {
    let (mut s, _) = voting();
    let (qc, mut total) = (Some(s.qc(&s.tip)), 0);
    for view in 1_000..1_027 {
        // Nine liars sign a group each. The tenth shares the false one with eleven honest validators.
        let false_claim = view % 9;
        let true_claims = LIARS.zip((0..10).filter(|&claim| claim != false_claim));
        let claims = true_claims.chain((1..12).chain([30]).map(|id| (id, false_claim)));
        let mut tc = s.tc(view, &Vec::from_iter(claims));
        tc.groups[false_claim as usize].1.signature =
            s.sign(30, Statement::Checkpoint(Digest::ZERO));
        // Each has another sender, since a suspect's would not be looked at.
        let sender = view as u16 - 999;
        s.show(sender, Certificates { qc: qc.clone(), tc: Some(tc) });
        let pairings = s.pairings() as u64;
        assert_eq!(s.core.take_charges(), [Charge { peer: ValidatorId(sender), pairings }]);
        total += pairings;
    }
    assert!(total < 27 * 5 / 2, "{total} pairings, where their order on the wire gives 135");
    assert_eq!(s.view(), 10);
}

#[test]
fn a_spoiled_sum_is_searched_in_short_steps_and_only_the_culprits_pay() {
    let (mut s, b10) = voting();
    let (mut total, mut longest) = (0, 0);
    let mut count = |s: &Stage| {
        let pairings = s.pairings();
        (total, longest) = (total + pairings as u64, longest.max(pairings));
    };
    LIARS.for_each(|liar| s.hear(liar, bad_vote(&s, liar, &b10)));
    for from in HONEST {
        s.hear(from, s.vote(from, &b10));
        count(&s);
    }
    while s.core.deadline() == s.now.ms + 1 {
        s.wait(1);
        count(&s);
    }
    assert_eq!((s.view(), s.suspects()), (11, LIARS.collect()));
    assert!(longest <= 6, "one step took {longest} pairings");
    let charges = s.core.take_charges();
    assert!(charges.iter().map(|charge| charge.peer.0).eq(LIARS));
    // The one that is left over made the QC.
    assert!(charges.iter().map(|charge| charge.pairings).sum::<u64>() + 1 >= total);
}

#[test]
fn bad_votes_that_come_one_by_one_do_not_each_cost_a_whole_search() {
    let (mut s, b10) = voting();
    (1..20).for_each(|from| s.hear(from, s.vote(from, &b10)));
    for liar in LIARS {
        s.hear(liar, bad_vote(&s, liar, &b10));
        s.wait(5);
    }
    assert_eq!(s.suspects(), Vec::from_iter(LIARS));
    assert!(s.pairings() <= 12 + 9 * 3);
}

#[test]
fn a_true_certificate_costs_its_sender_nothing() {
    let (mut s, b10) = voting();
    s.show(30, s.certificates(&b10, Some(11)));
    assert_eq!((s.view(), s.core.take_charges()), (12, vec![]));
}

#[test]
fn a_good_signature_in_an_overdue_view_earns_a_suspect_no_second_false_certificate() {
    let (mut s, b10) = voting();
    let false_qc = Certificates { qc: Some(Qc { view: View(1_000), ..s.qc(&b10) }), tc: None };
    s.show(30, false_qc.clone());
    s.hear(30, s.vote(30, &s.tip));
    s.wait(s.status().timeout_ms);
    assert_eq!(s.pairings(), 2);
    s.show(30, false_qc);
    assert_eq!((s.pairings(), s.suspects()), (0, vec![30]));
}

#[test]
fn the_vote_of_a_suspect_for_a_view_long_past_takes_no_pairing() {
    let (mut s, b10) = voting();
    s.hear(30, Message::Batch(s.batch(1, b10.cut[1], "not its lane")));
    let (view, block) = (View(1), Digest::ZERO);
    let signature = s.sign(30, Statement::Vote { view, block });
    s.hear(30, Message::Vote(Vote { view, block, signature }));
    s.wait(s.status().timeout_ms);
    assert_eq!(s.pairings(), 0);
}

#[test]
fn the_votes_of_suspects_are_checked_as_soon_as_the_others_cannot_make_a_quorum() {
    let (mut s, b10) = voting();
    for liar in LIARS {
        s.hear(liar, Message::Batch(s.batch(1, b10.cut[1], "not its lane")));
        s.hear(liar, s.vote(liar, &b10));
    }
    (1..20).for_each(|from| s.hear(from, s.vote(from, &b10)));
    assert_eq!((s.status().view, s.pairings()), (View(10), 0));
    s.hear(20, s.timeout(20, 10, &s.tip));
    assert_eq!(s.view(), 11);
}

/// The answer is urgent, and many times as long as the probe, so it could crowd all batches off the line.
#[test]
fn a_flood_of_probes_gets_few_answers_and_holds_up_nobody_elses() {
    let mut s = Stage::new();
    let answered = |s: &Stage| {
        Vec::from_iter(s.sent().filter_map(|(_, message)| match message {
            Message::ProbeReply { nonce, .. } => Some(*nonce),
            _ => None,
        }))
    };
    for nonce in 1..=1_000 {
        s.hear(3, Message::Probe { nonce });
        s.wait(1);
    }
    s.hear(2, Message::Probe { nonce: 0 });
    assert!(answered(&s).len() < 40 && answered(&s).contains(&0), "{}", answered(&s).len());
    s.wait(100);
    assert!(answered(&s).contains(&1_000));
}
