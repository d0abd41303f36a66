//! Instructions on the command line: their terms, how they are shown, and waiting for their end.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use clap::builder::TypedValueParser;
use serde::Serialize;
use serde_json::json;
use tallyrun_client::{ReadError, now};
use tallyrun_protocol::{
    AccountId, AssetId, CertifiedNotice, Digest, End, Ending, Entry, Height, Instruction, PartyId,
    Reference, Side, Timestamp, TradeId, Transaction,
    api::{PendingInstruction, Whose},
};

use crate::{
    assets::{Amount, Assets},
    output::{self, Exit, Output, witnesses},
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
    /// The other member's party id
    #[arg(long, value_name = "MEMBER")]
    counterparty: PartyId,
    /// What both of you call the trade, in up to 52 characters. If it ends in `@` and a date, as 13 digits
    /// of milliseconds since 1970, the first side must arrive by then, and the id never settles twice
    #[arg(long, value_name = "ID")]
    trade: TradeId,
    /// When it expires if it has not matched, such as 2027-03-01T16:00:00Z. If the trade's id has a date,
    /// this can be a time from now, such as 90m, and is a day by default
    #[arg(long, value_name = "TIME", value_parser = validity)]
    valid_until: Option<Validity>,
    /// Set your own leg aside while the instruction is pending, so that nothing else can spend it
    #[arg(long)]
    hold: bool,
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
    Ok(Validity { until: time_or_duration(text)?, is_from_now: time(text).is_err() })
}

fn side() -> impl TypedValueParser<Value = Side> {
    clap::builder::PossibleValuesParser::new(["deliver", "receive"])
        .try_map(|name| serde_json::from_value::<Side>(name.into()))
}

impl Terms {
    pub(crate) async fn instruction(
        &self,
        session: &Session,
        assets: &Assets,
    ) -> Result<Instruction> {
        let Self { side, ref amount, account, counterparty, trade, hold, .. } = *self;
        let a_day = Validity { until: now() + Timestamp::DAY_MS, is_from_now: true };
        let validity = self.valid_until.unwrap_or(a_day);
        let suggested = validity.block_time(session);
        ensure!(
            !validity.is_from_now || trade.date().is_some(),
            "give --valid-until as a time such as {}, or agree on a trade id with a date, such as \
             T-1@{suggested}. Otherwise the trade would settle again if both sides ran this again later",
            show_time(suggested),
        );
        let (asset, quantity) = amount.resolve(assets)?;
        let cash = self.cash.as_deref().unwrap_or("0");
        let cash = assets.cash_for(assets.unit(&amount.asset)?).payment(cash)?;
        let read = session.account(account).await?.state.account;
        let member = read.with_context(|| format!("there is no account {account}"))?.member;
        // That read may have been the first to show the governors' offset.
        let valid_until = validity.block_time(session);
        Ok(Instruction {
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
        })
    }
}

pub(crate) fn time(text: &str) -> Result<Timestamp> {
    let time = humantime::parse_rfc3339(text).ok();
    let time =
        time.with_context(|| format!("`{text}` is not a time such as 2027-03-01T16:00:00Z"))?;
    Ok(Timestamp(time.duration_since(SystemTime::UNIX_EPOCH)?.as_millis().try_into()?))
}

fn time_or_duration(text: &str) -> Result<Timestamp> {
    match humantime::parse_duration(text) {
        Ok(duration) => Ok(now() + duration.as_millis().try_into()?),
        Err(_) => time(text),
    }
}

pub(crate) fn show_time(time: Timestamp) -> String {
    if time > LAST_DATE {
        return format!("{time} ms since 1970");
    }
    humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_millis(time.0))
        .to_string()
}

pub(crate) fn id_of(entry: &Entry) -> Option<Digest> {
    match &entry.transaction {
        Transaction::Instruct(instruction) => Some(instruction.id()),
        _ => None,
    }
}

