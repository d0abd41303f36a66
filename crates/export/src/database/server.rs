//! The server that was found among the hosts, and what is done when it keeps a transaction waiting.
//!
//! No step has a time limit, since a large block on a slow database may need any time. Instead, a further connection
//! finds out whether the server hangs, or a frozen exporter is in the way. No transaction waits for that one.

use std::{collections::BTreeMap, time::Duration};

use tokio::time::{sleep, timeout};

use super::{
    Connection, Database, NETWORK_TIMEOUT, Witness,
    connection::{Activity, BADGE, IDENTITY, ask},
    hosts::{Failure, Host, Session},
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

#[derive(Clone)]
pub(crate) struct Server {
    database: Database,
    host: Host,
    /// Of the server that answered at that host first, if any did.
    identity: Option<String>,
    /// For a pooler to lend a session. A pool that this exporter has filled looks like a server that hangs, so this
    /// doubles whenever a host is left for that, and a step of any length is finished in the end.
    patience: Duration,
    pub activity: Activity,
}

impl Database {
    pub(crate) async fn connect(&self) -> Result<(Server, Connection), Error> {
        Ok(self.server(self.find(None).await?, self.period()))
    }

    fn server(
        &self,
        Session { host, connection, identity }: Session,
        patience: Duration,
    ) -> (Server, Connection) {
        let activity = connection.activity.clone();
        (Server { database: self.clone(), host, identity, patience, activity }, connection)
    }

    fn period(&self) -> Duration {
        self.connect_timeout.map_or(NETWORK_TIMEOUT, |limit| limit.min(NETWORK_TIMEOUT))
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

    /// For a reader, which cannot go on elsewhere. It gives `step` up if the server answers nobody.
    pub(crate) async fn unless_hung<T>(
        &self,
        witness: Option<&Witness>,
        step: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let hung = async {
            loop {
                sleep(self.database.period()).await;
                let sign = match witness.and_then(Witness::session) {
                    Some(session) => {
                        self.database
                            .in_time(async { Ok(session.batch_execute("SELECT").await?) })
                            .await
                    }
                    None => Box::pin(self.log_in()).await.map(drop),
                };
                if let Err(silent @ Failure::Silent(_)) = sign {
                    return Error::Unreachable(silent.to_string());
                }
            }
        };
        tokio::select! {
            outcome = step => outcome,
            failure = hung => Err(failure),
        }
    }

    /// For an exporter. It returns only if a step is slow and another server is ready to take this one's place. That is
    /// either the one that comes with the error, or one that this host now leads to.
    pub(crate) async fn watch(&self) -> (Error, Option<(Self, Connection)>) {
        let mut silences = BTreeMap::new();
        let mut known = self.identity.clone();
        let primary = format!("SELECT {IDENTITY} WHERE NOT pg_is_in_recovery()");
        loop {
            self.activity.next_delay(self.database.period()).await;
            let (silent, patience) = match self.log_in().await {
                Ok(mut connection) => {
                    match timeout(self.patience, ask(&connection.client, &primary)).await {
                        Ok(Ok(Some(now))) if *known.get_or_insert(now.clone()) != now => {
                            return (
                                Error::NotReady(
                                    "another server has taken the place of the first".into(),
                                ),
                                None,
                            );
                        }
                        Ok(Ok(_)) => {
                            let ending = end_the_frozen(&mut connection, &mut silences);
                            // Without a session or the right to end another's, there is nothing to do but wait.
                            timeout(NETWORK_TIMEOUT, ending).await.ok();
                            continue;
                        }
                        Ok(Err(_)) => continue,
                        Err(_) => (Failure::Silent(self.patience), self.patience.saturating_mul(2)),
                    }
                }
                Err(silent @ Failure::Silent(_)) => (silent, self.patience),
                Err(_) => continue,
            };
            if let Ok(other @ Session { identity: Some(_), .. }) =
                self.database.find(Some(&self.host)).await
            {
                return (
                    Error::Unreachable(silent.to_string()),
                    Some(self.database.server(other, patience)),
                );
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
