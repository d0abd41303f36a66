//! A block's transactions as rows of the table `written_transactions`.

use std::fmt::{self, Write};

use foldhash::HashMap;
use serde_json::json;
use tallyrun_protocol::{
    AccountId, AssetId, Booking, Cancellation, CertifiedBlock, DatedEnd, DatedInstruction, End,
    Ending, Entry, Envelope, EnvelopeResult, Event, Height, Instruction, KeyUse, Leg, Legs,
    Outcome, PartyId, PublicKey, Side, Timestamp, Transaction,
};

use crate::cells::{Json, Nullable, Text, Time};

/// A block, and which of its transactions the export keeps.
pub(crate) struct Kept {
    pub block: CertifiedBlock,
    /// The member whose part it is, and a flag for each transaction. None if all are kept.
    pub part: Option<(PartyId, Vec<bool>)>,
}

/// What the rows of one block share.
pub(crate) struct Common {
    time: String,
    /// By the index of the instruction that settled a trade, the accounts that deliver and receive.
    matched: HashMap<u32, [AccountId; 2]>,
}

pub(crate) struct Row<'a> {
    pub height: Height,
    pub index: u32,
    first_index: u32,
    pub entry: &'a Entry,
    pub outcome: Outcome,
    pub created: Option<u64>,
    swept: Option<u64>,
}

impl Kept {
    pub(crate) fn count(&self) -> usize {
        match &self.part {
            Some((_, flags)) => flags.iter().filter(|&&is_kept| is_kept).count(),
            None => self.block.results.iter().map(|result| result.outcomes.len()).sum(),
        }
    }

    pub(crate) fn rows(&self) -> impl Iterator<Item = Row<'_>> {
        self.block.executed().flat_map(|(envelope, result)| self.rows_of(envelope, result))
    }

    pub(crate) fn rows_of<'a>(
        &'a self,
        envelope: &'a Envelope,
        result: &'a EnvelopeResult,
    ) -> impl Iterator<Item = Row<'a>> {
        let rows = self.all_rows_of(envelope, result);
        rows.filter(|row| self.part.as_ref().is_none_or(|(_, flags)| flags[row.index as usize]))
    }

    /// Everybody's, each with its member.
    pub(crate) fn opened_accounts(&self) -> impl Iterator<Item = (u64, PartyId)> {
        let creating = self.block.executed().filter(|(_, result)| !result.created.is_empty());
        creating.flat_map(|(envelope, result)| self.all_rows_of(envelope, result)).filter_map(
            |row| {
                let Transaction::OpenAccount { member } = row.entry.transaction else {
                    return None;
                };
                Some((row.created?, member))
            },
        )
    }

    fn all_rows_of<'a>(
        &'a self,
        envelope: &'a Envelope,
        result: &'a EnvelopeResult,
    ) -> impl Iterator<Item = Row<'a>> {
        let (height, first_index) = (self.block.height(), result.first_index);
        let (mut ids, mut amounts) = (result.created.iter(), result.swept.iter());
        let entries = envelope.content().entries.iter().zip(&result.outcomes);
        entries.zip(first_index..).map(move |((entry, &outcome), index)| {
            let creates = entry.transaction.creates_an_id(outcome);
            let created = if creates { ids.next().copied() } else { None };
            let sweeps = entry.transaction.sweeps();
            let swept =
                if sweeps && !outcome.is_failure() { amounts.next().copied() } else { None };
            Row { height, index, first_index, entry, outcome, created, swept }
        })
    }

    /// Those of the instructions that the export keeps.
    pub(crate) fn endings(&self) -> impl Iterator<Item = &Ending> {
        let endings = self.block.notices.iter().flat_map(|notice| &notice.endings);
        endings.filter(|Ending { instruction, .. }| self.concerns(instruction))
    }

    /// The same for dated ones.
    pub(crate) fn dated_ends(&self) -> impl Iterator<Item = (&Event, DatedEnd, &DatedInstruction)> {
        self.block.notices.iter().flat_map(|notice| &notice.events).filter_map(|event| {
            let (end, side) = event.instruction()?;
            self.concerns(&side.instruction).then_some((event, end, side))
        })
    }

    /// Those of the members whose accounts the export keeps, each after its member.
    pub(crate) fn events(&self) -> impl Iterator<Item = (PartyId, &Event)> {
        let notices = self.block.notices.iter().filter(|notice| self.keeps(notice.member));
        notices.flat_map(|notice| notice.events.iter().map(|event| (notice.member, event)))
    }

    fn concerns(&self, instruction: &Instruction) -> bool {
        self.keeps(instruction.member) || self.keeps(instruction.counterparty)
    }

    pub(crate) fn keeps(&self, member: PartyId) -> bool {
        self.part.as_ref().is_none_or(|&(kept, _)| kept == member)
    }

    pub(crate) fn common(&self) -> Common {
        let matched = self.endings().filter_map(|ending| match (ending.instruction, ending.end) {
            (
                Instruction { side: Side::Deliver, account, .. },
                End::Settled { index, other_account },
            ) => Some((index, [account, other_account])),
            _ => None,
        });
        let time = Time(self.block.proof.checkpoint().time).to_string();
        Common { time, matched: matched.collect() }
    }
}

