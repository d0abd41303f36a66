//! The ledger and its state, driven through blocks as a validator drives them.

mod chain;
mod divergence;
mod extremes;
mod opening;
mod proofs;
mod rules;
mod snapshots;
mod undo;
