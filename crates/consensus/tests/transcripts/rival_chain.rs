//! A validator notices that a quorum has committed another chain, and nothing less makes it think so.

use tallyrun_consensus::{Action, Event, Message, Notice, Record};
use tallyrun_protocol::{Block, Epoch, Height, Qc, StateCertificate};

use crate::stage::{NOTHING, OTHERS, Stage, altered, checkpoint, sibling};

/// The subject has committed the block of view 10. Returns that block, and descendants of its sibling in these views.
fn beside_a_fork(views: &[u64]) -> (Stage, Block, Vec<Block>) {
    let mut s = Stage::new();
    let own = s.block(&s.tip, 10);
    for block in [own.clone(), s.block(&own, 11)] {
        s.propose(&block);
        s.certify(&block);
    }
    assert_eq!(s.status().committed, Height(10));
    let mut rivals = vec![sibling(&own)];
    views.iter().for_each(|&view| rivals.push(s.block(rivals.last().unwrap(), view)));
    (s, own, rivals.split_off(1))
}

fn carrying(s: &Stage, block: &Block, certified: &Block, signers: &[u16]) -> Block {
    let checkpoint = checkpoint(certified);
    let quorum = s.sum(signers, checkpoint.statement());
    altered(block, |it| it.certificate = Some(StateCertificate { checkpoint, quorum }))
}

fn is_noticed(s: &mut Stage, own: &Block, blocks: Vec<Block>, qc: Option<Qc>) -> bool {
    s.hear(1, Message::Blocks { blocks, qc });
    s.notices().contains(&Notice::RivalChain {
        epoch: Epoch(0),
        height: own.height,
        block: own.id(),
    })
}

#[test]
fn qcs_show_a_rival_chain_only_if_they_are_true_and_commit_a_block_of_it() {
    for (second, is_true, noticed) in [(13, true, true), (14, true, false), (13, false, false)] {
        let (mut s, own, rivals) = beside_a_fork(&[12, second]);
        let quorum = s.qc(if is_true { &rivals[1] } else { &own }).quorum;
        let qc = Qc { quorum, ..s.qc(&rivals[1]) };
        assert_eq!(is_noticed(&mut s, &own, rivals, Some(qc)), noticed);
    }
}

#[test]
fn a_state_certificate_shows_a_rival_chain_only_if_a_quorum_has_signed_it() {
    for (signers, noticed) in [(&OTHERS[..], true), (&OTHERS[..1], false)] {
        let (mut s, own, mut rivals) = beside_a_fork(&[12, 14]);
        rivals[1] = carrying(&s, &rivals[1], &rivals[0], signers);
        assert_eq!(is_noticed(&mut s, &own, rivals, None), noticed);
    }
}

#[test]
fn true_certificates_of_the_own_chain_make_no_rival_of_invented_blocks() {
    let (mut s, own, _) = beside_a_fork(&[]);
    let first = altered(&s.block(&s.tip, 12), |it| it.height = own.height + 1);
    let second = carrying(&s, &s.block(&first, 13), &s.tip, &OTHERS);
    let qc = s.qc(&own);
    assert!(!is_noticed(&mut s, &own, vec![first, second], Some(qc)));
}

#[test]
fn its_disk_keeps_no_certificate_of_the_rival_and_it_signs_nothing_more() {
    let (mut s, own, rivals) = beside_a_fork(&[50, 51]);
    let own_qc = s.qc(&s.block(&own, 11));
    let (qc, theirs) = (s.qc(&rivals[1]), s.certificates(&rivals[1], None));
    s.wait(5_000);
    s.restart();
    s.answer_probes(theirs.clone());
    assert_eq!(s.disk.safety.as_ref().unwrap().certificates, theirs);

    assert!(is_noticed(&mut s, &own, rivals, Some(qc)));
    s.transcript();
    s.show(2, theirs);
    s.hear(3, Message::Probe { nonce: 7 });
    s.wait(5_000);
    assert!(s.sent().all(|(_, message)| matches!(message, Message::Beat { .. })));
    assert_eq!(s.transcript(), NOTHING);
    let safety = s.disk.safety.unwrap();
    assert_eq!(safety.certificates.qc.map(|qc| qc.block), Some(own_qc.block));
    assert_eq!(safety.closed.0, 11);
}

#[test]
fn one_that_remembers_a_rival_takes_no_part_after_a_restart() {
    let mut s = Stage::starting();
    s.handle(Event::RivalChain(Epoch(0)));
    s.answer_probes(Default::default());
    s.wait(5_000);
    assert_eq!(s.transcript(), NOTHING);
}

#[test]
fn the_stored_qc_keeps_up_with_the_commits_of_one_that_signs_nothing_unless_its_disk_was_lost() {
    for is_lost in [false, true] {
        let mut s = Stage::starting();
        s.disk.safety.take_if(|_| is_lost);
        s.restart();
        for view in 8..12 {
            s.tip = s.block(&s.tip, view);
            s.propose(&s.tip.clone());
            s.show(1, s.certificates(&s.tip, None));
        }
        assert_eq!(s.status().delivered, Height(10));
        let stored = s.actions.iter().filter_map(|action| match action {
            Action::Append(Record::Safety(it)) => Some(it.certificates.qc.as_ref()?.view.0),
            _ => None,
        });
        assert_eq!(stored.max(), (!is_lost).then_some(11));
    }
}

#[test]
#[should_panic(expected = "known issue CO30")]
fn the_qc_of_a_chain_that_was_given_up_does_not_stop_the_chosen_one() {
    let (mut s, _, rivals) = beside_a_fork(&[50, 51]);
    assert!(s.status().voting);
    s.show(1, s.certificates(&rivals[1], None));
    s.wait(60_000);
    assert!(s.status().voting, "known issue CO30");
}
