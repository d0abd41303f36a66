//! `tallyrun entitlements`: a dividend or a split as bulk files.
//!
//! Each row depends only on the arguments and on the ledger's past. So a second run writes the same rows, and adds
//! only the claims on trades that have matched since.

mod carrying;
mod claims;
mod folder;
mod twins;

use std::{collections::HashSet, fmt::Write, path::PathBuf, str::FromStr};

use anyhow::{Context, Error, Result, bail, ensure};
use clap::builder::NonEmptyStringValueParser;
use serde_json::json;
use tallyrun_export::{DatabaseUrl, Debt, Holder};
use tallyrun_protocol::{AccountId, AssetId, Digest, Instruction, Timestamp};

use self::{
    carrying::Carrying,
    claims::{CLAIM, Claim, Corrections, Members},
    folder::Folder,
    twins::{Dividend, Stems},
};
use crate::{
    assets::{self, Assets, Unit},
    bulk,
    dates::{self, SettlementDate},
    instructions::show_exact_time,
    output::{Exit, Output},
    session::Connection,
};

/// So many characters of a claim's reference do not depend on the dividend's name.
const CLAIM_STEM: usize = 21;

/// Work out a dividend or a split from the export, and write the files that pay it. It sends nothing
///
/// FOLDER/payments.csv pays each account for what it held at the record time, rounded down. A seller that was
/// to deliver by then, and had not, owes its buyer the same, so FOLDER/claims-N.csv has member N's side of each such
/// claim. Run it again for trades that match later, which go into claims-N-part2.csv and so on.
/// Send each file with `tallyrun submit`, and keep the folder: its journals are what prevents a second payment.
#[derive(clap::Args)]
#[command(after_help = "Example:
  tallyrun entitlements ACME --at 2027-03-01 --rate 0.245 --from 900 --event Q1 --out dividend
  tallyrun entitlements ACME --at 2027-03-01 --rate 1/2 --in ACME --from 900 --event SPLIT --out three-for-two
  tallyrun submit dividend/payments.csv --key agent.key")]
pub(crate) struct Args {
    /// What is held: a symbol, or an id such as id:7
    asset: String,
    /// The record time, which must have passed. A bare date is the end of that day, UTC
    #[arg(long, value_name = "TIME")]
    at: SettlementDate,
    /// What is paid for each unit, such as 0.245 or 1/3. An asset given by id counts in its smallest units
    #[arg(long)]
    rate: Rate,
    /// What it is paid in. For a split that is the asset itself [default: asset 0]
    #[arg(long = "in", value_name = "ASSET")]
    paid_in: Option<String>,
    /// The account that pays
    #[arg(long, value_name = "ACCOUNT")]
    from: AccountId,
    /// The issuer's name for it, which tells it from another with the same time and rate. Whoever works out the
    /// same claims must give the same name. Only one that was begun without a name needs none
    #[arg(long, value_name = "NAME", value_parser = NonEmptyStringValueParser::new())]
    event: Option<String>,
    /// It has no name, and is the one that was written or paid before. Its payments must not be sent again
    #[arg(long, conflicts_with = "event")]
    same: bool,
    /// It is not the one with this time and rate that was written or paid before under another name, or under none
    #[arg(long)]
    another: bool,
    #[command(flatten)]
    carrying: Carrying,
    /// Write only FOLDER/corrections-N.csv, with the claims that the ledger lacks and the repayment of wrong ones.
    /// DATE is the last day for sending them, at most 30 days ahead, and both members must give the same
    #[arg(long, value_name = "DATE", value_parser = dates::deadline)]
    correct: Option<Timestamp>,
    /// Where to write the files
    #[arg(long, value_name = "FOLDER")]
    out: PathBuf,
    /// The export's database. One member's part gives that member's accounts and claims
    #[arg(long, env = "TALLYRUN_POSTGRES", hide_env_values = true, value_name = "URL")]
    postgres: DatabaseUrl,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Rate {
    paid: u128,
    per: u128,
}

impl FromStr for Rate {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (decimal, divisor) = text.split_once('/').unwrap_or((text, "1"));
        let read = || {
            let (whole, fraction) = assets::digits(decimal).ok()?;
            let paid = format!("{whole}{fraction}").parse().ok()?;
            Self { paid, per: divisor.parse().ok()? }.scaled(0, fraction.len().try_into().ok()?)
        };
        read()
            .filter(|rate| rate.paid > 0 && rate.per > 0)
            .context("expected a rate above zero, such as 0.245 or 1/3")
    }
}

