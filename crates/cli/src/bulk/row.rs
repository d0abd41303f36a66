//! What one row of a bulk file means.

use std::borrow::Cow;

use anyhow::{Context, Result, ensure};
use tallyrun_protocol::{
    AccountId, AssetId, Booking, Cancellation, Dated, Digest, Instruction, NewMark, PartyId,
    Reference, SettlementSet, Side, TradeId, Transaction, Waiver, Withholding,
};

use super::doubts::Amounts;
use crate::{
    assets::{self, Assets, Unit},
    clearing::nonzero_part,
    dates::{self, SettlementDate},
    parties::Party,
    table::Cells,
};

pub(super) const COLUMNS: &[&str] = &[
    "kind",
    "from",
    "to",
    "to_member",
    "asset",
    "quantity",
    "cash",
    "member",
    "account",
    "counterparty",
    "trade",
    "valid_until",
    "hold",
    "settle_on",
    "currency",
    "net",
    "whole",
    "revision",
    "obligation",
    "mark",
    "reference",
    "to_reference",
    "linked",
    "at_us",
];

const KINDS: &[(&str, Kind)] = &[
    ("transfer", Kind::Transfer),
    ("trade", Kind::Trade),
    ("sweep", Kind::Sweep),
    ("deliver", Kind::Deliver),
    ("receive", Kind::Receive),
    ("cancel", Kind::Cancel),
    ("book", Kind::Book),
    ("settle", Kind::Settle),
    ("waive", Kind::Waive),
    ("withhold", Kind::Withhold),
    ("unwithhold", Kind::Unwithhold),
    ("open_account", Kind::OpenAccount),
    ("issue", Kind::Issue),
    ("redeem", Kind::Redeem),
];

const MARKS: &[(&str, RowMark)] = &[
    ("waived", RowMark::Waived),
    ("last", RowMark::Last),
    ("stopped", RowMark::Stopped),
    ("stopped_all", RowMark::StoppedAll),
    ("none", RowMark::None),
];

pub(super) struct Row<'a> {
    kind: Kind,
    from: Option<AccountId>,
    to: Option<AccountId>,
    asset: Option<&'a str>,
    quantity: Option<Cow<'a, str>>,
    cash: Option<Cow<'a, str>>,
    member: Option<Party>,
    account: Option<AccountId>,
    counterparty: Option<Party>,
    trade: Option<TradeId>,
    valid_until: Option<&'a str>,
    pub hold: Option<bool>,
    settle_on: Option<SettlementDate>,
    currency: Option<&'a str>,
    net: Option<bool>,
    whole: Option<bool>,
    revision: Option<u8>,
    /// One id, or for a set several with spaces between them.
    obligation: Option<&'a str>,
    mark: Option<RowMark>,
    pub reference: Option<Reference>,
    pub to_reference: Option<Reference>,
    pub linked: Option<bool>,
    /// A trace can serve as a bulk file. It has no symbols: its assets are ids.
    is_of_a_trace: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Transfer,
    Trade,
    Sweep,
    Deliver,
    Receive,
    Cancel,
    Book,
    Settle,
    Waive,
    Withhold,
    Unwithhold,
    OpenAccount,
    Issue,
    Redeem,
}

#[derive(Clone, Copy, PartialEq)]
enum RowMark {
    Waived,
    Last,
    Stopped,
    StoppedAll,
    None,
}

fn given<T>(value: Option<T>, column: &str) -> Result<T> {
    value.with_context(|| format!("this kind of row needs `{column}`"))
}

impl<'a> Row<'a> {
    pub(super) fn new(cells: &Cells<'a>) -> Result<Self> {
        Ok(Self {
            kind: cells.word("kind", KINDS)?.context("kind: it is empty")?,
            from: cells.get("from")?,
            to: cells.get("to")?,
            asset: cells.text("asset"),
            quantity: cells.amount("quantity")?,
            cash: cells.amount("cash")?,
            member: cells.get("member")?,
            account: cells.get("account")?,
            counterparty: cells.get("counterparty")?,
            trade: cells.get("trade")?,
            valid_until: cells.text("valid_until"),
            hold: cells.flag("hold")?,
            settle_on: cells.get("settle_on")?,
            currency: cells.text("currency"),
            net: cells.flag("net")?,
            whole: cells.flag("whole")?,
            revision: cells.get("revision")?,
            obligation: cells.text("obligation"),
            reference: cells.get("reference")?,
            to_reference: cells.get("to_reference")?,
            linked: cells.flag("linked")?,
            mark: cells.word("mark", MARKS)?,
            is_of_a_trace: cells.text("at_us").is_some(),
        })
    }

