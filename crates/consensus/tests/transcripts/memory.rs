//! A flood must not fill a validator's memory (monad-bft#1969).

use tallyrun_consensus::{
    Bls, Certificates, Endorsement, Event, Message, Recovered, Replica, ReplicaSetup, Timeout, Vote,
};
use tallyrun_protocol::{
    Batch, BatchBody, Checkpoint, Digest, Epoch, Epochs, Height, Statement, Tip, ValidatorId, View,
    development,
};

use crate::stage::{SUBJECT, Stage, altered};

/// Sends `count` junk messages from validator 3, and returns how many more bytes are then in use.
fn flood(s: &mut Stage, count: u64, junk: impl Fn(&Stage, u64) -> Message) -> i64 {
    let allocations = allocation_counter::measure(|| {
        for nth in 0..count {
            let message = junk(s, nth);
            s.core.handle(s.now, Event::Message { from: ValidatorId(3), epoch: Epoch(0), message });
            s.core.poll(s.now);
        }
    });
    assert_eq!(s.suspects(), [0; 0], "the flood must be one that is listened to");
    allocations.bytes_current
}

fn still_votes(s: &mut Stage) {
    let b10 = s.block(&s.tip, 10);
    s.propose(&b10);
    s.certify(&b10);
    assert_eq!(s.transcript(), ["vote 10", "commit 9"]);
}

#[test]
fn signatures_for_the_far_future_take_a_fixed_amount() {
    let mut s = Stage::new();
    let (block, signature) = (Digest::ZERO, s.sign(3, Statement::Checkpoint(Digest::ZERO)));
    let kept = flood(&mut s, 60_000, |s, nth| {
        let (view, height, time) = (View(100 + nth), Height(100 + nth), s.now.wall);
        let checkpoint = Checkpoint {
            height,
            block,
            time,
            work: 0,
            results_root: block,
            state_root: block,
            previous: block,
            ..Checkpoint::default()
        };
        match nth % 3 {
            0 => Message::Vote(Vote { view, block, signature }),
            1 => Message::Timeout(Timeout { view, high_qc: None, signature }),
            _ => Message::Endorsement(Endorsement { checkpoint, signature }),
        }
    });
    assert!(kept < 1 << 20, "{kept} bytes");
    still_votes(&mut s);
}

#[test]
fn proposals_and_blocks_that_lead_nowhere_take_a_fixed_amount() {
    let mut s = Stage::new();
    let kept = flood(&mut s, 4_000, |s, nth| {
        let block = altered(&s.tip, |block| {
            (block.author, block.view) = (ValidatorId(3), View(100 + nth));
            (block.height, block.parent) = (s.tip.height + 1, s.tip.id());
        });
        match nth % 2 {
            0 => s.proposal(&block, Certificates::default()),
            _ => Message::Blocks { blocks: vec![block], qc: None },
        }
    });
    assert!(kept < 64 << 10, "{kept} bytes");
    still_votes(&mut s);
}

#[test]
fn a_lane_is_held_to_its_budget_whatever_the_size_of_its_batches() {
    for (count, bytes) in [(400, 256 << 10), (100_000, 0)] {
        let mut s = Stage::new();
        s.genesis.parameters.max_lane_work = 2 << 20;
        s.restart();
        let model = s.batch(3, Tip::START, vec![0; bytes]);
        let kept = flood(&mut s, count, |_, nth| {
            let mut body = (*model).clone();
            (body.parent.sequence, body.envelopes) = (2 * nth, vec![vec![0; bytes].into()]);
            let batch = Batch::new(body);
            if nth % 2 == 0 { Message::Batch(batch) } else { Message::Batches(vec![batch]) }
        });
        assert!(kept < 2 * (2 << 20), "{kept} bytes");
    }
}

#[test]
fn batches_of_blocks_that_failed_do_not_pile_up_on_the_disk() {
    let mut s = Stage::starting();
    s.genesis.parameters.max_lane_work = 2 << 20;
    s.restart();
    s.answer_probes(Certificates::default());
    let mut counts = Vec::new();
    for _ in 0..100 {
        let view = s.tip.view.0 + 1;
        let junk = s.batch(3, Tip::START, vec![view as u8; 256 << 10]);
        let failed = s.block_ordering(&s.tip, view, std::slice::from_ref(&junk));
        s.propose(&failed);
        s.hear(failed.author.0, Message::Batches(vec![junk]));
        s.show(1, s.certificates(&s.tip, Some(view)));
        for view in [view + 1, view + 2] {
            s.tip = s.block(&s.tip, view);
            s.propose(&s.tip.clone());
            s.certify(&s.tip.clone());
        }
        counts.push(s.disk.batches.len());
    }
    assert_eq!(s.status().delivered, Height(206));
    // A lane has room for twice its limit, which is 16 of these. A clogged one is cleared at every
    // 16th height, which is every 8th round. Only the batches of the last three blocks may stay then.
    let (room, rounds_between_clearings, in_flight) = (16, 8, 3);
    let cycle = room + rounds_between_clearings;
    assert!(counts.iter().all(|&count| count <= cycle + in_flight), "{counts:?}");
    let is_cleared = |rounds: &[usize]| rounds.iter().any(|&count| count <= in_flight);
    assert!(counts.windows(cycle).all(is_cleared), "{counts:?}");
}

#[test]
fn a_batch_that_no_block_orders_never_reaches_the_disk() {
    let mut s = Stage::new();
    s.hear(3, Message::Batch(s.batch(3, Tip::START, "junk")));
    // Its timeout syncs the log.
    s.wait(s.status().timeout_ms);
    assert_eq!(s.disk.batches, []);
}

/// An empty envelope is one byte on the wire and 32 in memory.
#[test]
fn messages_from_an_epoch_that_never_comes_take_no_more_than_real_ones_would() {
    let s = Stage::new();
    let setup = ReplicaSetup {
        genesis: s.genesis.clone().into(),
        epochs: Epochs::new(s.committee.clone()),
        me: SUBJECT,
        keyring: Box::new(|committee| {
            let keys = development::validator_keys(SUBJECT);
            (keys.identity, Box::new(Bls { committee: committee.clone(), key: keys.voting }))
        }),
        config: s.config,
        nonce: 0,
    };
    let mut replica = Replica::new(setup, Recovered::default(), s.now);
    let model = s.batch(3, Tip::START, "");
    let allocations = allocation_counter::measure(|| {
        for _ in 0..20 {
            let envelopes = vec![Default::default(); 250_000];
            let message = Message::Batch(Batch::new(BatchBody { envelopes, ..(*model).clone() }));
            let (from, epoch) = (ValidatorId(3), Epoch(u64::MAX));
            replica.handle(s.now, Event::Message { from, epoch, message });
        }
    });
    assert!(allocations.bytes_current < 4 << 20, "{} bytes", allocations.bytes_current);
}

#[test]
#[should_panic(expected = "known issue U20")]
fn the_blocks_of_failed_views_do_not_pile_up_while_nothing_commits() {
    let mut s = Stage::new();
    let mut kept_after = |views: std::ops::Range<u64>| {
        for view in views {
            let block = s.block(&s.tip, view + 1);
            let certificates = s.certificates(&s.tip, Some(view));
            s.show(1, certificates.clone());
            if block.author != SUBJECT {
                s.hear(block.author.0, s.proposal(&block, certificates));
            }
        }
        s.disk.blocks.len()
    };
    let (earlier, later) = (kept_after(10..110), kept_after(110..210));
    assert!(later <= earlier + 10, "known issue U20: {earlier} blocks, and then {later}");
}
