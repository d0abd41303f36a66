//! The files that are neither sent nor rejected, since a journal that is gone may have decided on their trades.

use std::collections::{HashMap, HashSet};

use tallyrun_iso20022::{incoming::Subject, note::Run};

use super::{book::Book, decisions::Journal, history::History, inbox::Arrival, intents::Intents};

const BEHIND_THE_FENCE: &str = "its trade may be from before this folder began afresh or joined; remove it if it was \
                                sent, rejected, corrected or withdrawn then, and else run --again --uncorrected";

/// If the member vouches for the files, only the trades of foreign sides are held back.
pub(super) fn hold_back(arrivals: &mut [Arrival], journal: &Journal, is_vouched_for: bool) {
    let fence = journal.book.heading.fence.filter(|_| !is_vouched_for);
    if fence.is_none() && journal.book.foreign.is_empty() {
        return;
    }
    let history = History::of(journal);
    let (intents, book) =
        (Intents::of(&history, arrivals, &[], Run::default()), Book::of(&history));
    let trade = |reference| intents.find(reference).map(|thread| thread.trade);
    // Each with whether it was decided on since the fence was set.
    let first = journal.book.start.as_ref().map_or(0, |start| start.first);
    let decided = history.messages.iter().enumerate().filter_map(|(nth, message)| {
        Some((message.subject?.reference(), message.particulars()?.trade_date(), nth >= first))
    });
    let written = arrivals.iter();
    let written =
        written.filter_map(|file| Some((file.subject()?.reference(), file.trade_date()?, false)));
    let mut dates = HashMap::<_, Vec<_>>::new();
    let (mut early, mut released) = (HashSet::new(), HashSet::new());
    for (reference, date, is_since) in decided.chain(written) {
        dates.entry(reference).or_default().push(date);
        if Some(date) <= fence {
            early.extend(trade(reference));
            released.extend(trade(reference).filter(|_| is_since));
        }
    }
    // An earlier folder may have had the same `TxId`s on another day.
    let foreign = journal.book.foreign.iter().filter(|side| {
        dates.get(&side.reference).is_none_or(|dates| dates.contains(&side.trade_date))
    });
    let replaced = book
        .all()
        .filter(|(_, sent)| sent.failure.is_none() && book.is_foreign(&sent.side.instruction));
    let foreign =
        foreign.map(|side| side.reference).chain(replaced.map(|(reference, _)| reference));
    let foreign: HashMap<_, _> =
        foreign.map(|reference| (trade(reference).ok_or(reference), reference)).collect();

    let reason = |arrival: &Arrival| {
        let subject = arrival.subject()?;
        let own = trade(subject.reference());
        if let Some(other) = foreign.get(&own.ok_or(subject.reference())) {
            return Some(format!(
                "{other:?} was sent or changed without this journal; remove the file, cancel that by hand if need \
                 be, and instruct what is left with a new TxId and no link"
            ));
        }
        let is_early = own.is_some_and(|own| early.contains(&own) && !released.contains(&own));
        let is_unknown = !matches!(subject, Subject::Instruction(_))
            && !dates.contains_key(&subject.reference());
        (is_early || fence.is_some() && is_unknown).then(|| BEHIND_THE_FENCE.into())
    };
    let reasons = Vec::from_iter(arrivals.iter().map(reason));
    arrivals.iter_mut().zip(reasons).for_each(|(arrival, reason)| arrival.held_back = reason);
}
