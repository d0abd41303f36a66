//! What a block says of the leaders after it, and its bytes.

use std::fmt;

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
};

use super::{Petitions, Roster};
use crate::{Signers, ValidatorId};

/// All that decides who leads after a block.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Schedule {
    /// The leaders of the next views, which are already fixed.
    pub next: [ValidatorId; 2],
    /// The last validator that got its turn by the rotation, which goes on from there.
    pub cursor: ValidatorId,
    /// Zero, except in blocks of release 0.3.0. Nothing reads it, but a block's id covers it.
    pub passed_over: u16,
    /// The last proven validator that was put between two that are not. These have a rotation of their own.
    pub spacer: ValidatorId,
    /// Those whose last turn gave the chain a block, their own or a deputy's.
    pub proven: Signers,
    /// Up to f that have missed a turn or been convicted, the latest last.
    pub benched: Vec<ValidatorId>,
    /// A byte for each seat, and none from protocol 3 on. Like `passed_over`, they are zero and only hashed.
    pub absences: Vec<u8>,
    /// From protocol 3 on, in a network that is large enough.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub roster: Option<Box<Roster>>,
}

impl Schedule {
    pub fn petitions(&self) -> Option<&Petitions> {
        self.roster.as_ref().map(|roster| &roster.petitions)
    }
}

/// In the canonical bytes this bit of `passed_over` says that a roster follows. So a schedule without one has the
/// bytes that it always had.
const HAS_ROSTER: u16 = 1 << 15;

impl Serialize for Schedule {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() || self.roster.is_none() {
            return Self::serialize(self, to);
        }
        Self::serialize(&Self { passed_over: self.passed_over | HAS_ROSTER, ..self.clone() }, to)
    }
}

impl<'de> Deserialize<'de> for Schedule {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        struct Parts;

        impl<'de> Visitor<'de> for Parts {
            type Value = Schedule;

            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("a schedule")
            }

            fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Schedule, A::Error> {
                let malformed = || Error::custom("this is no schedule");
                let (next, cursor, flagged, spacer, proven, benched, absences) =
                    parts.next_element::<(_, _, u16, _, _, _, _)>()?.ok_or_else(malformed)?;
                let roster = match flagged & HAS_ROSTER {
                    0 => None,
                    _ => Some(parts.next_element::<Option<_>>()?.flatten().ok_or_else(malformed)?),
                };
                let passed_over = flagged & !HAS_ROSTER;
                Ok(Schedule {
                    next,
                    cursor,
                    passed_over,
                    spacer,
                    proven,
                    benched,
                    absences,
                    roster,
                })
            }
        }

        if !from.is_human_readable() {
            return from.deserialize_tuple(2, Parts);
        }
        let schedule = Self::deserialize(from)?;
        let is_sound = schedule.passed_over & HAS_ROSTER == 0;
        is_sound.then_some(schedule).ok_or_else(|| Error::custom("this is no schedule"))
    }
}
