//! An epoch: a run of blocks with one set of validators, parameters and protocol version.

use std::fmt;

use schemars::JsonSchema;
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
};

use crate::{
    Digest, Epoch, Genesis, Identify, Parameters, PublicKey, StateCertificate, Timestamp,
    ValidatorId, bls, json::Count,
};

/// The oldest version of the protocol, which is that of a genesis that names none.
pub const FIRST_PROTOCOL: u32 = 1;
/// The highest version that a release has. A new network begins with it.
pub const RELEASED_PROTOCOL: u32 = 3;
/// The highest version that this software can take part in. A build for rehearsals makes one up.
pub const NEWEST_PROTOCOL: u32 =
    if cfg!(feature = "next-protocol") { RELEASED_PROTOCOL + 1 } else { RELEASED_PROTOCOL };

/// All that is fixed for the length of one epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields, remote = "Self")]
#[schemars(rename = "EpochRecord")]
pub struct EpochRecord {
    pub epoch: Epoch,
    pub protocol: u32,
    pub parameters: Parameters,
    /// A validator's id is its place here. Seats are only ever added, so an id keeps its meaning.
    pub seats: Vec<Seat>,
    /// How far block time is meant to be ahead of true time. It is zero, and left out, unless the governors
    /// have had to get out of a jump of all clocks.
    #[serde(default, skip_serializing_if = "is_zero", with = "Count")]
    pub clock_ahead_ms: u64,
}

fn is_zero(ms: &u64) -> bool {
    *ms == 0
}

/// In the canonical bytes this bit of `protocol` says that a `clock_ahead_ms` follows the seats. So a record
/// without one has the bytes and the id that it always had.
const IS_AHEAD: u32 = 1 << 31;

impl Serialize for EpochRecord {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self { epoch, protocol, parameters, seats, clock_ahead_ms } = self;
        match clock_ahead_ms {
            _ if to.is_human_readable() => Self::serialize(self, to),
            0 => (epoch, protocol, parameters, seats).serialize(to),
            _ => (epoch, protocol | IS_AHEAD, parameters, seats, clock_ahead_ms).serialize(to),
        }
    }
}

impl<'de> Deserialize<'de> for EpochRecord {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        struct Parts;

        impl<'de> Visitor<'de> for Parts {
            type Value = EpochRecord;

            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("an epoch's record")
            }

            fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<EpochRecord, A::Error> {
                let malformed = || Error::custom("this is no epoch's record");
                let (epoch, flagged, parameters, seats): (_, u32, _, _) =
                    parts.next_element()?.ok_or_else(malformed)?;
                let clock_ahead_ms = match flagged & IS_AHEAD {
                    0 => 0,
                    _ => parts.next_element()?.filter(|&ms| ms > 0).ok_or_else(malformed)?,
                };
                let protocol = flagged & !IS_AHEAD;
                Ok(EpochRecord { epoch, protocol, parameters, seats, clock_ahead_ms })
            }
        }

        if !from.is_human_readable() {
            return from.deserialize_tuple(2, Parts);
        }
        let record = Self::deserialize(from)?;
        let is_sound = record.protocol & IS_AHEAD == 0;
        is_sound.then_some(record).ok_or_else(|| Error::custom("there is no such protocol version"))
    }
}

/// The place of one validator or observer, present or past.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Seat {
    pub name: String,
    pub identity_key: PublicKey,
    pub voting_key: bls::PublicKey,
    /// The `host:port` of its links. The genesis names none, and leaves that to each one's config.
    pub address: Option<String>,
    pub status: SeatStatus,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum SeatStatus {
    /// A validator: it votes, and has a lane.
    Voting,
    /// It is sent the chain, verifies it and serves it, but its signature counts for nothing.
    Observing,
    /// Its holder was expelled, and has no links any more.
    Vacant,
}

/// The proof that an epoch has ended, and of what the next one is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct EpochChange {
    /// For the last checkpoint of the epoch that ends, by that epoch's validators.
    pub certificate: StateCertificate,
    /// That checkpoint names this record by its id.
    pub next: EpochRecord,
}

impl Identify for EpochRecord {
    fn identify(&self) -> Digest {
        Digest::of("epoch", self)
    }
}

impl EpochRecord {
    pub fn first(genesis: &Genesis) -> Self {
        let seats = genesis.validators.iter().map(|validator| Seat {
            name: validator.name.clone(),
            identity_key: validator.identity_key,
            voting_key: validator.voting_key,
            address: None,
            status: SeatStatus::Voting,
        });
        let Genesis { epoch, protocol, parameters, .. } = *genesis;
        Self { epoch, protocol, parameters, seats: seats.collect(), clock_ahead_ms: 0 }
    }

    /// The time that this epoch's blocks are meant to bear while a true clock shows `wall`.
    pub fn time_at(&self, wall: Timestamp) -> Timestamp {
        Timestamp(wall.0.saturating_add(self.clock_ahead_ms))
    }

    /// The seats that are not vacant.
    pub fn occupied(&self) -> impl Iterator<Item = (ValidatorId, &Seat)> + Clone {
        (0..).map(ValidatorId).zip(&self.seats).filter(|(_, it)| it.status != SeatStatus::Vacant)
    }

    /// The seats whose identity key is not the one that they had in an earlier epoch.
    pub fn rekeyed_since(&self, earlier: &Self) -> impl Iterator<Item = ValidatorId> {
        let seats = (0..).map(ValidatorId).zip(self.seats.iter().zip(&earlier.seats));
        seats.filter(|(_, (new, old))| new.identity_key != old.identity_key).map(|(id, _)| id)
    }

    pub fn validators(&self) -> impl Iterator<Item = (ValidatorId, &Seat)> + Clone {
        self.occupied().filter(|(_, seat)| seat.status == SeatStatus::Voting)
    }

    /// How many validators may crash or lie: f.
    pub fn max_faulty(&self) -> usize {
        self.validators().count().saturating_sub(1) / 3
    }

    /// Whether going on to `next` replaces little enough, which is at most f of either epoch's
    /// validators, or one. Then an honest validator that holds the whole chain stays as it is, and the
    /// network survives even if none of the newcomers turns up.
    pub fn may_precede(&self, next: &Self) -> bool {
        let mostly_stays = |these: &Self, those: &Self| {
            let validators = these.validators();
            let replaced =
                validators.filter(|&(id, seat)| those.seats.get(id.index()) != Some(seat));
            replaced.count() <= these.max_faulty().max(1)
        };
        mostly_stays(self, next) && mostly_stays(next, self)
    }
}
