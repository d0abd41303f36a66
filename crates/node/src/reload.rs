//! The settings that a running validator can take anew, as it does on SIGHUP.

use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use tallyrun_net::is_host_and_port;
use tallyrun_protocol::Genesis;

use crate::{
    api::tls,
    mailbox::{Input, Mailbox},
    runtime::published::Writer,
    setup::{config::Config, identity},
};

pub(crate) struct Reloader {
    /// What is in effect.
    pub config: Writer<Arc<Config>>,
    pub ordering: Mailbox,
    genesis: Arc<Genesis>,
    /// For clients' next connections. Those that are open keep the certificate that they saw.
    pub tls: Writer<Option<tls::Certified>>,
}

impl Reloader {
    pub(crate) fn new(config: Config, genesis: Arc<Genesis>, ordering: Mailbox) -> Result<Self> {
        if config.api.tls.is_none() && config.api.urls.iter().any(|url| url.starts_with("https:")) {
            tracing::warn!(
                "`api.urls` has an https URL but `api.tls` is off, so members fail unless a proxy adds TLS"
            );
        }
        let tls = Writer::new(config.api.tls.as_ref().map(tls::read).transpose()?);
        Ok(Self { config: Writer::new(config.into()), ordering, genesis, tls })
    }

    /// Takes all that can be reloaded from `wanted`, or fails and changes nothing.
    pub(crate) fn reload(&mut self, wanted: &Config) -> Result<()> {
        let mut next = Config::clone(&self.config.lock());
        let addresses = &wanted.peers.addresses;
        identity::check_addresses(wanted, &self.genesis)?;
        for address in addresses {
            ensure!(is_host_and_port(address), "write the address {address:?} as host:port");
        }
        // A line lost from the file must not turn encryption off under running clients.
        ensure!(
            wanted.api.tls.is_some() == next.api.tls.is_some(),
            "turning `api.tls` on or off takes a restart"
        );
        let tls = wanted.api.tls.as_ref().map(tls::read).transpose()?;
        // A start takes such a one, since the network needs the validator's vote all the same.
        if let Some(trouble) = tls.as_ref().and_then(tls::Certified::trouble) {
            bail!(trouble);
        }

        *self.tls.lock() = tls;
        (next.api.tls, next.peers.addresses) = (wanted.api.tls.clone(), addresses.clone());
        let next = Arc::new(next);
        *self.config.lock() = next.clone();
        self.ordering.tell(Input::Reloaded(next.clone()));
        tracing::info!("reloaded the certificate and the peers' addresses");
        if *wanted != *next {
            tracing::warn!("other settings have changed too, and wait for a restart");
        }
        Ok(())
    }
}
