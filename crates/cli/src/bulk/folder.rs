//! `tallyrun submit FOLDER`: ISO 20022 messages, each instructed once.
//!
//! Each envelope is a turn of the folder's series, and its note has the decisions that it carries out. A decision
//! counts only once its turn has run. So a run first proves that its journal has all turns, and then decides on the
//! files that are there.

mod answers;
mod book;
mod cancelling;
mod decisions;
mod fence;
mod history;
mod holding;
mod inbox;
mod instructing;
mod intents;
mod likeness;
mod old_lines;
mod series;
mod survey;
mod terms;
mod tolerance;
mod traces;
mod twins;
mod waivers;

use std::{
    cell::Cell,
    collections::HashSet,
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
use serde::Serialize;
use tallyrun_export::DatabaseUrl;
use tallyrun_iso20022::incoming::Request;
use tallyrun_protocol::Timestamp;

pub(super) use self::series::Naming;
use self::{
    decisions::{Decision, Journal, Message},
    history::History,
    inbox::Arrival,
    instructing::{IfBlocked, Instructor},
    terms::{Due, Terms, Vocabulary},
};
use super::{
    Args,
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
const TRIES_OF_A_REQUEST: usize = 3;
const REFUSALS_SHOWN: usize = 100;

#[derive(clap::Args)]
#[group(id = "folder")]
pub(super) struct Options {
    #[command(flatten)]
    naming: Naming,
    /// Begin the series afresh, for a successor of its folder or if its turns cannot be recovered. Trades up to its latest trade date are then held back
    #[arg(long, conflicts_with = "status", help_heading = "ISO 20022")]
    new: bool,
    /// Your export, in which a folder that joins its series looks for instructions that its journal lacks
    #[arg(long, alias = "export", value_name = "URL", help_heading = "ISO 20022")]
    postgres: Option<DatabaseUrl>,
}

impl Options {
    pub(super) fn is_given(&self) -> bool {
        let Naming { party, series } = self.naming;
        party.is_some() || series.is_some() || self.new || self.postgres.is_some()
    }
}

/// One run.
struct Folder<'a> {
    path: &'a Path,
    args: &'a Args,
    payer: &'a Payer<'a>,
    session: &'a Session,
    arrivals: Vec<Arrival>,
    /// If not, a file on which the journal has no decision may have been sent all the same.
    is_whole: Cell<bool>,
}

#[derive(Serialize)]
struct Origin<'a> {
    file: &'a str,
    /// Why it was refused or held back.
    reason: &'a str,
}

pub(super) async fn submit(args: &Args, output: Output) -> Result<Exit> {
    ensure!(
        args.totals.total.is_none() && args.ignore.is_empty() && !args.another,
        "--total, --ignore and --another are for a CSV file"
    );
    let session = &args.connection.open_for(&args.signers)?;
    let path: PathBuf = args.file.canonicalize()?;
    let is_the_folder = |out: &Path| out.canonicalize().is_ok_and(|out| out == path);
    ensure!(
        !args.out.as_deref().is_some_and(is_the_folder),
        "give --out another folder than the one that is read"
    );
    let results = results::path(&path, args.results.as_deref(), None)?;
    let mut journal = series::open(&path, &args.folder.naming, session)?;
    let arrivals = inbox::read(&path)?;
    if let Some(rows) = args.totals.rows {
        let count = arrivals.len();
        ensure!(rows == count, "the folder has {count} messages, and --rows says {rows}");
    }

    let mut report = Report::begin(results, &journal)?;
    let first_unfinished = journal.book.first_unfinished(&journal.sent);
    // Plain envelopes go one at a time, because a note names earlier messages by their places.
    let payer = &Payer {
        signers: &args.signers,
        session,
        assets: &Assets::of_genesis(&session.genesis),
        envelopes_at_once: 1,
    };
    let mut folder = Folder { path: &path, args, payer, session, arrivals, is_whole: false.into() };
    let work = async |journal: &mut Journal| {
        folder.catch_up(journal).await?;
        if args.status { Ok(()) } else { folder.take_and_send(journal).await }
    };
    report.run(&mut journal, session, work).await?;
    folder.is_whole.set(folder.is_whole.get() && journal.sent.is_whole());
    folder.recall(&journal);
    if folder.is_whole.get() {
        folder.answer(&journal)?;
    }
    journal.book.add_those_in_doubt(&journal.sent);
    inbox::recall(&mut folder.arrivals, &journal.book.messages);
    folder.write_results(&mut report, &History::of(&journal), first_unfinished).await?;
    report.finish(&mut journal, output)
}

