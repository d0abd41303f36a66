//! Damaged envelopes come back exactly from their columns, and damaged columns give a batch of a lawful length or nothing.

#![no_main]

use libfuzzer_sys::fuzz_target;
use tallyrun_consensus::Message;
use tallyrun_fuzz::{Edit, edited};
use tallyrun_node::{Dialect, PeerMessage};
use tallyrun_protocol::{
    AccountId, AssetId, Batch, BatchBody, Cancellation, Digest, Entry, Envelope, Epoch, PartyId,
    Signature, Timestamp, Tip, Transaction, ValidatorId, development::party_key,
};

fn receive(frame: &[u8]) -> Option<PeerMessage> {
    PeerMessage::parse(frame).ok()?.unpacked()
}

fn entry(&(number, other): &(u64, u8)) -> Entry {
    let (from, to) = (AccountId(number | 1), AccountId(2 * u64::from(other)));
    let trade = format!("T{other}-{number}").parse().unwrap();
    let cancellation = Cancellation { member: PartyId(0), counterparty: PartyId(1), trade };
    let transaction = match other % 2 {
        0 => Transaction::Sweep { from, to, asset: AssetId(number >> 56) },
        _ => Transaction::Cancel(cancellation.into()),
    };
    Entry::new(transaction).with_reference(number.into())
}

fuzz_target!(|input: ([(u64, u8); 24], Vec<Edit>, Vec<Edit>)| {
    let (numbers, envelope_edits, frame_edits) = input;
    let (entries, key) = (numbers.iter().map(entry).collect(), party_key(PartyId(0)));
    let envelope = Envelope::sign(Digest::ZERO, Timestamp(0), 0, entries, &[&key]).unwrap();
    let damaged = edited(envelope.bytes().to_vec(), &envelope_edits);
    let batch = Batch::new(BatchBody {
        epoch: Epoch(0),
        lane: ValidatorId(0),
        parent: Tip::START,
        envelopes: vec![envelope.bytes().clone(), damaged.into()],
        surcharge: 0,
        signature: Signature([0; 64]),
    });
    let frame = PeerMessage::packed(Epoch(0), &batch, Dialect::Release0_5).frame();
    let message = PeerMessage::Consensus(Epoch(0), Message::Batch(batch));
    assert_eq!(receive(&frame).unwrap().frame(), message.frame());
    if let Some(damaged) = receive(&edited(frame.into(), &frame_edits)) {
        assert!(damaged.frame().len() <= Message::MAX_LOAD_BYTES);
    }
});
