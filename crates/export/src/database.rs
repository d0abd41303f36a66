//! Connecting to PostgreSQL, and loading rows into it in bulk.

use std::{error::Error as _, fmt::Write, pin::pin, str::FromStr, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::SinkExt;
use tokio_postgres::{Client, Config, Transaction, config::SslMode};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::Error;

const COPY_CHUNK_BYTES: usize = 256 << 10;
const NETWORK_TIMEOUT: Duration = Duration::from_secs(10);
/// An exporter that has frozen inside a transaction must not lock its successor out for ever.
const SETTINGS: &str =
    "SET idle_in_transaction_session_timeout = '5min'; SET work_mem = '64MB'; SET jit = off";

/// Where the database is: a `postgresql://` URL, or `key=value` pairs.
pub struct Database(Config);

impl FromStr for Database {
    type Err = Error;

    fn from_str(url: &str) -> Result<Self, Error> {
        let mut config: Config = url.parse().map_err(Error::Url)?;
        // TLS that falls back to nothing protects nothing, and most servers' certificates are their
        // own, which the check would refuse.
        if config.get_ssl_mode() == SslMode::Prefer {
            config.ssl_mode(SslMode::Disable);
        }
        config.application_name("tallyrun export").connect_timeout(NETWORK_TIMEOUT);
        config.keepalives_idle(NETWORK_TIMEOUT).keepalives_interval(NETWORK_TIMEOUT);
        Ok(Self(config))
    }
}

impl Database {
    pub(crate) async fn connect(&self) -> Result<Client, tokio_postgres::Error> {
        let mut roots = rustls::RootCertStore::empty();
        if self.0.get_ssl_mode() != SslMode::Disable {
            roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        }
        #[expect(deprecated, reason = "ring is not post-quantum, but needs only a C compiler")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let tls = rustls::ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .expect("ring has the default versions")
            .with_root_certificates(roots)
            .with_no_client_auth();
        let (client, connection) = self.0.connect(MakeRustlsConnect::new(tls)).await?;
        tokio::spawn(connection);
        client.batch_execute(SETTINGS).await?;
        Ok(client)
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
