//! What a sese.030 comes to: a `withhold` on the obligation of a matched trade.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result};
use tallyrun_iso20022::{
    incoming::{Reason, Request, Subject},
    note::Run,
};
use tallyrun_protocol::{Entry, Outcome, Transaction, Withholding};

use super::{
    Folder,
    book::{Book, Sent},
    cancelling,
    decisions::{Decision, Message},
    history::History,
    terms::{NEEDS_PROTOCOL_3, Vocabulary},
};
use crate::premises;

const IS_NOT_OWED: &str = "only a trade that has matched and not ended can be held or released; if it is yet to \
                           match, run --again then, or cancel it and instruct it anew";

pub(super) async fn decide(
    Folder { arrivals, session, .. }: &Folder<'_>,
    history: &History<'_>,
    (run, again): (Run, bool),
    vocabulary: &Vocabulary,
) -> Result<Vec<Message>> {
    let is_due = |nth| {
        again && !history.has_succeeded(nth)
            || history.outcome(nth) == Some(Outcome::ObligationTaken)
    };
    let due = Vec::from_iter(arrivals.iter().filter_map(|arrival| match &arrival.request {
        Ok(Request::Hold(request))
            if arrival.held_back.is_none() && arrival.latest.is_none_or(is_due) =>
        {
            Some((arrival, request, arrival.latest.map_or(run, |nth| history.age(nth))))
        }
        _ => None,
    }));
    if due.is_empty() {
        return Ok(Vec::new());
    }
    // By `TxId`: the age of its newest request. Of a hold and a release that are equally new, the hold counts.
    let mut newest = HashMap::new();
    let decided =
        history.messages.iter().enumerate().map(|(nth, old)| (old.subject, history.age(nth)));
    for (subject, age) in
        decided.chain(due.iter().map(|&(arrival, _, age)| (arrival.subject(), age)))
    {
        newest.entry(subject).and_modify(|newest| *newest = age.max(*newest)).or_insert(age);
    }
    let holds = arrivals
        .iter()
        .filter(|arrival| matches!(&arrival.request, Ok(Request::Hold(request)) if request.hold));
    let holds = holds
        .map(|arrival| (arrival.subject(), arrival.latest.map_or(run, |nth| history.age(nth))));
    let (holds, book) = (HashSet::<_>::from_iter(holds), Book::of(history));
    let has_holds = history.decisions.start.as_ref().is_some_and(|start| start.is_on_the_ledger);
    let targets = Vec::from_iter(due.iter().map(|&(_, request, age)| {
        let subject = Some(Subject::Modification(request.reference));
        if !has_holds {
            return Err(Reason::other(NEEDS_PROTOCOL_3));
        }
        if age < newest[&subject] || !request.hold && holds.contains(&(subject, age)) {
            let remedy = "if you mean this, put it into a file of another name";
            return Err(Reason::other(format!(
                "another request for this trade is no older; {remedy}"
            )));
        }
        let account = request.account.as_deref().map(|name| vocabulary.names.account(name));
        let contradiction = |sent: &Sent| {
            account
                .is_some_and(|named| named != Some(sent.side.instruction.account))
                .then_some("account")
        };
        cancelling::target(request.reference, age, contradiction, history, &book)
    }));
    let ids = targets.iter().flatten().map(premises::obligation_of).collect();
    let owed = premises::agreed(ids, session).await;
    let owed = owed.context("cannot find out whether an instruction has matched")?;

    let mut messages = Vec::new();
    let mut sent_now = HashMap::new();
    for ((arrival, request, _), target) in due.into_iter().zip(targets) {
        let place = history.messages.len() + messages.len();
        let decision = match target.map(|side| (side.member, premises::obligation_of(&side))) {
            Err(reason) => Decision::Refused(reason),
            Ok((_, id)) if !owed.contains_key(&id) => Decision::Refused(Reason::other(IS_NOT_OWED)),
            Ok(side) if *sent_now.entry(side).or_insert(place) < place => {
                Decision::Repeats(sent_now[&side])
            }
            Ok((member, obligation)) => {
                let withholding = Withholding { member, obligation, on: request.hold };
                let entry = Entry::new(Transaction::Withhold(withholding.into()));
                Decision::Sent(entry.with_reference(request.reference))
            }
        };
        messages.push(arrival.decided(decision, run));
    }
    Ok(messages)
}
