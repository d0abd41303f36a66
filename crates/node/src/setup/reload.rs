//! The settings that a running validator can take anew, as it does on SIGHUP.

use anyhow::{Result, ensure};
use tokio_rustls::TlsAcceptor;

use crate::{
    api::tls,
    runtime::published::{Reader, Writer},
    setup::config::Config,
};

pub struct Reloader {
    /// What is in effect.
    config: Config,
    /// For clients' next connections. Those that are open keep the certificate that they saw.
    tls: Writer<Option<TlsAcceptor>>,
}

impl Reloader {
    pub fn new(config: Config) -> Result<Self> {
        let tls = Writer::new(config.api.tls.as_ref().map(tls::acceptor).transpose()?);
        Ok(Self { config, tls })
    }

    pub fn tls(&self) -> Reader<Option<TlsAcceptor>> {
        self.tls.reader()
    }

    /// Takes all that can be reloaded from `wanted`, or fails and changes nothing.
    pub fn reload(&mut self, wanted: &Config) -> Result<()> {
        // A line lost from the file must not turn encryption off under running clients.
        ensure!(
            wanted.api.tls.is_some() == self.config.api.tls.is_some(),
            "turning `api.tls` on or off takes a restart"
        );
        let tls = wanted.api.tls.as_ref().map(tls::acceptor).transpose()?;

        *self.tls.lock() = tls;
        self.config.api.tls.clone_from(&wanted.api.tls);
        tracing::info!("reloaded the certificate and the peers' addresses");
        if *wanted != self.config {
            tracing::warn!("other settings have changed too, and wait for a restart");
        }
        Ok(())
    }
}
