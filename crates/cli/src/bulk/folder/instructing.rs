//! Which instructions are new, and which trade id each gets.

use std::collections::{HashMap, HashSet};

use tallyrun_iso20022::{
    incoming::{Reason, Request, SettlementInstruction, Subject},
    trade_id,
};
use tallyrun_protocol::{
    DatedInstruction, Digest, Entry, Instruction, Outcome, PartyId, Reference, TradeId, Transaction,
};

use super::{
    history::{Decision, History, Message},
    inbox::Arrival,
    terms::Terms,
};

/// What the ledger lets a member use once.
pub(super) type Slot = (PartyId, PartyId, TradeId);

/// The instructions of a folder's journal. All of its rows must have results.
#[derive(Default)]
pub(super) struct Book {
    /// The last that was sent under each `TxId`.
    latest: HashMap<Reference, Sent>,
    /// The `TxId` of the last that the ledger has taken, or is yet to judge.
    holders: HashMap<Slot, Reference>,
    /// The ledger has called these used, as after the counterparty's cancellation.
    spent: HashSet<Slot>,
    /// By the first id of some terms: how many ids of those are known not to be free, and the latest
    /// `first_seen` of those that have them.
    counted: HashMap<Slot, (u64, usize)>,
    /// The place of the first message with each `TxId`, even if that was refused.
    first_seen: HashMap<Reference, usize>,
    /// How many messages earlier runs have taken.
    earlier_messages: usize,
    /// The `TxId`s that the member has asked to cancel.
    withdrawn: HashSet<Reference>,
    /// As [`super::tolerance::amounts`] gives them.
    pub amounts_to_take: HashMap<Digest, u64>,
}

#[derive(Clone, Copy)]
pub(super) struct Sent {
    nth: usize,
    pub side: DatedInstruction,
    own_cash: u64,
    pub failure: Option<Outcome>,
}

pub(super) fn slot(side: &DatedInstruction) -> Slot {
    let Instruction { member, counterparty, trade, .. } = side.instruction;
    (member, counterparty, trade)
}

impl Book {
    pub(super) fn of(history: &History) -> Self {
        let mut book = Self { earlier_messages: history.messages.len(), ..Self::default() };
        for (nth, message) in history.messages.iter().enumerate() {
            if let Some(Subject::Instruction(reference)) = message.subject {
                book.first_seen.entry(reference).or_insert(nth);
            }
            match (message.subject, message.instruction()) {
                (Some(Subject::Instruction(reference)), Some(&side)) => {
                    let failure = history.outcome(nth).filter(|outcome| outcome.is_failure());
                    let own_cash = message.own_cash.unwrap_or(side.instruction.cash);
                    book.enter(reference, Sent { nth, side, own_cash, failure });
                }
                (subject, _) => book.note(subject),
            }
        }
        book
    }

    /// Of any message that there is, taken or not.
    pub(super) fn note(&mut self, subject: Option<Subject>) {
        if let Some(Subject::Cancellation(reference)) = subject {
            self.withdrawn.insert(reference);
        }
    }

    pub(super) fn is_withdrawn(&self, subject: Option<Subject>) -> bool {
        subject.is_some_and(|subject| self.withdrawn.contains(&subject.reference()))
    }

    pub(super) fn latest(&self, reference: Reference) -> Option<&Sent> {
        self.latest.get(&reference)
    }

    pub(super) fn holder(&self, side: &DatedInstruction) -> Option<Reference> {
        self.holders.get(&slot(side)).copied()
    }

