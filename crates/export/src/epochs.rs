//! Keeps the changes of the committee in the database.
//!
//! An exporter that began again from the genesis's committee would believe the validators that have
//! been retired since, and they could hand it a false next block.

use std::sync::Arc;

use tallyrun_client::Verifier;
use tallyrun_protocol::{Epoch, EpochChange, codec};
use tokio_postgres::Client;

use crate::{Error, database::bigint};

/// Has the verifier follow the stored changes, and returns the last stored epoch.
pub(crate) async fn recall(sql: &Client, verifier: &Verifier) -> Result<Epoch, Error> {
    let mut last = Epoch(0);
    for row in sql.query("SELECT epoch, proof FROM epochs ORDER BY epoch", &[]).await? {
        last = Epoch(row.try_get::<_, i64>(0)?.cast_unsigned());
        let change: EpochChange =
            codec::decode(row.try_get(1)?).map_err(|_| Error::OtherEpoch(last))?;
        let end = change.certificate.checkpoint;
        verifier.follow([Arc::new(change)]).map_err(|_| Error::OtherEpoch(last))?;
        // The verifier passes over the end of an epoch of which it knows another.
        if verifier.epochs().end_of(end.epoch).is_none_or(|known| known.checkpoint != end) {
            return Err(Error::OtherEpoch(last));
        }
    }
    Ok(last)
}

/// Stores the changes after `stored`. Call it before writing blocks that the verifier has passed.
pub(crate) async fn remember(
    sql: &Client,
    verifier: &Verifier,
    stored: &mut Epoch,
) -> Result<(), Error> {
    for change in verifier.epochs().changes_after(*stored) {
        let (epoch, height) = (change.next.epoch, change.certificate.checkpoint.height + 1);
        let insert = "INSERT INTO epochs VALUES ($1, $2, $3) ON CONFLICT DO NOTHING";
        let proof = codec::encode(change);
        if sql.execute(insert, &[&bigint(epoch.0), &bigint(height.0), &proof]).await? == 0 {
            // Another exporter was first. If it stored another end, one of us was deceived by retired keys.
            recall(sql, verifier).await?;
        }
        *stored = epoch;
    }
    Ok(())
}
