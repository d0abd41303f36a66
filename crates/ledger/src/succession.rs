//! The present epoch, and the draft of the next.
//!
//! The first change opens a draft, and later ones amend it. Soon afterwards the checkpoints begin to
//! say that the epoch is ending, ordering closes it, and the draft as it then stands takes effect.

use serde::{Deserialize, Serialize};
use tallyrun_protocol::{
    Credentials, Digest, EpochRecord, Genesis, Hashed, Outcome, PublicKey, Reconfiguration, Seat,
    SeatStatus, Timestamp, ValidatorId,
};

use crate::Registry;
use crate::bytes::{self, Meter};
use crate::changes::{Changes, Done, next_id};
use crate::limits::{NOTICE_MS, REPLACEMENT_PERIOD_MS};
use crate::payment::require;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Succession {
    current: Hashed<EpochRecord>,
    /// With the block time from which the present epoch is ending.
    draft: Option<(Hashed<EpochRecord>, Timestamp)>,
    /// One for each seat, those of the draft included.
    pub occupants: Vec<Occupant>,
}

/// What can change about a seat within an epoch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Occupant {
    pub bytes: Meter,
    /// The newest protocol version that it has declared its software to support.
    protocol: u32,
    may_replace_from: Timestamp,
}

impl Succession {
    pub fn new(genesis: &Genesis) -> Self {
        let current = Hashed::new(EpochRecord::first(genesis));
        let occupants = vec![Occupant::new(current.protocol); current.seats.len()];
        Self { current, draft: None, occupants }
    }

    pub fn digest(&self) -> Digest {
        let Self { current, draft, occupants } = self;
        let draft = draft.as_ref().map(|(record, due)| (record.id(), due));
        Digest::of("succession", &(current.id(), draft, occupants))
    }

    /// Whose identity key this is, now or in the draft.
    pub fn holder(&self, key: &PublicKey) -> Option<ValidatorId> {
        let mut seats = self.records().flat_map(EpochRecord::occupied);
        seats.find(|(_, seat)| seat.identity_key == *key).map(|(id, _)| id)
    }

    fn records(&self) -> impl Iterator<Item = &EpochRecord> {
        [&*self.current].into_iter().chain(self.draft.as_ref().map(|(record, _)| &**record))
    }

    fn next(&self) -> EpochRecord {
        match &self.draft {
            Some((draft, _)) => EpochRecord::clone(draft),
            None => EpochRecord { epoch: self.current.epoch + 1, ..(*self.current).clone() },
        }
    }

    /// Makes `next` the draft, if the network could go on to it.
    fn amend(mut self, next: EpochRecord, now: Timestamp) -> Result<Self, Outcome> {
        let size = next.validators().count();
        require(size > 0 && self.current.may_precede(&next), Outcome::TooManyChanges)?;
        self.occupants.resize(next.seats.len(), Occupant::new(self.current.protocol));
        let supports = |id: ValidatorId| self.occupants[id.index()].protocol >= next.protocol;
        let has_quorum = next.protocol == self.current.protocol
            || next.validators().filter(|&(id, _)| supports(id)).count()
                >= size - next.max_faulty();
        require(has_quorum, Outcome::UnsupportedProtocol)?;
        let due = self.draft.map_or(now + NOTICE_MS, |(_, due)| due);
        Ok(Self { draft: Some((Hashed::new(next), due)), ..self })
    }

    /// Only the key of the present epoch speaks for a seat.
    fn consent(&self, validator: ValidatorId, signers: &[PublicKey]) -> Result<(), Outcome> {
        let seat = self.current.occupied().find(|&(id, _)| id == validator);
        let (_, seat) = seat.ok_or(Outcome::UnknownValidator)?;
        require(signers.contains(&seat.identity_key), Outcome::Unauthorized)
    }
}

impl Occupant {
    fn new(protocol: u32) -> Self {
        Self { bytes: Meter::default(), protocol, may_replace_from: Timestamp(0) }
    }
}

impl Registry {
    /// The epoch to which the next block belongs.
    pub fn epoch(&self) -> &Hashed<EpochRecord> {
        &self.succession.current
    }

    /// The next epoch, as far as changes have been decided.
    pub fn draft_epoch(&self) -> Option<&EpochRecord> {
        self.succession.draft.as_ref().map(|(record, _)| &**record)
    }

    /// For each seat, the newest protocol version that it has declared its support for.
    pub fn declared_protocols(&self) -> impl Iterator<Item = u32> {
        self.succession.occupants.iter().map(|occupant| occupant.protocol)
    }

    /// Once this holds, it does until the epoch is closed: block time only rises, and a draft stays.
    pub fn is_epoch_ending(&self, now: Timestamp) -> bool {
        self.succession.draft.as_ref().is_some_and(|&(_, due)| due <= now)
    }

    /// Puts the draft into effect, after the epoch's last block, and returns its id.
    pub fn close_epoch(&mut self) -> Digest {
        let next = Hashed::new(self.succession.next());
        self.overdraft = bytes::overdraft(&next);
        (self.succession.current, self.succession.draft) = (next, None);
        self.succession.current.id()
    }
}

