//! The governors' motions, and what their decisions do.

use tallyrun_protocol::{
    Decision, Motion, MotionId,
    Outcome::{self, *},
    PartyId, ProvenKey, PublicKey, Quotas, Reconfiguration, Timestamp, ValidatorId,
};

use crate::{
    Holder, Rulebook, need,
    registry::{Registry, newcomer},
};

const MOTIONS_OF_A_GOVERNOR: usize = 32;

/// A decision closes every open motion that shares one of these with it.
#[derive(PartialEq)]
enum Subject {
    Name(String),
    Key(PublicKey),
    Quotas(PartyId),
    Standing(PartyId),
    Seat(ValidatorId),
    Parameters,
    Protocol,
    Clock,
    CloseOut(PartyId, PartyId),
}

impl Rulebook {
    /// Without a `motion` it is a proposal.
    pub(crate) fn approve(
        &mut self,
        motion: Option<MotionId>,
        decision: &Decision,
        signers: &[PublicKey],
        created: &mut Vec<u64>,
    ) -> Result<Outcome, Outcome> {
        let governors = self.governors_among(signers)?;
        let now = self.time();
        let registry = &mut self.registry;
        let mut open = match motion {
            Some(id) => (registry.motions.remove(&id))
                .filter(|open| open.decision == *decision)
                .ok_or(UnknownMotion)?,
            None => Motion {
                id: MotionId(registry.next_motion),
                decision: decision.clone(),
                approvals: Vec::new(),
                expiry: now + 30 * Timestamp::DAY_MS,
            },
        };
        for key in governors {
            open.approvals.extend((!open.approvals.contains(&key)).then_some(key));
        }
        // What could not be carried out now is not left open either.
        let mut decided = registry.clone();
        let new_id = decided.carry_out(decision, self.default_quotas, now)?;
        if open.approvals.len() >= registry.governors.threshold.into() {
            *registry = decided;
            created.extend(new_id);
            return Ok(Settled);
        }
        for key in &open.approvals {
            let others = registry.motions.values().filter(|other| other.approvals.contains(key));
            need(others.count() < MOTIONS_OF_A_GOVERNOR, MotionsQuota)?;
        }
        if motion.is_none() {
            created.push(open.id.0);
            registry.next_motion += 1;
        }
        registry.motions.insert(open.id, open);
        Ok(Pending)
    }

    pub(crate) fn withdraw(&mut self, id: MotionId, signers: &[PublicKey]) -> Result<(), Outcome> {
        let governors = self.governors_among(signers)?;
        let motions = &mut self.registry.motions;
        motions.get_mut(&id).ok_or(UnknownMotion)?.approvals.retain(|key| !governors.contains(key));
        motions.retain(|_, motion| !motion.approvals.is_empty());
        Ok(())
    }

    fn governors_among(&self, signers: &[PublicKey]) -> Result<Vec<PublicKey>, Outcome> {
        let mut keys = signers.to_vec();
        keys.retain(|key| self.governors().keys.contains(key));
        need(!keys.is_empty(), Unauthorized).map(|()| keys)
    }
}

impl Registry {
    /// Returns the id of the party or the seat that it has made, if any.
    fn carry_out(
        &mut self,
        decision: &Decision,
        default_quotas: Quotas,
        now: Timestamp,
    ) -> Result<Option<u64>, Outcome> {
        let mut new_id = None;
        match *decision {
            Decision::AdmitParty { name, role, key } => {
                self.unused(key.key)?;
                need(self.parties.iter().all(|party| party.name != name), NameInUse)?;
                let has_more_than_digits =
                    name.as_str().contains(|letter: char| !letter.is_ascii_digit());
                need(has_more_than_digits || self.seats.epoch().protocol < 3, NumericName)?;
                new_id = Some(self.parties.len() as u64);
                self.parties.push(newcomer(name, role, key.key, default_quotas));
            }
            Decision::SetQuotas { party, quotas } => {
                let party = self.parties.get_mut(party.0 as usize).ok_or(UnknownParty)?;
                party.quotas = quotas;
                party.used.work_per_day = party.used.work_per_day.min(quotas.work_per_day);
            }
            Decision::Suspend { party } | Decision::Reinstate { party } => {
                let party = self.parties.get_mut(party.0 as usize).ok_or(UnknownParty)?;
                party.suspended = matches!(decision, Decision::Suspend { .. });
            }
            Decision::Reconfigure { ref change } => {
                let mut are_free = true;
                if let Reconfiguration::AdmitObserver { credentials, .. } = change {
                    are_free = self.are_free(None, credentials);
                }
                new_id = self.seats.reconfigure(change, are_free, now)?;
            }
            Decision::CloseOut { defaulter, survivor } => self.close_out(defaulter, survivor)?,
            Decision::ChangeGovernors { ref add, ref remove, threshold } => {
                self.change_governors(add, remove, threshold)?;
            }
        }
        let decided = subjects(decision);
        self.motions.retain(|_, open| {
            subjects(&open.decision).iter().all(|subject| !decided.contains(subject))
        });
        Ok(new_id)
    }

    fn change_governors(
        &mut self,
        add: &[ProvenKey],
        remove: &[PublicKey],
        threshold: u16,
    ) -> Result<(), Outcome> {
        add.iter().try_for_each(|new| self.unused(new.key))?;
        let keys = &mut self.governors.keys;
        for key in remove {
            need(keys.contains(key), UnsoundGovernors)?;
            keys.retain(|other| other != key);
            self.small_meters.remove(&Holder::Governor(*key));
        }
        for new in add {
            need(!keys.contains(&new.key), UnsoundGovernors)?;
            keys.push(new.key);
        }
        need((1..=keys.len()).contains(&threshold.into()), UnsoundGovernors)?;
        self.governors.threshold = threshold;
        self.motions.clear();
        Ok(())
    }
}

fn subjects(decision: &Decision) -> Vec<Subject> {
    use Reconfiguration::*;
    match decision {
        Decision::AdmitParty { name, key, .. } => {
            vec![Subject::Name(name.to_string()), Subject::Key(key.key)]
        }
        Decision::SetQuotas { party, .. } => vec![Subject::Quotas(*party)],
        Decision::Suspend { party } | Decision::Reinstate { party } => {
            vec![Subject::Standing(*party)]
        }
        &Decision::CloseOut { defaulter, survivor } => {
            vec![Subject::CloseOut(defaulter, survivor), Subject::CloseOut(survivor, defaulter)]
        }
        Decision::ChangeGovernors { .. } => Vec::new(),
        Decision::Reconfigure { change } => match change {
            AdmitObserver { name, credentials } => {
                vec![Subject::Name(name.clone()), Subject::Key(credentials.identity.key)]
            }
            ChangeValidators { add, remove } | ChangeValidatorsLoweringF { add, remove, .. } => {
                add.iter().chain(remove).copied().map(Subject::Seat).collect()
            }
            Expel { validator } | ExpelLoweringF { validator, .. } => {
                vec![Subject::Seat(*validator)]
            }
            SetParameters { .. } => vec![Subject::Parameters],
            RaiseProtocol { .. } => vec![Subject::Protocol],
            SetClock { .. } => vec![Subject::Clock],
        },
    }
}
