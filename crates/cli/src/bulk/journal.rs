//! What has been signed for a bulk file, and what came of it: a line of JSON for each event.
//!
//! An envelope is on disk before it is sent, and rows get a second envelope only when the first is
//! proven to have expired or they are proven to have failed. So no crash can make a row settle twice.
//!
//! Retired keys could forge that proof for a run that has forgotten their epoch's end, as one with another home
//! folder has. So the journal also names the latest end that was verified.

use std::{
    collections::{BTreeSet, VecDeque},
    ffi::OsStr,
    fmt,
    fs::{File, TryLockError},
    io::{BufRead, BufReader, ErrorKind, Read, Seek, Write},
    os::unix::ffi::{OsStrExt, OsStringExt},
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard},
};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tallyrun_protocol::{
    CertifiedResult, CheckpointProof, Digest, Envelope, Epoch, Epochs, ExpiryStatement, Reference,
    Timestamp,
};

use super::folder::{Foreign, Message};
use crate::files;

pub(crate) const EXTENSION: &str = "journal";

/// That of a folder is within it, so that no copy or move of the folder leaves it behind.
pub(crate) fn beside(file: &Path) -> PathBuf {
    if file.is_dir() {
        return file.join(format!(".{EXTENSION}"));
    }
    file.with_added_extension(EXTENSION)
}

/// Whether the journal has its first line, which names its file for good.
pub(crate) fn has_begun(path: &Path) -> Result<bool> {
    let mut line = Vec::new();
    match File::open(path).and_then(|file| BufReader::new(file).read_until(b'\n', &mut line)) {
        Err(error) if error.kind() != ErrorKind::NotFound => {
            Err(error).with_context(|| format!("cannot open the journal {}", path.display()))
        }
        _ => Ok(line.ends_with(b"\n")),
    }
}

/// If `path` is a journal of this network: the hash of its file, that file's first rows, and what it has signed.
pub(crate) fn peek(
    path: &Path,
    network: Digest,
) -> Option<(Digest, Option<Vec<Digest>>, impl Iterator<Item = Envelope>)> {
    if path.extension()? != EXTENSION || !path.is_file() {
        return None;
    }
    let lines = BufReader::new(File::open(path).ok()?);
    let mut events = serde_json::Deserializer::from_reader(lines).into_iter().map_while(Result::ok);
    let Event::Begun { network: theirs, file, rows } = events.next()? else { return None };
    let signed = events.filter_map(|event| match event {
        Event::Signed(bytes) => Envelope::parse(bytes.into()).ok(),
        _ => None,
    });
    (theirs == network).then_some((file, rows, signed))
}

/// False only if no run has signed any row of `file`. It also answers for a journal that is held or damaged.
pub(crate) fn may_have_paid(file: &Path) -> bool {
    let path = beside(file);
    let Ok(journal) = File::open(&path) else { return path.exists() };
    let mut events = serde_json::Deserializer::from_reader(BufReader::new(journal)).into_iter();
    events.any(|event| {
        !matches!(
            event,
            Ok(Event::Begun { .. }
                | Event::Ended(_)
                | Event::Unsent(_)
                | Event::Failed(_)
                | Event::Taken(_)
                | Event::Gone(_)
                | Event::Linked(_)
                | Event::Found(_)
                | Event::Dropped)
        )
    })
}

/// The error for a journal that was begun for other bytes, or in another network.
#[derive(Debug)]
pub(crate) struct OtherFile(PathBuf);

