//! Snapshots of the state: taken while running, started from, and passed to peers far behind.
//!
//! The `schedule` says after which blocks to take one. The `keeper` writes it, puts it on the
//! `shelf` once it is certified, and prunes the history behind it. Peers get it by `message`s.
//! `transfer` decides when this validator needs one of theirs, and a `download` fetches it.

mod download;
pub mod keeper;
pub mod message;
mod schedule;
mod shelf;
pub mod transfer;

pub use self::{schedule::Schedule, shelf::Shelf};
