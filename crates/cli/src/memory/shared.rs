//! A file to which several commands add at once, and which none that has frozen keeps from the others.
//!
//! A writer merges what is there with its own, under a lock. An export holds that lock for much of its time, and may be
//! stopped then. So a writer that cannot get it puts its version *aside*, where readers and later writers find it too.

use std::{
    fs::{self, File, TryLockError},
    io::{
        self,
        ErrorKind::{NotADirectory, NotFound},
    },
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use anyhow::{Context, Result};

use crate::files;

const TRIES: u32 = 400;
const PAUSE: Duration = Duration::from_millis(5);

pub(super) struct SharedFile(pub PathBuf);

pub(super) struct Version {
    pub path: PathBuf,
    pub bytes: Vec<u8>,
}

impl SharedFile {
    /// Together they have all that was added before.
    pub(super) fn read(&self) -> Result<Vec<Version>> {
        self.versions().with_context(|| format!("cannot use {}", self.0.display()))
    }

    /// `merge` must keep all that it is given.
    pub(super) fn add(&self, merge: impl FnOnce(&[Version]) -> Result<Vec<u8>>) -> Result<()> {
        let lock = self.lock_file()?;
        for _ in 0..TRIES {
            match lock.try_lock() {
                Ok(()) => return self.write(&self.0, &self.read()?, merge),
                Err(TryLockError::Error(error)) => return Err(error.into()),
                // Somebody has already waited in vain.
                Err(TryLockError::WouldBlock) if !self.asides()?.is_empty() => break,
                Err(TryLockError::WouldBlock) => thread::sleep(PAUSE),
            }
        }
        fs::create_dir_all(self.folder_of_asides())?;
        files::sync_folder_of(&self.0)?;
        let aside = self.folder_of_asides().join(format!("{:016x}", rand::random::<u64>()));
        self.write(&aside, &self.read()?, merge)
    }

    /// It waits for the lock, whose holder might bring back what `choose` drops.
    pub(super) fn replace(&self, choose: impl FnOnce(&[Version]) -> Result<Vec<u8>>) -> Result<()> {
        let lock = self.lock_file()?;
        lock.lock()?;
        self.write(&self.0, &self.read().unwrap_or_default(), choose)
    }

    fn write(
        &self,
        to: &Path,
        versions: &[Version],
        content: impl FnOnce(&[Version]) -> Result<Vec<u8>>,
    ) -> Result<()> {
        files::replace(to, &content(versions)?)?;
        let mut asides = versions.iter().filter(|version| version.path != self.0);
        asides.try_for_each(|aside| files::remove(&aside.path))
    }

    fn versions(&self) -> io::Result<Vec<Version>> {
        'listing: loop {
            let mut versions = Vec::new();
            // The file itself comes last, since an aside is removed only after its content is elsewhere.
            for path in self.asides()?.into_iter().chain([self.0.clone()]) {
                match if_present(fs::read(&path))? {
                    Some(bytes) => versions.push(Version { path, bytes }),
                    None if path == self.0 => {}
                    None => continue 'listing,
                }
            }
            return Ok(versions);
        }
    }

    fn asides(&self) -> io::Result<Vec<PathBuf>> {
        let mut paths = Vec::new();
        for entry in if_present(fs::read_dir(self.folder_of_asides()))?.into_iter().flatten() {
            let entry = entry?;
            // One that is still being written has an extension.
            if entry.path().extension().is_none() && !entry.path().is_symlink() {
                paths.push(entry.path());
            }
        }
        Ok(paths)
    }

    fn folder_of_asides(&self) -> PathBuf {
        self.0.with_extension("aside")
    }

    fn lock_file(&self) -> io::Result<File> {
        File::create(self.0.with_extension("lock"))
    }
}

fn if_present<T>(found: io::Result<T>) -> io::Result<Option<T>> {
    match found {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(None),
        found => found.map(Some),
    }
}
