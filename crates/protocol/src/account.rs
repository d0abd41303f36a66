//! An account as a reader sees it, and the proof of it.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, AssetId, Certified, Checkpoint, CheckpointProof, Digest, Height, PartyId,
    json::Decimal,
    merkle,
    record::{self, Record},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Holding {
    pub asset: AssetId,
    #[serde(with = "Decimal")]
    pub amount: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Account {
    pub member: PartyId,
    pub frozen: bool,
    /// All that it owns, by rising asset and without empty ones.
    pub holdings: Vec<Holding>,
    /// The part of that which is held for pending instructions, in the same form.
    pub held: Vec<Holding>,
}

impl Account {
    /// With what is held.
    pub fn balance(&self, asset: AssetId) -> u64 {
        amount_of(asset, &self.holdings)
    }

    pub fn on_hold(&self, asset: AssetId) -> u64 {
        amount_of(asset, &self.held)
    }

    /// What it can spend.
    pub fn available(&self, asset: AssetId) -> u64 {
        self.balance(asset).saturating_sub(self.on_hold(asset))
    }
}

fn amount_of(asset: AssetId, holdings: &[Holding]) -> u64 {
    holdings.binary_search_by_key(&asset, |it| it.asset).map_or(0, |at| holdings[at].amount)
}

/// What a state root is the hash of: everything that execution depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct StateSummary {
    /// Ids are dense, so this also says which accounts do not exist.
    pub accounts: u64,
    pub accounts_root: Digest,
    /// Parties, mandates and assets.
    pub registry: Digest,
    /// The instructions that are pending or remembered.
    pub instructions: Digest,
    /// The envelopes that must not commit again.
    pub seen: Digest,
}

impl StateSummary {
    pub fn root(&self) -> Digest {
        Digest::of("state", self)
    }
}

/// Ties an account, or the absence of one, to a state root.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct AccountProof {
    pub id: AccountId,
    pub account: Option<Account>,
    /// The other records in the account's leaf. None if there is no such account.
    pub neighbours: Vec<Record>,
    /// From that leaf to the accounts' root. Unused if there is no such account.
    pub path: merkle::Path,
    pub summary: StateSummary,
}

impl AccountProof {
    /// The root of a state in which this is true, unless the proof contradicts itself.
    pub fn state_root(&self) -> Option<Digest> {
        let consistent = match &self.account {
            Some(account) => self.accounts_root(account)? == self.summary.accounts_root,
            None => self.id.0 >= self.summary.accounts,
        };
        consistent.then(|| self.summary.root())
    }

    fn accounts_root(&self, account: &Account) -> Option<Digest> {
        let per_leaf = record::PER_LEAF as u64;
        if self.id.0 >= self.summary.accounts
            || self.path.index != self.id.0 / per_leaf
            || self.neighbours.len() != record::PER_LEAF - 1
        {
            return None;
        }
        let mut records: Vec<_> = self.neighbours.iter().map(|record| record.0).collect();
        records.insert((self.id.0 % per_leaf) as usize, Record::of(account)?.0);
        self.path.root(record::hash(records.as_flattened()))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct CertifiedAccount {
    pub state: AccountProof,
    pub proof: CheckpointProof,
}

impl CertifiedAccount {
    pub fn height(&self) -> Height {
        self.proof.checkpoint().height
    }
}

impl Certified for CertifiedAccount {
    fn proof(&self) -> &CheckpointProof {
        &self.proof
    }

    fn proof_mut(&mut self) -> &mut CheckpointProof {
        &mut self.proof
    }

    fn is_in(&self, checkpoint: &Checkpoint) -> bool {
        self.state.state_root() == Some(checkpoint.state_root)
    }
}
