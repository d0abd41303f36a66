//! The file of results: where it goes, and what it says of each row.

use std::{
    collections::BTreeMap,
    fs,
    io::Seek,
    path::{Path, PathBuf},
};

use anyhow::{Result, bail, ensure};
use serde::Serialize;
use serde_json::json;
use tallyrun_protocol::{Digest, Entry, Height, Outcome, Reference};
use tallyrun_sender::{Book, Fate, Journal, Results, Sent, Stop};
use tempfile::SpooledTempFile;

use super::{interrupt::Interrupt, journal, present::Present, spool};
use crate::{
    files, instructions,
    output::{self, Exit, Output},
    report,
    session::Session,
};

#[derive(Default, Serialize)]
pub(super) struct RowResult {
    row: usize,
    reference: Reference,
    /// The outcome, or `unknown` or `unsent`.
    pub result: String,
    height: Option<Height>,
    index: Option<u32>,
    envelope: Option<Digest>,
    /// The id by which `tallyrun ending` finds the end of an instruction.
    instruction: Option<Digest>,
    /// What has become of it since.
    now: String,
    #[serde(skip)]
    has_failed: bool,
}

impl RowResult {
    /// Of a message that was never a row.
    pub(super) fn without_an_entry(reference: Reference, result: &str, has_failed: bool) -> Self {
        Self { reference, result: result.into(), now: result.into(), has_failed, ..Self::default() }
    }
}

/// Where the results of `file` go. Whatever is there will be removed.
pub(super) fn path(file: &Path, given: Option<&Path>, begun: Option<&Sent>) -> Result<PathBuf> {
    let path = given.map_or_else(|| unshared_path(file, begun), |given| Ok(given.into()))?;
    let is_file = fs::canonicalize(&path).ok() == Some(fs::canonicalize(file)?);
    let is_journal = path.to_string_lossy().ends_with(&format!(".{}", journal::EXTENSION));
    ensure!(
        !is_file && !is_journal && !journal::beside(&path).exists(),
        "{} is a bulk file or a journal; give --results another file",
        path.display()
    );
    Ok(path)
}

/// `pay` and `pay.csv` have the same usual name for their results. Neither may replace the other's.
fn unshared_path(file: &Path, begun: Option<&Sent>) -> Result<PathBuf> {
    let usual = usual_path(file);
    let is_twin = |other: &PathBuf| {
        other != file && usual_path(other) == usual && journal::beside(other).exists()
    };
    let names = [file.with_extension(""), file.with_added_extension("csv")];
    let Some(twin) = names.into_iter().find(is_twin) else { return Ok(usual) };
    let Some(sent) = begun else {
        bail!("{} is for the results of {}; give --results FILE", usual.display(), twin.display());
    };
    let first = match sent.recorded_fate(0) {
        Fate::Certified { envelope, .. } | Fate::Unknown(envelope) => Some(envelope),
        Fate::Lost | Fate::Unsent => None,
    };
    let is_ours = |results: String| first.is_some_and(|id| results.contains(&id.to_string()));
    let is_free = fs::read_to_string(&usual).ok().is_none_or(is_ours);
    Ok(if is_free { usual } else { file.with_added_extension("results") })
}

fn usual_path(file: &Path) -> PathBuf {
    if file.extension().is_some_and(|extension| extension == "csv") {
        return file.with_extension("results.csv");
    }
    file.with_added_extension("results.csv")
}

/// Why a run has ended before all rows had results.
struct Stopped {
    exit: Exit,
    reason: String,
    is_behind: bool,
}

