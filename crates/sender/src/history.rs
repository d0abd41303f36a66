//! Brings a journal to the head of its series, with turns from the chain or from an archive.
//!
//! A head is the hash of a turn's entries, of which the first names the head before. So a proven head vouches for
//! every turn, wherever it is found. Its result names the height of the turn before.

use std::{
    io::{Read, Seek, SeekFrom, Write},
    time::Duration,
};

use anyhow::{Context, anyhow, ensure};
use futures::future::BoxFuture;
use tallyrun_client::{CertifiedTurn, Failure, ReadError, Verdict};
use tallyrun_protocol::{CertifiedResult, Digest, Height, Turn, api::Code, codec};
use tempfile::SpooledTempFile;

use crate::{Batch, Book, Head, Journal, Sender, SeriesId, Stop, journal::Event, sender::renewal};

const IN_MEMORY_BYTES: usize = 8 << 20;
/// Nobody says that a result is gone, so the search for one lasts this long.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);

/// A copy of history that outlasts the validators', such as a member's export. Nothing in it is believed unchecked.
pub trait Archive: Send + Sync {
    /// The turn after which the series had this head.
    fn turn<'a>(
        &'a self,
        series: &'a SeriesId,
        head: Digest,
    ) -> BoxFuture<'a, anyhow::Result<Option<CertifiedTurn>>>;
}

/// A series' latest turn.
pub enum Last {
    NoSeries,
    /// Validators have pruned it.
    Gone {
        head: Head,
    },
    Found {
        head: Head,
        batch: Box<Batch>,
        result: Box<CertifiedResult>,
    },
}

/// What a journal lacks. It waits on disk, since it is found from the last turn to the first.
pub struct Missing {
    spool: SpooledTempFile,
    /// From the last to the first.
    steps: Vec<Step>,
    height: Height,
    /// Results for turns that the journal has without one.
    restored: Vec<(usize, CertifiedResult)>,
}

#[derive(Clone, Copy)]
enum Step {
    Spooled {
        offset: u64,
        bytes: usize,
    },
    /// The journal has signed the turn with this head, and nobody has its result.
    Lost(Digest),
}

impl Missing {
    /// Those that were found, in the order in which they ran.
    pub fn turns(&mut self) -> impl Iterator<Item = anyhow::Result<(Batch, CertifiedResult)>> {
        self.steps.iter().rev().filter_map(|&step| {
            let Step::Spooled { offset, bytes } = step else { return None };
            let read = unspool(&mut self.spool, offset, bytes);
            Some(read.map(|turn| (turn.envelope.into(), turn.result)))
        })
    }

    /// How many results it has for turns that the journal had without one.
    pub fn restored(&self) -> usize {
        self.restored.len()
    }

    fn push(&mut self, turn: &CertifiedTurn) -> anyhow::Result<()> {
        let bytes = codec::encode(turn);
        let offset = self.spool.seek(SeekFrom::End(0))?;
        self.spool.write_all(&bytes).context("cannot write a temporary file")?;
        self.steps.push(Step::Spooled { offset, bytes: bytes.len() });
        Ok(())
    }
}

fn unspool(
    spool: &mut SpooledTempFile,
    offset: u64,
    bytes: usize,
) -> anyhow::Result<CertifiedTurn> {
    let mut buffer = vec![0; bytes];
    spool.seek(SeekFrom::Start(offset))?;
    spool.read_exact(&mut buffer)?;
    Ok(codec::decode(&buffer)?)
}

impl<B: Book> Journal<B> {
    /// `missing` must have been found for this journal, as it is now.
    pub fn append(&mut self, mut missing: Missing) -> anyhow::Result<()> {
        for (nth, result) in missing.restored {
            self.write(Event::Restored(nth, result.into()))?;
        }
        for (left, &step) in missing.steps.iter().enumerate().rev() {
            let event = match step {
                Step::Lost(head) => Event::Lost(head, missing.height),
                Step::Spooled { offset, bytes } => {
                    let CertifiedTurn { envelope, result } =
                        unspool(&mut missing.spool, offset, bytes)?;
                    self.write_with(Event::Signed(envelope.bytes().to_vec()), false)?;
                    Event::Certified(result.into())
                }
            };
            self.write_with(event, left == 0)?;
        }
        self.sent.leads_to_head = true;
        Ok(())
    }
}

