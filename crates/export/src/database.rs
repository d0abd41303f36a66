//! Connecting to PostgreSQL, and loading rows into it in bulk.

mod options;
mod password;
mod protection;

use std::{error::Error as _, fmt::Write, pin::pin, str::FromStr, time::Duration};

use bytes::Bytes;
use futures::SinkExt;
use tokio_postgres::{Client, Config, Transaction, config::SslMode, error::SqlState};

use self::protection::Protection;
use crate::Error;

const COPY_CHUNK_BYTES: usize = 256 << 10;
const NETWORK_TIMEOUT: Duration = Duration::from_secs(10);
/// Keep-alives are sent only while nothing is on its way. Without this, Linux sends data to a server that
/// has vanished for a quarter of an hour.
const UNCONFIRMED_TIMEOUT: Duration = Duration::from_secs(30);
/// The locks rely on seeing what others have committed, and a bulk load outlasts a timeout that is meant for
/// queries. An exporter that has frozen inside a transaction must not lock its successor out for ever.
const SETTINGS: &str = "
    SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
    SET LOCAL statement_timeout = 0;
    SET LOCAL idle_in_transaction_session_timeout = '5min';
    SET LOCAL work_mem = '64MB';
    SET LOCAL jit = off";

/// A `postgresql://` URL, or `key=value` pairs, as it was given. It cannot be printed, since it may hold a password.
#[derive(Clone)]
pub struct DatabaseUrl(String);

impl From<String> for DatabaseUrl {
    fn from(text: String) -> Self {
        Self(text)
    }
}

impl DatabaseUrl {
    pub fn database(&self) -> Result<Database, Error> {
        self.0.parse()
    }
}

/// Where the database is, and how to reach it.
pub struct Database {
    config: Config,
    protection: Protection,
}

impl FromStr for Database {
    type Err = Error;

    fn from_str(url: &str) -> Result<Self, Error> {
        let mut url = url.to_owned();
        let mode = options::take(&mut url, "sslmode");
        let authorities = options::take(&mut url, "sslrootcert");
        let mut config: Config = url.parse().map_err(|error| malformed(&error))?;
        // Errors repeat these, and so does the server's log.
        let names = [
            config.get_user(),
            config.get_dbname(),
            config.get_options(),
            mode.as_deref(),
            authorities.as_deref(),
        ];
        if names.into_iter().flatten().any(has_swallowed_a_password) {
            return Err(Error::Url("has a password within another of its parts".into()));
        }
        let protection = protection::decide(&mut config, mode, authorities)?;
        if config.get_tcp_user_timeout().is_none() {
            config.tcp_user_timeout(UNCONFIRMED_TIMEOUT);
        }
        config.application_name("tallyrun export").connect_timeout(NETWORK_TIMEOUT);
        config.keepalives_idle(NETWORK_TIMEOUT).keepalives_interval(NETWORK_TIMEOUT);
        Ok(Self { config, protection })
    }
}

fn malformed(error: &tokio_postgres::Error) -> Error {
    // Only this reason of the driver's quotes nothing but the name of an option that it knows.
    let reason = error.source().map(ToString::to_string);
    Error::Url(match reason.filter(|reason| reason.starts_with("invalid value for option")) {
        Some(reason) => format!("has an {reason}"),
        None => "is malformed, or has an unknown option".into(),
    })
}

fn has_swallowed_a_password(name: &str) -> bool {
    let name = name.to_lowercase();
    let mut words = name.split_inclusive(|it: char| !it.is_alphanumeric() && !"._".contains(it));
    name.contains("password=")
        || name.contains("://")
        || words.any(|word| ["pwd=", "pass=", "passwd="].contains(&word))
}

impl Database {
    pub(crate) async fn connect(&self) -> Result<Connection, tokio_postgres::Error> {
        let Protection { mode, fallback, .. } = self.protection;
        match (self.connect_with(mode).await, fallback) {
            (Err(first), Some(other)) if is_about_tls(&first) => {
                let second = self.connect_with(other).await;
                // A flaw in the certificate says more than that the server insists on TLS.
                let says_more = |second: &tokio_postgres::Error| match second.code() {
                    Some(_) => !is_about_tls(second),
                    None => explain(second).contains("certificate"),
                };
                second.map_err(|second| if says_more(&second) { second } else { first })
            }
            (outcome, _) => outcome,
        }
    }

