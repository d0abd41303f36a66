//! An outbox without a series: a file with one envelope for each name.
//!
//! The same name sends the same envelope, until that is proven to have expired. Names do not wait for one another, so
//! a signer that hangs, or an envelope whose fate cannot be found, holds up no other.

use std::{
    collections::HashMap,
    fs::{self, File},
    hash::Hash,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::{Arc, Weak},
    time::Duration,
};

use tallyrun_client::{Client, Signer, Verdict, locks::Mutex};
use tallyrun_protocol::{Entry, Envelope, PublicKey};
use tokio::{
    sync::Semaphore,
    task::spawn_blocking,
    time::{Instant, timeout},
};

use crate::{
    error::{Error, Kind},
    memory_file,
    objects::Id,
    operation::signed,
};

/// Each takes a thread in the host. That many may be asked of one list of keys, or be fresh of all together.
const SIGNATURES_AT_ONCE: usize = 32;
const FRESH: Duration = Duration::from_millis(500);
/// A signer that takes longer is taken to have a queue.
const SLOW: Duration = Duration::from_secs(2);

pub(crate) struct EnvelopeFiles {
    memory: Id,
    /// Nothing is saved once it is false, and so nothing new is sent.
    is_open: Arc<Mutex<bool>>,
    names: InUse<PathBuf, tokio::sync::Mutex<()>>,
    windows: InUse<Vec<PublicKey>, Window>,
    fresh: Semaphore,
}

/// One value for each key, for as long as somebody holds it.
struct InUse<K, V>(Mutex<HashMap<K, Weak<V>>>);

impl<K: Eq + Hash, V: Default> InUse<K, V> {
    fn get(&self, key: K) -> Arc<V> {
        let mut all = self.0.lock();
        if all.len() == all.capacity() {
            all.retain(|_, value| value.strong_count() > 0);
        }
        let place = all.entry(key).or_default();
        let value = place.upgrade().unwrap_or_default();
        *place = Arc::downgrade(&value);
        value
    }
}

/// How many signatures one list of keys is asked for at once. Many keys may share a device, which only its delay shows.
struct Window {
    places: Semaphore,
    size: Mutex<usize>,
}

impl Default for Window {
    fn default() -> Self {
        Self { places: Semaphore::new(1), size: 1.into() }
    }
}

impl EnvelopeFiles {
    pub(crate) fn new(memory: Id) -> Self {
        Self {
            memory,
            is_open: Arc::new(true.into()),
            names: InUse(Mutex::default()),
            windows: InUse(Mutex::default()),
            fresh: Semaphore::new(SIGNATURES_AT_ONCE),
        }
    }

    pub(crate) fn close(&self) {
        *self.is_open.lock() = false;
    }

    /// Holds up other calls for this file while it is kept.
    pub(crate) async fn reserve(&self, file: &Path) -> impl Send + use<> {
        self.names.get(file.into()).lock_owned().await
    }

    /// The fate of the envelope in this file, unless there is none or it has expired.
    pub(crate) async fn saved(
        &self,
        file: &Path,
        entries: &[Entry],
        client: &Client,
        within: Duration,
    ) -> Result<Option<(Verdict, Envelope)>, Error> {
        let path = file.to_owned();
        let read = self.on_disk(move || match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            // An earlier call may have renamed the file and then failed, or crashed, before this step.
            bytes => sync_folder_of(&path).and(bytes.map(Some)),
        });
        let Some(bytes) = read.await? else { return Ok(None) };
        let envelope = Envelope::parse(bytes.into()).map_err(Error::invalid)?;
        let (name, network) = (file.display(), envelope.content().network);
        if network != client.committee().network() {
            let text =
                format!("{name} is for another network, where it may have settled: {network}");
            return Err(Error::invalid(text));
        }
        if envelope.content().entries != entries {
            return Err(Error::invalid(format!("{name} holds other entries than these")));
        }
        let verdict = client.submit(&envelope, within).await;
        Ok((!matches!(verdict, Verdict::Expired(_))).then_some((verdict, envelope)))
    }

    pub(crate) async fn remove(&self, file: PathBuf) -> Result<(), Error> {
        let remove = move || match fs::remove_file(&file) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed.and_then(|()| sync_folder_of(&file)),
        };
        self.on_disk(remove).await
    }

    /// Afterwards the file holds the whole of the new envelope. After a failure, nothing has left.
    pub(crate) async fn sign_and_save(
        &self,
        file: PathBuf,
        entries: Vec<Entry>,
        signers: &[&dyn Signer],
        client: &Client,
        within: Duration,
    ) -> Result<Envelope, Error> {
        let window = self.windows.get(signers.iter().map(|signer| signer.public()).collect());
        // It is kept until the envelope is saved, or that would age behind many others.
        let place = window.places.acquire().await.expect("it is never closed");
        let fresh = self.fresh.acquire().await;
        self.on_disk(|| Ok(())).await?;
        let began = Instant::now();
        let mut signing = std::pin::pin!(signed(within, client.sign_with(entries, signers)));
        let quickly = timeout(FRESH, &mut signing).await;
        drop(fresh);
        let envelope = match quickly {
            Ok(envelope) => envelope,
            Err(_) => signing.await,
        };
        // After a failure it grows too, so that the calls behind a dead signer fail side by side.
        let has_a_queue = envelope.is_ok() && began.elapsed() > SLOW;
        let saved = async {
            let (envelope, memory) = (envelope?, self.memory);
            self.on_disk(move || save(&file, &envelope, memory).map(|()| envelope)).await
        };
        let saved = saved.await;
        let mut size = window.size.lock();
        if has_a_queue && *size > 1 {
            *size -= 1;
            place.forget();
        } else if !has_a_queue && *size < SIGNATURES_AT_ONCE {
            *size += 1;
            window.places.add_permits(1);
        }
        saved
    }

    /// One step at a time, and none once it is closed.
    async fn on_disk<T: Send + 'static>(
        &self,
        step: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> Result<T, Error> {
        let (is_open, _turn) = (self.is_open.clone(), self.reserve(Path::new("")).await);
        let done = spawn_blocking(move || is_open.lock().then(step)).await;
        let done = done.map_err(|error| Kind::Internal.because(error))?;
        let done = done.ok_or_else(|| Kind::Closed.because("the outbox has been closed"))?;
        done.map_err(|error| Kind::Disk.because(error))
    }
}

fn save(file: &Path, envelope: &Envelope, memory: Id) -> io::Result<()> {
    memory_file::save(memory)
        .map_err(|error| io::Error::other(format!("cannot save the epochs: {error}")))?;
    let partial = file.with_file_name("partial");
    fs::write(&partial, envelope.bytes())?;
    File::open(&partial)?.sync_all()?;
    fs::rename(partial, file)?;
    sync_folder_of(file)
}

fn sync_folder_of(file: &Path) -> io::Result<()> {
    File::open(file.with_file_name(""))?.sync_all()
}
