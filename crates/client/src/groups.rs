//! Gathers a busy client's envelopes into one request for each validator.
//!
//! A request costs both sides several times what an envelope in a group does. An envelope that follows no other
//! closely leaves at once, in a plain request.

use std::{mem, time::Duration};

use bytes::Bytes;
use tallyrun_protocol::api::group::{MAX_ITEMS, Offer, ReportKind};
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};

use crate::{
    Client, Failure,
    exchange::{TRANSFER, WAIT_MS},
    link::{LAST_ANSWER, Link},
    locks::Mutex,
    policy::Role,
    reports::{self, Reports},
};

/// The least time between two requests for one role at one validator, unless a group is full.
const SPACING_MS: u64 = 20;
/// An envelope that follows another within this goes in a group even by itself, since its result then takes no
/// second request.
const BUSY_MS: u64 = 50;
/// A group is full at this. With one more envelope, that is half of what nginx takes by default.
const FULL_BYTES: usize = 256 << 10;

/// Those of one validator.
#[derive(Default)]
pub(crate) struct Queues {
    leads: Mutex<Queue>,
    holds: Mutex<Queue>,
}

#[derive(Default)]
struct Queue {
    waiting: Vec<Waiting>,
    bytes: usize,
    /// Whether a task is about to send what waits.
    is_scheduled: bool,
    /// No request leaves before this.
    next_ms: u64,
    busy_until_ms: u64,
}

struct Waiting {
    envelope: Bytes,
    since_ms: u64,
    listener: Listener,
}

type Listener = oneshot::Sender<Heard>;
pub(crate) type Awaited = oneshot::Receiver<Heard>;

/// A report on one envelope, not yet decoded.
pub(crate) struct Heard {
    pub body: Result<Bytes, Failure>,
    pub sequel: Option<Awaited>,
}

impl Client {
    /// Puts the envelope into a group that leaves at `earliest_ms` or soon after, unless one is about to leave
    /// anyway. Returns none if it is to go now, alone.
    pub(crate) fn join_group(
        &self,
        validator: usize,
        role: Role,
        envelope: &Bytes,
        earliest_ms: u64,
    ) -> Option<Awaited> {
        let mut queue = self.queue(validator, role).lock();
        let now_ms = self.0.ms();
        let delay_ms = earliest_ms.max(queue.next_ms).saturating_sub(now_ms);
        let is_busy = now_ms < mem::replace(&mut queue.busy_until_ms, now_ms + BUSY_MS);
        let is_first = !queue.is_scheduled;
        if is_first {
            queue.next_ms = now_ms + delay_ms + SPACING_MS;
            if delay_ms == 0 && !is_busy {
                return None;
            }
            queue.is_scheduled = delay_ms > 0;
        }
        let (listener, awaited) = oneshot::channel();
        queue.bytes += envelope.len();
        queue.waiting.push(Waiting { envelope: envelope.clone(), since_ms: now_ms, listener });
        if !queue.is_scheduled || queue.waiting.len() == MAX_ITEMS || queue.bytes >= FULL_BYTES {
            self.dispatch(validator, role, &mut queue);
        }
        drop(queue);
        if is_first && delay_ms > 0 {
            let departure = Departure { client: self.clone(), validator, role };
            tokio::spawn(async move {
                sleep(Duration::from_millis(delay_ms)).await;
                drop(departure);
            });
        }
        Some(awaited)
    }

    fn queue(&self, validator: usize, role: Role) -> &Mutex<Queue> {
        match role {
            Role::Lead => &self.0.queues[validator].leads,
            Role::Standby => &self.0.queues[validator].holds,
        }
    }

    fn dispatch(&self, validator: usize, role: Role, queue: &mut Queue) {
        queue.bytes = 0;
        let mut group = mem::take(&mut queue.waiting);
        group.retain(|waiting| !waiting.listener.is_closed());
        if !group.is_empty() {
            tokio::spawn(self.clone().send_group(validator, role, group));
        }
    }

    async fn send_group(self, validator: usize, role: Role, group: Vec<Waiting>) {
        let link = &self.0.links[validator];
        let now_ms = self.0.ms();
        let split = |Waiting { envelope, since_ms, listener }| {
            (Offer { age_ms: now_ms - since_ms, envelope }, Some(listener))
        };
        let (offers, mut listeners): (Vec<_>, Vec<_>) = group.into_iter().map(split).unzip();
        let exchange = exchange(link, role, offers, &mut listeners);
        let outcome = timeout(Duration::from_millis(WAIT_MS) + TRANSFER, exchange).await;
        if let Err(failure) = outcome.unwrap_or_else(|_| Err(link.timed_out())) {
            link.note(&failure);
            for listener in listeners.into_iter().flatten() {
                listener.send(Heard { body: Err(failure.clone()), sequel: None }).ok();
            }
        }
    }
}

/// Sends what waits in a queue when it is dropped. So a runtime that ends leaves no queue waiting for its task.
struct Departure {
    client: Client,
    validator: usize,
    role: Role,
}

impl Drop for Departure {
    fn drop(&mut self) {
        let mut queue = self.client.queue(self.validator, self.role).lock();
        queue.is_scheduled = false;
        self.client.dispatch(self.validator, self.role, &mut queue);
    }
}

/// It hangs up a moment after the last listener has gone.
async fn exchange(
    link: &Link,
    role: Role,
    offers: Vec<Offer>,
    listeners: &mut [Option<Listener>],
) -> Result<(), Failure> {
    let path = format!("/v1/submissions?hold={}&timeout_ms={WAIT_MS}", role == Role::Standby);
    let mut reports = tokio::select! {
        biased;
        reports = Reports::on(link, &path, offers, false) => reports?,
        () = abandoned(listeners) => return Ok(()),
    };
    let mut has_had_interim = [false; MAX_ITEMS];
    loop {
        let report = tokio::select! {
            biased;
            report = reports.next() => report?,
            () = abandoned(listeners) => return Ok(()),
        };
        let place = usize::from(report.place);
        let listener = listeners.get_mut(place).and_then(Option::take);
        let listener = listener.ok_or(Failure::Garbled(200))?;
        let goes_on =
            report.kind == ReportKind::Interim && !mem::replace(&mut has_had_interim[place], true);
        let (next_listener, sequel) = goes_on.then(oneshot::channel).unzip();
        listeners[place] = next_listener;
        let body = reports::body_of(report).inspect_err(|failure| link.note(failure));
        listener.send(Heard { body, sequel }).ok();
    }
}

async fn abandoned(listeners: &mut [Option<Listener>]) {
    for listener in listeners.iter_mut().rev().flatten() {
        listener.closed().await;
    }
    sleep(LAST_ANSWER).await;
}
