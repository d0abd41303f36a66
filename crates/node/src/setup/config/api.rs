//! The settings of the HTTP API.

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    num::{NonZeroU64, NonZeroUsize},
    path::PathBuf,
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tallyrun_protocol::PartyName;

use super::share_of_cores;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Api {
    pub listen: SocketAddr,
    /// Each URL by which members reach it, which their passes name. By default that of `listen`.
    pub urls: Vec<String>,
    pub threads: NonZeroUsize,
    pub readers: Readers,
    /// The venues and issuers that read everything although `readers` is `members`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub overseers: Vec<PartyName>,
    /// Without it the API is plain HTTP.
    pub tls: Option<Tls>,
    pub limits: Limits,
}

impl Default for Api {
    fn default() -> Self {
        Self {
            listen: (Ipv4Addr::LOCALHOST, 8640).into(),
            urls: Vec::new(),
            threads: share_of_cores(4),
            readers: Readers::Anyone,
            overseers: Vec::new(),
            tls: None,
            limits: Limits::default(),
        }
    }
}

/// Who may read the ledger. Health, status and metrics are open either way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Readers {
    Anyone,
    /// Parties, governors and validators, by their passes.
    Parties,
    /// The same, but a venue or an issuer that is no overseer reads only what proves its own envelopes.
    Members,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tls {
    /// A PEM file with the certificate, followed by those of its intermediate authorities.
    pub certificate: PathBuf,
    pub key: PathBuf,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// JSON takes about ten times the room of an envelope's canonical bytes.
    pub body_bytes: usize,
    /// For all clients' open requests and untaken replies. An address may hold as much as is left free.
    pub memory_mib: NonZeroUsize,
    /// At this many, a new connection takes the place of the one that has been idle longest.
    pub connections: usize,
    /// How long a client may take to send a request or to take more of an answer, and may stay idle.
    pub slow_client_ms: u64,
    pub address_connections: usize,
    /// The processor time that one address may use on the API's threads, and as much again on those
    /// that read history.
    pub address_cpu_ms_per_second: NonZeroU64,
    /// Addresses that stand for many clients, as a proxy's does, and have no limit on time or
    /// connections. Each of their connections has its own share of memory.
    pub shared_addresses: Vec<IpAddr>,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            body_bytes: 4 << 20,
            memory_mib: const { NonZeroUsize::new(256).unwrap() },
            connections: 4_096,
            slow_client_ms: 30_000,
            address_connections: 512,
            address_cpu_ms_per_second: const { NonZeroU64::new(250).unwrap() },
            shared_addresses: vec![Ipv4Addr::LOCALHOST.into(), Ipv6Addr::LOCALHOST.into()],
        }
    }
}

impl Limits {
    pub(crate) fn patience(&self) -> Duration {
        Duration::from_millis(self.slow_client_ms)
    }
}
