//! The messages that a folder's journal has taken, and what became of each.

use serde::{Deserialize, Serialize};
use tallyrun_iso20022::incoming::{Reason, Subject};
use tallyrun_protocol::{DatedInstruction, Digest, Entry, Outcome, Timestamp, Transaction};

use crate::bulk::{fates::Fate, journal::Journal};

#[derive(Serialize, Deserialize)]
pub(crate) struct Message {
    pub(super) time: Timestamp,
    pub(super) file: String,
    pub(super) content: Digest,
    pub(super) subject: Option<Subject>,
    pub(super) decision: Decision,
    /// Its own amount, if it was sent with the counterparty's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) own_cash: Option<u64>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Decision {
    /// It is the journal's next row.
    Sent(Entry),
    /// It says the same as the message at this place, which was sent.
    Repeats(usize),
    Refused(Reason),
}

impl Message {
    pub(super) fn entry(&self) -> Option<&Entry> {
        match &self.decision {
            Decision::Sent(entry) => Some(entry),
            Decision::Repeats(_) | Decision::Refused(_) => None,
        }
    }

    pub(super) fn instruction(&self) -> Option<&DatedInstruction> {
        match &self.entry()?.transaction {
            Transaction::InstructDated(side) => Some(side),
            _ => None,
        }
    }
}

pub(super) struct History<'a> {
    pub messages: &'a [Message],
    /// For each of them that is a row.
    fates: Vec<Option<Fate>>,
}

impl<'a> History<'a> {
    pub(super) fn of(journal: &'a Journal) -> Self {
        let mut rows = journal.fates();
        let fates =
            journal.messages.iter().map(|message| message.entry().and_then(|_| rows.next()));
        Self { fates: fates.collect(), messages: &journal.messages }
    }

    /// Its own row, or the one that it repeats.
    pub(super) fn sent(&self, nth: usize) -> Option<(&'a Entry, Fate)> {
        let nth = if let Decision::Repeats(earlier) = self.messages[nth].decision {
            earlier
        } else {
            nth
        };
        self.messages.get(nth)?.entry().zip(self.fates[nth])
    }

    pub(super) fn outcome(&self, nth: usize) -> Option<Outcome> {
        self.sent(nth)?.1.outcome()
    }

    pub(super) fn has_succeeded(&self, nth: usize) -> bool {
        self.outcome(nth).is_some_and(|outcome| !outcome.is_failure())
    }
}

/// The place of the first message whose row has no result in the journal.
pub(super) fn first_unfinished(journal: &Journal) -> usize {
    let finished = journal.certified.iter().map(|certified| certified.result.outcomes.len()).sum();
    let mut rows =
        journal.messages.iter().enumerate().filter(|(_, message)| message.entry().is_some());
    rows.nth(finished).map_or(journal.messages.len(), |(nth, _)| nth)
}