impl Rate {
    fn scaled(self, paid_decimals: u8, per_decimals: u8) -> Option<Self> {
        let scale =
            |decimals: u8, others: u8| 10_u128.checked_pow(decimals.saturating_sub(others).into());
        let paid = self.paid.checked_mul(scale(paid_decimals, per_decimals)?)?;
        let per = self.per.checked_mul(scale(per_decimals, paid_decimals)?)?;
        // In its lowest terms, since the claims' ids depend on it.
        let common = num_integer::gcd(paid, per).max(1);
        Some(Self { paid: paid / common, per: per / common })
    }

    /// Rounded down.
    fn of(self, held: u128) -> Result<u128> {
        let amount = held.checked_mul(self.paid).map(|product| product / self.per);
        amount
            .filter(|&amount| amount <= u128::from(u64::MAX))
            .context("at that rate, more is due than any supply can be")
    }
}

struct Distribution {
    /// Between the smallest units of both assets.
    rate: Rate,
    paid_in: AssetId,
    record_time: Timestamp,
    /// The hash of its assets, its record time and its rate.
    terms: Digest,
    /// What its name, if it has one, adds to each reference.
    suffix: String,
}

#[derive(Default)]
struct Payments {
    /// Absent if there are none.
    file: Option<String>,
    count: u64,
    sum: u128,
}

pub(crate) async fn run(args: Args, output: Output) -> Result<Exit> {
    let session = args.connection.open()?;
    let (assets, (held, paid)) = Assets::naming(&session, async |assets| {
        let held = assets.unit(&args.asset)?;
        Ok((held, assets.currency_for(held, args.paid_in.as_deref())?))
    })
    .await?;
    for Unit { asset, .. } in [held, paid] {
        ensure!(assets.get(asset).is_some(), "no asset has the id {asset}; see `tallyrun assets`");
    }
    let payer = session.account(args.from).await?.state.account;
    ensure!(payer.is_some(), "there is no account {}", args.from);
    let record_time = args.at.end();
    args.carrying.check_ex_date(record_time)?;
    let database = args.postgres.database()?;
    let export = database.read(&session.client, None, session.timeout).await?;
    let register = export
        .register(held.asset, record_time, args.carrying.ex_date, &args.carrying.named())
        .await?;
    args.carrying.check_names(&register.debts)?;
    let rate = args
        .rate
        .scaled(paid.decimals(), held.decimals())
        .context("the rate has too many digits")?;
    let terms =
        Digest::of("distribution", &(held.asset, paid.asset, record_time, rate.paid, rate.per));
    let suffix = args.event.as_deref().map(twins::suffix).unwrap_or_default();
    let distribution = Distribution { rate, paid_in: paid.asset, record_time, terms, suffix };

    let all_held = register.holders.iter().map(|holder| holder.amount).sum();
    let due = rate.of(all_held)?;
    let (own, others): (Vec<Holder>, Vec<_>) =
        register.holders.iter().partition(|holder| holder.account == args.from);
    let kept = own.first().map_or(Ok(0), |holder| rate.of(holder.amount))?;
    let Payments { file, count: payments, sum } = distribution.pay(args.from, &others)?;
    let on_each_debt = distribution.claims(&register.debts, &args.carrying)?;
    let claims = Vec::from_iter(on_each_debt.iter().filter(|claim| claim.amount != 0).cloned());
    let mut folder = Folder::read(&args.out, bulk::needs_count(&session))?;
    folder.check(
        file.as_deref(),
        &HashSet::from_iter(on_each_debt.iter().flat_map(Claim::references)),
    )?;
    let has_begun = folder.has_begun();
    let stems = distribution.stems(&on_each_debt);
    let dividend = Dividend { id: terms, stems };
    ensure!(
        args.event.is_some() || has_begun || args.same,
        "give the issuer's name for this dividend or split with --event, or it would share its claims with \
         any other of this time and rate. If it was begun without a name, give its folder as --out; or give \
         --same, and do not send its payments again"
    );
    if !(has_begun || args.another)
        && let Some(other) =
            dividend.namesake(args.event.as_deref(), &export, session.memory).await?
    {
        bail!(
            "a dividend or split with this time and rate {other}. If this is the same, work it out in \
             that way, or all of it would be paid twice. If it is another, give --another"
        );
    }
    let mut corrections = None;
    if let Some(until) = args.correct {
        ensure!(
            (export.end.time..export.end.time + Instruction::MAX_REMEMBERED_MS).contains(&until),
            "--correct needs a day within 30 days after the export's last block, which is of {}",
            show_exact_time(export.end.time)
        );
        let members = Members::of(&on_each_debt, &session).await?;
        let found = Corrections::of(&on_each_debt, &members, paid.asset, until, &export).await?;
        folder.add_corrections(&members.rows(&found.claims, paid.asset, record_time));
        corrections = Some(found);
    } else {
        folder.add_payments(file);
        folder.add_claims(&Members::of(&claims, &session).await?.rows(
            &claims,
            paid.asset,
            record_time,
        ))?;
    }
    dividend.remember(args.event.as_deref(), session.memory)?;
    let (part, end) = (export.member, export.end);
    export.close().await;
    let written = folder.write()?;

    let late = claims.iter().filter(|claim| claim.is_late).count();
    let is_left_out =
        |(debt, claim): &(&Debt, &Claim)| debt.settle_at > record_time && claim.amount == 0;
    let later = register.debts.iter().zip(&on_each_debt).filter(is_left_out).count();
    let claims = claims.len();
    let rounding = due - sum - kept;
    let show = |amount| assets.show_wide(paid.asset, amount);
    let mut text = format!(
        "{} accounts held {} at {}, which earns {}\npayments: {payments}, of {} in all\n\
         the paying account's own: {}\nleft over by rounding down: {}\nclaims on open trades: {claims}\n\
         claims among them on late matches, up to {}: {late}\nlater obligations without a claim: {later}",
        register.holders.len(),
        assets.show_wide(held.asset, all_held),
        show_exact_time(record_time),
        show(due),
        show(sum),
        show(kept),
        show(rounding),
        show_exact_time(end.time),
    );
    if let Some(Corrections { claims, to_waive }) = &corrections {
        write!(text, "\ncorrections that the ledger lacks: {}", claims.len())?;
        for id in to_waive {
            write!(text, "\nthe wrong claim {id} still stands: waive it, and then run this again")?;
        }
    }
    text.extend(part.map(|member| {
        format!("\nthis is only the part of member {member}, so the files lack what concerns others alone")
    }));
    for (path, is_new) in &written {
        write!(text, "\n  {}{}", path.display(), if *is_new && has_begun { " (new)" } else { "" })?;
    }
    let paths = Vec::from_iter(written.iter().map(|(path, _)| path));
    let [all_held, due, sum, kept, rounding] =
        [all_held, due, sum, kept, rounding].map(|amount| amount.to_string());
    let value = json!({
        "record_time": record_time, "held": all_held, "due": due, "payments": payments, "paid": sum,
        "kept": kept, "rounding": rounding, "claims": claims, "files": paths, "member": part,
        "height": end.height, "late_claims": late, "later_obligations": later,
        "corrections": corrections.as_ref().map(|found| found.claims.len()),
        "to_waive": corrections.as_ref().map(|found| &found.to_waive),
    });
    output.print(&value, text);
    Ok(Exit::Done)
}

