//! `tallyrun keys`.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Result, ensure};
use clap::Subcommand;
use serde_json::json;
use tallyrun_node::{KeyFile, Purpose};
use tallyrun_protocol::{Credentials, KeyUse, PartyId, ProvenKey, Role, ValidatorId};

use crate::{
    govern,
    key::{self, Key, KeyArg},
    network::NetworkArg,
    output::{self, Exit, Output},
};

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Make a secret key that only you can read, and print its public key
    New {
        /// Where to put it. An existing file is never replaced
        file: PathBuf,
        /// Make a validator's key, and not a member's, venue's, issuer's or governor's
        #[arg(long)]
        validator: bool,
        /// Write the well-known key of this party of every development network
        #[arg(long, value_name = "PARTY", conflicts_with = "validator")]
        development: Option<PartyId>,
    },
    /// Print the public key of a secret key
    Show {
        /// The secret key: a file or a pkcs11: URI
        file: KeyArg,
    },
    /// Print a public key with proof that you hold it, for one purpose in one network
    ///
    /// It needs the network's files but no connection, and what it prints holds no secret.
    Prove {
        /// The secret key: a file or a pkcs11: URI
        file: KeyArg,
        #[command(flatten)]
        usage: Usage,
        #[command(flatten)]
        network: NetworkArg,
    },
    /// Print a validator's public keys with proof that you hold them, to join or to replace its keys
    ///
    /// It needs the network's files but no connection, and what it prints holds no secret.
    Credentials {
        /// The validator's secret key
        file: PathBuf,
        /// The id of the validator that is to have them. A newcomer has none yet
        #[arg(long, value_name = "ID")]
        seat: Option<ValidatorId>,
        /// Where the other validators can reach it. A validator that gives none keeps its own
        #[arg(long, value_name = "HOST:PORT", required_unless_present = "seat")]
        address: Option<String>,
        #[command(flatten)]
        network: NetworkArg,
    },
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub(crate) struct Usage {
    /// As the key of a new party in this role, for `govern admit-party`
    #[arg(long, value_name = "ROLE", value_parser = govern::role())]
    admission: Option<Role>,
    /// As this party's next key, for `upkeep rotate-key`
    #[arg(long, value_name = "PARTY")]
    signing: Option<PartyId>,
    /// As this party's recovery key, for `upkeep set-recovery-key`
    #[arg(long, value_name = "PARTY")]
    recovery: Option<PartyId>,
    /// As the key of a new governor, for `govern change-governors`
    #[arg(long)]
    governor: bool,
}

pub(crate) fn run(command: Command, output: Output) -> Result<Exit> {
    let key = match command {
        Command::New { file, validator, development } => {
            ensure!(
                !key::resembles_a_uri(&file),
                "make a token's key with its vendor's tool, such as pkcs11-tool"
            );
            let key = match development {
                Some(party) => KeyFile::development_party(party),
                None if validator => KeyFile::generate(Purpose::Validator),
                None => KeyFile::generate(Purpose::Party),
            };
            key.write(&file)?;
            Arc::new(Key::from(key))
        }
        Command::Show { file } => file.open()?,
        Command::Credentials { file, seat, address, network } => {
            let (file, (_, genesis)) = (key::read_validators(&file)?, network.read()?);
            file.check_fit_for(&genesis)?;
            let credentials =
                Credentials::new(genesis.network(), seat, &file.validator_keys()?, address);
            credentials.check()?;
            output.print(&credentials, serde_json::to_string_pretty(&credentials)?);
            return Ok(Exit::Done);
        }
        Command::Prove { file, usage, network } => {
            let usage = (usage.admission.map(|role| KeyUse::Admission { role }))
                .or(usage.signing.map(|party| KeyUse::Signing { party }))
                .or(usage.recovery.map(|party| KeyUse::Recovery { party }))
                .or(usage.governor.then_some(KeyUse::Governor))
                .expect("clap requires one");
            let signer = file.open_as_party()?;
            let key = signer.public();
            let proof = signer.sign_now(&usage.digest(network.read()?.0.network, key))?;
            let proven = ProvenKey { key, proof };
            output.print(&proven, proven);
            return Ok(Exit::Done);
        }
    };
    let public = key.public();
    if key.is_development() {
        output::note("This is a development key. Everybody knows it, and real networks refuse it.");
    }
    let value = json!({ "public_key": public, "purpose": key.purpose(), "development": key.is_development() });
    output.print(&value, public);
    Ok(Exit::Done)
}
