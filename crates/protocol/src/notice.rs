//! How a member learns, with proof, that an instruction has ended.
//!
//! A pending instruction is ended by somebody else's envelope, or by none. So a block that ends
//! instructions also gives each of their members a *notice*, which is a leaf of its results tree like
//! an envelope's result. A member's notices are numbered, so it can tell that it has missed none.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Certified, Checkpoint, CheckpointProof, Digest, Height, Instruction, PartyId,
    Reference, json::Count, merkle,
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

/// Some of one member's instructions that ended in one block, in the order in which they did.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Notice {
    pub member: PartyId,
    /// How many notices the member had before this one.
    #[serde(with = "Count")]
    pub number: u64,
    pub endings: Vec<Ending>,
}

impl Notice {
    pub fn leaf(&self) -> Digest {
        Digest::of("notice", self)
    }

    /// What validators file a notice under.
    pub fn id(member: PartyId, number: u64) -> Digest {
        Digest::of("notice-number", &(member, number))
    }

    /// All that it can be found by: its own id, and its instructions'.
    pub fn ids(&self) -> impl Iterator<Item = Digest> {
        let instructions = self.endings.iter().map(|ending| ending.instruction.id());
        instructions.chain([Self::id(self.member, self.number)])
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
