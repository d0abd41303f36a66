//! Sends what a program gives it once for each key, also after a crash, from two copies or from an empty disk.
//!
//! Each group's note is its key, so the series says which keys have run.

mod hall;

use std::{
    collections::{BTreeMap, HashMap, HashSet, VecDeque},
    fs,
    future::poll_fn,
    path::Path,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use anyhow::{Context as _, anyhow};
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use serde::{Deserialize, Serialize};
use tallyrun_client::{Client, check_signable, locks::Mutex};
use tallyrun_protocol::{
    AccountId, CertifiedResult, Content, Digest, Entry, Outcome, Timestamp, Transaction, api::Code,
};
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::sleep,
};

use self::hall::Hall;
use crate::{
    Batch, Book, ENVELOPE_ENTRIES, ENVELOPE_WORK, Group, Journal, Patience, Sender, Sent, SeriesId,
    Signers, Stop, Subject, TurnedBack,
    pipeline::{Pipeline, Source},
    sender::renewal,
    series,
};

const MAX_KEY_BYTES: usize = 255;
/// [`Outbox::room`] waits while so many calls have no answer.
const MAX_WAITING: usize = 65_536;
const RETRY_PAUSE: Duration = Duration::from_millis(250);

pub struct Options {
    pub series: SeriesId,
    /// They sign every envelope. The series' party must be among them.
    pub signers: Signers,
    /// For each answer of the network.
    pub timeout: Duration,
    /// With one, a call can be turned back while later ones are sent.
    pub patience: Patience,
}

impl Options {
    pub fn new(series: SeriesId, signers: Signers) -> Self {
        Self { series, signers, timeout: Duration::from_secs(30), patience: Patience::default() }
    }
}

#[derive(Clone, Debug)]
pub struct Receipt {
    /// One for each entry that was sent under the key.
    pub outcomes: Vec<Outcome>,
    /// The ids that they have created, and what their sweeps have moved.
    pub created: Vec<u64>,
    pub swept: Vec<u64>,
    /// The place of the first of them in the envelope.
    pub offset: usize,
    pub certified: Arc<CertifiedResult>,
    /// Whether the key was known to have been sent when this call was taken up.
    pub is_repeat: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OutboxError {
    /// Nothing was sent, and the key is still free.
    #[error("{0}")]
    Invalid(String),
    /// This call has signed nothing, for want of room within the [patience](Options::patience). That says nothing of
    /// what another copy of the outbox has sent, so retry under the same key, and pay in no other way.
    #[error("{0}; send it again under the same key")]
    TurnedBack(TurnedBack),
    #[error("other entries than these were sent under this key")]
    KeyInUse,
    #[error(
        "the entries have run, but validators have pruned their result; `tallyrun recover --postgres` finds it"
    )]
    ResultLost,
    /// The entries may have run, or still may. Send them again under the same key.
    #[error("{0}")]
    Interrupted(String),
    /// The same, for an outbox that must be opened again.
    #[error("the outbox has been closed")]
    Closed,
}

/// The position of each key's first entry, and a hash of all.
type Keys = Arc<Mutex<HashMap<[u8; 16], (usize, [u8; 8])>>>;

/// The [`Book`] of an outbox.
#[derive(Default)]
pub struct Keyed {
    keys: Keys,
    /// By position: the entries that may add to a result's `created` or `swept`.
    listed: BTreeMap<usize, Transaction>,
}

impl Keyed {
    fn has_run(&self, job: &Job) -> bool {
        self.keys.lock().contains_key(&job.id)
    }
}

#[derive(Serialize, Deserialize)]
pub enum NoEvent {}

impl Book for Keyed {
    type Event = NoEvent;
    const DECIDES_BY_RESULTS: bool = false;

    fn apply(&mut self, event: NoEvent, _: &Sent) -> anyhow::Result<()> {
        match event {}
    }

    fn ran(&mut self, batch: &Batch, mut position: usize) {
        let mut keys = self.keys.lock();
        for part in batch.groups() {
            keys.entry(hash_of_key(part.note)).or_insert((position, hash_of(part.entries)));
            for Entry { transaction, .. } in part.entries {
                let may_create = [Outcome::Settled, Outcome::Pending]
                    .map(|outcome| transaction.creates_an_id(outcome));
                if may_create.contains(&true) || matches!(transaction, Transaction::Sweep { .. }) {
                    self.listed.insert(position, transaction.clone());
                }
                position += 1;
            }
        }
    }
}

