//! `tallyrun statement`: proven positions at the close of a past day.

use anyhow::{Context, Result};
use tallyrun_ledger::statement;
use tallyrun_protocol::{AccountId, CertifiedPositions, Holding, Timestamp, positions::Holder};

use crate::{
    assets, dates,
    instructions::show_time,
    output::{Output, table, witnesses},
    parties::Party,
    session::Connection,
};

/// Show what an account, or all accounts of a member, held at the close of a day, with proof
///
/// A day closes at midnight UTC, by block time. Only a validator or an observer that sets `history.closings`
/// keeps its state, so name one with --validator. With --json the output is a file that `tallyrun verify`
/// checks offline. That file also shows the records of up to three neighbours of each account, and for a
/// member the list of all parties with their mandates and the use of their quotas.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("holder").required(true), after_help = "Example:
  tallyrun statement --member alder --at 2027-03-01 --json > 2027-03-01.json
  tallyrun verify 2027-03-01.json")]
pub(crate) struct Args {
    /// The one account
    #[arg(long, group = "holder")]
    account: Option<AccountId>,
    /// The member, by name or id
    #[arg(long, group = "holder")]
    member: Option<Party>,
    /// The day [default: yesterday, or on a development network the latest close]
    #[arg(long, value_name = "DATE", value_parser = dates::deadline)]
    at: Option<Timestamp>,
    #[command(flatten)]
    connection: Connection,
}

pub(crate) async fn run(args: Args, output: Output) -> Result<()> {
    let session = args.connection.open()?;
    let member = Party::id_if_given(args.member, &session).await?;
    let of = args.account.map(Holder::Account).or(member.map(Holder::Member));
    let of = of.expect("one of the two is required");
    let is_whole = |positions: &CertifiedPositions| statement::check(positions).is_ok();
    let now = session.client.now();
    let yesterday = Timestamp((now.0 - now.0 % Timestamp::DAY_MS).saturating_sub(1));
    let at = args.at.or((!session.genesis.is_development()).then_some(yesterday));
    let positions = session.client.positions(of, at, is_whole, session.timeout).await;
    let positions = positions.context("cannot get that statement")?;
    let text = if output.json { String::new() } else { describe(&positions)? };
    output.print(&positions, text);
    Ok(())
}

/// Of positions that have been verified. It fails unless they are all that their holder had.
pub(crate) fn describe(positions: &CertifiedPositions) -> Result<String> {
    let name = statement::check(positions)?;
    let count = positions.accounts().count();
    let holder = match (positions.of, name) {
        (Holder::Account(id), _) if count == 0 => format!("there was no account {id}"),
        (Holder::Account(id), _) => format!("account {id}"),
        (Holder::Member(id), None) => format!("there was no party {id}"),
        (Holder::Member(id), Some(name)) => format!("all {count} accounts of member {id} ({name})"),
    };
    let period = positions.period();
    let is_a_close = period.start.0 / Timestamp::DAY_MS < period.end.0 / Timestamp::DAY_MS;
    let when = if is_a_close { "over midnight UTC" } else { "within a day" };
    let heading = format!(
        "{holder} at height {}, {when}, from {} until {}, {}",
        positions.checkpoint.height,
        show_time(period.start),
        show_time(period.end),
        witnesses(&positions.proof),
    );
    if count == 0 {
        return Ok(heading);
    }
    let mut rows = vec![["ACCOUNT", "MEMBER", "ASSET", "BALANCE", "HELD"].map(String::from)];
    for (id, account) in positions.accounts() {
        let row = |[symbol, balance, held]: [String; 3]| {
            [id.to_string(), account.member.to_string(), symbol, balance, held]
        };
        for &Holding { asset, amount } in &account.holdings {
            let listed = positions.asset(asset).expect("the check has found each asset");
            let show = |amount: u64| assets::in_whole_units(amount.into(), listed.decimals);
            rows.push(row([listed.symbol.to_string(), show(amount), show(account.on_hold(asset))]));
        }
        if account.holdings.is_empty() {
            rows.push(row(["-", "-", "-"].map(String::from)));
        }
    }
    Ok(format!("{heading}\n{}", table(&rows)))
}
