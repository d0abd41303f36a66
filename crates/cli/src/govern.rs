//! The governors' decisions on the command line.
//!
//! Each governor writes the decision out itself. The first leaves out `--motion` and is told the
//! motion's number, and the others give that number. The ledger counts an approval only if the
//! decisions are the same, so nobody signs on a validator's word.

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::{Subcommand, builder::TypedValueParser};
use tallyrun_protocol::{
    Credentials, Decision, Genesis, MotionId, Parameters, PartyId, PartyName, ProvenKey, PublicKey,
    Quotas, Reconfiguration, Role, Transaction, ValidatorId,
};

use crate::files;

#[derive(Subcommand)]
pub(crate) enum Action {
    /// Admit a party. The approval that reaches the threshold prints its id
    AdmitParty {
        /// What to call it, for good
        name: PartyName,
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
        /// How much work of envelopes it may send in a day
        #[arg(long, value_name = "N")]
        work_per_day: u64,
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
    /// Give a newcomer a seat as an observer. The approval that reaches the threshold prints its id
    AdmitObserver {
        /// What to call it
        name: String,
        /// As the newcomer printed them with `tallyrun keys credentials FILE --address HOST:PORT`
        credentials: PathBuf,
        #[command(flatten)]
        motion: MotionArg,
    },
    /// Make observers validators, and validators observers: at most f each way, or one
    ChangeValidators {
        /// An observer that has caught up, and is to vote; repeat it for several
        #[arg(long, value_name = "ID", required_unless_present = "remove")]
        add: Vec<ValidatorId>,
        /// A validator that is to stop voting; repeat it for several
        #[arg(long, value_name = "ID")]
        remove: Vec<ValidatorId>,
        #[command(flatten)]
        motion: MotionArg,
    },
    /// Take a validator's or an observer's seat for good, and cut its links
    Expel {
        /// Its id
        seat: ValidatorId,
        #[command(flatten)]
        motion: MotionArg,
    },
    /// Replace the limits on ordering. `tallyrun epoch` shows the present ones
    SetParameters {
        /// How far ahead of a voter's clock a block's time may be
        #[arg(long, value_name = "MS")]
        max_skew_ms: u64,
        /// How much one block may order
        #[arg(long, value_name = "WORK")]
        max_block_work: u64,
        /// How much a validator may have waiting in its lane
        #[arg(long, value_name = "WORK")]
        max_lane_work: u64,
        /// How far ordering may run ahead of the certified results
        #[arg(long, value_name = "WORK")]
        max_uncertified_work: u64,
        #[command(flatten)]
        motion: MotionArg,
    },
    /// Go on to the next protocol version, once a quorum of validators supports it
    RaiseProtocol {
        /// The version
        protocol: u32,
        #[command(flatten)]
        motion: MotionArg,
    },
    /// Add or remove governors, or change their threshold. It closes all open motions
    ChangeGovernors {
        /// As the newcomer printed it with `tallyrun keys prove FILE --governor`; repeat it for several
        #[arg(long, value_name = "PROVEN_KEY")]
        add: Vec<ProvenKey>,
        /// The key of a governor that is to go, from `tallyrun governors`; repeat it for several
        #[arg(long, value_name = "KEY")]
        remove: Vec<PublicKey>,
        /// How many governors it is to take from then on
        #[arg(long, value_name = "N")]
        threshold: u16,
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
pub(crate) struct MotionArg {
    /// Approve this open motion, instead of proposing a new one
    #[arg(long, value_name = "ID")]
    motion: Option<MotionId>,
}

pub(crate) fn role() -> impl TypedValueParser<Value = Role> {
    clap::builder::PossibleValuesParser::new(["member", "venue", "issuer"])
        .try_map(|name| serde_json::from_value::<Role>(name.into()))
}

impl Action {
    pub(crate) fn transaction(&self, genesis: &Genesis) -> Result<Transaction> {
        let next_epoch = |change| Decision::Reconfigure { change };
        let (decision, MotionArg { motion }) = match *self {
            Self::AdmitParty { name, role, proven_key: key, motion } => {
                (Decision::AdmitParty { name, role, key }, motion)
            }
            Self::SetQuotas {
                party,
                accounts,
                holdings,
                assets,
                instructions,
                work_per_day,
                motion,
            } => {
                let quotas = Quotas { accounts, holdings, assets, instructions, work_per_day };
                (Decision::SetQuotas { party, quotas }, motion)
            }
            Self::Suspend { party, motion } => (Decision::Suspend { party }, motion),
            Self::Reinstate { party, motion } => (Decision::Reinstate { party }, motion),
            Self::AdmitObserver { ref name, ref credentials, motion } => {
                let (name, credentials) = (name.clone(), read_credentials(credentials)?);
                (next_epoch(Reconfiguration::AdmitObserver { name, credentials }), motion)
            }
            Self::ChangeValidators { ref add, ref remove, motion } => {
                // Governors who list the same ids in another order mean the same.
                let [mut add, mut remove] = [add.clone(), remove.clone()];
                add.sort_unstable();
                remove.sort_unstable();
                (next_epoch(Reconfiguration::ChangeValidators { add, remove }), motion)
            }
            Self::Expel { seat, motion } => {
                (next_epoch(Reconfiguration::Expel { validator: seat }), motion)
            }
            Self::SetParameters {
                max_skew_ms,
                max_block_work,
                max_lane_work,
                max_uncertified_work,
                motion,
            } => {
                let horizon_ms = genesis.parameters.horizon_ms;
                let parameters = Parameters {
                    horizon_ms,
                    max_skew_ms,
                    max_block_work,
                    max_lane_work,
                    max_uncertified_work,
                };
                (next_epoch(Reconfiguration::SetParameters { parameters }), motion)
            }
            Self::RaiseProtocol { protocol, motion } => {
                (next_epoch(Reconfiguration::RaiseProtocol { protocol }), motion)
            }
            Self::ChangeGovernors { ref add, ref remove, threshold, motion } => {
                let (mut add, mut remove) = (add.clone(), remove.clone());
                add.sort_unstable_by_key(|new| new.key);
                remove.sort_unstable();
                (Decision::ChangeGovernors { add, remove, threshold }, motion)
            }
            Self::Withdraw { motion } => return Ok(Transaction::Withdraw { motion }),
        };
        let decision = Box::new(decision);
        Ok(match motion {
            Some(motion) => Transaction::Approve { motion, decision },
            None => Transaction::Propose { decision },
        })
    }
}

pub(crate) fn describe(decision: &Decision) -> String {
    match *decision {
        Decision::AdmitParty { name, role, key } => {
            let role = format!("{role:?}").to_lowercase();
            format!("admit {name} as {role}, with the key {}", key.key)
        }
        Decision::SetQuotas { party, quotas } => format!("give party {party} quotas of {quotas}"),
        Decision::Suspend { party } => format!("suspend party {party}"),
        Decision::Reinstate { party } => format!("reinstate party {party}"),
        Decision::Reconfigure { ref change } => describe_change(change),
        Decision::ChangeGovernors { ref add, ref remove, threshold } => format!(
            "add {} to the governors, remove {}, and let any {threshold} decide",
            list(add.iter().map(|new| new.key)),
            list(remove)
        ),
    }
}

fn list(items: impl IntoIterator<Item: ToString>) -> String {
    let names = Vec::from_iter(items.into_iter().map(|item| item.to_string()));
    if names.is_empty() { "nobody".into() } else { names.join(", ") }
}

fn describe_change(change: &Reconfiguration) -> String {
    match change {
        Reconfiguration::AdmitObserver { name, credentials } => {
            format!("admit {name} as an observer, with {}", describe_credentials(credentials))
        }
        Reconfiguration::ChangeValidators { add, remove } => {
            format!("add {} to the validators, and remove {}", list(add), list(remove))
        }
        Reconfiguration::Expel { validator } => format!("expel validator or observer {validator}"),
        Reconfiguration::SetParameters { parameters } => {
            format!("set the parameters to {}", describe_parameters(parameters))
        }
        Reconfiguration::RaiseProtocol { protocol } => {
            format!("raise the protocol version to {protocol}")
        }
    }
}

pub(crate) fn describe_credentials(credentials: &Credentials) -> String {
    let Credentials { identity, voting_key, address, .. } = credentials;
    let address = address.as_deref().unwrap_or("that it has");
    format!(
        "the identity key {}, the voting key {voting_key} and the address {address}",
        identity.key
    )
}

pub(crate) fn describe_parameters(parameters: &Parameters) -> String {
    let Parameters { horizon_ms, max_skew_ms, max_block_work, max_lane_work, max_uncertified_work } =
        parameters;
    format!(
        "horizon_ms {horizon_ms}, max_skew_ms {max_skew_ms}, max_block_work {max_block_work}, \
         max_lane_work {max_lane_work}, max_uncertified_work {max_uncertified_work}"
    )
}

pub(crate) fn read_credentials(path: &Path) -> Result<Box<Credentials>> {
    files::read_json(path, "a validator's credentials")
}
