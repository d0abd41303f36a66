//! The lines in which releases 0.4.0 and 0.4.1 recorded a folder's messages. They are only read.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize, de::IgnoredAny};
use tallyrun_iso20022::{
    incoming::Subject,
    note::{Facts, Run},
};
use tallyrun_protocol::{DatedInstruction, Digest, Reference, Timestamp};

use super::{
    decisions::{Decision, Message, Row},
    inbox,
};

/// A run of 0.4.0 went on in the next line only after a full one.
const FULL_LINE: usize = 10_000;

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Line {
    #[serde(skip_serializing)]
    Taken(Vec<Taken>),
    /// The messages at these places have links, which 0.4.0 did not record.
    Linked(Vec<(usize, Vec<Reference>)>),
    #[serde(skip_serializing)]
    Gone(IgnoredAny),
    #[serde(skip_serializing)]
    Found(Vec<Found>),
}

#[derive(Deserialize)]
pub(crate) struct Taken {
    time: Timestamp,
    run: Option<Run>,
    file: String,
    content: Digest,
    subject: Option<Subject>,
    decision: Decision,
    own_cash: Option<u64>,
    refused_terms: Option<Box<DatedInstruction>>,
    #[serde(default)]
    has_unclear_link: bool,
    #[serde(default)]
    links: Vec<Reference>,
}

/// A side that the journal had not signed.
#[derive(Deserialize)]
pub(crate) struct Found {
    pub(super) reference: Reference,
    pub(super) side: Option<DatedInstruction>,
}

#[derive(Default)]
pub(super) struct State {
    /// That under which `--out` knows how far the messages have been answered.
    pub name: Option<String>,
    pub found: Vec<Found>,
    is_run_unfinished: bool,
}

impl State {
    pub(super) fn apply(&mut self, line: Line, messages: &mut Vec<Message>) -> Result<()> {
        match line {
            Line::Taken(line) => {
                let continued = messages.last().filter(|_| self.is_run_unfinished);
                let run = continued.map_or(Run(messages.len()), |last| last.run);
                self.is_run_unfinished = line.len() == FULL_LINE;
                if let (None, Some(Taken { time, content, .. })) = (&self.name, line.first()) {
                    self.name = Some(format!("the journal that began at {time} with {content}"));
                }
                messages.extend(line.into_iter().map(|taken| taken.message(run)));
            }
            Line::Linked(links) => {
                for (nth, links) in links {
                    messages.get_mut(nth).context("a line names no message")?.facts.links = links;
                }
            }
            Line::Gone(_) => {}
            Line::Found(sides) => self.found.extend(sides),
        }
        Ok(())
    }
}

impl Taken {
    fn message(self, run: Run) -> Message {
        let Self { file, content, subject, decision, own_cash, refused_terms, links, .. } = self;
        let says = |words| matches!(&decision, Decision::Refused(why) if why.text.contains(words));
        let facts = Facts {
            run: self.run.unwrap_or(run),
            has_more: false,
            identity: inbox::identity(&file, content),
            // Release 0.4.0 recorded only the reason.
            has_unclear_link: self.has_unclear_link || says("PrcgPos"),
            is_silent: says("do not send it anew"),
            content,
            subject,
            links,
            own_cash,
            refused_terms,
        };
        Message { facts, file, decision, row: Row::Next }
    }
}

/// Drops up to `count` rows after the first `kept`, and the messages that repeat them.
pub(super) fn drop_rows(all: &mut [Message], kept: usize, count: usize) {
    let rows = all.iter_mut().filter(|message| message.entry().is_some());
    rows.skip(kept).take(count).for_each(|message| message.decision = Decision::Dropped);
    for nth in 0..all.len() {
        if let Decision::Repeats(earlier) = all[nth].decision
            && all.get(earlier).is_some_and(Message::is_dropped)
        {
            all[nth].decision = Decision::Dropped;
        }
    }
}
