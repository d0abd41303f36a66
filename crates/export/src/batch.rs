//! Writes a run of blocks as one database transaction.

mod row;
mod sweeps;

use futures::future::try_join;
use tallyrun_protocol::{CertifiedBlock, Decision, Height, Quotas, Transaction};
use tokio_postgres::Client;

use self::{
    row::{Row, rows},
    sweeps::Sweeps,
};
use crate::{
    Error,
    database::{bigint, copy},
    folding::Folders,
    opening::role_name,
};

/// `blocks` follow on from `height`, where the database should be. Meanwhile the balances are
/// folded up to there.
pub(crate) async fn write(
    connection: &mut Client,
    folders: &mut Folders,
    height: Height,
    blocks: &[CertifiedBlock],
) -> Result<(), Error> {
    let sweeps = Sweeps::of(blocks);
    if sweeps.is_empty() {
        try_join(folders.fold(height), append(connection, height, blocks, sweeps)).await.map(drop)
    } else {
        folders.fold(height).await?;
        append(connection, height, blocks, sweeps).await
    }
}

async fn append(
    connection: &mut Client,
    height: Height,
    blocks: &[CertifiedBlock],
    mut sweeps: Sweeps,
) -> Result<(), Error> {
    let reached = height + blocks.len() as u64;
    let sql = connection.transaction().await?;
    // This comes first: it waits for any other writer, and then sees whether that one committed.
    let advance = "UPDATE progress SET height = $2 WHERE height = $1";
    if sql.execute(advance, &[&bigint(height.0), &bigint(reached.0)]).await? == 0 {
        return Err(Error::Overtaken);
    }
    sweeps.load(&sql).await?;
    copy(&sql, "transactions", rows(blocks), |out, row| {
        let swept = if row.is_settled() { sweeps.apply(&row.entry.transaction) } else { None };
        row.write(out, swept)
    })
    .await?;
    for row in rows(blocks).filter(Row::is_settled) {
        upkeep(&sql, &row).await?;
    }
    Ok(sql.commit().await?)
}

async fn upkeep(sql: &tokio_postgres::Transaction<'_>, row: &Row<'_>) -> Result<(), Error> {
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
        Transaction::RotateKey { party, ref key } => {
            let update = "UPDATE parties SET key = $2 WHERE id = $1";
            sql.execute(update, &[&bigint(party.0), &key.key.to_string()]).await?
        }
        Transaction::SetRecoveryKey { party, ref key } => {
            let update = "UPDATE parties SET recovery_key = $2 WHERE id = $1";
            sql.execute(update, &[&bigint(party.0), &key.key.to_string()]).await?
        }
        // These settle when they carry the decision out, and are pending before.
        Transaction::Propose { ref decision } | Transaction::Approve { ref decision, .. } => {
            decide(sql, decision, id).await?
        }
        _ => 0,
    };
    Ok(())
}

async fn decide(
    sql: &tokio_postgres::Transaction<'_>,
    decision: &Decision,
    created: Option<i64>,
) -> Result<u64, tokio_postgres::Error> {
    match *decision {
        Decision::AdmitParty { role, key } => {
            let insert = "INSERT INTO parties VALUES ($1, $2, $3)";
            sql.execute(insert, &[&created, &role_name(role), &key.key.to_string()]).await
        }
        Decision::Suspend { party } | Decision::Reinstate { party } => {
            let suspended = matches!(decision, Decision::Suspend { .. });
            let update = "UPDATE parties SET suspended = $2 WHERE id = $1";
            sql.execute(update, &[&bigint(party.0), &suspended]).await
        }
        Decision::SetQuotas { party, quotas } => {
            let Quotas { accounts, holdings, assets, bytes_per_day } = quotas;
            let update = format!(
                "UPDATE parties SET max_accounts = {accounts}, max_holdings = {holdings}, \
                 max_assets = {assets}, max_bytes_per_day = {bytes_per_day} WHERE id = {party}"
            );
            sql.execute(&update, &[]).await
        }
    }
}
