//! What a folder has decided, as the notes of its turns tell it.

use std::ops::Deref;

use anyhow::Result;
use serde_json::{Value, json};
use tallyrun_iso20022::{
    incoming::Reason,
    note::{Facts, Foreign, Heading, Note, Receipt, Run},
};
use tallyrun_protocol::{DatedInstruction, Entry, Timestamp, Transaction, Turn, codec};
use tallyrun_sender::{Batch, Fate, Group, Part, Sent};

use super::{likeness::Particulars, old_lines};

pub(super) type Journal = tallyrun_sender::Journal<Decisions>;

const WORDS_ARE_LOST: &str =
    "another copy of the folder has refused it, or one whose journal is lost; --again says why";

#[derive(Default)]
pub(crate) struct Decisions {
    pub(super) messages: Vec<Message>,
    pub(super) foreign: Vec<Foreign>,
    pub(super) heading: Heading,
    /// Nothing, while all messages are in the lines of an earlier release.
    pub(super) start: Option<Start>,
    pub(super) old: old_lines::State,
    /// A turn since that start is no folder's.
    pub(super) is_spoilt: bool,
    /// It takes the place of all this once it is complete.
    joining: Option<(Timestamp, Box<Self>)>,
}

/// Where the folder last joined or began afresh.
pub(super) struct Start {
    /// All copies of the folder have the same, and no other start has it.
    pub name: String,
    /// The messages before this place were carried over.
    pub first: usize,
    pub is_on_the_ledger: bool,
}

#[derive(Clone)]
pub(super) struct Message {
    pub facts: Facts,
    pub file: String,
    pub decision: Decision,
    pub row: Row,
}

#[derive(Clone, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Decision {
    Sent(Entry),
    /// It says the same as the message at this place, which was sent.
    Repeats(usize),
    Refused(Reason),
    /// An earlier release was to send it, but no envelope with it has run. It counts as never decided.
    Dropped,
}

/// Where the fate of a message's entry is found.
#[derive(Clone, Copy)]
pub(super) enum Row {
    /// At the position after that of the entry before.
    Next,
    At(usize),
    Carried(Receipt),
}

impl tallyrun_sender::Book for Decisions {
    type Event = old_lines::Line;
    const MAY_BEGIN_AFRESH: bool = true;

    fn apply(&mut self, line: Self::Event, _: &Sent) -> Result<()> {
        self.old.apply(line, &mut self.messages)
    }

    fn dropped(&mut self, kept: usize, count: usize) {
        if self.start.is_none() {
            old_lines::drop_rows(&mut self.messages, kept, count);
        }
    }

    fn ran(&mut self, batch: &Batch, mut position: usize) {
        if !batch.is_turn() && batch.heading().is_empty() {
            // An earlier release's, whose messages have lines of their own.
            return;
        }
        let Heading { latest, mut fence } = self.heading;
        if let Some(envelope) = batch.envelope().filter(|_| batch.is_afresh()) {
            let name = format!("the turn {}", Turn::head_after(&envelope.content().entries));
            *self = Self::default();
            self.start = Some(Start { name, first: 0, is_on_the_ledger: true });
            fence = Some(latest);
        }
        for part in batch.groups() {
            self.is_spoilt |= self.take(&part, position, batch.is_turn()).is_none();
            position += part.entries.len();
        }
        let heading = codec::decode::<Heading>(batch.heading()).ok();
        let heading = heading.filter(|heading| heading.fence.is_some() || !batch.is_afresh());
        self.is_spoilt |= heading.is_none();
        // A thief can write any dates, so they never go back, nor beyond the day after the turn.
        let expiry = batch.envelope().map(|envelope| envelope.content().expiry);
        let bound =
            |date: Timestamp| expiry.map_or(date, |time| date.min(time + Timestamp::DAY_MS));
        let theirs = heading.unwrap_or_default();
        self.heading = Heading {
            latest: latest.max(bound(theirs.latest)),
            fence: fence.max(theirs.fence.map(bound)),
        };
    }
}

impl Decisions {
    /// Nothing, if no folder could have written this part.
    fn take(&mut self, part: &Part, position: usize, is_on_the_ledger: bool) -> Option<()> {
        let note = codec::decode(part.note).ok()?;
        if part.entries.len() != usize::from(matches!(note, Note::Sent(_))) {
            return None;
        }
        let is_joined = self.start.as_ref().is_some_and(|start| start.is_on_the_ledger);
        match note {
            Note::Joining(time) if !is_joined => self.joining = Some((time, Box::default())),
            Note::Joined => {
                let (time, joined) = self.joining.take()?;
                let (name, first) = (format!("the start at {time}"), joined.messages.len());
                let (start, is_spoilt) =
                    (Some(Start { name, first, is_on_the_ledger }), self.is_spoilt);
                *self = Self { start, is_spoilt, ..*joined };
            }
            note => match &mut self.joining {
                Some((_, joining)) if !matches!(note, Note::Sent(_)) => {
                    joining.add(note, part, 0)?
                }
                None if is_joined == is_on_the_ledger && !matches!(note, Note::Carried(..)) => {
                    self.add(note, part, position)?;
                }
                _ => return None,
            },
        }
        Some(())
    }

