//! Whose an account or an asset is, and who may sign for a party.

use tallyrun_protocol::{
    AccountId, AssetId,
    Outcome::{self, *},
    PartyId, PublicKey, Role,
    api::{MandateStatus, PartyStatus},
    development::MEMBERS,
};

use crate::{Place, Rulebook, need};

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

    /// If a venue is the agent: the member, its mandate's position, and what to add to its counts.
    pub(crate) fn mandate_used(
        &self,
        member: PartyId,
        agent: PartyId,
        cash: u128,
        units: u128,
    ) -> Result<Option<(PartyId, usize, u64, u64)>, Outcome> {
        let mandates = &self.party(member).mandates;
        let Some(at) = mandates.iter().position(|it| it.venue == agent) else { return Ok(None) };
        let counted = |limit: Option<u64>, used: u64, amount: u128| match limit {
            Some(limit) => need(amount <= limit.saturating_sub(used).into(), MandateExceeded)
                .map(|()| amount as u64),
            None => Ok(0),
        };
        let MandateStatus { limits, cash_today, units_today, .. } = mandates[at];
        let cash = counted(limits.cash_per_day, cash_today, cash)?;
        Ok(Some((member, at, cash, counted(limits.units_per_day, units_today, units)?)))
    }

    pub(crate) fn charge_mandates(
        &mut self,
        uses: impl IntoIterator<Item = (PartyId, usize, u64, u64)>,
    ) {
        for (member, at, cash, units) in uses {
            let mandate = &mut self.party_mut(member).mandates[at];
            mandate.cash_today += cash;
            mandate.units_today += units;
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