impl Folder<'_> {
    /// Instructions go first, then requests, and then the corrections that waited for those. Each step decides by the
    /// results of the one before, so it waits for them.
    async fn take_and_send(&mut self, journal: &mut Journal) -> Result<()> {
        let &mut Self { args, session, .. } = self;
        self.recall(journal);
        let (arrivals, history) = (&self.arrivals, History::of(journal));
        let is_due = |arrival: &Arrival| {
            arrival.latest.is_none_or(|nth| args.again && !history.has_succeeded(nth))
                && !matches!(arrival.request, Ok(Request::Cancel(_) | Request::Hold(_)))
        };
        let places = Vec::from_iter((0..arrivals.len()).filter(|&place| is_due(&arrivals[place])));
        let resolve = async |assets: &Assets| {
            let names = iso::names::read(args.names.as_deref(), assets)?;
            let tolerances = tolerance::parse(&args.tolerance, assets)?;
            let mut requests =
                arrivals.iter().filter_map(|arrival| arrival.request.as_ref().ok()?.cancellation());
            requests.try_for_each(|request| terms::check_known(request, &names, assets))?;
            let due = Vec::from_iter(places.iter().map(|&place| &arrivals[place]));
            let has_holds = journal.series().is_some();
            let terms = terms::of_all(&due, &names, assets, has_holds, session).await?;
            Ok((terms, names, tolerances))
        };
        let (assets, (terms, names, tolerances)) = Assets::naming(session, resolve).await?;
        let vocabulary = &Vocabulary { names, assets };
        let amounts_to_take = tolerance::amounts(&terms, &tolerances, session).await?;
        let (first, run) = (journal.book.messages.len(), journal.book.next_run());
        self.join(&self.undecided(first, &places, &terms), journal).await?;
        self.recall(journal);

        let are_uncorrected = args.uncorrected;
        let instructor = Instructor { run, session, vocabulary, amounts_to_take, are_uncorrected };
        let instructions = async |if_blocked, folder: &Self, journal: &Journal| {
            let due = folder.undecided(first, &places, &terms);
            if due.is_empty() {
                return Ok(Vec::new());
            }
            instructor.decide(&due, &folder.arrivals, &History::of(journal), if_blocked).await
        };
        let messages = instructions(IfBlocked::Wait, self, journal).await?;
        if args.again {
            journal.failed.iter().try_for_each(tallyrun_sender::Results::remove)?;
        }
        self.send(messages, journal).await?;
        for attempt in 0..TRIES_OF_A_REQUEST {
            let again = args.again && attempt == 0;
            let history = History::of(journal);
            let holds = holding::decide(self, &history, (run, again), vocabulary).await?;
            self.send(holds, journal).await?;
            let history = History::of(journal);
            let requests = cancelling::decide(self, &history, (run, again), vocabulary).await?;
            self.send(requests, journal).await?;
        }
        let messages = instructions(IfBlocked::Refuse, self, journal).await?;
        self.send(messages, journal).await
    }

    /// Those of the arrivals at these places on which this run, which began at the message `first`, is yet to decide.
    fn undecided(&self, first: usize, places: &[usize], terms: &[Terms]) -> Vec<Due<'_>> {
        let all = places.iter().map(|&place| &self.arrivals[place]).zip(terms);
        let is_left = |arrival: &Arrival| {
            arrival.held_back.is_none() && arrival.latest.is_none_or(|nth| nth < first)
        };
        let left = all.filter(|(arrival, _)| is_left(arrival));
        left.map(|(arrival, terms)| Due { arrival, terms: terms.clone() }).collect()
    }

    fn recall(&mut self, journal: &Journal) {
        inbox::recall(&mut self.arrivals, &journal.book.messages);
        fence::hold_back(&mut self.arrivals, journal, self.args.uncorrected);
    }

    async fn send(&mut self, mut messages: Vec<Message>, journal: &mut Journal) -> Result<()> {
        let Some(last) = messages.last_mut() else { return Ok(()) };
        last.facts.has_more = false;
        let count = messages.iter().filter_map(Message::entry).count();
        let heading = self.heading(journal, None);
        let groups = messages.iter().map(|message| Ok(message.group(None)));
        self.payer.pay(count, &heading, groups, journal).await?;
        inbox::recall(&mut self.arrivals, &journal.book.messages);
        Ok(())
    }

    /// No instruction with a later trade date is sent.
    fn tomorrow(&self) -> Timestamp {
        self.session.client.now() + Timestamp::DAY_MS
    }

    fn answer(&self, journal: &Journal) -> Result<()> {
        let history = History::of(journal);
        if journal.series().is_none() {
            traces::keep(self.path, &history, self.session)?;
        }
        self.args.out.as_deref().map_or(Ok(()), |out| answers::write(&history, out))
    }

    /// A row for each file in the folder, and for each message of this run whose file has gone or changed.
    async fn write_results(
        &self,
        report: &mut Report,
        history: &History<'_>,
        first_unfinished: usize,
    ) -> Result<()> {
        let present: HashSet<_> = self.arrivals.iter().map(|arrival| arrival.identity).collect();
        let gone = (history.messages.iter().enumerate().skip(first_unfinished))
            .filter(|(_, message)| !message.is_dropped() && !present.contains(&message.identity))
            .map(|(nth, message)| (&*message.file, Some(nth), None));
        let files =
            self.arrivals.iter().map(|arrival| (&*arrival.file, arrival.latest, Some(arrival)));
        let rows = Vec::from_iter(gone.chain(files));
        let sent = rows.iter().filter_map(|&(_, nth, _)| history.sent(nth?));
        let sent = sent.map(|(entry, fate)| Ok((entry.clone(), fate)));
        report.learn_the_present(sent, self.session).await?;

        let mut refusals = 0;
        for (file, nth, arrival) in rows {
            let message = nth.map(|nth| &history.messages[nth]);
            let subject = arrival.map_or(message.and_then(|gone| gone.subject), Arrival::subject);
            let reference = subject.map(|subject| subject.reference()).unwrap_or_default();
            let unsent =
                |word, has_failed| RowResult::without_an_entry(reference, word, has_failed);
            let held_back = arrival.and_then(|arrival| arrival.held_back.as_deref());
            let sent = nth.and_then(|nth| history.sent(nth));
            let has_gone_through = sent.is_some_and(|(_, fate)| !fate.has_failed());
            let (row, reason) = match (sent, message.map(|message| &message.decision), held_back) {
                _ if !self.is_whole.get() && !has_gone_through => (unsent("unknown", false), ""),
                (Some((entry, fate)), ..) => (report.row(entry, fate), ""),
                (_, Some(Decision::Refused(reason)), _) => (unsent("refused", true), &*reason.text),
                (.., Some(reason)) => (unsent("held_back", true), reason),
                _ => (unsent("unsent", false), ""),
            };
            refusals += usize::from(!reason.is_empty());
            if !reason.is_empty() && refusals <= REFUSALS_SHOWN {
                let verb = row.result.replace('_', " ");
                output::note(tallyrun_protocol::printable(&format!("{verb} {file}: {reason}")));
            }
            report.add_with(row, Origin { file, reason })?;
        }
        Ok(())
    }
}
