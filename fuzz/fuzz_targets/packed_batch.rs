//! A batch comes back whole from its packed frame, and a damaged one gives a batch of a lawful length or nothing.

#![no_main]

use libfuzzer_sys::fuzz_target;
use tallyrun_consensus::Message;
use tallyrun_fuzz::{Edit, edited};
use tallyrun_node::{Dialect, PeerMessage};
use tallyrun_protocol::{Batch, BatchBody, Epoch, Signature, Tip, ValidatorId};

fn receive(frame: &[u8]) -> Option<PeerMessage> {
    PeerMessage::parse(frame).ok()?.unpacked()
}

fuzz_target!(|input: ([u8; 256], u8, u8, Vec<Edit>)| {
    let (pattern, repeats, envelopes, edits) = input;
    let envelope = pattern.repeat(repeats.into());
    let batch = Batch::new(BatchBody {
        epoch: Epoch(0),
        lane: ValidatorId(0),
        parent: Tip::START,
        envelopes: vec![envelope.into(); usize::from(envelopes % 4)],
        surcharge: 0,
        signature: Signature([0; 64]),
    });
    let frame = PeerMessage::packed(Epoch(0), &batch, Dialect::Release0_4).frame();
    let message = PeerMessage::Consensus(Epoch(0), Message::Batch(batch));
    assert_eq!(receive(&frame).unwrap().frame(), message.frame());
    if let Some(damaged) = receive(&edited(frame.into(), &edits)) {
        assert!(damaged.frame().len() <= Message::MAX_LOAD_BYTES);
    }
});