fn hash_of_key(key: &[u8]) -> [u8; 16] {
    *Digest::of_bytes("outbox-key", key).0.first_chunk().expect("a digest is longer")
}

fn hash_of(entries: &[Entry]) -> [u8; 8] {
    *Digest::of("outbox-entries", entries).0.first_chunk().expect("a digest is longer")
}

/// Clones share it. It stops when the last is dropped and all calls have their answers.
#[derive(Clone)]
pub struct Outbox {
    jobs: mpsc::UnboundedSender<Job>,
    signers: Signers,
    waiting: Arc<watch::Sender<usize>>,
    /// Its receiver is dropped after the journal.
    closing: Arc<watch::Sender<bool>>,
    trouble: watch::Receiver<Option<String>>,
}

impl Outbox {
    /// The name of its journal, within its folder.
    pub const JOURNAL: &str = "outbox.journal";

    pub fn journal(folder: &Path, network: Digest) -> anyhow::Result<Journal<Keyed>> {
        let subject = Subject { file: Digest::of_bytes("outbox", b""), rows: None };
        Journal::open(&folder.join(Self::JOURNAL), network, subject)
    }

    /// Makes the folder if there is none. What the series has and the folder lacks is fetched from validators.
    pub async fn open(folder: &Path, client: Client, options: Options) -> Result<Self, Stop> {
        let Options { series, signers, timeout, patience } = options;
        let name = folder.display();
        fs::create_dir_all(folder).with_context(|| format!("cannot make the folder {name}"))?;
        let above = fs::File::open(folder.join("..")).and_then(|above| above.sync_all());
        above.with_context(|| format!("cannot make the folder {name}"))?;
        let mut journal = Self::journal(folder, client.committee().network())?;
        let sender = Sender::new(client.clone(), &signers, timeout);
        if !sender.has_turns().await? {
            let needed = series::FIRST_PROTOCOL;
            return Err(
                anyhow!("a series needs protocol {needed}, which this network lacks").into()
            );
        }
        journal.join(series)?;
        make_whole(&sender, &mut journal).await?;
        let (jobs, calls) = mpsc::unbounded_channel();
        let (closing, mut is_closing) = watch::channel(false);
        let (tell, trouble) = watch::channel(None);
        let hall = Arc::new(Hall::new(client.clone(), patience, journal.book.keys.clone()));
        let mut desk = Desk {
            hall: hall.clone(),
            returned: VecDeque::new(),
            taken: VecDeque::new(),
            flying: HashSet::new(),
            last_proof: None,
            trouble: tell,
            client: client.clone(),
            timeout,
        };
        let keys = signers.clone();
        tokio::spawn(async move {
            let sender = Sender::new(client, &keys, timeout);
            tokio::select! {
                () = hall.keep(calls, keys.first().cloned()) => {}
                () = desk.work(&sender, &mut journal) => {}
                Ok(()) = is_closing.changed() => {}
            }
            drop(journal);
            drop(is_closing);
        });
        Ok(Self { jobs, signers, waiting: Arc::default(), closing: closing.into(), trouble })
    }

    /// Sends the entries in one envelope, after those of earlier calls, unless they were sent under this key before.
    /// `signers` sign besides the outbox's own. The key is public, and has up to 255 bytes.
    ///
    /// The call queues them, so dropping the future stops nothing. They wait unsigned while the client's
    /// [window](Client::window) is full. Once they are signed there is no timeout: while the network does not
    /// answer, the outbox keeps trying, and [`Self::trouble`] says why.
    pub fn send(
        &self,
        key: &str,
        entries: Vec<Entry>,
        signers: Signers,
    ) -> impl Future<Output = Result<Receipt, OutboxError>> + Send + use<> {
        let (answer, answered) = oneshot::channel();
        let queued = self.check(key, entries, &signers).and_then(|entries| {
            self.waiting.send_modify(|waiting| *waiting += 1);
            let job = Job {
                id: hash_of_key(key.as_bytes()),
                key: key.into(),
                entries,
                signers,
                is_sent: false,
                answer,
                _place: Place(self.waiting.clone()),
            };
            self.jobs.send(job).map_err(|_| OutboxError::Closed)
        });
        async move {
            queued?;
            let Answer { proof, outcomes, created, swept, is_repeat } =
                answered.await.map_err(|_| OutboxError::Closed)??;
            let certified = proof.await?;
            let offset = outcomes.start;
            let outcomes = certified.result.outcomes[outcomes].to_vec();
            Ok(Receipt { outcomes, created, swept, offset, certified, is_repeat })
        }
    }

