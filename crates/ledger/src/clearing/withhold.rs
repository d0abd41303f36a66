//! The rules for `withhold`, in the order in which its outcomes take precedence.

use tallyrun_executor::View;
use tallyrun_protocol::{Outcome, PublicKey, Withholding};

use super::{Contested, OwingSide};
use crate::Books;
use crate::movement::{Failure, require};

pub(super) struct Prepared<'a> {
    pub withholding: &'a Withholding,
    sides: Option<[OwingSide; 2]>,
}

impl<'a> Prepared<'a> {
    pub(super) fn new(books: &impl Books, withholding: &'a Withholding) -> Self {
        let sides = books.find_owed(&withholding.obligation).map(|owed| owed.sides);
        Self { withholding, sides }
    }

    pub(super) fn run<B: Books>(
        &self,
        view: &mut impl View<B, Failure>,
        contested: &Contested,
        signers: &[PublicKey],
        position: u16,
    ) -> Result<(), Outcome> {
        let Withholding { member, ref obligation, on } = *self.withholding;
        let registry = view.store().registry();
        let sides = self.sides.ok_or(Outcome::UnknownObligation)?;
        let is_own = |side: OwingSide| side.obligor().member == member;
        let own = sides.into_iter().find(|&side| is_own(side)).ok_or(Outcome::Unauthorized)?;
        registry.consent_to_protect(member, signers)?;
        let unchanged = if on { Outcome::AlreadyWithheld } else { Outcome::NotWithheld };
        require(own.withheld != on, unchanged)?;
        contested.take(view, (obligation, sides.map(is_own)), position);
        Ok(())
    }
}
