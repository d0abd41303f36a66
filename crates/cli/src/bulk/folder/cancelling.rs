//! What a sese.020 comes to: a `cancel` while its instruction is pending, and a `waive` once that has matched.
//!
//! Which of the two applies, and whether the member has stopped the trade, is what f+1 validators agree on.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result};
use tallyrun_iso20022::incoming::{CancellationRequest, Reason, Subject};
use tallyrun_protocol::{
    Entry, Instruction, Mark, NewMark, Obligation, Outcome, Reference, Transaction, Waiver,
};
use tallyrun_sender::Fate;

use super::{
    book::Book,
    history::{Decision, History, Message, Run},
    inbox::Arrival,
    note::{self, Note},
    survey::Survey,
    terms::Vocabulary,
    twins,
};
use crate::{premises, session::Session};

/// The code for a request that describes another instruction than the one which it names.
pub(super) const CONTRADICTS: &str = "NRGM";
/// The refusal of an old file with a new time.
pub(super) const MAY_BE_A_COPY: &str = "it has the name and the bytes of an earlier request, and may be a copy \
                                        of that; to cancel the trade, put a request into a file of another name";

const IS_FOREIGN: &str = "that instruction was sent or changed without this journal, as before its loss; unless it \
                          has ended, cancel it by hand";
const WAS_WITHDRAWN: &str = "a waiver or stop that this journal lacks has been withdrawn, and this may be its \
                             request; to cancel the trade, put a request into a file of another name";

#[derive(Clone, Copy, PartialEq, Eq)]
enum Try {
    /// It is new, or the member has asked for another try.
    Asked,
    /// The last was overtaken, by the match or by a part's settlement.
    IfStillOwed,
    /// Only its file's time is new. That may be a second request or a copied folder, so it is never sent.
    InDoubt,
}

/// The `TxId`s of the requests that are to be decided on.
pub(super) fn references(arrivals: &[Arrival], history: &History, again: bool) -> Vec<Reference> {
    due(arrivals, history, again).iter().map(|(_, request, _)| request.reference).collect()
}

fn due<'a>(
    arrivals: &'a [Arrival],
    history: &History,
    again: bool,
) -> Vec<(&'a Arrival, &'a CancellationRequest, Try)> {
    let requests = history.messages.iter().enumerate().filter(|(nth, message)| {
        matches!(message.subject, Some(Subject::Cancellation(_))) && history.has_succeeded(*nth)
    });
    let accepted: HashSet<_> = requests.map(|(_, message)| message.identity()).collect();
    let is_retried = |nth: usize| again && !accepted.contains(&history.messages[nth].identity());
    Vec::from_iter(arrivals.iter().filter_map(|arrival| {
        let request = arrival.request.as_ref().ok()?.cancellation()?;
        Some((
            arrival,
            request,
            next_try(arrival, history, arrival.latest.is_some_and(is_retried))?,
        ))
    }))
}