    /// One bad call must not spoil an envelope that others share.
    fn check(
        &self,
        key: &str,
        entries: Vec<Entry>,
        more: &Signers,
    ) -> Result<Vec<Entry>, OutboxError> {
        let work =
            key.len() + entries.iter().map(|entry| entry.most_work() as usize).sum::<usize>();
        let flaw = if !(1..=MAX_KEY_BYTES).contains(&key.len()) {
            format!("a key has 1 to {MAX_KEY_BYTES} bytes")
        } else if entries.len() > ENVELOPE_ENTRIES || work > ENVELOPE_WORK {
            format!("a key may have at most {ENVELOPE_ENTRIES} entries and {ENVELOPE_WORK} work")
        } else if entries.iter().any(|entry| entry.transaction.turn().is_some()) {
            "the outbox makes the turns itself".into()
        } else {
            let mut signers =
                Vec::from_iter(self.signers.iter().chain(more).map(|key| key.public()));
            signers.sort_unstable();
            signers.dedup();
            let content =
                Content { network: Digest::ZERO, expiry: Timestamp(0), nonce: 0, signers, entries };
            match check_signable(&content) {
                Ok(()) => return Ok(content.entries),
                Err(error) => error.to_string(),
            }
        };
        Err(OutboxError::Invalid(flaw))
    }

    /// Waits while many calls have no answer. A program that can outrun the network awaits this before each.
    pub async fn room(&self) {
        self.waiting.subscribe().wait_for(|&waiting| waiting < MAX_WAITING).await.ok();
    }

    /// Why the last try failed, unless something has run since.
    pub fn trouble(&self) -> Option<String> {
        self.trouble.borrow().clone()
    }

    /// Stops at once, and lets go of the folder. Calls without an answer get [`OutboxError::Closed`].
    pub async fn close(&self) {
        self.closing.send_replace(true);
        self.closing.closed().await;
    }
}

/// No person need look at the turns of another copy, since its keys say all that matters.
async fn make_whole(sender: &Sender<'_>, journal: &mut Journal<Keyed>) -> Result<(), Stop> {
    if sender.check_epochs(journal).is_err() {
        sender.client.account(AccountId::NONE, sender.timeout).await?;
    }
    loop {
        match sender.resolve(journal).await {
            Err(Stop::Behind(_)) => {}
            resolved => return resolved,
        }
        let missing = sender.missing(journal).await?;
        journal.append(missing)?;
        // A copy that is busy moves the head faster than it can be read twice.
        if journal.sent.in_doubt().next().is_none() {
            return Ok(());
        }
    }
}

type Proof = Shared<BoxFuture<'static, Result<Arc<CertifiedResult>, OutboxError>>>;

struct Answer {
    proof: Proof,
    outcomes: std::ops::Range<usize>,
    created: Vec<u64>,
    swept: Vec<u64>,
    is_repeat: bool,
}

struct Job {
    id: [u8; 16],
    key: String,
    entries: Vec<Entry>,
    signers: Signers,
    is_sent: bool,
    answer: oneshot::Sender<Result<Answer, OutboxError>>,
    _place: Place,
}

impl AsRef<[Entry]> for Job {
    fn as_ref(&self) -> &[Entry] {
        &self.entries
    }
}

/// Counts a job as waiting for as long as it exists.
struct Place(Arc<watch::Sender<usize>>);

impl Drop for Place {
    fn drop(&mut self) {
        self.0.send_modify(|waiting| *waiting -= 1);
    }
}

/// The jobs that have no answer yet, oldest first: those `taken`, those `returned`, and those in the `hall`.
struct Desk {
    hall: Arc<Hall>,
    returned: VecDeque<Job>,
    taken: VecDeque<Job>,
    /// The keys of those that are taken.
    flying: HashSet<[u8; 16]>,
    /// Neighbours mostly share an envelope, whose proof is then checked once.
    last_proof: Option<(usize, Proof)>,
    trouble: watch::Sender<Option<String>>,
    client: Client,
    timeout: Duration,
}

