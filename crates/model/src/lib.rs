//! Explores every way in which four validators can follow the safety rules for a few views.
//!
//! The rules are not modelled. `table` puts every question to the validator's own rules, block tree and
//! start-up, and `network` plays the answers against an adversary who leads every view and delivers
//! every message. `crates/model/README.md` says what that covers and what it leaves out.

mod blocks;
mod network;
mod table;

use stateright::{Checker, HasDiscoveries, Model};

pub use blocks::MAX_VIEWS;
pub use network::Faults;

pub struct Report {
    pub states: usize,
    /// The property that was broken, and the steps that break it.
    pub violation: Option<(&'static str, Vec<String>)>,
}

/// Stops at the first violation. Without one, it has seen every state.
pub fn check(views: u8, faults: Faults, threads: usize) -> Report {
    let checker = network::Network::new(views, faults).checker().symmetry().threads(threads);
    let checker = checker.finish_when(HasDiscoveries::Any).spawn_dfs().join();
    let violation = checker.discoveries().into_iter().min_by_key(|&(property, _)| property);
    let violation = violation.map(|(property, path)| {
        (property, path.into_actions().iter().map(ToString::to_string).collect())
    });
    Report { states: checker.unique_state_count(), violation }
}
