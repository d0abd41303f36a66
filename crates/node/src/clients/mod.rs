//! What a client may make the validator spend, on whichever thread, and how it is turned down.

pub(crate) mod address;
pub(crate) mod footprint;
pub(crate) mod memory;
pub(crate) mod problem;
