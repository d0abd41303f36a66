//! `book`, `settle` and `waive` on the command line.

use anyhow::{Context, Result};
use tallyrun_protocol::{
    AccountId, Appointment, Booking, Digest, NewMark, SettlementLeg, SettlementSet, Transaction,
    Waiver,
};

use crate::{
    assets::{Amount, Assets},
    dates::SettlementDate,
    instructions::show_exact_time,
    obligations,
    parties::Party,
    premises,
    session::Session,
};

#[derive(clap::Args)]
pub(crate) struct BookingTerms {
    #[command(flatten)]
    amount: Amount,
    /// The account that is to deliver
    #[arg(long, value_name = "ACCOUNT")]
    from: AccountId,
    /// The account that is to receive
    #[arg(long, value_name = "ACCOUNT")]
    to: AccountId,
    /// What the receiving account is to pay in all
    #[arg(long, value_name = "AMOUNT")]
    cash: String,
    /// What the cash is paid in [default: asset 0]
    #[arg(long, value_name = "ASSET")]
    currency: Option<String>,
    /// When the net falls due: 2027-03-01, 2027-03-01T16:00:00Z, or 13 digits of milliseconds
    #[arg(long, value_name = "DATE")]
    settle_on: SettlementDate,
}

impl BookingTerms {
    pub(crate) fn transaction(&self, assets: &Assets) -> Result<Transaction> {
        let Self { from, to, .. } = *self;
        let (asset, quantity) = self.amount.resolve(assets)?;
        let unit =
            assets.currency_for(assets.unit(&self.amount.asset)?, self.currency.as_deref())?;
        let (currency, cash) = (unit.asset, unit.amount(&self.cash)?);
        let settle_at = self.settle_on.block_time(assets);
        Ok(Transaction::Book(
            Booking { from, to, asset, quantity, currency, cash, settle_at }.into(),
        ))
    }
}

#[derive(clap::Args)]
pub(crate) struct SettleTerms {
    /// An obligation's id. For a part of it, add `:` and how much of its asset, or of its cash if it has no delivery
    #[arg(required = true, value_name = "ID[:PART]")]
    legs: Vec<String>,
}

impl SettleTerms {
    pub(crate) async fn transaction(
        &self,
        session: &Session,
        assets: &Assets,
    ) -> Result<Transaction> {
        let mut legs = Vec::new();
        for text in &self.legs {
            let (id, part) =
                text.split_once(':').map_or((&**text, None), |(id, part)| (id, Some(part)));
            let obligation: Digest =
                id.parse().ok().with_context(|| format!("`{id}` is not an obligation's id"))?;
            let part = match part {
                None => 0,
                Some(part) => {
                    let asset =
                        premises::asset_of_parts(&premises::find(obligation, session).await?);
                    if assets.get(asset).is_none() {
                        assets.require_whole()?;
                    }
                    nonzero_part(assets.with_decimals(asset).amount(part)?)?
                }
            };
            legs.push(SettlementLeg { obligation, part });
        }
        Ok(Transaction::Settle(SettlementSet { legs }))
    }
}

/// The ledger takes a part of 0 for all of it, which nobody who writes 0 means.
pub(crate) fn nonzero_part(part: u64) -> Result<u64> {
    (part > 0)
        .then_some(part)
        .context("a part must be above zero; to settle all that remains, give none")
}

#[derive(clap::Args)]
pub(crate) struct WaiveTerms {
    /// The obligation's id
    obligation: Digest,
    /// Your own name or id
    #[arg(long)]
    member: Party,
    /// Also refuse to settle it or to add to it, whatever remains. It works on a net that is still open
    #[arg(long)]
    stop: bool,
    /// Before protocol 3: stop a net although that gives up every trade in it
    #[arg(long, requires = "stop")]
    all_trades: bool,
    /// Take your waiver or your stop back
    #[arg(long, conflicts_with = "stop")]
    withdraw: bool,
    /// Only if the other member has given it up already, so that this ends it
    #[arg(long, conflicts_with_all = ["stop", "withdraw"])]
    last: bool,
}

impl WaiveTerms {
    pub(crate) async fn transaction(
        &self,
        session: &Session,
        assets: &Assets,
    ) -> Result<Transaction> {
        let Self { obligation, last, .. } = *self;
        let member = assets.party(self.member)?;
        let mark = if self.stop {
            if !self.all_trades && premises::marks_need_checks(session) {
                let found = premises::agreed(vec![obligation], session).await;
                let found = found.context(
                    "to stop it unseen, with all its trades if it is a net, add `--all-trades`",
                )?;
                found.values().try_for_each(|it| {
                    premises::check_one_trade(it, member, "add `--all-trades`")
                })?;
            }
            NewMark::Stopped
        } else if self.withdraw {
            NewMark::None
        } else if last {
            // It ends the obligation or changes nothing, so a lie about the amounts only makes it fail.
            let found = obligations::find(obligation, session).await?;
            NewMark::Waived { quantity: found.quantity, cash: found.cash, last }
        } else {
            let found = premises::find(obligation, session).await?;
            if premises::marks_need_checks(session) {
                premises::check_no_stop(&found, member)?;
            }
            NewMark::Waived { quantity: found.quantity, cash: found.cash, last }
        };
        Ok(Transaction::Waive(Waiver { member, obligation, mark }.into()))
    }
}

pub(crate) fn describe_booking(booking: &Booking, assets: &Assets) -> String {
    let Booking { from, to, asset, quantity, currency, cash, settle_at } = *booking;
    let (delivery, payment) = (assets.show(asset, quantity), assets.show(currency, cash));
    let date = show_exact_time(settle_at);
    format!(
        "{delivery} from account {from} to account {to} against {payment}, netted, to settle at {date}"
    )
}

pub(crate) fn describe_set(set: &SettlementSet) -> String {
    let legs = set.legs.iter().map(|&SettlementLeg { obligation, part }| match part {
        0 => format!("all of obligation {obligation}"),
        _ => format!("{part} units of obligation {obligation}"),
    });
    Vec::from_iter(legs).join(", ")
}

pub(crate) fn describe_waiver(&Waiver { member, obligation, mark }: &Waiver) -> String {
    match mark {
        NewMark::None => format!("member {member} takes its mark off obligation {obligation}"),
        NewMark::Stopped => format!("member {member} stops obligation {obligation}"),
        NewMark::Waived { last: false, .. } => {
            format!("member {member} gives up obligation {obligation}")
        }
        NewMark::Waived { last: true, .. } => {
            format!("member {member} ends obligation {obligation}, which the other has given up")
        }
    }
}

pub(crate) fn describe_powers(appointment: Appointment, assets: &Assets) -> String {
    let book = format!("book (under limits, against {})", assets.name(appointment.currency));
    match (appointment.books, appointment.settles) {
        (true, true) => format!("{book} and settle"),
        (true, false) => book,
        (false, true) => "settle".into(),
        (false, false) => "neither book nor settle".into(),
    }
}
