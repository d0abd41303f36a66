//! `tallyrun submit FOLDER`: ISO 20022 messages, each instructed once.
//!
//! A folder's files come and go, so its journal also has the rows: what each message was taken to mean is on
//! disk before anything is signed for it. That decision binds only once it is signed. A run first finds out what
//! became of the envelopes in doubt, drops all other rows without a result, and decides from the files that are there.

mod abandoned;
mod answers;
mod book;
mod cancelling;
mod doubt;
mod history;
mod inbox;
mod instructing;
mod intents;
mod likeness;
mod note;
mod records;
mod survey;
mod terms;
mod tolerance;
mod twins;
mod waivers;

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use serde::Serialize;
use tallyrun_iso20022::incoming::Request;
use tallyrun_protocol::Digest;
use tallyrun_sender::{Group, Results, Subject};

use self::{
    history::{Decision, History, Message, Run},
    inbox::Arrival,
    instructing::{IfBlocked, Instructor},
    note::Note,
    records::{Event, Journal},
    survey::{Foreign, Survey},
    terms::{Due, Terms, Vocabulary},
};
use super::{
    Args, journal,
    payer::Payer,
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
        args.totals.total.is_none() && args.ignore.is_empty() && !args.another,
        "--total, --ignore and --another are for a CSV file"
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
        Subject { file: Digest::of_bytes("iso20022-folder", b""), rows: None },
    )?;
    session.also_keep_epochs(journal.keeper())?;
    let note = Note::of(&folder, &session)?;
    let mut arrivals = inbox::read(&folder)?;
    if let Some(rows) = args.totals.rows {
        ensure!(
            rows == arrivals.len(),
            "the folder has {} messages, and --rows says {rows}",
            arrivals.len()
        );
    }

    let mut report = Report::begin(path, &journal)?;
    let first_unfinished = history::first_unfinished(&journal);
    let payer = Payer {
        signers: &args.signers,
        session: &session,
        assets: &Assets::of_genesis(&session.genesis),
        envelopes_at_once: ENVELOPES_AT_ONCE,
    };
    let work = async |journal: &mut Journal| match args.status {
        true => Ok(payer.sender().inspect(journal).await?),
        false => take_and_send(args, &mut arrivals, journal, &note, &payer).await,
    };
    report.run(&mut journal, &session, work).await?;
    inbox::recall(&mut arrivals, &journal.book.messages);
    let history = History::of(&journal);
    note.update(&history, &session)?;
    if let Some(out) = &args.out {
        answers::write(&history, out)?;
    }
    write_results(&mut report, &arrivals, &history, first_unfinished, &session).await?;
    report.finish(&mut journal, output)
}

