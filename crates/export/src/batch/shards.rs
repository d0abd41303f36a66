//! The bulk of the work, on several connections at once.
//!
//! One server process cannot index 40,000 transactions a second and update their balances. So each
//! shard writes a share of the envelopes, and *folds* the postings of a share of the accounts into
//! their stored balances. A shard records in the same database transaction how far it has got with
//! each, and goes on from there, so it repeats nothing that an interrupted run had finished.

use std::{fmt::Write, sync::Arc};

use futures::future::try_join_all;
use tallyrun_protocol::Height;
use tokio::task::spawn_blocking;
use tokio_postgres::Client;

use super::Kept;
use crate::{
    Database, Error,
    database::{bigint, copy_text},
};

/// The function `shard_of` in `schema.sql` has this number too.
pub const SHARDS: u32 = 8;

/// In the order of the index, each page is visited once.
const FOLD: &str = "
    WITH changed AS (
        INSERT INTO folded (account, asset, amount)
        SELECT account, asset, sum(amount) FROM postings
        WHERE shard_of(account) = $1::integer AND height > $2 AND height <= $3
        GROUP BY account, asset ORDER BY account, asset
        ON CONFLICT (account, asset) DO UPDATE SET amount = folded.amount + excluded.amount
        RETURNING amount)
    SELECT count(*) > 0 FROM changed WHERE amount < 0";

/// A connection for each shard.
pub struct Shards(Vec<Client>);

impl Shards {
    pub async fn connect(database: &Database) -> Result<Self, Error> {
        Ok(Self(try_join_all((0..SHARDS).map(|_| database.connect())).await?))
    }

    /// Folds all up to `height`, which readers can see, and writes `run`, which follows it.
    pub async fn advance(&mut self, height: Height, run: &Arc<[Kept]>) -> Result<(), Error> {
        let shards = self.0.iter_mut().zip(0..);
        try_join_all(shards.map(|(client, shard)| advance(client, shard, height, run.clone())))
            .await
            .map(drop)
    }
}

async fn advance(
    connection: &mut Client,
    shard: u32,
    height: Height,
    run: Arc<[Kept]>,
) -> Result<(), Error> {
    let (id, visible) = (shard.cast_signed(), bigint(height.0));
    let reached = visible + bigint(run.len() as u64);
    let sql = connection.transaction().await?;
    let lock = "SELECT written, folded FROM shards WHERE shard = $1 FOR UPDATE";
    let row = sql.query_one(lock, &[&id]).await?;
    let (written, folded): (i64, i64) = (row.try_get(0)?, row.try_get(1)?);

    let text = spawn_blocking(move || share(&run, shard, Height(written.cast_unsigned())));
    if folded < visible && sql.query_one(FOLD, &[&id, &folded, &visible]).await?.try_get(0)? {
        return Err(Error::Overdrawn);
    }
    let (envelopes, transactions) = text.await.expect("writing text does not panic");
    copy_text(&sql, "written_envelopes", envelopes).await?;
    copy_text(&sql, "written_transactions", transactions).await?;
    let update = "UPDATE shards SET written = $2, folded = $3 WHERE shard = $1";
    sql.execute(update, &[&id, &written.max(reached), &folded.max(visible)]).await?;
    Ok(sql.commit().await?)
}

/// The shard's rows of envelopes and of transactions, from the blocks after `written`.
fn share(run: &[Kept], shard: u32, written: Height) -> (String, String) {
    let (mut envelopes, mut transactions) = (String::new(), String::new());
    for kept in run.iter().filter(|kept| kept.block.height() > written) {
        let (height, common) = (kept.block.height(), kept.common());
        let turns = kept.block.executed().zip(height.0..);
        for ((envelope, result), _) in
            turns.filter(|(_, n)| n % u64::from(SHARDS) == u64::from(shard))
        {
            let before = transactions.len();
            (kept.rows_of(envelope, result))
                .try_for_each(|row| row.write(&mut transactions, &common))
                .expect("a string takes any text");
            if transactions.len() > before {
                let signers = envelope.content().signers.iter().map(|key| format!(r"\\\\x{key}"));
                let (first, signers) = (result.first_index, Vec::from_iter(signers).join(","));
                writeln!(envelopes, "{height}\t{first}\t\\\\x{}\t{{{signers}}}", result.envelope)
                    .expect("a string takes any text");
            }
        }
    }
    (envelopes, transactions)
}
