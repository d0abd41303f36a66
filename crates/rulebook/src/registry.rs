//! All that is no balance, instruction or obligation. A group that fails goes back to a copy of it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tallyrun_protocol::{
    AccountId, Appointment, Asset, Credentials, Governors, Motion, MotionId, Outcome, PartyId,
    PartyName, PublicKey, Quotas, Role, ValidatorId, api::PartyStatus,
};

use crate::{Seats, cover::Cover, need};

#[derive(Clone)]
pub(crate) struct Registry {
    pub parties: Vec<PartyStatus>,
    pub assets: Vec<(Asset, u64)>,
    /// The members of the accounts that were not generated.
    pub opened: Vec<PartyId>,
    pub frozen: BTreeSet<AccountId>,
    pub needing_consent: BTreeSet<AccountId>,
    /// By member and venue.
    pub appointments: BTreeMap<(PartyId, PartyId), Appointment>,
    pub governors: Governors,
    pub motions: BTreeMap<MotionId, Motion>,
    pub next_motion: u64,
    pub seats: Seats,
    /// The work of each holder that is no party.
    pub small_meters: BTreeMap<Holder, u64>,
    pub cover: Arc<Cover>,
    /// The cash and the units that fall due under each mandate, by day, member and venue.
    pub due: BTreeMap<(u64, PartyId, PartyId), [u64; 2]>,
}

/// Whose a key is, and so whose work it uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Holder {
    Party(PartyId),
    Recovery(PartyId),
    Governor(PublicKey),
    Seat(ValidatorId),
}

impl Registry {
    pub(crate) fn holders(&self, key: PublicKey) -> impl Iterator<Item = Holder> {
        let parties = || (0..).map(PartyId).zip(&self.parties);
        let signing = parties().filter(move |(_, party)| party.key == key);
        let recovering = parties().filter(move |(_, party)| party.recovery_key == Some(key));
        let governing = self.governors.keys.iter().filter(move |&&governor| governor == key);
        (signing.map(|(id, _)| Holder::Party(id)))
            .chain(recovering.map(|(id, _)| Holder::Recovery(id)))
            .chain(governing.copied().map(Holder::Governor))
            .chain(self.seats.occupied_with(key).map(Holder::Seat))
    }

    pub(crate) fn unused(&self, key: PublicKey) -> Result<(), Outcome> {
        need(self.holders(key).next().is_none(), Outcome::KeyInUse)
    }

    /// Whether nobody but the `owner` has or had these keys.
    pub(crate) fn are_free(&self, owner: Option<ValidatorId>, new: &Credentials) -> bool {
        self.holders(new.identity.key).all(|holder| Some(holder) == owner.map(Holder::Seat))
            && self.seats.are_new(owner, new)
    }
}

pub(crate) fn newcomer(name: PartyName, role: Role, key: PublicKey, quotas: Quotas) -> PartyStatus {
    PartyStatus {
        name,
        role,
        key,
        recovery_key: None,
        suspended: false,
        quotas,
        used: Quotas::default(),
        mandates: Vec::new(),
        notices: 0,
    }
}