    fn enter(&mut self, reference: Reference, sent: Sent) {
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

    pub(super) fn decide(mut self, arrivals: Vec<&mut Arrival>, terms: Vec<Terms>) -> Vec<Message> {
        let mut due = Vec::from_iter(arrivals.into_iter().zip(terms));
        // New ones go first, so that one which is tried again can tell whether it has been replaced.
        due.sort_by_cached_key(|(arrival, _)| {
            self.first_seen.get(&arrival.subject()?.reference()).copied()
        });
        let mut messages = Vec::with_capacity(due.len());
        for ((arrival, terms), nth) in due.into_iter().zip(self.earlier_messages..) {
            let own_cash = terms.as_ref().ok().map(|side| side.instruction.cash);
            let decision = terms.and_then(|side| match &arrival.request {
                Ok(Request::Instruct(message)) => self.take(message, side, nth),
                _ => unreachable!("only an instruction has terms"),
            });
            let message = arrival.decided(decision.unwrap_or_else(Decision::Refused), nth);
            let differs = |cash: &u64| {
                message.instruction().is_some_and(|sent| sent.instruction.cash != *cash)
            };
            messages.push(Message { own_cash: own_cash.filter(differs), ..message });
        }
        messages
    }

    fn take(
        &mut self,
        message: &SettlementInstruction,
        side: DatedInstruction,
        nth: usize,
    ) -> Result<Decision, Reason> {
        let reference = message.reference;
        let earlier = self.latest(reference).map(|earlier| (*earlier, is_alike(earlier, side)));
        let own_cash = side.instruction.cash;
        let cash = self.amounts_to_take.get(&side.id()).copied();
        let mut side = match earlier {
            Some((Sent { nth, failure: None, .. }, true)) => return Ok(Decision::Repeats(nth)),
            Some((Sent { nth, .. }, true)) if self.withdrawn.contains(&reference) => {
                return Ok(Decision::Repeats(nth));
            }
            // The ledger may have this very trade, from a journal that was lost. Another id would double it.
            Some((Sent { side, failure: Some(Outcome::DuplicateInstruction), .. }, true)) => side,
            Some((Sent { failure: None | Some(Outcome::DuplicateInstruction), .. }, false)) => {
                return Err(Reason::new(
                    "REFE",
                    "TxId: an instruction with other terms has had it; use a new one",
                ));
            }
            _ if message.common_id.is_some() => self.with_common_id(message, side)?,
            _ => self.with_free_id(message, side)?,
        };
        self.check_links(message, &side)?;
        side.instruction.cash = cash.unwrap_or(side.instruction.cash);
        self.enter(reference, Sent { nth, side, own_cash, failure: None });
        Ok(Decision::Sent(
            Entry::new(Transaction::InstructDated(side.into())).with_reference(reference),
        ))
    }

    /// One that was meant as a correction must not become a second trade beside the first.
    fn check_links(
        &self,
        message: &SettlementInstruction,
        side: &DatedInstruction,
    ) -> Result<(), Reason> {
        for &linked in message.earlier.iter().filter(|linked| !self.withdrawn.contains(linked)) {
            if let Some(earlier) = self.latest(linked)
                && self.holder(&earlier.side) == Some(linked)
                && slot(&earlier.side) != slot(side)
            {
                let remedy = "cancel that, or for two trades leave the link out";
                return Err(Reason::new(
                    "INVL",
                    format!("Lnkgs: this would not replace {linked:?}; {remedy}"),
                ));
            }
        }
        Ok(())
    }

    fn with_free_id(
        &mut self,
        message: &SettlementInstruction,
        mut side: DatedInstruction,
    ) -> Result<DatedInstruction, Reason> {
        let first = slot(&side);
        let (mut count, mut newest) = self.counted.get(&first).copied().unwrap_or_default();
        loop {
            side.instruction.trade = trade_id::derived(&side, message.trade_date, count)
                .expect("the first id had this date");
            if let Some(holder) = self.holder(&side) {
                newest =
                    newest.max(*self.first_seen.get(&holder).unwrap_or(&self.earlier_messages));
            } else if !self.spent.contains(&slot(&side)) {
                break;
            }
            count += 1;
        }
        self.counted.insert(first, (count, newest));
        // The member may have answered a rejection with the same trade under a new `TxId`.
        if self.first_seen.get(&message.reference).is_some_and(|&seen| seen < newest) {
            return Err(Reason::new(
                "REFE",
                "since this failed, another with the same terms was sent; if they are two trades, give this a new TxId",
            ));
        }
        Ok(side)
    }

    /// It replaces an earlier one only if it says so, since it might be another trade.
    fn with_common_id(
        &self,
        message: &SettlementInstruction,
        mut side: DatedInstruction,
    ) -> Result<DatedInstruction, Reason> {
        let Some(holder) = self.holder(&side) else { return Ok(side) };
        if !message.earlier.contains(&holder) {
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

/// Whether their messages said the same.
fn is_alike(sent: &Sent, mut later: DatedInstruction) -> bool {
    let mut earlier = sent.side;
    earlier.instruction.cash = sent.own_cash;
    let [one, other] = [earlier, later].map(|side| side.instruction.trade);
    later.instruction.trade = one;
    later.instruction.valid_until = earlier.instruction.valid_until;
    later.dated.revision = earlier.dated.revision;
    earlier == later
        && one.date() == other.date()
        && trade_id::common_id(&one) == trade_id::common_id(&other)
}
