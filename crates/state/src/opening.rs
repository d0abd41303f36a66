//! The accounts at height 0: generated, or read from a file of opening balances.
//!
//! The file is CSV with the header `account,member,asset,amount` and a row for each holding. Accounts
//! start at 0 and rise without gaps. An empty account is a row with the amount 0.

mod rows;

use std::path::{Path, PathBuf};

use tallyrun_executor::Engine;
use tallyrun_ledger::{MAX_IDS, Registry, RegistryError, Standing};
use tallyrun_protocol::{
    Account, AccountId, AssetId, Digest, Genesis, Holding, Opening, PartyId, Role, development,
    record,
};

use self::rows::{Row, Rows};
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
            let mut rows = Vec::with_capacity(2 * segment::ACCOUNTS);
            for account in ids.map(|id| AccountId(id as u64)) {
                let Account { member, holdings, .. } = development::opening_account(account);
                let row = |Holding { asset, amount }| Row { account, member, asset, amount };
                rows.extend(holdings.into_iter().map(row));
            }
            self.part(index, &rows)
        });
        parts.into_iter().collect()
    }

    fn read(&self, path: &Path, digest: Digest) -> Result<Vec<Part>, OpeningError> {
        let unreadable = |reason: String| OpeningError::Unreadable { path: path.into(), reason };
        let mut file = Rows::open(path).map_err(|error| unreadable(error.to_string()))?;
        let builders = crate::builders(path.metadata().map_or(0, |file| file.len()));
        let team = builders.team(usize::MAX);
        let (mut parts, mut rows, mut goes_on) = (Vec::new(), Vec::new(), true);
        while goes_on {
            goes_on = file.read(&mut rows, team).map_err(|error| unreadable(error.to_string()))?;
            let segment_of = |row: &Row| row.account.0 / segment::ACCOUNTS as u64;
            let mut segments =
                Vec::from_iter(rows.chunk_by(|row, next| segment_of(row) == segment_of(next)));
            // The last may have more rows to come.
            let unfinished = segments.pop_if(|_| goes_on).map_or(0, <[Row]>::len);
            for part in
                team.map((parts.len()..).zip(segments), |(index, rows)| self.part(index, rows))
            {
                let part = part?;
                if parts.last().is_some_and(|last: &Part| last.len < segment::ACCOUNTS) {
                    return Err(out_of_order(AccountId((parts.len() * segment::ACCOUNTS) as u64)));
                }
                parts.push(part);
            }
            rows.drain(..rows.len() - unfinished);
        }
        if file.digest() != digest {
            return Err(OpeningError::WrongFile(path.into()));
        }
        Ok(parts)
    }

    /// From all the rows of a segment.
    fn part(&self, index: usize, rows: &[Row]) -> Result<Part, OpeningError> {
        // Before any memory is taken, since a file in no order would seem to have a segment in each row.
        let check_id = |id: AccountId, offset: usize| match id.0 {
            MAX_IDS.. => Err(OpeningError::TooMany),
            number if number == (index * segment::ACCOUNTS + offset) as u64 => Ok(()),
            _ => Err(out_of_order(id)),
        };
        check_id(rows[0].account, 0)?;
        let mut part = Part {
            segment: Segment::new(self.arena),
            len: 0,
            supplies: vec![0; self.registry.assets().len()],
            used: vec![(0, 0); self.registry.party_count()],
        };
        let mut slots = Vec::new();
        for rows in rows.chunk_by(|row, next| row.account == next.account) {
            let Row { account: id, member, .. } = rows[0];
            check_id(id, part.len)?;
            self.sort(rows, &mut slots).map_err(|fault| OpeningError::Account(id, fault))?;
            let mut cash = 0;
            for row in rows {
                part.supplies[row.asset.0 as usize] += u128::from(row.amount);
                cash += if row.asset == AssetId::CASH { row.amount } else { 0 };
            }
            slots.retain(|slot| {
                record::asset_in(slot) != segment::CASH && record::amount_in(slot) > 0
            });
            let (accounts, holdings) = &mut part.used[member.0 as usize];
            *accounts += 1;
            *holdings += slots.len() as u64;
            part.segment.fill(part.len as u16, Standing::new(member), cash, &slots);
            part.len += 1;
        }
        part.segment.hash_all(part.len);
        Ok(part)
    }

    /// Puts one account's rows into `slots`, by rising asset, or says what is wrong with them.
    fn sort(&self, rows: &[Row], slots: &mut Vec<record::Slot>) -> Result<(), &'static str> {
        if rows.iter().any(|row| row.member != rows[0].member) {
            return Err("has two members");
        }
        if !self.registry.has_role(rows[0].member, Role::Member) {
            return Err("belongs to a party that is not a member");
        }
        if !rows.iter().all(|row| self.registry.has_asset(row.asset)) {
            return Err("holds an asset that does not exist");
        }
        slots.clear();
        slots.extend(rows.iter().map(|row| record::slot(row.asset.0 as u32, row.amount)));
        slots.sort_unstable_by_key(record::asset_in);
        if !slots.is_sorted_by(|slot, next| record::asset_in(slot) < record::asset_in(next)) {
            return Err("has two rows for one asset");
        }
        Ok(())
    }
}

fn out_of_order(id: AccountId) -> OpeningError {
    OpeningError::Account(id, "is out of order: accounts rise from 0 without gaps")
}
