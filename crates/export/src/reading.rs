//! The one way to read an export. It finds out whose part that is, where it begins and where it ends, and all its
//! queries see one height.

use std::time::Duration;

use futures::TryFutureExt;
use serde::{Deserialize, de::DeserializeOwned};
use tallyrun_client::Client;
use tallyrun_protocol::{Digest, Height, PartyId, Timestamp};
use tokio_postgres::error::SqlState;

use crate::{
    Database, Error,
    database::{Server, Witness},
    migration::FORMAT,
};

/// One read-only transaction. It leaves no setting or statement in the session.
pub struct Reading {
    sql: Snapshot,
    /// Whose part it is, unless it is the whole ledger.
    pub member: Option<PartyId>,
    /// It has the ledger as this block left it, and nothing of how that came about.
    pub opening: Bound,
    /// Its last block, which the network has certified.
    pub end: Bound,
}

#[derive(Clone, Copy, Deserialize)]
pub struct Bound {
    pub height: Height,
    pub time: Timestamp,
}

#[derive(Deserialize)]
struct Progress {
    format: i32,
    network: Digest,
    member: Option<PartyId>,
    height: Height,
    checkpoint: Digest,
}

impl Progress {
    /// Fails unless the database has an export of this network, in this release's format.
    async fn read(sql: &Snapshot, network: Digest) -> Result<Self, Error> {
        let progress = match sql.rows::<Self>("SELECT * FROM progress").await {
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

    async fn certified_end(&self, client: &Client, within: Duration) -> Result<Bound, Error> {
        let proof = client.proof_of(self.height, within).await.map_err(Error::LastBlock)?;
        if proof.checkpoint().id() != self.checkpoint {
            return Err(Error::OtherHistory(self.height));
        }
        Ok(Bound { height: self.height, time: proof.checkpoint().time })
    }
}

impl Database {
    /// Fails unless it holds the client's network, and ends in a block of its chain. For a `member` it must have
    /// the whole ledger, or that member's part.
    pub async fn read(
        &self,
        client: &Client,
        member: Option<PartyId>,
        within: Duration,
    ) -> Result<Reading, Error> {
        let (server, connection) = self.connect().await?;
        let (snapshot, identity) = server.unless_hung(None, connection.into_snapshot()).await?;
        let sql = Snapshot { client: snapshot, witness: Witness::call(&server, identity), server };
        let progress = Progress::read(&sql, client.committee().network()).await?;
        if progress.member.zip(member).is_some_and(|(kept, wanted)| kept != wanted) {
            return Err(Error::OtherPart(progress.member));
        }
        let query = "
            SELECT opening_height AS height,
                   (extract(epoch FROM greatest(opening_time, 'epoch')) * 1000)::bigint AS time
            FROM progress";
        let opening = sql.rows(query).await?.remove(0);
        let end = match progress.height {
            // The genesis has no certificate.
            Height(0) => opening,
            _ => progress.certified_end(client, within).await?,
        };
        Ok(Reading { sql, member: progress.member, opening, end })
    }
}

impl Reading {
    /// Each row is read from its JSON, in which the columns' names are the fields'.
    pub async fn rows<T: DeserializeOwned>(&self, query: &str) -> Result<Vec<T>, Error> {
        self.sql.rows(query).await
    }

    /// Dropping it does the same, but with a complaint in the server's log.
    pub async fn close(self) {
        let Snapshot { client, server, witness } = &self.sql;
        for session in [client].into_iter().chain(witness.session()) {
            server
                .unless_hung(Some(witness), session.batch_execute("COMMIT").err_into())
                .await
                .ok();
        }
    }
}

struct Snapshot {
    client: tokio_postgres::Client,
    server: Server,
    witness: Witness,
}

impl Snapshot {
    async fn rows<T: DeserializeOwned>(&self, query: &str) -> Result<Vec<T>, Error> {
        let query = format!("SELECT to_json(found)::text FROM ({query}) AS found");
        let rows = self
            .server
            .unless_hung(Some(&self.witness), self.client.query_typed(&query, &[]).err_into())
            .await?;
        rows.into_iter()
            .map(|row| serde_json::from_str(row.get(0)).map_err(|_| Error::Edited(row.get(0))))
            .collect()
    }
}
