//! The one check that every SDK and command makes before it asks for a signature.

use tallyrun_protocol::{Content, Envelope, Malformed, Signature};

use crate::{ByHalf, InSeconds, SignError};

/// Refuses what no validator would parse, and what the ledger would take otherwise than it is meant: a date
/// [in seconds](InSeconds), or a linked group that could settle [by half](ByHalf).
///
/// [`Client::sign`](crate::Client::sign) calls it. Call it yourself before you sign content that another has made.
pub fn check_signable(content: &Content) -> Result<(), SignError> {
    check_form(content)?;
    InSeconds::check(&content.entries)?;
    Ok(ByHalf::check(&content.entries)?)
}

fn check_form(content: &Content) -> Result<(), Malformed> {
    Envelope::new(content.clone(), vec![Signature([0; 64]); content.signers.len()]).map(drop)
}
