//! The accounts at height 0: generated, or read from a file of opening balances.
//!
//! The file is CSV with the header `account,member,asset,amount` and a row for each holding. Accounts
//! start at 0 and rise without gaps. An empty account is a row with the amount 0.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use serde::Deserialize;
use tallyrun_executor::Engine;
use tallyrun_ledger::{MAX_IDS, Registry, RegistryError};
use tallyrun_protocol::{
    Account, AccountId, AssetId, Digest, Genesis, Holding, Opening, PartyId, Role, development,
};

use crate::accounts::{Accounts, accounts_in, segments_for};
use crate::instructions::Instructions;
use crate::memory::Arena;
use crate::segment::{self, Segment};

#[derive(Debug, thiserror::Error)]
pub enum OpeningError {
    #[error("the genesis is inconsistent: {0}")]
    Registry(#[from] RegistryError),
    #[error("this genesis needs its file of opening balances; name the file in the configuration")]
    NoFile,
    #[error("cannot read the opening balances in {}: {reason}", path.display())]
    Unreadable { path: PathBuf, reason: String },
    #[error("{} is not the file of opening balances that the genesis names; get that file", .0.display())]
    WrongFile(PathBuf),
    #[error("opening account {0} {1}; correct the opening balances")]
    Account(AccountId, &'static str),
    #[error("the opening balances of asset {0} add up to more than 2^64 - 1")]
    Supply(AssetId),
    #[error("a ledger has at most {MAX_IDS} accounts")]
    TooMany,
}

pub(crate) fn accounts(
    genesis: &Genesis,
    balances: Option<&Path>,
) -> Result<Accounts, OpeningError> {
    let mut registry = Registry::new(genesis)?;
    let arena = Arena::default();
    let builder = Builder { registry: &registry, arena: &arena };
    let parts = match genesis.opening {
        Opening::Development { accounts } => builder.generate(accounts)?,
        Opening::File { digest } => builder.read(balances.ok_or(OpeningError::NoFile)?, digest)?,
    };
    for asset in (0..genesis.assets.len() as u64).map(AssetId) {
        let supply: u128 = parts.iter().map(|part| part.supplies[asset.0 as usize]).sum();
        registry.set_supply(asset, supply.try_into().map_err(|_| OpeningError::Supply(asset))?);
    }
    for part in &parts {
        for (member, &(accounts, holdings)) in (0..).map(PartyId).zip(&part.used) {
            registry.count_opening(member, accounts, holdings);
        }
    }
    let count = parts.iter().map(|part| part.len as u64).sum();
    let segments = parts.into_iter().map(|part| part.segment).collect();
    Ok(Accounts::new(count, segments, Instructions::from_pages(Vec::new()), registry, arena))
}

struct Part {
    segment: Segment,
    len: usize,
    supplies: Vec<u128>,
    /// Each party's accounts and holdings.
    used: Vec<(u64, u64)>,
}

#[derive(Deserialize)]
struct Row {
    account: AccountId,
    member: PartyId,
    asset: AssetId,
    amount: u64,
}

struct Builder<'a> {
    registry: &'a Registry,
    arena: &'a Arena,
}

impl Builder<'_> {
    fn generate(&self, count: u64) -> Result<Vec<Part>, OpeningError> {
        if count > MAX_IDS {
            return Err(OpeningError::TooMany);
        }
        let (segments, builders) = (segments_for(count), crate::builders(count));
        let parts = builders.team(segments).map(0..segments, |index| {
            let ids = (index * segment::ACCOUNTS..).take(accounts_in(index, count));
            self.part(index, ids.map(|id| development::opening_account(AccountId(id as u64))))
        });
        parts.into_iter().collect()
    }

    fn read(&self, path: &Path, digest: Digest) -> Result<Vec<Part>, OpeningError> {
        let unreadable = |reason: String| OpeningError::Unreadable { path: path.into(), reason };
        let file = File::open(path).map_err(|error| unreadable(error.to_string()))?;
        let mut reader = csv::Reader::from_reader(Hashing(file, blake3::Hasher::new()));
        let (mut parts, mut pending) = (Vec::new(), Vec::<Account>::new());
        for row in reader.deserialize() {
            let Row { account: id, member, asset, amount } =
                row.map_err(|error| unreadable(error.to_string()))?;
            let count = (parts.len() * segment::ACCOUNTS + pending.len()) as u64;
            if id.0 >= MAX_IDS {
                return Err(OpeningError::TooMany);
            }
            if id.0 == count {
                if pending.len() == segment::ACCOUNTS {
                    parts.push(self.part(parts.len(), pending.drain(..))?);
                }
                pending.push(Account {
                    member,
                    frozen: false,
                    holdings: Vec::new(),
                    held: Vec::new(),
                });
            }
            let account =
                (pending.last_mut().filter(|_| id.0 == count || id.0 + 1 == count)).ok_or(
                    OpeningError::Account(id, "is out of order: accounts rise from 0 without gaps"),
                )?;
            if account.member != member {
                return Err(OpeningError::Account(id, "has two members"));
            }
            if account.holdings.iter().any(|held| held.asset == asset) {
                return Err(OpeningError::Account(id, "has two rows for one asset"));
            }
            account.holdings.push(Holding { asset, amount });
        }
        if !pending.is_empty() {
            parts.push(self.part(parts.len(), pending.into_iter())?);
        }
        if reader.into_inner().1.finalize() != digest.0 {
            return Err(OpeningError::WrongFile(path.into()));
        }
        Ok(parts)
    }

    fn part(
        &self,
        index: usize,
        accounts: impl Iterator<Item = Account>,
    ) -> Result<Part, OpeningError> {
        let mut part = Part {
            segment: Segment::new(self.arena),
            len: 0,
            supplies: vec![0; self.registry.assets().len()],
            used: vec![(0, 0); self.registry.party_count()],
        };
        for account in accounts {
            let id = AccountId((index * segment::ACCOUNTS + part.len) as u64);
            if !self.registry.has_role(account.member, Role::Member) {
                return Err(OpeningError::Account(id, "belongs to a party that is not a member"));
            }
            let (accounts, holdings) = &mut part.used[account.member.0 as usize];
            *accounts += 1;
            for held in &account.holdings {
                *holdings += u64::from(held.asset != AssetId::CASH && held.amount > 0);
                if !self.registry.has_asset(held.asset) {
                    return Err(OpeningError::Account(id, "holds an asset that does not exist"));
                }
                part.supplies[held.asset.0 as usize] += u128::from(held.amount);
            }
            part.segment.insert(part.len as u16, &account);
            part.len += 1;
        }
        part.segment.hash_all(part.len);
        Ok(part)
    }
}

/// Hashes a file as it is read, so that what is checked is what was used.
struct Hashing(File, blake3::Hasher);

impl Read for Hashing {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let len = self.0.read(buffer)?;
        self.1.update(&buffer[..len]);
        Ok(len)
    }
}
