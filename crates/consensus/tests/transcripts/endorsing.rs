//! Rule 7, and the half of rule 5 by which a state certificate commits.

use tallyrun_consensus::{Action, Certificates, Endorsement, Event, ExecuteOn, Message};
use tallyrun_protocol::{Block, Height, StateCertificate, Tip, Urgency};

use crate::stage::{NOTHING, OTHERS, Stage, altered, checkpoint, sibling};

/// In view 10, with a QC for the block of view 9, which went to execution if the setting says so.
fn stage(execute_on: ExecuteOn) -> Stage {
    let mut s = Stage::starting();
    s.config.execute_on = execute_on;
    s.restart();
    s.joined()
}

/// The views of the blocks that it has handed to execution since the transcript was last read.
fn handed_over(s: &Stage) -> Vec<u64> {
    let view = |action: &Action| match action {
        Action::ExecuteTentatively(block, _) => Some(block.view.0),
        _ => None,
    };
    s.actions.iter().filter_map(view).collect()
}

fn endorsements_of(s: &Stage, block: &Block) -> usize {
    let is_for = |sent: &&Message| matches!(sent, Message::Endorsement(it) if it.checkpoint.block == block.id());
    s.sent().map(|(_, message)| message).filter(is_for).count()
}

fn execute(s: &mut Stage, block: &Block) {
    s.handle(Event::ExecutedTentatively(checkpoint(block)));
}

fn hear_endorsement(s: &mut Stage, from: u16, block: &Block) {
    let checkpoint = checkpoint(block);
    let signature = s.sign(from, checkpoint.statement());
    s.hear(from, Message::Endorsement(Endorsement { checkpoint, signature }));
}

#[test]
fn a_block_goes_to_execution_when_the_setting_says() {
    for (setting, on_vote, on_qc) in
        [(ExecuteOn::Vote, &[10][..], &[10][..]), (ExecuteOn::Commit, &[], &[])]
    {
        let mut s = stage(setting);
        let b10 = s.block(&s.tip, 10);
        s.propose(&b10);
        assert_eq!(handed_over(&s), on_vote);
        s.certify(&b10);
        assert_eq!(handed_over(&s), on_qc);
    }
}

#[test]
fn a_block_goes_to_execution_only_with_its_batches_and_after_its_parent() {
    let mut s = stage(ExecuteOn::Vote);
    let batch = s.batch(1, Tip::START, "late");
    let b11 = s.block_ordering(&s.tip, 11, std::slice::from_ref(&batch));
    let b13 = s.block(&b11, 13);
    s.propose(&b11);
    s.propose_with(&b13, s.certificates(&b11, Some(12)));
    s.show(1, s.certificates(&b13, None));
    assert_eq!(handed_over(&s), [0; 0]);
    s.hear(1, Message::Batch(batch));
    assert_eq!(handed_over(&s), [11, 13]);
}

#[test]
fn rule_7_an_endorsement_waits_for_the_qc_and_its_sync_and_leaves_with_the_next_vote() {
    let mut s = stage(ExecuteOn::Vote);
    let b10 = s.block(&s.tip, 10);
    s.propose(&b10);
    s.propose(&s.block(&b10, 11));
    execute(&mut s, &b10);
    s.slow_disk = true;
    s.certify(&b10);
    assert_eq!(endorsements_of(&s, &b10), 0);
    s.actions.clear();
    s.finish_syncs();
    assert!(matches!(
        &s.actions[..],
        [
            Action::Send { message: Message::Endorsement(_), urgency: Urgency::Lazy, .. },
            Action::Send { message: Message::Vote(_), .. },
            ..
        ]
    ));
}

#[test]
fn rule_7_the_qc_that_an_endorsement_rests_on_survives_a_crash() {
    let mut s = stage(ExecuteOn::Vote);
    let b10 = s.block(&s.tip, 10);
    s.propose(&b10);
    s.certify(&b10);
    execute(&mut s, &b10);
    assert_eq!(endorsements_of(&s, &b10), 1);
    s.actions.clear();
    s.restart();
    s.answer_probes(Certificates::default());
    assert_eq!(s.transcript().last().unwrap(), "timeout 11 qc 10");
}

#[test]
fn rule_7_after_a_timeout_in_its_view_or_a_later_one_a_block_is_endorsed_only_once_committed() {
    for timed_out in [10, 11] {
        let mut s = stage(ExecuteOn::Vote);
        let b10 = s.block(&s.tip, 10);
        s.propose(&b10);
        if timed_out == 11 {
            s.show(1, s.certificates(&s.tip, Some(10)));
        }
        s.wait(s.status().timeout_ms);
        assert_eq!(s.transcript(), ["vote 10".into(), format!("timeout {timed_out} qc 9")]);
        s.certify(&b10);
        execute(&mut s, &b10);
        assert_eq!(endorsements_of(&s, &b10), 0);

        OTHERS.into_iter().for_each(|from| hear_endorsement(&mut s, from, &b10));
        s.handle(Event::Executed(checkpoint(&b10)));
        assert_eq!(endorsements_of(&s, &b10), 1);
    }
}

