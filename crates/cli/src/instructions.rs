//! Instructions on the command line: their terms, and how they are shown.

pub(crate) mod list;

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use clap::builder::TypedValueParser;
use tallyrun_client::{InSeconds, now};
use tallyrun_protocol::{
    AccountId, AssetId, Dated, Digest, Entry, Instruction, Reference, Side, Timestamp, TradeId,
    Transaction,
};

use crate::{
    assets::{Amount, Assets},
    dates::{SettlementDate, deadline},
    parties::Party,
    session::Session,
};

/// The end of the year 9999, after which RFC 3339 has no dates.
const LAST_DATE: Timestamp = Timestamp(253_402_300_799_999);

#[derive(clap::Args)]
pub(crate) struct Terms {
    /// Whether you give the security or get it
    #[arg(value_parser = side())]
    side: Side,
    #[command(flatten)]
    amount: Amount,
    /// What the receiver pays in all. Say `free`, or leave it out, for a delivery free of payment
    #[arg(long, value_name = "AMOUNT")]
    cash: Option<String>,
    /// Your own account
    #[arg(long)]
    account: AccountId,
    /// The other member's name or id
    #[arg(long, value_name = "MEMBER")]
    counterparty: Party,
    /// What both of you call the trade, in up to 52 characters. If it ends in `@` and a date, as 13 digits
    /// of milliseconds since 1970, the first side must arrive by then, and the id never settles twice
    #[arg(long, value_name = "ID")]
    trade: TradeId,
    /// When it expires if it has not matched, such as 2027-03-01T16:00:00Z. If the trade's id has a date,
    /// this can be a time from now, such as 90m, and is a day by default
    #[arg(long, value_name = "TIME", value_parser = validity)]
    valid_until: Option<Validity>,
    /// Set your own leg aside while the instruction is pending, so that nothing else can spend it
    #[arg(long, conflicts_with = "settle_on")]
    hold: bool,
    /// When it is to settle, and not as it matches: 2027-03-01, 2027-03-01T16:00:00Z, or 13 digits of milliseconds
    #[arg(long, value_name = "DATE", help_heading = "Settling on a date")]
    settle_on: Option<SettlementDate>,
    /// What the cash is paid in [default: asset 0]
    #[arg(long, value_name = "ASSET", requires = "settle_on", help_heading = "Settling on a date")]
    currency: Option<String>,
    /// Add it to the net of the two accounts in this asset, currency and date. Both sides must say so
    #[arg(long, requires = "settle_on", help_heading = "Settling on a date")]
    net: bool,
    /// Refuse to settle in parts
    #[arg(
        long,
        requires = "settle_on",
        conflicts_with = "net",
        help_heading = "Settling on a date"
    )]
    whole: bool,
    /// Let it match, but not settle until you run `tallyrun withhold --release`
    #[arg(
        long,
        requires = "settle_on",
        conflicts_with = "net",
        help_heading = "Settling on a date"
    )]
    withhold: bool,
    /// A higher one replaces your pending side of this trade, unless that is valid for longer [default: 0]
    #[arg(long, value_name = "N", requires = "settle_on", help_heading = "Settling on a date")]
    revision: Option<u8>,
}

#[derive(Clone, Copy)]
pub(crate) struct Validity {
    until: Timestamp,
    is_from_now: bool,
}

impl Validity {
    /// A time from now gets the governors' offset. One that is written out is a block time already.
    pub(crate) fn block_time(self, session: &Session) -> Timestamp {
        let committee = session.client.committee();
        if self.is_from_now { committee.record().time_at(self.until) } else { self.until }
    }
}

pub(crate) fn validity(text: &str) -> Result<Validity> {
    Ok(Validity { until: time_or_duration(text)?, is_from_now: deadline(text).is_err() })
}

fn side() -> impl TypedValueParser<Value = Side> {
    clap::builder::PossibleValuesParser::new(["deliver", "receive"])
        .try_map(|name| serde_json::from_value::<Side>(name.into()))
}

