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
use tallyrun_protocol::{PartyId, Reference};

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
        Subject::Modification(reference) => modification(reference, &status),
    }
}

/// The answer to a request to hold or release that the ledger has carried out.
pub fn completion(reference: Reference) -> Message {
    modification(reference, &Status::bare("Cmpltd"))
}

fn modification(reference: Reference, status: &Status) -> Message {
    Message::new("sese.031.001.09", "SctiesSttlmCondModStsAdvc", |xml| {
        // A sese.030 has no id of its own.
        xml.reference("ReqRef", Some(reference));
        status.write(xml, "PrcgSts");
    })
}
