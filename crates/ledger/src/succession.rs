//! The present epoch, and the draft of the next.
//!
//! The first change opens a draft, and later ones amend it. Soon afterwards the checkpoints begin to
//! say that the epoch is ending, ordering closes it, and the draft as it then stands takes effect.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tallyrun_protocol::{
    Digest, EpochRecord, Genesis, Hashed, Identify, Outcome, PublicKey, SeatStatus, Timestamp,
    ValidatorId,
};

use crate::Registry;
use crate::limits::{NOTICE_MS, REPLACEMENT_GAP_MS, REPLACEMENT_PERIOD_MS, REPLACEMENTS_IN_HAND};
use crate::meter::{self, Meter};
use crate::movement::require;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Succession {
    current: Hashed<EpochRecord>,
    /// With the block time from which the present epoch is ending.
    draft: Option<(Hashed<EpochRecord>, Timestamp)>,
    /// One for each seat, those of the draft included.
    pub occupants: Vec<Occupant>,
    retired: Hashed<RetiredKeys>,
}

/// The hashes of the keys that seats have replaced. The limit on replacements keeps them few.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct RetiredKeys(BTreeSet<Digest>);

impl Identify for RetiredKeys {
    fn identify(&self) -> Digest {
        Digest::of("retired-keys", self)
    }
}

/// What can change about a seat within an epoch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Occupant {
    pub meter: Meter,
    /// The newest protocol version that it has declared its software to support. An observer's is 0 until
    /// it declares one in the present epoch, which its node does only while it has caught up.
    pub protocol: u32,
    may_replace_from: Timestamp,
    /// When it will have all of its replacements in hand again.
    replenished_at: Timestamp,
}

impl Succession {
    pub(crate) fn new(genesis: &Genesis) -> Self {
        let current = Hashed::new(EpochRecord::first(genesis));
        let occupants = vec![Occupant::new(current.protocol); current.seats.len()];
        Self { current, draft: None, occupants, retired: Hashed::new(RetiredKeys::default()) }
    }

    pub(crate) fn digest(&self) -> Digest {
        let Self { current, draft, occupants, retired } = self;
        let draft = draft.as_ref().map(|(record, due)| (record.id(), due));
        Digest::of("succession", &(current.id(), draft, occupants, retired.id()))
    }

    pub(crate) fn is_retired(&self, key: &impl Serialize) -> bool {
        (*self.retired).0.contains(&Digest::of("retired-key", key))
    }

    /// Bars a seat's key for good if it is being replaced, since that may be because it was stolen.
    pub(crate) fn retire<K: Serialize + PartialEq>(&mut self, old: &K, new: &K) {
        if old != new {
            let mut retired = RetiredKeys::clone(&self.retired);
            retired.0.insert(Digest::of("retired-key", old));
            self.retired = Hashed::new(retired);
        }
    }

    /// Whose identity key this is, now or in the draft.
    pub(crate) fn holder(&self, key: &PublicKey) -> Option<ValidatorId> {
        let mut seats = self.records().flat_map(EpochRecord::occupied);
        seats.find(|(_, seat)| seat.identity_key == *key).map(|(id, _)| id)
    }

    pub(crate) fn records(&self) -> impl Iterator<Item = &EpochRecord> {
        [&*self.current].into_iter().chain(self.draft.as_ref().map(|(record, _)| &**record))
    }

    pub(crate) fn next(&self) -> EpochRecord {
        match &self.draft {
            Some((draft, _)) => EpochRecord::clone(draft),
            None => EpochRecord { epoch: self.current.epoch + 1, ..(*self.current).clone() },
        }
    }

    /// Makes `next` the draft, if the network could go on to it.
    pub(crate) fn amend(mut self, next: EpochRecord, now: Timestamp) -> Result<Self, Outcome> {
        let size = next.validators().count();
        require(size > 0 && self.current.may_precede(&next), Outcome::TooManyChanges)?;
        self.occupants.resize(next.seats.len(), Occupant::new(self.current.protocol));
        let supports = |id: ValidatorId| self.occupants[id.index()].protocol >= next.protocol;
        // One that lacks the version would halt, on top of the f that may have lied about it.
        let all_go_on =
            next.protocol == self.current.protocol || next.validators().all(|(id, _)| supports(id));
        require(all_go_on, Outcome::UnsupportedProtocol)?;
        let due = self.draft.map_or(now + NOTICE_MS, |(_, due)| due);
        // While block time is ahead of the clocks it all but stands still, and the notice would take minutes.
        let is_urgent = next.clock_ahead_ms > self.current.clock_ahead_ms;
        let due = if is_urgent { due.min(now) } else { due };
        Ok(Self { draft: Some((Hashed::new(next), due)), ..self })
    }

    /// Only the key of the present epoch speaks for a seat.
    pub(crate) fn consent(
        &self,
        validator: ValidatorId,
        signers: &[PublicKey],
    ) -> Result<(), Outcome> {
        let seat = self.current.occupied().find(|&(id, _)| id == validator);
        let (_, seat) = seat.ok_or(Outcome::UnknownValidator)?;
        require(signers.contains(&seat.identity_key), Outcome::Unauthorized)
    }
}

impl Occupant {
    fn new(protocol: u32) -> Self {
        let (may_replace_from, replenished_at) = (Timestamp(0), Timestamp(0));
        Self { meter: Meter::default(), protocol, may_replace_from, replenished_at }
    }

    /// Takes one of the replacements of its credentials that it has in hand.
    pub(crate) fn use_replacement(&mut self, now: Timestamp) -> Result<(), Outcome> {
        let used = self.replenished_at.since(now).div_ceil(REPLACEMENT_PERIOD_MS);
        require(now >= self.may_replace_from && used < REPLACEMENTS_IN_HAND, Outcome::TooSoon)?;
        self.may_replace_from = now + REPLACEMENT_GAP_MS;
        self.replenished_at = self.replenished_at.max(now) + REPLACEMENT_PERIOD_MS;
        Ok(())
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
        self.overdraft = meter::overdraft(&next);
        for (seat, occupant) in next.seats.iter().zip(&mut self.succession.occupants) {
            if seat.status == SeatStatus::Observing {
                occupant.protocol = 0;
            }
        }
        (self.succession.current, self.succession.draft) = (next, None);
        self.succession.current.id()
    }
}