    async fn connect_with(&self, mode: SslMode) -> Result<Connection, tokio_postgres::Error> {
        let mut config = self.config.clone();
        if config.get_password().is_none()
            && let Some(password) = password::find(&config)
        {
            config.password(password);
        }
        let (client, connection) =
            config.ssl_mode(mode).connect(self.protection.tls.clone()).await?;
        tokio::spawn(connection);
        Ok(Connection(client))
    }
}

/// Whether the handshake has failed, or the server has no rule for a connection of that kind.
fn is_about_tls(error: &tokio_postgres::Error) -> bool {
    match error.code() {
        Some(state) => {
            *state == SqlState::INVALID_AUTHORIZATION_SPECIFICATION
                || explain(error).contains("SSL")
        }
        None => error.to_string().contains("TLS"),
    }
}

/// Runs nothing outside a transaction, because a pooler may lend the session to another program between two.
///
/// For the same reason a setting is made with `SET LOCAL`, and a row is dropped before its transaction ends,
/// since it keeps its statement prepared.
pub(crate) struct Connection(Client);

impl Connection {
    pub(crate) async fn transaction(&mut self) -> Result<Transaction<'_>, Error> {
        let sql = self.0.transaction().await?;
        sql.batch_execute(SETTINGS).await?;
        Ok(sql)
    }

    /// All that is asked from now on is of one moment, and in one transaction.
    pub(crate) async fn into_snapshot(self) -> Result<Client, Error> {
        let settings = SETTINGS.replace("READ COMMITTED", "REPEATABLE READ, READ ONLY");
        self.0.batch_execute(&format!("BEGIN; {settings}")).await?;
        Ok(self.0)
    }
}

/// Runs `COPY target FROM STDIN`. `write` appends one item's rows in PostgreSQL's text format.
pub(crate) async fn copy<T>(
    transaction: &Transaction<'_>,
    target: &str,
    items: impl IntoIterator<Item = T>,
    mut write: impl FnMut(&mut String, T) -> std::fmt::Result,
) -> Result<(), Error> {
    let mut items = items.into_iter().peekable();
    if items.peek().is_none() {
        return Ok(());
    }
    let mut sink = pin!(transaction.copy_in(&format!("COPY {target} FROM STDIN")).await?);
    let mut text = String::new();
    for item in items {
        write(&mut text, item).expect("a string takes any text");
        if text.len() >= COPY_CHUNK_BYTES {
            sink.send(Bytes::from(std::mem::take(&mut text))).await?;
        }
    }
    sink.send(Bytes::from(text)).await?;
    sink.finish().await?;
    Ok(())
}

/// The same for rows that are already written.
pub(crate) async fn copy_text(
    transaction: &Transaction<'_>,
    target: &str,
    rows: String,
) -> Result<(), Error> {
    let lines = rows.split_inclusive('\n');
    copy(transaction, target, lines, |out, line| out.write_str(line)).await
}

pub(crate) fn bigint(number: u64) -> i64 {
    number.try_into().expect("heights, and the ids of what exists, are far smaller")
}

/// A lost connection, a rolled-back transaction, a lack of resources, or a server that is starting
/// or stopping.
pub(crate) fn may_pass(error: &tokio_postgres::Error) -> bool {
    error.code().is_none_or(|state| matches!(&state.code()[..2], "08" | "25" | "40" | "53" | "57"))
}

pub(crate) fn explain(error: &tokio_postgres::Error) -> String {
    match (error.as_db_error(), error.source()) {
        (Some(refusal), _) => refusal.message().into(),
        (None, Some(source)) => format!("{error}: {source}"),
        (None, None) => error.to_string(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn data_that_a_vanished_server_never_confirms_ends_the_connection() {
        let database: Database = "postgresql://host/books?sslmode=disable".parse().unwrap();
        assert_eq!(database.config.get_tcp_user_timeout(), Some(&UNCONFIRMED_TIMEOUT));
    }
}
