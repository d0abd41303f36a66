//! What has come of a matched trade that the member has asked to cancel.
//!
//! Its correction has the full quantity, so it may go only once the trade has ended with nothing delivered.

use std::collections::HashMap;

use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use tallyrun_protocol::{Change, Event, Instruction, Mark, Reference};

use super::{book::Book, survey::Survey};
use crate::{premises, session::Session};

const ENDS_AT_ONCE: usize = 32;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Standing {
    /// The member has not given it up, or has taken that back.
    Wanted,
    /// It can settle until the counterparty asks too.
    Asked,
    Cancelled,
    /// Wholly or in part.
    Settled,
    /// It has ended, and no validator has shown how.
    Unknown,
}

/// For those of these `TxId`s that have ended unmatched, or that the member has asked the ledger to cancel.
pub(super) async fn standings(
    references: impl Iterator<Item = Reference>,
    book: &Book,
    survey: &Survey,
    session: &Session,
) -> Result<HashMap<Reference, Standing>> {
    let (ended, others): (Vec<_>, Vec<_>) = references.partition(|&it| {
        book.latest(it).is_some_and(|sent| survey.has_ended_unmatched(&sent.side))
    });
    let asked = others.into_iter().filter(|&reference| book.is_asked_for(reference));
    let asked =
        Vec::from_iter(asked.filter_map(|it| Some((it, book.latest(it)?.side.instruction))));
    let ids = asked.iter().map(|(_, side)| premises::obligation_of(side)).collect();
    let owed = premises::agreed(ids, session).await;
    let owed = &owed.context("cannot find out whether a corrected trade is cancelled")?;
    let standing = async |(reference, side): (Reference, Instruction)| {
        let standing = match owed.get(&premises::obligation_of(&side)) {
            Some(owed) if owed.remaining().size() != u128::from(side.quantity) => Standing::Settled,
            Some(owed) if premises::mark_of(owed, side.member) == Mark::None => Standing::Wanted,
            Some(_) => Standing::Asked,
            None => end_of(&side, session).await.unwrap_or(Standing::Unknown),
        };
        (reference, standing)
    };
    let ended = stream::iter(ended).map(|reference| (reference, Standing::Cancelled));
    Ok(stream::iter(asked)
        .map(standing)
        .buffer_unordered(ENDS_AT_ONCE)
        .chain(ended)
        .collect()
        .await)
}

async fn end_of(side: &Instruction, session: &Session) -> Option<Standing> {
    let id = premises::obligation_of(side);
    let certified = session.client.obligation_end(id, side.member, session.timeout).await.ok()?;
    let mut events = certified.notice.events.iter().filter_map(Event::obligation);
    let (change, rest) = events.rfind(|(_, obligation)| obligation.id == id)?;
    let is_untouched =
        change != Change::Settled && rest.remaining().size() == u128::from(side.quantity);
    Some(if is_untouched { Standing::Cancelled } else { Standing::Settled })
}
