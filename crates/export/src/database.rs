//! Connecting to PostgreSQL, and loading rows into it in bulk.

mod certificate;
mod connection;
mod hosts;
mod options;
mod password;
mod protection;
mod server;
mod syntax;
mod trust;
mod witness;

use std::{error::Error as _, fmt::Write, path::PathBuf, pin::pin, str::FromStr, time::Duration};

use bytes::Bytes;
use futures::SinkExt;
use tokio_postgres::{Config, error::SqlState};

pub(crate) use self::{
    connection::{Activity, Connection, Transaction},
    server::Server,
    witness::Witness,
};
use self::{
    hosts::{Host, SESSION_KINDS},
    options::Options,
    protection::Protection,
};
use crate::Error;

const COPY_CHUNK_BYTES: usize = 256 << 10;
const NETWORK_TIMEOUT: Duration = Duration::from_secs(10);
/// Keep-alives are sent only while nothing is on its way. Without this, Linux sends data to a server that
/// has vanished for a quarter of an hour.
const UNCONFIRMED_TIMEOUT: Duration = Duration::from_secs(30);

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
#[derive(Clone)]
pub struct Database {
    /// All that the hosts have in common.
    config: Config,
    hosts: Vec<Host>,
    shuffles: bool,
    /// One of [`SESSION_KINDS`].
    passes: &'static [Option<&'static str>],
    /// For the whole login at one address.
    connect_timeout: Option<Duration>,
    password_file: Option<PathBuf>,
    protection: Protection,
}

impl FromStr for Database {
    type Err = Error;

    fn from_str(url: &str) -> Result<Self, Error> {
        let options = Options::read(url)?;
        let hosts = Host::list(&options)?;
        let mut config = common_config(&options)?;
        let protection = Protection::decide(&options, &hosts, &mut config)?;
        let orders = [("disable", false), ("random", true)];
        let limit = options.number("connect_timeout")?.map_or(NETWORK_TIMEOUT, seconds);
        Ok(Self {
            config,
            hosts,
            shuffles: options.choice("load_balance_hosts", &orders)?.unwrap_or(false),
            passes: options.choice("target_session_attrs", SESSION_KINDS)?.unwrap_or(&[None]),
            connect_timeout: (!limit.is_zero()).then_some(limit),
            password_file: options.text("passfile").map(PathBuf::from),
            protection,
        })
    }
}

fn common_config(options: &Options) -> Result<Config, Error> {
    let mut config = Config::new();
    if let Some(user) = options.text("user") {
        config.user(user);
    }
    if let Some(password) = options.text("password") {
        config.password(password);
    }
    if let Some(name) = options.text("dbname") {
        config.dbname(name);
    }
    if let Some(settings) = options.text("options") {
        config.options(settings);
    }
    let name = options.text("application_name").or(options.text("fallback_application_name"));
    config.application_name(name.unwrap_or("tallyrun export"));

    let positive = |name| options.number(name).map(|number| number.filter(|&it| it > 0));
    config.keepalives(options.number("keepalives")? != Some(0));
    config.keepalives_idle(positive("keepalives_idle")?.map_or(NETWORK_TIMEOUT, seconds));
    config.keepalives_interval(positive("keepalives_interval")?.map_or(NETWORK_TIMEOUT, seconds));
    if let Some(count) = positive("keepalives_count")? {
        config.keepalives_retries(count);
    }
    let limit_ms = options.number("tcp_user_timeout")?;
    config.tcp_user_timeout(
        limit_ms.map_or(UNCONFIRMED_TIMEOUT, |ms| Duration::from_millis(ms.into())),
    );
    Ok(config)
}

fn seconds(count: u32) -> Duration {
    Duration::from_secs(count.into())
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

/// A lost connection, a rolled-back transaction, a lack of resources, a lock, a failing disk, or a server that is
/// starting or stopping. A pooler may also pass on a refused login, or lend a session with another's statement in it.
pub(crate) fn may_pass(error: &tokio_postgres::Error) -> bool {
    const CLASSES: [&str; 9] = ["08", "25", "28", "3D", "40", "53", "55", "57", "58"];
    error.code().is_none_or(|state| {
        CLASSES.iter().any(|class| state.code().starts_with(class))
            || *state == SqlState::DUPLICATE_PSTATEMENT
    })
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
