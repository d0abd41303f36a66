//! The governors' decisions on the command line.
//!
//! Each governor writes the decision out itself. The first leaves out `--motion` and is told the
//! motion's number, and the others give that number. The ledger counts an approval only if the
//! decisions are the same, so nobody signs on a validator's word.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::{Subcommand, builder::TypedValueParser};
use tallyrun_client::{Failure, Verdict};
use tallyrun_protocol::{
    Credentials, Decision, Envelope, Genesis, MotionId, Parameters, PartyName, ProvenKey,
    PublicKey, Quotas, Reconfiguration, Role, Transaction, ValidatorId,
};
use tokio::time::{Instant, sleep};

use crate::{assets::Assets, files, parties::Party, session::Session, tolerance::Consent};

/// Between questions to an observer that is still catching up.
const PAUSE: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    action: Action,
    /// Approve this open motion, instead of proposing a new one
    #[arg(long, global = true, value_name = "ID")]
    motion: Option<MotionId>,
    #[command(flatten)]
    pub consent: Consent,
}

#[derive(Clone, Subcommand)]
enum Action {
    /// Admit a party. The approval that reaches the threshold prints its id
    AdmitParty {
        /// What to call it, for good
        #[arg(value_parser = crate::parties::new_name)]
        name: PartyName,
        /// What the party may do
        #[arg(value_parser = role())]
        role: Role,
        /// As the party printed it with `tallyrun keys prove FILE --admission ROLE`
        proven_key: ProvenKey,
    },
    /// Replace all of a party's quotas. `tallyrun parties` shows the present ones
    SetQuotas {
        /// The party's name or id
        party: Party,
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
    },
    /// Stop a party's key and its mandates from authorising anything
    Suspend {
        /// The party's name or id
        party: Party,
    },
    /// Lift a party's suspension
    Reinstate {
        /// The party's name or id
        party: Party,
    },
    /// Declare a default between two members that have a line. Nothing between them settles any more
    ///
    /// The survivor alone can then end their obligations, and take all of the defaulter's pledges, with
    /// `tallyrun close-out`. A second decision can name the other as the survivor.
    CloseOut {
        /// The name or id of the member that has failed
        #[arg(long, value_name = "MEMBER")]
        defaulter: Party,
        /// The other member's
        #[arg(long, value_name = "MEMBER")]
        survivor: Party,
    },
    /// Give a newcomer a seat as an observer. The approval that reaches the threshold prints its id
    AdmitObserver {
        /// What to call it
        name: String,
        /// As the newcomer printed them with `tallyrun keys credentials FILE --address HOST:PORT`
        credentials: PathBuf,
    },
    /// Make observers validators, and validators observers: at most f each way, or one
    ChangeValidators {
        /// An observer that has caught up, and is to vote; repeat it for several
        #[arg(long, value_name = "ID", required_unless_present = "remove")]
        add: Vec<ValidatorId>,
        /// A validator that is to stop voting; repeat it for several
        #[arg(long, value_name = "ID")]
        remove: Vec<ValidatorId>,
        /// Do not fetch each newcomer's word that it has caught up. The ledger must have that already
        #[arg(long)]
        unchecked: bool,
    },
    /// Take a validator's or an observer's seat for good, and cut its links
    Expel {
        /// Its id
        seat: ValidatorId,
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
    },
    /// Go on to the next protocol version, once every validator supports it
    RaiseProtocol {
        /// The version
        protocol: u32,
    },
    /// Have everybody add this to its clock, after block time has followed a false jump of all clocks
    SetClock {
        /// How far block time is ahead of true time, as `tallyrun status` says once the clocks are right,
        /// plus what `tallyrun epoch` says is kept ahead already
        #[arg(long, value_name = "SECONDS")]
        ahead_s: u64,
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
    },
    /// Take back your approval of a motion that is still open
    Withdraw {
        /// The motion's id
        id: MotionId,
    },
}

pub(crate) fn role() -> impl TypedValueParser<Value = Role> {
    clap::builder::PossibleValuesParser::new(["member", "venue", "issuer"])
        .try_map(|name| serde_json::from_value::<Role>(name.into()))
}

impl Args {
    /// Asks each observer that is to get a vote whether it has caught up. Returns the declarations that the ledger lacks.
    pub(crate) async fn hear_newcomers(&self, session: &Session) -> Result<Vec<Envelope>> {
        let Action::ChangeValidators { add, unchecked: false, .. } = &self.action else {
            return Ok(Vec::new());
        };
        let mut declarations = Vec::new();
        let Session { client, timeout, .. } = session;
        for seat in add {
            let not_ready = || format!("observer {seat} has not shown that it has caught up");
            let listed = session.network.validators.get(seat.index());
            listed.context("it is not in network.json; add it there").with_context(not_ready)?;
            let deadline = Instant::now() + *timeout;
            let word = loop {
                match client.declaration(seat.index(), *timeout).await {
                    Err(Failure::Refused(_)) if Instant::now() < deadline => sleep(PAUSE).await,
                    word => break word.with_context(not_ready)?,
                }
            };
            declarations.extend(word);
        }
        Ok(declarations)
    }