#[test]
fn rule_7_each_ancestor_is_tested_on_its_own() {
    let mut s = stage(ExecuteOn::Vote);
    let b10 = s.block(&s.tip, 10);
    let b12 = s.block(&b10, 12);
    s.propose(&b10);
    s.wait(s.status().timeout_ms);
    s.propose_with(&b12, s.certificates(&b10, Some(11)));
    // If the next leader were silent, we would time out at once.
    s.show(b12.schedule.next[0].0, Certificates::default());
    s.certify(&b12);
    execute(&mut s, &b10);
    execute(&mut s, &b12);
    assert_eq!([&b10, &b12].map(|block| endorsements_of(&s, block)), [0, 1]);
}

#[test]
fn rule_7_after_a_start_every_view_that_rule_6_closes_counts_as_timed_out() {
    let mut s = stage(ExecuteOn::Vote);
    let b10 = s.block(&s.tip, 10);
    s.propose(&b10);
    s.wait(s.status().timeout_ms);
    s.restart();
    s.show(1, s.certificates(&b10, None));
    execute(&mut s, &b10);
    assert_eq!(endorsements_of(&s, &b10), 0);
    s.answer_probes(Certificates::default());
    assert_eq!(endorsements_of(&s, &b10), 0);
}

#[test]
fn rule_7_an_abandoned_block_is_not_endorsed_however_late_its_execution_ends() {
    let mut s = stage(ExecuteOn::Vote);
    let (b10, b11) = (s.block(&s.tip, 10), s.block(&s.tip, 11));
    let b12 = s.block(&b11, 12);
    s.propose(&b10);
    s.propose_with(&b11, s.certificates(&s.tip, Some(10)));
    s.propose_with(&b12, s.certificates(&b11, None));
    s.certify(&b12);
    assert_eq!(handed_over(&s), [10, 11, 12]);
    execute(&mut s, &b10);
    s.handle(Event::Executed(checkpoint(&b10)));
    assert_eq!(endorsements_of(&s, &b10), 0);
}

#[test]
fn rule_5_a_state_certificate_commits_without_a_successor_and_nothing_is_endorsed_twice() {
    let mut s = stage(ExecuteOn::Vote);
    let b11 = s.block(&s.tip, 11);
    s.propose_with(&b11, s.certificates(&s.tip, Some(10)));
    s.certify(&b11);
    execute(&mut s, &b11);
    hear_endorsement(&mut s, 1, &b11);
    assert_eq!(s.transcript(), ["vote 11"]);
    hear_endorsement(&mut s, 2, &b11);
    s.handle(Event::Executed(checkpoint(&b11)));
    assert_eq!(endorsements_of(&s, &b11), 0);
    assert_eq!(s.transcript(), ["commit 9", "commit 11"]);
}

#[test]
fn rule_5_endorsements_of_an_abandoned_block_neither_commit_it_nor_block_its_replacement() {
    let mut s = stage(ExecuteOn::Commit);
    let (b10, b11) = (s.block(&s.tip, 10), sibling(&s.block(&s.tip, 11)));
    s.propose(&b10);
    s.certify(&b10);
    s.transcript();
    [1, 2].into_iter().for_each(|from| hear_endorsement(&mut s, from, &b10));
    assert_eq!(s.transcript(), NOTHING);
    s.propose(&b11);
    s.certify(&b11);
    OTHERS.into_iter().for_each(|from| hear_endorsement(&mut s, from, &b11));
    assert_eq!(s.transcript(), ["commit 11"]);
}

#[test]
fn rule_5_one_who_catches_up_commits_by_the_certificates_that_blocks_carry() {
    let mut s = stage(ExecuteOn::Commit);
    let certificate = |s: &Stage, checkpoint: tallyrun_protocol::Checkpoint| {
        Some(StateCertificate { checkpoint, quorum: s.sum(&OTHERS, checkpoint.statement()) })
    };
    let b11 = s.block(&s.tip, 11);
    let b13 = altered(&s.block(&b11, 13), |it| it.certificate = certificate(&s, checkpoint(&b11)));
    let far_ahead = altered(&b13, |it| it.height = Height(500));
    OTHERS.into_iter().for_each(|from| hear_endorsement(&mut s, from, &far_ahead));
    s.hear(1, Message::Blocks { qc: Some(s.qc(&b13)), blocks: vec![b11, b13] });
    assert_eq!(s.transcript(), ["commit 9", "commit 11"]);
}

#[test]
fn execution_runs_only_so_far_ahead_of_a_chain_that_does_not_commit() {
    let mut s = stage(ExecuteOn::Vote);
    let mut tip = s.tip.clone();
    for view in (11..250).step_by(2) {
        let (block, certificates) = (s.block(&tip, view), s.certificates(&tip, Some(view - 1)));
        s.propose_with(&block, certificates);
        s.certify(&block);
        tip = block;
    }
    assert_eq!((s.status().committed, s.status().proposed), (Height(8), tip.height));
    assert_eq!(handed_over(&s).len(), 63);
}
