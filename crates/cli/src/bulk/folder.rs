//! `tallyrun submit FOLDER`: ISO 20022 messages, each instructed once.
//!
//! A folder's files come and go, so its journal also has the rows: what each message was taken to mean is on
//! disk before anything is signed for it. From there on they are paid like the rows of a file.

mod cancelling;
mod history;
mod inbox;
mod instructing;
mod terms;
mod tolerance;

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use serde::Serialize;
use tallyrun_iso20022::{
    incoming::Request,
    outgoing::{self, Outbox},
};
use tallyrun_protocol::Digest;

pub(super) use self::history::Message;
use self::{
    history::{Decision, History},
    inbox::Arrival,
    instructing::Book,
};
use super::{
    Args,
    journal::{self, Event, Journal, Results},
    payer::{Goal, Payer, Stop},
    results::{self, Report, RowResult},
};
use crate::{
    assets::Assets,
    iso,
    output::{self, Exit, Output},
    session::Session,
};

/// A cancellation can be overtaken by the match, and its waiver then by a part's settlement.
const TRIES_TO_CANCEL: usize = 3;
/// No instruction with a date moves anything, so none needs to wait for another. These have up to 2 MiB.
const ENVELOPES_AT_ONCE: usize = 8;
const MESSAGES_PER_LINE: usize = 10_000;
const REFUSALS_SHOWN: usize = 100;

#[derive(Serialize)]
struct Origin<'a> {
    file: &'a str,
    /// Why it was refused.
    reason: &'a str,
}

pub(super) async fn submit(args: &Args, output: Output) -> Result<Exit> {
    ensure!(
        args.totals.total.is_none() && args.ignore.is_empty(),
        "--total and --ignore are for a CSV file"
    );
    let session = args.connection.open_for(&args.signers)?;
    let folder: PathBuf = args.file.canonicalize()?;
    let is_the_folder = |out: &Path| out.canonicalize().is_ok_and(|out| out == folder);
    ensure!(
        !args.out.as_deref().is_some_and(is_the_folder),
        "give --out another folder than the one that is read"
    );
    let path = results::path(&folder, args.results.as_deref(), None)?;
    let mut journal = Journal::open(
        &journal::beside(&folder),
        session.network.network,
        Digest::of_bytes("iso20022-folder", b""),
    )?;
    session.also_keep_epochs(journal.keeper())?;
    let mut arrivals = inbox::read(&folder, &journal.messages)?;
    if let Some(rows) = args.totals.rows {
        ensure!(
            rows == arrivals.len(),
            "the folder has {} messages, and --rows says {rows}",
            arrivals.len()
        );
    }

    let mut report = Report::begin(path, &journal)?;
    let first_unfinished = history::first_unfinished(&journal);
    report.stopped = take_and_send(args, &mut arrivals, &mut journal, &session).await?;
    let history = History::of(&journal);
    if let Some(out) = &args.out {
        reject(&journal.messages, out)?;
    }
    write_results(&mut report, &arrivals, &history, first_unfinished, &session).await?;
    report.finish(&mut journal, output)
}

