//! What the governors can decide, and how they agree on it.
//!
//! One governor proposes a decision, which opens a *motion*. The others approve it on the ledger,
//! each in its own time, and the approval that reaches the threshold carries the decision out.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{
    Malformed, MotionId, PartyId, PartyName, ProvenKey, PublicKey, Quotas, Reconfiguration, Role,
    Timestamp, ValidatorId,
};

/// A new power of the governors is a new variant here.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Decision {
    /// Creates a party, with the quotas of the genesis.
    AdmitParty {
        name: PartyName,
        role: Role,
        key: ProvenKey,
    },
    SetQuotas {
        party: PartyId,
        quotas: Quotas,
    },
    /// The party's key, and the mandates that it has given, authorise nothing until it is reinstated.
    Suspend {
        party: PartyId,
    },
    Reinstate {
        party: PartyId,
    },
    /// Changes the validators, the parameters or the protocol version, from the next epoch on.
    Reconfigure {
        change: Reconfiguration,
    },
    /// Takes effect at once. `threshold` is how many of the governors that there are then it takes.
    ChangeGovernors {
        add: Vec<ProvenKey>,
        remove: Vec<PublicKey>,
        threshold: u16,
    },
    /// Nothing between the two members settles any more. The survivor alone ends their obligations, and takes
    /// their pledges. A second decision can name the other as the survivor.
    CloseOut {
        defaulter: PartyId,
        survivor: PartyId,
    },
}

/// Something that a decision is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject<'a> {
    Suspension(PartyId),
    Quotas(PartyId),
    Seat(ValidatorId),
    /// Of a newcomer.
    Name(&'a str),
    Key(PublicKey),
    Parameters,
    Protocol,
    Clock,
    Governors,
    /// Of two members, the lower id first.
    CloseOut(PartyId, PartyId),
}

impl Decision {
    pub(crate) fn check(&self) -> Result<(), Malformed> {
        match self {
            Self::Reconfigure { change } => change.check(),
            Self::CloseOut { defaulter, survivor } if defaulter == survivor => {
                Err(Malformed::OwnLine)
            }
            _ => Ok(()),
        }
    }

    /// A governor approves a decision in view of how its subjects stand. Once another decision has
    /// settled one of them, that approval must count no more, or the governor who holds the last
    /// approval could repeat or reverse the others' decision alone, weeks later.
    pub fn subjects(&self) -> Vec<Subject<'_>> {
        use Reconfiguration::*;
        match self {
            Self::AdmitParty { name, key, .. } => {
                vec![Subject::Name(name.as_str()), Subject::Key(key.key)]
            }
            Self::SetQuotas { party, .. } => vec![Subject::Quotas(*party)],
            Self::Suspend { party } | Self::Reinstate { party } => {
                vec![Subject::Suspension(*party)]
            }
            Self::ChangeGovernors { .. } => vec![Subject::Governors],
            &Self::CloseOut { defaulter, survivor } => {
                vec![Subject::CloseOut(defaulter.min(survivor), defaulter.max(survivor))]
            }
            Self::Reconfigure { change } => match change {
                AdmitObserver { name, credentials } => {
                    vec![Subject::Name(name), Subject::Key(credentials.identity.key)]
                }
                ChangeValidators { add, remove }
                | ChangeValidatorsLoweringF { add, remove, .. } => {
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
}

/// A decision that some governors have approved, but too few.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Motion {
    pub id: MotionId,
    pub decision: Decision,
    /// The keys of the governors that approve, in the order in which they did.
    pub approvals: Vec<PublicKey>,
    /// The last block time at which it can be approved.
    pub expiry: Timestamp,
}
