//! Taking a snapshot from peers. `state_sync` decides when this validator needs one, and a `download` fetches it.

mod download;
mod patience;
mod search;
pub(crate) mod state_sync;

pub(crate) use self::search::Search;
