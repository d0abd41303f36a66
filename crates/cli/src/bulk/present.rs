//! What has become of a file's rows since their results: an instruction that was `pending` may have settled.
//!
//! All of it comes from certified notices. That there is no later one is a validator's word.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::Result;
use tallyrun_protocol::{
    CertifiedNotice, Change, Digest, Entry, Height, Mark, NewMark, Obligor, Outcome, PartyId,
    Transaction, Waiver, What,
};

use crate::{instructions, output, report, session::Session};

#[derive(Default)]
pub(super) struct Present {
    /// The members whose rows may have gone further, each with the height of its first.
    members: BTreeMap<PartyId, Height>,
    /// By instruction: its end, and the obligation that it went into.
    ends: HashMap<Digest, (&'static str, Option<Digest>)>,
    obligations: HashMap<Digest, &'static str>,
    /// By obligation: its sides, as its last event left them.
    sides: HashMap<Digest, [Obligor; 2]>,
    /// The members of whose notices since then the first may have been pruned.
    pruned: BTreeSet<PartyId>,
    is_unknown: bool,
}

impl Present {
    pub(super) fn watch(&mut self, entry: &Entry, outcome: Outcome, height: Height) {
        if let Some(member) = waiting_member(entry, outcome) {
            let first = self.members.entry(member).or_insert(height);
            *first = height.min(*first);
        }
    }

    pub(super) async fn ask(&mut self, session: &Session) -> Result<()> {
        if self.members.is_empty() {
            return Ok(());
        }
        self.give_up();
        let Session { client, timeout, .. } = session;
        for (member, since) in std::mem::take(&mut self.members) {
            let span =
                client.notices_since(member, |block| block.height >= since, *timeout).await?;
            if !span.is_whole {
                output::note(format!(
                    "warning: the validators have pruned older notices of member {member}"
                ));
                self.pruned.insert(member);
            }
            let mut notices = client.notices(member, span.numbers.start);
            for _ in span.numbers {
                self.learn(&notices.next(*timeout).await?);
            }
        }
        self.is_unknown = false;
        Ok(())
    }

    pub(super) fn give_up(&mut self) {
        self.is_unknown = true;
    }

    fn learn(&mut self, CertifiedNotice { notice, .. }: &CertifiedNotice) {
        for ending in &notice.endings {
            self.ends.insert(ending.instruction.id(), (ending.end.name(), None));
        }
        for event in &notice.events {
            if let What::Obligation { obligation, .. } = &event.what {
                self.sides.insert(obligation.id, obligation.sides());
            }
            match &event.what {
                What::Instruction { end, instruction } => {
                    self.ends.insert(instruction.id(), (end.name(), instruction.obligation(*end)));
                }
                What::Obligation { change: Change::Marked, .. } => {}
                What::Obligation { change, obligation } => {
                    let is_part = *change == Change::Settled && !change.ends(obligation);
                    let state = if is_part { "settled_in_part" } else { change.name() };
                    self.obligations.insert(obligation.id, state);
                }
            }
        }
    }

    /// Nothing, if the outcome still says it all.
    pub(super) fn of(&self, entry: &Entry, outcome: Outcome) -> Option<&'static str> {
        let may_be_pruned =
            waiting_member(entry, outcome).is_some_and(|it| self.pruned.contains(&it));
        self.by_the_notices(entry, outcome).or(may_be_pruned.then_some("unknown"))
    }

    fn by_the_notices(&self, entry: &Entry, outcome: Outcome) -> Option<&'static str> {
        match outcome {
            Outcome::Settled if report::ends_a_trade(&entry.transaction) => Some("done"),
            Outcome::Pending if waiver(entry).is_some() => self.of_waiver(waiver(entry)?),
            Outcome::Pending | Outcome::Matched if self.is_unknown || !self.ends.is_empty() => {
                let id = instructions::id_of(entry)?;
                if self.is_unknown {
                    return Some("unknown");
                }
                let (end, obligation) = self.ends.get(&id)?;
                Some(obligation.and_then(|id| self.obligations.get(&id)).unwrap_or(end))
            }
            _ => None,
        }
    }

    /// Of one that waited for the other member's.
    fn of_waiver(&self, Waiver { member, obligation, .. }: &Waiver) -> Option<&'static str> {
        if self.is_unknown {
            return Some("unknown");
        }
        let is_unmarked = |side: &Obligor| side.member == *member && side.mark == Mark::None;
        match self.obligations.get(obligation).copied() {
            Some("waived") => Some("done"),
            end @ Some("settled" | "lapsed") => end,
            _ => self.sides.get(obligation)?.iter().any(is_unmarked).then_some("withdrawn"),
        }
    }
}

/// Whose notices will tell more of this row, if it may go further.
fn waiting_member(entry: &Entry, outcome: Outcome) -> Option<PartyId> {
    let instructing = entry.transaction.instruction().map(|(instruction, _)| instruction.member);
    let member = instructing.or(waiver(entry).map(|waiver| waiver.member));
    member.filter(|_| matches!(outcome, Outcome::Pending | Outcome::Matched))
}

/// Unless it takes a mark back.
fn waiver(entry: &Entry) -> Option<&Waiver> {
    match &entry.transaction {
        Transaction::Waive(waiver) if waiver.mark != NewMark::None => Some(waiver),
        _ => None,
    }
}
