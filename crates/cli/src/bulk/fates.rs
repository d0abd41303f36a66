//! What a file's journal says of each row.
//!
//! The first *round* sends all rows in order. Each later one sends those that failed in the round before. A turn's
//! note names a row wherever it does not follow the one that was sent before it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tallyrun_protocol::codec;
use tallyrun_sender::{Batch, Book, Fate, Sent};

use super::naming::Heading;

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Event {
    /// The number by which this journal and its copies know their turns.
    Marked(u64),
    /// All rows have results, and a round begins for those that have failed, but for these.
    Again { except: BTreeSet<usize> },
}

#[derive(Default)]
pub(super) struct Fates {
    /// For each row that has run: the position of its first entry, and of any later ones.
    positions: Vec<usize>,
    retries: BTreeMap<usize, Vec<usize>>,
    /// The rows that a later round has yet to send.
    round: BTreeSet<usize>,
    /// The row after the last that ran.
    pub next: usize,
    pub mark: Option<u64>,
}

impl Book for Fates {
    type Event = Event;

    fn apply(&mut self, event: Event, sent: &Sent) -> Result<()> {
        match event {
            Event::Marked(mark) => self.mark = Some(mark),
            Event::Again { except } => {
                let has_failed =
                    |row: &usize| sent.recorded_fate(self.position(*row, sent)).has_failed();
                let failed = (0..self.positions.len()).filter(has_failed);
                self.round = failed.filter(|row| !except.contains(row)).collect();
            }
        }
        Ok(())
    }

    fn ran(&mut self, batch: &Batch, first: usize) {
        let rows = match batch.is_turn() {
            true => rows_of(batch, self.next),
            false => self.due().take(batch.entries().len()).collect(),
        };
        for (row, position) in rows.into_iter().zip(first..) {
            // A copy of the journal has had a round of its own, which ends this one.
            if self.round.pop_first() != Some(row) {
                self.round.clear();
            }
            match row < self.reached() {
                true => self.retries.entry(row).or_default().push(position),
                false => self.positions.push(position),
            }
            self.next = row.saturating_add(1);
        }
        self.mark = Heading::of(batch).map(|heading| heading.mark).or(self.mark);
    }
}

impl Fates {
    /// How many rows have run at least once.
    pub(super) fn reached(&self) -> usize {
        self.positions.len()
    }

    /// Of the entry that counts for a row that has run. A thief's turn can repeat a row that was paid, so that it fails.
    fn position(&self, row: usize, sent: &Sent) -> usize {
        let retries = self.retries.get(&row).into_iter().flatten();
        retries.fold(self.positions[row], |counted, &retry| {
            if sent.recorded_fate(counted).has_failed() { retry } else { counted }
        })
    }

    fn due(&self) -> impl Iterator<Item = usize> {
        self.round.iter().copied().chain(self.reached()..)
    }

    /// Each row's latest, in order and without end.
    pub(super) fn all(&self, sent: &Sent) -> impl Iterator<Item = Fate> {
        let mut in_doubt = sent.entries()..;
        (0..).map(move |row| {
            let is_due = row >= self.reached() || self.round.contains(&row);
            let position = (!is_due).then(|| self.position(row, sent));
            sent.fate(position.or_else(|| in_doubt.next()).expect("it has no end"))
        })
    }
}

/// That of a group which begins at `row`, where the group before it ended at `next`.
pub(super) fn note(row: usize, next: usize) -> Vec<u8> {
    if row == next { Vec::new() } else { codec::encode(&(row as u64)) }
}

/// The row of each entry of a turn.
pub(super) fn rows_of(turn: &Batch, mut next: usize) -> Vec<usize> {
    let mut rows = Vec::new();
    for part in turn.groups() {
        let first = codec::decode::<u64>(part.note).map_or(next, |row| row as usize);
        next = first.saturating_add(part.entries.len());
        rows.extend((0..part.entries.len()).map(|nth| first.saturating_add(nth)));
    }
    rows
}
