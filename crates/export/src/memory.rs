//! Keeps the verifier's memory in the database.
//!
//! An exporter that began again from the genesis's committee would believe the validators that have
//! been retired since, and they could hand it a false next block.

use std::sync::Arc;

use tallyrun_client::Verifier;
use tallyrun_protocol::Epochs;

use crate::{Error, database::Connection};

/// Has the verifier and the database each learn what the other knows, and returns the epochs that
/// are then stored. If they differ on an end, one of them was deceived by retired keys.
pub(crate) async fn reconcile(
    connection: &mut Connection,
    verifier: &Verifier,
) -> Result<Arc<Epochs>, Error> {
    let sql = connection.transaction().await?;
    sql.batch_execute("LOCK TABLE memory IN SHARE ROW EXCLUSIVE MODE").await?;
    for row in sql.query("DELETE FROM memory RETURNING saved", &[]).await? {
        verifier.recall(row.try_get(0)?).map_err(Error::Memory)?;
    }
    let memory = verifier.memory();
    sql.execute("INSERT INTO memory VALUES ($1)", &[&memory.to_bytes()]).await?;
    sql.commit().await?;
    Ok(memory.epochs().clone())
}
