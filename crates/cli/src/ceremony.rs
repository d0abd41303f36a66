//! The genesis ceremony: each validator describes itself, anyone assembles, all compare one hash.

mod balances;
mod descriptor;
mod enrolment;
mod registers;

use std::{
    fs,
    path::{Path, PathBuf},
    time::SystemTime,
};

use anyhow::{Context, Result, ensure};
use clap::{Subcommand, builder::RangedI64ValueParser};
use serde_json::json;
use tallyrun_node::genesis_file;
use tallyrun_protocol::{
    AccountId, AssetId, Epoch, FIRST_PROTOCOL, Genesis, Governors, NEWEST_PROTOCOL, Opening,
    Parameters, Quotas, RELEASED_PROTOCOL, Role, Timestamp,
};
use tallyrun_state::{OpeningError, State};

use self::{descriptor::Descriptor, registers::Parties};
use crate::{
    assets::Assets,
    files,
    instructions::show_time,
    network::{self, Network},
    output::{self, Exit, Output, table},
    table::Others,
};

#[derive(Subcommand)]
pub(crate) enum Command {
    Describe(descriptor::Args),
    Enrol(enrolment::Args),
    Assemble(Assemble),
    /// Check a genesis, and print what it says and the hash to compare
    Show {
        /// The genesis
        file: PathBuf,
        /// Check the opening balances too
        #[arg(long, value_name = "CSV")]
        balances: Option<PathBuf>,
    },
}

/// Build genesis.json and network.json; the same inputs give the same hash on any machine
#[derive(clap::Args)]
#[command(after_help = "Ids count the rows from 0. Governors are not parties and take no id.

parties.csv                            assets.csv                balances.csv
  name,role,key,proof,venues             symbol,decimals,issuer    account,member,asset,amount
  alder,member,3b6a..,0c..,exchange      USD,2,bank                0,0,0,100000000
  exchange,venue,90c1..,5e..,            ACME,0,bank               0,0,1,500
  bank,issuer,77de..,a1..,
  board,governor,e4f2..,9d..,

Each party prints its own line with `genesis enrol`. The first asset is cash.
`venues` lists, with spaces between, those that a member mandates, each as NAME or NAME:CASH:UNITS.
Balances are in the smallest units, with accounts rising from 0 without gaps.")]
pub(crate) struct Assemble {
    /// The network's name, as in the descriptors
    #[arg(long)]
    name: String,
    /// When the ledger opens, such as 2027-03-01T08:00:00Z. Nothing commits before then
    #[arg(long, value_parser = humantime::parse_rfc3339_weak)]
    time: SystemTime,
    /// The validators' descriptors, in any order
    #[arg(long, required = true, num_args = 1.., value_name = "FILE")]
    validators: Vec<PathBuf>,
    /// The members, venues, issuers and governors
    #[arg(long, value_name = "CSV")]
    parties: PathBuf,
    /// The assets
    #[arg(long, value_name = "CSV")]
    assets: PathBuf,
    /// The accounts and their opening balances
    #[arg(long, value_name = "CSV")]
    balances: PathBuf,
    /// A column of your own in the parties or the assets, which is to be skipped; repeat it for several
    #[arg(long, value_name = "COLUMN")]
    ignore: Vec<String>,
    /// How many governors it takes to decide anything [default: more than half]
    #[arg(long, value_name = "N")]
    threshold: Option<u16>,
    /// The protocol version to begin with. Clients of release 0.3.0 can read only a genesis of 1
    #[arg(long, value_name = "N", default_value_t = RELEASED_PROTOCOL, value_parser = protocol_version())]
    protocol: u32,
    /// How many accounts a member may have, until the governors decide otherwise
    #[arg(long, value_name = "N", default_value_t = Quotas::STANDARD.accounts, help_heading = "Quotas")]
    max_accounts: u64,
    /// How many holdings of a security in an account a party may open
    #[arg(long, value_name = "N", default_value_t = Quotas::STANDARD.holdings, help_heading = "Quotas")]
    max_holdings: u64,
    /// How many assets an issuer may have
    #[arg(long, value_name = "N", default_value_t = Quotas::STANDARD.assets, help_heading = "Quotas")]
    max_assets: u64,
    /// How many instructions a member may have pending or remembered
    #[arg(long, value_name = "N", default_value_t = Quotas::STANDARD.instructions, help_heading = "Quotas")]
    max_instructions: u64,
    /// How much work of envelopes a party may send in a day
    #[arg(long, value_name = "N", default_value_t = Quotas::STANDARD.work_per_day, help_heading = "Quotas")]
    max_work_per_day: u64,
    /// The folder to write to
    #[arg(long, default_value = ".", value_name = "DIR")]
    out: PathBuf,
}

