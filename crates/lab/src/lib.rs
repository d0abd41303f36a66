//! Everything that measures Tallyrun or tries to break it. None of it is in the `tallyrun` binary.

pub mod costs;
#[cfg(target_os = "linux")]
pub mod crash_points;
pub mod exec;
pub mod keyring;
pub mod liars;
pub mod market;
pub mod matched;
mod reference;
pub mod run;
pub mod sim;
pub mod trace;
