//! Keeps the verifier's memory in the database.
//!
//! An exporter that began again from the genesis's committee would believe the validators that have
//! been retired since, and they could hand it a false next block.

use std::sync::Arc;

use tallyrun_client::Verifier;
use tallyrun_protocol::Epochs;

use crate::{
    Error,
    database::{Connection, Transaction},
    place,
};

/// What an exporter has last stored.
pub(crate) struct Stored {
    epochs: Arc<Epochs>,
    /// The hash of the row.
    hash: Vec<u8>,
}

impl Stored {
    pub(crate) fn lags(&self, verifier: &Verifier) -> bool {
        !Arc::ptr_eq(&self.epochs, &verifier.epochs())
    }

    /// Stores it again if the row is another, since a failover may have lost it.
    pub(crate) async fn ensure(
        &mut self,
        sql: &Transaction<'_>,
        verifier: &Verifier,
    ) -> Result<(), Error> {
        if sql.execute("SELECT FROM memory WHERE sha256(saved) = $1", &[&self.hash]).await? == 0 {
            *self = exchange(sql, verifier).await?;
        }
        Ok(())
    }
}

/// Has the verifier and the database each learn what the other knows.
/// If they differ on an end, one of them was deceived by retired keys.
pub(crate) async fn reconcile(
    connection: &mut Connection,
    verifier: &Verifier,
) -> Result<Stored, Error> {
    let (sql, _) = place::enter(connection).await?;
    let stored = exchange(&sql, verifier).await?;
    sql.commit().await?;
    Ok(stored)
}

async fn exchange(sql: &Transaction<'_>, verifier: &Verifier) -> Result<Stored, Error> {
    sql.batch_execute("LOCK TABLE memory IN SHARE ROW EXCLUSIVE MODE").await?;
    for row in sql.query("DELETE FROM memory RETURNING saved", &[]).await? {
        verifier.recall(row.try_get(0)?).map_err(Error::Memory)?;
    }
    let memory = verifier.memory();
    let insert = "INSERT INTO memory VALUES ($1) RETURNING sha256(saved)";
    let hash = sql.query_one(insert, &[&memory.to_bytes()]).await?.try_get(0)?;
    Ok(Stored { epochs: memory.epochs().clone(), hash })
}
