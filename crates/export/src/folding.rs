//! Adds postings that are already in the database to the stored balances, all shards at once.

use futures::future::try_join_all;
use tallyrun_protocol::Height;
use tokio_postgres::Client;

use crate::{Database, Error, database::bigint};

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
pub(crate) struct Folders(Vec<(i32, Client)>);

impl Folders {
    pub async fn connect(database: &Database, main: &Client) -> Result<Self, Error> {
        let mut folders = Vec::new();
        for row in main.query("SELECT shard FROM shards", &[]).await? {
            folders.push((row.try_get(0)?, database.connect().await?));
        }
        Ok(Self(folders))
    }

    /// Brings every shard at least to `height`, up to which the transactions are committed.
    pub async fn fold(&mut self, height: Height) -> Result<(), Error> {
        let to = bigint(height.0);
        try_join_all(self.0.iter_mut().map(|(shard, client)| fold(client, *shard, to))).await?;
        Ok(())
    }
}

async fn fold(connection: &mut Client, shard: i32, to: i64) -> Result<(), Error> {
    let sql = connection.transaction().await?;
    let lock = "SELECT height FROM shards WHERE shard = $1 FOR UPDATE";
    let from: i64 = sql.query_one(lock, &[&shard]).await?.try_get(0)?;
    if from < to {
        if sql.query_one(FOLD, &[&shard, &from, &to]).await?.try_get(0)? {
            return Err(Error::Overdrawn);
        }
        sql.execute("UPDATE shards SET height = $2 WHERE shard = $1", &[&shard, &to]).await?;
    }
    Ok(sql.commit().await?)
}
