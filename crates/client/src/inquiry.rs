//! Finds out what became of an envelope.

use std::{collections::BTreeMap, future::pending, sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use rand::seq::SliceRandom;
use tallyrun_protocol::{Digest, Envelope, Epoch, Outline, api::Fate};
use tokio::{
    sync::{Semaphore, SetOnce},
    time::{Instant, sleep_until},
};

use crate::{
    Client, Failure, Question, Verdict, backlog::Backlog, fates::path_of_fate,
    later_protocol::Undecoded, locks::Mutex, policy::Inquest,
};

/// The least time between two questions to one validator. Validators that answer at once could otherwise make an inquiry spin, and
/// few blocks pass in less.
pub(crate) const INQUIRY_PERIOD: Duration = Duration::from_secs(1);
/// That time doubles up to this, so that envelopes which never left cost little.
const LONGEST_PERIOD: Duration = Duration::from_secs(4);
/// How much sooner each f+1 validators are asked than the next. It is a round trip to the furthest.
const HEAD_START: Duration = Duration::from_millis(400);
/// How many questions of each kind one validator is asked at once, about envelopes that are not known to have expired.
const TURNS: usize = 32;

/// Those of one validator. Questions that it may keep open have their own, so that no other waits behind them.
pub(crate) struct Turns {
    waiting: Semaphore,
    prompt: Semaphore,
}

impl Turns {
    pub(crate) fn new() -> Self {
        Self { waiting: Semaphore::new(TURNS), prompt: Semaphore::new(TURNS) }
    }
}

pub(crate) struct Inquiry {
    pub id: Digest,
    /// The envelope, if the caller wants it sent.
    pub submitted: Option<Envelope>,
    pub undecoded: Undecoded,
    findings: Mutex<Findings>,
    /// An error is one that no other validator can mend.
    end: SetOnce<Result<Verdict, Failure>>,
}

#[derive(Default)]
struct Findings {
    inquest: Inquest,
    /// The epoch of each address's last statement.
    have_stated: BTreeMap<usize, Epoch>,
    last_failure: Option<Failure>,
}

impl Inquiry {
    pub(crate) fn about(id: Digest, submitted: Option<Envelope>) -> Arc<Self> {
        let undecoded = Undecoded::default();
        Arc::new(Self { id, submitted, undecoded, findings: Mutex::default(), end: SetOnce::new() })
    }

    pub(crate) fn is_over(&self) -> bool {
        self.end.initialized()
    }

    pub(crate) fn epoch_of_statement(&self, validator: usize) -> Option<Epoch> {
        self.findings.lock().have_stated.get(&validator).copied()
    }

    pub(crate) fn statements(&self) -> usize {
        self.findings.lock().have_stated.len()
    }

    pub(crate) fn last_failure(&self) -> Option<Failure> {
        self.findings.lock().last_failure.clone()
    }

    /// Goes on until there is proof one way or the other.
    pub(crate) async fn run(
        self: &Arc<Self>,
        client: &Client,
        outline: Option<Outline>,
    ) -> Verdict {
        let asking = async {
            let Some(outline) = outline else { return self.await_result(client, None).await };
            tokio::select! {
                biased;
                () = client.reach(outline.expiry) => {}
                () = self.await_result(client, Some(outline)) => {}
            }
            let _listed = Backlog::join(client, self.clone(), outline);
            pending().await
        };
        let end = tokio::select! {
            biased;
            end = self.end.wait() => end.clone(),
            () = asking => unreachable!("it asks for ever"),
        };
        match end {
            Ok(verdict) => verdict,
            Err(failure) => client.give_up(failure).await,
        }
    }

    /// Asks f+1 validators at first, and soon all of them, for ever. One that is slow holds up only itself.
    async fn await_result(&self, client: &Client, outline: Option<Outline>) {
        let mut validators = client.places();
        validators.shuffle(&mut rand::rng());
        let at_once = client.committee().max_faulty() + 1;
        let keep_asking = |(nth, validator): (usize, usize)| async move {
            let mut due = Instant::now() + HEAD_START * (nth / at_once) as u32;
            let mut period = INQUIRY_PERIOD;
            loop {
                sleep_until(due).await;
                due = Instant::now() + period;
                period = LONGEST_PERIOD.min(2 * period);
                self.hear(client, validator, self.ask(client, validator, outline).await);
            }
        };
        stream::iter(validators).enumerate().for_each_concurrent(None, keep_asking).await;
    }

    /// The validator waits a while for the envelope, unless it is waiting for too many others.
    async fn ask(
        &self,
        client: &Client,
        validator: usize,
        outline: Option<Outline>,
    ) -> Result<Fate, Failure> {
        let Turns { waiting, prompt } = &client.0.inquiries[validator];
        let (_turn, wait) = match waiting.try_acquire() {
            Ok(turn) => (turn, "certified"),
            Err(_) => (prompt.acquire().await.expect("it is never closed"), "none"),
        };
        let path = path_of_fate(self.id, outline, wait);
        let expiry = outline.map(|outline| outline.expiry);
        client.ask_fate(validator, Question::Get(&path), None, self.id, expiry).await
    }

    /// The answer must have been verified.
    pub(crate) fn hear(&self, client: &Client, validator: usize, answer: Result<Fate, Failure>) {
        let mut findings = self.findings.lock();
        let end = match answer {
            _ if self.is_over() => None,
            Ok(Fate::Certified(result)) => Some(Ok(Verdict::Certified(result))),
            Ok(Fate::Expired(statement)) => {
                findings.inquest.stated(statement);
                findings.have_stated.insert(validator, statement.epoch);
                findings.last_failure = Some(Failure::TooFewStatements);
                let epochs = client.0.verifier.epochs();
                let latest = epochs.latest();
                let proof = findings.inquest.proof(latest.epoch(), latest.quorum());
                let proof = proof.filter(|statements| epochs.verify_expired(statements).is_ok());
                proof.map(|statements| Ok(Verdict::Expired(statements)))
            }
            Ok(Fate::Unknown | Fate::Pending | Fate::Committed(_)) => None,
            Err(failure) => {
                findings.last_failure = Some(failure.clone());
                self.undecoded.is_final(&client.0, validator, &failure).then_some(Err(failure))
            }
        };
        if let Some(end) = end {
            self.end.set(end).ok();
        }
    }
}