/// Takes a version that this software has.
pub(crate) fn protocol_version() -> RangedI64ValueParser<u32> {
    clap::value_parser!(u32).range(i64::from(FIRST_PROTOCOL)..=i64::from(NEWEST_PROTOCOL))
}

pub(crate) fn run(command: Command, output: Output) -> Result<Exit> {
    match command {
        Command::Describe(args) => descriptor::run(args, output)?,
        Command::Enrol(args) => enrolment::run(args, output)?,
        Command::Assemble(args) => assemble(&args, output)?,
        Command::Show { file, balances } => {
            let genesis = genesis_file::read(&file)?;
            let (value, text) = match (review(&genesis, balances.as_deref()), balances) {
                (Err(error), Some(path)) if is_not_plain(&error) => {
                    let reviewed = review(&genesis, Some(balances::plain_copy(&path)?.path()));
                    reviewed.with_context(|| format!("in a plain copy of {}", path.display()))?
                }
                (reviewed, _) => reviewed?,
            };
            output.print(&value, text);
        }
    }
    Ok(Exit::Done)
}

fn assemble(args: &Assemble, output: Output) -> Result<()> {
    let descriptors = args.validators.iter().map(|path| Descriptor::read(path, &args.name));
    let mut descriptors = descriptors.collect::<Result<Vec<_>>>()?;
    descriptors.sort_by(|a, b| a.validator.name.cmp(&b.validator.name));
    let parties = Parties::read(&args.parties, &args.name, Others::Named(&args.ignore))?;
    let majority = (parties.governors.len() / 2 + 1).try_into()?;
    let mut genesis = Genesis {
        name: args.name.clone(),
        time: Timestamp(args.time.duration_since(SystemTime::UNIX_EPOCH)?.as_millis().try_into()?),
        epoch: Epoch(0),
        parameters: Parameters::for_validators(descriptors.len()),
        validators: descriptors.iter().map(|each| each.validator.clone()).collect(),
        assets: parties.read_assets(&args.assets, Others::Named(&args.ignore))?,
        governors: Governors {
            keys: parties.governors,
            threshold: args.threshold.unwrap_or(majority),
        },
        quotas: Quotas {
            accounts: args.max_accounts,
            holdings: args.max_holdings,
            assets: args.max_assets,
            instructions: args.max_instructions,
            work_per_day: args.max_work_per_day,
        },
        parties: parties.parties,
        mandates: parties.mandates,
        opening: Opening::File { digest: balances::hash(&args.balances)? },
        protocol: args.protocol,
    };
    balances::check(&args.balances, &genesis)?;
    let mut plain = None;
    let (mut value, text) = match review(&genesis, Some(&args.balances)) {
        Err(error) if is_not_plain(&error) => {
            let copy = plain.insert(balances::plain_copy(&args.balances)?);
            genesis.opening = Opening::File { digest: balances::hash(copy.path())? };
            review(&genesis, Some(copy.path()))?
        }
        reviewed => reviewed?,
    };
    let network = Network {
        network: genesis.network(),
        genesis: "genesis.json".into(),
        validators: descriptors.into_iter().map(Descriptor::listing).collect(),
        settlement_time: None,
    };
    fs::create_dir_all(&args.out)
        .with_context(|| format!("cannot create {}", args.out.display()))?;
    if let Some(copy) = plain {
        let path = args.out.join(balances::PLAIN_NAME);
        ensure!(
            fs::canonicalize(&path).ok() != Some(fs::canonicalize(&args.balances)?),
            "{} is the name for a plain copy of the balances; give yours another",
            path.display()
        );
        files::replace_from(&path, copy.reopen()?)?;
        output::note(format!(
            "Validators and exports need the balances in plain form: give them {}",
            path.display()
        ));
        value["balances"] = json!(path.display().to_string());
    }
    files::write_json(&args.out.join(&network.genesis), &genesis)?;
    files::write_json(&args.out.join(network::FILE_NAME), &network)?;
    output.print(&value, text);
    Ok(())
}

