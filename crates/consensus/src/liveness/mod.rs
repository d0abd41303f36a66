//! What keeps the chain growing: who leads, how long a leader is waited for, and what time it is.

pub mod clock;
pub mod pacemaker;
pub mod peers;