    fn add(&mut self, note: Note, part: &Part, position: usize) -> Option<()> {
        let [file, words] = [0, 1].map(|nth| part.local.get(nth).and_then(Value::as_str));
        let mut row = Row::At(position);
        let (facts, decision) = match note {
            Note::Sent(facts) => (facts, Decision::Sent(part.entries.first()?.clone())),
            Note::Carried(facts, entry, receipt) => {
                row = Row::Carried(receipt);
                (facts, Decision::Sent(*entry))
            }
            Note::Repeats(facts, nth) => {
                self.messages.get(nth)?;
                (facts, Decision::Repeats(nth))
            }
            Note::Refused(facts, code) => {
                let is_code = code.len() == 4 && code.bytes().all(|byte| byte.is_ascii_uppercase());
                let text = words.unwrap_or(WORDS_ARE_LOST).into();
                (facts, Decision::Refused(is_code.then_some(Reason { code, text })?))
            }
            Note::Dropped(facts) => (facts, Decision::Dropped),
            Note::Foreign(foreign) => {
                self.foreign.push(foreign);
                return Some(());
            }
            Note::Joining(_) | Note::Joined => return None,
        };
        let unnamed = || match facts.subject {
            Some(subject) => format!("a file for {:?}", subject.reference()),
            None => "a file without a TxId".into(),
        };
        let file = file.map_or_else(unnamed, String::from);
        self.messages.push(Message { facts, file, decision, row });
        Some(())
    }

    /// For the results of a run that has stopped, which call these unknown.
    pub(super) fn add_those_in_doubt(&mut self, sent: &Sent) {
        let mut position = sent.entries();
        for part in sent.in_doubt().flat_map(Batch::groups) {
            if let Ok(note @ Note::Sent(_)) = codec::decode(part.note) {
                self.add(note, &part, position);
            }
            position += part.entries.len();
        }
    }

    /// One that finishes another's step counts as that one, so that a kill makes no file newer than another.
    pub(super) fn next_run(&self) -> Run {
        let unfinished = self.messages.last().filter(|last| last.has_more);
        unfinished.map_or(Run(self.messages.len()), |last| last.run)
    }

    /// The place of the first message whose row has no result in the journal.
    pub(super) fn first_unfinished(&self, sent: &Sent) -> usize {
        let is_row = |&nth: &usize| self.start.is_none() && self.messages[nth].entry().is_some();
        let count = self.messages.len();
        (0..count).filter(is_row).nth(sent.entries()).unwrap_or(count)
    }
}

pub(super) fn group(note: &Note) -> Group {
    Group { note: codec::encode(note), ..Group::default() }
}

impl Deref for Message {
    type Target = Facts;

    fn deref(&self) -> &Facts {
        &self.facts
    }
}

impl Message {
    /// With a fate, its entry has run already, and is only carried over.
    pub(super) fn group(&self, fate: Option<Fate>) -> Group {
        let (facts, mut entries) = (self.facts.clone(), Vec::new());
        let mut local = json!([self.file]);
        let note = match (&self.decision, fate) {
            (Decision::Sent(entry), None) => {
                entries.push(entry.clone());
                Note::Sent(facts)
            }
            (
                Decision::Sent(entry),
                Some(Fate::Certified { outcome, height, index, envelope, .. }),
            ) => Note::Carried(
                facts,
                entry.clone().into(),
                Receipt { outcome, height, index, envelope },
            ),
            (Decision::Sent(_), Some(_)) => {
                unreachable!("a folder joins when all rows have results")
            }
            (&Decision::Repeats(nth), _) => Note::Repeats(facts, nth),
            (Decision::Refused(Reason { code, text }), _) => {
                local = json!([self.file, text]);
                Note::Refused(facts, code.clone())
            }
            (Decision::Dropped, _) => Note::Dropped(facts),
        };
        Group { entries, local, ..group(&note) }
    }

    pub(super) fn is_dropped(&self) -> bool {
        matches!(self.decision, Decision::Dropped)
    }

    /// Keeps as much of an instruction's own terms as its decision lacks.
    pub(super) fn with_terms(mut self, terms: Option<&DatedInstruction>) -> Self {
        let own_cash = terms.map(|own| own.instruction.cash);
        let sent_cash = self.instruction().map(|sent| sent.instruction.cash);
        self.facts.own_cash = own_cash.filter(|&own| sent_cash.is_some_and(|sent| sent != own));
        if let Decision::Refused(_) = self.decision {
            self.facts.refused_terms = terms.copied().map(Box::new);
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
