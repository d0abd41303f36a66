//! Ordering: a two-chain HotStuff over per-validator lanes.

mod interface;
mod message;
mod notary;

pub use interface::{
    Action, Archive, Config, Event, Now, Record, Recovered, Safety, Standing, Status, SyncId, Tips,
};
pub use message::{
    BatchRange, Certificates, Endorsement, Evidence, Message, Proposal, Tc, Timeout, Vote,
};
pub use notary::{Bls, Notary};

#[derive(Clone, Debug)]
pub struct Query;
