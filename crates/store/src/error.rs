//! What can go wrong, each in one line that names the remedy.

use std::{
    io,
    path::{Path, PathBuf},
};

use rustix::io::Errno;
use tallyrun_protocol::Height;

use crate::{damage::is_bad_sector, layout};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// It may have existed, but this validator does not hold it.
    #[error(
        "that part of history is missing at this validator, which may yet fill it in; ask another"
    )]
    Pruned,
    /// Nothing is lost: what was appended waits in memory, and a later sync may succeed.
    #[error("no space is left for {}, on the disk, among its inodes or in this user's quota; free some, or set a retention budget", .0.display())]
    Full(PathBuf),
    #[error("{} is damaged at byte {offset}; {}", path.display(), remedy(path))]
    Damaged { path: PathBuf, offset: u64 },
    /// The system may have dropped the data, so no later sync will claim otherwise.
    #[error("syncing {} failed ({cause}); give the pool room if the volume is thinly provisioned, or else check the disk, and then mount the volume anew and start again", path.display())]
    SyncFailed { path: PathBuf, cause: String },
    #[error("cannot use {} ({cause}); {}", path.display(), disk_remedy(cause))]
    Io { path: PathBuf, cause: io::Error },
    #[error("another process is using {}; stop it, or choose another data folder", .0.display())]
    Locked(PathBuf),
    #[error("{} already holds a validator's data; start from it, or choose another folder", .0.display())]
    Exists(PathBuf),
    #[error("{} holds no validator's data; check the path", .0.display())]
    Missing(PathBuf),
    #[error("{} says \"{found}\" instead of \"{expected}\"; use the program, genesis and keys that wrote it, or another data folder", path.display())]
    Foreign { path: PathBuf, found: String, expected: String },
    #[error("{} was written by release 0.2.0 or an earlier one, whose networks cannot be upgraded; found the network anew, with an empty data folder", .0.display())]
    Withdrawn(PathBuf),
    #[error("executing height {height} again gave other results than before; run `tallyrun audit`, then move {} aside", path.display())]
    Conflict { path: PathBuf, height: Height },
}

impl Error {
    pub(crate) fn is_damage(&self) -> bool {
        matches!(self, Self::Damaged { .. }) || self.is_bad_sector()
    }

    pub(crate) fn is_bad_sector(&self) -> bool {
        matches!(self, Self::Io { cause, .. } if is_bad_sector(cause))
    }

    pub(crate) fn damaged(path: impl Into<PathBuf>, offset: impl Into<u64>) -> Self {
        Self::Damaged { path: path.into(), offset: offset.into() }
    }
}

/// What an operator can do about a file that the system has refused for this reason.
pub fn disk_remedy(cause: &io::Error) -> &'static str {
    match Errno::from_io_error(cause) {
        Some(Errno::ACCESS | Errno::PERM) => "give this user the permissions to read and write it",
        Some(Errno::NOSPC) => "free some space, or some inodes",
        Some(Errno::DQUOT) => "raise this user's quota on the disk",
        Some(Errno::ROFS) => {
            "mount the volume for writing, or let the unit write there, but check the file system first if errors have made it read-only"
        }
        // What the system failed to write stays unreadable for as long as it is in the cache.
        Some(Errno::IO) => {
            "give the pool room if the volume is thinly provisioned, and mount the volume anew; if the error stays, replace the disk"
        }
        Some(Errno::STALE | Errno::NODEV | Errno::NXIO) => "attach the volume, and mount it anew",
        Some(Errno::MFILE | Errno::NFILE) => "raise the limit on open files",
        Some(Errno::FBIG) => "raise the limit on the size of a file",
        Some(Errno::NOENT | Errno::NOTDIR | Errno::ISDIR) => {
            "check the path, and that the volume is mounted"
        }
        _ => "check the disk and its file system",
    }
}

fn remedy(file: &Path) -> &'static str {
    match file.parent().and_then(Path::file_name).and_then(|name| name.to_str()) {
        Some(layout::IDS) => "the validator needs no help with this index, which it will rebuild",
        Some(layout::CHAIN) => {
            "a running validator fetches those heights again; if it cannot start, move the data folder aside, keep it, and start with an empty one, to recover from the peers"
        }
        _ if file.ends_with("FORMAT") => {
            "move the data folder aside, keep it, and start with an empty one, to recover from the peers"
        }
        _ => "delete nothing: a running validator computes or fetches those heights again",
    }
}

/// Names the file that an I/O error is about.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> Result<T>;

    /// For a file that must be there, whole.
    fn expected_at(self, path: &Path, offset: u64) -> Result<T>;
}

impl<T> At<T> for io::Result<T> {
    fn at(self, path: &Path) -> Result<T> {
        self.map_err(|cause| match cause.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Error::Full(path.into()),
            _ => Error::Io { path: path.into(), cause },
        })
    }

    fn expected_at(self, path: &Path, offset: u64) -> Result<T> {
        match self.as_ref().map_err(io::Error::kind) {
            Err(io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof) => {
                Err(Error::damaged(path, offset))
            }
            _ => self.at(path),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_way_in_which_a_disk_fails_gets_its_own_remedy() {
        for (errno, remedy) in [
            (Errno::IO, "mount the volume anew"),
            (Errno::ROFS, "for writing"),
            (Errno::NOSPC, "inodes"),
            (Errno::DQUOT, "quota"),
            (Errno::STALE, "mount it anew"),
            (Errno::MFILE, "open files"),
            (Errno::ACCESS, "permissions"),
        ] {
            let message = Err::<(), _>(errno.into()).at(Path::new("file")).unwrap_err().to_string();
            assert!(message.contains(remedy), "{message}");
            assert_eq!(message.contains("permissions"), errno == Errno::ACCESS, "{message}");
        }
    }
}
