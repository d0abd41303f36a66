//! A block's transactions as rows of the table `written_transactions`.

use std::{
    collections::HashMap,
    fmt::{self, Write},
};

use serde_json::json;
use tallyrun_protocol::{
    AccountId, CertifiedBlock, Decision, End, Ending, Entry, Envelope, EnvelopeResult, Height,
    Instruction, Outcome, PartyId, PublicKey, Side, Transaction,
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
    pub(crate) fn rows(&self) -> impl Iterator<Item = Row<'_>> {
        self.block.executed().flat_map(|(envelope, result)| self.rows_of(envelope, result))
    }

    pub(crate) fn rows_of<'a>(
        &'a self,
        envelope: &'a Envelope,
        result: &'a EnvelopeResult,
    ) -> impl Iterator<Item = Row<'a>> {
        let (height, first_index) = (self.block.height(), result.first_index);
        let (mut ids, mut amounts) = (result.created.iter(), result.swept.iter());
        let entries = envelope.content().entries.iter().zip(&result.outcomes);
        let rows = entries.zip(first_index..).map(move |((entry, &outcome), index)| {
            let creates = entry.transaction.creates_an_id(outcome);
            let created = if creates { ids.next().copied() } else { None };
            let sweeps = matches!(entry.transaction, Transaction::Sweep { .. });
            let swept =
                if sweeps && !outcome.is_failure() { amounts.next().copied() } else { None };
            Row { height, index, first_index, entry, outcome, created, swept }
        });
        rows.filter(|row| self.part.as_ref().is_none_or(|(_, flags)| flags[row.index as usize]))
    }

    /// Those of the instructions that the export keeps.
    pub(crate) fn endings(&self) -> impl Iterator<Item = &Ending> {
        let endings = self.block.notices.iter().flat_map(|notice| &notice.endings);
        endings.filter(|Ending { instruction, .. }| {
            let members = [instruction.member, instruction.counterparty];
            self.part.as_ref().is_none_or(|(member, _)| members.contains(member))
        })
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
}

impl Row<'_> {
    pub(crate) fn is_settled(&self) -> bool {
        self.outcome == Outcome::Settled
    }

    /// The accounts that it would move something out of and into.
    pub(crate) fn accounts(&self) -> [Option<AccountId>; 2] {
        self.movement().map(|(_, movement)| movement.accounts).unwrap_or_default()
    }

    /// The key that it gives to a party if it settles, and the key's purpose.
    pub(crate) fn new_key(&self) -> Option<(PublicKey, PartyId, &'static str)> {
        let transaction = &self.entry.transaction;
        match (transaction, transaction.decision()) {
            (Transaction::RotateKey { party, key }, _) => Some((key.key, *party, "signing")),
            (Transaction::SetRecoveryKey { party, key }, _) => Some((key.key, *party, "recovery")),
            (_, Some(Decision::AdmitParty { key, .. })) => {
                Some((key.key, PartyId(self.created?), "signing"))
            }
            _ => None,
        }
    }

    /// With the kind's name, for the kinds that the columns describe in full.
    fn movement(&self) -> Option<(&'static str, Movement)> {
        use Transaction::*;
        let (kind, accounts, asset, quantity, cash) = match self.entry.transaction {
            Transfer { from, to, asset, quantity } => {
                ("transfer", [Some(from), Some(to)], asset, Some(quantity), None)
            }
            Trade { from, to, asset, quantity, cash } => {
                ("trade", [Some(from), Some(to)], asset, Some(quantity), Some(cash))
            }
            Sweep { from, to, asset } => ("sweep", [Some(from), Some(to)], asset, self.swept, None),
            Issue { to, asset, quantity } => {
                ("issue", [None, Some(to)], asset, Some(quantity), None)
            }
            Redeem { from, asset, quantity } => {
                ("redeem", [Some(from), None], asset, Some(quantity), None)
            }
            Instruct(ref own) => {
                let accounts = [Side::Deliver, Side::Receive]
                    .map(|side| (side == own.side).then_some(own.account));
                ("instruct", accounts, own.asset, Some(own.quantity), Some(own.cash))
            }
            Cancel(_) => return Some(("cancel", Movement::default())),
            _ => return None,
        };
        Some((kind, Movement { accounts, asset: Some(asset.0), quantity, cash }))
    }

    pub(crate) fn write(&self, out: &mut String, common: &Common) -> fmt::Result {
        let Self { height, index, first_index, entry, outcome, created, .. } = self;
        let (kind, Movement { mut accounts, asset, quantity, cash }) =
            self.movement().map_or((None, Movement::default()), |(kind, it)| (Some(kind), it));
        let (pair, terms) = match &entry.transaction {
            Transaction::Instruct(own) => (Some(own.cancellation()), Some(own)),
            Transaction::Cancel(pair) => (Some(**pair), None),
            _ => (None, None),
        };
        if terms.is_some() && self.is_settled() {
            accounts = common.matched[index].map(Some);
        }
        let [from, to] = accounts.map(|account| account.map(|it| it.0));
        let ids = [from, to, asset, pair.map(|it| it.member.0), pair.map(|it| it.counterparty.0)];
        let fits = |id: &u64| i64::try_from(*id).is_ok();
        let detail =
            (kind.is_none() || !ids.iter().flatten().all(fits)).then(|| json!(entry.transaction));
        let kind = kind.or_else(|| Some(detail.as_ref()?.as_object()?.keys().next()?));
        let kind = kind.expect("a transaction's JSON is its fields under its name");

        let [from, to, asset, member, counterparty] = ids.map(|id| Nullable(id.filter(fits)));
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
             {counterparty}\t{valid_until}\t{side}\t{hold}\t{created}\t{detail}"
        )
    }
}
