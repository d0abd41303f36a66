//! `network.json`: where a network's genesis and validators are to be found.
//!
//! The genesis has to be trusted, and two thirds of the addresses. Within that a wrong address can cost time,
//! but never a right answer.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize, Serializer};
use tallyrun_client::Url;
use tallyrun_node::genesis_file;
use tallyrun_protocol::{Digest, Genesis};

use crate::{dates::TimeOfDay, files};

pub(crate) const FILE_NAME: &str = "network.json";

#[derive(Serialize, Deserialize)]
pub(crate) struct Network {
    /// The hash of the genesis.
    pub network: Digest,
    /// Relative to this file.
    pub genesis: PathBuf,
    /// In the order of their seats. The last to have joined may be missing.
    pub validators: Vec<Listing>,
    /// What a date of settlement without a time means. All members' files must agree. It is midnight by default.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub settlement_time: Option<TimeOfDay>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Listing {
    pub name: String,
    /// A URL, for clients.
    #[serde(serialize_with = "without_password")]
    pub api: Url,
    /// `host:port`, for the other validators.
    pub peer: String,
    /// Whether it has left for good. It stays in the list, since its place is its seat.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub gone: bool,
    #[serde(flatten)]
    pub process: Option<Process>,
}

fn without_password<S: Serializer>(url: &Url, to: S) -> Result<S::Ok, S::Error> {
    to.collect_str(url)
}

/// A validator of a development network, on this machine.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Process {
    pub pid: u32,
    pub dir: PathBuf,
    /// The program and the arguments that start it again.
    pub command: Vec<String>,
}

#[derive(clap::Args)]
pub(crate) struct NetworkArg {
    /// The file that names the network's genesis and validators, or its folder
    #[arg(long, env = "TALLYRUN_NETWORK", default_value = "devnet", value_name = "PATH")]
    #[arg(global = true, help_heading = "Network")]
    network: PathBuf,
}

impl NetworkArg {
    pub(crate) fn read(&self) -> Result<(Network, Genesis)> {
        let path = &self.network;
        let path = if path.is_dir() { &path.join(FILE_NAME) } else { path };
        ensure!(
            path.exists(),
            "there is no network at {}; start one with `tallyrun devnet`, or give --network",
            path.display()
        );
        let mut network: Network = files::read_json(path, "a network file")?;
        network.genesis = path.parent().unwrap_or(Path::new("")).join(&network.genesis);
        let genesis = genesis_file::read(&network.genesis)?;
        ensure!(
            genesis.network() == network.network
                && genesis.validators.len() <= network.validators.len(),
            "{} is not the genesis that {} describes; get fresh copies of both",
            network.genesis.display(),
            path.display()
        );
        Ok((network, genesis))
    }
}
