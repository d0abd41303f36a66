//! What a member is told, from its export.

mod advices;
mod cancellations;
mod confirmations;
mod directory;
mod opening;
mod outbox;
mod statements;
mod statuses;
mod trades;
mod unmatched;
mod xml;

use std::time::Duration;

use tallyrun_client::Client;
use tallyrun_export::Reading;
use tallyrun_protocol::PartyId;

use self::statuses::Status;
pub use self::{outbox::Outbox, statements::Period, xml::Message};
use crate::{
    Names,
    incoming::{Reason, Subject},
};

/// Whose messages are written, and from what.
pub struct Source<'a> {
    pub member: PartyId,
    pub export: &'a Reading,
    pub names: &'a Names,
    /// The time of day, UTC, that a bare settlement date means.
    pub settlement_time_ms: u64,
    /// For what one member's part, or a snapshot, lacks.
    pub client: &'a Client,
    pub timeout: Duration,
}

/// The answer to a message that never reached the ledger.
pub fn rejection(subject: Subject, Reason { code, text }: &Reason) -> Message {
    let status = Status::new("Rjctd", code).because(text);
    match subject {
        Subject::Instruction(reference) => statuses::rejection(reference, &status),
        Subject::Cancellation(reference) => cancellations::advice(reference, None, &status),
    }
}
