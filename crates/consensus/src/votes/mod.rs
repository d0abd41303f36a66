//! Signatures on their way to becoming certificates.

pub mod certifier;
pub mod tally;
