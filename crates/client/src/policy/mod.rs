//! Whom a client gives an envelope to, and when. It has no I/O, no clock and no randomness, so the
//! simulator runs this very code, and the Python SDK is held to the same transcripts.
//!
//! Each envelope goes to one validator that is to order it, its *lead*, and to a few near
//! *standbys*, which admit it only if the chain leaves it out. So the client never has to judge
//! whether an envelope in flight is late. It judges afterwards, by the certified time of the block,
//! and that decides only who leads later envelopes.
//!
//! A validator is known by its place among the client's URLs. Times are milliseconds on any clock
//! that does not go back.

mod delivery;
mod roster;

pub use delivery::{Attempt, Delivery, Reply, Role, Terms, backoff_ms};
pub use roster::{Fault, Roster};
