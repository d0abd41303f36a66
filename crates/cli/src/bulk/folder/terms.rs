//! What a message means in the ledger's ids and units.

use std::collections::{BTreeSet, HashMap};

use anyhow::{Context, Error, Result, ensure};
use tallyrun_iso20022::{
    Names,
    incoming::{CancellationRequest, Reason, Request, SettlementInstruction, When},
    trade_id,
};
use tallyrun_protocol::{
    AccountId, Dated, DatedInstruction, Instruction, PartyId, Timestamp, Transaction,
};

use super::inbox::Arrival;
use crate::{
    assets::{Assets, Unit, Unproven},
    dates::SettlementDate,
    obligations,
    parties::Party,
    session::Session,
};

pub(super) const NEEDS_PROTOCOL_3: &str = "no trade can be held until the network has protocol 3";

/// Without a `CmonId` it has the id of the first trade with its terms.
pub(super) type Terms = Result<DatedInstruction, Reason>;

/// A file that is to be decided on, unless it is a readable request.
pub(super) struct Due<'a> {
    pub arrival: &'a Arrival,
    pub terms: Terms,
}

/// What the messages call things.
pub(super) struct Vocabulary {
    pub names: Names,
    pub assets: Assets,
}

struct Resolver<'a> {
    names: &'a Names,
    assets: &'a Assets,
    owners: HashMap<AccountId, PartyId>,
}

/// It fails as a whole if the network could not be asked, since that is no reason to refuse a message for good.
pub(super) async fn of_all(
    arrivals: &[&Arrival],
    names: &Names,
    assets: &Assets,
    has_holds: bool,
    session: &Session,
) -> Result<Vec<Terms>> {
    let messages = Vec::from_iter(arrivals.iter().map(|arrival| match &arrival.request {
        Ok(Request::Instruct(message)) => Ok(&**message),
        Ok(Request::Cancel(_) | Request::Hold(_)) => unreachable!("requests have their own step"),
        Err(refusal) => Err(&refusal.reason),
    }));
    let resolver = Resolver::of(messages.iter().flatten().copied(), names, assets, session).await?;
    let resolve = |message: Result<&SettlementInstruction, &Reason>| match message {
        Ok(message) if message.hold && !has_holds => {
            Ok(Err(Reason::other(format!("SttlmParams/HldInd: {NEEDS_PROTOCOL_3}"))))
        }
        Ok(message) => {
            resolver.terms(message).map(Ok).or_else(|error| error.downcast::<Reason>().map(Err))
        }
        Err(reason) => Ok(Err(reason.clone())),
    };
    messages.into_iter().map(resolve).collect()
}

/// Whose instructions they are, as far as they say.
pub(super) async fn members(
    arrivals: &[Arrival],
    names: &Names,
    assets: &Assets,
    session: &Session,
) -> Result<BTreeSet<PartyId>> {
    let messages = arrivals.iter().filter_map(|arrival| match &arrival.request {
        Ok(Request::Instruct(message)) => Some(&**message),
        _ => None,
    });
    let resolver = Resolver::of(messages.clone(), names, assets, session).await?;
    let members = messages.map(|message| resolver.member(message, resolver.account(message)?));
    members.filter(|found| found.as_ref().err().is_none_or(Error::is::<Unproven>)).collect()
}

/// Fails if a request names something that only the network's lists could explain, and those are missing.
pub(super) fn check_known(
    request: &CancellationRequest,
    names: &Names,
    assets: &Assets,
) -> Result<()> {
    let details = &request.details;
    if details.isin.is_some() || details.quantity.is_some() || details.payment.is_some() {
        assets.require_whole()?;
    }
    let resolver = Resolver { names, assets, owners: HashMap::new() };
    match resolver.party(&details.counterparty_names) {
        Err(error) if error.is::<Unproven>() => Err(error),
        _ => Ok(()),
    }
}

