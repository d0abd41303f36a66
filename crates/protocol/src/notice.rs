//! How a member learns, with proof, that an instruction has ended or an obligation has changed.
//!
//! A pending instruction is ended by somebody else's envelope, or by none. So a block that ends
//! instructions also gives each of their members a *notice*, which is a leaf of its results tree like
//! an envelope's result. A member's notices are numbered, so it can tell that it has missed none.

use std::fmt;

use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser::SerializeTuple};

use crate::{
    AccountId, Certified, Checkpoint, CheckpointProof, DatedEnd, DatedInstruction, Digest, Event,
    Height, Instruction, PartyId, Reference, json::Count, merkle,
};

/// Every instruction whose outcome was `pending` or `settled` has exactly one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Ending {
    pub instruction: Instruction,
    /// That of the entry in which the instruction came.
    pub reference: Reference,
    pub end: End,
}

/// An `index` is that of the transaction, in the notice's block, that ended the instruction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum End {
    Settled { index: u32, other_account: AccountId },
    Cancelled { index: u32 },
    Expired,
}

impl End {
    pub fn name(self) -> &'static str {
        match self {
            Self::Settled { .. } => "settled",
            Self::Cancelled { .. } => "cancelled",
            Self::Expired => "expired",
        }
    }
}

/// Some of one member's endings in one block, or else some of its events, in the order in which they
/// came about.
// The derived functions give the JSON form. The canonical one is below.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(remote = "Self")]
#[schemars(rename = "Notice")]
pub struct Notice {
    pub member: PartyId,
    /// How many notices the member had before this one.
    #[serde(with = "Count")]
    pub number: u64,
    pub endings: Vec<Ending>,
    /// Only if there are no endings.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub events: Vec<Event>,
}

impl Notice {
    pub fn leaf(&self) -> Digest {
        Digest::of_long("notice", self, self.most_bytes())
    }

    /// Room enough for its endings or its events.
    pub fn most_bytes(&self) -> usize {
        self.endings.len() * Self::MAX_BYTES_PER_ENDING as usize
            + self.events.len() * Self::MAX_BYTES_PER_EVENT as usize
    }

    /// What validators file a notice under.
    pub fn id(member: PartyId, number: u64) -> Digest {
        Digest::of("notice-number", &(member, number))
    }

    /// All that it can be found by: its own id, and those of its ends.
    pub fn ids(&self) -> impl Iterator<Item = Digest> {
        self.ids_of_ends().chain([Self::id(self.member, self.number)])
    }

    /// One for each instruction and each obligation of which it tells the end.
    pub fn ids_of_ends(&self) -> impl Iterator<Item = Digest> {
        let instructions = Instruction::ids(self.endings.iter().map(|ending| &ending.instruction));
        instructions
            .into_iter()
            .chain(self.events.iter().filter_map(|event| event.id_of_end(self.member)))
    }

    /// How many endings or events it has.
    pub fn items(&self) -> usize {
        self.endings.len() + self.events.len()
    }
}

impl Serialize for Notice {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            return Self::serialize(self, to);
        }
        let mut parts = to.serialize_tuple(2)?;
        parts.serialize_element(&(self.member, self.number, &self.endings))?;
        // No true notice has both. One that came as JSON may, and its hash must then cover both.
        if self.endings.is_empty() || !self.events.is_empty() {
            parts.serialize_element(&self.events)?;
        }
        parts.end()
    }
}

impl<'de> Deserialize<'de> for Notice {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            Self::deserialize(from)
        } else {
            from.deserialize_tuple(2, Parts)
        }
    }
}

struct Parts;

impl<'de> de::Visitor<'de> for Parts {
    type Value = Notice;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a notice")
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut parts: A) -> Result<Notice, A::Error> {
        let short = || de::Error::custom("the notice is cut short");
        let (member, number, endings): (_, _, Vec<_>) = parts.next_element()?.ok_or_else(short)?;
        let events =
            if endings.is_empty() { parts.next_element()?.ok_or_else(short)? } else { Vec::new() };
        Ok(Notice { member, number, endings, events })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct CertifiedNotice {
    pub notice: Notice,
    pub path: merkle::Path,
    pub proof: CheckpointProof,
}

impl CertifiedNotice {
    pub fn height(&self) -> Height {
        self.proof.checkpoint().height
    }

    /// How the instruction ended, if this is the notice that says so.
    pub fn end_of(&self, instruction: &Instruction) -> Option<End> {
        self.notice.endings.iter().find(|it| it.instruction == *instruction).map(|it| it.end)
    }

    /// The same for a dated one.
    pub fn end_of_dated(&self, instruction: &DatedInstruction) -> Option<DatedEnd> {
        let mut ends = self.notice.events.iter().filter_map(Event::instruction);
        ends.find(|&(_, ended)| ended == instruction).map(|(end, _)| end)
    }

    /// The last that it says of the obligation with this id.
    pub fn event_of(&self, obligation: Digest) -> Option<&Event> {
        let is_about =
            |event: &&Event| event.obligation().is_some_and(|(_, told)| told.id == obligation);
        self.notice.events.iter().rfind(is_about)
    }
}

impl Certified for CertifiedNotice {
    fn proof(&self) -> &CheckpointProof {
        &self.proof
    }

    fn proof_mut(&mut self) -> &mut CheckpointProof {
        &mut self.proof
    }

    fn is_in(&self, checkpoint: &Checkpoint) -> bool {
        self.path.root(self.notice.leaf()) == Some(checkpoint.results_root)
    }
}
