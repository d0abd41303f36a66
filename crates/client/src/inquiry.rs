//! Finds out what became of an envelope, without sending it.

use std::{collections::BTreeSet, future::pending, sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tallyrun_protocol::{Digest, Outline, api::Fate};
use tokio::{
    sync::SetOnce,
    time::{Instant, sleep_until, timeout},
};

use crate::{
    Client, Failure, Question, Verdict, backlog::Backlog, fates::path_of_fate,
    later_protocol::Undecoded, policy::Inquest,
};

/// The least time between two rounds. Validators that answer at once could otherwise make an inquiry spin, and
/// few blocks pass in less.
pub(crate) const INQUIRY_PERIOD: Duration = Duration::from_secs(1);
/// How long one validator may hold up a round: the time in which the network promises a result.
pub(crate) const INQUIRY_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct Inquiry {
    pub id: Digest,
    pub undecoded: Undecoded,
    findings: Mutex<Findings>,
    /// An error is one that no other validator can mend.
    end: SetOnce<Result<Verdict, Failure>>,
}

#[derive(Default)]
struct Findings {
    inquest: Inquest,
    have_stated: BTreeSet<usize>,
    last_failure: Option<Failure>,
}

impl Inquiry {
    pub(crate) fn about(id: Digest) -> Arc<Self> {
        let undecoded = Undecoded::default();
        Arc::new(Self { id, undecoded, findings: Mutex::default(), end: SetOnce::new() })
    }

    pub(crate) fn is_over(&self) -> bool {
        self.end.initialized()
    }

    pub(crate) fn has_statement_of(&self, validator: usize) -> bool {
        self.findings.lock().have_stated.contains(&validator)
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

    /// Asks every validator in turn, f+1 at a time, for ever. Each waits a while for the envelope.
    async fn await_result(&self, client: &Client, outline: Option<Outline>) {
        let path = &path_of_fate(self.id, outline, "certified");
        let expiry = outline.map(|outline| outline.expiry);
        let ask = |validator| async move {
            let fate = client.ask_fate(validator, Question::Get(path), None, self.id, expiry);
            if let Ok(answer) = timeout(INQUIRY_TIMEOUT, fate).await {
                self.hear(client, validator, answer);
            }
        };
        loop {
            let permit = client.0.inquiries.acquire().await;
            let next_round = Instant::now() + INQUIRY_PERIOD;
            let mut validators = Vec::from_iter(0..client.0.links.len());
            validators.shuffle(&mut rand::rng());
            let at_once = client.committee().max_faulty() + 1;
            stream::iter(validators).for_each_concurrent(at_once, ask).await;
            drop(permit);
            sleep_until(next_round).await;
        }
    }

    /// The answer must have been verified.
    pub(crate) fn hear(&self, client: &Client, validator: usize, answer: Result<Fate, Failure>) {
        let mut findings = self.findings.lock();
        let end = match answer {
            _ if self.is_over() => None,
            Ok(Fate::Certified(result)) => Some(Ok(Verdict::Certified(result))),
            Ok(Fate::Expired(statement)) => {
                findings.inquest.stated(statement);
                findings.have_stated.insert(validator);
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
