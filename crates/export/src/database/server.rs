//! The server that was found among the hosts, and what is done when it keeps a transaction waiting.
//!
//! No step has a time limit, since a large block on a slow database may need any time. Instead, a further connection
//! finds out whether the server hangs, or a frozen exporter is in the way. No transaction waits for that one.

use std::{collections::BTreeMap, time::Duration};

use tokio::time::sleep;

use super::{
    Connection, Database, NETWORK_TIMEOUT,
    connection::{Activity, BADGE},
    hosts::{Failure, Host},
};
use crate::Error;

/// An exporter has frozen if it has sent nothing within a transaction for so many periods.
const SILENT_PERIODS: u32 = 3;
/// While one exporter's transaction blocks another's: those that wait for their exporter, each with a `sign` that
/// changes whenever it gets any further.
const SILENT: &str = "
    WITH exporters AS (
        SELECT pid FROM pg_locks JOIN pg_database ON pg_database.oid = database
        WHERE (locktype, objsubid, datname) = ('advisory', 1, current_database())
          AND (classid::bigint << 32 | objid::bigint) = $1)
    SELECT pid, concat_ws(' ', pid, extract(epoch FROM state_change), bytes_processed) AS sign
    FROM exporters JOIN pg_stat_activity USING (pid) LEFT JOIN pg_stat_progress_copy USING (pid)
    WHERE wait_event_type = 'Client'
      AND EXISTS (SELECT FROM exporters WHERE pg_blocking_pids(pid) && ARRAY(TABLE exporters))";

pub(crate) struct Server {
    database: Database,
    host: Host,
    pub activity: Activity,
}

impl Database {
    pub(crate) async fn connect(&self) -> Result<(Server, Connection), Error> {
        let (host, connection) = self.find(None).await?;
        let activity = connection.activity.clone();
        Ok((Server { database: self.clone(), host, activity }, connection))
    }
}

impl Server {
    pub(crate) async fn connect(&self) -> Result<Connection, Error> {
        let connection = self.log_in().await;
        let mut connection =
            connection.map_err(|failure| Error::Unreachable(failure.to_string()))?;
        connection.activity = self.activity.clone();
        Ok(connection)
    }

    async fn log_in(&self) -> Result<Connection, Failure> {
        self.database.in_time(self.database.log_in(&self.host)).await
    }

    fn period(&self) -> Duration {
        self.database.connect_timeout.map_or(NETWORK_TIMEOUT, |limit| limit.min(NETWORK_TIMEOUT))
    }

    /// For a reader, which cannot go on elsewhere. It gives `step` up if the server answers nobody.
    pub(crate) async fn unless_hung<T>(
        &self,
        step: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let hung = async {
            loop {
                sleep(self.period()).await;
                if let Err(silent @ Failure::Silent(_)) = Box::pin(self.log_in()).await {
                    return Error::Unreachable(silent.to_string());
                }
            }
        };
        tokio::select! {
            outcome = step => outcome,
            failure = hung => Err(failure),
        }
    }

    /// For an exporter. It returns only if this server answers nobody, and another is ready to take its place.
    pub(crate) async fn watch(&self) -> Error {
        let mut silences = BTreeMap::new();
        loop {
            self.activity.next_delay(self.period()).await;
            match self.log_in().await {
                Ok(mut connection) => {
                    let ending = end_the_frozen(&mut connection, &mut silences);
                    // Without a session or the right to end another's, there is nothing to do but wait.
                    tokio::time::timeout(NETWORK_TIMEOUT, ending).await.ok();
                }
                Err(silent @ Failure::Silent(_)) => {
                    if self.database.find(Some(&self.host)).await.is_ok() {
                        return Error::Unreachable(silent.to_string());
                    }
                }
                Err(_) => {}
            }
        }
    }
}

/// The server's own limits do not run while it waits for the rest of a statement, as in a `COPY`. To end an exporter's
/// session is always safe. `silences` has the periods for which each sign has stayed the same.
async fn end_the_frozen(
    connection: &mut Connection,
    silences: &mut BTreeMap<String, u32>,
) -> Result<(), Error> {
    let sql = connection.transaction().await?;
    let earlier = std::mem::take(silences);
    for row in sql.query(SILENT, &[&BADGE]).await? {
        let sign: String = row.try_get("sign")?;
        let periods = earlier.get(&sign).map_or(0, |periods| periods + 1);
        if periods >= SILENT_PERIODS {
            sql.execute("SELECT pg_terminate_backend($1)", &[&row.try_get::<_, i32>("pid")?])
                .await?;
        }
        silences.insert(sign, periods);
    }
    Ok(sql.commit().await?)
}
