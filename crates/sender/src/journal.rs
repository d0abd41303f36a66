//! What has been signed, and what came of it.
//!
//! An envelope is on disk before it is sent. The entries of a plain one get a second envelope only when the first is
//! proven to have expired or they are proven to have failed. So no crash can make an entry run twice.
//!
//! Retired keys could forge that proof for a run that has forgotten their epoch's end, as one with another home
//! folder has. So the journal also names the latest end that was verified.

use std::{
    ffi::OsStr,
    fs::{self, File},
    io::{BufRead, BufReader, ErrorKind, Read},
    os::unix::ffi::{OsStrExt, OsStringExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::Value;
use tallyrun_client::locks::Mutex;
use tallyrun_protocol::{
    CertifiedResult, CheckpointProof, Digest, Envelope, Epochs, ExpiryStatement, Height,
};

use crate::{Batch, Sent, SeriesId, log::Log};

/// The caller's own state, which is built from the journal each time that it is opened.
pub trait Book: Default + Send + Sync + 'static {
    /// Its lines of the journal. No variant may have the name of one of the engine's.
    type Event: Serialize + DeserializeOwned;
    /// Whether it can do without the turns before one that [begins afresh](crate::Sender::begin_afresh).
    const MAY_BEGIN_AFRESH: bool = false;
    /// Whether what it sends depends on earlier results, which must then be verified anew in each run and epoch.
    const DECIDES_BY_RESULTS: bool = true;

    fn apply(&mut self, event: Self::Event, sent: &Sent) -> Result<()>;

    /// A batch has run. `first` is the [position](Sent::fate) of its first entry.
    fn ran(&mut self, batch: &Batch, first: usize);

    /// Up to `count` entries after the first `kept` will never run. Only plain envelopes leave such a gap.
    fn dropped(&mut self, _kept: usize, _count: usize) {}
}

/// What a journal is for.
#[derive(Default)]
pub struct Subject {
    /// The hash of a bulk file, or of a word that says what else it is.
    pub file: Digest,
    /// The hashes of that file's first rows. Release 0.4.0 did not record them.
    pub rows: Option<Vec<Digest>>,
}

/// The error for a journal that was begun for other bytes, or in another network.
#[derive(Debug, thiserror::Error)]
#[error(
    "the journal {} is of other rows or another network, and those may have been paid; put the file back as it \
     was and finish it, and put only rows that it lacks or that failed in a new file. Under another name, or \
     without the journal, every row could be paid again",
    .0.display()
)]
pub struct OtherSubject(PathBuf);

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Event {
    Begun {
        network: Digest,
        file: Digest,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        rows: Option<Vec<Digest>>,
    },
    /// From here on all envelopes are turns of this series.
    Joined(SeriesId),
    Signed(#[serde(with = "hex")] Vec<u8>),
    /// The same, with what the envelope does not carry. Without an envelope, the batch has thereby run.
    Noted {
        #[serde(with = "hex")]
        envelope: Vec<u8>,
        #[serde(with = "hex")]
        note: Vec<u8>,
        local: Vec<Value>,
    },
    /// A turn has run, or the first plain envelope in doubt.
    Certified(Box<CertifiedResult>),
    /// The turn with this head has run by this height, and validators have pruned its result.
    Lost(Digest, Height),
    /// The result of the batch at this place among those that have run, which was lost.
    Restored(usize, Box<CertifiedResult>),
    /// No envelope of a turn in doubt has run, or still can.
    Void,
    /// Of the first plain envelope in doubt.
    Expired(Vec<ExpiryStatement>),
    /// The entries of the gap, or else all without a result, are given up.
    Dropped,
    /// For the results at these places, proofs that rest on the end of their epoch.
    Renewed(Vec<(usize, CheckpointProof)>),
    /// Results that call entries unsent are about to be written.
    Unsent(Results),
    /// The same for results that call entries failed.
    Failed(Results),
    /// The id of the checkpoint that ended an epoch. It vouches for all ends before it.
    Ended(Digest),
}

/// A file of results, and the hash of what was put there.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Results {
    #[serde(with = "hex")]
    path: Vec<u8>,
    content: Digest,
}

impl Results {
    pub fn new(path: &Path, content: impl Read) -> Result<Self> {
        let path = std::path::absolute(path)?.into_os_string().into_vec();
        Ok(Self { path, content: Digest::of_reader("bulk-results", content)? })
    }

    /// Unless the name has since been used for something else.
    pub fn remove(&self) -> Result<()> {
        let path = Path::new(OsStr::from_bytes(&self.path));
        let remove = || {
            if path.is_file() && Self::new(path, File::open(path)?)?.content == self.content {
                fs::remove_file(path)?;
                File::open(path.with_file_name(""))?.sync_all()?;
            }
            anyhow::Ok(())
        };
        remove().with_context(|| format!("cannot remove {}", path.display()))
    }
}

pub struct Journal<B> {
    pub(crate) log: Arc<Mutex<Log>>,
    pub book: B,
    pub sent: Sent,
    /// What earlier runs wrote that sending would make untrue.
    pub unsent: Vec<Results>,
    /// What sending failed entries again would make untrue.
    pub failed: Vec<Results>,
}

