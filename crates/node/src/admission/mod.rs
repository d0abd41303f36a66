//! The first stage of a trade: the validator takes the envelope, or refuses it with a reason.

pub(crate) mod credits;
pub(crate) mod holds;
pub(crate) mod ingress;
pub(crate) mod lag;
pub(crate) mod overload;
pub(crate) mod payers;
pub(crate) mod purpose;
pub(crate) mod rescues;
pub(crate) mod rules;
pub(crate) mod tickets;
pub(crate) mod uplink;
