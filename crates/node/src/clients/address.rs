//! The account to which everything that the clients at one address cause is charged.
//!
//! Anybody can connect, and most requests prove no identity, so the sender is the address. It uses
//! four things, and there is no way to use one but through its [`Address`]:
//!
//! | Resource | Charged by | Past its share |
//! |---|---|---|
//! | [memory](super::memory) | a [`Held`], until that is dropped | it is refused, then cut off |
//! | time on the API's threads | [`Address::pace`], around each of its tasks | its tasks wait |
//! | time on the threads that read history | [`Address::read_history`] | its jobs wait |
//! | time on the execution thread, which proves accounts | [`Address::prove`] | its reads wait |
//!
//! Time is measured, not priced by the kind of request, so a new or an unexpectedly costly request
//! needs no rule of its own. The kinds of time are apart so that a member's export, catching up,
//! does not delay that member's trades. A party's own rate is charged at the ingress, once its
//! signature has been checked.

use std::{
    net::{IpAddr, Ipv6Addr},
    num::NonZeroU64,
    pin::pin,
    sync::Arc,
    task::Poll,
    time::{Duration, Instant},
};

use prometheus_client::metrics::counter::Counter;
use tallyrun_net::TokenBucket;
use tallyrun_protocol::api::Problem;
use tokio::{sync::Semaphore, task::spawn_blocking, time::sleep};

use super::{
    memory::{Held, Share},
    problem::internal,
};
use crate::runtime::clock::timed;

/// The threads that read history for clients.
pub(crate) const HISTORY_THREADS: usize = 8;
/// An idle address saves up this much of its rate. It is short, because everybody else may have to
/// wait while those savings are spent at once.
const BURST: Duration = Duration::from_millis(100);
/// Every result waits for the one execution thread, so an address gets only this part of its rate there.
const PROVING_PART: u64 = 5;

pub(crate) struct Address {
    pub memory: Arc<Share>,
    serving: Arc<Time>,
    reading: Arc<Time>,
    proving: Arc<Time>,
    /// How many of its jobs may be on the history threads, or in their queue.
    jobs: Arc<Semaphore>,
}

/// An allowance of processor time.
struct Time {
    /// None if there is no limit.
    nanoseconds: Option<parking_lot::Mutex<TokenBucket>>,
    /// Those who wait for a debt to be paid stand in line here, so that only one of them wakes.
    line: tokio::sync::Mutex<()>,
    waits: Counter,
}

impl Address {
    /// `waits` counts how often it is made to wait.
    pub(crate) fn new(
        memory: Arc<Share>,
        cpu_ms_per_second: Option<NonZeroU64>,
        waits: &Counter,
    ) -> Self {
        let time = |part: u64| {
            let rate = cpu_ms_per_second
                .map(|ms| ms.saturating_mul(NonZeroU64::new(1_000_000 / part).unwrap()));
            let nanoseconds = rate.map(|rate| TokenBucket::new(rate, BURST, Instant::now()).into());
            Arc::new(Time { nanoseconds, line: Default::default(), waits: waits.clone() })
        };
        // One job at a time keeps the overdraft to one job, and lets addresses take turns.
        let jobs = if cpu_ms_per_second.is_some() { 1 } else { HISTORY_THREADS };
        let (serving, reading, proving) = (time(1), time(1), time(PROVING_PART));
        Self { memory, serving, reading, proving, jobs: Semaphore::new(jobs).into() }
    }

    /// Runs a task step by step. Each step is timed and charged, and none begins while the address
    /// is in debt. It must be a whole task: one paced future inside another could wait for itself.
    pub(crate) async fn pace<F: Future>(&self, task: F) -> F::Output {
        let mut task = pin!(task);
        loop {
            self.serving.wait_until_solvent().await;
            let step = std::future::poll_fn(|context| {
                Poll::Ready(self.serving.spend(|| task.as_mut().poll(context)))
            });
            match step.await {
                Poll::Ready(output) => return output,
                Poll::Pending => futures::pending!(),
            }
        }
    }

    /// Charges time that another task spends, or is about to spend, for this address.
    pub(crate) fn charge(&self, time: Duration) {
        self.serving.charge(time);
    }