impl Desk {
    async fn work(&mut self, sender: &Sender<'_>, journal: &mut Journal<Keyed>) {
        let mut is_whole = journal.sent.is_whole();
        loop {
            if self.returned.is_empty() {
                let Some(job) = poll_fn(|context| self.hall.poll_next(context)).await else {
                    return;
                };
                self.returned.push_back(job);
            }
            let ended = async {
                if !std::mem::take(&mut is_whole) {
                    make_whole(sender, journal).await?;
                }
                Pipeline::new(sender, journal, &[]).run(journal, self).await
            };
            let Err(stop) = ended.await else { return };
            self.advanced(journal);
            self.flying.clear();
            self.taken.append(&mut self.returned);
            std::mem::swap(&mut self.taken, &mut self.returned);
            let reason = format!("{stop:#}");
            let needs_a_person = match &stop {
                Stop::Unanswered { refusal: Some(problem), .. } => {
                    matches!(
                        problem.code,
                        Code::UnknownSigner | Code::Suspended | Code::WrongNetwork
                    )
                }
                stop => matches!(stop, Stop::Failed(_) | Stop::Refused(..)),
            };
            if needs_a_person {
                for job in self.returned.drain(..).chain(self.hall.take_all()) {
                    job.answer.send(Err(OutboxError::Interrupted(reason.clone()))).ok();
                }
            }
            self.trouble.send_replace(Some(reason));
            sleep(RETRY_PAUSE).await;
        }
    }

    /// For a job whose key has run.
    fn answer(&mut self, job: Job, journal: &Journal<Keyed>) {
        let (position, hash) = journal.book.keys.lock()[&job.id];
        self.hall.has_run(&job.id);
        let mut answer = || {
            if hash != hash_of(&job.entries) {
                return Err(OutboxError::KeyInUse);
            }
            let (nth, offset) = journal.sent.place(position);
            let result = journal.sent.ran[nth].result.as_ref().ok_or(OutboxError::ResultLost)?;
            let has_failed = |proof: &Proof| matches!(proof.peek(), Some(Err(_)));
            self.last_proof.take_if(|(last, proof)| *last != nth || has_failed(proof));
            let (_, proof) = self.last_proof.get_or_insert_with(|| {
                (nth, proven(result.clone(), self.client.clone(), self.timeout).boxed().shared())
            });
            let outcomes = offset..offset + job.entries.len();
            // The first id is the turn's own.
            let (mut ids, mut amounts) =
                (result.result.created.iter().skip(1), result.result.swept.iter());
            let (mut created, mut swept) = (Vec::new(), Vec::new());
            let listed =
                journal.book.listed.range(position + 1 - offset..position + job.entries.len());
            for (&place, transaction) in listed {
                let outcome = result.result.outcomes[place + offset - position];
                let is_own = |_: &&u64| place >= position;
                if transaction.creates_an_id(outcome) {
                    created.extend(ids.next().filter(is_own));
                } else if outcome == Outcome::Settled
                    && matches!(transaction, Transaction::Sweep { .. })
                {
                    swept.extend(amounts.next().filter(is_own));
                }
            }
            Ok(Answer { proof: proof.clone(), outcomes, created, swept, is_repeat: !job.is_sent })
        };
        let answer = answer();
        job.answer.send(answer).ok();
    }
}

async fn proven(
    mut result: Arc<CertifiedResult>,
    client: Client,
    within: Duration,
) -> Result<Arc<CertifiedResult>, OutboxError> {
    let unproven = |error| {
        OutboxError::Interrupted(format!("its result is of an earlier epoch, and {error:#}"))
    };
    if let Some(proof) = renewal(Some(&result), &client, within).await.map_err(unproven)? {
        Arc::make_mut(&mut result).proof = proof;
    }
    Ok(result)
}

impl Source<Keyed> for Desk {
    fn poll_group(
        &mut self,
        journal: &Journal<Keyed>,
        context: &mut Context,
    ) -> Poll<anyhow::Result<Option<Group>>> {
        loop {
            let next = match self.returned.pop_front() {
                None => ready!(self.hall.poll_next(context)),
                returned => returned,
            };
            let Some(mut job) = next else { return Poll::Ready(Ok(None)) };
            if journal.book.has_run(&job) {
                self.answer(job, journal);
            } else if self.flying.insert(job.id) {
                job.is_sent = true;
                let (entries, signers) = (job.entries.clone(), job.signers.clone());
                let group =
                    Group { entries, signers, note: job.key.clone().into(), ..Group::default() };
                self.taken.push_back(job);
                return Poll::Ready(Ok(Some(group)));
            } else {
                self.taken.push_back(job);
            }
        }
    }

    fn advanced(&mut self, journal: &Journal<Keyed>) {
        while let Some(job) = self.taken.pop_front_if(|job| journal.book.has_run(job)) {
            self.flying.remove(&job.id);
            self.answer(job, journal);
            self.trouble.send_if_modified(|trouble| trouble.take().is_some());
        }
    }
}
