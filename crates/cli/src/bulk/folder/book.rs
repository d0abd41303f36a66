//! What the ledger has of a folder's instructions, and which trade id the next one gets.

use std::collections::{HashMap, HashSet};

use tallyrun_iso20022::{
    incoming::{Reason, SettlementInstruction, Subject},
    note::Run,
    trade_id,
};
use tallyrun_protocol::{
    DatedInstruction, Digest, Instruction, NewMark, Outcome, PartyId, Reference, TradeId,
    Transaction,
};

use super::{decisions::Message, history::History, likeness::Particulars};
use crate::premises;

/// What the ledger lets a member use once.
pub(super) type Slot = (PartyId, PartyId, TradeId);

/// All rows of the journal must have results.
#[derive(Default)]
pub(super) struct Book {
    /// The last that was sent under each `TxId`.
    latest: HashMap<Reference, Sent>,
    /// The `TxId` of the last that the ledger has taken, or is yet to judge.
    holders: HashMap<Slot, Reference>,
    /// The ledger has called these used, as after the counterparty's cancellation.
    spent: HashSet<Slot>,
    /// By the first id of some terms: how many ids of those are known not to be free.
    counted: HashMap<Slot, u64>,
    /// By `TxId`: the place of the last request to cancel that the ledger has accepted.
    given_up: HashMap<Reference, usize>,
    /// Those of them that the request itself has ended, with nothing delivered.
    ended: HashSet<Reference>,
    /// The obligations of foreign sides, whose trade ids are used too.
    foreign: HashSet<(PartyId, Digest)>,
}

#[derive(Clone, Copy)]
pub(super) struct Sent {
    pub nth: usize,
    pub run: Run,
    pub side: DatedInstruction,
    /// As its message had them.
    pub terms: Particulars,
    pub failure: Option<Outcome>,
}

pub(super) fn slot(side: &DatedInstruction) -> Slot {
    let Instruction { member, counterparty, trade, .. } = side.instruction;
    (member, counterparty, trade)
}

impl Book {
    pub(super) fn of(history: &History) -> Self {
        let mut book = Self::default();
        let foreign = history.decisions.foreign.iter();
        book.foreign.extend(foreign.map(|side| (side.member, side.obligation)));
        for (nth, message) in history.messages.iter().enumerate() {
            match (message.subject, message.instruction().zip(message.particulars())) {
                (Some(Subject::Instruction(reference)), Some((&side, terms))) => {
                    let failure = history.outcome(nth).filter(|outcome| outcome.is_failure());
                    book.enter(reference, Sent { nth, run: message.run, side, terms, failure });
                }
                (Some(Subject::Cancellation(reference)), _)
                    if message.entry().is_some() && history.has_succeeded(nth) =>
                {
                    book.given_up.insert(reference, nth);
                    if history.outcome(nth) == Some(Outcome::Settled)
                        && book.is_for_all_of(reference, message)
                    {
                        book.ended.insert(reference);
                    }
                }
                _ => {}
            }
        }
        book
    }

    /// Whether the request shows that no part has settled. A stop has no amounts.
    fn is_for_all_of(&self, reference: Reference, request: &Message) -> bool {
        let whole = self.latest(reference).map(|sent| sent.side.instruction.quantity.into());
        match request.entry().map(|entry| &entry.transaction) {
            Some(Transaction::Waive(waiver)) => match waiver.mark {
                NewMark::Waived { quantity, .. } => Some(quantity.unsigned_abs()) == whole,
                NewMark::Stopped | NewMark::None => false,
            },
            _ => true,
        }
    }

    pub(super) fn latest(&self, reference: Reference) -> Option<&Sent> {
        self.latest.get(&reference)
    }

    pub(super) fn all(&self) -> impl Iterator<Item = (Reference, &Sent)> {
        self.latest.iter().map(|(&reference, sent)| (reference, sent))
    }

    pub(super) fn holder(&self, side: &DatedInstruction) -> Option<Reference> {
        self.holders.get(&slot(side)).copied()
    }

    pub(super) fn given_up(&self, reference: Reference) -> Option<usize> {
        self.given_up.get(&reference).copied()
    }

    /// Whether a foreign side has had its trade id.
    pub(super) fn is_foreign(&self, side: &Instruction) -> bool {
        !self.foreign.is_empty()
            && self.foreign.contains(&(side.member, premises::obligation_of(side)))
    }

    /// Its slot, if it was accepted, and has been neither replaced nor wholly cancelled by a request.
    pub(super) fn live(&self, reference: Reference) -> Option<Slot> {
        let side = &self.latest(reference)?.side;
        (self.holder(side) == Some(reference) && !self.ended.contains(&reference))
            .then(|| slot(side))
    }

    pub(super) fn enter(&mut self, reference: Reference, sent: Sent) {
        match sent.failure {
            None => {
                self.holders.insert(slot(&sent.side), reference);
            }
            Some(Outcome::DuplicateInstruction) => {
                self.spent.insert(slot(&sent.side));
            }
            Some(_) => {}
        }
        self.latest.insert(reference, sent);
    }

    pub(super) fn with_free_id(
        &mut self,
        message: &SettlementInstruction,
        mut side: DatedInstruction,
    ) -> DatedInstruction {
        let first = slot(&side);
        let mut count = self.counted.get(&first).copied().unwrap_or(0);
        loop {
            side.instruction.trade = trade_id::derived(&side, message.trade_date, count)
                .expect("the first id had this date");
            let is_used =
                self.holders.contains_key(&slot(&side)) || self.spent.contains(&slot(&side));
            if !is_used && !self.is_foreign(&side.instruction) {
                self.counted.insert(first, count);
                return side;
            }
            count += 1;
        }
    }

    /// It replaces an earlier one only if it says so, since it might be another trade.
    pub(super) fn with_common_id(
        &self,
        mut side: DatedInstruction,
        amends: bool,
    ) -> Result<DatedInstruction, Reason> {
        let Some(holder) = self.holder(&side) else { return Ok(side) };
        if !amends {
            let remedy = "to correct that, name it in Lnkgs/Ref/SctiesSttlmTxId";
            return Err(Reason::new(
                "IIND",
                format!("CmonId: the instruction {holder:?} has had it; {remedy}"),
            ));
        }
        let earlier = self.latest[&holder].side;
        let revision = earlier.dated.revision.checked_add(1);
        side.dated.revision =
            revision.ok_or_else(|| Reason::other("a trade can be corrected only 255 times"))?;
        side.instruction.valid_until =
            side.instruction.valid_until.max(earlier.instruction.valid_until);
        Ok(side)
    }
}
