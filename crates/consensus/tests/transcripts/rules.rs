//! The numbered rules of `docs/internals/protocol.md`.

use tallyrun_consensus::{Action, Certificates, Event, Message, Recovered};
use tallyrun_protocol::{Height, Tip, Urgency, View};

use crate::stage::{NOTHING, Stage, altered, checkpoint, sibling};

#[test]
fn rule_1_a_view_is_entered_on_a_qc_or_a_tc_and_never_left_for_a_lower_one() {
    let mut s = Stage::new();
    let b10 = s.block(&s.tip, 10);
    s.hear(1, s.vote(1, &b10));
    s.hear(2, s.vote(2, &b10));
    assert_eq!(s.view(), 10);
    s.hear(3, s.vote(3, &b10));
    assert_eq!(s.view(), 11);

    s.show(1, s.certificates(&b10, Some(14)));
    assert_eq!(s.view(), 15);
    s.show(2, s.certificates(&s.tip, Some(12)));
    s.show(2, s.certificates(&s.block(&b10, 11), None));
    assert_eq!(s.view(), 15);
}

#[test]
fn rule_1_a_proposal_for_a_later_view_waits_for_that_view() {
    let mut s = Stage::new();
    let b10 = s.block(&s.tip, 10);
    s.propose(&b10);
    s.propose(&s.block(&b10, 11));
    assert_eq!(s.transcript(), ["vote 10"]);
    s.certify(&b10);
    assert_eq!(s.transcript(), ["commit 9", "vote 11"]);
}

#[test]
fn rule_1_a_proposal_for_a_past_view_gets_no_vote() {
    let mut s = Stage::new();
    s.show(1, s.certificates(&s.tip, Some(10)));
    s.propose(&s.block(&s.tip, 10));
    assert_eq!(s.transcript(), NOTHING);
}

#[test]
fn rule_1_timeouts_for_a_later_view_are_not_joined_ahead_of_it() {
    let mut s = Stage::new();
    s.hear(1, s.timeout(1, 12, &s.tip));
    s.hear(2, s.timeout(2, 12, &s.tip));
    assert_eq!((s.view(), s.transcript()), (10, vec![]));
}

#[test]
fn rule_2_there_is_one_vote_in_a_view() {
    let mut s = Stage::new();
    let b10 = s.block(&s.tip, 10);
    s.propose(&b10);
    assert_eq!(s.transcript(), ["vote 10"]);
    s.propose(&sibling(&b10));
    assert_eq!(s.transcript(), [&format!("accuse {}", b10.author), "timeout 10 qc 9"]);
}

/// A leader may propose again on another parent, and is no suspect for that.
#[test]
fn rule_2_there_is_one_vote_in_a_view_even_if_two_blocks_are_justified() {
    let mut s = Stage::new();
    let b10 = s.block(&s.tip, 10);
    let (early, late) = (s.block(&b10, 11), s.block(&s.tip, 11));
    s.propose(&b10);
    s.propose(&early);
    s.certify(&b10);
    assert_eq!(s.transcript(), ["vote 10", "commit 9", "vote 11"]);
    s.hear(late.author.0, s.proposal(&late, s.certificates(&s.tip, Some(10))));
    assert_eq!((s.transcript(), s.suspects()), (vec![], vec![]));
}

#[test]
fn rule_2_the_parent_must_be_certified() {
    let mut s = Stage::new();
    let b10 = s.block(&s.tip, 10);
    s.propose(&b10);
    s.propose(&s.block(&b10, 11));
    s.show(1, s.certificates(&s.tip, Some(10)));
    assert_eq!((s.view(), s.transcript()), (11, vec!["vote 10".into()]));
}

#[test]
fn rule_2_without_a_tc_the_parent_must_be_from_the_view_before() {
    let mut s = Stage::new();
    let b10 = s.block(&s.tip, 10);
    s.propose(&s.block(&s.tip, 11));
    s.show(1, s.certificates(&b10, None));
    assert_eq!((s.view(), s.transcript()), (11, vec![]));
}

