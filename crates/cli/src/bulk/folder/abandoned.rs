//! The messages that were dropped, and of which nothing in the folder speaks any more.

use std::collections::{BTreeSet, HashSet};

use anyhow::Result;
use tallyrun_iso20022::incoming::{Reason, Subject};

use super::records::Journal;
use super::{
    history::{Decision, History, Message},
    inbox::Arrival,
    survey::Survey,
};
use crate::session::Session;

const WAS_REMOVED: &str = "its file was removed before it was sent";
/// This refusal is not answered, since a member would instruct the trade anew.
pub(super) const WAS_SENT: &str = "its file is gone, and the ledger has its TxId from a run that this journal lacks; do not send it anew";

/// One for each. An old copy of the journal can end just before an instruction was signed, so the ledger is asked.
pub(super) async fn refusals(
    arrivals: &[Arrival],
    journal: &Journal,
    session: &Session,
) -> Result<Vec<Message>> {
    let Some(first) = journal.book.messages.iter().position(Message::is_dropped) else {
        return Ok(Vec::new());
    };
    let messages = &journal.book.messages[first..];
    let mut spoken_of: HashSet<_> = arrivals.iter().map(Arrival::subject).collect();
    let last_words = messages.iter().rev().filter(|it| spoken_of.insert(it.subject));
    let abandoned = Vec::from_iter(last_words.filter(|message| message.is_dropped()));
    let subjects: HashSet<_> = abandoned.iter().map(|message| message.subject).collect();
    let dropped = messages.iter().filter(|message| subjects.contains(&message.subject));
    let terms = Vec::from_iter(dropped.filter_map(|message| message.dropped_terms.as_deref()));
    let days = Vec::from_iter(BTreeSet::from_iter(terms.iter().map(|it| it.trade_date())));
    let survey =
        Survey::of_terms(&terms, &History::of(journal), &journal.book.foreign, session).await?;
    let refusal = |message: &Message| {
        let text = match message.subject {
            Some(Subject::Instruction(it)) if !survey.under(it, &days).is_empty() => WAS_SENT,
            _ => WAS_REMOVED,
        };
        let decision = Decision::Refused(Reason::other(text));
        Message { decision, dropped_terms: None, ..message.clone() }
    };
    Ok(abandoned.into_iter().map(refusal).collect())
}
