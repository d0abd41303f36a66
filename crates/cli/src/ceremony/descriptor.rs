//! What a validator publishes about itself, signed with the key that it publishes.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use http::Uri;
use serde::{Deserialize, Serialize};
use tallyrun_protocol::{Digest, Signature, Validator};

use crate::{files, network::Listing, output::Output};

/// Print a validator's signed descriptor, which holds no secret
#[derive(clap::Args)]
#[command(after_help = "Example:
  tallyrun genesis describe --key validator.key --network-name quayline --name alder \\
      --peer alder.example:7640 --api https://alder.example:8640 > alder.json")]
pub(crate) struct Args {
    /// The validator's secret key
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The network to be founded
    #[arg(long, value_name = "NAME")]
    network_name: String,
    /// The validator's name
    #[arg(long)]
    name: String,
    /// Where the other validators reach it
    #[arg(long, value_name = "HOST:PORT")]
    peer: String,
    /// Where clients reach it
    #[arg(long, value_name = "URL")]
    api: String,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Descriptor {
    network_name: String,
    pub validator: Validator,
    peer: String,
    api: String,
    signature: Signature,
}

pub(crate) fn run(args: Args, output: Output) -> Result<()> {
    let file = crate::key::read_validators(&args.key)?;
    ensure!(!file.development, "everybody knows a development key; make one with `keys new`");
    let keys = file.validator_keys()?;
    let Args { network_name, name, peer, api, .. } = args;
    let (validator, signature) = (keys.describe(&network_name, name), Signature([0; 64]));
    let mut descriptor = Descriptor { network_name, validator, peer, api, signature };
    descriptor.signature = keys.identity.sign(&descriptor.digest());
    descriptor.check()?;
    output.print(&descriptor, serde_json::to_string_pretty(&descriptor)?);
    Ok(())
}

impl Descriptor {
    pub(crate) fn read(path: &Path, network_name: &str) -> Result<Self> {
        let descriptor: Self = files::read_json(path, "a descriptor")?;
        let name = path.display();
        descriptor.check().map_err(|error| error.context(name.to_string()))?;
        let theirs = &descriptor.network_name;
        ensure!(theirs == network_name, "{name} is for the network `{theirs}`; ask for a new one");
        Ok(descriptor)
    }

    pub(crate) fn listing(self) -> Listing {
        Listing {
            name: self.validator.name,
            api: self.api.into(),
            peer: self.peer,
            gone: false,
            process: None,
        }
    }

    fn digest(&self) -> Digest {
        Digest::of("descriptor", &(&self.network_name, &self.validator, &self.peer, &self.api))
    }

    /// The text ends up on the terminals and in the configs of those who distrust its author.
    fn check(&self) -> Result<()> {
        let Self { validator, peer, api, signature, .. } = self;
        ensure!(
            validator.identity_key.verifies(&self.digest(), signature),
            "it was changed after it was signed; ask its author for a fresh copy"
        );
        let is_plain = |text: &str, also: &str| {
            let allowed =
                |c: char| c.is_ascii_alphanumeric() || "._-".contains(c) || also.contains(c);
            (1..=255).contains(&text.len()) && text.chars().all(allowed)
        };
        ensure!(is_plain(&validator.name, ""), "a name has only letters, digits and `._-`");
        let has_port = peer.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
        ensure!(is_plain(peer, ":[]") && has_port, "the peer address must be HOST:PORT");
        ensure!(
            !api.contains('@'),
            "a descriptor is public, so its URL must have no password; members add theirs to network.json"
        );
        let scheme = |uri: Uri| uri.scheme_str().map(str::to_owned);
        ensure!(
            matches!(api.parse().ok().and_then(scheme).as_deref(), Some("http" | "https")),
            "the API must be a URL such as https://alder.example:8640"
        );
        Ok(())
    }
}
