//! Ordering: a two-chain HotStuff over per-validator lanes.
//!
//! [`Consensus`] turns [`Event`]s into [`Action`]s. It does no I/O, reads no clock and draws no
//! random numbers, so a simulator runs exactly what a validator runs.
//!
//! Start with `rules`, which holds all that safety rests on, and then `consensus`, whose `poll`
//! lists the steps. The rules' numbers are those of `docs/protocol.md`.

mod assembly;
mod author;
mod certifier;
mod chain;
mod consensus;
mod interface;
mod lanes;
mod message;
mod notary;
mod outbox;
mod pacemaker;
mod peers;
mod query;
mod rules;
pub mod schedule;
mod startup;
mod tally;
mod verifier;

pub use chain::genesis_block;
pub use consensus::{Consensus, Setup};
pub use interface::{
    Action, Archive, Config, Event, Now, Record, Recovered, Safety, Standing, Status, SyncId, Tips,
};
pub use message::{
    BatchRange, Certificates, Endorsement, Evidence, Marks, Message, Proposal, Tc, Timeout, Vote,
};
pub use notary::{Bls, Notary};
pub use query::Query;
