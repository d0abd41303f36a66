//! The rejections that `--out` gets: those of which the member's export will never tell.

use std::{
    collections::{HashMap, HashSet},
    path::Path,
};

use anyhow::Result;
use tallyrun_iso20022::{
    incoming::Reason,
    outgoing::{self, Outbox},
};
use tallyrun_protocol::Outcome;

use super::{
    abandoned::WAS_SENT,
    cancelling::MAY_BE_A_COPY,
    history::{Decision, History},
};

pub(super) fn write(history: &History, out: &Path) -> Result<()> {
    let messages = history.messages;
    let accepted = (0..messages.len()).filter(|&nth| history.has_succeeded(nth));
    let accepted: HashSet<_> = accepted.filter_map(|nth| messages[nth].subject).collect();
    // An answer names only the `TxId`. One for a file that was merely left would be taken for its mended version's.
    let is_left_over = |nth: usize, reason: &Reason| {
        history.age(nth) < messages[nth].run()
            && messages[nth].subject.is_some_and(|subject| accepted.contains(&subject))
            && reason.text != MAY_BE_A_COPY
    };
    tell("refusals", messages.len(), history, out, |nth| match &messages[nth].decision {
        _ if messages[nth].is_silent => None,
        Decision::Refused(reason) if !is_left_over(nth, reason) && reason.text != WAS_SENT => {
            Some(reason.clone())
        }
        _ => None,
    })?;

    // What was signed in another member's name, or with another's key, is in no export of this member's.
    let is_unauthorized = |nth| history.outcome(nth) == Some(Outcome::Unauthorized);
    let mut rows = (0..messages.len()).filter(|&nth| messages[nth].entry().is_some());
    if !rows.clone().any(is_unauthorized) {
        return Ok(());
    }
    let last: HashMap<_, _> = rows.clone().map(|nth| (messages[nth].subject, nth)).collect();
    let finished = rows.find(|&nth| history.outcome(nth).is_none()).unwrap_or(messages.len());
    tell("failures", finished, history, out, |nth| {
        let text = "unauthorized: the key that signed it is not that of the account's member";
        (is_unauthorized(nth) && last.get(&messages[nth].subject) == Some(&nth))
            .then(|| Reason::new("SAFE", text))
    })
}

/// Goes on from where it last ended for this `kind`, up to the message at the place `end`.
fn tell(
    kind: &str,
    end: usize,
    history: &History,
    out: &Path,
    reason: impl Fn(usize) -> Option<Reason>,
) -> Result<()> {
    let Some(first) = history.messages.first() else { return Ok(()) };
    let name = format!("{kind} of the journal that began at {} with {}", first.time, first.content);
    let mut outbox = Outbox::open(out)?;
    let told: usize = outbox.told(&name)?;
    for nth in told..end {
        if let Some((subject, reason)) = history.messages[nth].subject.zip(reason(nth)) {
            outbox.add(&outgoing::rejection(subject, &reason))?;
        }
    }
    outbox.commit(&name, &end.max(told))?;
    Ok(())
}
