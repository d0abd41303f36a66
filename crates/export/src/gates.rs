//! Gets a migration its locks among readers that never pause, without failing any query of theirs.
//!
//! A *gate* is a further session that waits to lock a relation which the migration shares. New readers queue behind
//! it and hold nothing. One that is halfway through its transaction queues there too, but when the migration waits for
//! that reader, PostgreSQL finds the cycle, and solves it by letting the reader jump the queue.

use std::{collections::BTreeSet, time::Duration};

use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};
use tokio_postgres::error::SqlState;

use crate::{
    Error,
    database::{Server, Transaction},
};

/// For the gates of one round to get their sessions.
const PATIENCE: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(20);

/// Each relation with a statement that locks it alone and changes nothing, whether others hold it, and whether a
/// gate waits for it.
const RELATIONS: &str = "
    SELECT relation::text AS name, format('ALTER TABLE %s OWNER TO %s', relation, relowner::regrole) AS lock,
           coalesce(bool_or(granted), false) AS is_held,
           coalesce(bool_or(NOT granted AND mode = 'AccessExclusiveLock'), false) AS has_gate
    FROM (SELECT to_regclass(name) AS relation FROM unnest($1::text[]) AS name) AS wanted
    JOIN pg_class ON pg_class.oid = relation
    LEFT JOIN (SELECT relation AS oid, granted, mode FROM pg_locks JOIN pg_database ON pg_database.oid = database
               WHERE datname = current_database() AND pid IS DISTINCT FROM pg_backend_pid()
                 AND mode <> 'SIReadLock') AS others USING (oid)
    GROUP BY relation, relowner";

struct Relation {
    name: String,
    lock: String,
    is_held: bool,
    has_gate: bool,
}

async fn look_at(sql: &Transaction<'_>, names: &[&str]) -> Result<Vec<Relation>, Error> {
    let relation = |row: tokio_postgres::Row| {
        Ok(Relation {
            name: row.try_get("name")?,
            lock: row.try_get("lock")?,
            is_held: row.try_get("is_held")?,
            has_gate: row.try_get("has_gate")?,
        })
    };
    sql.query(RELATIONS, &[&names]).await?.into_iter().map(relation).collect()
}

/// Locks all of these relations, or returns false if it cannot get a session for each gate that it needs.
pub(crate) async fn lock(
    sql: &Transaction<'_>,
    server: &Server,
    names: &[&str],
) -> Result<bool, Error> {
    let mut gates = JoinSet::new();
    let mut gated = BTreeSet::new();
    loop {
        let relations = look_at(sql, names).await?;
        let held = Vec::from_iter(relations.iter().filter(|relation| relation.is_held));
        if held.is_empty() && try_all(sql, &relations).await? {
            return Ok(true);
        }
        for Relation { name, lock, .. } in
            held.iter().filter(|held| gated.insert(held.name.clone()))
        {
            sql.batch_execute(&format!("LOCK {name} IN ACCESS SHARE MODE")).await?;
            let Ok(mut connection) = server.connect().await else { return Ok(false) };
            // In one message, so that the gate ends by itself even if this process freezes.
            let wait = format!("{lock}; COMMIT");
            gates.spawn(async move {
                Ok::<_, Error>(connection.transaction().await?.batch_execute(&wait).await?)
            });
        }
        let deadline = Instant::now() + PATIENCE;
        let is_missing = |relation: &Relation| gated.contains(&relation.name) && !relation.has_gate;
        while look_at(sql, names).await?.iter().any(is_missing) {
            if Instant::now() > deadline {
                return Ok(false);
            }
            sleep(PAUSE).await;
        }
        // Each lock is given back at once, since a reader may hold another and need this one.
        for Relation { lock, .. } in held {
            sql.batch_execute(&format!(
                "SAVEPOINT drain; {lock}; ROLLBACK TO drain; RELEASE drain"
            ))
            .await?;
        }
    }
}

/// It gives up long before a reader that has just come could check for a deadlock.
async fn try_all(sql: &Transaction<'_>, relations: &[Relation]) -> Result<bool, Error> {
    let locks = Vec::from_iter(relations.iter().map(|relation| relation.lock.as_str())).join(";");
    let attempt = format!(
        "SAVEPOINT attempt; SET LOCAL lock_timeout = 1; {locks}; SET LOCAL lock_timeout = 0"
    );
    match sql.batch_execute(&attempt).await {
        Err(error) if error.code() == Some(&SqlState::LOCK_NOT_AVAILABLE) => {
            sql.batch_execute("ROLLBACK TO attempt; RELEASE attempt").await?;
            Ok(false)
        }
        outcome => Ok(outcome.map(|()| true)?),
    }
}
