//! Accounts as they stood at the close of a past day, and the proof of them.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{
    Account, AccountId, Asset, AssetId, Certified, Checkpoint, CheckpointProof, Digest, Listing,
    Note, PartyId, RegistryOutline, StateSummary, Timestamp,
    merkle::{self, ARITY},
    record::{self, PER_LEAF, Record},
};

/// Which accounts a statement is of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Holder {
    Account(AccountId),
    Member(PartyId),
}

/// Some accounts, with all else that it takes to work out the accounts' root.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct AccountSet {
    /// By rising id.
    pub accounts: Vec<(AccountId, Account)>,
    /// The other records in their leaves, in order.
    pub neighbours: Vec<Record>,
    /// For each level from the leaves up, the other children of the nodes above them, in order.
    pub siblings: Vec<Vec<Digest>>,
}

impl AccountSet {
    /// The root of a tree that has these accounts, unless the set is empty or contradicts itself.
    pub fn root(&self) -> Option<Digest> {
        let records = self.accounts.iter().map(|(id, account)| Some((id.0, Record::of(account)?)));
        let records = records.collect::<Option<Vec<_>>>()?;
        let hash_leaf = |leaf: [Record; PER_LEAF]| record::hash(leaf.map(|it| it.0).as_flattened());
        let mut level = parents(&records, &self.neighbours, hash_leaf)?;
        for siblings in &self.siblings {
            level = parents(&level, siblings, |children: [_; ARITY]| merkle::node(&children))?;
        }
        match level[..] {
            [(0, root)] => Some(root),
            _ => None,
        }
    }
}

/// The nodes above those that are `known`, whose places must rise. The `others` fill the gaps exactly.
fn parents<T: Copy, const WIDTH: usize>(
    known: &[(u64, T)],
    others: &[T],
    hash: impl Fn([T; WIDTH]) -> Digest,
) -> Option<Vec<(u64, Digest)>> {
    known.is_sorted_by(|left, right| left.0 < right.0).then_some(())?;
    let (width, mut others) = (WIDTH as u64, others.iter());
    let mut parents = Vec::new();
    for family in known.chunk_by(|left, right| left.0 / width == right.0 / width) {
        let mut children = [family[0].1; WIDTH];
        for (nth, child) in (0..).zip(&mut children) {
            let given = family.iter().find(|(place, _)| place % width == nth);
            *child = *given.map(|(_, child)| child).or_else(|| others.next())?;
        }
        parents.push((family[0].0 / width, hash(children)));
    }
    others.next().is_none().then_some(parents)
}

/// [`Listing::PAGE_LEN`] assets, or their digest if none of them is needed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum AssetPage {
    Shown(Vec<Listing>),
    Hidden(Digest),
}

impl AssetPage {
    pub fn digest(&self) -> Digest {
        match self {
            Self::Shown(listings) => Listing::digest_of_page(listings),
            Self::Hidden(digest) => *digest,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct CertifiedPositions {
    pub of: Holder,
    /// By rising id. For a member, only the count in `parties` shows whether any are missing.
    pub sets: Vec<AccountSet>,
    pub assets: Vec<AssetPage>,
    /// The bytes that the registry's `content` is the hash of. They have each member's name and its
    /// number of accounts.
    pub parties: Option<Note>,
    pub registry: RegistryOutline,
    pub summary: StateSummary,
    /// That of the day's last block.
    pub checkpoint: Checkpoint,
    /// The proof of the block after it, whose time shows that nothing came between.
    pub proof: CheckpointProof,
}

impl CertifiedPositions {
    pub fn accounts(&self) -> impl Iterator<Item = &(AccountId, Account)> {
        self.sets.iter().flat_map(|set| &set.accounts)
    }

    /// The block times for which the ledger stood so.
    pub fn period(&self) -> std::ops::Range<Timestamp> {
        self.checkpoint.time..self.proof.checkpoint().time
    }

    pub fn asset(&self, id: AssetId) -> Option<&Asset> {
        let id = usize::try_from(id.0).ok()?;
        let AssetPage::Shown(page) = self.assets.get(id / Listing::PAGE_LEN)? else { return None };
        page.get(id % Listing::PAGE_LEN).map(|listing| &listing.asset)
    }

    /// Hides the pages of assets of which no account holds any.
    pub fn hide_other_assets(&mut self) {
        let mut is_needed = vec![false; self.assets.len()];
        for holding in self.accounts().flat_map(|(_, account)| &account.holdings) {
            if let Some(page) = is_needed.get_mut(holding.asset.0 as usize / Listing::PAGE_LEN) {
                *page = true;
            }
        }
        for (page, _) in self.assets.iter_mut().zip(is_needed).filter(|(_, is_needed)| !is_needed) {
            *page = AssetPage::Hidden(page.digest());
        }
    }

    fn is_of_its_holder(&self) -> bool {
        let ids = || self.accounts().map(|(id, _)| *id);
        let is_its = match self.of {
            Holder::Account(id) => ids().eq((id.0 < self.summary.accounts).then_some(id)),
            Holder::Member(member) => self.accounts().all(|(_, account)| account.member == member),
        };
        // The tree has zeros beyond the last account, which would pass for an empty one of party 0.
        is_its
            && ids().is_sorted_by(|left, right| left < right)
            && ids().all(|id| id.0 < self.summary.accounts)
    }
}

impl Certified for CertifiedPositions {
    fn proof(&self) -> &CheckpointProof {
        &self.proof
    }

    fn proof_mut(&mut self) -> &mut CheckpointProof {
        &mut self.proof
    }

    fn is_in(&self, next: &Checkpoint) -> bool {
        let Self { registry, summary, checkpoint, .. } = self;
        let is_content = |bytes: &Note| RegistryOutline::content_of(&bytes.0) == registry.content;
        next.previous == checkpoint.id()
            && summary.root() == checkpoint.state_root
            && registry.digest() == summary.registry
            && Listing::digest_of_all(self.assets.iter().map(AssetPage::digest)) == registry.assets
            && self.parties.as_ref().is_none_or(is_content)
            && self.is_of_its_holder()
            && self.sets.iter().all(|set| set.root() == Some(summary.accounts_root))
    }
}

/// One answer of `/v1/positions`. Only the first shows the assets and the parties.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct PositionsPage {
    pub positions: CertifiedPositions,
    /// Where the next page begins, unless this is the last.
    pub next: Option<AccountId>,
}
