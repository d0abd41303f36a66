//! What keeps the chain from forking. `rules` decides what may be signed, and trusts only the
//! other modules of this folder.

pub(crate) mod block_tree;
pub(crate) mod doubt;
pub(crate) mod outbox;
pub(crate) mod premises;
pub mod rules;
pub(crate) mod scheme;
pub(crate) mod startup;
pub(crate) mod verifier;
pub(crate) mod vouched;
pub(crate) mod ways;
