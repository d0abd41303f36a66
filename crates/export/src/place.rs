//! Where an export stands, and how a run of blocks moves it on.
//!
//! Behind a pooler, any two transactions may run on different servers, and the second may lack what the first
//! saw or committed. So a place is only what an exporter expects, and the transaction that builds on it checks it.

use tallyrun_protocol::{Checkpoint, Digest, Height, PartyId, Timestamp};
use tokio_postgres::error::SqlState;

use crate::{
    Error, Export,
    cells::Time,
    database::{Connection, Transaction, bigint},
    migration::FORMAT,
};

/// Begins a transaction on an export that has been opened and migrated, unless this server has lost that. It also gives
/// the height that readers see.
pub(crate) async fn enter(connection: &mut Connection) -> Result<(Transaction<'_>, Height), Error> {
    let sql = connection.transaction().await?;
    let query = format!("SELECT height FROM progress WHERE format = {FORMAT}");
    let row = match sql.query_typed(&query, &[]).await {
        Err(error) if error.code() == Some(&SqlState::UNDEFINED_TABLE) => None,
        rows => rows?.pop(),
    };
    let height = row.ok_or(Error::Moved)?.try_get::<_, i64>(0)?;
    Ok((sql, Height(height.cast_unsigned())))
}

#[derive(Clone, Copy)]
pub(crate) struct Place {
    member: Option<PartyId>,
    pub height: Height,
    /// The id of that height's checkpoint.
    checkpoint: Digest,
    /// Whether the database has that block's time. One that was migrated lacks it.
    pub has_time: bool,
    /// That time, once this exporter has written a block.
    pub time: Option<Timestamp>,
}

impl Place {
    /// Fails unless the database is of this export. No run is written until the transaction ends.
    pub(crate) async fn lock(sql: &Transaction<'_>, export: &Export<'_>) -> Result<Self, Error> {
        let query = "SELECT *, to_jsonb(progress) ->> 'block_time' IS NOT NULL AS has_time FROM progress FOR UPDATE";
        let row = sql.query_one(query, &[]).await?;
        if row.try_get::<_, &str>("network")? != export.genesis.network().to_string() {
            return Err(Error::OtherNetwork);
        }
        let member = row.try_get::<_, Option<i64>>("member")?.map(|id| PartyId(id.cast_unsigned()));
        if member != export.member {
            return Err(Error::OtherPart(member));
        }
        let height = Height(row.try_get::<_, i64>("height")?.cast_unsigned());
        let checkpoint = row.try_get::<_, &str>("checkpoint")?.parse();
        Ok(Self {
            member,
            height,
            checkpoint: checkpoint.map_err(|_| Error::OtherHistory(height))?,
            has_time: row.try_get("has_time")?,
            time: None,
        })
    }

    pub(crate) fn followed_by(self, next: &Checkpoint) -> Result<Self, Error> {
        if next.previous != self.checkpoint {
            return Err(Error::OtherHistory(self.height));
        }
        Ok(Self {
            height: next.height,
            checkpoint: next.id(),
            has_time: true,
            time: Some(next.time),
            ..self
        })
    }

    /// Stores the time of `block`, if the database stands at it.
    pub(crate) async fn note_time(
        connection: &mut Connection,
        block: &Checkpoint,
    ) -> Result<(), Error> {
        let (sql, _) = enter(connection).await?;
        let note = "UPDATE progress SET block_time = $1::text::timestamptz WHERE checkpoint = $2";
        sql.execute(note, &[&Time(block.time).to_string(), &block.id().to_string()]).await?;
        Ok(sql.commit().await?)
    }

    /// It waits for any other writer, and then sees whether that one committed, or has migrated the database.
    ///
    /// `times` are those of the run's first block and of its last. The opening is no later than the first.
    /// For a database of format 10 a migration could only guess its time.
    pub(crate) async fn advance(
        self,
        sql: &Transaction<'_>,
        times: [Timestamp; 2],
        to: Self,
    ) -> Result<(), Error> {
        let advance = "
            UPDATE progress SET height = $1, checkpoint = $2, opening_time = least(opening_time, $7::text::timestamptz),
                                block_time = $8::text::timestamptz
            WHERE (height, checkpoint, format) = ($3, $4, $5) AND member IS NOT DISTINCT FROM $6";
        let [to, from] = [to, self].map(|it| (bigint(it.height.0), it.checkpoint.to_string()));
        let member = self.member.map(|member| bigint(member.0));
        let [first, last] = times.map(|time| Time(time).to_string());
        match sql
            .execute(advance, &[&to.0, &to.1, &from.0, &from.1, &FORMAT, &member, &first, &last])
            .await?
        {
            0 => Err(Error::Moved),
            _ => Ok(()),
        }
    }
}
