//! *Guards*: the two entries by which a party makes sure that other entries run once.
//!
//! A [`Turn`] guards a whole envelope, and a [`Once`] guards one linked group. Neither covers the
//! envelope's nonce or expiry, so what they guard can be signed again at any time.

use std::borrow::Cow;

use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{
    Content, Digest, Entry, EnvelopeResult, Height, Malformed, Outcome, PartyId, Text, Timestamp,
    Transaction, json::Count,
};

/// What a party calls one of its series. It has room for a hash in hexadecimal and a number.
pub type SeriesName = Text<1, 80>;

/// The sender's own name for a linked group, as long as a reference.
pub type OnceId = Text<1, 35>;

/// Makes its envelope the next of a series. If it fails, nothing of the envelope runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Turn {
    pub party: PartyId,
    pub name: SeriesName,
    /// The head that the series must have, which is all zeros before its first turn.
    pub after: Digest,
    /// The ledger only carries it, and everybody can read it.
    #[serde(default)]
    pub note: Note,
}

/// Up to [`Turn::MAX_NOTE_BYTES`] bytes, which are hexadecimal in JSON.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Note(pub Vec<u8>);

/// Lets the linked group that it heads run only if the party has not used the id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Once {
    pub party: PartyId,
    pub id: OnceId,
    /// The last block time at which the group can run, and until which the id is remembered.
    pub until: Timestamp,
}

/// How far a series has got. One that has had no turn has zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Series {
    /// The hash of the entries of its last turn.
    pub head: Digest,
    #[serde(with = "Count")]
    pub turns: u64,
    /// Of its last turn.
    pub height: Height,
}

/// What became of the group that used an id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct UsedId {
    pub until: Timestamp,
    /// The hash of the group's entries.
    pub entries: Digest,
    /// That of the transaction which failed, or else the first that is not `settled`, if there is one.
    pub outcome: Outcome,
    pub height: Height,
    /// Of the `once` in its block.
    pub index: u32,
    /// The first id that the group created.
    pub created: Option<u64>,
}

impl Turn {
    /// The head of a series once an envelope with these entries, the turn among them, has run.
    pub fn head_after(entries: &[Entry]) -> Digest {
        Digest::of("turn", entries)
    }

    pub fn entry(self) -> Entry {
        Entry::new(Transaction::Turn(Box::new(self)))
    }

    pub(crate) fn check(&self) -> Result<(), Malformed> {
        (self.note.0.len() <= Self::MAX_NOTE_BYTES).then_some(()).ok_or(Malformed::Note)
    }
}

impl Once {
    /// What tells a repeat from another use of the id. The `once` is the first of the entries.
    pub fn digest_of(group: &[Entry]) -> Digest {
        Digest::of("once", group)
    }

    /// It is linked to the entry that follows.
    pub fn entry(self) -> Entry {
        Entry { linked: true, ..Entry::new(Transaction::Once(Box::new(self))) }
    }
}

impl Transaction {
    #[inline]
    pub fn turn(&self) -> Option<&Turn> {
        if let Self::Turn(turn) = self { Some(turn) } else { None }
    }

    #[inline]
    pub fn once(&self) -> Option<&Once> {
        if let Self::Once(once) = self { Some(once) } else { None }
    }

    pub fn is_guard(&self) -> bool {
        matches!(self, Self::Turn(_) | Self::Once(_))
    }
}

impl Content {
    pub fn turn(&self) -> Option<&Turn> {
        self.entries.first()?.transaction.turn()
    }
}

impl EnvelopeResult {
    /// For an envelope that begins with a turn: the height of the turn before, which is 0 if there was none.
    /// Nothing if this turn did not run.
    pub fn previous_turn(&self) -> Option<Height> {
        let has_run = self.outcomes.first() == Some(&Outcome::Settled);
        self.created.first().copied().filter(|_| has_run).map(Height)
    }
}

/// Whether the entry at this position stands where its kind may.
#[inline]
pub(crate) fn check_place(entries: &[Entry], position: usize) -> Result<(), Malformed> {
    let entry = &entries[position];
    match entry.transaction {
        Transaction::Turn(_) if position > 0 || entry.linked => Err(Malformed::MisplacedTurn),
        Transaction::Once(_) if !entry.linked || position > 0 && entries[position - 1].linked => {
            Err(Malformed::MisplacedOnce)
        }
        _ => Ok(()),
    }
}

impl Serialize for Note {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            to.serialize_str(&hex::encode(&self.0))
        } else {
            to.serialize_bytes(&self.0)
        }
    }
}

impl<'de> Deserialize<'de> for Note {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            let digits = String::deserialize(from)?;
            hex::decode(digits).map(Self).map_err(|_| de::Error::custom("a note is hexadecimal"))
        } else {
            bytes::Bytes::deserialize(from).map(|bytes| Self(bytes.into()))
        }
    }
}

impl JsonSchema for Note {
    fn schema_name() -> Cow<'static, str> {
        "Note".into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        json_schema!({
            "description": "Bytes in hexadecimal.",
            "type": "string",
            "pattern": "^([0-9a-fA-F]{2})*$",
            "maxLength": 2 * Turn::MAX_NOTE_BYTES,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{AccountId, Envelope, development};

    fn check(entries: &[&Entry]) -> Result<(), Malformed> {
        let entries = entries.iter().copied().cloned().collect();
        let key = development::party_key(PartyId(1));
        Envelope::sign(Digest::ZERO, Timestamp(1), 0, entries, &[&key]).map(drop)
    }

    fn turn(note_bytes: usize) -> Entry {
        let note = Note(vec![7; note_bytes]);
        Turn { party: PartyId(1), name: "iso".parse().unwrap(), after: Digest::ZERO, note }.entry()
    }

    #[test]
    fn a_turn_stands_first_and_alone_and_a_once_heads_a_group() {
        let plain = Entry::new(Transaction::Freeze { account: AccountId(1) });
        let once =
            Once { party: PartyId(1), id: "a".parse().unwrap(), until: Timestamp(1) }.entry();
        let linked = |entry: &Entry, linked| Entry { linked, ..entry.clone() };
        let turn = turn(3);
        assert_eq!(check(&[&turn]), Ok(()));
        assert_eq!(check(&[&turn, &once, &plain, &plain, &once, &plain]), Ok(()));
        assert_eq!(check(&[&plain, &turn]), Err(Malformed::MisplacedTurn));
        assert_eq!(check(&[&linked(&turn, true), &plain]), Err(Malformed::MisplacedTurn));
        assert_eq!(check(&[&linked(&once, false), &plain]), Err(Malformed::MisplacedOnce));
        assert_eq!(check(&[&linked(&plain, true), &once, &plain]), Err(Malformed::MisplacedOnce));
        assert_eq!(check(&[&once, &once, &plain]), Err(Malformed::MisplacedOnce));
    }

    #[test]
    fn a_note_is_bounded() {
        assert_eq!(check(&[&turn(Turn::MAX_NOTE_BYTES)]), Ok(()));
        assert_eq!(check(&[&turn(Turn::MAX_NOTE_BYTES + 1)]), Err(Malformed::Note));
    }
}