impl Stopped {
    /// Any other error is given back.
    fn by(error: anyhow::Error, sent: &Sent) -> Result<Self> {
        let nothing_settles = sent.results() == 0 && sent.in_doubt().next().is_none();
        let stop = error.downcast::<Stop>()?;
        let is_behind = matches!(stop, Stop::Behind(_));
        let (exit, reason) = match stop {
            Stop::Failed(error) if !sent.has_signed() => return Err(error),
            Stop::Failed(error) => (Exit::NotKnown, format!("{error:#}")),
            Stop::Unanswered { refusal, last_failure } => {
                (Exit::NotKnown, report::not_known(refusal.as_ref(), last_failure.as_deref()))
            }
            Stop::Expired if nothing_settles => (Exit::Expired, stop.to_string()),
            Stop::Refused(ref series, outcome) => {
                let exit = if nothing_settles { Exit::NotSettled } else { Exit::NotKnown };
                match outcome {
                    Outcome::Unauthorized => {
                        (exit, format!("{stop}; give the key of party {} too", series.party))
                    }
                    _ => (exit, stop.to_string()),
                }
            }
            _ => (Exit::NotKnown, stop.to_string()),
        };
        Ok(Self { exit, reason, is_behind })
    }
}

/// One run's results, as they are written and summed up.
pub(super) struct Report {
    path: PathBuf,
    csv: csv::Writer<SpooledTempFile>,
    interrupt: Interrupt,
    stopped: Option<Stopped>,
    /// Otherwise a copy of the journal may have sent what this one has as unsent or failed.
    pub is_whole: bool,
    present: Present,
    is_first_run: bool,
    /// How many results the journal had before this run.
    earlier_results: usize,
    earlier_rows: usize,
    rows: usize,
    failures: usize,
    counts: BTreeMap<String, usize>,
    counts_now: BTreeMap<String, usize>,
}

impl Report {
    pub(super) fn begin(path: PathBuf, journal: &Journal<impl Book>) -> Result<Self> {
        // Once anything has been sent, earlier results may call rows unsent that are paid.
        files::remove(&path)?;
        journal.unsent.iter().try_for_each(Results::remove)?;
        Ok(Self {
            csv: csv::Writer::from_writer(spool::scratch_beside(&path)?),
            path,
            interrupt: Interrupt::listen()?,
            stopped: None,
            is_whole: true,
            present: Present::default(),
            is_first_run: !journal.sent.has_signed(),
            earlier_results: journal.sent.results(),
            earlier_rows: 0,
            rows: 0,
            failures: 0,
            counts: BTreeMap::new(),
            counts_now: BTreeMap::new(),
        })
    }

    /// Does all of a run's sending, until that ends or is interrupted.
    pub(super) async fn run<B: Book>(
        &mut self,
        journal: &mut Journal<B>,
        session: &Session,
        work: impl AsyncFnOnce(&mut Journal<B>) -> Result<()>,
    ) -> Result<()> {
        if let Err(error) = self.interrupt.or(work(journal)).await {
            self.stopped = Some(Stopped::by(error, &journal.sent)?);
            journal.sent.doubt_if_an_epoch_has_ended(&session.client.verifier().epochs());
        }
        self.is_whole = journal.sent.is_whole();
        Ok(())
    }

    /// The results of a first run are fresh, so it asks nothing.
    pub(super) async fn learn_the_present(
        &mut self,
        rows: impl Iterator<Item = Result<(Entry, Fate)>>,
        session: &Session,
    ) -> Result<()> {
        if self.is_first_run {
            return Ok(());
        }
        if self.stopped.is_some() {
            self.present.give_up();
            return Ok(());
        }
        for row in rows {
            if let (entry, Fate::Certified { outcome, height, .. }) = row? {
                self.present.watch(&entry, outcome, height);
            }
        }
        let ask = async {
            if let Err(error) = self.present.ask(session).await {
                output::note(format!(
                    "warning: cannot tell what has become of the instructions: {error:#}"
                ));
            }
            Ok(())
        };
        if let Err(error) = self.interrupt.or(ask).await {
            self.stopped = Some(Stopped::by(error, &Sent::default())?);
            self.present.give_up();
        }
        Ok(())
    }

