//! What a sese.020 comes to: a `cancel` while its instruction is pending, and a `waive` once that has matched.
//!
//! Which of the two applies is one validator's word. The ledger refuses the wrong one, and the other is tried then.

use std::collections::HashMap;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use tallyrun_iso20022::{
    Names,
    incoming::{CancellationRequest, Reason, Request, Subject},
};
use tallyrun_protocol::{
    Entry, Instruction, NewMark, Obligation, Outcome, Transaction, Waiver, api::ObligationFilter,
};

use super::{
    history::{Decision, History, Message},
    inbox::Arrival,
    instructing::Book,
};
use crate::session::Session;

/// What may be sent for a request now.
#[derive(Clone, Copy)]
enum Try {
    Either,
    Cancel,
    Waive,
}

pub(super) async fn decide(
    arrivals: &mut [Arrival],
    history: &History<'_>,
    again: bool,
    names: &Names,
    session: &Session,
) -> Result<Vec<Message>> {
    let mut due = Vec::new();
    for arrival in arrivals {
        if let Ok(Request::Cancel(request)) = &arrival.request
            && let Some(next) = next_try(arrival.latest, history, again)
        {
            due.push((request.clone(), next, arrival));
        }
    }
    if due.is_empty() {
        return Ok(Vec::new());
    }
    let book = Book::of(history);
    let consider = async |request: &CancellationRequest, next| match target(request, &book, names) {
        Ok(instruction) => {
            let entry = transaction(instruction, next, session).await?.map(Entry::new);
            anyhow::Ok(entry.map(|entry| Decision::Sent(entry.with_reference(request.reference))))
        }
        Err(reason) => Ok(Some(Decision::Refused(reason))),
    };
    let decisions: Vec<_> = stream::iter(&due)
        .map(|(request, next, _)| consider(request, *next))
        .buffered(64)
        .try_collect()
        .await?;

    // The requests that the ledger has taken, or is yet to judge.
    let standing = history.messages.iter().zip(0..).filter(|&(message, nth)| {
        matches!(message.subject, Some(Subject::Cancellation(_)))
            && message.entry().is_some()
            && history.has_succeeded(nth)
    });
    let mut standing: HashMap<_, _> =
        standing.map(|(message, nth)| (message.subject, nth)).collect();
    let mut messages = Vec::new();
    for ((_, _, arrival), decision) in due.into_iter().zip(decisions) {
        let Some(mut decision) = decision else { continue };
        let nth = history.messages.len() + messages.len();
        if let Decision::Sent(_) = decision {
            let first = *standing.entry(arrival.subject()).or_insert(nth);
            decision = if first == nth { decision } else { Decision::Repeats(first) };
        }
        messages.push(arrival.decided(decision, nth));
    }
    Ok(messages)
}

fn next_try(latest: Option<usize>, history: &History, again: bool) -> Option<Try> {
    let Some(nth) = latest else { return Some(Try::Either) };
    match history.outcome(nth) {
        Some(Outcome::UnknownInstruction | Outcome::BadPart | Outcome::ObligationTaken) => {
            Some(Try::Waive)
        }
        Some(Outcome::UnknownObligation) => Some(Try::Cancel),
        _ => (again && !history.has_succeeded(nth)).then_some(Try::Either),
    }
}

fn target(
    request: &CancellationRequest,
    book: &Book,
    names: &Names,
) -> Result<Instruction, Reason> {
    let sent = book.latest(request.reference);
    let sent =
        sent.ok_or_else(|| Reason::new("NRGN", "TxId: this folder has sent no such instruction"))?;
    let instruction = sent.side.instruction;
    let is_its_account = |name: &String| names.account(name) == Some(instruction.account);
    if (request.side, request.is_against_payment) != (instruction.side, instruction.cash > 0)
        || !request.account.as_ref().is_none_or(is_its_account)
    {
        return Err(Reason::new(
            "NRGM",
            "the instruction with this TxId has another direction, payment or account",
        ));
    }
    match (sent.failure, book.holder(&sent.side)) {
        (Some(outcome), _) => Err(Reason::other(format!(
            "that instruction failed when this folder sent it ({outcome}), and it is not sent again"
        ))),
        (None, Some(holder)) if holder != request.reference => {
            Err(Reason::other(format!("that instruction was replaced by {holder:?}")))
        }
        (None, _) => Ok(instruction),
    }
}

async fn transaction(
    instruction: Instruction,
    next: Try,
    session: &Session,
) -> Result<Option<Transaction>> {
    let Instruction { member, counterparty, trade, .. } = instruction;
    let obligation = Obligation::id_of_trade([member, counterparty], trade);
    let filter = ObligationFilter { id: Some(obligation), ..ObligationFilter::default() };
    let listed = session.client.obligations(filter, session.timeout).await;
    let listed = listed.context("cannot find out whether an instruction has matched")?.list.pop();
    Ok(match (next, listed) {
        (Try::Cancel, _) | (Try::Either, None) => {
            Some(Transaction::Cancel(instruction.cancellation().into()))
        }
        (Try::Waive, None) => None,
        (Try::Waive | Try::Either, Some(listed)) => {
            let Obligation { quantity, cash, .. } = listed.obligation;
            let mark = NewMark::Waived { quantity, cash, last: false };
            Some(Transaction::Waive(Waiver { member, obligation, mark }.into()))
        }
    })
}
