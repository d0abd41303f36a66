//! `tallyrun pass`.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tallyrun_client::{Url, now};
use tallyrun_protocol::Pass;

use crate::{
    key::KeyArg,
    network::NetworkArg,
    output::{Exit, Output},
};

/// Print a pass, which tells a validator who is asking, for the console or curl
///
/// Whoever holds it can read the ledger until it expires. With --url it can also submit envelopes on the
/// key's credit at that validator. It cannot sign one.
#[derive(clap::Args)]
#[command(after_help = "Example:
  curl -H \"Authorization: Bearer $(tallyrun pass member.key)\" https://one.example:8640/v1/assets")]
pub(crate) struct Args {
    /// The secret key of a party, a governor or a validator: a file or a pkcs11: URI
    key: KeyArg,
    /// The validator to submit to, as network.json has it
    #[arg(long)]
    url: Option<Url>,
    /// How long the pass lasts; at most a day
    #[arg(long, default_value = "8h", value_parser = humantime::parse_duration, value_name = "TIME")]
    lifetime: Duration,
    #[command(flatten)]
    network: NetworkArg,
}

pub(crate) fn run(Args { key, url, lifetime, network }: Args, output: Output) -> Result<Exit> {
    let longest = Duration::from_millis(Pass::MAX_LIFETIME_MS);
    ensure!(lifetime <= longest, "validators refuse a pass that lasts for more than a day");
    let signer = key.open()?;
    let key = signer.public();
    let expiry = now() + lifetime.as_millis() as u64;
    let url =
        url.map(|url| url.public().context("--url must be such as https://alder.example:8640"));
    let url = Pass::hash_of(&url.transpose()?.unwrap_or_default());
    let signature = signer.sign_now(&Pass::claim(network.read()?.0.network, key, expiry, url))?;
    let pass = Pass { key, expiry, url, signature };
    output.print(&json!({ "pass": pass.to_string(), "expiry": pass.expiry }), pass);
    Ok(Exit::Done)
}
