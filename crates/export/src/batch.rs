//! Writes a run of blocks as one database transaction.

mod row;
mod sweeps;
mod upkeep;

use futures::future::try_join;
use tallyrun_protocol::{CertifiedBlock, Height};
use tokio_postgres::Client;

use self::{
    row::{Row, rows},
    sweeps::Sweeps,
    upkeep::Upkeep,
};
use crate::{
    Error,
    database::{bigint, copy},
    folding::Folders,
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
    let mut upkeep = Upkeep::default();
    rows(blocks).filter(Row::is_settled).for_each(|row| upkeep.add(&row));
    upkeep.write(&sql).await?;
    Ok(sql.commit().await?)
}
