//! What has come of a side that a correction names.
//!
//! Its correction has the full quantity, so it may go only once the trade has ended with nothing delivered.

use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use tallyrun_protocol::{
    Change, DatedEnd, DatedInstruction, Event, Instruction, Mark, Reference, api::Whose,
};

use super::book::Book;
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

pub(super) async fn standings(
    references: impl Iterator<Item = Reference>,
    book: &Book,
    session: &Session,
) -> Result<HashMap<Reference, Standing>> {
    let failed = "cannot find out whether a corrected trade is cancelled";
    let sides = Vec::from_iter(references.filter_map(|own| Some((own, book.latest(own)?.side))));
    // In the order of a side's life, so that one which moves on meanwhile is met later.
    let mut pending = HashSet::new();
    for member in BTreeSet::from_iter(sides.iter().map(|(_, side)| side.instruction.member)) {
        let listed =
            session.client.agreed_pending_sides(member, Whose::Own, |_| true, session.timeout);
        let listed = listed.await.context(failed)?;
        pending.extend(listed.iter().map(|side| premises::obligation_of(&side.instruction)));
    }
    let ids = sides.iter().map(|(_, side)| premises::obligation_of(&side.instruction)).collect();
    let (pending, owed) = (&pending, &premises::agreed(ids, session).await.context(failed)?);
    let standing = async |(reference, dated): (Reference, DatedInstruction)| {
        let side = &dated.instruction;
        let id = premises::obligation_of(side);
        let standing = match owed.get(&id) {
            Some(owed) if owed.remaining().size() != u128::from(side.quantity) => Standing::Settled,
            Some(owed) if premises::mark_of(owed, side.member) == Mark::None => Standing::Wanted,
            Some(_) => Standing::Asked,
            None if pending.contains(&id) => Standing::Wanted,
            None => tokio::select! {
                Some(standing) = end_of(side, session) => standing,
                true = has_ended_unmatched(&dated, session) => Standing::Cancelled,
                else => Standing::Unknown,
            },
        };
        (reference, standing)
    };
    Ok(stream::iter(sides).map(standing).buffer_unordered(ENDS_AT_ONCE).collect().await)
}

async fn has_ended_unmatched(side: &DatedInstruction, session: &Session) -> bool {
    let ending = session.client.ending_by_id(side.id(), session.timeout).await;
    let events = ending.iter().flat_map(|certified| &certified.notice.events);
    events
        .filter_map(Event::instruction)
        .any(|(end, ended)| ended == side && matches!(end, DatedEnd::Cancelled | DatedEnd::Expired))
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