/// Checks all that a validator would at its first start, and sums the genesis up.
fn review(genesis: &Genesis, balances: Option<&Path>) -> Result<(serde_json::Value, String)> {
    genesis_file::check(genesis)?;
    let state = balances.map(|path| State::genesis(genesis, Some(path))).transpose()?;
    let accounts = match genesis.opening {
        Opening::Development { accounts } => Some(accounts),
        Opening::File { .. } => state.as_ref().map(|state| state.summary().accounts),
    };
    let Genesis { name, time, validators, governors, quotas, parties, assets, .. } = genesis;
    let count = |role| parties.iter().filter(|party| party.role == role).count();
    let [members, venues, issuers] = [Role::Member, Role::Venue, Role::Issuer].map(count);
    let warning = if genesis.is_development() { " (everybody knows its keys)" } else { "" };

    let mut rows =
        vec![["name".into(), format!("{name}{warning}")], ["opens".into(), show_time(*time)]];
    rows.extend(validators.iter().enumerate().map(|(id, validator)| {
        let (key, name) = (validator.identity_key, &validator.name);
        [format!("validator {id}"), format!("{key} {name}")]
    }));
    rows.extend(opening_rows(genesis, state.as_ref()));
    rows.extend(warnings(genesis).map(|warning| ["warning".into(), warning.into()]));
    rows.extend([
        ["governors".into(), format!("any {} of {}", governors.threshold, governors.keys.len())],
        ["parties".into(), format!("members {members}, venues {venues}, issuers {issuers}")],
        ["protocol".into(), genesis.protocol.to_string()],
        ["quotas".into(), quotas.to_string()],
        ["assets".into(), assets.len().to_string()],
        ["accounts".into(), accounts.map_or("give --balances".into(), |count| count.to_string())],
        ["hash".into(), genesis.network().to_string()],
    ]);
    let value = json!({
        "network": genesis.network(), "name": name, "time": time,
        "development": genesis.is_development(), "validators": validators, "governors": governors,
        "quotas": quotas, "parties": parties.len(), "assets": assets.len(), "accounts": accounts,
        "protocol": genesis.protocol,
    });
    Ok((value, table(&rows)))
}

/// The balances go by ids, so two lines of `parties.csv` in the wrong order give each firm the
/// other's assets. These rows let each check what it gets, and each issuer what it owes.
fn opening_rows(genesis: &Genesis, state: Option<&State>) -> Vec<[String; 2]> {
    let mut rows = Vec::from_iter(genesis.parties.iter().enumerate().map(|(id, party)| {
        [format!("{} {id}", party.role), format!("{} {}", party.key, party.name)]
    }));
    let Some(state) = state else { return rows };
    let (assets, registry) = (Assets::of_genesis(genesis), state.registry());
    let mut cash = vec![0; rows.len()];
    for account in (0..state.summary().accounts).filter_map(|id| state.account(AccountId(id))) {
        cash[account.member.0 as usize] += account.balance(AssetId::CASH);
    }
    for (([_, text], party), cash) in rows.iter_mut().zip(registry.parties(genesis.time)).zip(cash)
    {
        if party.role == Role::Member {
            let (Quotas { accounts, holdings, .. }, cash) =
                (party.used, assets.show(AssetId::CASH, cash));
            *text += &format!(": {cash}, {holdings} holdings, {accounts} accounts");
        }
    }
    let supply = |id| [format!("asset {id}"), assets.show(id, registry.supply(id))];
    rows.extend((0..genesis.assets.len() as u64).map(AssetId).map(supply));
    rows
}

fn warnings(genesis: &Genesis) -> impl Iterator<Item = &'static str> {
    let Governors { keys, threshold } = &genesis.governors;
    let needs_all = keys.len() == usize::from(*threshold);
    let warnings = [
        (genesis.validators.len() < 4).then_some("with fewer than 4 validators, none may fail"),
        needs_all.then_some("if one governor loses its key, nothing can ever be decided again"),
    ];
    warnings.into_iter().flatten()
}

fn is_not_plain(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(OpeningError::Unreadable { .. }))
}
