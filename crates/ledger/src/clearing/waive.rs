//! The rules for `waive`, in the order in which its outcomes take precedence.

use tallyrun_executor::View;
use tallyrun_protocol::{Amounts, Digest, Mark, NewMark, Outcome, PartyId, PublicKey, Waiver};

use super::{Contested, Owed, OwingSide, Step};
use crate::Books;
use crate::cover::{Pair, rooms};
use crate::movement::{Failure, require};

pub(super) struct Prepared<'a> {
    pub waiver: &'a Waiver,
    /// As it was before the block.
    found: Option<Box<Owed>>,
    /// Its part in a close-out group, which has the marks of both members.
    joint: Option<Joint>,
    /// Whether it is a stop that counts as a waiver because of that.
    is_converted: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Joint {
    First,
    Second,
}

/// Finds the waivers whose linked groups have the other member's mark too.
pub(super) fn join(books: &impl Books, steps: &[Step<'_>], prepared: &mut [super::Prepared<'_>]) {
    let protocol = books.registry().epoch().protocol;
    let mut marks = Vec::from_iter(steps.iter().zip(prepared).filter_map(|(step, prepared)| {
        let super::Prepared::Waive(waive) = prepared else { return None };
        (waive.waiver.mark != NewMark::None).then_some((step.group, waive))
    }));
    let subject = |(group, waive): &(usize, &mut Prepared<'_>)| -> (usize, Digest) {
        (*group, waive.waiver.obligation)
    };
    // The sort is stable, so the rows about one obligation stay in order.
    marks.sort_by_key(subject);
    for rows in marks.chunk_by_mut(|one, next| subject(one) == subject(next)) {
        let first = rows[0].1.waiver.member;
        let Some(second) = rows.iter().position(|(_, row)| row.waiver.member != first) else {
            continue;
        };
        for (at, (_, row)) in rows.iter_mut().enumerate() {
            row.joint = Some(if at < second { Joint::First } else { Joint::Second });
            // The group's compensation must not be paid for a net that stays.
            row.is_converted = row.found.as_ref().is_some_and(|owed| {
                !owed.is_open_net() && !owed.is_given_up_by(row.waiver.mark.into(), protocol)
            });
        }
    }
}

impl<'a> Prepared<'a> {
    pub(super) fn new(books: &impl Books, waiver: &'a Waiver) -> Self {
        let found = books.find_owed(&waiver.obligation).cloned().map(Box::new);
        Self { waiver, found, joint: None, is_converted: false }
    }

    /// The one that its member's side gets.
    pub(super) fn recorded_mark(&self) -> Mark {
        if self.is_converted { Mark::Waived } else { self.waiver.mark.into() }
    }

    /// Those of the obligation, if there is one.
    pub(super) fn members(&self) -> Option<[PartyId; 2]> {
        self.found.as_deref().map(Owed::members)
    }

    pub(super) fn run<B: Books>(
        &self,
        view: &mut impl View<B, Failure>,
        contested: &Contested,
        signers: &[PublicKey],
        position: u16,
    ) -> Result<(), Outcome> {
        let Waiver { member, ref obligation, mark } = *self.waiver;
        let registry = view.store().registry();
        let owed = self.found.as_deref().ok_or(Outcome::UnknownObligation)?;
        let is_own = |side: OwingSide| side.obligor().member == member;
        let own = owed.sides.into_iter().find(|&side| is_own(side)).ok_or(Outcome::Unauthorized)?;
        registry.consent_to_protect(member, signers)?;
        let survivor = registry.running.before.survivor(Pair::of(owed.members()));
        require(survivor.is_none_or(|survivor| survivor == member), Outcome::ClosedOut)?;
        let can_end = !owed.is_open_net();
        if let NewMark::Waived { quantity, cash, .. } = mark {
            require(can_end, Outcome::NotDue)?;
            require(Amounts { quantity, cash } == owed.remaining, Outcome::BadPart)?;
        }
        let ends_alone = survivor.is_some() && can_end && mark != NewMark::None;
        require(own.mark != mark.into() || ends_alone, Outcome::AlreadyMarked)?;
        let gives_up = |mark| owed.is_given_up_by(mark, registry.epoch().protocol);
        let is_last = matches!(mark, NewMark::Waived { last: true, .. });
        if is_last && !ends_alone {
            let ends = owed.sides.into_iter().all(|side| is_own(side) || gives_up(side.mark));
            require(ends, Outcome::NotMarked)?;
        }
        if own.frees_its_member() {
            registry.require_room_to_keep(member)?;
        }
        // What is sure to end an obligation may be linked to a payment for it, so it needs cover like a `settle`.
        let closes = can_end && self.joint.map_or(is_last, |joint| joint == Joint::Second);
        let takes =
            closes.then(|| registry.running.takes(owed.members(), owed.assets, owed.remaining));
        let takes = Vec::from_iter(takes.into_iter().flatten());
        // The other member's waiver must not rest on a mark that is being taken back.
        let takes_back =
            mark == NewMark::None || gives_up(own.mark) && !gives_up(self.recorded_mark());
        let wanted = owed.sides.map(|side| is_own(side) || takes_back);
        contested.take(view, (obligation, wanted), position);
        rooms::take(view, &takes, position)
    }
}