#[test]
fn rule_2_after_a_tc_the_parent_must_be_as_high_as_any_qc_in_it() {
    // Only the QC for view 11 is known, so the block of view 9 is not yet committed beneath it.
    let mut s = Stage::new();
    let b11 = s.block(&s.tip, 11);
    s.propose(&b11);
    let tc = s.tc(12, &[(1, 9), (2, 9), (3, 11)]);
    let certificates = Certificates { qc: Some(s.qc(&b11)), tc: Some(tc) };
    s.propose_with(&s.block(&s.tip, 13), certificates.clone());
    assert_eq!((s.view(), s.transcript()), (13, vec![]));
    s.propose_with(&s.block(&b11, 13), certificates);
    assert_eq!(s.transcript(), ["vote 13"]);
}

#[test]
fn rule_2_a_tc_for_another_view_justifies_nothing() {
    let mut s = Stage::new();
    let b11 = s.block(&s.tip, 11);
    s.show(1, s.certificates(&b11, None));
    s.propose_with(&s.block(&s.tip, 12), s.certificates(&s.tip, Some(10)));
    assert_eq!((s.view(), s.transcript()), (12, vec![]));
}

#[test]
fn rule_3_a_timeout_names_the_highest_qc_and_ends_voting_in_its_view() {
    let mut s = Stage::new();
    s.wait(s.status().timeout_ms);
    assert_eq!(s.transcript(), ["timeout 10 qc 9"]);
    s.propose(&s.block(&s.tip, 10));
    assert_eq!(s.transcript(), NOTHING);
}

#[test]
fn rule_3_f_timeouts_are_ignored_and_one_more_is_joined() {
    let mut s = Stage::new();
    s.hear(3, s.timeout(3, 10, &s.tip));
    assert_eq!(s.transcript(), NOTHING);
    s.hear(2, s.timeout(2, 10, &s.tip));
    assert_eq!(s.timeout_reasons(), [tallyrun_consensus::TimeoutReason::Joined]);
    assert_eq!((s.transcript(), s.view()), (vec!["timeout 10 qc 9".into()], 11));
}

/// The view could then still get a QC, so nothing but rule 3 makes us leave it.
#[test]
fn rule_3_the_timeout_of_one_who_has_voted_counts_towards_joining() {
    let mut s = Stage::new();
    let b10 = s.block(&s.tip, 10);
    s.propose(&b10);
    s.hear(3, s.vote(3, &b10));
    s.hear(3, s.timeout(3, 10, &s.tip));
    assert_eq!(s.transcript(), ["vote 10"]);
    s.hear(2, s.timeout(2, 10, &s.tip));
    assert_eq!((s.transcript(), s.view()), (vec!["timeout 10 qc 9".into()], 11));
}

#[test]
fn rule_4_a_vote_neither_leaves_nor_counts_before_the_sync() {
    let mut s = Stage::new();
    s.slow_disk = true;
    let b10 = s.block(&s.tip, 10);
    s.propose(&b10);
    s.hear(1, s.vote(1, &b10));
    s.hear(2, s.vote(2, &b10));
    assert_eq!((s.view(), s.transcript()), (10, vec![]));
    s.finish_syncs();
    assert_eq!((s.transcript(), s.view()), (vec!["vote 10".into(), "commit 9".into()], 11));
}

#[test]
fn rule_4_a_timeout_and_a_batch_wait_for_the_sync_too() {
    let mut s = Stage::new();
    s.slow_disk = true;
    s.handle(Event::Submit("an envelope".into()));
    s.wait(s.status().timeout_ms);
    let is_signed = |message: &Message| match message {
        Message::Timeout(timeout) => timeout.view == View(10),
        other => matches!(other, Message::Batch(_)),
    };
    assert!(!s.sent().any(|(_, message)| is_signed(message)));
    s.finish_syncs();
    assert!(s.sent().any(|(_, message)| matches!(message, Message::Batch(_))));
    assert!(s.transcript().contains(&"timeout 10 qc 9".into()));
}

