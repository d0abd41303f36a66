//! The third stage of a trade: signatures are checked, blocks are executed, and results certified.

pub(crate) mod audit;
pub(crate) mod driver;
mod first_state;
pub(crate) mod latest;
pub(crate) mod queue;
pub(crate) mod replay;
pub(crate) mod serial;
pub(crate) mod sigverify;
pub(crate) mod tentative;
