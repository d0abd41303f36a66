//! Answering a peer that asks for history.

use std::slice::from_ref;

use tallyrun_consensus::{Action, Archive, BatchRange, Message};
use tallyrun_protocol::{Batch, Block, Height, Qc, Tip, ValidatorId};

use crate::stage::Stage;

const ASKER: u16 = 1;

/// One committed batch, and the same block at every height.
struct Past(Block, Batch);

impl Archive for Past {
    fn block(&self, _: Height) -> Option<(Block, Option<Qc>)> {
        Some((self.0.clone(), None))
    }

    fn batch(&self, _: ValidatorId, _: u64) -> Option<Batch> {
        Some(self.1.clone())
    }
}

/// Block 10 and its batch were committed a while ago, block 30 just now, and the asker has voted for block 32.
fn past() -> (Stage, Past) {
    let mut s = Stage::new();
    let batch = s.batch(2, Tip::START, "old");
    s.hear(2, Message::Batch(batch.clone()));
    let b10 = s.block_ordering(&s.tip, 10, from_ref(&batch));
    s.tip = b10.clone();
    for view in 11..=32 {
        s.propose(&s.tip.clone());
        s.certify(&s.tip.clone());
        s.tip = s.block(&s.tip, view);
    }
    s.propose(&s.tip.clone());
    s.hear(ASKER, s.vote(ASKER, &s.tip));
    assert_eq!(s.status().delivered, Height(30));
    (s, Past(b10, batch))
}

/// How many blocks or batches the request brings.
fn ask(s: &mut Stage, past: &Past, request: Message) -> usize {
    s.actions.clear();
    s.hear(ASKER, request);
    let answers = s.actions.iter().flat_map(|action| match action {
        Action::Query(query) => query.answer(past),
        _ => Vec::new(),
    });
    let count = |(_, answer)| match answer {
        Message::Blocks { blocks, .. } => blocks.len(),
        Message::Batches(batches) => batches.len(),
        other => panic!("{other:?}"),
    };
    answers.map(count).sum()
}

fn everything(s: &mut Stage, past: &Past) -> [usize; 2] {
    let range = BatchRange { lane: past.1.lane, after: 0, tip: past.1.tip() };
    let blocks = Message::FetchBlocks { after: Height(0), toward: s.tip.parent };
    [blocks, Message::FetchBatches(vec![range])].map(|request| ask(s, past, request))
}

#[test]
fn whoever_asks_is_given_the_committed_chain_and_what_follows_it() {
    let (mut s, past) = past();
    assert_eq!(everything(&mut s, &past), [31, 1]);

    let fresh = s.batch(2, past.1.tip(), "fresh");
    s.hear(2, Message::Batch(fresh.clone()));
    let range = BatchRange { lane: fresh.lane, after: 1, tip: fresh.tip() };
    assert_eq!(ask(&mut s, &past, Message::FetchBatches(vec![range])), 1);
}

#[test]
fn a_peer_that_asks_for_old_blocks_is_shown_as_catching_up_until_it_votes() {
    let (mut s, past) = past();
    let is_catching_up = |s: &Stage| s.core.standings()[usize::from(ASKER)].catching_up;
    assert!(!is_catching_up(&s));
    everything(&mut s, &past);
    assert!(is_catching_up(&s));
    s.hear(ASKER, s.vote(ASKER, &s.tip));
    assert!(!is_catching_up(&s));
}

#[test]
fn a_request_for_an_unknown_lane_is_no_offence_while_we_may_be_in_an_old_epoch() {
    let range = BatchRange { lane: ValidatorId(6), after: 0, tip: Tip::START };
    for (mut s, suspects) in [(Stage::starting(), vec![]), (Stage::new(), vec![ASKER])] {
        s.hear(ASKER, Message::FetchBatches(vec![range]));
        assert_eq!(s.suspects(), suspects);
    }
}
