//! A journal that has sent nothing may stand in for one that was lost.
//!
//! An instruction that is sent again fails as a duplicate, which does no harm. But one that is held back would be
//! called unsent, and its correction would become a second trade. So the ledger is asked first.

use std::collections::HashMap;

use anyhow::{Context, Result};
use tallyrun_iso20022::incoming::Request;
use tallyrun_protocol::{
    Checkpoint, DatedEnd, DatedInstruction, Entry, PartyId, Reference, Timestamp, Transaction,
    api::{PendingSide, Whose},
};

use super::{
    history::{Decision, Message, Run},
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

/// A row for each of these that the ledger has accepted before. It repeats that side exactly, so it can only fail.
pub(super) async fn repeats(due: &[Due<'_>], run: Run, session: &Session) -> Result<Vec<Message>> {
    let mut first_days = HashMap::<PartyId, Timestamp>::new();
    let mut files = HashMap::new();
    for Due { arrival, terms } in due {
        if let (Ok(Request::Instruct(message)), Ok(side)) = (&arrival.request, terms) {
            let first = first_days.entry(side.instruction.member).or_insert(message.trade_date);
            *first = message.trade_date.min(*first);
            files.entry(key(message.reference, side)).or_insert((arrival, side));
        }
    }
    let mut messages = Vec::new();
    for (member, day) in first_days {
        let is_wanted = |reference, side: &_| files.contains_key(&key(reference, side));
        let kept = kept_since(day, member, is_wanted, session).await;
        for Kept { reference, side, is_live } in
            kept.context("cannot find out whether these instructions were sent before")?
        {
            if let Some((arrival, terms)) = files.remove(&key(reference, &side)) {
                let entry = Entry::new(Transaction::InstructDated(side.into()));
                let message = arrival.decided(Decision::Sent(entry.with_reference(reference)), run);
                messages.push(Message { was_live: is_live, ..message.with_terms(Some(terms)) });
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
    let numbers = client.notices_since(member, is_reached, *timeout).await?.numbers;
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