    /// A column that the kind does not use must be empty, lest its author believe that it counts.
    pub(super) fn transaction(&mut self, assets: &Assets) -> Result<Transaction> {
        let transaction = match self.kind {
            Kind::Transfer | Kind::Trade | Kind::Sweep | Kind::Book => self.payment(assets)?,
            Kind::Deliver | Kind::Receive => {
                let instruction = self.instruction(assets)?;
                match self.dated(assets)? {
                    Some(dated) => Transaction::InstructDated(instruction.dated(dated).into()),
                    None => Transaction::Instruct(instruction.into()),
                }
            }
            Kind::Cancel => Transaction::Cancel(self.trade_and_members(assets)?.into()),
            Kind::Settle => Transaction::Settle(self.set(assets)?),
            Kind::Waive => Transaction::Waive(self.waiver(assets)?.into()),
            Kind::Withhold | Kind::Unwithhold => {
                let (member, obligation) = self.side(assets)?;
                let on = self.kind == Kind::Withhold;
                Transaction::Withhold(Withholding { member, obligation, on }.into())
            }
            Kind::OpenAccount => Transaction::OpenAccount { member: self.member(assets)? },
            Kind::Issue | Kind::Redeem => self.change_of_supply(assets)?,
        };
        // A cancellation is of the whole instruction, whatever its terms, and so is a stop.
        let is_bare =
            matches!(
                self.kind,
                Kind::Cancel | Kind::Withhold | Kind::Unwithhold | Kind::OpenAccount
            ) || matches!(self.mark, Some(RowMark::Stopped | RowMark::StoppedAll | RowMark::None));
        let has_currency = matches!(
            transaction,
            Transaction::InstructDated(_) | Transaction::Book(_) | Transaction::Waive(_)
        );
        let unused = [
            ("from", self.from.is_some()),
            ("to", self.to.is_some()),
            ("member", self.member.is_some()),
            ("account", self.account.is_some()),
            ("counterparty", self.counterparty.is_some()),
            ("trade", self.trade.is_some()),
            ("valid_until", self.valid_until.is_some()),
            ("hold", self.hold == Some(true)),
            ("settle_on", self.settle_on.is_some()),
            ("net", self.net == Some(true)),
            ("whole", self.whole == Some(true)),
            ("revision", self.revision.is_some()),
            ("obligation", self.obligation.is_some()),
            ("mark", self.kind != Kind::Waive && self.mark.is_some()),
            ("asset", is_bare && self.asset.is_some()),
            ("quantity", is_bare && self.quantity.is_some()),
            ("cash", (is_bare || self.kind == Kind::Settle) && self.cash.is_some()),
            ("currency", (is_bare || !has_currency) && self.currency.is_some()),
        ];
        for (column, is_given) in unused {
            ensure!(!is_given, "this kind of row has no `{column}`");
        }
        transaction.check()?;
        Ok(transaction)
    }

    fn payment(&mut self, assets: &Assets) -> Result<Transaction> {
        let (from, to) = (given(self.from.take(), "from")?, given(self.to.take(), "to")?);
        let (asset, quantity, cash) = self.amounts(assets)?;
        Ok(match self.kind {
            Kind::Trade => {
                ensure!(
                    cash > 0,
                    "cash: a trade needs an amount above zero; give it, or for a delivery free of \
                     payment the kind `transfer`"
                );
                Transaction::Trade { from, to, asset, quantity, cash }
            }
            Kind::Book => {
                let settle_at = given(self.settle_on.take(), "settle_on")?.block_time(assets);
                let currency = self.cash_unit(assets)?.asset;
                Transaction::Book(
                    Booking { from, to, asset, quantity, currency, cash, settle_at }.into(),
                )
            }
            Kind::Transfer => {
                ensure!(cash == 0, "a transfer has no cash leg; its amount is the quantity");
                Transaction::Transfer { from, to, asset, quantity }
            }
            _ => {
                ensure!((quantity, cash) == (0, 0), "a sweep moves everything, so give no amount");
                Transaction::Sweep { from, to, asset }
            }
        })
    }

    fn change_of_supply(&mut self, assets: &Assets) -> Result<Transaction> {
        let (asset, quantity, cash) = self.amounts(assets)?;
        ensure!(cash == 0, "this kind of row has no cash leg; its amount is the quantity");
        Ok(match self.kind {
            Kind::Issue => Transaction::Issue { to: given(self.to.take(), "to")?, asset, quantity },
            _ => Transaction::Redeem { from: given(self.from.take(), "from")?, asset, quantity },
        })
    }

    fn member(&mut self, assets: &Assets) -> Result<PartyId> {
        assets.party(given(self.member.take(), "member")?).context("member")
    }

    fn instruction(&mut self, assets: &Assets) -> Result<Instruction> {
        let Cancellation { member, counterparty, trade } = self.trade_and_members(assets)?;
        let (asset, quantity, cash) = self.amounts(assets)?;
        Ok(Instruction {
            member,
            side: if self.kind == Kind::Deliver { Side::Deliver } else { Side::Receive },
            account: given(self.account.take(), "account")?,
            counterparty,
            asset,
            quantity,
            cash,
            trade,
            valid_until: dates::deadline(given(self.valid_until.take(), "valid_until")?)
                .context("valid_until")?,
            hold: self.hold.take().unwrap_or(false),
        })
    }

