//! What the clients at one address may use, so that they cannot starve the rest.
//!
//! Anybody can connect, so these limits know nothing of parties. A party's own rate is charged at
//! the ingress, where its signature is checked.

use std::{
    net::{IpAddr, Ipv6Addr},
    num::NonZeroU64,
    sync::Arc,
    time::Instant,
};

use parking_lot::Mutex;
use tallyrun_protocol::api::{Code, Problem};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{
    api::{problem::retry, rate::Rate},
    setup::config::Limits,
};

/// A busy member has a request open for every envelope that is on its way.
pub const MAX_OPEN_REQUESTS: usize = 100_000;
/// Each page or stream of blocks holds megabytes until its client takes them.
const MAX_OPEN_PAGES: usize = 64;
const MAX_UPLOADING_BYTES: usize = 64 << 20;
/// A bad signature takes the validator's time and nobody's budget, so it is charged here.
const FORGERIES_PER_SECOND: NonZeroU64 = NonZeroU64::new(100).unwrap();
/// This much of a page counts as one more read.
const BYTES_PER_READ: usize = 16 << 10;

pub struct Address {
    requests: Arc<Semaphore>,
    pages: Arc<Semaphore>,
    uploads: Arc<Semaphore>,
    rates: Mutex<Rates>,
}

struct Rates {
    reads: Rate,
    forgeries: Rate,
}

/// A part of an address's allowance, which is given back when this is dropped.
pub type Share = OwnedSemaphorePermit;

impl Address {
    pub fn new(limits: &Limits) -> Self {
        let now = Instant::now();
        Self {
            requests: Semaphore::new(MAX_OPEN_REQUESTS).into(),
            pages: Semaphore::new(MAX_OPEN_PAGES).into(),
            uploads: Semaphore::new(MAX_UPLOADING_BYTES).into(),
            rates: Mutex::new(Rates {
                reads: Rate::new(limits.address_reads_per_second, now),
                forgeries: Rate::new(FORGERIES_PER_SECOND, now),
            }),
        }
    }

    pub fn open_request(&self, is_read: bool) -> Result<Share, Problem> {
        self.rates.lock().forgeries.check(Instant::now(), "bad signatures from this address")?;
        if is_read {
            self.charge_read()?;
        }
        take(&self.requests, 1, "requests")
    }

    pub fn charge_read(&self) -> Result<(), Problem> {
        let (now, mut rates) = (Instant::now(), self.rates.lock());
        rates.reads.check(now, "reads from this address")?;
        rates.reads.charge(1, now);
        Ok(())
    }

    pub fn open_page(&self) -> Result<Share, Problem> {
        take(&self.pages, 1, "pages and streams")
    }

    pub fn upload(&self, bytes: usize) -> Result<Share, Problem> {
        take(&self.uploads, bytes, "uploads")
    }

    pub fn charge_download(&self, bytes: usize) {
        self.rates.lock().reads.charge(bytes / BYTES_PER_READ, Instant::now());
    }

    pub fn charge_forgery(&self) {
        self.rates.lock().forgeries.charge(1, Instant::now());
    }

    /// An address in debt is remembered, or reconnecting would clear the debt.
    pub fn is_in_debt(&self, now: Instant) -> bool {
        let rates = self.rates.lock();
        !(rates.reads.is_full(now) && rates.forgeries.is_full(now))
    }
}

fn take(allowance: &Arc<Semaphore>, count: usize, what: &str) -> Result<Share, Problem> {
    let share = allowance.clone().try_acquire_many_owned(count.try_into().unwrap_or(u32::MAX));
    share.map_err(|_| {
        retry(Code::RateLimited, format!("too many open {what} from this address"), 250)
    })
}

/// One host has a whole /64 of IPv6 addresses to choose from.
pub fn host_of(address: IpAddr) -> IpAddr {
    match address {
        IpAddr::V4(_) => address,
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
    }
}
