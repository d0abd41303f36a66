//! What keeps the chain growing: who leads, how long a leader is waited for, and what time it is.

pub(crate) mod arrears;
pub(crate) mod attendance;
pub(crate) mod clock;
pub(crate) mod complaints;
pub(crate) mod delay;
pub(crate) mod hindsight;
pub(crate) mod pacemaker;
pub(crate) mod peers;
pub(crate) mod wait;