/// What a transaction would move. Each account is None if there is no such side.
#[derive(Default)]
struct Movement {
    accounts: [Option<AccountId>; 2],
    asset: Option<u64>,
    quantity: Option<u64>,
    cash: Option<u64>,
    /// The currency and the date of a trade that is to settle later.
    later: Option<(AssetId, Timestamp)>,
}

/// What else the columns say of a transaction.
#[derive(Default)]
struct Description<'a> {
    /// Only of the kinds that the columns describe in full.
    kind: Option<&'static str>,
    pair: Option<Cancellation>,
    terms: Option<&'a Instruction>,
}

impl Row<'_> {
    pub(crate) fn is_settled(&self) -> bool {
        self.outcome == Outcome::Settled
    }

    /// The key that it gives to a party if it settles, and the key's purpose.
    pub(crate) fn new_key(&self) -> Option<(PublicKey, PartyId, &'static str)> {
        self.entry.transaction.new_keys().into_iter().find_map(|(new, usage)| match usage {
            KeyUse::Signing { party } => Some((new.key, party, "signing")),
            KeyUse::Recovery { party } => Some((new.key, party, "recovery")),
            KeyUse::Admission { .. } => Some((new.key, PartyId(self.created?), "signing")),
            KeyUse::Governor | KeyUse::Validator { .. } => None,
        })
    }

    fn movement(&self) -> Movement {
        let Some(Legs { delivery, payment }) = self.entry.transaction.legs() else {
            return self.promise().unwrap_or_default();
        };
        let cash = payment.and_then(|payment| {
            assert_eq!(payment.asset, AssetId::CASH, "the view `both_sides` posts it as that");
            payment.amount.units()
        });
        let Leg { from, to, asset, amount } = delivery;
        Movement {
            accounts: [from.account(), to.account()],
            asset: Some(asset.0),
            quantity: amount.units().or(self.swept),
            cash,
            later: None,
        }
    }

    fn promise(&self) -> Option<Movement> {
        let (trade, accounts) = if let Transaction::Book(trade) = &self.entry.transaction {
            (**trade, [Some(trade.from), Some(trade.to)])
        } else {
            let (own, dated) = self.entry.transaction.instruction()?;
            let accounts = [Side::Deliver, Side::Receive]
                .map(|side| (side == own.side).then_some(own.account));
            (own.dated(*dated?).trade_with(own.account), accounts)
        };
        let Booking { asset, quantity, currency, cash, settle_at, .. } = trade;
        let later = Some((currency, settle_at));
        Some(Movement {
            accounts,
            asset: Some(asset.0),
            quantity: Some(quantity),
            cash: Some(cash),
            later,
        })
    }

    fn description(&self) -> Description<'_> {
        use Transaction::*;
        let named = |kind| Description { kind: Some(kind), ..Description::default() };
        match &self.entry.transaction {
            Transfer { .. } => named("transfer"),
            Trade { .. } => named("trade"),
            Sweep { .. } => named("sweep"),
            Issue { .. } => named("issue"),
            Redeem { .. } => named("redeem"),
            Instruct(own) => Description {
                pair: Some(own.cancellation()),
                terms: Some(own),
                ..named("instruct")
            },
            Cancel(pair) => Description { pair: Some(**pair), ..named("cancel") },
            Book(_) => named("book"),
            InstructDated(own) => Description {
                kind: None,
                pair: Some(own.instruction.cancellation()),
                terms: Some(&own.instruction),
            },
            OpenAccount { .. }
            | Freeze { .. }
            | Unfreeze { .. }
            | CreateAsset { .. }
            | Propose { .. }
            | RotateKey { .. }
            | GrantMandate { .. }
            | RevokeMandate { .. }
            | Approve { .. }
            | Withdraw { .. }
            | SetRecoveryKey { .. }
            | ReplaceCredentials { .. }
            | DeclareProtocol { .. }
            | Settle(_)
            | Waive(_)
            | Appoint(_)
            | Turn(_)
            | Once(_)
            | Withhold(_)
            | RequireConsent(_)
            | Line(_)
            | RequireLines(_)
            | AppointPoster(_)
            | Prices(_)
            | Pledge(_)
            | Release(_) => Description::default(),
        }
    }

    pub(crate) fn write(&self, out: &mut String, common: &Common) -> fmt::Result {
        let Self { height, index, first_index, entry, outcome, created, .. } = self;
        let Movement { mut accounts, asset, quantity, cash, later } = self.movement();
        let (currency, settle_at) = later.map(|(currency, time)| (currency.0, Time(time))).unzip();
        let Description { kind, pair, terms } = self.description();
        if terms.is_some() && self.is_settled() {
            accounts = common.matched[index].map(Some);
        }
        let [from, to] = accounts.map(|account| account.map(|it| it.0));
        let ids = [
            from,
            to,
            asset,
            currency,
            pair.map(|it| it.member.0),
            pair.map(|it| it.counterparty.0),
        ];
        let fits = |id: &u64| i64::try_from(*id).is_ok();
        let detail =
            (kind.is_none() || !ids.iter().flatten().all(fits)).then(|| json!(entry.transaction));
        let kind = kind.or_else(|| Some(detail.as_ref()?.as_object()?.keys().next()?));
        let kind = kind.expect("a transaction's JSON is its fields under its name");

        let [from, to, asset, currency, member, counterparty] =
            ids.map(|id| Nullable(id.filter(fits)));
        let settle_at = Nullable(settle_at);
        let [quantity, cash, created] = [quantity, cash, *created].map(Nullable);
        let reference = Text(entry.reference.as_str());
        let to_reference = Nullable(entry.to_reference.as_ref().map(|it| Text(it.as_str())));
        let trade = Nullable(pair.as_ref().map(|it| Text(it.trade.as_str())));
        let valid_until = Nullable(terms.map(|it| Time(it.valid_until)));
        let (side, hold) = (terms.map(|it| it.side), terms.map(|it| it.hold));
        let (side, hold, detail) =
            (Nullable(side), Nullable(hold), Nullable(detail.as_ref().map(Json)));
        let (time, linked) = (&common.time, entry.linked);
        writeln!(
            out,
            "{height}\t{time}\t{index}\t{first_index}\t{from}\t{to}\t{asset}\t{quantity}\t{cash}\t\
             {reference}\t{to_reference}\t{linked}\t{kind}\t{outcome}\t{trade}\t{member}\t\
             {counterparty}\t{valid_until}\t{side}\t{hold}\t{created}\t{detail}\t{currency}\t{settle_at}"
        )
    }
}
