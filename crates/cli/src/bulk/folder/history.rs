//! The messages that a folder has decided on, and what became of each.

use std::collections::HashMap;

use tallyrun_iso20022::note::{Receipt, Run};
use tallyrun_protocol::{Entry, Outcome};
use tallyrun_sender::Fate;

use super::decisions::{Decision, Decisions, Journal, Message, Row};

pub(super) struct History<'a> {
    pub decisions: &'a Decisions,
    pub messages: &'a [Message],
    /// For each of them that has an entry.
    pub fates: Vec<Option<Fate>>,
    ages: Vec<Run>,
}

impl<'a> History<'a> {
    pub(super) fn of(Journal { book: decisions, sent, .. }: &'a Journal) -> Self {
        let (messages, mut next) = (&decisions.messages, sent.fates());
        let mut fate = |row| match row {
            Row::Next => next.next(),
            Row::At(position) => Some(sent.fate(position)),
            Row::Carried(Receipt { outcome, height, index, envelope }) => {
                Some(Fate::Certified { outcome, height, index, envelope, nth_result: 0 })
            }
        };
        let fates = messages.iter().map(|message| message.entry().and_then(|_| fate(message.row)));
        let mut first_runs = HashMap::with_capacity(messages.len());
        let ages = messages.iter().map(|message| match message.decision {
            Decision::Dropped => message.run,
            _ => *first_runs.entry(message.identity).or_insert(message.run),
        });
        Self { fates: fates.collect(), ages: ages.collect(), decisions, messages }
    }

    /// The run that first decided on this message.
    pub(super) fn age(&self, nth: usize) -> Run {
        self.ages[nth]
    }

    /// Its own row, or the one that it repeats.
    pub(super) fn sent(&self, mut nth: usize) -> Option<(&'a Entry, Fate)> {
        if let Decision::Repeats(earlier) = self.messages[nth].decision {
            nth = earlier;
        }
        let (entry, mut fate) = self.messages.get(nth)?.entry().zip(self.fates[nth])?;
        // A request that finds its mark or its flag as it asks stands just as if it had set it.
        if let Fate::Certified { outcome, .. } = &mut fate {
            *outcome = match *outcome {
                Outcome::AlreadyMarked => Outcome::Pending,
                Outcome::AlreadyWithheld | Outcome::NotWithheld => Outcome::Settled,
                other => other,
            };
        }
        Some((entry, fate))
    }

    pub(super) fn outcome(&self, nth: usize) -> Option<Outcome> {
        self.sent(nth)?.1.outcome()
    }

    /// Or may have, since its result is lost.
    pub(super) fn has_succeeded(&self, nth: usize) -> bool {
        self.sent(nth).is_some_and(|(_, fate)| match fate {
            Fate::Certified { outcome, .. } => !outcome.is_failure(),
            Fate::Lost => true,
            Fate::Unknown(_) | Fate::Unsent => false,
        })
    }
}
