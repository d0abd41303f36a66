//! An account as a reader sees it, and the proof of it.

use serde::{Deserialize, Serialize};

use crate::{AccountId, AssetId, CheckpointProof, Digest, Height, PartyId, ProofError, merkle};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    pub asset: AssetId,
    pub amount: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    pub member: PartyId,
    pub frozen: bool,
    /// By rising asset, without empty ones.
    pub holdings: Vec<Holding>,
}

impl Account {
    pub fn balance(&self, asset: AssetId) -> u64 {
        self.holdings.iter().find(|holding| holding.asset == asset).map_or(0, |held| held.amount)
    }
}

/// Ties an account, or the absence of one, to a state root.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountProof {
    pub id: AccountId,
    pub account: Option<Account>,
    pub path: merkle::Path,
}

impl AccountProof {
    /// The root of a state in which this is true, unless the proof contradicts itself.
    pub fn state_root(&self) -> Option<Digest> {
        self.path.root(Digest::of("account", &(self.id, &self.account)))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertifiedAccount {
    pub state: AccountProof,
    pub proof: CheckpointProof,
}

impl CertifiedAccount {
    pub fn height(&self) -> Height {
        self.proof.checkpoint().height
    }

    /// Ties the account to the proof's certificate, which the caller must verify.
    pub fn verify_inclusion(&self) -> Result<(), ProofError> {
        let root = self.proof.verify_links()?.state_root;
        (self.state.state_root() == Some(root)).then_some(()).ok_or(ProofError::WrongRoot)
    }
}
