use bytes::Bytes;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tallyrun_protocol::{
    AccountId, AssetId, Booking, Dated, DatedInstruction, Digest, Entry, Envelope, Epoch,
    Instruction, Once, PartyId, Side, Signature, Timestamp, Tip, TradeId, Transaction, ValidatorId,
    codec, development::party_key,
};

use super::*;
use crate::{bits::Writer, numbers};

const NOW: Timestamp = Timestamp(1_800_000_000_000);

fn batch(envelopes: Vec<Bytes>) -> Batch {
    let (lane, parent, signature) = (ValidatorId(3), Tip::START, Signature([7; 64]));
    Batch::new(BatchBody { epoch: Epoch(1), lane, parent, envelopes, surcharge: 9, signature })
}

fn batch_of(entries: &[Entry]) -> Batch {
    let (network, key) = (Digest::of("network", &()), party_key(PartyId(1)));
    let sign = |some: &[Entry]| Envelope::sign(network, NOW, 0, some.into(), &[&key]).unwrap();
    batch(entries.chunks(80).map(|some| sign(some).bytes().clone()).collect())
}

pub(crate) fn instruction(name: &str, dice: &mut StdRng) -> Instruction {
    let quantity = 100 * dice.random_range(1..50);
    Instruction {
        member: PartyId(1),
        side: if dice.random() { Side::Deliver } else { Side::Receive },
        account: AccountId(dice.random_range(0..250_000_000)),
        counterparty: PartyId(dice.random_range(2..100)),
        asset: AssetId(dice.random_range(1..5_000)),
        quantity,
        cash: quantity * dice.random_range(100..90_000),
        trade: TradeId::dated(name, NOW + dice.random_range(0..2_000)).unwrap(),
        valid_until: NOW + 86_400_000,
        hold: dice.random(),
    }
}

/// With a serial number as each one's reference.
fn instructions(mut name: impl FnMut(&mut StdRng) -> String) -> Batch {
    let dice = &mut StdRng::seed_from_u64(1);
    let entry = |nth| {
        let transaction = Transaction::Instruct(instruction(&name(dice), dice).into());
        Entry::new(transaction).with_reference(format!("OPS-2027-{nth:08}").parse().unwrap())
    };
    batch_of(&Vec::from_iter((5_000..5_320).map(entry)))
}

fn serial_ids() -> Batch {
    instructions(|dice| format!("XNSE/{}", dice.random_range(70_000_000..70_400_000)))
}

/// Every kind that the layout has.
fn mixed() -> Batch {
    let (from, to, asset, quantity) = (AccountId(1), AccountId(u64::MAX), AssetId(7), u64::MAX);
    let instruction =
        instruction("00000000000000000000000000000000000009", &mut StdRng::seed_from_u64(2));
    let (currency, settle_at) = (AssetId::CASH, NOW);
    let dated =
        Dated { settle_at, currency, net: false, whole: true, revision: 3, withheld: false };
    let transactions = [
        Transaction::Once(Once { party: PartyId(1), id: "id".parse().unwrap(), until: NOW }.into()),
        Transaction::Transfer { from, to, asset, quantity },
        Transaction::Trade { from, to, asset, quantity, cash: 1 },
        Transaction::Sweep { from, to, asset },
        Transaction::Instruct(instruction.into()),
        Transaction::Cancel(instruction.cancellation().into()),
        Transaction::OpenAccount { member: PartyId(1) },
        Transaction::Freeze { account: from },
        Transaction::Unfreeze { account: from },
        Transaction::Issue { to, asset, quantity },
        Transaction::Redeem { from, asset, quantity },
        Transaction::Book(
            Booking { from, to, asset, quantity: 1, currency, cash: 5, settle_at }.into(),
        ),
        Transaction::InstructDated(
            DatedInstruction { instruction: Instruction { hold: false, ..instruction }, dated }
                .into(),
        ),
    ];
    let mut entries = transactions.map(Entry::new);
    entries[0].linked = true;
    entries[2].to_reference = Some(Box::new("~ 007".parse().unwrap()));
    batch_of(&entries)
}

#[test]
fn every_kind_in_the_layout_comes_back_as_it_was() {
    assert_eq!(Columns::of(&mixed()).unwrap().join(), Some(mixed()));
}

/// Validators of different releases read each other's columns.
#[test]
fn the_bytes_of_columns_never_change() {
    let digest = Digest::of("columns", &[mixed(), serial_ids()].map(|it| Columns::of(&it)));
    assert_eq!(format!("{digest:.16}"), "58c29eb08ab94e29");
}

/// Zstandard leaves 39% and 49% of these.
#[test]
fn instructions_shrink_to_a_quarter_and_to_under_two_fifths_if_their_ids_are_random() {
    let random_ids = instructions(|dice| format!("{:032x}", dice.random::<u128>()));
    for (batch, percent) in [(serial_ids(), 25), (random_ids, 38)] {
        let columns = Columns::of(&batch).unwrap();
        assert!(100 * codec::encoded_len(&columns) < percent * codec::encoded_len(&batch));
        assert_eq!(columns.join(), Some(batch));
    }
}

#[test]
fn an_envelope_with_any_byte_changed_is_joined_exactly_or_not_split() {
    let (envelope, mut split) = (mixed().envelopes[0].clone(), 0);
    for (place, byte) in (0..envelope.len()).flat_map(|at| [0, b'7', 0x80, 0xff].map(|it| (at, it)))
    {
        let mut changed = envelope.to_vec();
        changed[place] = byte;
        let batch = batch(vec![changed.into()]);
        if let Some(columns) = Columns::of(&batch) {
            assert_eq!(columns.join(), Some(batch));
            split += 1;
        }
    }
    assert!(split > envelope.len());
}

#[test]
fn columns_that_are_cut_short_or_go_on_are_refused_and_no_changed_bit_panics() {
    let columns = Columns::of(&mixed()).unwrap().envelopes;
    let joins = |bits: &[u8]| {
        Table { bits: bits.to_vec().into(), ..columns.clone() }.join(Layout::Envelope)
    };
    assert!((0..columns.bits.len()).all(|end| joins(&columns.bits[..end]).is_none()));
    assert_eq!(joins(&[&columns.bits[..], &[0]].concat()), None);
    for bit in 0..8 * columns.bits.len() {
        let mut bits = columns.bits.to_vec();
        bits[bit / 8] ^= 1 << (bit % 8);
        joins(&bits);
    }
}

/// One envelope without signatures, of so many transfers that are all alike.
fn transfers_alike(count: u64, account: u64) -> Option<Vec<Bytes>> {
    let heading = [(1, 0); 6].into_iter().chain([(2, 0), (1, count)]);
    let entries = [0, 0, 0, account, account, account, account].map(|number| (count, number));
    let mut bits = Writer::default();
    for (count, number) in heading.chain(entries) {
        bits.put(0, 1);
        bits.put_sized(count);
        numbers::write(&[number], &mut bits);
    }
    Table { rows: 1, bits: bits.finish().into(), opaque: Bytes::new() }.join(Layout::Envelope)
}

#[test]
fn a_few_bytes_cannot_yield_more_than_the_longest_envelope() {
    assert!(transfers_alike(18_000, 0).is_some() && transfers_alike(5_000, u64::MAX).is_some());
    assert_eq!(transfers_alike(19_000, 0), None);
    assert_eq!(transfers_alike(6_100, u64::MAX), None);
    assert_eq!(transfers_alike(u64::MAX, 0), None);
}