#[test]
fn rule_4_a_vote_on_an_early_proposal_stores_the_qc_that_it_did_not_carry() {
    let mut s = Stage::new();
    let b10 = s.block(&s.tip, 10);
    let batch = s.batch(1, Tip::START, "an envelope");
    let b11 = s.block_ordering(&b10, 11, std::slice::from_ref(&batch));
    s.propose(&b10);
    s.propose(&b11);
    s.certify(&b10);
    assert_eq!(s.transcript(), ["vote 10", "commit 9"], "it lacks the batch");
    s.hear(1, Message::Batch(batch.clone()));
    assert_eq!(s.transcript(), ["vote 11"]);

    let safety = s.disk.safety.as_ref().unwrap();
    assert_eq!(
        (safety.closed, safety.certificates.qc.as_ref().unwrap().view),
        (View(11), View(10))
    );
    assert!(s.disk.blocks.contains(&b11) && s.disk.batches.contains(&batch));
}

#[test]
fn rule_5_only_a_certified_child_of_the_very_next_view_commits() {
    let mut s = Stage::new();
    let b11 = s.block(&s.tip, 11);
    let b13 = s.block(&b11, 13);
    let b14 = s.block(&b13, 14);
    s.propose_with(&b11, s.certificates(&s.tip, Some(10)));
    s.propose_with(&b13, s.certificates(&b11, Some(12)));
    s.propose_with(&b14, s.certificates(&b13, None));
    assert_eq!(s.transcript(), ["vote 11", "vote 13", "vote 14"]);
    s.certify(&b14);
    assert_eq!(s.transcript(), ["commit 9", "commit 11", "commit 13"]);
}

#[test]
fn rule_6_nothing_is_signed_until_a_quorum_has_answered_this_start() {
    let mut s = Stage::starting();
    let reply = |nonce| Message::ProbeReply { nonce, certificates: Certificates::default() };
    s.propose(&s.block(&s.tip, 8));
    s.hear(1, reply(s.nonce));
    s.hear(1, reply(s.nonce));
    s.hear(2, reply(s.nonce - 1));
    s.wait(10_000);
    assert_eq!((s.transcript(), s.status().answer_from), (vec![], None));
    s.hear(3, reply(s.nonce));
    assert_eq!(s.transcript(), ["timeout 8 qc 7"]);
}

#[test]
fn rule_6_an_old_disk_does_not_vote_again_where_it_may_have() {
    let mut s = Stage::new();
    let backup = s.disk.clone();
    let b10 = s.block(&s.tip, 10);
    let b11 = s.block(&b10, 11);
    s.propose(&b10);
    s.propose(&b11);
    s.certify(&b10);
    assert_eq!(s.transcript(), ["vote 10", "commit 9", "vote 11"]);

    // Those who answer signed the QC for view 10, and have not seen it.
    s.disk = backup;
    s.restart();
    s.answer_probes(s.certificates(&s.tip, None));
    s.hear(1, Message::Blocks { blocks: vec![s.tip.clone()], qc: None });
    let other = sibling(&b11);
    s.propose(&b10);
    s.propose_with(&other, s.certificates(&b10, None));
    assert_eq!(s.transcript(), ["timeout 10 qc 9", "commit 8", "commit 9", "timeout 11 qc 10"]);
    assert!(!s.status().voting);
    s.propose_with(&s.block(&other, 12), s.certificates(&other, None));
    assert_eq!(s.transcript(), ["commit 10", "vote 12"]);
}

#[test]
fn rule_6_an_empty_disk_answers_no_probe_until_its_own_is_answered() {
    let mut s = Stage::starting();
    s.disk = Recovered::default();
    s.restart();
    let answers = |s: &mut Stage| {
        s.hear(3, Message::Probe { nonce: 5 });
        s.sent().any(|(_, message)| matches!(message, Message::ProbeReply { nonce: 5, .. }))
    };
    assert!(!answers(&mut s));
    s.answer_probes(s.certificates(&s.tip, None));
    assert!(answers(&mut s));
}

/// Gives the highest QC in its answer to a probe, if it answers.
fn answer_to_a_probe(s: &mut Stage, nonce: u64) -> Option<View> {
    s.hear(6, Message::Probe { nonce });
    s.sent().find_map(|(_, message)| match message {
        Message::ProbeReply { nonce: its, certificates } if *its == nonce => {
            certificates.qc.as_ref().map(|qc| qc.view)
        }
        _ => None,
    })
}

