//! A founding party's or governor's line of `parties.csv`, with proof that it holds its key.
//!
//! The network's hash is not known yet, so the proof signs its name.

use anyhow::{Context, Error, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tallyrun_protocol::{Digest, MandateLimits, PartyName, PublicKey};

use crate::{key::KeyArg, output::Output};

/// Print your line of parties.csv, which holds no secret
#[derive(clap::Args)]
#[command(after_help = "Example:
  tallyrun genesis enrol --key party.key --network-name quayline --name alder --role member")]
pub(crate) struct Args {
    /// The party's or governor's secret key: a file or a pkcs11: URI
    #[arg(long)]
    key: KeyArg,
    /// The network to be founded
    #[arg(long, value_name = "NAME")]
    network_name: String,
    /// Your name on the ledger, by which the other lines and assets.csv refer to you
    #[arg(long)]
    name: String,
    /// What you are to be
    #[arg(long)]
    role: FounderRole,
    /// A venue that may sign your trades, and the most cash and units of securities that it may
    /// make you give in a day, in the smallest units; repeat it for several
    #[arg(long = "venue", value_name = "NAME[:CASH:UNITS]")]
    venues: Vec<String>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub(crate) enum FounderRole {
    Member,
    Venue,
    Issuer,
    Governor,
}

/// What a founder's proof signs. The venues are in it so that nobody else can add a mandate.
pub(crate) fn digest(
    network_name: &str,
    name: &str,
    role: FounderRole,
    key: PublicKey,
    venues: &str,
) -> Digest {
    let venues = Vec::from_iter(venues.split_whitespace());
    Digest::of("enrolment", &(network_name, name, role, key, venues))
}

/// A venue's name and the limits of its mandate, from `NAME` or `NAME:CASH:UNITS`.
pub(crate) fn mandate(venue: &str) -> Result<(&str, MandateLimits)> {
    let Some((name, limits)) = venue.split_once(':') else {
        return Ok((venue, Default::default()));
    };
    let limits = limits.split_once(':').and_then(|(cash, units)| {
        let (cash_per_day, units_per_day) = (Some(cash.parse().ok()?), Some(units.parse().ok()?));
        Some(MandateLimits { until: None, cash_per_day, units_per_day })
    });
    Ok((name, limits.with_context(|| format!("`{venue}` is neither NAME nor NAME:CASH:UNITS"))?))
}

pub(crate) fn run(
    Args { key, network_name, name, role, venues }: Args,
    output: Output,
) -> Result<()> {
    let signer = key.open_as_party()?;
    ensure!(
        !signer.is_development(),
        "everybody knows a development key; make one with `keys new`"
    );
    crate::parties::new_name(&name)?;
    for venue in &venues {
        mandate(venue)?.0.parse::<PartyName>().map_err(Error::msg)?;
    }
    let venues = venues.join(" ");
    let key = signer.public();
    let proof = signer.sign_now(&digest(&network_name, &name, role, key, &venues))?;
    let line = format!("{name},{},{key},{proof},{venues}", format!("{role:?}").to_lowercase());
    let value = json!({ "name": name, "role": role, "key": key, "proof": proof, "venues": venues });
    output.print(&value, line);
    Ok(())
}