impl fmt::Display for OtherFile {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(
            formatter,
            "the journal {} is of other rows or another network, and those may have been paid; put the \
             file back as it was and finish it, and put only rows that it lacks or that failed in a new \
             file. Under another name, or without the journal, every row could be paid again",
            self.0.display()
        )
    }
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Event {
    Begun {
        network: Digest,
        file: Digest,
        /// Those of its [beginning](super::repeats::Beginning). Release 0.4.0 did not record them.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        rows: Option<Vec<Digest>>,
    },
    /// Only a folder's journal has these.
    Taken(Vec<Message>),
    /// Nor has any other these. The rows of the gap, or else all without a result, are no longer rows.
    Dropped,
    /// Nor these. The files of the requests to cancel at these places were no longer in the folder.
    Gone(Vec<usize>),
    /// Nor these. The messages at these places have links, which release 0.4.0 did not record.
    Linked(Vec<(usize, Vec<Reference>)>),
    /// Nor these. The ledger has these sides, which this journal has not signed.
    Found(Vec<Foreign>),
    Signed(#[serde(with = "hex")] Vec<u8>),
    Certified(Box<CertifiedResult>),
    Expired(Vec<ExpiryStatement>),
    /// For the results at these places, proofs that rest on the end of their epoch.
    Renewed(Vec<(usize, CheckpointProof)>),
    /// Results that call rows unsent are about to be written.
    Unsent(Results),
    /// The same for results that call rows failed.
    Failed(Results),
    /// The id of the checkpoint that ended an epoch. It vouches for all ends before it.
    Ended(Digest),
    /// All rows have results, and a round begins for those that have failed, but for these.
    Again {
        except: BTreeSet<usize>,
    },
}

/// A file of results, and the hash of what was put there.
#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct Results {
    #[serde(with = "hex")]
    path: Vec<u8>,
    content: Digest,
}

impl Results {
    pub(crate) fn new(path: &Path, content: impl Read) -> Result<Self> {
        let path = std::path::absolute(path)?.into_os_string().into_vec();
        Ok(Self { path, content: Digest::of_reader("bulk-results", content)? })
    }

    /// Unless the name has since been used for something else.
    pub(crate) fn remove(&self) -> Result<()> {
        let path = Path::new(OsStr::from_bytes(&self.path));
        if path.is_file() && Self::new(path, files::open(path)?)?.content == self.content {
            files::remove(path)?;
        }
        Ok(())
    }
}

/// The file, which is also written by whichever task verifies the end of an epoch.
struct Log {
    path: PathBuf,
    file: File,
    /// A write has failed, and may have left part of a line, which only a new start cuts off.
    is_torn: bool,
    latest_end: Option<Digest>,
}

impl Log {
    fn append(&mut self, event: &Event) -> Result<()> {
        let line = serde_json::to_string(event)? + "\n";
        ensure!(!self.is_torn, "cannot write the journal {} again", self.path.display());
        self.is_torn = true;
        (self.file.write_all(line.as_bytes()).and_then(|()| self.file.sync_data()))
            .with_context(|| format!("cannot write the journal {}", self.path.display()))?;
        self.is_torn = false;
        Ok(())
    }

    fn end_missing_from(&self, epochs: &Epochs) -> Option<Digest> {
        self.latest_end.filter(|&id| epochs.ends().all(|end| end.id() != id))
    }

    fn remember(&mut self, epochs: &Epochs) -> Result<()> {
        if let Some(id) = epochs.ends().last().map(|end| end.id())
            && Some(id) != self.latest_end
            && self.end_missing_from(epochs).is_none()
        {
            self.append(&Event::Ended(id))?;
            self.latest_end = Some(id);
        }
        Ok(())
    }
}

pub(crate) struct Journal {
    log: Arc<Mutex<Log>>,
    pub messages: Vec<Message>,
    /// How many of them the last line had.
    just_taken: usize,
    pub foreign: Vec<Foreign>,
    /// The results of the rows from the first on, an envelope at a time.
    pub certified: Vec<CertifiedResult>,
    /// Where among those each round but the first begins, and the failed rows that it leaves out.
    pub later_rounds: Vec<(usize, BTreeSet<usize>)>,
    /// How many of them this run has verified itself.
    pub confirmed: usize,
    /// The latest epoch that was known when it did.
    confirmed_in: Option<Epoch>,
    /// The envelopes of the rows after those, which may have been sent. Their fates are recorded in this order.
    pub in_doubt: VecDeque<Envelope>,
    /// So many rows stand before those, since their envelope has expired. They are dropped next.
    /// Release 0.4.0 signed just these again.
    pub gap: Option<usize>,
    /// What earlier runs wrote that sending would make untrue.
    pub unsent: Vec<Results>,
    /// What another round would make untrue.
    pub failed: Vec<Results>,
    /// Of all that was signed. A false epoch's clock can put it far ahead, and its fate may be false too.
    pub latest_expiry: Option<Timestamp>,
}

