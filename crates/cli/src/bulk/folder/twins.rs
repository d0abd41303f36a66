//! Identical trades without a `CmonId` match by their numbers. If each member gives up "one of them", they may
//! name different ones, and then both trades settle.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result};
use tallyrun_iso20022::incoming::Reason;
use tallyrun_protocol::{Mark, Obligation, Reference};

use super::{book::Book, likeness::Particulars};
use crate::{premises, session::Session};

/// A refusal for each request that would leave the counterparty's for an identical trade unanswered. `waived` has
/// the `TxId`s that the member asks to give up, with their obligations.
pub(super) async fn mistaken(
    waived: &[(Reference, Obligation)],
    book: &Book,
    session: &Session,
) -> Result<HashMap<Reference, Reason>> {
    let asked: HashSet<_> = waived.iter().map(|&(reference, _)| reference).collect();
    let mut waiting = HashMap::<_, Vec<_>>::new();
    for &(reference, owed) in waived {
        if let Some(sent) = book.latest(reference)
            && !sent.terms.has_common_id()
            && owed.sides().iter().all(|side| side.mark == Mark::None)
        {
            waiting.entry(sent.terms.numbered()).or_default().push(reference);
        }
    }
    let live = book.all().filter(|&(reference, _)| book.live(reference).is_some());
    let own = live.map(|(reference, sent)| (reference, sent.side));
    let twins = Vec::from_iter(own.filter(|(reference, side)| {
        waiting.contains_key(&Particulars::of(side).numbered()) && !asked.contains(reference)
    }));
    let ids = twins.iter().map(|(_, side)| premises::obligation_of(&side.instruction));
    let owed = premises::agreed(ids.clone().collect(), session).await;
    let owed = owed.context("cannot find out whether an identical trade is being cancelled")?;
    let mut refusals = HashMap::new();
    for ((twin, side), id) in twins.iter().zip(ids) {
        let counterparty = side.instruction.counterparty;
        if owed.get(&id).is_some_and(|owed| premises::mark_of(owed, counterparty) != Mark::None) {
            let reason = Reason::other(format!(
                "the counterparty has asked to cancel the identical trade {twin:?}, and both would settle; \
                 name that one in place of this, or as well"
            ));
            let references =
                waiting.remove(&Particulars::of(side).numbered()).into_iter().flatten();
            refusals.extend(references.map(|reference| (reference, reason.clone())));
        }
    }
    Ok(refusals)
}
