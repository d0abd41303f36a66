//! The validators' seats, and the draft of the next epoch.

use tallyrun_protocol::{
    Credentials, EpochRecord, Genesis,
    Outcome::{self, *},
    PublicKey, Reconfiguration, Seat,
    SeatStatus::{self, *},
    Timestamp, ValidatorId, bls,
};

use crate::need;

#[derive(Clone)]
pub struct Seats {
    epoch: EpochRecord,
    /// With the time from which the epoch is ending.
    draft: Option<(EpochRecord, Timestamp)>,
    tenants: Vec<Tenant>,
    /// The keys that seats have replaced.
    retired_identities: Vec<PublicKey>,
    retired_voting_keys: Vec<bls::PublicKey>,
}

/// What a seat has declared, and when it last replaced its credentials.
#[derive(Clone, Default)]
struct Tenant {
    protocol: u32,
    last: Option<Timestamp>,
    /// When each replacement that it has used comes back.
    returns: Vec<Timestamp>,
}

impl Seats {
    pub(crate) fn new(genesis: &Genesis) -> Self {
        let founder = Tenant { protocol: genesis.protocol, ..Tenant::default() };
        Self {
            epoch: EpochRecord::first(genesis),
            draft: None,
            tenants: vec![founder; genesis.validators.len()],
            retired_identities: Vec::new(),
            retired_voting_keys: Vec::new(),
        }
    }

    pub fn epoch(&self) -> &EpochRecord {
        &self.epoch
    }

    pub fn draft(&self) -> Option<&EpochRecord> {
        self.draft.as_ref().map(|(draft, _)| draft)
    }

    pub fn is_ending(&self, now: Timestamp) -> bool {
        self.draft.as_ref().is_some_and(|&(_, due)| due <= now)
    }

    /// By seat.
    pub fn declared_protocols(&self) -> impl ExactSizeIterator<Item = u32> {
        self.tenants.iter().map(|tenant| tenant.protocol)
    }

    /// Those of this epoch, and then those of the draft.
    pub fn all(&self) -> impl Iterator<Item = (ValidatorId, &Seat)> {
        [&self.epoch].into_iter().chain(self.draft()).flat_map(numbered)
    }

    pub(crate) fn validators(&self) -> u64 {
        voters(&self.epoch).count() as u64
    }

    pub(crate) fn occupied_with(&self, key: PublicKey) -> impl Iterator<Item = ValidatorId> {
        let has_key = move |seat: &Seat| seat.status != Vacant && seat.identity_key == key;
        self.all().filter_map(move |(id, seat)| has_key(seat).then_some(id))
    }

    /// Whether no seat but the `owner` has these keys, and none has replaced them.
    pub(crate) fn are_new(&self, owner: Option<ValidatorId>, new: &Credentials) -> bool {
        let differs = |seat: &Seat| {
            seat.identity_key != new.identity.key && seat.voting_key != new.voting_key
        };
        self.all().all(|(id, seat)| Some(id) == owner || differs(seat))
            && !self.retired_identities.contains(&new.identity.key)
            && !self.retired_voting_keys.contains(&new.voting_key)
    }

    pub(crate) fn speaks_for(&self, id: ValidatorId, signers: &[PublicKey]) -> Result<(), Outcome> {
        let seat = self.epoch.seats.get(id.index()).filter(|seat| seat.status != Vacant);
        need(signers.contains(&seat.ok_or(UnknownValidator)?.identity_key), Unauthorized)
    }

    pub(crate) fn declare(
        &mut self,
        id: ValidatorId,
        protocol: u32,
        signers: &[PublicKey],
    ) -> Result<(), Outcome> {
        self.speaks_for(id, signers)?;
        self.tenants[id.index()].protocol = protocol;
        Ok(())
    }

    pub(crate) fn replace(
        &mut self,
        id: ValidatorId,
        new: &Credentials,
        are_free: bool,
        now: Timestamp,
    ) -> Result<(), Outcome> {
        let mut next = self.next();
        let seat = &mut next.seats[id.index()];
        need(seat.status != Vacant, UnknownValidator)?;
        need(are_free, KeyInUse)?;
        let tenant = &mut self.tenants[id.index()];
        tenant.returns.retain(|&time| time > now);
        let has_waited = tenant.last.replace(now).is_none_or(|last| now >= last + 3_600_000);
        need(has_waited && tenant.returns.len() < 4, TooSoon)?;
        tenant.returns.push(*tenant.returns.last().unwrap_or(&now) + 30 * Timestamp::DAY_MS);
        if seat.identity_key != new.identity.key {
            self.retired_identities.push(seat.identity_key);
        }
        if seat.voting_key != new.voting_key {
            self.retired_voting_keys.push(seat.voting_key);
        }
        seat.identity_key = new.identity.key;
        seat.voting_key = new.voting_key;
        seat.address = new.address.clone().or(seat.address.take());
        self.amend(next, now)
    }

