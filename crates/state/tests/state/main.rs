//! The ledger and its state, driven through blocks as a validator drives them.

mod chain;
mod divergence;
mod opening;
mod proofs;
mod rules;
mod snapshots;
