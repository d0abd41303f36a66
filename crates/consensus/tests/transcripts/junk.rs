//! Only a block that commits is charged to its lanes' credit, so no other may cost the disk for long.

use tallyrun_consensus::Message;
use tallyrun_protocol::Tip;

use crate::stage::Stage;

#[test]
fn a_block_that_gets_neither_our_vote_nor_a_qc_puts_no_batch_on_the_disk() {
    // No TC justifies the first. The second is on a block that never gets a QC.
    for skips_a_view in [true, false] {
        let mut s = Stage::new();
        let (b10, junk) = (s.block(&s.tip, 10), s.batch(1, Tip::START, "junk"));
        let parent = if skips_a_view { &s.tip } else { &b10 };
        let b11 = s.block_ordering(parent, 11, std::slice::from_ref(&junk));
        s.propose(&b10);
        s.hear(1, Message::Batch(junk.clone()));
        s.propose(&b11);
        s.wait(s.status().timeout_ms);
        assert!(s.disk.blocks.contains(&b11) && !s.disk.batches.contains(&junk));
    }
}

#[test]
fn a_block_with_a_qc_has_its_batches_on_the_disk_although_we_did_not_vote_for_it() {
    let mut s = Stage::new();
    let batch = s.batch(1, Tip::START, "an envelope");
    let b10 = s.block_ordering(&s.tip, 10, std::slice::from_ref(&batch));
    s.wait(s.status().timeout_ms);
    s.hear(1, Message::Batch(batch.clone()));
    s.propose(&b10);
    s.certify(&b10);
    s.wait(s.status().timeout_ms);
    assert!(!s.transcript().contains(&"vote 10".into()) && s.disk.batches.contains(&batch));
}

#[test]
fn a_leader_whose_other_block_commits_is_a_suspect_although_we_never_saw_it_proposed() {
    let mut s = Stage::new();
    let junk = s.batch(1, Tip::START, "junk");
    let (shown, b10) =
        (s.block_ordering(&s.tip, 10, std::slice::from_ref(&junk)), s.block(&s.tip, 10));
    let b11 = s.block(&b10, 11);
    s.hear(1, Message::Batch(junk));
    s.propose(&shown);
    let honest = (1..4).find(|&id| id != shown.author.0).unwrap();
    s.hear(honest, Message::Blocks { qc: Some(s.qc(&b11)), blocks: vec![b10, b11] });
    assert_eq!(s.suspects(), [shown.author.0]);
}