/// Each step decides by the results of the one before, so it waits for them.
async fn take_and_send(
    args: &Args,
    arrivals: &mut [Arrival],
    journal: &mut Journal,
    session: &Session,
) -> Result<Option<Stop>> {
    let goal = if args.status { Goal::Nothing } else { Goal::TheRest };
    let payer = Payer {
        signers: &args.signers,
        session,
        assets: &Assets::of_genesis(&session.genesis),
        envelopes_at_once: ENVELOPES_AT_ONCE,
    };
    let send = async |mut messages: Vec<Message>, journal: &mut Journal| {
        while !messages.is_empty() {
            let count = messages.len().min(MESSAGES_PER_LINE);
            journal.record(Event::Taken(messages.drain(..count).collect()))?;
        }
        let all = std::mem::take(&mut journal.messages);
        let entries = Vec::from_iter(all.iter().filter_map(Message::entry));
        let stopped = payer.pay(goal, entries.into_iter().cloned().map(Ok), journal).await;
        journal.messages = all;
        stopped
    };
    let stopped = send(Vec::new(), journal).await?;
    if stopped.is_some() || args.status {
        return Ok(stopped);
    }

    let history = History::of(journal);
    let mut book = Book::of(&history);
    arrivals.iter().for_each(|arrival| book.note(arrival.subject()));
    let is_due = |arrival: &&mut Arrival| {
        let may_try_again = |nth| {
            args.again && !history.has_succeeded(nth) && !book.is_withdrawn(arrival.subject())
        };
        !matches!(arrival.request, Ok(Request::Cancel(_)))
            && arrival.latest.is_none_or(may_try_again)
    };
    let due = Vec::from_iter(arrivals.iter_mut().filter(is_due));
    let resolve = async |assets: &Assets| {
        let names = iso::names::read(args.names.as_deref(), assets)?;
        let tolerances = tolerance::parse(&args.tolerance, assets)?;
        Ok((terms::of_all(&due, &names, assets, session).await?, names, tolerances))
    };
    let (_, (terms, names, tolerances)) = Assets::naming(session, resolve).await?;
    book.amounts_to_take = tolerance::amounts(&terms, &tolerances, session).await?;
    let instructions = book.decide(due, terms);
    if args.again {
        journal.failed.iter().try_for_each(Results::remove)?;
    }
    let mut stopped = send(instructions, journal).await?;
    for attempt in 0..TRIES_TO_CANCEL {
        if stopped.is_some() {
            break;
        }
        let again = args.again && attempt == 0;
        let cancellations =
            cancelling::decide(arrivals, &History::of(journal), again, &names, session).await?;
        if cancellations.is_empty() {
            break;
        }
        stopped = send(cancellations, journal).await?;
    }
    Ok(stopped)
}

/// Answers the messages that were refused here, of which the export will never know.
fn reject(messages: &[Message], out: &Path) -> Result<()> {
    let Some(first) = messages.first() else { return Ok(()) };
    let name =
        format!("refusals of the journal that began at {} with {}", first.time, first.content);
    let mut outbox = Outbox::open(out)?;
    for message in messages.iter().skip(outbox.told(&name)?) {
        if let (Some(subject), Decision::Refused(reason)) = (message.subject, &message.decision) {
            outbox.add(&outgoing::rejection(subject, reason))?;
        }
    }
    outbox.commit(&name, &messages.len())?;
    Ok(())
}

/// A row for each file in the folder, and for each message of this run whose file has gone or changed.
async fn write_results(
    report: &mut Report,
    arrivals: &[Arrival],
    history: &History<'_>,
    first_unfinished: usize,
    session: &Session,
) -> Result<()> {
    let is_there = |message: &Message| {
        let found = arrivals.binary_search_by_key(&&message.file, |arrival| &arrival.file);
        found.is_ok_and(|place| arrivals[place].content == message.content)
    };
    let messages = history.messages.iter().enumerate().skip(first_unfinished);
    let gone = messages
        .filter(|(_, message)| !is_there(message))
        .map(|(nth, message)| (&*message.file, Some(nth)));
    let rows =
        Vec::from_iter(gone.chain(arrivals.iter().map(|arrival| (&*arrival.file, arrival.latest))));
    let sent = rows.iter().filter_map(|&(_, nth)| history.sent(nth?));
    report.learn_the_present(sent.map(|(entry, fate)| Ok((entry.clone(), fate))), session).await?;

    let mut refusals = 0;
    for (file, nth) in rows {
        let message = nth.map(|nth| &history.messages[nth]);
        if let Some(Message { subject, decision: Decision::Refused(reason), .. }) = message {
            refusals += 1;
            if refusals <= REFUSALS_SHOWN {
                output::note(tallyrun_protocol::printable(&format!("refused {file}: {reason}")));
            }
            let reference = subject.map(|subject| subject.reference()).unwrap_or_default();
            report
                .add_with(RowResult::refused(reference), Origin { file, reason: &reason.text })?;
        } else {
            let sent = nth.and_then(|nth| history.sent(nth));
            let row = sent.map_or_else(RowResult::unsent, |(entry, fate)| report.row(entry, fate));
            report.add_with(row, Origin { file, reason: "" })?;
        }
    }
    Ok(())
}
