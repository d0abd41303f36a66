//! Rules 8, 10 and 11: the end of an epoch.

use tallyrun_consensus::{Action, Certificates, Event, Message, Record, Recovered, Timeout};
use tallyrun_protocol::{
    Block, Checkpoint, Digest, Epoch, Height, Qc, SeatStatus, StateCertificate, Statement, Tip,
    ValidatorId, View, development,
};

use crate::{
    new_keys::nonce,
    retired::Node,
    stage::{DELAY_MS, OTHERS, Stage, altered, checkpoint},
};

/// The child of the tip, in view 10, with a certificate that says that the epoch is ending.
fn closing_block(s: &Stage) -> Block {
    let checkpoint = Checkpoint { ending: true, ..checkpoint(&s.tip) };
    let quorum = s.sum(&OTHERS, checkpoint.statement());
    let certificate = Some(StateCertificate { checkpoint, quorum });
    altered(&s.block(&s.tip, 10), |block| block.certificate = certificate)
}

/// Gives the closing block, and so many descendants, a QC each.
fn close(s: &mut Stage, descendants: u64) -> Block {
    let closing = closing_block(s);
    let mut block = closing.clone();
    for view in 11..=11 + descendants {
        s.propose(&block);
        s.certify(&block);
        let certificate = closing.certificate.clone();
        block = altered(&s.block(&block, view), |child| child.certificate = certificate);
    }
    closing
}

#[test]
fn rule_8_nothing_after_the_closing_block_is_executed_or_committed() {
    let mut s = Stage::new();
    let closing = close(&mut s, 3);
    assert_eq!((s.view(), s.status().committed), (14, closing.height));
    let executed = s.actions.iter().filter_map(|action| match action {
        Action::ExecuteTentatively(block, _) => Some(block.height),
        _ => None,
    });
    assert_eq!(executed.max(), Some(closing.height));
}

#[test]
fn rule_8_the_last_endorsement_is_sent_again() {
    let mut s = Stage::new();
    let last = Checkpoint { next_epoch: Some(Digest::ZERO), ..checkpoint(&close(&mut s, 1)) };
    s.handle(Event::Executed(last));
    s.transcript();
    s.wait(2 * DELAY_MS);
    assert!(
        s.sent().any(|(_, it)| matches!(it, Message::Endorsement(it) if it.checkpoint == last))
    );
}

#[test]
fn rule_10_a_start_that_finds_a_closing_block_gives_no_height_to_answer_from() {
    for (is_closing, answer_from) in [(false, Some(Height(10))), (true, None)] {
        let mut s = Stage::new();
        let block = if is_closing { closing_block(&s) } else { s.block(&s.tip, 10) };
        s.propose(&block);
        s.restart();
        s.answer_probes(s.certificates(&block, None));
        assert_eq!(s.status().answer_from, answer_from);
    }
}

fn join(node: &mut Node, epoch: u64, qc: Option<Qc>) {
    let (nonce, certificates) = (nonce(node), Certificates { qc, tc: None });
    for from in [1, 2] {
        node.hear(from, epoch, Message::ProbeReply { nonce, certificates: certificates.clone() });
    }
}

fn end_the_epoch(node: &mut Node) {
    node.learn_the_end(|_| {});
    node.s.committee = node.replica.epochs().latest().clone();
    node.chain.push(altered(node.chain.last().unwrap(), |block| {
        (block.epoch, block.height) = (block.epoch + 1, block.height + 3);
    }));
}

#[test]
fn rule_11_nobody_is_answered_from_a_chain_that_falls_short_of_its_epochs_end() {
    let mut node = Node::new(3);
    join(&mut node, 0, None);
    assert_eq!(node.replica.status().answer_from, Some(Height(0)));
    node.learn_the_end(|_| {});
    node.wait(0);
    assert_eq!(node.replica.status().answer_from, None);
    node.supply(usize::MAX);
    assert_eq!(node.replica.status().answer_from, Some(Height(3)));
}

/// Those who answered its start may have had disks as old as its own.
#[test]
fn rule_11_a_start_in_an_epoch_that_turns_out_to_be_long_over_is_made_again() {
    let mut node = Node::new(3);
    join(&mut node, 0, None);
    (0..2).for_each(|_| end_the_epoch(&mut node));
    node.replica.handle(node.s.now, Event::Restore(node.chain.last().unwrap().clone()));
    node.wait(0);
    node.wait(1);
    let status = node.replica.status();
    assert_eq!((status.epoch, status.answer_from, status.voting), (Epoch(2), None, false));
}

