//! What a folder writes into the notes of its turns, so that its journal can be rebuilt from the ledger.
//!
//! Notes are public, so they have neither the names of files nor reasons in words. They are in canonical bytes, and
//! stay on the ledger for good: a variant may be appended, and nothing else may change.

use serde::{Deserialize, Serialize};
use tallyrun_protocol::{
    DatedInstruction, Digest, Entry, Height, Outcome, PartyId, Reference, Timestamp,
};

use crate::incoming::Subject;

/// Each turn repeats it, so that the last alone is enough to begin afresh.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heading {
    /// The latest trade date so far.
    pub latest: Timestamp,
    /// Trades up to this trade date may have been decided on by a journal that is gone.
    pub fence: Option<Timestamp>,
}

/// A run of `submit`, by how many messages had been decided on before it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Run(pub usize);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Note {
    /// The message became the one entry that goes with this note.
    Sent(Facts),
    /// It says the same as the earlier message at this place, which was sent.
    Repeats(Facts, usize),
    /// With the standard's code for the reason.
    Refused(Facts, String),
    /// An earlier release meant to send it, and no envelope with it has run.
    Dropped(Facts),
    Foreign(Foreign),
    /// What follows was decided before the folder joined at this time. It counts once all of it is there.
    Joining(Timestamp),
    /// Then the message was sent as this entry, in a plain envelope.
    Carried(Facts, Box<Entry>, Receipt),
    Joined,
}

/// What later decisions need to know of a message.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Facts {
    pub run: Run,
    /// More decisions of its run were to follow in the same step.
    pub has_more: bool,
    /// The hash of its file's name and bytes.
    pub identity: Digest,
    /// The hash of the bytes alone.
    pub content: Digest,
    pub subject: Option<Subject>,
    /// The `TxId`s that it corrects.
    pub links: Vec<Reference>,
    /// It was refused, and may correct others than those.
    pub has_unclear_link: bool,
    /// Its refusal is not advised.
    pub is_silent: bool,
    /// Its own amount, if it was sent with the counterparty's.
    pub own_cash: Option<u64>,
    /// The terms of an instruction that was understood, but refused.
    pub refused_terms: Option<Box<DatedInstruction>>,
}

/// A side that the ledger had accepted, but not from this folder's journal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Foreign {
    pub member: PartyId,
    pub reference: Reference,
    pub trade_date: Timestamp,
    /// The one that it has become, or would.
    pub obligation: Digest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub outcome: Outcome,
    pub height: Height,
    pub index: u32,
    pub envelope: Digest,
}

#[cfg(test)]
mod tests {
    use tallyrun_protocol::codec;

    use super::*;

    #[test]
    fn the_bytes_of_notes_stay_as_they_are() {
        let facts = Facts {
            run: Run(300),
            identity: Digest([1; 32]),
            content: Digest([2; 32]),
            subject: Some(Subject::Modification("A".parse().unwrap())),
            links: vec!["B".parse().unwrap()],
            is_silent: true,
            own_cash: Some(5),
            ..Facts::default()
        };
        let bytes = [
            &[2, 172, 2, 0][..],
            &[1; 32],
            &[2; 32],
            b"\x01\x02\x01A\x01\x01B\0\x01\x01\x05\0\x04OTHR",
        ];
        assert_eq!(codec::encode(&Note::Refused(facts, "OTHR".into())), bytes.concat());
        assert_eq!(codec::encode(&[Note::Joining(Timestamp(9)), Note::Joined]), [5, 9, 7]);
        let heading = Heading { latest: Timestamp(3), fence: Some(Timestamp(2)) };
        assert_eq!(codec::encode(&heading), [3, 1, 2]);
    }
}
