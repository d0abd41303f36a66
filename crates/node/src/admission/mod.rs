//! The first stage of a trade: the validator takes the envelope, or refuses it with a reason.

pub mod credits;
pub mod holds;
pub mod ingress;
pub mod lag;
pub mod overload;
pub mod payers;
pub mod purpose;
pub mod rescues;
pub mod rules;
pub mod tickets;
pub mod uplink;