/// Instructions go first, then requests to cancel, and then the corrections that waited for those. Each step
/// decides by the results of the one before, so it waits for them.
async fn take_and_send(
    args: &Args,
    arrivals: &mut [Arrival],
    journal: &mut Journal,
    note: &Note,
    payer: &Payer<'_>,
) -> Result<()> {
    payer.sender().resolve(journal).await?;
    if history::first_unfinished(journal) < journal.book.messages.len() {
        journal.drop_unsent()?;
    }
    take(abandoned::refusals(arrivals, journal, payer.session).await?, journal)?;
    let gone = inbox::newly_gone(arrivals, &journal.book.messages);
    if !gone.is_empty() {
        journal.record(Event::Gone(gone))?;
    }
    inbox::recall(arrivals, &journal.book.messages);
    let links = inbox::unrecorded_links(arrivals, &journal.book.messages);
    if !links.is_empty() {
        journal.record(Event::Linked(links))?;
    }

    let (run, session) = (Run(journal.book.messages.len()), payer.session);
    let history = History::of(journal);
    let is_due = |arrival: &Arrival| {
        arrival.latest.is_none_or(|nth| args.again && !history.has_succeeded(nth))
            && !matches!(arrival.request, Ok(Request::Cancel(_)))
    };
    let places = Vec::from_iter((0..arrivals.len()).filter(|&place| is_due(&arrivals[place])));
    let resolve = async |assets: &Assets| {
        let names = iso::names::read(args.names.as_deref(), assets)?;
        let tolerances = tolerance::parse(&args.tolerance, assets)?;
        let mut requests =
            arrivals.iter().filter_map(|it| it.request.as_ref().ok()?.cancellation());
        requests.try_for_each(|request| terms::check_known(request, &names, assets))?;
        let due = Vec::from_iter(places.iter().map(|&place| &arrivals[place]));
        Ok((terms::of_all(&due, &names, assets, session).await?, names, tolerances))
    };
    let (assets, (terms, names, tolerances)) = Assets::naming(session, resolve).await?;
    let vocabulary = &Vocabulary { names, assets };
    let amounts_to_take = tolerance::amounts(&terms, &tolerances, session).await?;
    let due = undecided(run, &places, &terms, arrivals);
    let requests = cancelling::references(arrivals, &history, args.again);
    let survey =
        &Survey::take((&due, &requests), arrivals, &history, &journal.book.foreign, session)
            .await?;
    let are_uncorrected = args.uncorrected;
    let instructor = Instructor {
        run,
        session,
        vocabulary,
        survey,
        note,
        again: args.again,
        amounts_to_take,
        tolerances,
        are_uncorrected,
    };
    let instructions = async |if_blocked, arrivals: &[Arrival], journal: &Journal| {
        let due = undecided(run, &places, &terms, arrivals);
        if due.is_empty() {
            return Ok(Vec::new());
        }
        instructor.decide(&due, arrivals, &History::of(journal), if_blocked).await
    };

    let messages = instructions(IfBlocked::Wait, arrivals, journal).await?;
    if args.again {
        journal.failed.iter().try_for_each(Results::remove)?;
    }
    send(messages, arrivals, journal, payer).await?;
    // Only now, since the files that this run has found must not pass for later ones.
    let found = survey.news();
    if !found.is_empty() {
        journal.record(Event::Found(found))?;
    }
    for attempt in 0..TRIES_TO_CANCEL {
        let (history, again) = (History::of(journal), args.again && attempt == 0);
        let messages =
            cancelling::decide(arrivals, &history, (run, again), vocabulary, survey, note, session)
                .await?;
        if messages.is_empty() {
            break;
        }
        send(messages, arrivals, journal, payer).await?;
    }
    let messages = instructions(IfBlocked::Refuse, arrivals, journal).await?;
    send(messages, arrivals, journal, payer).await
}

/// Those of the arrivals at these places on which this run has not decided yet.
fn undecided<'a>(
    run: Run,
    places: &[usize],
    terms: &[Terms],
    arrivals: &'a [Arrival],
) -> Vec<Due<'a>> {
    let all = places.iter().map(|&place| &arrivals[place]).zip(terms);
    let left = all.filter(|(arrival, _)| arrival.latest.is_none_or(|nth| nth < run.0));
    left.map(|(arrival, terms)| Due { arrival, terms: terms.clone() }).collect()
}

fn take(mut messages: Vec<Message>, journal: &mut Journal) -> Result<()> {
    while !messages.is_empty() {
        let count = messages.len().min(MESSAGES_PER_LINE);
        journal.record(Event::Taken(messages.drain(..count).collect()))?;
    }
    Ok(())
}

async fn send(
    messages: Vec<Message>,
    arrivals: &mut [Arrival],
    journal: &mut Journal,
    payer: &Payer<'_>,
) -> Result<()> {
    if messages.is_empty() {
        return Ok(());
    }
    let rows = Vec::from_iter(messages.iter().filter_map(Message::entry).cloned());
    take(messages, journal)?;
    inbox::recall(arrivals, &journal.book.messages);
    let count = rows.len();
    let groups = rows.into_iter().map(|row| Ok(Group { entries: vec![row], ..Group::default() }));
    Ok(payer.pay(count, &[], groups, journal).await?)
}

/// A row for each file in the folder, and for each message of this run whose file has gone or changed.
async fn write_results(
    report: &mut Report,
    arrivals: &[Arrival],
    history: &History<'_>,
    first_unfinished: usize,
    session: &Session,
) -> Result<()> {
    let messages = history.messages.iter().enumerate().skip(first_unfinished);
    let gone = messages
        .filter(|(_, message)| !message.is_dropped() && !inbox::has(arrivals, message))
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
