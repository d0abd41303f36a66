//! Adds up the stored balances anew from the postings, and corrects those that differ.
//!
//! Exporters before format 12 could record a fold of heights that a failover had lost. The postings were then
//! written again, and never reached the balances.

use crate::{Error, batch::overdrawn, database::Transaction};

const FIRST_SOUND_FORMAT: i32 = 12;

const CORRECT: &str = "
    MERGE INTO folded USING (
        SELECT account, asset, sum(amount) AS amount FROM (
            SELECT account, asset, opening - amount AS amount FROM folded WHERE opening <> amount
        UNION ALL
            SELECT account, asset, amount
            FROM postings JOIN shards ON shard = shard_of(account) AND postings.height <= shards.height
            WHERE task = 'fold') AS parts
        GROUP BY account, asset HAVING sum(amount) <> 0) AS missing
    ON (folded.account, folded.asset) = (missing.account, missing.asset)
    WHEN MATCHED THEN UPDATE SET amount = folded.amount + missing.amount
    WHEN NOT MATCHED THEN INSERT (account, asset, amount) VALUES (account, asset, amount)";

pub(crate) async fn is_needed(sql: &Transaction<'_>) -> Result<bool, Error> {
    let query = "
        SELECT format < $1 OR height < (SELECT max(height) FROM shards WHERE task = 'fold') FROM progress";
    Ok(sql.query_one(query, &[&FIRST_SOUND_FORMAT]).await?.try_get(0)?)
}

/// Returns how many were wrong. It reads every posting, and holds up no reader. The caller has locked `progress`.
pub(crate) async fn run(sql: &Transaction<'_>) -> Result<u64, Error> {
    // This also waits for any fold that is under way.
    let limit = "UPDATE shards SET height = least(height, (SELECT height FROM progress)) WHERE task = 'fold'";
    sql.batch_execute(limit).await?;
    sql.execute(CORRECT, &[]).await.map_err(overdrawn)
}