    /// Runs `job` on a history thread. A job that has begun cannot be stopped, so it keeps its place
    /// and is charged even if its request is cancelled. One that is still waiting goes with its request.
    pub(crate) async fn read_history<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> Result<T, Problem> + Send + 'static,
    ) -> Result<T, Problem> {
        let place = self.jobs.clone().acquire_owned().await.map_err(internal)?;
        self.reading.wait_until_solvent().await;
        let reading = self.reading.clone();
        // The place comes back with the result, so that results cannot pile up uncharged.
        let (result, _place) =
            spawn_blocking(move || (reading.spend(job), place)).await.map_err(internal)?;
        result
    }

    /// The same for a job that can be done without. It is dropped if it would have to wait for its address.
    pub(crate) async fn if_time_is_spare<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> Option<T> + Send + 'static,
    ) -> Option<T> {
        let place = self.jobs.clone().try_acquire_owned().ok()?;
        let reading = self.reading.debt().is_none().then(|| self.reading.clone())?;
        let (result, _place) = spawn_blocking(move || (reading.spend(job), place)).await.ok()?;
        result
    }

    pub(crate) async fn wait_until_it_may_prove(&self) {
        self.proving.wait_until_solvent().await;
    }

    /// Runs `proof` on the caller's thread, which must not wait. So if the address is in debt, the
    /// proof is dropped instead. Either way the time is charged.
    pub(crate) fn prove<T>(&self, proof: impl FnOnce() -> T) -> Option<T> {
        self.proving.spend(move || self.proving.debt().is_none().then(proof))
    }

    /// Charges time that the execution thread has spent in order to prove for this address.
    pub(crate) fn charge_proving(&self, time: Duration) {
        self.proving.charge(time);
    }

    pub(crate) fn hold(&self, bytes: usize) -> Result<Held, Problem> {
        self.memory.hold(bytes)
    }

    /// An address that owes anything is remembered, or reconnecting would clear its debt.
    pub(crate) fn owes_anything(&self, now: Instant) -> bool {
        // Whatever holds memory or runs a job has a reference of its own.
        Arc::strong_count(&self.memory) > 1
            || Arc::strong_count(&self.reading) > 1
            || ![&self.serving, &self.reading, &self.proving].iter().all(|time| time.is_full(now))
    }
}

impl Time {
    fn debt(&self) -> Option<Duration> {
        self.nanoseconds.as_ref()?.lock().debt(Instant::now())
    }

    fn is_full(&self, now: Instant) -> bool {
        self.nanoseconds.as_ref().is_none_or(|bucket| bucket.lock().is_full(now))
    }

    async fn wait_until_solvent(&self) {
        // Whoever finds no debt still stands in line, or it could starve those who are waiting.
        if self.nanoseconds.is_some() {
            let _first_in_line = self.line.lock().await;
            while let Some(debt) = self.debt() {
                self.waits.inc();
                sleep(debt).await;
            }
        }
    }

    fn spend<T>(&self, work: impl FnOnce() -> T) -> T {
        if self.nanoseconds.is_none() {
            return work();
        }
        let (output, time) = timed(work);
        self.charge(time);
        output
    }

    fn charge(&self, time: Duration) {
        if let Some(bucket) = &self.nanoseconds {
            bucket.lock().charge(time.as_nanos() as u64, Instant::now());
        }
    }
}

/// One host has a whole /64 of IPv6 addresses to choose from.
pub(crate) fn host_of(address: IpAddr) -> IpAddr {
    match address {
        IpAddr::V4(_) => address,
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::clients::memory::Memory;

    fn address() -> Address {
        Address::new(Memory::new(1 << 20).share(), NonZeroU64::new(1), &Counter::default())
    }

    #[tokio::test]
    async fn a_job_that_can_be_done_without_is_dropped_while_its_address_is_in_debt() {
        let address = address();
        assert_eq!(address.if_time_is_spare(|| Some(1)).await, Some(1));
        address.reading.charge(Duration::from_secs(1));
        assert_eq!(address.if_time_is_spare(|| Some(2)).await, None);
    }

    #[tokio::test]
    async fn the_step_after_a_costly_one_waits_whatever_it_is() {
        let address = address();
        let costly =
            async { while timed(|| (0..1 << 20).map(std::hint::black_box).max()).1.is_zero() {} };
        assert!(address.pace(costly).now_or_never().is_some());
        assert!(address.pace(async {}).now_or_never().is_none());
    }

    #[tokio::test]
    async fn a_cancelled_job_keeps_its_place_until_it_ends_and_one_that_waited_never_runs() {
        let (address, (finish, finished)) = (address(), std::sync::mpsc::channel::<()>());
        assert!(address.read_history(move || Ok(finished.recv())).now_or_never().is_none());
        let ran = Counter::<u64>::default();
        let job = |ran: Counter| move || Ok(ran.inc());
        assert!(address.read_history(job(ran.clone())).now_or_never().is_none());
        assert!(address.owes_anything(Instant::now() + Duration::from_secs(3_600)));
        drop(finish);
        assert_eq!(address.read_history(job(ran)).await, Ok(0));
    }
}
