//! What keeps the chain from forking. `rules` decides what may be signed, and trusts only the
//! other modules of this folder.

pub mod block_tree;
pub mod outbox;
pub mod rules;
pub mod scheme;
pub mod startup;
pub mod verifier;
