//! Rules 8 and 10: the end of an epoch.

use tallyrun_consensus::{Action, Event, Message};
use tallyrun_protocol::{Block, Checkpoint, Digest, Height, StateCertificate};

use crate::stage::{DELAY_MS, OTHERS, Stage, altered, checkpoint};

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
