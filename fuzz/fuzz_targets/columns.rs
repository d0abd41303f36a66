//! Damaged envelopes come back exactly from their columns, and damaged columns give a batch of a lawful length or nothing.
//! Nor do they give too long a page of notices.

#![no_main]

use libfuzzer_sys::fuzz_target;
use tallyrun_consensus::Message;
use tallyrun_fuzz::{Edit, edited};
use tallyrun_node::{Dialect, PeerMessage};
use tallyrun_protocol::{
    AccountId, Aggregate, AssetId, Batch, BatchBody, Cancellation, CertifiedNotice,
    CheckpointProof, Digest, End, Ending, Entry, Envelope, Epoch, Instruction, Notice, PartyId,
    Side, Signature, StateCertificate, Timestamp, Tip, Transaction, ValidatorId, bls,
    development::party_key, merkle,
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

fn notice(numbers: &[(u64, u8)]) -> CertifiedNotice {
    let ending = |&(number, other): &(u64, u8)| Ending {
        instruction: Instruction {
            member: PartyId(0),
            side: Side::Deliver,
            account: AccountId(number),
            counterparty: PartyId(other.into()),
            asset: AssetId(1),
            quantity: number >> 32,
            cash: number >> 8,
            trade: format!("T-{number}").parse().unwrap(),
            valid_until: Timestamp(0),
            hold: false,
        },
        reference: number.into(),
        end: End::Settled { index: other.into(), other_account: AccountId(!number) },
    };
    let endings = numbers.iter().map(ending).collect();
    let quorum = Aggregate { signers: Default::default(), signature: bls::Signature([0; _]) };
    let certificate = StateCertificate { checkpoint: Default::default(), quorum };
    CertifiedNotice {
        notice: Notice { member: PartyId(0), number: 0, endings, events: Vec::new() },
        path: merkle::Path { index: 0, siblings: Vec::new() },
        proof: CheckpointProof { links: Vec::new(), certificate },
    }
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
    let page = tallyrun_columns::notices::pack(&[notice(&numbers)]).unwrap();
    let page = tallyrun_columns::notices::unpack(edited(page, &frame_edits).into(), 1 << 16);
    assert!(page.is_none_or(|page| page.len() <= (1 << 16) + 3));
    if let Some(damaged) = receive(&edited(frame.into(), &frame_edits)) {
        assert!(damaged.frame().len() <= Message::MAX_LOAD_BYTES);
    }
});
