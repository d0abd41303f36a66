//! What a validator must be told about its links.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyrun_protocol::{Digest, PublicKey, ValidatorId};

use crate::delay::Delays;

/// No network has longer frames.
pub const MAX_FRAME_BYTES: usize = 16 << 20;

/// Every seat's identity key and `host:port`, our own included, in the order of their ids. A vacant
/// seat has neither.
pub type Roster = Vec<Option<(PublicKey, String)>>;

/// The network to join.
#[derive(Clone, Debug)]
pub struct Config {
    /// A peer that names another network is refused.
    pub network: Digest,
    pub validators: Roster,
    /// A peer that begins a longer frame loses its connection, so that unfinished frames hold little.
    pub max_frame_bytes: usize,
    pub delays: Delays,
    pub tuning: Tuning,
}

impl Config {
    pub(crate) fn occupied(&self) -> impl Iterator<Item = (ValidatorId, &(PublicKey, String))> {
        let seats = (0..).map(ValidatorId).zip(&self.validators);
        seats.filter_map(|(id, seat)| Some((id, seat.as_ref()?)))
    }

    pub(crate) fn keys(&self) -> Vec<Option<PublicKey>> {
        self.validators.iter().map(|seat| seat.as_ref().map(|(key, _)| *key)).collect()
    }
}

/// Settings that trade latency against CPU. The defaults follow the size of the network.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// How long a lazy frame may wait to share a packet with another frame.
    pub lazy_ms: u32,
    /// Read all sockets together this often, instead of waking for each arrival. Zero turns it off.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub read_interval_ms: Option<u32>,
    /// How fast one peer may send. Each packet and frame is charged some KiB on top of its length.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub peer_mib_per_second: Option<u32>,
}

impl Default for Tuning {
    fn default() -> Self {
        Self { lazy_ms: 120, read_interval_ms: None, peer_mib_per_second: None }
    }
}

impl Tuning {
    pub(crate) fn lazy_wait(&self) -> Duration {
        Duration::from_millis(self.lazy_ms.into())
    }

    pub(crate) fn read_interval(&self, validators: usize) -> Duration {
        let by_size = (validators as u64 / 48).min(8);
        Duration::from_millis(self.read_interval_ms.map_or(by_size, u64::from))
    }

    pub(crate) fn peer_bytes_per_second(&self, validators: usize) -> u64 {
        let by_size = (4096 / validators as u64).max(32);
        self.peer_mib_per_second.map_or(by_size, u64::from).max(1) << 20
    }
}
