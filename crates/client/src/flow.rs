//! Keeps the client's [window](crate::policy::Window) up to date with all that it submits.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tallyrun_protocol::{
    CertifiedResult, Entry, Envelope,
    api::{Code, Problem},
};
use tokio::time::Instant;

use crate::{
    Client,
    locks::Mutex,
    policy::{Arrival, Attempt, Flow, Window},
};

/// Clients over the same connections share it.
pub(crate) struct Meter {
    flow: Mutex<Flow>,
    started: Instant,
}

impl Meter {
    pub(crate) fn new() -> Self {
        Self { flow: Mutex::default(), started: Instant::now() }
    }

    fn with<T>(&self, step: impl FnOnce(&mut Flow, u64) -> T) -> T {
        let mut flow = self.flow.lock();
        step(&mut flow, self.started.elapsed().as_millis() as u64)
    }
}

/// What the entries take of a window.
pub fn work_of(entries: &[Entry]) -> u64 {
    entries.iter().map(|entry| entry.transaction.work(1).max(1)).sum()
}

/// An envelope counts against the window until this is dropped.
pub(crate) struct OnItsWay<'a> {
    client: &'a Client,
    envelope: &'a Envelope,
    work: u64,
    counted: AtomicU64,
    began: Instant,
}

impl OnItsWay<'_> {
    pub(crate) fn certified(&self, result: &CertifiedResult) {
        let checkpoint = result.proof.checkpoint();
        let arrival = Arrival {
            work: self.work,
            gross_work: self.envelope.work(),
            took_ms: self.began.elapsed().as_millis() as u64,
            age_ms: self.client.now().since(checkpoint.time),
            chain_work: checkpoint.work,
        };
        self.client.0.meter.with(|flow, now| flow.certified(arrival, now));
    }

    /// New entries must not wait for the proof of an expiry.
    pub(crate) fn end(&self) {
        self.client.0.meter.with(|flow, now| flow.ended(self.counted.swap(0, Relaxed), now));
    }
}

impl Drop for OnItsWay<'_> {
    fn drop(&mut self) {
        self.end();
    }
}

impl Client {
    /// How much this client should have signed and without a result, unless the network takes all that it is sent.
    /// The sending engine keeps to it. It lapses some seconds after it was last full, or asked to be `kept`.
    pub fn window(&self, is_kept: bool) -> Option<Window> {
        self.0.meter.with(|flow, now| flow.window(is_kept, now))
    }

    /// Whether this client has itself seen lately that the network is short of room.
    pub fn sees_shortage(&self) -> bool {
        self.0.meter.with(|flow, now| flow.is_short(now))
    }

    pub(crate) fn on_its_way<'a>(&'a self, envelope: &'a Envelope) -> OnItsWay<'a> {
        let work = work_of(&envelope.content().entries);
        self.0.meter.with(|flow, now| flow.sent(work, now));
        OnItsWay { client: self, envelope, work, counted: work.into(), began: Instant::now() }
    }

    pub(crate) fn note_refusal(&self, attempt: Attempt, problem: &Problem) {
        if matches!(problem.code, Code::Backlog | Code::QueueFull | Code::RateLimited) {
            let max_faulty = self.0.verifier.with_committee(|latest| latest.max_faulty());
            let max_faulty = max_faulty.min(self.0.confirmer.voices.len() - 1);
            self.0.meter.with(|flow, now| flow.refused(attempt, max_faulty, now));
        }
    }
}