impl Journal {
    /// `file` is the hash of the bulk file. A new journal records the `rows` of that file's beginning.
    pub(crate) fn open(
        path: &Path,
        network: Digest,
        file: Digest,
        rows: Option<Vec<Digest>>,
    ) -> Result<Self> {
        let name = path.display();
        let opened = File::options().read(true).append(true).create(true).open(path);
        let opened = opened.with_context(|| format!("cannot open the journal {name}"))?;
        match opened.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another process holds {name}; wait for it"),
            locked => locked?,
        }
        let mut lines = BufReader::new(opened.try_clone()?);
        // A line without its end was never synced, so nothing was done on the strength of it.
        let whole_bytes = length_of_whole_lines(&mut lines)?;
        opened.set_len(whole_bytes)?;
        lines.rewind()?;
        // An earlier run may have died between a write and its sync.
        opened.sync_all()?;
        File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()?;

        let log = Log { path: path.into(), file: opened, is_torn: false, latest_end: None };
        let (log, certified, unsent) = (Arc::new(Mutex::new(log)), Vec::new(), Vec::new());
        let mut journal = Self {
            log,
            certified,
            later_rounds: Vec::new(),
            messages: Vec::new(),
            just_taken: 0,
            foreign: Vec::new(),
            confirmed: 0,
            confirmed_in: None,
            in_doubt: VecDeque::new(),
            gap: None,
            unsent,
            failed: Vec::new(),
            latest_expiry: None,
        };
        for line in lines.split(b'\n') {
            let event = serde_json::from_slice(&line?).with_context(|| {
                format!("the journal {name} is damaged; find out what was paid before going on")
            })?;
            if let Event::Begun { network: theirs, file: begun, .. } = event {
                ensure!((theirs, begun) == (network, file), OtherFile(path.into()));
            }
            journal.apply(event)?;
        }
        if whole_bytes == 0 {
            journal.record(Event::Begun { network, file, rows })?;
        }
        Ok(journal)
    }

    pub(crate) fn has_signed(&self) -> bool {
        self.latest_expiry.is_some()
    }

    /// Of all rounds together.
    pub(crate) fn certified_rows(&self) -> usize {
        self.certified.iter().map(|certified| certified.result.outcomes.len()).sum()
    }

    /// A run may learn only halfway that the keys which it has believed so far are retired.
    pub(crate) fn doubt_if_an_epoch_has_ended(&mut self, epochs: &Epochs) {
        let latest = epochs.latest().epoch();
        if self.confirmed_in.replace(latest) != Some(latest) {
            self.confirmed = 0;
        }
    }

    /// The end that an earlier run verified, if these epochs lack it.
    pub(crate) fn end_missing_from(&self, epochs: &Epochs) -> Option<Digest> {
        lock(&self.log).end_missing_from(epochs)
    }

    /// Records the latest of the ends that it is given, if that is beyond the one which is recorded.
    pub(crate) fn keeper(&self) -> impl Fn(&Epochs) -> Result<()> + Send + Sync + use<> {
        let log = self.log.clone();
        move |epochs| lock(&log).remember(epochs)
    }

    pub(crate) fn record(&mut self, event: Event) -> Result<()> {
        lock(&self.log).append(&event)?;
        self.apply(event)
    }

    fn apply(&mut self, event: Event) -> Result<()> {
        let just_taken = std::mem::take(&mut self.just_taken);
        match event {
            Event::Begun { .. } => {}
            Event::Taken(messages) => {
                self.just_taken = messages.len();
                Message::append(&mut self.messages, messages, just_taken);
            }
            Event::Gone(places) => Message::note_gone(&mut self.messages, &places)?,
            Event::Linked(links) => Message::note_links(&mut self.messages, links)?,
            Event::Found(sides) => Foreign::append(&mut self.foreign, sides, self.messages.len()),
            Event::Dropped => {
                let (kept, count) = (self.certified_rows(), self.gap.take().unwrap_or(usize::MAX));
                Message::drop_rows(&mut self.messages, kept, count);
            }
            Event::Renewed(proofs) => {
                for (nth, proof) in proofs {
                    let result = self.certified.get_mut(nth);
                    result.context("the journal renews a result that it lacks")?.proof = proof;
                }
            }
            Event::Signed(bytes) => {
                let envelope = Envelope::parse(bytes.into())?;
                self.latest_expiry = self.latest_expiry.max(Some(envelope.content().expiry));
                match self.gap.take() {
                    Some(_) => self.in_doubt.push_front(envelope),
                    None => self.in_doubt.push_back(envelope),
                }
            }
            Event::Certified(result) => {
                self.in_doubt.pop_front();
                self.certified.push(*result);
            }
            Event::Expired(_) => {
                let expired = self.in_doubt.pop_front().filter(|_| !self.in_doubt.is_empty());
                self.gap = expired.map(|envelope| envelope.content().entries.len());
            }
            Event::Unsent(results) => self.unsent.push(results),
            Event::Failed(results) => self.failed.push(results),
            Event::Again { except } => self.later_rounds.push((self.certified.len(), except)),
            Event::Ended(id) => lock(&self.log).latest_end = Some(id),
        }
        Ok(())
    }
}