impl Vocabulary {
    /// The first term that the request gives otherwise than the instruction has it.
    pub(super) fn contradiction(
        &self,
        request: &CancellationRequest,
        DatedInstruction { instruction, dated }: &DatedInstruction,
        own_cash: Option<u64>,
    ) -> Option<&'static str> {
        let (Self { names, assets }, details) = (self, &request.details);
        let resolver = Resolver { names, assets, owners: HashMap::new() };
        let value = |asset, text| assets.with_decimals(asset).value(text).ok();
        let account = |name: &str| names.account(name) == Some(instruction.account);
        let security = |isin| resolver.security(isin).is_ok_and(|it| it.asset == instruction.asset);
        let quantity = |text| value(instruction.asset, text) == Some(instruction.quantity);
        let payment = details.payment.as_ref().is_none_or(|payment| {
            let amount = value(dated.currency, &payment.amount);
            assets.unit(&payment.currency).is_ok_and(|unit| unit.asset == dated.currency)
                && amount.is_some_and(|it| it == instruction.cash || Some(it) == own_cash)
        });
        let trade_date = |date| trade_id::is_of_day(&instruction.trade, date);
        let settlement = |when| is_then(when, dated.settle_at, assets);
        let counterparty = details.counterparty_names.is_empty()
            || resolver.party(&details.counterparty_names).ok() == Some(instruction.counterparty);
        let agreements = [
            ("direction", request.side == instruction.side),
            ("kind of payment", request.is_against_payment == (instruction.cash > 0)),
            ("account", request.account.as_deref().is_none_or(account)),
            ("security", details.isin.as_deref().is_none_or(security)),
            ("quantity", details.quantity.as_deref().is_none_or(quantity)),
            ("amount", payment),
            ("trade date", details.trade_date.is_none_or(trade_date)),
            ("settlement date", details.settlement.is_none_or(settlement)),
            ("counterparty", counterparty),
        ];
        agreements.into_iter().find(|&(_, agrees)| !agrees).map(|(term, _)| term)
    }
}

/// A bare date also fits an instruction with a time of its own, if that is on this day in some zone.
fn is_then(when: When, settle_at: Timestamp, assets: &Assets) -> bool {
    const HOUR_MS: u64 = Timestamp::DAY_MS / 24;
    match when {
        When::Day(midnight) if settle_at.0 % Timestamp::DAY_MS != assets.settlement_time_ms => {
            midnight <= settle_at + 14 * HOUR_MS && settle_at < midnight + 36 * HOUR_MS
        }
        _ => block_time(when, assets) == settle_at,
    }
}

fn block_time(when: When, assets: &Assets) -> Timestamp {
    match when {
        When::Day(midnight) => SettlementDate::Day(midnight).block_time(assets),
        When::Exactly(time) => time,
    }
}

/// Makes an error the [`Reason`] for a refusal, unless another try may mend it.
fn refusal(code: &str, element: &str) -> impl Fn(Error) -> Error {
    move |error| match error.is::<Unproven>() {
        true => error,
        false => Reason::new(code, format!("{element}: {error:#}")).into(),
    }
}

impl<'a> Resolver<'a> {
    async fn of(
        messages: impl Iterator<Item = &SettlementInstruction>,
        names: &'a Names,
        assets: &'a Assets,
        session: &Session,
    ) -> Result<Self> {
        let nameless = messages.filter(|message| message.own_names.is_empty());
        let accounts = nameless.filter_map(|message| names.account(&message.account));
        let accounts = obligations::accounts(accounts, session).await?;
        let owners = accounts.into_iter().map(|(id, account)| (id, account.member)).collect();
        Ok(Self { names, assets, owners })
    }

    fn terms(&self, message: &SettlementInstruction) -> Result<DatedInstruction> {
        let &SettlementInstruction { side, trade_date, whole, hold, .. } = message;
        let account = self.account(message).map_err(refusal("SAFE", "QtyAndAcctDtls"))?;
        let member = self.member(message, account).map_err(refusal("SAFE", "your own side"))?;
        let counterparty =
            self.party(&message.counterparty_names).map_err(refusal("ICAG", "Pty1"))?;
        let unit = self.security(&message.isin).map_err(refusal("DSEC", "ISIN"))?;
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
        let settle_at = block_time(message.settlement, self.assets);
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
        let mut terms =
            instruction.dated(Dated { currency, whole, withheld: hold, ..Dated::on(settle_at) });
        if message.common_id.is_none() {
            terms.instruction.trade =
                trade_id::derived(&terms, trade_date, 0).ok_or_else(too_late)?;
        }
        Transaction::InstructDated(terms.into()).check().map_err(Reason::other)?;
        Ok(terms)
    }

    fn security(&self, isin: &str) -> Result<Unit> {
        match self.names.securities.id(isin) {
            Some(asset) => Ok(self.assets.with_decimals(asset)),
            None => self.assets.unit(isin),
        }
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