    pub(super) fn row(&mut self, entry: &Entry, fate: Fate) -> RowResult {
        let mut row = RowResult {
            reference: entry.reference,
            instruction: instructions::id_of(entry),
            ..RowResult::default()
        };
        let may_be_outdated = !self.is_whole && (fate == Fate::Unsent || fate.has_failed());
        let fate = if may_be_outdated { Fate::Lost } else { fate };
        match fate {
            Fate::Certified { outcome, height, index, envelope, nth_result } => {
                self.earlier_rows += usize::from(nth_result < self.earlier_results);
                row.result = outcome.to_string();
                row.has_failed = outcome.is_failure();
                row.height = Some(height);
                row.index = Some(index);
                row.envelope = Some(envelope);
            }
            Fate::Unknown(envelope) => {
                row.result = "unknown".into();
                row.envelope = Some(envelope);
            }
            Fate::Lost => row.result = "unknown".into(),
            Fate::Unsent => row.result = "unsent".into(),
        }
        let now = fate.outcome().and_then(|outcome| self.present.of(entry, outcome));
        row.now = now.unwrap_or(&row.result).into();
        row
    }

    pub(super) fn add(&mut self, row: RowResult) -> Result<()> {
        let row = self.counted(row);
        Ok(self.csv.serialize(row)?)
    }

    pub(super) fn add_with(&mut self, row: RowResult, more_columns: impl Serialize) -> Result<()> {
        let row = self.counted(row);
        Ok(self.csv.serialize((row, more_columns))?)
    }

    fn counted(&mut self, row: RowResult) -> RowResult {
        self.rows += 1;
        self.failures += usize::from(row.has_failed);
        *self.counts.entry(row.result.clone()).or_default() += 1;
        *self.counts_now.entry(row.now.clone()).or_default() += 1;
        RowResult { row: self.rows, ..row }
    }

    pub(super) fn finish(self, journal: &mut Journal<impl Book>, output: Output) -> Result<Exit> {
        let Self { path, rows, counts, counts_now, earlier_rows: earlier, stopped, .. } = self;
        let mut csv = self.csv.into_inner()?;
        if counts.contains_key("unsent") || self.failures > 0 {
            csv.rewind()?;
            journal.will_report(Results::new(&path, &mut csv)?, counts.contains_key("unsent"))?;
        }
        csv.rewind()?;
        files::replace_from(&path, csv)?;

        let tally = |counts: &BTreeMap<String, usize>| {
            Vec::from_iter(counts.iter().map(|(word, count)| format!("{count} {word}"))).join(", ")
        };
        let noun = if rows == 1 { "row" } else { "rows" };
        let mut text = format!("{rows} {noun}: {}; see {}", tally(&counts_now), path.display());
        if earlier > 0 {
            text += &format!(
                "\n{earlier} of them have their results from an earlier run, and were not sent again"
            );
        }
        match &stopped {
            Some(stop) if stop.is_behind => text += &format!("\nstopped: {}", stop.reason),
            Some(stop) => {
                text += &format!("\nstopped: {}\nRun the same command again to go on.", stop.reason)
            }
            None if counts.contains_key("unknown") => {
                text += "\nThe rows that are `unknown` have run, and are never sent again. Validators have pruned \
                         their results, which `tallyrun recover --postgres` finds."
            }
            None if self.failures > 0 => {
                text += &format!(
                    "\n{} failed; once the cause is mended, --again tries them once more",
                    self.failures
                )
            }
            None => {}
        }
        let value = json!({
            "rows": rows, "counts": counts, "now": counts_now, "earlier": earlier, "results": path,
            "stopped": stopped.as_ref().map(|stop| &stop.reason),
        });
        output.print(&value, text);
        Ok(match stopped {
            Some(stop) => stop.exit,
            None if counts.contains_key("unsent") || counts.contains_key("unknown") => {
                Exit::NotKnown
            }
            None if self.failures > 0 => Exit::NotSettled,
            None => Exit::Done,
        })
    }
}
