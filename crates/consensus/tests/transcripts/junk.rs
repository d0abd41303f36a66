//! Only a block that commits is charged to its lanes' credit, so no other may cost the disk for long.

use tallyrun_consensus::Message;
use tallyrun_protocol::{Batch, Tip};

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

const HEAVY_BYTES: usize = 40 << 10;

/// Lane 2 has a batch ordered, which earns it trust for two heavy ones.
fn trusted_lane(s: &mut Stage) -> Tip {
    let first = s.batch(2, Tip::START, vec![0; 2 * HEAVY_BYTES]);
    s.hear(2, Message::Batch(first.clone()));
    order(s, &first);
    first.tip()
}

fn order(s: &mut Stage, batch: &Batch) {
    s.tip = s.block_ordering(&s.tip, s.tip.view.0 + 1, std::slice::from_ref(batch));
    s.propose(&s.tip.clone());
    s.certify(&s.tip.clone());
}

/// Sends three heavy batches of lane 2 that no block orders, and says which reach the disk.
fn logged_ahead(s: &mut Stage, mut tip: Tip) -> [bool; 3] {
    let batches = [(); 3].map(|()| {
        let batch = s.batch(2, tip, vec![1; HEAVY_BYTES]);
        s.hear(2, Message::Batch(batch.clone()));
        tip = batch.tip();
        batch
    });
    // Its timeout syncs the log.
    s.wait(s.status().timeout_ms);
    batches.map(|batch| s.disk.batches.contains(&batch))
}

#[test]
fn a_heavy_lane_is_logged_ahead_of_its_block_as_far_as_it_is_trusted() {
    assert_eq!(logged_ahead(&mut Stage::new(), Tip::START), [false; 3]);
    let mut s = Stage::new();
    let tip = trusted_lane(&mut s);
    assert_eq!(logged_ahead(&mut s, tip), [true, true, false]);
}

#[test]
fn a_lane_that_has_had_a_fork_logged_is_logged_ahead_no_more() {
    let mut s = Stage::new();
    let tip = trusted_lane(&mut s);
    let forks = [2, 3].map(|byte| s.batch(2, tip, vec![byte; HEAVY_BYTES]));
    forks.iter().for_each(|fork| s.hear(2, Message::Batch(fork.clone())));
    order(&mut s, &forks[1]);
    assert_eq!(logged_ahead(&mut s, forks[1].tip()), [false; 3]);
}
