//! An entry: one transaction in an envelope, with what its signers call it.

use std::fmt;

use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser::SerializeTuple};

use crate::{
    AccountId, AssetId, Instruction, Reference, Transaction,
    codec::{self, DecodeError, Reader},
};

// The derived functions give the JSON form. The canonical one is below.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
#[schemars(rename = "Entry")]
pub struct Entry {
    /// The member's own reference, which may be empty. The ledger only carries it.
    pub reference: Reference,
    /// Where two members share an entry, as in a trade, the reference of the side of `to`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub to_reference: Option<Box<Reference>>,
    /// Ties this entry to the next: a run of linked entries and the one after it settle together
    /// or not at all.
    pub linked: bool,
    pub transaction: Transaction,
}

impl Entry {
    /// Without a reference, and linked to nothing.
    pub fn new(transaction: Transaction) -> Self {
        Self { reference: Reference::default(), to_reference: None, linked: false, transaction }
    }

    pub fn with_reference(self, reference: Reference) -> Self {
        Self { reference, ..self }
    }

    /// Appends the next entry to the list, or else leaves anything there.
    #[inline(always)]
    pub(crate) fn append(bytes: &mut Reader<'_>, list: &mut Vec<Self>) -> Result<(), DecodeError> {
        let blank = || Self::new(Transaction::Freeze { account: AccountId(0) });
        let (entry, start) = (codec::push_with(list, blank), *bytes);
        if entry.read(bytes).is_none() {
            *bytes = start;
            *entry = bytes.decode()?;
        }
        Ok(())
    }

    /// Only a transfer, a trade or an instruction, into an entry that has no second reference.
    #[inline(always)]
    fn read(&mut self, bytes: &mut Reader<'_>) -> Option<()> {
        self.reference.read(bytes)?;
        let flags = bytes.byte()?;
        self.linked = flags & LINKED != 0;
        match flags & !LINKED {
            0 => {}
            HAS_TO_REFERENCE => self.to_reference.insert(Box::default()).read(bytes)?,
            _ => return None,
        }
        self.transaction = match bytes.byte()? {
            kind @ (TRANSFER | TRADE) => {
                let from = AccountId(bytes.integer()?);
                let to = AccountId(bytes.integer()?);
                let asset = AssetId(bytes.integer()?);
                let quantity = bytes.integer()?;
                match kind {
                    TRANSFER => Transaction::Transfer { from, to, asset, quantity },
                    _ => Transaction::Trade { from, to, asset, quantity, cash: bytes.integer()? },
                }
            }
            INSTRUCT => {
                let mut instruction = Box::new(Instruction::BLANK);
                instruction.read(bytes)?;
                Transaction::Instruct(instruction)
            }
            _ => return None,
        };
        Some(())
    }
}

// These share one byte, so that an entry pays nothing for a second reference that it does not have.
const LINKED: u8 = 1;
const HAS_TO_REFERENCE: u8 = 2;

// The numbers of these variants of a transaction.
const TRANSFER: u8 = 0;
const TRADE: u8 = 1;
const INSTRUCT: u8 = 3;

impl Serialize for Entry {
    #[inline]
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            return Self::serialize(self, to);
        }
        let flags = u8::from(self.linked) * LINKED
            + u8::from(self.to_reference.is_some()) * HAS_TO_REFERENCE;
        let mut parts = to.serialize_tuple(4)?;
        parts.serialize_element(&self.reference)?;
        parts.serialize_element(&flags)?;
        self.to_reference.iter().try_for_each(|it| parts.serialize_element(it))?;
        parts.serialize_element(&self.transaction)?;
        parts.end()
    }
}

impl<'de> Deserialize<'de> for Entry {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            Self::deserialize(from)
        } else {
            from.deserialize_tuple(4, Parts)
        }
    }
}

struct Parts;

impl<'de> de::Visitor<'de> for Parts {
    type Value = Entry;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an entry")
    }

    #[inline]
    fn visit_seq<A: de::SeqAccess<'de>>(self, mut parts: A) -> Result<Entry, A::Error> {
        let short = || de::Error::custom("the entry is cut short");
        let reference = parts.next_element()?.ok_or_else(short)?;
        let flags: u8 = parts.next_element()?.ok_or_else(short)?;
        let to_reference = match flags & !LINKED {
            0 => None,
            HAS_TO_REFERENCE => parts.next_element()?,
            _ => return Err(de::Error::custom("the entry has an unknown flag")),
        };
        let transaction = parts.next_element()?.ok_or_else(short)?;
        Ok(Entry { reference, to_reference, linked: flags & LINKED != 0, transaction })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{PartyId, Side, Timestamp};

    fn read(bytes: &[u8]) -> Option<(Entry, usize)> {
        let mut entry = Entry::new(Transaction::Freeze { account: AccountId(9) });
        let mut reader = Reader(bytes);
        entry.read(&mut reader).map(|()| (entry, bytes.len() - reader.0.len()))
    }

    /// Every value of every byte, at the end of the input and before more of it.
    #[test]
    fn an_entry_is_read_only_as_it_decodes() {
        let (from, to, asset) = (AccountId(300), AccountId(1 << 40), AssetId(0));
        let instruction = Instruction {
            member: PartyId(1),
            side: Side::Receive,
            account: from,
            counterparty: PartyId(128),
            asset,
            quantity: u64::MAX,
            cash: 1 << 55,
            trade: "T".repeat(52).parse().unwrap(),
            valid_until: Timestamp(1_800_000_000_000),
            hold: false,
        };
        let short = Instruction { trade: "~ ".parse().unwrap(), ..instruction };
        let transactions = [
            Transaction::Transfer { from, to, asset, quantity: 0 },
            Transaction::Trade { from, to, asset, quantity: 127, cash: 1 << 56 },
            Transaction::Instruct(instruction.into()),
            Transaction::Instruct(short.into()),
        ];
        for (transaction, length) in transactions.into_iter().zip([0, 35, 1, 20]) {
            let reference: Reference = "r".repeat(length).parse().unwrap();
            let to_reference = (length > 1).then(|| reference.into());
            let entry = Entry { reference, to_reference, linked: length == 1, transaction };
            let own = codec::encode(&entry);
            for following in [0, 70] {
                let mut bytes = [own.clone(), vec![b'x'; following]].concat();
                assert_eq!(read(&bytes), Some((entry.clone(), own.len())));
                for at in 0..own.len() {
                    assert_eq!(read(&bytes[..at]), None);
                    for byte in 0..=u8::MAX {
                        bytes[at] = byte;
                        if let Some(read) = read(&bytes) {
                            assert_eq!(Ok(read), codec::decode_start(&bytes));
                        }
                    }
                    bytes[at] = own[at];
                }
            }
        }
    }

    #[test]
    fn a_second_reference_costs_bytes_only_where_there_is_one() {
        let plain = Entry::new(Transaction::Freeze { account: AccountId(9) });
        let both = Entry {
            to_reference: Some(Box::new(7.into())),
            linked: true,
            ..plain.clone().with_reference(5.into())
        };
        let transaction = codec::encode(&plain.transaction);
        for (entry, before) in [(plain, &b"\0\0"[..]), (both, b"\x015\x03\x017")] {
            let bytes = [before, &transaction].concat();
            assert_eq!(codec::encode(&entry), bytes);
            assert_eq!(codec::decode(&bytes), Ok(entry.clone()));
            assert_eq!(serde_json::from_value::<Entry>(serde_json::json!(entry)).unwrap(), entry);
        }
        assert!(codec::decode::<Entry>(&[b"\0\x04", &transaction[..]].concat()).is_err());
    }
}
