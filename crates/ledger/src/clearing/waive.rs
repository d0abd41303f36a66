//! The rules for `waive`, in the order in which its outcomes take precedence.

use tallyrun_executor::View;
use tallyrun_protocol::{Amounts, Mark, NewMark, Outcome, PublicKey, Waiver};

use super::{Contested, Owed, OwingSide};
use crate::Books;
use crate::movement::{Failure, require};

pub(super) struct Prepared<'a> {
    pub waiver: &'a Waiver,
    /// The obligation's sides, and whether it stands as the new mark needs it to.
    found: Option<([OwingSide; 2], Result<(), Outcome>)>,
}

impl<'a> Prepared<'a> {
    pub(super) fn new(books: &impl Books, waiver: &'a Waiver) -> Self {
        let fits = |owed: &Owed| match waiver.mark {
            NewMark::Waived { quantity, cash, .. } => require(!owed.is_open_net(), Outcome::NotDue)
                .and(require(Amounts { quantity, cash } == owed.remaining, Outcome::BadPart)),
            NewMark::None | NewMark::Stopped => Ok(()),
        };
        let found = books.find_owed(&waiver.obligation).map(|owed| (owed.sides, fits(owed)));
        Self { waiver, found }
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
        let (sides, fits) = self.found.ok_or(Outcome::UnknownObligation)?;
        let is_own = |side: OwingSide| side.obligor().member == member;
        let own = sides.into_iter().find(|&side| is_own(side)).ok_or(Outcome::Unauthorized)?;
        registry.consent_to_protect(member, signers)?;
        fits?;
        require(own.mark != mark.into(), Outcome::AlreadyMarked)?;
        if matches!(mark, NewMark::Waived { last: true, .. }) {
            let ends = sides.into_iter().all(|side| is_own(side) || side.mark != Mark::None);
            require(ends, Outcome::NotMarked)?;
        }
        if own.frees_its_member() {
            registry.require_room_to_keep(member)?;
        }
        // The other member's waiver must not rest on a mark that is being taken back.
        let wanted = sides.map(|side| is_own(side) || mark == NewMark::None);
        contested.take(view, (obligation, wanted), position);
        Ok(())
    }
}
