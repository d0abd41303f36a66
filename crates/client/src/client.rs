//! The client and its configuration.

use std::{
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, SystemTime},
};

use rand::seq::IteratorRandom;
use tallyrun_protocol::{Committee, Entry, Envelope, Height, Malformed, SecretKey, Timestamp};
use tokio::sync::Semaphore;

use crate::{
    Connector, Observer, Verifier, link::Link, pace::Pace, roster::Roster, window::Window,
};

const MAX_INQUIRIES: usize = 64;
/// Of so many validators, several are near if the network spans a few regions.
const SURVEYED: usize = 32;

#[derive(Clone)]
pub struct Config {
    /// The validators' APIs. Give all of them: it takes f+1 to get past liars, and 2f+1 to be sure
    /// of proving an expiry. Elsewhere in this crate a validator is known by its place here.
    pub urls: Vec<String>,
    /// The validator to use whenever it works.
    pub home: usize,
    /// How long after [`Client::sign`] an envelope expires, if the network allows that long.
    pub lifetime: Duration,
    /// How long to go on offering an envelope that nobody has taken, for a caller that would rather
    /// hear of an overload than wait it out. By default for as long as the call may last.
    pub patience: Option<Duration>,
    /// A PEM file of the authorities to trust for `https`, in place of the system's.
    pub authorities: Option<PathBuf>,
    /// An admitted key, for validators that answer reads from parties only.
    pub reader: Option<SecretKey>,
    /// In place of plain TCP to the URL's host, as through a proxy. TLS goes on top of it.
    pub connector: Option<Connector>,
    pub observer: Option<Observer>,
}

impl Config {
    pub fn new(urls: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self {
            urls: urls.into_iter().map(Into::into).collect(),
            home: 0,
            lifetime: Duration::from_secs(60),
            patience: None,
            authorities: None,
            reader: None,
            connector: None,
            observer: None,
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("the home validator is not among the URLs")]
    Home,
    #[error("`{0}` is not a validator's URL, such as http://127.0.0.1:7000")]
    Url(String),
    #[error("cannot load the certificate authorities: {0}")]
    Authorities(String),
}

/// One party's view of a network. Clones share connections and the minimum height.
#[derive(Clone)]
pub struct Client(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub verifier: Arc<Verifier>,
    pub links: Vec<Link>,
    pub roster: Arc<Roster>,
    pub pace: Pace,
    pub window: Window,
    /// After an outage, a backlog of envelopes expires together.
    pub inquiries: Semaphore,
    pub observer: Option<Observer>,
    pub patience: Option<Duration>,
    lifetime: Duration,
    min_height: AtomicU64,
    submissions: AtomicU64,
}

impl Client {
    /// Connects to nobody yet.
    pub fn new(verifier: Arc<Verifier>, config: Config) -> Result<Self, ConfigError> {
        if config.home >= config.urls.len() {
            return Err(ConfigError::Home);
        }
        let roster = Arc::new(Roster::new(config.urls.len(), config.home));
        // Block time trails the clock, so an expiry at the very horizon would be too far ahead.
        let longest = Duration::from_millis(verifier.parameters().horizon_ms / 4 * 3);
        Ok(Self(Arc::new(Shared {
            links: Link::to_all(&config, verifier.committee().network(), &roster)?,
            verifier,
            roster,
            pace: Pace::new(config.urls.len()),
            window: Window::new(),
            inquiries: Semaphore::new(MAX_INQUIRIES),
            observer: config.observer,
            patience: config.patience,
            lifetime: config.lifetime.min(longest),
            min_height: AtomicU64::new(0),
            submissions: AtomicU64::new(0),
        })))
    }

    /// Makes a new envelope with a random nonce. To retry, submit this one again: signing the same
    /// entries twice pays twice.
    pub fn sign(&self, entries: Vec<Entry>, keys: &[&SecretKey]) -> Result<Envelope, Malformed> {
        let expiry = now() + self.0.lifetime.as_millis() as u64;
        Envelope::sign(self.committee().network(), expiry, rand::random(), entries, keys)
    }

    pub fn committee(&self) -> &Committee {
        self.0.verifier.committee()
    }

    /// The highest height that this client has verified. No read is answered from below it.
    pub fn min_height(&self) -> Height {
        Height(self.0.min_height.load(Ordering::Acquire))
    }

    /// Carries a verified height over from another client or an earlier run.
    pub fn raise_min_height(&self, height: Height) {
        self.0.min_height.fetch_max(height.0, Ordering::AcqRel);
    }

    /// Finds out which validators are near, once the client turns out to have more than one
    /// envelope to send. When the home fails there is no time for that.
    pub(crate) fn survey(&self) {
        if self.0.submissions.fetch_add(1, Ordering::Relaxed) == 1 {
            for validator in (0..self.0.links.len()).sample(&mut rand::rng(), SURVEYED) {
                let shared = self.0.clone();
                tokio::spawn(async move {
                    shared.links[validator].connect().await.ok();
                });
            }
        }
    }
}

/// The time by this machine's clock.
pub fn now() -> Timestamp {
    Timestamp(SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as u64))
}
