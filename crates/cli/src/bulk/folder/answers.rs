//! The answers that `--out` gets: those of which the member's export will never tell.

use std::{collections::HashMap, path::Path};

use anyhow::Result;
use tallyrun_iso20022::{
    incoming::{Reason, Subject},
    outgoing::{self, Message, Outbox},
};
use tallyrun_protocol::Outcome;

use super::{decisions::Decision, history::History};

pub(super) fn write(history: &History, out: &Path) -> Result<()> {
    let messages = history.messages;
    let accepted = (0..messages.len()).filter(|&nth| history.has_succeeded(nth));
    let accepted: HashMap<_, _> = accepted.map(|nth| (messages[nth].subject, nth)).collect();
    // An answer names only the `TxId`. One that comes late, or is for a file that was merely left, would be taken for
    // its mended version's.
    let is_left_over = |nth: usize, subject| {
        let is_retry = history.age(nth) < messages[nth].run;
        !matches!(subject, Subject::Modification(_))
            && accepted.get(&Some(subject)).is_some_and(|&last| is_retry || last > nth)
    };
    tell("refusals", messages.len(), history, out, |nth, subject| match &messages[nth].decision {
        Decision::Refused(reason) if !messages[nth].is_silent && !is_left_over(nth, subject) => {
            Some(outgoing::rejection(subject, reason))
        }
        _ => None,
    })?;

    let mut rows = (0..messages.len()).filter(|&nth| messages[nth].entry().is_some());
    let last: HashMap<_, _> = rows.clone().map(|nth| (messages[nth].subject, nth)).collect();
    let is_unfinished =
        |&nth: &usize| history.outcome(nth).is_none() && !history.has_succeeded(nth);
    let finished = rows.find(is_unfinished).unwrap_or(messages.len());
    tell("failures", finished, history, out, |nth, subject| {
        let is_last = last.get(&Some(subject)) == Some(&nth);
        let reason = match (subject, history.outcome(nth)?) {
            (Subject::Modification(reference), Outcome::Settled) => {
                return Some(outgoing::completion(reference));
            }
            (Subject::Modification(_), outcome) => Reason::other(outcome),
            // What was signed in another member's name is in no export of this member's.
            (_, Outcome::Unauthorized) => Reason::new(
                "SAFE",
                "unauthorized: the key that signed it is not that of the account's member",
            ),
            _ => return None,
        };
        is_last.then(|| outgoing::rejection(subject, &reason))
    })
}

/// Goes on from where it last ended for this `kind`, up to the message at the place `end`.
fn tell(
    kind: &str,
    end: usize,
    history: &History,
    out: &Path,
    answer: impl Fn(usize, Subject) -> Option<Message>,
) -> Result<()> {
    let start = history.decisions.start.as_ref().map(|start| (&start.name, start.first));
    let Some((name, first)) = start.or(history.decisions.old.name.as_ref().zip(Some(0))) else {
        return Ok(());
    };
    let name = format!("{kind} of {name}");
    let mut outbox = Outbox::open(out)?;
    let told: usize = outbox.told(&name)?;
    for nth in told.max(first)..end {
        if let Some(message) =
            history.messages[nth].subject.and_then(|subject| answer(nth, subject))
        {
            outbox.add(&message)?;
        }
    }
    if told < end {
        outbox.commit(&name, &end)?;
    }
    Ok(())
}
