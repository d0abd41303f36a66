//! The messages that a folder's journal has taken, and what became of each.

use std::{collections::HashMap, time::SystemTime};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tallyrun_iso20022::incoming::{Reason, Subject};
use tallyrun_protocol::{
    DatedInstruction, Digest, Entry, Height, Outcome, Reference, Timestamp, Transaction,
};
use tallyrun_sender::Fate;

use super::{MESSAGES_PER_LINE, likeness::Particulars, records::Journal};

/// A run of `submit`, by how many messages the journal had before it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) struct Run(pub usize);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Message {
    pub(super) time: Timestamp,
    /// Release 0.4.0 did not record it, so each of its lines begins a run, unless it follows a full one.
    #[serde(default)]
    pub(super) run: Option<Run>,
    pub(super) file: String,
    pub(super) content: Digest,
    pub(super) subject: Option<Subject>,
    pub(super) decision: Decision,
    /// Its own amount, if it was sent with the counterparty's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) own_cash: Option<u64>,
    /// The terms of an instruction that was understood, but refused.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) refused_terms: Option<Box<DatedInstruction>>,
    /// It was refused, and has a link with a position, which may or may not be meant as a correction's.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) has_unclear_link: bool,
    /// Its refusal is not advised.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) is_silent: bool,
    /// The `TxId`s that it corrects.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(super) links: Vec<Reference>,
    /// When the file of a request to cancel was written.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) written: Option<SystemTime>,
    /// The request was refused for a mark of this height, which the journal lacks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) foreign_mark: Option<Height>,
    /// The run that found that file gone. A request has no id, so this is what tells it from a later one.
    #[serde(skip)]
    pub(super) gone_by: Option<Run>,
    /// Of an instruction whose row was dropped.
    #[serde(skip)]
    pub(super) dropped_terms: Option<Box<Particulars>>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Decision {
    /// It is the journal's next row.
    Sent(Entry),
    /// It says the same as the message at this place, which was sent.
    Repeats(usize),
    Refused(Reason),
    /// It was to be sent, but no envelope with it can settle. It counts as never decided.
    Dropped,
}

impl Message {
    /// Adds the messages of one line of the journal. The line before it had `just_taken`.
    pub(crate) fn append(all: &mut Vec<Self>, line: Vec<Self>, just_taken: usize) {
        let continued = all.last().filter(|_| just_taken == MESSAGES_PER_LINE);
        let run = Some(continued.map_or(Run(all.len()), Self::run));
        all.extend(line.into_iter().map(|message| Self { run: message.run.or(run), ..message }));
    }

    pub(crate) fn note_gone(all: &mut [Self], places: &[usize]) -> Result<()> {
        let run = Some(Run(all.len()));
        for &nth in places {
            all.get_mut(nth).context("the journal names a message that it lacks")?.gone_by = run;
        }
        Ok(())
    }

    pub(crate) fn note_links(all: &mut [Self], links: Vec<(usize, Vec<Reference>)>) -> Result<()> {
        for (nth, links) in links {
            all.get_mut(nth).context("the journal names a message that it lacks")?.links = links;
        }
        Ok(())
    }

    /// The same for all decisions on one message.
    pub(super) fn identity(&self) -> (&str, Digest, Option<Run>) {
        (&self.file, self.content, self.gone_by)
    }

    /// Drops up to `count` rows after the first `kept`, and the messages that repeat them.
    pub(crate) fn drop_rows(all: &mut [Self], kept: usize, count: usize) {
        let rows = all.iter_mut().filter(|message| message.entry().is_some());
        for message in rows.skip(kept).take(count) {
            message.dropped_terms = message.particulars().map(Box::new);
            message.decision = Decision::Dropped;
        }
        for nth in 0..all.len() {
            if let Decision::Repeats(earlier) = all[nth].decision
                && all.get(earlier).is_some_and(Self::is_dropped)
            {
                all[nth].decision = Decision::Dropped;
            }
        }
    }

    pub(super) fn is_dropped(&self) -> bool {
        matches!(self.decision, Decision::Dropped)
    }

    pub(super) fn run(&self) -> Run {
        self.run.expect("it was appended to a journal")
    }

    /// Keeps as much of an instruction's own terms as its decision lacks.
    pub(super) fn with_terms(mut self, terms: Option<&DatedInstruction>) -> Self {
        let cash = self
            .instruction()
            .zip(terms)
            .map(|(sent, own)| [sent, own].map(|it| it.instruction.cash));
        self.own_cash = cash.and_then(|[sent, own]| (sent != own).then_some(own));
        if let Decision::Refused(_) = self.decision {
            self.refused_terms = terms.copied().map(Box::new);
        }
        self
    }

    pub(super) fn particulars(&self) -> Option<Particulars> {
        let mut side = *self.instruction().or(self.refused_terms.as_deref())?;
        side.instruction.cash = self.own_cash.unwrap_or(side.instruction.cash);
        Some(Particulars::of(&side))
    }

    pub(super) fn entry(&self) -> Option<&Entry> {
        match &self.decision {
            Decision::Sent(entry) => Some(entry),
            Decision::Repeats(_) | Decision::Refused(_) | Decision::Dropped => None,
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
    ages: Vec<Run>,
}

impl<'a> History<'a> {
    pub(super) fn of(journal: &'a Journal) -> Self {
        let mut rows = journal.sent.fates().map(|mut fate| {
            // A request whose mark was there already stands just as if it had set it.
            if let Fate::Certified { outcome: outcome @ Outcome::AlreadyMarked, .. } = &mut fate {
                *outcome = Outcome::Pending;
            }
            fate
        });
        let messages = &journal.book.messages;
        let fates = messages.iter().map(|message| message.entry().and_then(|_| rows.next()));
        let mut first_runs = HashMap::with_capacity(messages.len());
        let ages = messages.iter().map(|message| match message.decision {
            Decision::Dropped => message.run(),
            _ => *first_runs.entry(message.identity()).or_insert(message.run()),
        });
        Self { fates: fates.collect(), ages: ages.collect(), messages }
    }

    /// The run that first decided on this message.
    pub(super) fn age(&self, nth: usize) -> Run {
        self.ages[nth]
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
    let mut rows =
        journal.book.messages.iter().enumerate().filter(|(_, message)| message.entry().is_some());
    rows.nth(journal.sent.entries()).map_or(journal.book.messages.len(), |(nth, _)| nth)
}
