//! The third stage of a trade: signatures are checked, blocks are executed, and results certified.

pub mod audit;
pub mod certification;
pub mod driver;
pub mod queue;
pub mod replay;
pub mod sigverify;
pub mod tentative;
