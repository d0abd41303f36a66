//! What the governors can decide, and how they agree on it.
//!
//! One governor proposes a decision, which opens a *motion*. The others approve it on the ledger,
//! each in its own time, and the approval that reaches the threshold carries the decision out.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{MotionId, PartyId, ProvenKey, PublicKey, Quotas, Reconfiguration, Role, Timestamp};

/// Motions know nothing of what they decide, so a new power of the governors is a new variant here.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Decision {
    /// Creates a party, with the quotas of the genesis.
    AdmitParty {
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
