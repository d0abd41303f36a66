//! Works out what each sweep moved, which its result does not say.

use std::collections::HashMap;

use tallyrun_protocol::{AccountId, AssetId, CertifiedBlock, Transaction};

use super::row::{Row, rows};
use crate::{Error, database::bigint};

/// Tracks, through a run of blocks, the balances that are swept in it.
pub struct Sweeps(HashMap<(AccountId, AssetId), i128>);

impl Sweeps {
    pub fn of(blocks: &[CertifiedBlock]) -> Self {
        let swept = |row: Row| match row.entry.transaction {
            Transaction::Sweep { from, asset, .. } => Some(((from, asset), 0)),
            _ => None,
        };
        Self(rows(blocks).filter(Row::is_settled).filter_map(swept).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Every shard must be folded up to the block before the run.
    pub async fn load(&mut self, sql: &tokio_postgres::Transaction<'_>) -> Result<(), Error> {
        let (accounts, assets): (Vec<_>, Vec<_>) =
            self.0.keys().map(|(account, asset)| (bigint(account.0), bigint(asset.0))).unzip();
        let select = "SELECT account, asset, amount::text
                      FROM unnest($1::bigint[], $2::bigint[]) AS swept (account, asset)
                      JOIN folded USING (account, asset)";
        for row in sql.query(select, &[&accounts, &assets]).await? {
            let id = |column| row.get::<_, i64>(column).cast_unsigned();
            let amount = row.get::<_, &str>(2).parse().expect("the column holds 20 digits");
            self.add(AccountId(id(0)), AssetId(id(1)), amount);
        }
        Ok(())
    }

    /// Takes each settled transaction in turn, and returns what it moved if it is a sweep.
    pub fn apply(&mut self, transaction: &Transaction) -> Option<i128> {
        match *transaction {
            Transaction::Transfer { from, to, asset, quantity } => {
                self.pay(from, to, asset, quantity.into());
            }
            Transaction::Trade { from, to, asset, quantity, cash } => {
                self.pay(from, to, asset, quantity.into());
                self.pay(to, from, AssetId::CASH, cash.into());
            }
            Transaction::Sweep { from, to, asset } => {
                let whole = self.0[&(from, asset)];
                self.pay(from, to, asset, whole);
                return Some(whole);
            }
            Transaction::Issue { to, asset, quantity } => self.add(to, asset, quantity.into()),
            Transaction::Redeem { from, asset, quantity } => {
                self.add(from, asset, -i128::from(quantity));
            }
            _ => {}
        }
        None
    }

    fn pay(&mut self, from: AccountId, to: AccountId, asset: AssetId, amount: i128) {
        self.add(from, asset, -amount);
        self.add(to, asset, amount);
    }

    fn add(&mut self, account: AccountId, asset: AssetId, amount: i128) {
        if let Some(balance) = self.0.get_mut(&(account, asset)) {
            *balance += amount;
        }
    }
}
