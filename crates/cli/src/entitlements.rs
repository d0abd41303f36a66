//! `tallyrun entitlements`: a dividend or a split as bulk files.
//!
//! The files depend only on the arguments and on the ledger's past. So a second run writes the same ones, and
//! their journals keep `tallyrun submit` from paying again.

mod twins;

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Write,
    fs,
    path::{Path, PathBuf},
    str::FromStr,
};

use anyhow::{Context, Error, Result, bail, ensure};
use clap::builder::NonEmptyStringValueParser;
use serde_json::json;
use tallyrun_export::{DatabaseUrl, Debt, Holder};
use tallyrun_protocol::{AccountId, AssetId, Digest, Instruction, Timestamp};

use self::twins::{Dividend, Stems};
use crate::{
    assets::{self, Assets, Unit},
    dates::SettlementDate,
    files,
    instructions::show_exact_time,
    obligations,
    output::{Exit, Output},
    session::{Connection, Session},
};

/// So many characters of a claim's reference do not depend on the dividend's name.
const CLAIM_STEM: usize = 21;

/// Work out a dividend or a split from the export, and write the files that pay it. It sends nothing
///
/// FOLDER/payments.csv pays each account for what it held at the record time, rounded down. A seller that still
/// owed the asset then owes its buyer the same, so FOLDER/claims-N.csv has member N's side of each such claim.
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
            .filter(|&amount| amount <= u64::MAX.into())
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
    /// By name.
    files: BTreeMap<String, String>,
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
    let database = args.postgres.database()?;
    let export = database.read(&session.client, None, session.timeout).await?;
    let register = export.register(held.asset, record_time).await?;
    let rate = args
        .rate
        .scaled(paid.decimals(), held.decimals())
        .context("the rate has too many digits")?;
    let terms =
        Digest::of("distribution", &(held.asset, paid.asset, record_time, rate.paid, rate.per));
    let suffix = args.event.as_deref().map(twins::suffix).unwrap_or_default();
    let mut distribution = Distribution {
        rate,
        paid_in: paid.asset,
        record_time,
        terms,
        suffix,
        files: BTreeMap::new(),
    };

    let all_held = register.holders.iter().map(|holder| holder.amount).sum();
    let due = rate.of(all_held)?;
    let (own, others): (Vec<Holder>, Vec<_>) =
        register.holders.iter().partition(|holder| holder.account == args.from);
    let kept = own.first().map_or(Ok(0), |holder| rate.of(holder.amount))?;
    let (payments, sum) = distribution.pay(args.from, &others)?;
    let claims = distribution.claim(&register.debts, &session).await?;
    let has_begun = distribution.has_begun_in(&args.out)?;
    let stems = distribution.stems(&register.debts);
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
    dividend.remember(args.event.as_deref(), session.memory)?;
    let part = export.member;
    export.close().await;
    let paths = distribution.write(&args.out)?;

    let rounding = due - sum - kept;
    let show = |amount| assets.show_wide(paid.asset, amount);
    let mut text = format!(
        "{} accounts held {} at {}, which earns {}\npayments: {payments}, of {} in all\n\
         the paying account's own: {}\nleft over by rounding down: {}\nclaims on open trades: {claims}",
        register.holders.len(),
        assets.show_wide(held.asset, all_held),
        show_exact_time(record_time),
        show(due),
        show(sum),
        show(kept),
        show(rounding),
    );
    text.extend(part.map(|member| {
        format!("\nthis is only the part of member {member}, so the files lack what concerns others alone")
    }));
    text.extend(paths.iter().map(|path| format!("\n  {}", path.display())));
    let [all_held, due, sum, kept, rounding] =
        [all_held, due, sum, kept, rounding].map(|amount| amount.to_string());
    let value = json!({
        "record_time": record_time, "held": all_held, "due": due, "payments": payments, "paid": sum,
        "kept": kept, "rounding": rounding, "claims": claims, "files": paths, "member": part,
    });
    output.print(&value, text);
    Ok(Exit::Done)
}

impl Distribution {
    fn payment_stem(&self) -> String {
        format!("ENT-{:.12}", self.terms.to_string())
    }

    /// The reference that the claim on this obligation has without a name.
    fn plain_claim(&self, obligation: Digest) -> String {
        format!("CLAIM-{:.24}", Digest::of("claim", &(self.terms, obligation)).to_string())
    }

