//! Who pays for an envelope, and what it counts against that quota, by the table in docs/reference/ledger.md.

use tallyrun_protocol::{Decision, Envelope, Transaction};

use crate::{Holder, Rulebook};

/// The quota of a governor, a recovery key or a seat.
const SMALL_QUOTA: u64 = 4 << 20;

impl Rulebook {
    /// What the holder has used of today's work, with its debts, and its quota.
    pub fn work_of(&self, holder: Holder) -> (u64, u64) {
        if let Holder::Party(party) = holder {
            let party = self.party(party);
            return (party.used.work_per_day, party.quotas.work_per_day);
        }
        (self.registry.small_meters.get(&holder).copied().unwrap_or(0), SMALL_QUOTA)
    }

    /// Each day's quota of work pays off so much of what was used before.
    pub(crate) fn begin_days(&mut self, days: u64) {
        let paid_off = |used: u64, quota: u64| used.saturating_sub(quota.saturating_mul(days));
        for party in self.registry.parties.iter_mut().filter(|_| days > 0) {
            party.used.work_per_day = paid_off(party.used.work_per_day, party.quotas.work_per_day);
            for mandate in &mut party.mandates {
                (mandate.cash_today, mandate.units_today) = (0, 0);
            }
        }
        self.registry
            .small_meters
            .values_mut()
            .for_each(|used| *used = paid_off(*used, SMALL_QUOTA));
    }

    /// Nothing if the envelope is dropped, and otherwise its payer and whether it is within the quota.
    pub(crate) fn pay(&mut self, envelope: &Envelope) -> Option<(Holder, bool)> {
        let content = envelope.content();
        let parameters = self.seats().epoch().parameters;
        let seen = (content.expiry, envelope.id());
        let live = (self.time()..=self.time() + parameters.horizon_ms).contains(&content.expiry);
        if !live || content.network != self.network || self.seen.contains(&seen) {
            return None;
        }
        let payer = self.registry.holders(content.signers[0]).next()?;
        let (used, quota) = self.work_of(payer);
        let lanes = parameters.max_lane_work * self.seats().validators();
        let total = used + charged_for(envelope);
        if total.saturating_sub(quota) > lanes.saturating_add(parameters.max_uncertified_work) {
            return None;
        }
        self.set_work(payer, total);
        self.seen.insert(seen);
        Some((payer, total <= quota))
    }

    /// After the block in which one of the payer's transactions has opened an obligation.
    pub(crate) fn pay_for_opening(&mut self, payer: Holder) {
        let (used, quota) = self.work_of(payer);
        let has_left =
            matches!(payer, Holder::Governor(key) if !self.governors().keys.contains(&key));
        if self.seats().epoch().protocol >= 3 && used < quota && !has_left {
            self.set_work(payer, used + (quota - used).min(512));
        }
    }

    fn set_work(&mut self, payer: Holder, used: u64) {
        match payer {
            Holder::Party(party) => self.party_mut(party).used.work_per_day = used,
            other => drop(self.registry.small_meters.insert(other, used)),
        }
    }
}

fn charged_for(envelope: &Envelope) -> u64 {
    use Transaction::*;
    let signers = envelope.content().signers.len() as u64;
    let time = |transaction: &Transaction| match transaction {
        Transfer { .. } | Sweep { .. } => 16,
        Trade { .. } => 16 + (signers - 1) / 2,
        Instruct(_) => 40,
        Cancel(_) => 48,
        InstructDated(_) => 56,
        Book(_) => 64 + (signers - 1) / 2,
        Settle(set) => set.legs.len() as u64 * (256 + (signers - 1) / 2),
        Waive(_) | Withhold(_) => 256,
        Turn(_) | Once(_) => 128,
        Line(terms) if terms.credit.is_some() && !terms.existing => 32_768,
        Line(_) | RequireLines(_) | AppointPoster(_) => 256,
        Prices(update) => 32_768 + 416 * (update.quotes.len() + update.remove.len()) as u64,
        Pledge(_) | Release(_) => 512,
        Appoint(_) | RequireConsent(_) => 32,
        OpenAccount { .. } | Freeze { .. } | Unfreeze { .. } => 32,
        GrantMandate { .. } | RevokeMandate { .. } => 32,
        CreateAsset { .. } | Issue { .. } | Redeem { .. } => 96,
        RotateKey { .. } | SetRecoveryKey { .. } => 224,
        Withdraw { .. } | DeclareProtocol { .. } => 1_024,
        Propose { decision } | Approve { decision, .. } => match **decision {
            Decision::AdmitParty { .. } => 1_216,
            Decision::SetQuotas { .. }
            | Decision::Suspend { .. }
            | Decision::Reinstate { .. }
            | Decision::CloseOut { .. } => 1_024,
            // The rules give only a range for these.
            Decision::Reconfigure { .. } | Decision::ChangeGovernors { .. } => transaction.work(1),
        },
        ReplaceCredentials { .. } => 24_576,
    };
    let entries = envelope.content().entries.iter();
    let time = 96 * signers + entries.map(|entry| time(&entry.transaction)).sum::<u64>();
    let entries = envelope.content().entries.iter();
    let instructions =
        entries.filter(|entry| matches!(entry.transaction, Instruct(_) | InstructDated(_))).count();
    32 + time.max((envelope.bytes().len() + 16 * instructions) as u64)
}
