//! `tallyrun keys`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Subcommand;
use serde_json::json;
use tallyrun_node::{KeyFile, Purpose};
use tallyrun_protocol::PartyId;

use crate::output::{Exit, Output};

#[derive(Subcommand)]
pub enum Command {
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
        /// The secret key
        file: PathBuf,
    },
}

pub fn run(command: Command, output: Output) -> Result<Exit> {
    let key = match command {
        Command::New { file, validator, development } => {
            let key = match development {
                Some(party) => KeyFile::development_party(party),
                None if validator => KeyFile::generate(Purpose::Validator),
                None => KeyFile::generate(Purpose::Party),
            };
            key.write(&file)?;
            key
        }
        Command::Show { file } => KeyFile::read(&file)?,
    };
    let public = key.reader_key().public();
    if key.development {
        eprintln!("This is a development key. Everybody knows it, and real networks refuse it.");
    }
    let value =
        json!({ "public_key": public, "purpose": key.purpose, "development": key.development });
    output.print(&value, public);
    Ok(Exit::Done)
}