#[test]
fn rule_11_a_start_waits_for_later_epochs_unless_a_quorum_signs_without_it() {
    for others_sign in [false, true] {
        let mut node = Node::new(3);
        node.replica.handle(node.s.now, Event::Listening(true));
        join(&mut node, 0, None);
        for from in OTHERS {
            assert_eq!(node.replica.status().answer_from, None);
            let view = View(1);
            let digest = node.s.committee.digest(Statement::Timeout { view, high_qc: View(0) });
            let signature = development::validator_keys(ValidatorId(from)).voting.sign(&digest);
            if others_sign {
                node.hear(from, 0, Message::Timeout(Timeout { view, high_qc: None, signature }));
            }
        }
        node.replica.handle(node.s.now, Event::Listening(others_sign));
        node.wait(0);
        assert_eq!(node.replica.status().answer_from, Some(Height(0)));
    }
}

#[test]
fn rule_12_a_doubt_goes_with_a_validator_into_later_epochs() {
    let mut node = Node::new(3);
    node.replica.handle(node.s.now, Event::Doubted(true));
    end_the_epoch(&mut node);
    node.replica.handle(node.s.now, Event::Restore(node.chain.last().unwrap().clone()));
    node.wait(0);
    let status = node.replica.status();
    assert_eq!((status.epoch, status.lacks_witnesses), (Epoch(1), 2));
}

/// An earlier run may have dropped the envelope on losing its vote, and taken later ones since. That
/// cannot be if this run joined the first epoch.
#[test]
fn an_old_disk_brings_back_no_envelope_from_before_an_epoch_without_a_vote() {
    use SeatStatus::{Observing, Voting};
    for (status, joins, is_carried_over) in
        [(Voting, false, true), (Observing, false, false), (Observing, true, true)]
    {
        let mut node = Node::new(3);
        let batches = vec![node.s.batch(0, Tip::START, "old")];
        let disk = Recovered { batches, ..Recovered::default() };
        node.replica = Node::start(&node.s, node.replica.epochs().clone(), disk);
        if joins {
            join(&mut node, 0, None);
        }
        for status in [status, Voting] {
            node.learn_the_end(|next| next.seats[0].status = status);
            node.s.committee = node.replica.epochs().latest().clone();
            node.chain.push(altered(node.chain.last().unwrap(), |block| {
                (block.epoch, block.height) = (block.epoch + 1, block.height + 3);
            }));
        }
        node.replica.handle(node.s.now, Event::Restore(node.chain.last().unwrap().clone()));
        node.wait(0);
        let qc = node.s.qc(node.chain.last().unwrap());
        join(&mut node, 2, Some(qc));
        node.wait(DELAY_MS);
        let is_sealed = |it: &Action| matches!(it, Action::Append(Record::Batch(batch)) if batch.epoch == Epoch(2));
        assert_eq!(node.actions.iter().any(is_sealed), is_carried_over, "{status:?}");
    }
}

/// A validator that was paused takes an envelope, and only then learns that it has lost its vote. It cannot
/// know yet that a later epoch gives it back.
#[test]
fn an_envelope_waits_through_an_epoch_without_a_vote() {
    let mut node = Node::new(3);
    join(&mut node, 0, None);
    node.replica.handle(node.s.now, Event::Submit("pending".into()));
    for status in [SeatStatus::Observing, SeatStatus::Voting] {
        node.learn_the_end(|next| next.seats[0].status = status);
        node.s.committee = node.replica.epochs().latest().clone();
        node.chain.push(altered(node.chain.last().unwrap(), |block| {
            (block.epoch, block.height) = (block.epoch + 1, block.height + 3);
        }));
        node.replica.handle(node.s.now, Event::Restore(node.chain.last().unwrap().clone()));
        node.wait(0);
    }
    node.wait(DELAY_MS);
    let sealed = node.actions.iter().find_map(|action| match action {
        Action::Append(Record::Batch(batch)) if batch.epoch == Epoch(2) => Some(batch),
        _ => None,
    });
    assert_eq!(sealed.expect("it has a lane again").envelopes, ["pending"]);
}

/// Liars can complete the last certificate for us alone. Our timers then run while the first leader is still
/// in the old epoch.
#[test]
fn whoever_enters_an_epoch_sends_its_first_leader_the_proof() {
    let mut node = Node::new(3);
    node.learn_the_end(|_| {});
    node.supply(usize::MAX);
    node.wait(1);
    let leader = node.replica.status().leaders[0];
    assert!(node.actions.iter().any(|action| {
        matches!(action, Action::Send { to, message: Message::Epochs(_), .. } if *to == [leader])
    }));
}