impl Distribution {
    fn payment_stem(&self) -> String {
        format!("ENT-{:.12}", self.terms.to_string())
    }

    fn stems(&self, claims: &[Claim]) -> Stems {
        let claims = claims.iter().map(|claim| claim.reference[..CLAIM_STEM].into());
        Stems { payment: self.payment_stem(), claims: claims.collect() }
    }

    fn pay(&self, from: AccountId, holders: &[Holder]) -> Result<Payments> {
        let reference = self.payment_stem() + &self.suffix;
        let asset = self.paid_in;
        let mut payments = Payments::default();
        for &Holder { account: to, amount: held } in holders {
            let amount @ 1.. = self.rate.of(held)? else { continue };
            let file = payments
                .file
                .get_or_insert_with(|| "kind,from,to,asset,quantity,reference\n".into());
            writeln!(file, "transfer,{from},{to},id:{asset},{amount},{reference}")?;
            payments.count += 1;
            payments.sum += amount;
        }
        Ok(payments)
    }

    /// One for each debt, even if it comes to nothing.
    fn claims(&self, debts: &[Debt], carrying: &Carrying) -> Result<Vec<Claim>> {
        let claim_on = |debt: &Debt| {
            let units = carrying.units(debt, self.record_time)?;
            let amount = units.signum() * self.rate.of(units.unsigned_abs())?.cast_signed();
            let id = Digest::of("claim", &(self.terms, debt.obligation));
            let mut reference = format!("{CLAIM}{:.24}", id.to_string());
            reference.replace_range(CLAIM_STEM..CLAIM_STEM + self.suffix.len(), &self.suffix);
            Ok(Claim::new(debt, reference, amount, self.record_time))
        };
        debts.iter().map(claim_on).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rate_is_exact_however_it_is_written_and_rounds_down() {
        let cents_for =
            |text: &str, shares| text.parse::<Rate>().ok()?.scaled(2, 0)?.of(shares).ok();
        assert_eq!(cents_for("0.245", 3), Some(73));
        assert_eq!(cents_for("1/3", 3), Some(100));
        assert_eq!("0.50".parse::<Rate>().unwrap(), "1/2".parse().unwrap());
        for wrong in ["0", "1/0", "-1", "0,5", "1e3", "", "1/2/3", "99999999999999999999"] {
            assert_eq!(cents_for(wrong, 3), None, "{wrong}");
        }
    }
}
