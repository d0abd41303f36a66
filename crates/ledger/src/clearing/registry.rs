//! The registry's share in clearing: the appointments, and the obligations that count against each party.
//!
//! The registry's bytes are those of protocol 1, so whoever loads one must give it both again.

use tallyrun_protocol::{Appointment, AssetId, Genesis, Mandate, Opening, Outcome, PartyId};

use super::Owed;
use crate::Registry;
use crate::mandate::Grant;
use crate::movement::require;

impl Registry {
    /// By member, and then by venue.
    pub fn appointments(&self) -> impl Iterator<Item = Appointment> {
        self.mandates().filter_map(|grant| grant.appointment)
    }

    /// Completes a registry that was decoded. Both must be those of the same state.
    pub fn restore_clearing<'a>(
        &mut self,
        appointments: impl IntoIterator<Item = Appointment>,
        obligations: impl Iterator<Item = &'a Owed>,
    ) {
        appointments.into_iter().for_each(|appointment| self.appoint(appointment));
        obligations.for_each(|owed| self.recount_obligation([None; 2], owed.counts_against()));
    }

    /// A development network's venue can clear from its first block on.
    pub(crate) fn appoint_at_genesis(&mut self, genesis: &Genesis) {
        if matches!(genesis.opening, Opening::Development { .. }) && genesis.protocol >= 2 {
            for &Mandate { member, venue, .. } in &genesis.mandates {
                let currency = AssetId::CASH;
                self.appoint(Appointment { member, venue, books: true, settles: true, currency });
            }
        }
    }

    fn appoint(&mut self, appointment: Appointment) {
        let grant = self.mandate_with(appointment).expect("an appointment has its mandate");
        self.set_mandate(appointment.member, appointment.venue, Some(grant));
    }

    /// The mandate as this would leave it, if there is one.
    pub(crate) fn mandate_with(&self, appointment: Appointment) -> Option<Grant> {
        let mut grant = self.mandate(appointment.member, appointment.venue)?;
        grant.appointment = (appointment.books || appointment.settles).then_some(appointment);
        Some(grant)
    }

    /// For one more instruction or obligation. The count is that of the block's beginning, since an exact
    /// one would tie a party's transactions together.
    #[inline]
    pub(crate) fn require_room_to_keep(&self, party: PartyId) -> Result<(), Outcome> {
        let record = self.record(party);
        require(record.kept() < record.quotas.instructions, Outcome::InstructionsQuota)
    }

    /// For an obligation that counted against some parties, and now counts against others.
    pub(crate) fn recount_obligation(&mut self, before: [Option<u32>; 2], after: [Option<u32>; 2]) {
        for party in after.into_iter().flatten() {
            self.record_mut(PartyId(party.into())).obligations += 1;
        }
        for party in before.into_iter().flatten() {
            self.record_mut(PartyId(party.into())).obligations -= 1;
        }
    }
}
