//! The first stage of a trade: the validator takes the envelope, or refuses it with a reason.

pub mod ingress;
pub mod lag;
pub mod overload;
mod payers;
pub mod rules;
pub mod tickets;
