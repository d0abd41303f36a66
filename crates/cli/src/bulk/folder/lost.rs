//! A journal may stand in for one that was lost.
//!
//! An instruction that is sent again fails as a duplicate, which does no harm. But one that is held back would be
//! called unsent, and its correction would become a second trade. So would the correction of one that has failed as a
//! duplicate. In both cases the ledger is asked first.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result};
use tallyrun_iso20022::{incoming::Subject, trade_id};
use tallyrun_protocol::{
    Checkpoint, DatedEnd, DatedInstruction, Entry, Outcome, PartyId, Reference, Timestamp,
    Transaction,
    api::{PendingSide, Whose},
};

use super::{
    book::Book,
    history::{Decision, History, Message},
    inbox::Arrival,
    instructing::Instructor,
    intents::Intents,
    likeness::Particulars,
    terms::Due,
};
use crate::session::Session;

/// An instruction that the ledger has accepted.
struct Kept {
    reference: Reference,
    side: DatedInstruction,
    /// It is pending, or has matched.
    is_live: bool,
}

/// A row for each instruction in doubt that the ledger has accepted before. It repeats that side exactly, so it can
/// only fail.
pub(super) async fn repeats(
    instructor: &Instructor<'_>,
    due: &[Due<'_>],
    arrivals: &[Arrival],
    history: &History<'_>,
) -> Result<Vec<Message>> {
    if !may_replace_a_lost_one(history) {
        return Ok(Vec::new());
    }
    let run = instructor.run;
    let (book, intents) = (Book::of(history), Intents::of(history, arrivals, due, run));
    let mut in_doubt = Vec::new();
    if instructor.would_hold_back(due, &intents, &book) {
        for Due { arrival, terms } in due {
            if let (Some(Subject::Instruction(reference)), &Ok(side)) = (arrival.subject(), terms)
                && book.latest(reference).is_none_or(|sent| sent.failure.is_some())
            {
                in_doubt.push((reference, side, arrival.decided(Decision::Dropped, run)));
            }
        }
    }
    let trade = |reference| intents.thread(reference).trade;
    let is_open = |it: &&Arrival| {
        it.latest.is_none() && matches!(it.subject(), Some(Subject::Cancellation(_)))
    };
    let open = due.iter().map(|due| due.arrival).chain(arrivals.iter().filter(is_open));
    let trades: HashSet<_> = open.filter_map(|it| Some(trade(it.subject()?.reference()))).collect();
    for (reference, sent) in book.all() {
        if sent.failure == Some(Outcome::DuplicateInstruction) && trades.contains(&trade(reference))
        {
            let (earlier, mut side) = (history.messages[sent.nth].clone(), sent.side);
            side.instruction.cash = earlier.own_cash.unwrap_or(side.instruction.cash);
            in_doubt.push((
                reference,
                side,
                Message { time: tallyrun_client::now(), run: Some(run), ..earlier },
            ));
        }
    }
    look_for(in_doubt, instructor.session).await
}

/// It has sent nothing, or not all that it meant to, or something that the ledger had already.
fn may_replace_a_lost_one(history: &History) -> bool {
    let messages = history.messages;
    messages.iter().all(|message| message.entry().is_none())
        || messages.iter().any(Message::is_dropped)
        || (0..messages.len())
            .any(|nth| history.outcome(nth) == Some(Outcome::DuplicateInstruction))
}

/// Each comes with its own terms, and with a message that lacks only the decision.
async fn look_for(
    in_doubt: Vec<(Reference, DatedInstruction, Message)>,
    session: &Session,
) -> Result<Vec<Message>> {
    let mut first_days = HashMap::<PartyId, Timestamp>::new();
    let mut files = HashMap::new();
    for (reference, side, message) in in_doubt {
        let day = trade_id::day(&side.instruction.trade).context("a trade's id has no date")?;
        let first = first_days.entry(side.instruction.member).or_insert(day);
        *first = day.min(*first);
        files.entry(key(reference, &side)).or_insert((message, side));
    }
    let mut messages = Vec::new();
    for (member, day) in first_days {
        let is_wanted = |reference, side: &_| files.contains_key(&key(reference, side));
        let kept = kept_since(day, member, is_wanted, session).await;
        for Kept { reference, side, is_live } in
            kept.context("cannot find out whether these instructions were sent before")?
        {
            if let Some((message, terms)) = files.remove(&key(reference, &side)) {
                let entry = Entry::new(Transaction::InstructDated(side.into()));
                let decision = Decision::Sent(entry.with_reference(reference));
                messages.push(
                    Message { decision, was_live: is_live, ..message }.with_terms(Some(&terms)),
                );
            }
        }
    }
    Ok(messages)
}

/// With a `CmonId`, the ledger may have the counterparty's amount.
fn key(reference: Reference, side: &DatedInstruction) -> (Reference, Particulars) {
    let mut side = *side;
    if Particulars::of(&side).has_common_id() {
        side.instruction.cash = 0;
    }
    (reference, Particulars::of(&side))
}

async fn kept_since(
    trade_date: Timestamp,
    member: PartyId,
    is_wanted: impl Fn(Reference, &DatedInstruction) -> bool,
    Session { client, timeout, .. }: &Session,
) -> Result<Vec<Kept>> {
    let as_kept = |&PendingSide { reference, instruction, dated, .. }: &PendingSide| {
        let side = instruction.dated(dated?);
        is_wanted(reference, &side).then_some(Kept { reference, side, is_live: true })
    };
    // These come first, so that one which ends meanwhile is among the notices.
    let pending =
        client.agreed_pending_sides(member, Whose::Own, |it| as_kept(it).is_some(), *timeout);
    let mut kept = Vec::from_iter(pending.await?.iter().filter_map(as_kept));
    // In the east, the trade date begins before its midnight in UTC.
    let is_reached = |block: &Checkpoint| block.time + Timestamp::DAY_MS >= trade_date;
    let numbers = client.agreed_notices_since(member, is_reached, *timeout).await?.numbers;
    let mut notices = client.notices(member, numbers.start);
    for _ in numbers {
        for event in notices.next(*timeout).await?.notice.events {
            if let Some((end, &side)) = event.instruction()
                && is_wanted(event.reference, &side)
            {
                let is_live = matches!(end, DatedEnd::Matched { .. });
                kept.push(Kept { reference: event.reference, side, is_live });
            }
        }
    }
    Ok(kept)
}