    fn dated(&mut self, assets: &Assets) -> Result<Option<Dated>> {
        let (net, whole) = (self.net.take().unwrap_or(false), self.whole.take().unwrap_or(false));
        let revision = self.revision.take().unwrap_or(0);
        let Some(date) = self.settle_on.take() else {
            ensure!(
                self.currency.is_none() && !net && !whole && revision == 0,
                "an instruction with `currency`, `net`, `whole` or `revision` needs `settle_on`"
            );
            return Ok(None);
        };
        let (settle_at, currency) = (date.block_time(assets), self.cash_unit(assets)?.asset);
        Ok(Some(Dated { settle_at, currency, net, whole, revision, withheld: false }))
    }

    fn obligations(&mut self) -> Result<Vec<Digest>> {
        let id = |text: &str| {
            text.parse().ok().with_context(|| format!("obligation: `{text}` is not an id"))
        };
        given(self.obligation.take(), "obligation")?.split_whitespace().map(id).collect()
    }

    fn set(&mut self, assets: &Assets) -> Result<SettlementSet> {
        let mut set = SettlementSet::all_of(self.obligations()?);
        if self.asset.is_some() || self.quantity.is_some() {
            ensure!(set.legs.len() == 1, "a row with a part has one obligation");
            let part = self.unit(assets)?.value(given(self.quantity.as_ref(), "quantity")?);
            set.legs[0].part = part.and_then(nonzero_part).context("quantity")?;
        }
        Ok(set)
    }

    fn side(&mut self, assets: &Assets) -> Result<(PartyId, Digest)> {
        let member = self.member(assets)?;
        let [obligation] =
            self.obligations()?.try_into().ok().context("this kind of row has one obligation")?;
        Ok((member, obligation))
    }

    fn waiver(&mut self, assets: &Assets) -> Result<Waiver> {
        let (member, obligation) = self.side(assets)?;
        let signed = |unit: Unit, text: Option<&Cow<str>>, column: &'static str| -> Result<i128> {
            let text = given(text, column)?;
            let (sign, digits) = text.strip_prefix('-').map_or((1, &**text), |digits| (-1, digits));
            Ok(sign * i128::from(unit.value(digits).context(column)?))
        };
        let mark = match self.mark.unwrap_or(RowMark::Waived) {
            RowMark::None => NewMark::None,
            RowMark::Stopped | RowMark::StoppedAll => NewMark::Stopped,
            mark @ (RowMark::Waived | RowMark::Last) => NewMark::Waived {
                quantity: signed(self.unit(assets)?, self.quantity.as_ref(), "quantity")?,
                cash: signed(self.cash_unit(assets)?, self.cash.as_ref(), "cash")?,
                last: mark == RowMark::Last,
            },
        };
        Ok(Waiver { member, obligation, mark })
    }

    pub(super) fn stops_one_trade(&self) -> bool {
        self.mark == Some(RowMark::Stopped)
    }

    fn trade_and_members(&mut self, assets: &Assets) -> Result<Cancellation> {
        Ok(Cancellation {
            member: self.member(assets)?,
            counterparty: assets
                .party(given(self.counterparty.take(), "counterparty")?)
                .context("counterparty")?,
            trade: given(self.trade.take(), "trade")?,
        })
    }

    fn unit(&self, assets: &Assets) -> Result<Unit> {
        let prefix = if self.is_of_a_trace { "id:" } else { "" };
        assets.unit(&format!("{prefix}{}", given(self.asset, "asset")?)).context("asset")
    }

    fn cash_unit(&self, assets: &Assets) -> Result<Unit> {
        assets.currency_for(self.unit(assets)?, self.currency).context("currency")
    }

    /// Without the sign that a waiver's may have.
    pub(super) fn written_amounts(&self, assets: &Assets) -> Result<Amounts<'_>> {
        if self.asset.is_none() {
            return Ok(Amounts::default());
        }
        let (unit, cash_unit) = (self.unit(assets)?, self.cash_unit(assets)?);
        Ok(Amounts {
            quantity: self.quantity.as_deref().map(|text| (text.trim_start_matches('-'), unit)),
            cash: self.cash.as_deref().map(|text| (text.trim_start_matches('-'), cash_unit)),
        })
    }

    fn amounts(&self, assets: &Assets) -> Result<(AssetId, u64, u64)> {
        let unit = self.unit(assets)?;
        ensure!(
            self.quantity.is_some() || self.kind == Kind::Sweep,
            "quantity: it is empty or missing"
        );
        let quantity = unit.value(self.quantity.as_deref().unwrap_or("0")).context("quantity")?;
        let cash = self.cash.as_deref().filter(|text| !assets::is_free(text));
        let cash = self.cash_unit(assets)?.value(cash.unwrap_or("0")).context("cash")?;
        Ok((unit.asset, quantity, cash))
    }
}