fn length_of_whole_lines(file: &mut impl BufRead) -> Result<u64> {
    let mut length = 0;
    let mut line = Vec::new();
    while file.read_until(b'\n', &mut line)? > 0 && line.ends_with(b"\n") {
        length += line.len() as u64;
        line.clear();
    }
    Ok(length)
}

fn lock(log: &Mutex<Log>) -> MutexGuard<'_, Log> {
    log.lock().expect("writing does not panic")
}

#[cfg(test)]
mod tests {
    use std::fs;

    use tallyrun_protocol::{Entry, PartyId, Transaction, development};

    use super::*;

    #[test]
    fn whatever_a_crash_leaves_holds_the_whole_envelope_or_none_of_it() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("journal");
        let open = || Journal::open(&path, Digest::ZERO, Digest::ZERO, None).unwrap();
        let transaction = Transaction::OpenAccount { member: PartyId(0) };
        let entries = vec![Entry::new(transaction)];
        let key = development::party_key(PartyId(0));
        let envelope = Envelope::sign(Digest::ZERO, Timestamp(1), 1, entries, &[&key]).unwrap();
        open().record(Event::Signed(envelope.bytes().to_vec())).unwrap();

        let whole = fs::read(&path).unwrap();
        for kept in (0..whole.len()).rev().step_by(37) {
            fs::write(&path, &whole[..kept]).unwrap();
            assert_eq!(open().in_doubt, []);
            open().record(Event::Signed(envelope.bytes().to_vec())).unwrap();
            assert_eq!(open().in_doubt, std::slice::from_ref(&envelope));
        }
    }

    #[test]
    fn a_journal_serves_one_process_and_one_file() {
        let folder = tempfile::tempdir().unwrap();
        let open = |file| Journal::open(&folder.path().join("journal"), Digest::ZERO, file, None);
        let first = open(Digest::ZERO).unwrap();
        assert!(open(Digest::ZERO).is_err());
        drop(first);
        assert!(open(Digest([1; 32])).is_err());
    }

    #[test]
    fn nothing_is_written_behind_a_line_that_may_be_torn() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("journal");
        let mut journal = Journal::open(&path, Digest::ZERO, Digest::ZERO, None).unwrap();
        let event = || Event::Unsent(Results::new(&path, &b""[..]).unwrap());
        let writable = std::mem::replace(&mut lock(&journal.log).file, File::open(&path).unwrap());
        assert!(journal.record(event()).is_err());
        lock(&journal.log).file = writable;
        assert!(journal.record(event()).is_err());
    }
}
