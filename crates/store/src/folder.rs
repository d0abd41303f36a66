//! The data folder: its lock, and the file that says whose it is.

use std::{
    fs::{self, File, TryLockError},
    io::{self, Write},
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use tallyrun_protocol::{Digest, ValidatorId};

use crate::{Error, Result, error::At, layout::CHAIN};

const FORMAT: &str = "FORMAT";
const LOCK: &str = "LOCK";
const ASIDE: &str = ".damaged";
const TITLE: &str = "tallyrun store format";
/// Format 5 packs notices and the entries of the index. All that format 4 wrote is valid in it.
const VERSION: u32 = 5;
/// That of release 0.3.0. No release reads an earlier one.
const FIRST_LASTING_VERSION: u32 = 4;

/// The right to write in a data folder. The system takes it back when the process ends.
#[derive(Debug)]
pub(crate) struct Folder {
    pub path: PathBuf,
    /// The lines of `FORMAT` after the first.
    owner: String,
    /// Whether it is of format 5.
    pub may_pack: Arc<AtomicBool>,
    reserved_bytes: u64,
    /// The first sync that failed, and why.
    failure: OnceLock<(PathBuf, String)>,
    lock: File,
}

impl Drop for Folder {
    /// A child process that another thread is just starting has a copy of the file, and would keep the lock for a moment.
    fn drop(&mut self) {
        self.lock.unlock().ok();
    }
}

impl Folder {
    pub(crate) fn claim(
        path: &Path,
        network: Digest,
        validator: ValidatorId,
        reserved_bytes: u64,
    ) -> Result<Self> {
        fs::create_dir_all(path).at(path)?;
        let lock = File::create(path.join(LOCK)).at(path)?;
        match lock.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return Err(Error::Locked(path.into())),
            Err(TryLockError::Error(cause)) => return Err(cause).at(path),
        }
        let owner = owner(network, validator);
        if !exists(&path.join(FORMAT))? && !exists(&path.join(CHAIN))? {
            write_format(path, FIRST_LASTING_VERSION, &owner)?;
            // The folder itself may be new.
            sync(&path.join(".."))?;
        }
        let may_pack = Arc::new(AtomicBool::new(check(path, &owner)? == VERSION));
        let failure = OnceLock::new();
        Ok(Self { path: path.into(), owner, may_pack, reserved_bytes, failure, lock })
    }

    /// From now on release 0.3.0 refuses the folder, which it would otherwise misread.
    pub(crate) fn raise_format(&self) -> Result<()> {
        if !self.may_pack.load(SeqCst) {
            self.check_room(0)?;
            write_format(&self.path, VERSION, &self.owner)?;
            self.may_pack.store(true, SeqCst);
        }
        Ok(())
    }

    /// Passes on the outcome of a write by a thread that carries on after errors.
    pub(crate) fn watch<T>(&self, written: Result<T>) -> Result<T> {
        if let Err(Error::SyncFailed { path, cause }) = &written {
            self.failure.get_or_init(|| (path.clone(), cause.clone()));
        }
        written
    }

    pub(crate) fn check_syncs(&self) -> Result<()> {
        let failed = |(path, cause)| Err(Error::SyncFailed { path, cause });
        self.failure.get().cloned().map_or(Ok(()), failed)
    }

    pub(crate) fn free_bytes(&self) -> Result<u64> {
        let space = rustix::fs::statvfs(&self.path).map_err(io::Error::from).at(&self.path)?;
        Ok(space.f_bavail.saturating_mul(space.f_frsize))
    }

    /// Fails unless `bytes` more could be written without touching the chain's reserve.
    pub(crate) fn check_room(&self, bytes: u64) -> Result<()> {
        if self.free_bytes()? < self.reserved_bytes.saturating_add(bytes) {
            return Err(Error::Full(self.path.clone()));
        }
        Ok(())
    }
}

/// Checks that the folder can be read as this network's, whichever validator wrote it.
pub(crate) fn inspect(path: &Path, network: Digest) -> Result<()> {
    if !exists(&path.join(CHAIN))? {
        return Err(Error::Missing(path.into()));
    }
    check(path, &format!("network {network}\n")).map(drop)
}

/// Checks that [`Folder::claim`] would take the folder for this validator's.
pub(crate) fn check_owner(path: &Path, network: Digest, validator: ValidatorId) -> Result<()> {
    check(path, &owner(network, validator)).map(drop)
}

fn owner(network: Digest, validator: ValidatorId) -> String {
    format!("network {network}\nvalidator {validator}\n")
}

