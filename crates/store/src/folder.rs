//! The data folder: its lock, and the file that says whose it is.

use std::{
    fs::{self, File, TryLockError},
    io::{self, Write},
    path::{Path, PathBuf},
};

use tallyrun_protocol::{Digest, ValidatorId};

use crate::{Error, Result, error::At, layout::CHAIN};

const FORMAT: &str = "FORMAT";
const LOCK: &str = "LOCK";
const TITLE: &str = "tallyrun store format";
const VERSION: u32 = 4;
/// That of release 0.3.0. No release reads an earlier one.
const FIRST_LASTING_VERSION: u32 = 4;

/// The right to write in a data folder. The system takes it back when the process ends.
#[derive(Debug)]
pub(crate) struct Folder {
    pub path: PathBuf,
    reserved_bytes: u64,
    _lock: File,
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
        let expected = format!("{}validator {validator}\n", heading(network));
        if !exists(&path.join(FORMAT))? && !exists(&path.join(CHAIN))? {
            let draft = path.join(FORMAT).with_extension("new");
            let mut file = File::create(&draft).at(&draft)?;
            file.write_all(expected.as_bytes()).and_then(|()| file.sync_all()).at(&draft)?;
            rename(&draft, &path.join(FORMAT))?;
            // The folder itself may be new.
            sync(&path.join(".."))?;
        }
        check(path, &expected)?;
        Ok(Self { path: path.into(), reserved_bytes, _lock: lock })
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
    check(path, &heading(network))
}

fn heading(network: Digest) -> String {
    format!("{TITLE} {VERSION}\nnetwork {network}\n")
}

fn check(folder: &Path, expected: &str) -> Result<()> {
    let path = folder.join(FORMAT);
    let bytes = fs::read(&path).expected_at(&path, 0)?;
    let text = String::from_utf8_lossy(&bytes);
    if (1..FIRST_LASTING_VERSION).any(|old| text.starts_with(&format!("{TITLE} {old}\n"))) {
        return Err(Error::Withdrawn(folder.into()));
    }
    let mut lines = text.lines();
    for expected in expected.lines() {
        let found = lines.next().unwrap_or_default();
        if found != expected {
            return Err(Error::Foreign { path, found: found.into(), expected: expected.into() });
        }
    }
    Ok(())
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

/// Removes a file or a whole folder, and says whether it was there.
pub(crate) fn remove(path: &Path) -> Result<bool> {
    match if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        removed => removed.map(|()| true).at(path),
    }
}