impl Sender<'_> {
    pub async fn head(&self, series: &SeriesId) -> Result<Head, Stop> {
        Ok(series.head(&self.client, Height(0), self.timeout).await?)
    }

    pub async fn last_turn(&self, series: &SeriesId) -> Result<Last, Stop> {
        let head = self.head(series).await?;
        if head.turns == 0 {
            return Ok(Last::NoSeries);
        }
        Ok(match self.find(series, head.head, Some(head.height), &mut Vec::new()).await? {
            Some(CertifiedTurn { envelope, result }) => {
                Last::Found { head, batch: Box::new(envelope.into()), result: result.into() }
            }
            None => Last::Gone { head },
        })
    }

    /// Finds all that the journal lacks, whoever has signed it.
    pub async fn missing<B: Book>(&self, journal: &Journal<B>) -> Result<Missing, Stop> {
        let series = journal.series().context("this journal has joined no series")?;
        let head = series.head(&self.client, journal.sent.tip.1, self.timeout).await?;
        self.check_epochs(journal)?;
        let (mut missing, mut height) = self.walk_back(series, head, journal).await?;
        for (nth, ran) in journal.sent.ran.iter().enumerate().rev() {
            let mut result = ran.result.as_deref();
            if let (None, Some(head)) = (result, ran.head)
                && let Some(turn) = self.find(series, head, height, &mut Vec::new()).await?
            {
                result = Some(&missing.restored.push_mut((nth, turn.result)).1);
            }
            height = result.and_then(|certified| certified.result.previous_turn());
        }
        Ok(missing)
    }

    /// Records the journal's own turns that have run by `floor` or later, and stops if there are others.
    pub(crate) async fn follow_head<B: Book>(
        &self,
        journal: &mut Journal<B>,
        floor: Height,
    ) -> Result<(), Stop> {
        journal.sent.leads_to_head = false;
        let series = journal.series().expect("only turns have a head");
        let (tip, height) = journal.sent.tip;
        let head = series.head(&self.client, floor.max(height), self.timeout).await?;
        self.check_epochs(journal)?;
        let mut hash = head.head;
        while hash != tip && hash != Digest::ZERO {
            let own = journal.sent.own(hash).ok_or_else(|| Stop::Behind(series.clone()))?;
            if own.is_afresh() {
                break;
            }
            hash = own.step.expect("it is a turn").0;
        }
        let (missing, _) = self.walk_back(series, head, journal).await?;
        Ok(journal.append(missing)?)
    }

    /// Also returns the height of the journal's last turn, if that has shown.
    async fn walk_back<B: Book>(
        &self,
        series: &SeriesId,
        head: Head,
        journal: &Journal<B>,
    ) -> Result<(Missing, Option<Height>), Stop> {
        let mut missing = Missing {
            spool: SpooledTempFile::new(IN_MEMORY_BYTES),
            steps: Vec::new(),
            height: head.height,
            restored: Vec::new(),
        };
        let mut hash = head.head;
        let mut height = Some(head.height);
        let mut of_the_block = Vec::new();
        while hash != journal.sent.tip.0 {
            if hash == Digest::ZERO {
                return Err(Stop::NotKnown(format!(
                    "this journal has turns that {series} lacks, so a run was deceived: see docs/connect/files.md"
                )));
            }
            let mut found = self.find(series, hash, height, &mut of_the_block).await?;
            if let (None, Some(_), Some(own)) = (&found, height, journal.sent.own(hash)) {
                found = self.look_up(own).await;
            }
            height = found.as_ref().and_then(|turn| turn.result.result.previous_turn());
            let fetched;
            let batch = match found {
                Some(turn) => {
                    missing.push(&turn)?;
                    fetched = Batch::from(turn.envelope);
                    &fetched
                }
                None => {
                    missing.steps.push(Step::Lost(hash));
                    journal.sent.own(hash).ok_or_else(|| self.pruned(series))?
                }
            };
            if batch.is_afresh() && B::MAY_BEGIN_AFRESH {
                return Ok((missing, None));
            }
            hash = batch.step.expect("it is a turn").0;
        }
        Ok((missing, height))
    }

    /// The turn with this head, unless it has been pruned. `at_hand` keeps the others of its block.
    async fn find(
        &self,
        series: &SeriesId,
        head: Digest,
        height: Option<Height>,
        at_hand: &mut Vec<CertifiedTurn>,
    ) -> Result<Option<CertifiedTurn>, Stop> {
        let take = |turns: &mut Vec<CertifiedTurn>| {
            turns.iter().rposition(|turn| leads_to(turn, head)).map(|place| turns.remove(place))
        };
        if let Some(turn) = take(at_hand) {
            return Ok(Some(turn));
        }
        let archived = self.archived(series, head).await?;
        let Some(height) = height.filter(|_| archived.is_none()) else { return Ok(archived) };
        *at_hand = match self
            .client
            .turns_at(series.party, &series.name, (height, head), self.timeout)
            .await
        {
            Err(ReadError::Refused(why) | ReadError::TimedOut(Some(Failure::Refused(why))))
                if why.code == Code::Pruned =>
            {
                return Ok(None);
            }
            turns => turns?,
        };
        Ok(Some(take(at_hand).with_context(|| format!("block {height} lacks the turn {head}"))?))
    }

    /// Validators keep results for longer than envelopes.
    async fn look_up(&self, own: &Batch) -> Option<CertifiedTurn> {
        let envelope = own.envelope()?.clone();
        let verdict = self.client.lookup_id(envelope.id(), self.timeout.min(LOOKUP_TIMEOUT)).await;
        let Verdict::Certified(result) = verdict else { return None };
        result.result.previous_turn().map(|_| CertifiedTurn { envelope, result: *result })
    }

    async fn archived(
        &self,
        series: &SeriesId,
        head: Digest,
    ) -> anyhow::Result<Option<CertifiedTurn>> {
        let Some(archive) = self.archive else { return Ok(None) };
        let Some(mut turn) = archive.turn(series, head).await? else { return Ok(None) };
        ensure!(leads_to(&turn, head), "the export's turn {head} of {series} is not the ledger's");
        let renewed = renewal(Some(&turn.result), &self.client, self.timeout).await;
        if let Some(proof) =
            renewed.with_context(|| format!("the export's turn {head} is unproven"))?
        {
            turn.result.proof = proof;
        }
        Ok(Some(turn))
    }

    fn pruned(&self, series: &SeriesId) -> Stop {
        let remedy = match self.archive {
            Some(_) => "and the export lacks them too",
            None => "so give the member's export: `tallyrun recover --postgres`",
        };
        anyhow!("validators have pruned turns of {series} that this journal lacks, {remedy}").into()
    }
}

fn leads_to(CertifiedTurn { envelope, result }: &CertifiedTurn, head: Digest) -> bool {
    result.result.envelope == envelope.id()
        && result.result.previous_turn().is_some()
        && Turn::head_after(&envelope.content().entries) == head
}
