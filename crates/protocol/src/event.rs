//! What a member is told about its obligations and its dated instructions.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, AssetId, DatedEnd, DatedInstruction, Digest, Obligation, PartyId, Reference, codec,
    json::SignedDecimal,
};

/// It begins with what it moved, and the rest has a length. So a reader that does not know a later kind
/// can step over it, and still has the right balances.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Event {
    /// Of the transaction that brought it about. Absent if the block did so by itself.
    pub index: Option<u32>,
    /// Those of the member's own accounts. Only their sums over one `index` were checked.
    pub postings: Vec<Posting>,
    /// That of the member's own instruction. It is empty for a net.
    pub reference: Reference,
    #[serde(with = "codec::sized")]
    #[schemars(with = "What")]
    pub what: What,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum What {
    /// With the obligation as it stands afterwards.
    Obligation { change: Change, obligation: Obligation },
    /// A dated instruction has ended.
    Instruction { end: DatedEnd, instruction: DatedInstruction },
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema, strum::IntoStaticStr,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Change {
    Due,
    /// All or part of it has moved.
    Settled,
    /// A side's mark or flag has changed, and it stays.
    Marked,
    /// It has ended with both sides' marks.
    Waived,
    /// It has ended 90 days after it fell due.
    Lapsed,
}

/// What one account gained of one asset.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Posting {
    pub account: AccountId,
    pub other_account: Option<AccountId>,
    pub asset: AssetId,
    #[serde(with = "SignedDecimal")]
    pub amount: i128,
}

impl Change {
    pub fn name(self) -> &'static str {
        self.into()
    }

    /// Whether this is the last of an obligation that stands like this afterwards.
    pub fn ends(self, obligation: &Obligation) -> bool {
        match self {
            Self::Due | Self::Marked => false,
            Self::Settled => obligation.remaining().size() == 0,
            Self::Waived | Self::Lapsed => true,
        }
    }
}

impl Event {
    pub fn obligation(&self) -> Option<(Change, &Obligation)> {
        match &self.what {
            What::Obligation { change, obligation } => Some((*change, obligation)),
            What::Instruction { .. } => None,
        }
    }

    pub fn instruction(&self) -> Option<(DatedEnd, &DatedInstruction)> {
        match &self.what {
            What::Instruction { end, instruction } => Some((*end, instruction)),
            What::Obligation { .. } => None,
        }
    }

    /// If it ends something, the id by which this member can ask for it.
    pub fn id_of_end(&self, member: PartyId) -> Option<Digest> {
        match &self.what {
            What::Instruction { instruction, .. } => Some(instruction.id()),
            What::Obligation { change, obligation } => {
                change.ends(obligation).then(|| Obligation::id_of_end(obligation.id, member))
            }
        }
    }
}
