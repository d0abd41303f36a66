//! An account as a reader sees it, and the proof of it.

use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{
    AccountId, AssetId, Certified, Checkpoint, CheckpointProof, Digest, Height, PartyId,
    json::Decimal,
    merkle,
    record::{self, Record},
};

impl AccountId {
    /// No ledger has this account. Reading it proves a recent height and shows nobody's balances.
    pub const NONE: Self = Self(1 << 32);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Holding {
    pub asset: AssetId,
    #[serde(with = "Decimal")]
    pub amount: u64,
}

/// Sets or clears an account's [`needs_consent`](Account::needs_consent).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ConsentRule {
    pub account: AccountId,
    pub on: bool,
}

// The derived functions give the JSON form. The canonical one is below.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(remote = "Self")]
#[schemars(rename = "Account")]
pub struct Account {
    pub member: PartyId,
    pub frozen: bool,
    /// Whether a transfer, a sweep or an issue into it, of any asset but 0, needs its member's signature too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub needs_consent: bool,
    /// All that it owns, by rising asset and without empty ones.
    pub holdings: Vec<Holding>,
    /// The part of that which is held for pending instructions and pledges, in the same form.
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

impl Serialize for Account {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            return Self::serialize(self, to);
        }
        let flags = record::flags(self.frozen, self.needs_consent);
        (self.member, flags, &self.holdings, &self.held).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Account {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            return Self::deserialize(from);
        }
        let (member, flags, holdings, held): (_, u8, _, _) = Deserialize::deserialize(from)?;
        if flags > record::FROZEN | record::NEEDS_CONSENT {
            return Err(de::Error::custom("the account has an unknown flag"));
        }
        let frozen = flags & record::FROZEN != 0;
        let needs_consent = flags & record::NEEDS_CONSENT != 0;
        Ok(Self { member, frozen, needs_consent, holdings, held })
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
