//! The server that was found among the hosts, and what is done when it keeps a transaction waiting.
//!
//! No step has a time limit, since a large block on a slow database may need any time. Instead, a further connection
//! finds out whether the server hangs, or a frozen exporter is in the way. No transaction waits for that one.

use std::{collections::BTreeMap, time::Duration};

use tokio::time::sleep;
use tokio_postgres::types::Type;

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

/// A pooler answers logins by itself, so only a query shows whether its server is at our step. It also keeps that
/// query waiting while it has no session to lend, so a step is given up only after so many in a row.
const QUERIES_IN_VAIN: u32 = 6;
/// Whether another transaction of this user's may have been open for so many seconds.
const AT_A_STEP: &str = "
    SELECT FROM pg_stat_activity
    WHERE (datname, usename) = (current_database(), session_user) AND pid <> pg_backend_pid()
      AND state IS DISTINCT FROM 'idle' AND (xact_start > now() - make_interval(secs => $1)) IS NOT TRUE";

/// For how many queries in vain an exporter waits. It doubles whenever that gives a step up, which may have been a
/// long one in a pool's only session.
pub(crate) struct Forbearance(u32);

impl Default for Forbearance {
    fn default() -> Self {
        Self(QUERIES_IN_VAIN)
    }
}

/// Why a server is left, and the one that is ready in its place.
pub(crate) type Departure = (Error, Option<(Server, Connection)>);

pub(crate) struct Server {
    database: Database,
    host: Host,
    pub activity: Activity,
}

impl Database {
    pub(crate) async fn connect(&self) -> Result<(Server, Connection), Error> {
        self.connect_except(None).await
    }

    async fn connect_except(&self, except: Option<&Host>) -> Result<(Server, Connection), Error> {
        let (host, connection) = self.find(except).await?;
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

    /// Fails unless the server that now answers at this address is at a step that may be ours.
    async fn find_the_step(&self, connection: &Connection) -> Result<(), Failure> {
        let age = self.period().as_secs_f64() / 2.0;
        let ask = async {
            // One message with an unnamed statement leaves nothing in a pool's session.
            let steps = connection.client.query_typed(AT_A_STEP, &[(&age, Type::FLOAT8)]).await?;
            if steps.is_empty() { Err(Failure::StepLost) } else { Ok(()) }
        };
        self.database.in_time(ask).await
    }

    /// For a reader, which cannot go on elsewhere. It gives `step` up if the server answers nobody.
    pub(crate) async fn unless_hung<T>(
        &self,
        step: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let hung = async {
            let mut in_vain = 0;
            loop {
                sleep(self.period()).await;
                match Box::pin(self.log_in()).await {
                    Ok(connection) => match self.find_the_step(&connection).await {
                        Ok(()) | Err(Failure::Refused(_)) => in_vain = 0,
                        Err(failure) if in_vain + 1 >= QUERIES_IN_VAIN => return failure,
                        Err(_) => in_vain += 1,
                    },
                    Err(silent @ Failure::Silent(_)) => return silent,
                    Err(_) => {}
                }
            }
        };
        tokio::select! {
            outcome = step => outcome,
            failure = hung => Err(Error::Unreachable(failure.to_string())),
        }
    }

    /// For an exporter. It returns only if this server answers nobody and another is ready to take its place, be it
    /// behind the same pooler.
    pub(crate) async fn watch(&self, forbearance: &mut Forbearance) -> Departure {
        let (mut silences, mut in_vain) = (BTreeMap::new(), 0);
        loop {
            let age = self.activity.next_delay(self.period()).await;
            let failure = match self.log_in().await {
                Ok(mut connection) => match self.find_the_step(&connection).await {
                    Ok(()) | Err(Failure::Refused(_)) => {
                        in_vain = 0;
                        let ending = end_the_frozen(&mut connection, &mut silences);
                        // Without a session or the right to end another's, there is nothing to do but wait.
                        tokio::time::timeout(NETWORK_TIMEOUT, ending).await.ok();
                        continue;
                    }
                    Err(failure) => {
                        in_vain += 1;
                        // The earlier queries may have been about a step that has ended.
                        if in_vain < forbearance.0 || age < self.period() * forbearance.0 {
                            continue;
                        }
                        failure
                    }
                },
                Err(silent @ Failure::Silent(_)) => silent,
                Err(_) => continue,
            };
            let is_lost = matches!(failure, Failure::StepLost);
            let successor = if is_lost { None } else { self.successor().await };
            if is_lost || successor.is_some() {
                if in_vain >= forbearance.0 {
                    forbearance.0 = forbearance.0.saturating_mul(2);
                }
                return (Error::Unreachable(failure.to_string()), successor);
            }
        }
    }

    async fn successor(&self) -> Option<(Self, Connection)> {
        let (other, connection) = self.database.connect_except(Some(&self.host)).await.ok()?;
        let answer = other.find_the_step(&connection).await;
        (!matches!(answer, Err(Failure::Silent(_)))).then_some((other, connection))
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