impl Terms {
    pub(crate) async fn transaction(
        &self,
        session: &Session,
        assets: &Assets,
    ) -> Result<Transaction> {
        let Self { side, ref amount, account, counterparty, trade, hold, .. } = *self;
        let a_day = Validity { until: now() + Timestamp::DAY_MS, is_from_now: true };
        let validity = self.valid_until.unwrap_or(a_day);
        let suggested = validity.block_time(session);
        InSeconds::check_id(trade, suggested)?;
        ensure!(
            !validity.is_from_now || trade.date().is_some(),
            "give --valid-until as a time such as {}, or agree on a trade id with a date, such as \
             T-1@{suggested}. Otherwise the trade would settle again if both sides ran this again later",
            show_time(suggested),
        );
        let (asset, quantity) = amount.resolve(assets)?;
        let cash = self.cash.as_deref().unwrap_or("0");
        let currency =
            assets.currency_for(assets.unit(&amount.asset)?, self.currency.as_deref())?;
        let (cash, counterparty) = (currency.payment(cash)?, assets.party(counterparty)?);
        let read = session.account(account).await?.state.account;
        let member = read.with_context(|| format!("there is no account {account}"))?.member;
        // That read may have been the first to show the governors' offset.
        let valid_until = validity.block_time(session);
        let instruction = Instruction {
            member,
            side,
            account,
            counterparty,
            asset,
            quantity,
            cash,
            trade,
            valid_until,
            hold,
        };
        let Some(date) = self.settle_on else {
            return Ok(Transaction::Instruct(instruction.into()));
        };
        let dated = Dated {
            settle_at: date.block_time(assets),
            currency: currency.asset,
            net: self.net,
            whole: self.whole,
            withheld: self.withhold,
            revision: self.revision.unwrap_or(0),
        };
        Ok(Transaction::InstructDated(instruction.dated(dated).into()))
    }
}

fn time_or_duration(text: &str) -> Result<Timestamp> {
    match humantime::parse_duration(text) {
        Ok(duration) => Ok(now() + duration.as_millis().try_into()?),
        Err(_) => deadline(text),
    }
}

pub(crate) fn show_time(time: Timestamp) -> String {
    if time > LAST_DATE {
        return format!("{time} ms since 1970");
    }
    humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_millis(time.0))
        .to_string()
}

/// To the millisecond, since two sides whose dates look alike must be alike.
pub(crate) fn show_exact_time(time: Timestamp) -> String {
    match time.0 % 1_000 {
        0 => show_time(time),
        ms => show_time(time).replace('Z', &format!(".{ms:03}Z")),
    }
}

pub(crate) fn id_of(entry: &Entry) -> Option<Digest> {
    entry.transaction.instruction().map(|(instruction, dated)| id(instruction, dated))
}

fn id(instruction: &Instruction, dated: Option<&Dated>) -> Digest {
    dated.map_or_else(|| instruction.id(), |&dated| instruction.dated(dated).id())
}

pub(crate) fn describe(
    instruction: &Instruction,
    dated: Option<&Dated>,
    assets: &Assets,
) -> String {
    let Instruction {
        member,
        side,
        account,
        counterparty,
        asset,
        quantity,
        cash,
        trade,
        valid_until,
        hold,
    } = *instruction;
    let amount = assets.show(asset, quantity);
    let movement = match side {
        Side::Deliver => format!("delivers {amount} from account {account} to"),
        Side::Receive => format!("receives {amount} into account {account} from"),
    };
    let currency = dated.map_or(AssetId::CASH, |dated| dated.currency);
    let mut payment = match cash {
        0 => "free of payment".into(),
        _ => format!("against {}", assets.show(currency, cash)),
    };
    if let Some(&Dated { settle_at, net, whole, revision, withheld, currency: _ }) = dated {
        payment += &format!(", to settle at {}", show_exact_time(settle_at));
        payment.extend(net.then_some(", netted"));
        payment.extend(whole.then_some(", not in parts"));
        payment.extend(withheld.then_some(", withheld"));
        payment.extend((revision > 0).then(|| format!(", revision {revision}")));
    }
    let (hold, until) = (if hold { ", with a hold," } else { "," }, show_time(valid_until));
    format!(
        "trade {trade:?}: {} {movement} {} {payment}{hold} valid until {until}",
        assets.member(member),
        assets.member(counterparty)
    )
}

/// One that the ledger has taken, and what its member calls it.
pub(crate) fn describe_kept(
    instruction: &Instruction,
    dated: Option<&Dated>,
    reference: Reference,
    assets: &Assets,
) -> String {
    let terms = describe(instruction, dated, assets);
    if reference == Reference::default() {
        terms
    } else {
        format!("{terms}, reference {reference:?}")
    }
}
