//! Identical trades without a `CmonId` match by their numbers. If each member gives up "one of them", they may
//! name different ones, and then both trades settle.

use std::collections::{HashMap, HashSet};

use tallyrun_iso20022::trade_id;
use tallyrun_protocol::{Mark, Obligation, Reference, printable};

use super::book::Book;
use crate::{output, premises, session::Session};

/// A warning is not worth more reads than these.
const MOST_TWINS: usize = 1_000;

/// `waived` has the `TxId`s that the member is about to give up, with their obligations.
pub(super) async fn warn(waived: &[(Reference, Obligation)], book: &Book, session: &Session) {
    let asked: HashSet<_> = waived.iter().map(|&(reference, _)| reference).collect();
    let mut waiting = HashMap::new();
    for (reference, owed) in waived {
        if let Some(sent) = book.latest(*reference)
            && trade_id::common_id(&sent.side.instruction.trade).is_none()
            && premises::mark_of(owed, sent.side.instruction.counterparty) == Mark::None
        {
            waiting.insert(sent.terms, reference);
        }
    }
    let twins = book.all().filter(|&(reference, sent)| {
        waiting.contains_key(&sent.terms)
            && !asked.contains(&reference)
            && book.live(reference).is_some()
    });
    let twins = Vec::from_iter(twins.take(MOST_TWINS));
    let ids = twins.iter().map(|(_, sent)| premises::obligation_of(&sent.side.instruction));
    // The request is sent whether or not this can be read.
    let owed = premises::agreed(ids.clone().collect(), session).await.unwrap_or_default();
    for ((twin, sent), id) in twins.iter().zip(ids) {
        let counterparty = sent.side.instruction.counterparty;
        if owed.get(&id).is_some_and(|owed| premises::mark_of(owed, counterparty) != Mark::None) {
            output::note(printable(&format!(
                "warning: you ask to cancel {:?}, but the counterparty has asked to cancel the identical \
                 trade {twin:?}. Both can settle until you name the same one",
                waiting[&sent.terms]
            )));
        }
    }
}
