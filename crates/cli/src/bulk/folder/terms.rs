//! What a sese.023 means in the ledger's ids and units.

use std::collections::{BTreeSet, HashMap};

use anyhow::{Context, Error, Result, ensure};
use tallyrun_iso20022::{
    Names,
    incoming::{Reason, Request, SettlementInstruction, When},
    trade_id,
};
use tallyrun_protocol::{AccountId, Dated, DatedInstruction, Instruction, PartyId, Transaction};

use super::inbox::Arrival;
use crate::{
    assets::{Assets, Unproven},
    dates::SettlementDate,
    obligations,
    parties::Party,
    session::Session,
};

/// Without a `CmonId` it has the id of the first trade with its terms.
pub(super) type Terms = Result<DatedInstruction, Reason>;

struct Resolver<'a> {
    names: &'a Names,
    assets: &'a Assets,
    owners: HashMap<AccountId, PartyId>,
}

/// It fails as a whole if the network could not be asked, since that is no reason to refuse a message for good.
pub(super) async fn of_all(
    arrivals: &[&mut Arrival],
    names: &Names,
    assets: &Assets,
    session: &Session,
) -> Result<Vec<Terms>> {
    let messages = Vec::from_iter(arrivals.iter().map(|arrival| match &arrival.request {
        Ok(Request::Instruct(message)) => Ok(&**message),
        Ok(Request::Cancel(_)) => unreachable!("cancellations have their own turn"),
        Err(refusal) => Err(&refusal.reason),
    }));
    let nameless = messages.iter().flatten().filter(|message| message.own_names.is_empty());
    let accounts = nameless.filter_map(|message| names.account(&message.account));
    let accounts = obligations::accounts(accounts, session).await?;
    let owners = accounts.into_iter().map(|(id, account)| (id, account.member));
    let resolver = Resolver { names, assets, owners: owners.collect() };
    let resolve = |message: Result<&SettlementInstruction, &Reason>| match message {
        Ok(message) => {
            resolver.terms(message).map(Ok).or_else(|error| error.downcast::<Reason>().map(Err))
        }
        Err(reason) => Ok(Err(reason.clone())),
    };
    messages.into_iter().map(resolve).collect()
}

/// Makes an error the [`Reason`] for a refusal, unless another try may mend it.
fn refusal(code: &str, element: &str) -> impl Fn(Error) -> Error {
    move |error| match error.is::<Unproven>() {
        true => error,
        false => Reason::new(code, format!("{element}: {error:#}")).into(),
    }
}

impl Resolver<'_> {
    fn terms(&self, message: &SettlementInstruction) -> Result<DatedInstruction> {
        let &SettlementInstruction { side, trade_date, whole, .. } = message;
        let account = self.account(message).map_err(refusal("SAFE", "QtyAndAcctDtls"))?;
        let member = self.member(message, account).map_err(refusal("SAFE", "your own side"))?;
        let counterparty =
            self.party(&message.counterparty_names).map_err(refusal("ICAG", "Pty1"))?;
        let unit = match self.names.securities.id(&message.isin) {
            Some(asset) => self.assets.with_decimals(asset),
            None => self.assets.unit(&message.isin).map_err(refusal("DSEC", "ISIN"))?,
        };
        let is_bond = self.names.bonds.name(unit.asset).is_some();
        let remedy = "SttlmQty: give FaceAmt for what the table of names calls a bond, and Unit for all else";
        ensure!(message.is_face_amount == is_bond, Reason::new("DQUA", remedy));
        let quantity = unit.value(&message.quantity).map_err(refusal("DQUA", "SttlmQty"))?;
        let (currency, cash) = match &message.payment {
            Some(payment) => {
                let currency =
                    self.assets.unit(&payment.currency).map_err(refusal("NCRR", "Ccy"))?;
                (
                    currency.asset,
                    currency.value(&payment.amount).map_err(refusal("DMON", "SttlmAmt"))?,
                )
            }
            None => (unit.asset, 0),
        };
        let settle_at = match message.settlement {
            When::Day(midnight) => SettlementDate::Day(midnight).block_time(self.assets),
            When::Exactly(time) => time,
        };
        let too_late = || Reason::new("DTRD", "TradDt: it is too far ahead");
        let trade = trade_id::common(message.common_id.unwrap_or_default(), trade_date)
            .ok_or_else(too_late)?;
        let valid_until = trade_id::valid_until(trade_date, settle_at);
        let instruction = Instruction {
            member,
            side,
            account,
            counterparty,
            asset: unit.asset,
            quantity,
            cash,
            trade,
            valid_until,
            hold: false,
        };
        let mut terms = instruction.dated(Dated { currency, whole, ..Dated::on(settle_at) });
        if message.common_id.is_none() {
            terms.instruction.trade =
                trade_id::derived(&terms, trade_date, 0).ok_or_else(too_late)?;
        }
        Transaction::InstructDated(terms.into()).check().map_err(Reason::other)?;
        Ok(terms)
    }

    fn account(&self, message: &SettlementInstruction) -> Result<AccountId> {
        let id = |name: &str| {
            self.names
                .account(name)
                .with_context(|| format!("the table of names has no account `{name:.40}`"))
        };
        let account = id(&message.account)?;
        let cash_account = message.cash_account.as_deref().map_or(Ok(account), id)?;
        ensure!(
            cash_account == account,
            "the cash must move on the same account of the ledger as the security"
        );
        Ok(account)
    }

    fn member(&self, message: &SettlementInstruction, account: AccountId) -> Result<PartyId> {
        if message.own_names.is_empty() {
            return self
                .owners
                .get(&account)
                .copied()
                .with_context(|| format!("there is no account {account}"));
        }
        self.party(&message.own_names)
    }

    /// One of its names must be known, and no two may be different parties'.
    fn party(&self, written: &[String]) -> Result<PartyId> {
        let mut ids = BTreeSet::new();
        for name in written {
            let on_the_ledger = || Some(self.assets.party(Party::Name(name.parse().ok()?)));
            match self.names.party(name).map(Ok).or_else(on_the_ledger) {
                Some(Err(error)) if error.is::<Unproven>() => return Err(error),
                found => ids.extend(found.and_then(Result::ok)),
            }
        }
        ensure!(ids.len() <= 1, "{} are different parties", written.join(" and "));
        ids.pop_first().with_context(|| {
            format!(
                "no party is named {}, on the ledger or in the table of names",
                written.join(" or ")
            )
        })
    }
}