impl<B: Book> Journal<B> {
    pub fn open(path: &Path, network: Digest, Subject { file, rows }: Subject) -> Result<Self> {
        let (log, lines) = Log::open(path)?;
        let mut journal = Self {
            log: Arc::new(Mutex::new(log)),
            book: B::default(),
            sent: Sent::default(),
            unsent: Vec::new(),
            failed: Vec::new(),
        };
        let damaged = || {
            format!(
                "the journal {} is damaged; find out what was paid before going on",
                path.display()
            )
        };
        let mut is_new = true;
        for line in lines.split(b'\n') {
            let line = line?;
            is_new = false;
            let applied = match serde_json::from_slice(&line) {
                Ok(Event::Begun { network: theirs, file: begun, .. }) => {
                    ensure!((theirs, begun) == (network, file), OtherSubject(path.into()));
                    continue;
                }
                Ok(event) => journal.apply(event),
                Err(_) => {
                    let event = serde_json::from_slice(&line).with_context(damaged)?;
                    journal.book.apply(event, &journal.sent)
                }
            };
            applied.with_context(damaged)?;
        }
        if is_new {
            journal.write(Event::Begun { network, file, rows })?;
        }
        Ok(journal)
    }

    pub fn record(&mut self, event: B::Event) -> Result<()> {
        self.log.lock().append(&event, true)?;
        self.book.apply(event, &self.sent)
    }

    pub fn series(&self) -> Option<&SeriesId> {
        self.sent.series.as_ref()
    }

    /// From now on it sends turns of this series. It can change to another until one of its turns has run.
    pub fn join(&mut self, series: SeriesId) -> Result<()> {
        if self.series() == Some(&series) {
            return Ok(());
        }
        ensure!(self.sent.turns() == 0, "this journal has sent turns of another series");
        ensure!(self.sent.plain.is_empty(), "this journal still has envelopes in doubt");
        self.write(Event::Joined(series))
    }

    /// Tells the book that what has no result is [dropped](Book::dropped).
    pub fn drop_unsent(&mut self) -> Result<()> {
        self.write(Event::Dropped)
    }

    /// Before results are written that call entries unsent, or else failed.
    pub fn will_report(&mut self, results: Results, has_unsent: bool) -> Result<()> {
        match has_unsent {
            true => self.write(Event::Unsent(results)),
            false if self.failed.contains(&results) => Ok(()),
            false => self.write(Event::Failed(results)),
        }
    }

    /// Records the latest of the ends that it is given, if that is beyond the one which is recorded.
    pub fn keeper(&self) -> impl Fn(&Epochs) -> Result<()> + Send + Sync + use<B> {
        let log = self.log.clone();
        move |epochs| log.lock().remember(epochs)
    }

    pub(crate) fn write(&mut self, event: Event) -> Result<()> {
        self.write_with(event, true)
    }

    pub(crate) fn write_with(&mut self, event: Event, is_synced: bool) -> Result<()> {
        self.log.lock().append(&event, is_synced)?;
        self.apply(event)
    }

    fn apply(&mut self, event: Event) -> Result<()> {
        let Self { book, sent, .. } = self;
        let first = sent.entries();
        match event {
            Event::Begun { .. } => {}
            Event::Joined(series) => sent.join(series),
            Event::Signed(bytes) => sent.sign(Envelope::parse(bytes.into())?.into()),
            Event::Noted { envelope, note, local } if envelope.is_empty() => {
                book.ran(&Batch::new(None, &note, local), first);
            }
            Event::Noted { envelope, note, local } => {
                sent.sign(Batch::new(Some(Envelope::parse(envelope.into())?), &note, local));
            }
            Event::Certified(result) => book.ran(&sent.certify(*result)?, first),
            Event::Lost(head, height) => book.ran(&sent.lose(head, height)?, first),
            Event::Restored(nth, result) => sent.restore(nth, *result)?,
            Event::Void => sent.void(),
            Event::Expired(_) => sent.expire(),
            Event::Dropped => book.dropped(first, sent.gap.take().unwrap_or(usize::MAX)),
            Event::Renewed(proofs) => {
                proofs.into_iter().try_for_each(|(nth, proof)| sent.renew(nth, proof))?;
            }
            Event::Unsent(results) => self.unsent.push(results),
            Event::Failed(results) => self.failed.push(results),
            Event::Ended(id) => self.log.lock().latest_end = Some(id),
        }
        Ok(())
    }
}

/// Whether the journal has its first line, which names its subject for good.
pub fn has_begun(path: &Path) -> Result<bool> {
    let mut line = Vec::new();
    match File::open(path).and_then(|file| BufReader::new(file).read_until(b'\n', &mut line)) {
        Err(error) if error.kind() != ErrorKind::NotFound => {
            Err(error).with_context(|| format!("cannot open the journal {}", path.display()))
        }
        _ => Ok(line.ends_with(b"\n")),
    }
}

/// If `path` is a journal of this network: its subject, and the first envelopes that it has signed.
pub fn peek(path: &Path, network: Digest) -> Option<(Subject, impl Iterator<Item = Batch>)> {
    let lines = BufReader::new(File::open(path).ok()?).split(b'\n').map_while(Result::ok);
    let mut events = lines.map(|line| serde_json::from_slice(&line).ok());
    let Event::Begun { network: theirs, file, rows } = events.next()?? else { return None };
    let signed = events.filter_map(|event| match event? {
        Event::Signed(bytes) => Envelope::parse(bytes.into()).ok().map(Batch::from),
        _ => None,
    });
    (theirs == network).then_some((Subject { file, rows }, signed))
}

/// False only if no run has signed anything. It also answers for a journal that is held or damaged.
pub fn may_have_sent(path: &Path) -> bool {
    let Ok(journal) = File::open(path) else { return path.exists() };
    let mut lines = serde_json::Deserializer::from_reader(BufReader::new(journal)).into_iter();
    lines.any(|line: serde_json::Result<Value>| {
        line.map_or(true, |line| line.get("signed").or(line.get("noted")).is_some())
    })
}

#[cfg(test)]
mod tests;