/// What the governors' decision would come to. It changes nothing.
pub(crate) fn reconfigured(
    registry: &Registry,
    change: &Reconfiguration,
    now: Timestamp,
) -> Result<(Succession, Done), Outcome> {
    use SeatStatus::*;
    let (current, mut next) = (registry.epoch(), registry.succession.next());
    let mut done = Done::SETTLED;
    match *change {
        Reconfiguration::AdmitObserver { ref name, ref credentials } => {
            done = Done::created(next_id(next.seats.len() as u64, Genesis::MAX_VALIDATORS as u64)?);
            require(next.occupied().all(|(_, seat)| seat.name != *name), Outcome::NameInUse)?;
            check_keys(registry, None, credentials)?;
            next.seats.push(Seat {
                name: name.clone(),
                identity_key: credentials.identity.key,
                voting_key: credentials.voting_key,
                address: credentials.address.clone(),
                status: Observing,
            });
        }
        Reconfiguration::ChangeValidators { ref add, ref remove } => {
            for &id in add {
                // One that has had no epoch as an observer has had no chance to catch up.
                require(id.index() < current.seats.len(), Outcome::UnknownValidator)?;
                seat(&mut next, id, &[Observing])?.status = Voting;
            }
            for &id in remove {
                seat(&mut next, id, &[Voting])?.status = Observing;
            }
        }
        Reconfiguration::Expel { validator } => {
            seat(&mut next, validator, &[Voting, Observing])?.status = Vacant;
        }
        Reconfiguration::SetParameters { parameters } => {
            let keeps_horizon = parameters.horizon_ms == current.parameters.horizon_ms;
            require(parameters.is_sound() && keeps_horizon, Outcome::UnsoundParameters)?;
            next.parameters = parameters;
        }
        Reconfiguration::RaiseProtocol { protocol } => {
            let is_next = current.protocol.checked_add(1) == Some(protocol);
            require(is_next, Outcome::UnsupportedProtocol)?;
            next.protocol = protocol;
        }
    }
    Ok((registry.succession.clone().amend(next, now)?, done))
}

pub(crate) fn replace_credentials(
    registry: &mut Registry,
    changes: &mut Changes,
    (validator, credentials): (ValidatorId, &Credentials),
    signers: &[PublicKey],
    now: Timestamp,
) -> Result<(), Outcome> {
    let (mut succession, mut next) = (registry.succession.clone(), registry.succession.next());
    succession.consent(validator, signers)?;
    let seat = seat(&mut next, validator, &[SeatStatus::Voting, SeatStatus::Observing])?;
    let occupant = &mut succession.occupants[validator.index()];
    require(now >= occupant.may_replace_from, Outcome::TooSoon)?;
    occupant.may_replace_from = now + REPLACEMENT_PERIOD_MS;
    check_keys(registry, Some(validator), credentials)?;
    (seat.identity_key, seat.voting_key) = (credentials.identity.key, credentials.voting_key);
    seat.address = credentials.address.clone().or(seat.address.take());
    changes.set_succession(registry, succession.amend(next, now)?);
    Ok(())
}

pub(crate) fn declare_protocol(
    registry: &mut Registry,
    changes: &mut Changes,
    (validator, protocol): (ValidatorId, u32),
    signers: &[PublicKey],
) -> Result<(), Outcome> {
    let mut succession = registry.succession.clone();
    succession.consent(validator, signers)?;
    succession.occupants[validator.index()].protocol = protocol;
    changes.set_succession(registry, succession);
    Ok(())
}

fn seat<'a>(
    record: &'a mut EpochRecord,
    id: ValidatorId,
    allowed: &[SeatStatus],
) -> Result<&'a mut Seat, Outcome> {
    let seat = record.seats.get_mut(id.index());
    seat.filter(|seat| allowed.contains(&seat.status)).ok_or(Outcome::UnknownValidator)
}

/// The keys must be nobody's but `owner`'s. Those of a vacant seat stay taken, as they may be stolen.
///
/// This is the one signature that execution checks. It takes a pairing, which no stranger can be
/// allowed to cause; here only governors and validators can, within their small quotas of bytes.
fn check_keys(
    registry: &Registry,
    owner: Option<ValidatorId>,
    Credentials { identity, voting_key, possession, .. }: &Credentials,
) -> Result<(), Outcome> {
    let seats = registry.succession.records().flat_map(|it| (0..).map(ValidatorId).zip(&it.seats));
    let is_taken = seats
        .filter(|&(id, _)| Some(id) != owner)
        .any(|(_, seat)| seat.identity_key == identity.key || seat.voting_key == *voting_key);
    let holder = registry.holder(&identity.key);
    let is_free = holder.is_none() || holder == owner.map(crate::Holder::Validator);
    require(is_free && !is_taken, Outcome::KeyInUse)?;
    require(voting_key.is_possessed(possession), Outcome::BadPossession)
}
