//! Writes a run of blocks as one database transaction.

mod row;

use std::collections::HashMap;

use tallyrun_protocol::{AccountId, AssetId, CertifiedBlock, Height, Transaction};
use tokio_postgres::Client;

use self::row::{Row, rows};
use crate::{Error, database::copy, opening::role_name};

type Balance = (AccountId, AssetId);
type Sql<'a> = tokio_postgres::Transaction<'a>;

/// `blocks` follow on from `height`, where the database should be. Returns where it then is.
pub(crate) async fn write(
    connection: &mut Client,
    height: Height,
    blocks: &[CertifiedBlock],
) -> Result<Height, Error> {
    let reached = height + blocks.len() as u64;
    let sql = connection.transaction().await?;
    // This comes first: it waits for any other writer, and then sees whether that one committed.
    let advance = "UPDATE progress SET height = $2 WHERE height = $1";
    if sql.execute(advance, &[&bigint(height.0), &bigint(reached.0)]).await? == 0 {
        return Err(Error::Overtaken);
    }
    if blocks.iter().any(|block| !block.results.is_empty()) {
        let mut changes =
            Changes { before: swept_balances(&sql, blocks).await?, ..Changes::default() };
        copy(&sql, "transactions", rows(blocks), |out, row| {
            let swept = if row.is_settled() { changes.apply(row.entry.transaction) } else { None };
            row.write(out, swept)
        })
        .await?;
        changes.write(&sql).await?;
        for row in rows(blocks).filter(Row::is_settled) {
            upkeep(&sql, &row).await?;
        }
    }
    sql.commit().await?;
    Ok(reached)
}

/// What a run does to the balances.
#[derive(Default)]
struct Changes {
    /// What each swept balance was before the run. A result does not say how much a sweep moved.
    before: HashMap<Balance, i128>,
    by: HashMap<Balance, i128>,
}

impl Changes {
    /// Returns what the transaction moved if it is a sweep.
    fn apply(&mut self, transaction: Transaction) -> Option<i128> {
        match transaction {
            Transaction::Transfer { from, to, asset, quantity } => {
                self.pay(from, to, asset, quantity.into());
            }
            Transaction::Trade { from, to, asset, quantity, cash } => {
                self.pay(from, to, asset, quantity.into());
                self.pay(to, from, AssetId::CASH, cash.into());
            }
            Transaction::Sweep { from, to, asset } => {
                let parts = [&self.before, &self.by].map(|part| part.get(&(from, asset)));
                let whole = parts.into_iter().flatten().sum();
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
        if amount != 0 {
            *self.by.entry((account, asset)).or_default() += amount;
        }
    }

    async fn write(self, sql: &Sql<'_>) -> Result<(), Error> {
        // In the order of the index, each page is visited once.
        let mut changes = Vec::from_iter(self.by);
        changes.sort_unstable();
        let (accounts, assets) = columns(changes.iter().map(|(balance, _)| *balance));
        let amounts = Vec::from_iter(changes.iter().map(|(_, amount)| amount.to_string()));
        let upsert = "
            WITH changed AS (
                INSERT INTO balances (account, asset, amount)
                SELECT * FROM unnest($1::bigint[], $2::bigint[], $3::text[]::numeric[])
                ON CONFLICT (account, asset) DO UPDATE SET amount = balances.amount + excluded.amount
                RETURNING amount)
            SELECT count(*) > 0 FROM changed WHERE amount < 0";
        let overdrawn = sql.query_one(upsert, &[&accounts, &assets, &amounts]).await?.try_get(0)?;
        if overdrawn { Err(Error::Overdrawn) } else { Ok(()) }
    }
}

async fn swept_balances(
    sql: &Sql<'_>,
    blocks: &[CertifiedBlock],
) -> Result<HashMap<Balance, i128>, Error> {
    let swept =
        rows(blocks).filter(Row::is_settled).filter_map(|row| match row.entry.transaction {
            Transaction::Sweep { from, asset, .. } => Some((from, asset)),
            _ => None,
        });
    let (accounts, assets) = columns(swept);
    let select = "SELECT account, asset, amount::text
                  FROM unnest($1::bigint[], $2::bigint[]) AS swept (account, asset)
                  JOIN balances USING (account, asset)";
    let found = sql.query(select, &[&accounts, &assets]).await?.into_iter().map(|row| {
        let id = |column| row.get::<_, i64>(column).cast_unsigned();
        let amount = row.get::<_, &str>(2).parse().map_err(|_| Error::Overdrawn)?;
        Ok(((AccountId(id(0)), AssetId(id(1))), amount))
    });
    found.collect()
}

async fn upkeep(sql: &Sql<'_>, row: &Row<'_>) -> Result<(), Error> {
    let id = row.created.map(bigint);
    match row.entry.transaction {
        Transaction::OpenAccount { member } => {
            sql.execute("INSERT INTO accounts VALUES ($1, $2)", &[&id, &bigint(member.0)]).await?
        }
        Transaction::Freeze { account } | Transaction::Unfreeze { account } => {
            let frozen = matches!(row.entry.transaction, Transaction::Freeze { .. });
            let update = "UPDATE accounts SET frozen = $2 WHERE id = $1";
            sql.execute(update, &[&bigint(account.0), &frozen]).await?
        }
        Transaction::CreateAsset { issuer, symbol, decimals } => {
            let (symbol, decimals) = (symbol.as_str(), i16::from(decimals));
            let insert = "INSERT INTO assets VALUES ($1, $2, $3, $4)";
            sql.execute(insert, &[&id, &symbol, &decimals, &bigint(issuer.0)]).await?
        }
        Transaction::AdmitParty { role, key } => {
            let insert = "INSERT INTO parties VALUES ($1, $2, $3)";
            sql.execute(insert, &[&id, &role_name(role), &key.to_string()]).await?
        }
        Transaction::RotateKey { party, key } => {
            let update = "UPDATE parties SET key = $2 WHERE id = $1";
            sql.execute(update, &[&bigint(party.0), &key.to_string()]).await?
        }
        _ => 0,
    };
    Ok(())
}

fn columns(balances: impl Iterator<Item = Balance>) -> (Vec<i64>, Vec<i64>) {
    balances.map(|(account, asset)| (bigint(account.0), bigint(asset.0))).unzip()
}

fn bigint(number: u64) -> i64 {
    number.try_into().expect("heights, and the ids of what exists, are far smaller")
}
