//! The governors' decisions on the command line.
//!
//! Each governor writes the decision out itself. The first leaves out `--motion` and is told the
//! motion's number, and the others give that number. The ledger counts an approval only if the
//! decisions are the same, so nobody signs on a validator's word.

use clap::{Subcommand, builder::TypedValueParser};
use tallyrun_protocol::{Decision, MotionId, PartyId, ProvenKey, Quotas, Role, Transaction};

#[derive(Subcommand)]
pub enum Action {
    /// Admit a party. The approval that reaches the threshold prints its id
    AdmitParty {
        /// What the party may do
        #[arg(value_parser = role())]
        role: Role,
        /// As the party printed it with `tallyrun keys prove FILE --admission ROLE`
        proven_key: ProvenKey,
        #[command(flatten)]
        motion: MotionArg,
    },
    /// Replace all of a party's quotas. `tallyrun parties` shows the present ones
    SetQuotas {
        /// The party's id
        party: PartyId,
        /// How many accounts it may have
        #[arg(long, value_name = "N")]
        accounts: u64,
        /// How many holdings of a security in an account it may open
        #[arg(long, value_name = "N")]
        holdings: u64,
        /// How many assets it may create
        #[arg(long, value_name = "N")]
        assets: u64,
        /// How many instructions it may have pending or remembered
        #[arg(long, value_name = "N")]
        instructions: u64,
        /// How many bytes of envelopes it may send in a day
        #[arg(long, value_name = "N")]
        bytes_per_day: u64,
        #[command(flatten)]
        motion: MotionArg,
    },
    /// Stop a party's key and its mandates from authorising anything
    Suspend {
        /// The party's id
        party: PartyId,
        #[command(flatten)]
        motion: MotionArg,
    },
    /// Lift a party's suspension
    Reinstate {
        /// The party's id
        party: PartyId,
        #[command(flatten)]
        motion: MotionArg,
    },
    /// Take back your approval of a motion that is still open
    Withdraw {
        /// The motion's id
        motion: MotionId,
    },
}

#[derive(Clone, Copy, clap::Args)]
pub struct MotionArg {
    /// Approve this open motion, instead of proposing a new one
    #[arg(long, value_name = "ID")]
    motion: Option<MotionId>,
}

pub fn role() -> impl TypedValueParser<Value = Role> {
    clap::builder::PossibleValuesParser::new(["member", "venue", "issuer"])
        .try_map(|name| serde_json::from_value::<Role>(name.into()))
}

impl Action {
    pub fn transaction(&self) -> Transaction {
        let (decision, MotionArg { motion }) = match *self {
            Self::AdmitParty { role, proven_key: key, motion } => {
                (Decision::AdmitParty { role, key }, motion)
            }
            Self::SetQuotas {
                party,
                accounts,
                holdings,
                assets,
                instructions,
                bytes_per_day,
                motion,
            } => {
                let quotas = Quotas { accounts, holdings, assets, instructions, bytes_per_day };
                (Decision::SetQuotas { party, quotas }, motion)
            }
            Self::Suspend { party, motion } => (Decision::Suspend { party }, motion),
            Self::Reinstate { party, motion } => (Decision::Reinstate { party }, motion),
            Self::Withdraw { motion } => return Transaction::Withdraw { motion },
        };
        let decision = Box::new(decision);
        match motion {
            Some(motion) => Transaction::Approve { motion, decision },
            None => Transaction::Propose { decision },
        }
    }
}

pub fn describe(decision: &Decision) -> String {
    match *decision {
        Decision::AdmitParty { role, key } => {
            format!("admit {} as {role:?}", key.key).to_lowercase()
        }
        Decision::SetQuotas { party, quotas } => format!("give party {party} quotas of {quotas}"),
        Decision::Suspend { party } => format!("suspend party {party}"),
        Decision::Reinstate { party } => format!("reinstate party {party}"),
    }
}
