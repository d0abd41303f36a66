//! Queries of an export that all see it at one height.

use serde::{Deserialize, de::DeserializeOwned};
use tallyrun_protocol::{Digest, Height, PartyId};
use tokio_postgres::{Client, error::SqlState};

use crate::{Database, Error, migration::FORMAT};

/// One read-only transaction. It leaves no setting or statement in the session.
pub struct Reading {
    sql: Client,
    pub height: Height,
    /// The id of that height's checkpoint.
    pub checkpoint: Digest,
}

#[derive(Deserialize)]
pub(crate) struct Progress {
    format: i32,
    network: Digest,
    member: Option<PartyId>,
    pub height: Height,
    pub checkpoint: Digest,
}

impl Progress {
    /// Fails unless the database has an export of this network, in this release's format.
    pub(crate) async fn read(sql: &Client, network: Digest) -> Result<Self, Error> {
        let progress = match rows::<Self>(sql, "SELECT * FROM progress").await {
            Err(Error::Postgres(error)) if error.code() == Some(&SqlState::UNDEFINED_TABLE) => None,
            rows => rows?.pop(),
        };
        let progress = progress.ok_or(Error::NotExported)?;
        match progress.format {
            _ if progress.network != network => Err(Error::OtherNetwork),
            FORMAT => Ok(progress),
            ..FORMAT => Err(Error::NotExported),
            later => Err(Error::LaterFormat(later)),
        }
    }
}

impl Database {
    /// Fails unless it holds this network, and all of it or this member's part.
    pub async fn read(&self, network: Digest, member: PartyId) -> Result<Reading, Error> {
        let sql = self.connect().await.map_err(Error::Unreachable)?.into_snapshot().await?;
        match Progress::read(&sql, network).await? {
            Progress { member: Some(other), .. } if other != member => {
                Err(Error::OtherPart(Some(other)))
            }
            Progress { height, checkpoint, .. } => Ok(Reading { sql, height, checkpoint }),
        }
    }
}

impl Reading {
    /// Each row is read from its JSON, in which the columns' names are the fields'.
    pub async fn rows<T: DeserializeOwned>(&self, query: &str) -> Result<Vec<T>, Error> {
        rows(&self.sql, query).await
    }

    /// Dropping it does the same, but with a complaint in the server's log.
    pub async fn close(self) {
        self.sql.batch_execute("COMMIT").await.ok();
    }
}

async fn rows<T: DeserializeOwned>(sql: &Client, query: &str) -> Result<Vec<T>, Error> {
    let query = format!("SELECT to_json(found)::text FROM ({query}) AS found");
    let rows = sql.query_typed(&query, &[]).await?;
    rows.into_iter()
        .map(|row| serde_json::from_str(row.get(0)).map_err(|_| Error::Edited(row.get(0))))
        .collect()
}
