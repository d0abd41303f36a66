//! What keeps the chain growing: the timers of a view, and the choice of its leader.

pub mod leader_election;
pub mod pacemaker;
pub mod peers;