pub(crate) fn describe(instruction: &Instruction, assets: &Assets) -> String {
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
    let payment = match cash {
        0 => "free of payment".into(),
        _ => format!("against {}", assets.show(AssetId::CASH, cash)),
    };
    let (hold, until) = (if hold { ", with a hold," } else { "," }, show_time(valid_until));
    format!(
        "trade {trade:?}: member {member} {movement} member {counterparty} {payment}{hold} valid until {until}"
    )
}

/// One that the ledger has taken, and what its member calls it.
fn describe_kept(instruction: &Instruction, reference: Reference, assets: &Assets) -> String {
    let terms = describe(instruction, assets);
    if reference == Reference::default() {
        terms
    } else {
        format!("{terms}, reference {reference:?}")
    }
}

pub(crate) async fn list(member: PartyId, session: &Session, output: Output) -> Result<()> {
    let ask = |whose| session.client.instructions(member, whose, session.timeout);
    let (own, others) = tokio::try_join!(ask(Whose::Own), ask(Whose::Others))
        .context("cannot list the instructions; see `tallyrun status`")?;
    let (height, own, others) = (own.height.min(others.height), own.list, others.list);
    output::note(format!("at height {height}, as one validator says"));
    let assets = Assets::current(session).await;
    let section = |heading: String, list: &[PendingInstruction]| {
        let items = list.iter().map(|PendingInstruction { instruction, reference, .. }| {
            let terms = describe_kept(instruction, *reference, &assets);
            format!("\n  {terms}\n    instruction {}", instruction.id())
        });
        format!("{heading}: {}{}", list.len(), String::from_iter(items))
    };
    let text = format!(
        "{}\n{}",
        section(format!("pending instructions of member {member}"), &own),
        section(format!("instructions that wait for member {member}"), &others)
    );
    output.print(&json!({ "own": own, "others": others }), text);
    Ok(())
}

pub(crate) async fn wait(
    id: Digest,
    session: &Session,
    assets: &Assets,
    output: Output,
) -> Result<Exit> {
    match session.client.ending_by_id(id, session.timeout).await {
        Ok(certified) => {
            let report =
                EndingReport::of(Some(id), certified).expect("the client has checked this");
            output.print(&report, report.text(assets));
            Ok(if matches!(report.ending.end, End::Settled { .. }) {
                Exit::Done
            } else {
                Exit::NotSettled
            })
        }
        Err(ReadError::TimedOut(failure)) => {
            let failure = failure.map(|failure| failure.to_string());
            let last = failure.as_ref().map(|last| format!(" (last: {last})")).unwrap_or_default();
            let text =
                format!("no end is known yet{last}. To go on waiting:\n  tallyrun ending {id}");
            output.print(&json!({ "id": id, "end": null, "last_failure": failure }), text);
            Ok(Exit::NotKnown)
        }
        Err(error) => Err(error.into()),
    }
}

/// How one instruction ended. `tallyrun verify` reads the JSON back.
#[derive(Serialize)]
pub(crate) struct EndingReport {
    id: Digest,
    height: Height,
    #[serde(flatten)]
    ending: Ending,
    #[serde(flatten)]
    certified: CertifiedNotice,
}

impl EndingReport {
    /// Without an id, it is of the notice's first instruction.
    pub(crate) fn of(id: Option<Digest>, certified: CertifiedNotice) -> Option<Self> {
        let mut endings = certified.notice.endings.iter();
        let ending = *endings.find(|it| id.is_none_or(|id| it.instruction.id() == id))?;
        Some(Self { id: ending.instruction.id(), height: certified.height(), ending, certified })
    }

    pub(crate) fn text(&self, assets: &Assets) -> String {
        let Self { height, ending: Ending { instruction, reference, end }, certified, .. } = self;
        let detail = match end {
            End::Settled { index, other_account } => {
                format!(", index {index}, with account {other_account}")
            }
            End::Cancelled { index } => format!(", index {index}"),
            End::Expired => String::new(),
        };
        let (what, proof) =
            (describe_kept(instruction, *reference, assets), witnesses(&certified.proof));
        format!("{}: {what}\n  height {height}{detail}, {proof}", end.name())
    }
}