fn write_format(folder: &Path, version: u32, owner: &str) -> Result<()> {
    let (draft, text) = (folder.join(FORMAT).with_extension("new"), title(version) + owner);
    let mut file = File::create(&draft).at(&draft)?;
    file.write_all(text.as_bytes()).and_then(|()| file.sync_all()).at(&draft)?;
    rename(&draft, &folder.join(FORMAT))
}

fn title(version: u32) -> String {
    format!("{TITLE} {version}\n")
}

/// Returns the version of the folder's format.
fn check(folder: &Path, owner: &str) -> Result<u32> {
    let path = folder.join(FORMAT);
    let bytes = fs::read(&path).expected_at(&path, 0)?;
    let text = String::from_utf8_lossy(&bytes);
    let version = (1..VERSION).find(|&old| text.starts_with(&title(old))).unwrap_or(VERSION);
    if version < FIRST_LASTING_VERSION {
        return Err(Error::Withdrawn(folder.into()));
    }
    let mut lines = text.lines();
    for expected in (title(version) + owner).lines() {
        let found = lines.next().unwrap_or_default();
        if found != expected {
            return Err(Error::Foreign { path, found: found.into(), expected: expected.into() });
        }
    }
    Ok(version)
}

pub(crate) fn exists(path: &Path) -> Result<bool> {
    path.try_exists().at(path)
}

/// Makes a folder's list of files durable.
pub(crate) fn sync(folder: &Path) -> Result<()> {
    File::open(folder).and_then(|folder| folder.sync_all()).at(folder)
}

/// Renames within one folder, durably.
pub(crate) fn rename(from: &Path, to: &Path) -> Result<()> {
    fs::rename(from, to).at(to)?;
    sync(to.parent().expect("a file is in a folder"))
}

/// Renames a damaged file or folder so that it is left alone. It may be the only copy of something.
pub fn set_aside(path: &Path) -> Result<()> {
    let aside = unused_aside(path)?;
    tracing::warn!(file = %path.display(), moved_to = %aside.display(), "moving what is damaged aside");
    rename(path, &aside)
}

/// The same for a file whose sound part stays in use.
pub(crate) fn copy_aside(path: &Path) -> Result<()> {
    let aside = unused_aside(path)?;
    tracing::warn!(file = %path.display(), copy = %aside.display(), "cutting off a damaged end");
    let draft = path.with_extension("new");
    fs::copy(path, &draft).and_then(|_| File::open(&draft)?.sync_all()).at(&draft)?;
    rename(&draft, &aside)
}

pub(crate) fn is_aside(path: &Path) -> bool {
    path.file_name().is_some_and(|name| name.to_string_lossy().contains(ASIDE))
}

fn unused_aside(path: &Path) -> Result<PathBuf> {
    let mut name = path.as_os_str().to_owned();
    name.push(ASIDE);
    unused(name.as_ref())
}

/// `path` itself, or else with `-2`, `-3` and so on after it.
pub(crate) fn unused(path: &Path) -> Result<PathBuf> {
    let (mut candidate, mut number) = (path.as_os_str().to_owned(), 1);
    while exists(candidate.as_ref())? {
        number += 1;
        candidate = path.into();
        candidate.push(format!("-{number}"));
    }
    Ok(candidate.into())
}

/// All that is in a folder, which need not exist, in order of name.
pub(crate) fn list(dir: &Path) -> Result<Vec<PathBuf>> {
    let entries = match fs::read_dir(dir) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries.at(dir)?,
    };
    let mut paths = entries.map(|it| Ok(it?.path())).collect::<io::Result<Vec<_>>>().at(dir)?;
    paths.sort();
    Ok(paths)
}

/// Makes a folder inside an existing one, durably.
pub(crate) fn create(dir: &Path) -> Result<()> {
    fs::create_dir_all(dir).at(dir)?;
    sync(&dir.join(".."))
}

/// The number that a log's folder is named for, with or without what [`unused`] adds.
pub(crate) fn number(path: &Path) -> Option<u64> {
    let name = path.file_name()?.to_str().filter(|name| !name.contains('.'))?;
    name.split('-').next()?.parse().ok()
}

/// Removes a file or a whole folder, and says whether it was there.
pub(crate) fn remove(path: &Path) -> Result<bool> {
    match if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        removed => removed.map(|()| true).at(path),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_of_the_locks_file_does_not_keep_the_folder() {
        let path = tempfile::tempdir().unwrap();
        let claim = || Folder::claim(path.path(), Digest::ZERO, ValidatorId(0), 0);
        let folder = claim().unwrap();
        let _inherited = folder.lock.try_clone().unwrap();
        assert!(matches!(claim(), Err(Error::Locked(_))));
        drop(folder);
        claim().unwrap();
    }
}
