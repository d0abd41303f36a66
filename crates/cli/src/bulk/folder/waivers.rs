//! Whether a request to cancel still holds, if it had to wait for the counterparty's.
//!
//! The member may have taken it back since, or the trade may have settled.

use std::collections::HashSet;

use anyhow::{Context, Result};
use tallyrun_protocol::{Mark, Outcome, Reference, Transaction};

use super::{book::Book, history::History};
use crate::{
    bulk::{fates::Fate, present::Present},
    output, premises,
    session::Session,
};

/// Those of these `TxId`s whose waiver stands, or whose trade has since ended without settling.
pub(super) async fn holding(
    references: impl Iterator<Item = Reference>,
    book: &Book,
    history: &History<'_>,
    session: &Session,
) -> Result<HashSet<Reference>> {
    let waivers = Vec::from_iter(references.filter_map(|reference| {
        let (entry, fate) = history.sent(book.given_up(reference)?)?;
        match (&entry.transaction, fate) {
            (Transaction::Waive(waiver), Fate::Certified { height, .. }) => {
                Some((reference, **waiver, entry, height))
            }
            _ => None,
        }
    }));
    let ids = waivers.iter().map(|(_, waiver, ..)| waiver.obligation).collect();
    let owed = premises::agreed(ids, session).await;
    let owed = owed.context("cannot find out whether a corrected trade is cancelled")?;

    let mut present = Present::default();
    for &(_, waiver, entry, height) in &waivers {
        if !owed.contains_key(&waiver.obligation) {
            present.watch(entry, Outcome::Pending, height);
        }
    }
    if let Err(error) = present.ask(session).await {
        output::note(format!(
            "warning: cannot find out how a corrected trade has ended: {error:#}"
        ));
    }
    let holding =
        waivers.iter().filter(|(_, waiver, entry, _)| match owed.get(&waiver.obligation) {
            Some(owed) => premises::mark_of(owed, waiver.member) != Mark::None,
            None => matches!(present.of(entry, Outcome::Pending), Some("done" | "lapsed")),
        });
    Ok(holding.map(|&(reference, ..)| reference).collect())
}