pub(super) async fn decide(
    arrivals: &[Arrival],
    history: &History<'_>,
    (run, again): (Run, bool),
    vocabulary: &Vocabulary,
    survey: &Survey,
    note: &Note,
    session: &Session,
) -> Result<Vec<Message>> {
    let due = due(arrivals, history, again);
    if due.is_empty() {
        return Ok(Vec::new());
    }
    let book = Book::of(history);
    let targets = Vec::from_iter(due.iter().map(|(arrival, request, next)| {
        let age =
            arrival.latest.filter(|_| *next != Try::InDoubt).map_or(run, |nth| history.age(nth));
        target(request, age, history, &book, survey, vocabulary)
    }));
    let ids = Vec::from_iter(targets.iter().flatten().map(premises::obligation_of));
    let owed = premises::agreed(ids, session).await;
    let owed = owed.context("cannot find out whether an instruction has matched")?;

    let waived = due.iter().zip(&targets).filter_map(|((_, request, next), target)| {
        let obligation = owed.get(&premises::obligation_of(target.as_ref().ok()?))?;
        (*next != Try::InDoubt).then_some((request.reference, *obligation))
    });
    let mistaken = twins::mistaken(&Vec::from_iter(waived), &book, survey, session).await?;
    // By `TxId`: the height of the last request that was accepted. That run saw the file of any earlier mark.
    let mut accepted_at = HashMap::new();
    // By `TxId` and height: the run that first refused a request for that mark. Later files are not the mark's own.
    let mut told = HashMap::new();
    for (nth, message) in history.messages.iter().enumerate() {
        let Some(Subject::Cancellation(reference)) = message.subject else { continue };
        if let Some(height) = message.foreign_mark {
            told.entry((reference, height)).or_insert(message.run());
        } else if let Some((_, Fate::Certified { height, .. })) = history.sent(nth)
            && history.has_succeeded(nth)
        {
            accepted_at.insert(reference, height);
        }
    }

    let times_accepted = note::times_accepted(history);
    let mut messages = Vec::new();
    let mut sent_now = HashMap::new();
    // Those in doubt that would change something if they were new.
    let mut doubtful = Vec::new();
    for ((arrival, request, next), target) in due.into_iter().zip(targets) {
        let reference = request.reference;
        let obligation = target.as_ref().ok().and_then(|it| owed.get(&premises::obligation_of(it)));
        if next == Try::IfStillOwed && obligation.is_none() {
            continue;
        }
        // While the trade is owed, an earlier waiver may have been taken back.
        let earlier = book.given_up(reference).filter(|_| obligation.is_none());
        let is_marked =
            |member| obligation.is_some_and(|owed| premises::mark_of(owed, member) != Mark::None);
        if next == Try::InDoubt {
            if earlier.is_none() && target.is_ok_and(|it| !is_marked(it.member)) {
                doubtful.push((arrival, reference));
            }
            continue;
        }
        let age = arrival.latest.map_or(run, |nth| history.age(nth));
        let unmarked =
            target.as_ref().ok().filter(|it| obligation.is_some() && !is_marked(it.member));
        let marks = unmarked.into_iter().flat_map(|it| survey.marked_at(it));
        let foreign_mark = marks.copied().rfind(|&height| match told.get(&(reference, height)) {
            Some(&told) => age <= told,
            None => accepted_at.get(&reference).is_none_or(|&last| last < height),
        });
        let is_forgotten = unmarked.is_some_and(|it| {
            let request = (&*arrival.file, arrival.content, premises::obligation_of(it));
            note.has_more_of(request, times_accepted.get(&request).copied().unwrap_or(0))
        });
        let decision = match (target, sent_now.get(&reference).copied().or(earlier)) {
            (Err(reason), _) => Decision::Refused(reason),
            (Ok(_), Some(nth)) => Decision::Repeats(nth),
            (Ok(_), None) if mistaken.contains_key(&reference) => {
                Decision::Refused(mistaken[&reference].clone())
            }
            // Where its mark stands already, the ledger says so, and nothing changes.
            (Ok(it), None) if !is_marked(it.member) && survey.has_id_of(&it) => {
                Decision::Refused(Reason::other(IS_FOREIGN))
            }
            (Ok(_), None) if foreign_mark.is_some() || is_forgotten => {
                Decision::Refused(Reason::other(WAS_WITHDRAWN))
            }
            (Ok(instruction), None) => {
                sent_now.insert(reference, history.messages.len() + messages.len());
                let entry = Entry::new(transaction(&instruction, obligation));
                Decision::Sent(entry.with_reference(reference))
            }
        };
        messages.push(Message { foreign_mark, ..arrival.decided(decision, run) });
    }
    for (arrival, _) in doubtful.iter().filter(|(_, reference)| !sent_now.contains_key(reference)) {
        messages.push(arrival.decided(Decision::Refused(Reason::other(MAY_BE_A_COPY)), run));
    }
    Ok(messages)
}

fn next_try(arrival: &Arrival, history: &History, is_retried: bool) -> Option<Try> {
    let Some(nth) = arrival.latest else { return Some(Try::Asked) };
    match history.outcome(nth) {
        Some(Outcome::UnknownInstruction | Outcome::BadPart | Outcome::ObligationTaken) => {
            Some(Try::IfStillOwed)
        }
        _ if is_retried => Some(Try::Asked),
        _ => arrival.is_rewritten_since(&history.messages[nth]).then_some(Try::InDoubt),
    }
}

fn target(
    request: &CancellationRequest,
    age: Run,
    history: &History,
    book: &Book,
    survey: &Survey,
    vocabulary: &Vocabulary,
) -> Result<Instruction, Reason> {
    let sent = book.latest(request.reference);
    let days = Vec::from_iter(sent.map(|sent| sent.terms.trade_date()));
    let foreign = survey.under(request.reference, &days);
    let id = sent.map(|sent| premises::obligation_of(&sent.side.instruction));
    if foreign.iter().any(|foreign| Some(foreign.obligation) != id) {
        return Err(Reason::other(IS_FOREIGN));
    }
    let unknown =
        "TxId: this folder has sent no such instruction; if the ledger has one, cancel it by hand";
    let sent = sent.ok_or_else(|| Reason::new("NRGN", unknown))?;
    if age < history.age(sent.nth) {
        let remedy = "to cancel that, put a request into a file of another name";
        let text = format!("it is older than the instruction with this TxId; {remedy}");
        return Err(Reason::new("NRGN", text));
    }
    let own_cash = history.messages[sent.nth].own_cash;
    if let Some(term) = vocabulary.contradiction(request, &sent.side, own_cash) {
        let text = format!("the instruction with this TxId has another {term}");
        return Err(Reason::new(CONTRADICTS, text));
    }
    match (sent.failure, book.holder(&sent.side)) {
        (Some(_), _) if !foreign.is_empty() => Ok(sent.side.instruction),
        (Some(outcome), _) => Err(Reason::other(format!(
            "that instruction failed when this folder sent it ({outcome}), and it is not sent again"
        ))),
        (None, Some(holder)) if holder != request.reference => {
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
    // A stop gives the trade up too, and a waiver would lift it.
    let mark = match premises::is_stopped_by(owed, member) {
        true => NewMark::Stopped,
        false => NewMark::Waived { quantity: owed.quantity, cash: owed.cash, last: false },
    };
    Transaction::Waive(Waiver { member, obligation: owed.id, mark }.into())
}