    /// Returns the id of a new seat. `are_free` is about the keys that the change brings.
    pub(crate) fn reconfigure(
        &mut self,
        change: &Reconfiguration,
        are_free: bool,
        now: Timestamp,
    ) -> Result<Option<u64>, Outcome> {
        let mut next = self.next();
        let mut new_id = None;
        let mut promoted = &[][..];
        match change {
            Reconfiguration::AdmitObserver { name, credentials } => {
                let is_taken = |seat: &Seat| seat.status != Vacant && seat.name == *name;
                need(!next.seats.iter().any(is_taken), NameInUse)?;
                need(are_free, KeyInUse)?;
                new_id = Some(next.seats.len() as u64);
                next.seats.push(Seat {
                    name: name.clone(),
                    identity_key: credentials.identity.key,
                    voting_key: credentials.voting_key,
                    address: credentials.address.clone(),
                    status: Observing,
                });
            }
            Reconfiguration::ChangeValidators { add, remove }
            | Reconfiguration::ChangeValidatorsLoweringF { add, remove, .. } => {
                for &id in add {
                    need(id.index() < self.epoch.seats.len(), UnknownValidator)?;
                    set_status(&mut next, id, &[Observing], Voting)?;
                }
                for &id in remove {
                    set_status(&mut next, id, &[Voting], Observing)?;
                }
                promoted = add;
            }
            &Reconfiguration::Expel { validator }
            | &Reconfiguration::ExpelLoweringF { validator, .. } => {
                set_status(&mut next, validator, &[Voting, Observing], Vacant)?;
            }
            &Reconfiguration::SetParameters { parameters } => {
                let largest_block = if self.epoch.protocol < 3 { 8 << 20 } else { 16 << 20 };
                let is_sound = parameters.horizon_ms == next.parameters.horizon_ms
                    && parameters.max_skew_ms <= (parameters.horizon_ms / 12).min(10_000)
                    && (1 << 19..=largest_block).contains(&parameters.max_block_work)
                    && (1 << 19..=1 << 30).contains(&parameters.max_lane_work);
                need(is_sound, UnsoundParameters)?;
                next.parameters = parameters;
            }
            &Reconfiguration::RaiseProtocol { protocol } => {
                need(protocol == self.epoch.protocol + 1, UnsupportedProtocol)?;
                next.protocol = protocol;
            }
            &Reconfiguration::SetClock { ahead_ms } => {
                need(ahead_ms <= 73_000 * Timestamp::DAY_MS, UnsoundParameters)?;
                next.clock_ahead_ms = ahead_ms;
            }
        }
        let protocol = next.protocol;
        let [f_before, f_after] =
            [&self.next(), &next].map(|record| voters(record).count().saturating_sub(1) / 3);
        let least_f = match *change {
            Reconfiguration::ChangeValidatorsLoweringF { least_f, .. }
            | Reconfiguration::ExpelLoweringF { least_f, .. } => f_before.min(least_f.into()),
            _ => f_before,
        };
        self.amend(next, now)?;
        need(promoted.iter().all(|id| self.tenants[id.index()].protocol >= protocol), TooSoon)?;
        need(self.epoch.protocol < 3 || f_after >= least_f, LowersF)?;
        Ok(new_id)
    }

    pub(crate) fn close_epoch(&mut self) -> bool {
        let Some((next, _)) = self.draft.take() else { return false };
        self.epoch = next;
        // An observer's word lasts for one epoch.
        for (seat, tenant) in self.epoch.seats.iter().zip(&mut self.tenants) {
            if seat.status == Observing {
                tenant.protocol = 0;
            }
        }
        true
    }

    fn next(&self) -> EpochRecord {
        let fresh = || EpochRecord { epoch: self.epoch.epoch + 1, ..self.epoch.clone() };
        self.draft().cloned().unwrap_or_else(fresh)
    }

    fn amend(&mut self, next: EpochRecord, now: Timestamp) -> Result<(), Outcome> {
        let protocol = self.epoch.protocol;
        self.tenants.resize(next.seats.len(), Tenant { protocol, ..Tenant::default() });
        let old = Vec::from_iter(voters(&self.epoch));
        let new = Vec::from_iter(voters(&next));
        for (these, those) in [(&old, &new), (&new, &old)] {
            let changed = these.iter().filter(|voter| !those.contains(voter)).count();
            let most = (these.len().saturating_sub(1) / 3).max(1);
            need(changed <= most && !new.is_empty(), TooManyChanges)?;
        }
        let all_declared =
            new.iter().all(|(id, _)| self.tenants[id.index()].protocol >= next.protocol);
        need(next.protocol == protocol || all_declared, UnsupportedProtocol)?;
        let mut due = self.draft.as_ref().map_or(now + 1_000, |&(_, due)| due);
        if next.clock_ahead_ms > self.epoch.clock_ahead_ms {
            due = due.min(now);
        }
        self.draft = Some((next, due));
        Ok(())
    }
}

fn numbered(record: &EpochRecord) -> impl Iterator<Item = (ValidatorId, &Seat)> {
    (0..).map(ValidatorId).zip(&record.seats)
}

fn voters(record: &EpochRecord) -> impl Iterator<Item = (ValidatorId, &Seat)> {
    numbered(record).filter(|(_, seat)| seat.status == Voting)
}

fn set_status(
    record: &mut EpochRecord,
    id: ValidatorId,
    from: &[SeatStatus],
    to: SeatStatus,
) -> Result<(), Outcome> {
    let seat = record.seats.get_mut(id.index()).filter(|seat| from.contains(&seat.status));
    seat.ok_or(UnknownValidator)?.status = to;
    Ok(())
}
