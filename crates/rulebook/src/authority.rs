//! Whose an account or an asset is, and who may sign for a party.

use tallyrun_protocol::{
    AccountId, AssetId,
    Outcome::{self, *},
    PartyId, PublicKey, Role, Timestamp,
    api::{MandateStatus, PartyStatus},
    development::MEMBERS,
};

use crate::{Place, Rulebook, need};

pub(crate) struct Charge {
    member: PartyId,
    /// The position of its mandate.
    at: usize,
    /// Cash and units.
    counted: [u64; 2],
    /// The key of the second count, if that day has one.
    day: Option<(u64, PartyId, PartyId)>,
}

impl Rulebook {
    pub fn member(&self, account: AccountId) -> Result<PartyId, Outcome> {
        match account.0.checked_sub(self.generated_accounts) {
            None => Ok(PartyId(account.0 % MEMBERS)),
            Some(later) => self.registry.opened.get(later as usize).copied().ok_or(UnknownAccount),
        }
    }

    pub(crate) fn issuer(&self, asset: AssetId) -> Result<PartyId, Outcome> {
        Ok(self.registry.assets.get(asset.0 as usize).ok_or(UnknownAsset)?.0.issuer)
    }

    pub(crate) fn in_role(&self, id: PartyId, role: Role) -> Result<PartyId, Outcome> {
        need(self.parties().get(id.0 as usize).is_some_and(|it| it.role == role), UnknownParty)
            .map(|()| id)
    }

    /// Who speaks for the member in a trade: of itself and its venues, one that signed, and if
    /// possible one that is not suspended.
    pub(crate) fn agent(&self, member: PartyId, signers: &[PublicKey]) -> PartyId {
        let venues = self.party(member).mandates.iter().map(|it| it.venue);
        let agents = [member].into_iter().chain(venues);
        let signed = agents.filter(|&it| signers.contains(&self.party(it).key));
        signed.min_by_key(|&it| self.party(it).suspended).unwrap_or(member)
    }

    /// If a venue is the agent, what to add to its mandate's counts for so much cash and so many units.
    pub(crate) fn mandate_used(
        &self,
        member: PartyId,
        agent: PartyId,
        amounts: [u128; 2],
        falls_due: Timestamp,
    ) -> Result<Option<Charge>, Outcome> {
        let mandates = &self.party(member).mandates;
        let Some(at) = mandates.iter().position(|it| it.venue == agent) else { return Ok(None) };
        let MandateStatus { limits, cash_today, units_today, .. } = mandates[at];
        let day = (falls_due.day(), member, agent);
        let due = self.registry.due.get(&day).copied();
        let counts_by_date = self.seats().epoch().protocol >= 3
            && (due.is_some() || falls_due.day() > self.time().day());
        let mut counted = [0; 2];
        for (leg, limit) in [limits.cash_per_day, limits.units_per_day].into_iter().enumerate() {
            let Some(limit) = limit else { continue };
            let used = [cash_today, units_today][leg].max(due.unwrap_or_default()[leg]);
            need(amounts[leg] <= u128::from(limit.saturating_sub(used)), MandateExceeded)?;
            counted[leg] = amounts[leg] as u64;
        }
        let day = (counts_by_date && counted != [0; 2]).then_some(day);
        Ok(Some(Charge { member, at, counted, day }))
    }

    pub(crate) fn charge_mandates(&mut self, charges: impl IntoIterator<Item = Charge>) {
        for Charge { member, at, counted: [cash, units], day } in charges {
            let mandate = &mut self.party_mut(member).mandates[at];
            mandate.cash_today += cash;
            mandate.units_today += units;
            if let Some(day) = day {
                let due = self.registry.due.entry(day).or_default();
                *due = [due[0] + cash, due[1] + units];
            }
        }
    }

    pub(crate) fn authorize(
        &self,
        parties: &[PartyId],
        signers: &[PublicKey],
    ) -> Result<(), Outcome> {
        need(parties.iter().all(|&it| signers.contains(&self.party(it).key)), Unauthorized)?;
        need(parties.iter().all(|&it| !self.party(it).suspended), Suspended)
    }

    /// A suspension does not stop what `protects` the party, if its recovery key signs too.
    pub(crate) fn authorize_alone(
        &self,
        party: PartyId,
        protects: bool,
        signers: &[PublicKey],
    ) -> Result<(), Outcome> {
        let recovers = self.party(party).recovery_key.is_some_and(|key| signers.contains(&key));
        let authorized = self.authorize(&[party], signers);
        if protects && recovers && authorized == Err(Suspended) { Ok(()) } else { authorized }
    }

    /// Whether the account takes a delivery of the asset with these signers.
    pub(crate) fn accepts(
        &self,
        (account, asset): Place,
        signers: &[PublicKey],
    ) -> Result<(), Outcome> {
        if asset == AssetId::CASH || !self.registry.needing_consent.contains(&account) {
            return Ok(());
        }
        let member = self.party(self.member(account)?);
        need(signers.contains(&member.key), NoConsent)?;
        need(!member.suspended, Suspended)
    }

    pub(crate) fn unfrozen(&self, accounts: &[AccountId]) -> Result<(), Outcome> {
        need(!accounts.iter().any(|account| self.registry.frozen.contains(account)), Frozen)
    }

    pub(crate) fn party(&self, id: PartyId) -> &PartyStatus {
        &self.registry.parties[id.0 as usize]
    }

    pub(crate) fn party_mut(&mut self, id: PartyId) -> &mut PartyStatus {
        &mut self.registry.parties[id.0 as usize]
    }
}