    fn stems(&self, debts: &[Debt]) -> Stems {
        let earning = debts.iter().filter(|debt| self.rate.of(debt.amount).is_ok_and(|it| it > 0));
        let claims = earning.map(|debt| self.plain_claim(debt.obligation)[..CLAIM_STEM].into());
        Stems { payment: self.payment_stem(), claims: claims.collect() }
    }

    /// Returns how many payments there are, and their sum.
    fn pay(&mut self, from: AccountId, holders: &[Holder]) -> Result<(u64, u128)> {
        let reference = self.payment_stem() + &self.suffix;
        let asset = self.paid_in;
        let mut count = 0;
        let mut sum = 0;
        for &Holder { account: to, amount: held } in holders {
            let amount @ 1.. = self.rate.of(held)? else { continue };
            let file = self.file("payments.csv".into(), "kind,from,to,asset,quantity,reference\n");
            writeln!(file, "transfer,{from},{to},id:{asset},{amount},{reference}")?;
            count += 1;
            sum += amount;
        }
        Ok((count, sum))
    }

    /// Each claim is a dated payment whose trade id both members arrive at by themselves. Between two accounts of
    /// one member it is a transfer.
    async fn claim(&mut self, debts: &[Debt], session: &Session) -> Result<u64> {
        const HEADER: &str = "kind,from,to,member,account,counterparty,trade,valid_until,settle_on,cash,asset,quantity,reference\n";
        let ids = BTreeSet::from_iter(debts.iter().flat_map(|debt| [debt.from, debt.to]));
        let accounts = obligations::accounts(ids.into_iter(), session).await?;
        let member_of = |id| {
            Ok::<_, Error>(
                accounts
                    .get(&id)
                    .context("the export names an account that does not exist")?
                    .member,
            )
        };
        let settle_on = self.record_time;
        let until = settle_on + (Instruction::MAX_REMEMBERED_MS - Timestamp::DAY_MS);
        let mut count = 0;
        for &Debt { obligation, from, to, amount } in debts {
            let amount @ 1.. = self.rate.of(amount)? else { continue };
            count += 1;
            let mut name = self.plain_claim(obligation);
            name.replace_range(CLAIM_STEM..CLAIM_STEM + self.suffix.len(), &self.suffix);
            let rest = format!("id:{},{amount},{name}", self.paid_in);
            let (debtor, creditor) = (member_of(from)?, member_of(to)?);
            if debtor == creditor {
                let file = self.file(format!("claims-{debtor}.csv"), HEADER);
                writeln!(file, "transfer,{from},{to},,,,,,,,{rest}")?;
                continue;
            }
            for (kind, member, account, other) in
                [("deliver", debtor, from, creditor), ("receive", creditor, to, debtor)]
            {
                let file = self.file(format!("claims-{member}.csv"), HEADER);
                writeln!(
                    file,
                    "{kind},,,{member},{account},{other},{name}@{until},{until},{settle_on},free,{rest}"
                )?;
            }
        }
        Ok(count)
    }

    fn file(&mut self, name: String, header: &str) -> &mut String {
        self.files.entry(name).or_insert_with(|| header.into())
    }

    fn files_in(&self, folder: &Path) -> impl Iterator<Item = (PathBuf, &[u8])> {
        self.files.iter().map(move |(name, text)| (folder.join(name), text.as_bytes()))
    }

    /// Whether any of its files is there. It fails if one differs.
    fn has_begun_in(&self, folder: &Path) -> Result<bool> {
        let present = Vec::from_iter(self.files_in(folder).filter(|(path, _)| path.exists()));
        present.iter().try_for_each(|(path, bytes)| check_same(path, bytes))?;
        Ok(!present.is_empty())
    }

    fn write(&self, folder: &Path) -> Result<Vec<PathBuf>> {
        fs::create_dir_all(folder)
            .with_context(|| format!("cannot create {}", folder.display()))?;
        for (path, bytes) in self.files_in(folder) {
            if !files::create(&path, bytes)? {
                check_same(&path, bytes)?;
            }
        }
        Ok(self.files_in(folder).map(|(path, _)| path).collect())
    }
}

/// A file that differs may be partly paid, so none is ever replaced.
fn check_same(path: &Path, bytes: &[u8]) -> Result<()> {
    ensure!(
        files::read(path)? == bytes,
        "{} is there already, and differs. If it was ever submitted, its rows may be paid, and a new file \
         would pay them again. Give another --out only for another dividend or split, with its own --event",
        path.display()
    );
    Ok(())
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
