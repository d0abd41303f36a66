//! What a sese.020 comes to: a `cancel` while its instruction is pending, and a `waive` once that has matched.
//!
//! Which of the two applies, and whether the member has stopped the trade, is what f+1 validators agree on.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result};
use tallyrun_iso20022::{
    incoming::{CancellationRequest, Reason, Subject},
    note::Run,
};
use tallyrun_protocol::{
    Entry, Instruction, NewMark, Obligation, Outcome, Reference, Transaction, Waiver,
};

use super::{
    Folder,
    book::{Book, Sent},
    decisions::{Decision, Message},
    history::History,
    inbox::Arrival,
    terms::Vocabulary,
    twins,
};
use crate::premises;

/// The code for a request that describes another instruction than the one which it names.
pub(super) const CONTRADICTS: &str = "NRGM";

pub(super) struct DueRequest<'a> {
    pub arrival: &'a Arrival,
    pub request: &'a CancellationRequest,
    /// Its last try was overtaken, by the match or by a part's settlement.
    is_overtaken: bool,
}

pub(super) fn due<'a>(
    arrivals: &'a [Arrival],
    history: &History,
    again: bool,
) -> Vec<DueRequest<'a>> {
    let requests = history.messages.iter().enumerate().filter(|(nth, message)| {
        matches!(message.subject, Some(Subject::Cancellation(_))) && history.has_succeeded(*nth)
    });
    let accepted: HashSet<_> = requests.map(|(_, message)| message.identity).collect();
    let due = |arrival: &'a Arrival| {
        let request = arrival.request.as_ref().ok()?.cancellation()?;
        let is_overtaken = matches!(
            arrival.latest.and_then(|nth| history.outcome(nth)),
            Some(Outcome::UnknownInstruction | Outcome::BadPart | Outcome::ObligationTaken)
        );
        let is_retried = again && !accepted.contains(&arrival.identity);
        let is_due = arrival.latest.is_none() || is_overtaken || is_retried;
        is_due.then_some(DueRequest { arrival, request, is_overtaken })
    };
    arrivals.iter().filter(|arrival| arrival.held_back.is_none()).filter_map(due).collect()
}

pub(super) async fn decide(
    Folder { arrivals, session, .. }: &Folder<'_>,
    history: &History<'_>,
    (run, again): (Run, bool),
    vocabulary: &Vocabulary,
) -> Result<Vec<Message>> {
    let due = due(arrivals, history, again);
    if due.is_empty() {
        return Ok(Vec::new());
    }
    let book = Book::of(history);
    let targets = Vec::from_iter(due.iter().map(|DueRequest { arrival, request, .. }| {
        let contradiction = |sent: &Sent| {
            vocabulary.contradiction(request, &sent.side, history.messages[sent.nth].own_cash)
        };
        let age = arrival.latest.map_or(run, |nth| history.age(nth));
        target(request.reference, age, contradiction, history, &book)
    }));
    let ids = Vec::from_iter(targets.iter().flatten().map(premises::obligation_of));
    let owed = premises::agreed(ids, session).await;
    let owed = owed.context("cannot find out whether an instruction has matched")?;
    let obligation =
        |target: &Result<_, _>| owed.get(&premises::obligation_of(target.as_ref().ok()?));
    let waived = due.iter().zip(&targets);
    let waived =
        waived.filter_map(|(due, target)| Some((due.request.reference, *obligation(target)?)));
    let mistaken = twins::mistaken(&Vec::from_iter(waived), &book, session).await?;

    let mut messages = Vec::new();
    let mut sent_now = HashMap::new();
    for (DueRequest { arrival, request, is_overtaken }, target) in due.into_iter().zip(targets) {
        let (reference, obligation) = (request.reference, obligation(&target));
        if is_overtaken && obligation.is_none() {
            continue;
        }
        // While the trade is owed, an earlier waiver may have been taken back.
        let earlier = book.given_up(reference).filter(|_| obligation.is_none());
        let decision = match (target, sent_now.get(&reference).copied().or(earlier)) {
            (Err(reason), _) => Decision::Refused(reason),
            (Ok(_), Some(nth)) => Decision::Repeats(nth),
            (Ok(_), None) if mistaken.contains_key(&reference) => {
                Decision::Refused(mistaken[&reference].clone())
            }
            (Ok(instruction), None) => {
                sent_now.insert(reference, history.messages.len() + messages.len());
                let entry = Entry::new(transaction(&instruction, obligation));
                Decision::Sent(entry.with_reference(reference))
            }
        };
        messages.push(arrival.decided(decision, run));
    }
    Ok(messages)
}

/// The instruction to which a request of this age applies.
pub(super) fn target(
    reference: Reference,
    age: Run,
    contradiction: impl Fn(&Sent) -> Option<&'static str>,
    history: &History,
    book: &Book,
) -> Result<Instruction, Reason> {
    let unknown =
        "TxId: this folder has sent no such instruction; if the ledger has one, do this by hand";
    let sent = book.latest(reference).ok_or_else(|| Reason::new("NRGN", unknown))?;
    if age < history.age(sent.nth) {
        let remedy = "if you mean that one, put a request into a file of another name";
        let text = format!("it is older than the instruction with this TxId; {remedy}");
        return Err(Reason::new("NRGN", text));
    }
    if let Some(term) = contradiction(sent) {
        let text = format!("the instruction with this TxId has another {term}");
        return Err(Reason::new(CONTRADICTS, text));
    }
    match (sent.failure, book.holder(&sent.side)) {
        (Some(outcome), _) => Err(Reason::other(format!(
            "that instruction failed when this folder sent it ({outcome}), and it is not sent again"
        ))),
        (None, Some(holder)) if holder != reference => {
            Err(Reason::other(format!("that instruction was replaced by {holder:?}")))
        }
        (None, _) => Ok(sent.side.instruction),
    }
}

fn transaction(instruction: &Instruction, obligation: Option<&Obligation>) -> Transaction {
    let Some(owed) = obligation else {
        return Transaction::Cancel(instruction.cancellation().into());
    };
    let member = instruction.member;
    // A stop gives the trade up too, so it is left as it is.
    let mark = match premises::is_stopped_by(owed, member) {
        true => NewMark::Stopped,
        false => NewMark::Waived { quantity: owed.quantity, cash: owed.cash, last: false },
    };
    Transaction::Waive(Waiver { member, obligation: owed.id, mark }.into())
}
