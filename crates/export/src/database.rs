//! Connecting to PostgreSQL, and loading rows into it in bulk.

mod protection;

use std::{error::Error as _, fmt::Write, pin::pin, str::FromStr, time::Duration};

use bytes::Bytes;
use futures::SinkExt;
use tokio_postgres::{Client, Config, Transaction};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::Error;

const COPY_CHUNK_BYTES: usize = 256 << 10;
const NETWORK_TIMEOUT: Duration = Duration::from_secs(10);
/// The locks rely on seeing what others have committed, and a bulk load outlasts a timeout that is meant for
/// queries. An exporter that has frozen inside a transaction must not lock its successor out for ever.
const SETTINGS: &str = "
    SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
    SET LOCAL statement_timeout = 0;
    SET LOCAL idle_in_transaction_session_timeout = '5min';
    SET LOCAL work_mem = '64MB';
    SET LOCAL jit = off";

/// Where the database is: a `postgresql://` URL, or `key=value` pairs.
pub struct Database {
    config: Config,
    tls: MakeRustlsConnect,
}

impl FromStr for Database {
    type Err = Error;

    fn from_str(url: &str) -> Result<Self, Error> {
        let mut config: Config = url.parse().map_err(Error::Url)?;
        let tls = protection::decide(&mut config)?;
        config.application_name("tallyrun export").connect_timeout(NETWORK_TIMEOUT);
        config.keepalives_idle(NETWORK_TIMEOUT).keepalives_interval(NETWORK_TIMEOUT);
        Ok(Self { config, tls })
    }
}

impl Database {
    pub(crate) async fn connect(&self) -> Result<Connection, tokio_postgres::Error> {
        let (client, connection) = self.config.connect(self.tls.clone()).await?;
        tokio::spawn(connection);
        Ok(Connection(client))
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
