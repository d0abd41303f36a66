//! A validator's disk.
//!
//! It has two sides. The *chain* holds what consensus hands over and must never lose once synced.
//! The *results* hold what execution made of the chain; they can be computed again, so nothing
//! waits for them. Heights that the validator skipped in either are filled in beside them, as the
//! *backfill*. Memory and the time to open are independent of the length of history.
//!
//! | Handle | For | Does |
//! |---|---|---|
//! | [`Store`] | the consensus thread | appends records, in memory |
//! | [`Disk`] | any thread that may block | syncs, prunes, fills gaps, measures space |
//! | [`Results`] | the execution thread | appends results, in memory |
//! | [`Reader`] | any thread | reads whatever was appended, synced or not |

mod backfill;
mod chain;
mod checkpoints;
mod damage;
mod error;
mod folder;
mod heights;
mod ids;
mod layout;
mod log;
mod reader;
mod results;
mod store;
mod stranded;

pub use backfill::WholeHeight;
pub use error::{Error, Result, disk_remedy};
pub use folder::set_aside;
pub use heights::Heights;
pub use reader::{Lookup, Reader};
pub use results::Results;
pub use store::{Config, Disk, Store};