    pub(crate) fn transaction(&self, genesis: &Genesis, names: &Assets) -> Result<Transaction> {
        let next_epoch = |change| Decision::Reconfigure { change };
        let decision = Box::new(match self.action.clone() {
            Action::AdmitParty { name, role, proven_key: key } => {
                Decision::AdmitParty { name, role, key }
            }
            Action::SetQuotas { party, accounts, holdings, assets, instructions, work_per_day } => {
                let quotas = Quotas { accounts, holdings, assets, instructions, work_per_day };
                Decision::SetQuotas { party: names.party(party)?, quotas }
            }
            Action::Suspend { party } => Decision::Suspend { party: names.party(party)? },
            Action::Reinstate { party } => Decision::Reinstate { party: names.party(party)? },
            Action::CloseOut { defaulter, survivor } => Decision::CloseOut {
                defaulter: names.party(defaulter)?,
                survivor: names.party(survivor)?,
            },
            Action::AdmitObserver { name, credentials } => {
                let credentials = read_credentials(&credentials)?;
                next_epoch(Reconfiguration::AdmitObserver { name, credentials })
            }
            Action::ChangeValidators { mut add, mut remove, .. } => {
                // Governors who list the same ids in another order mean the same.
                add.sort_unstable();
                remove.sort_unstable();
                next_epoch(Reconfiguration::ChangeValidators { add, remove })
            }
            Action::Expel { seat } => next_epoch(Reconfiguration::Expel { validator: seat }),
            Action::SetParameters {
                max_skew_ms,
                max_block_work,
                max_lane_work,
                max_uncertified_work,
            } => {
                let parameters = Parameters {
                    horizon_ms: genesis.parameters.horizon_ms,
                    max_skew_ms,
                    max_block_work,
                    max_lane_work,
                    max_uncertified_work,
                };
                next_epoch(Reconfiguration::SetParameters { parameters })
            }
            Action::RaiseProtocol { protocol } => {
                next_epoch(Reconfiguration::RaiseProtocol { protocol })
            }
            Action::SetClock { ahead_s } => {
                next_epoch(Reconfiguration::SetClock { ahead_ms: ahead_s.saturating_mul(1_000) })
            }
            Action::ChangeGovernors { mut add, mut remove, threshold } => {
                add.sort_unstable_by_key(|new| new.key);
                remove.sort_unstable();
                Decision::ChangeGovernors { add, remove, threshold }
            }
            Action::Withdraw { id } => {
                ensure!(self.motion.is_none(), "`withdraw` takes the motion's id without --motion");
                return Ok(Transaction::Withdraw { motion: id });
            }
        });
        Ok(match self.motion {
            Some(motion) => Transaction::Approve { motion, decision },
            None => Transaction::Propose { decision },
        })
    }
}

/// Brings the observers' word to the ledger.
pub(crate) async fn declare(declarations: &[Envelope], session: &Session) -> Result<()> {
    for envelope in declarations {
        let verdict = session.client.submit(envelope, session.timeout).await;
        ensure!(
            matches!(verdict, Verdict::Certified(_)),
            "an observer's declaration is not known to have committed, so the decision was not sent; try again"
        );
    }
    Ok(())
}

pub(crate) fn describe(decision: &Decision, assets: &Assets) -> String {
    match *decision {
        Decision::AdmitParty { name, role, key } => {
            format!("admit {name} as {role}, with the key {}", key.key)
        }
        Decision::SetQuotas { party, quotas } => format!("give party {party} quotas of {quotas}"),
        Decision::Suspend { party } => format!("suspend party {party}"),
        Decision::Reinstate { party } => format!("reinstate party {party}"),
        Decision::CloseOut { defaulter, survivor } => format!(
            "close out {}, so that {} may end their obligations and take their pledges",
            assets.member(defaulter),
            assets.member(survivor)
        ),
        Decision::Reconfigure { ref change } => describe_change(change, assets),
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

fn describe_change(change: &Reconfiguration, assets: &Assets) -> String {
    let seats = |ids: &[ValidatorId]| list(ids.iter().map(|&id| assets.seat(id)));
    match change {
        Reconfiguration::AdmitObserver { name, credentials } => {
            format!("admit {name} as an observer, with {}", describe_credentials(credentials))
        }
        Reconfiguration::ChangeValidators { add, remove } => {
            format!("add {} to the validators, and remove {}", seats(add), seats(remove))
        }
        Reconfiguration::Expel { validator } => format!("expel seat {}", assets.seat(*validator)),
        Reconfiguration::ChangeValidatorsLoweringF { add, remove, least_f } => format!(
            "add {} to the validators, and remove {}, even if f falls to {least_f}",
            seats(add),
            seats(remove)
        ),
        Reconfiguration::ExpelLoweringF { validator, least_f } => {
            format!("expel seat {}, even if f falls to {least_f}", assets.seat(*validator))
        }
        Reconfiguration::SetParameters { parameters } => {
            format!("set the parameters to {}", describe_parameters(parameters))
        }
        Reconfiguration::RaiseProtocol { protocol } => {
            format!("raise the protocol version to {protocol}")
        }
        Reconfiguration::SetClock { ahead_ms } => {
            format!("keep block time {} s ahead of true time", *ahead_ms as f64 / 1e3)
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