#[test]
fn rule_12_a_disk_in_doubt_answers_no_probe_until_it_can_pass_on_what_f_and_one_more_have_said() {
    let mut s = Stage::among(7);
    let later = s.certificates(&s.block(&s.tip, 20), None);
    s.restart();
    s.handle(Event::Doubted(true));
    for from in [1, 1, 2] {
        s.hear(from, Message::ProbeReply { nonce: s.nonce, certificates: Certificates::default() });
    }
    s.hear(4, Message::ProbeReply { nonce: s.nonce - 1, certificates: Certificates::default() });
    s.wait(10_000);
    assert_eq!((answer_to_a_probe(&mut s, 1), s.status().lacks_witnesses), (None, 1));
    s.hear(3, Message::ProbeReply { nonce: s.nonce, certificates: later });
    assert_eq!(answer_to_a_probe(&mut s, 2), Some(View(20)));
}

#[test]
fn rule_12_a_disk_that_is_confirmed_answers_at_once() {
    let mut s = Stage::among(7);
    s.restart();
    s.handle(Event::Doubted(true));
    assert_eq!(answer_to_a_probe(&mut s, 1), None);
    s.handle(Event::Doubted(false));
    assert!(answer_to_a_probe(&mut s, 2).is_some());
}

#[test]
fn rule_6_clients_wait_for_the_height_of_the_highest_qc_and_votes_for_its_data() {
    let mut s = Stage::starting();
    let batch = s.batch(1, Tip::START, "an envelope");
    let b8 = s.block_ordering(&s.tip, 8, std::slice::from_ref(&batch));
    s.answer_probes(s.certificates(&b8, None));
    assert_eq!(s.status().answer_from, None);
    s.hear(1, Message::Blocks { blocks: vec![b8.clone()], qc: None });
    assert_eq!(s.status().answer_from, Some(Height(8)));

    s.transcript();
    s.propose_with(&s.block(&b8, 11), s.certificates(&b8, Some(10)));
    assert_eq!((s.transcript(), s.status().voting), (vec![], false));
    s.hear(2, Message::Batches(vec![batch]));
    assert_eq!((s.transcript(), s.status().voting), (vec!["vote 11".into()], true));
}

#[test]
fn a_block_from_the_future_waits_until_it_is_within_the_skew() {
    let mut s = Stage::new();
    let time = s.now.wall + s.genesis.parameters.max_skew_ms + 200;
    s.propose(&altered(&s.block(&s.tip, 10), |block| block.time = time));
    s.wait(199);
    assert_eq!(s.transcript(), NOTHING);
    s.wait(1);
    assert_eq!(s.transcript(), ["vote 10"]);
}

#[test]
fn an_endorsement_waits_only_for_a_vote_that_is_about_to_leave() {
    let mut s = Stage::new();
    let committed = s.block(&Stage::starting().tip, 8);
    let urgency = |s: &mut Stage| {
        s.handle(Event::Executed(checkpoint(&committed)));
        s.actions.iter().rev().find_map(|action| match action {
            Action::Send { urgency, message: Message::Endorsement(_), .. } => Some(*urgency),
            _ => None,
        })
    };
    s.slow_disk = true;
    s.handle(Event::Submit("a batch waits for the disk too".into()));
    assert_eq!(urgency(&mut s), Some(Urgency::Urgent));
    s.propose(&s.block(&s.tip, 10));
    assert_eq!(urgency(&mut s), Some(Urgency::Lazy));
    s.finish_syncs();
    assert_eq!(urgency(&mut s), Some(Urgency::Urgent));
}

#[test]
fn two_votes_in_a_view_are_kept_as_evidence() {
    let mut s = Stage::new();
    let b10 = s.block(&s.tip, 10);
    let culprit = b10.schedule.next[0].0;
    s.hear(culprit, s.vote(culprit, &b10));
    s.hear(culprit, s.vote(culprit, &sibling(&b10)));
    assert_eq!((s.transcript(), s.suspects()), (vec![format!("accuse {culprit}")], vec![culprit]));
}
