//! A connection, and its transactions.

use std::{
    ops::Deref,
    sync::{Arc, Mutex, Weak},
    time::Duration,
};

use tokio::{task::AbortHandle, time::Instant};
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::Error;

/// A bulk load outlasts the limits that are meant for queries, of which `transaction_timeout` came with PostgreSQL 17.
const SETTINGS: &str = "
    SET LOCAL statement_timeout = 0;
    SET LOCAL lock_timeout = 0;
    SET LOCAL idle_in_transaction_session_timeout = '5min';
    SET LOCAL work_mem = '64MB';
    SET LOCAL jit = off;
    SELECT set_config('transaction_timeout', '0', true) WHERE current_setting('transaction_timeout', true) <> '0'";
/// Each transaction of an exporter shares the advisory lock with this key, by which the others recognise it.
pub(super) const BADGE: i64 = i64::from_be_bytes(*b"tallyrun");

/// Tells one server's database from another's, whatever stands before them.
pub(super) const IDENTITY: &str =
    "concat_ws(' ', extract(epoch FROM pg_postmaster_start_time()), current_database())";

/// The value that the last statement selects. It prepares nothing.
pub(super) async fn ask(
    client: &Client,
    statements: &str,
) -> Result<Option<String>, tokio_postgres::Error> {
    let value = |message| match message {
        SimpleQueryMessage::Row(row) => Some(row.try_get(0).ok().flatten().map(String::from)),
        _ => None,
    };
    Ok(client.simple_query(statements).await?.into_iter().rev().find_map(value).flatten())
}

/// Runs nothing outside a transaction, because a pooler may lend the session to another program between two.
///
/// For the same reason a setting is made with `SET LOCAL`, and a row is dropped before its transaction ends,
/// since it keeps its statement prepared.
pub(crate) struct Connection {
    pub(super) client: Client,
    driver: AbortHandle,
    pub(super) activity: Activity,
}

impl Connection {
    pub(super) fn new(client: Client, driver: AbortHandle) -> Self {
        Self { client, driver, activity: Activity::default() }
    }

    /// No transaction may wait for another to begin, since a pooler may have no second session until the first is back.
    pub(crate) async fn transaction(&mut self) -> Result<Transaction<'_>, Error> {
        let sql = Transaction { _began: self.activity.begin(), connection: self, is_open: true };
        // The locks rely on seeing what others have committed.
        let begin = format!(
            "BEGIN ISOLATION LEVEL READ COMMITTED; {SETTINGS}; SELECT pg_advisory_xact_lock_shared({BADGE})"
        );
        sql.batch_execute(&begin).await?;
        Ok(sql)
    }

    /// All that is asked from now on is of one moment, and in one transaction. It also gives that server's [`IDENTITY`].
    pub(crate) async fn into_snapshot(self) -> Result<(Client, Option<String>), Error> {
        let begin = format!(
            "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY; {SETTINGS}; SELECT {IDENTITY}"
        );
        let identity = ask(&self.client, &begin).await?;
        Ok((self.client, identity))
    }
}

/// Unless it is committed, it takes its connection with it. A `ROLLBACK` would give the session back to a pool, with
/// any statement that was just being prepared.
pub(crate) struct Transaction<'a> {
    connection: &'a Connection,
    is_open: bool,
    _began: Arc<Instant>,
}

impl Transaction<'_> {
    pub(crate) async fn commit(mut self) -> Result<(), tokio_postgres::Error> {
        self.batch_execute("COMMIT").await?;
        self.is_open = false;
        Ok(())
    }
}

impl Deref for Transaction<'_> {
    type Target = Client;

    fn deref(&self) -> &Client {
        &self.connection.client
    }
}

impl Drop for Transaction<'_> {
    fn drop(&mut self) {
        if self.is_open {
            self.connection.driver.abort();
        }
    }
}

/// When each open transaction of some connections began, the oldest first.
#[derive(Clone, Default)]
pub(crate) struct Activity(Arc<Mutex<Vec<Weak<Instant>>>>);

impl Activity {
    pub(crate) fn begin(&self) -> Arc<Instant> {
        let mut open = self.0.lock().expect("nothing panics under it");
        let began = Arc::new(Instant::now());
        open.retain(|began| began.strong_count() > 0);
        open.push(Arc::downgrade(&began));
        began
    }

    /// Waits for a `period`, and then until a transaction is as old as that. Returns its age.
    pub(crate) async fn next_delay(&self, period: Duration) -> Duration {
        let mut age = Duration::ZERO;
        while age < period {
            tokio::time::sleep(period - age).await;
            let open = self.0.lock().expect("nothing panics under it");
            age = open.iter().find_map(Weak::upgrade).map_or(Duration::ZERO, |it| it.elapsed());
        }
        age
    }
}
