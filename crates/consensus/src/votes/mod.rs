//! Signatures on their way to becoming certificates.

pub(crate) mod certifier;
pub(crate) mod search;
pub(crate) mod tally;
