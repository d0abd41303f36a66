//! Rule 11: the proofs of the epochs, kept a second time, with the key.
//!
//! A disk cannot say that it is old. A validator that came back with one from an epoch that has ended
//! would take its quorum from that epoch, and in a network that has grown since, a few such validators
//! are a quorum. So what the key must not sign any more is kept with the key, and not only with the data.
//!
//! Each proof is a file that is written once. So an old backup that is unpacked over the folder takes
//! nothing away.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use tallyrun_protocol::{Digest, Epoch, EpochChange, Epochs, codec};

use crate::setup::config::Config;

/// Some times what a proof takes with a hundred seats.
const ROOM_BYTES: usize = 64 << 10;
const ROOM: &str = "new";
const SPACE_POLL: Duration = Duration::from_millis(250);

pub(crate) struct KeyEpochs {
    folder: PathBuf,
    /// A key can outlive its network.
    network: Digest,
}

impl KeyEpochs {
    pub(crate) fn new(config: &Config, network: Digest) -> Self {
        Self { folder: config.key_epochs(), network }
    }

    /// Adds all that the folder holds to the genesis's epoch. Damage is never taken for an earlier end.
    pub(crate) fn read(&self, epochs: &mut Epochs) -> Result<()> {
        let (folder, prefix) = (self.folder.display(), format!("{}.", self.network));
        let entries = match fs::read_dir(&self.folder) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            entries => entries.and_then(Iterator::collect::<io::Result<Vec<_>>>),
        };
        let entries = entries.map_err(|error| anyhow!("cannot read {folder}: {error}"))?;
        let last = entries.iter().filter_map(|entry| {
            entry.file_name().to_str()?.strip_prefix(&prefix)?.parse().ok().map(Epoch)
        });
        let last = last.max().unwrap_or_default();
        while epochs.latest().epoch() < last {
            let path = self.path(epochs.latest().epoch() + 1);
            let mut extend = || {
                let change: Arc<EpochChange> = codec::decode(&fs::read(&path)?)?;
                ensure!(epochs.extend(change)?, "it is of another epoch");
                Ok(())
            };
            extend().with_context(|| {
                format!(
                    "the proof {} is missing or damaged; copy it from a backup, or from any other \
                     validator",
                    path.display()
                )
            })?;
        }
        Ok(())
    }

    /// Fails unless the next proof could be kept, so that an operator finds out at a start, and not
    /// when all validators stop at the end of an epoch. If it is the disk of the `data` that is full, the
    /// validator reports that anyway, and must start to make room.
    pub(crate) fn open(&self, known: &Epochs, data: &Path) -> Result<()> {
        let prepare = || {
            if !self.folder.exists() {
                fs::create_dir(&self.folder)?;
                File::open(self.folder.join(".."))?.sync_all()?;
            }
            rustix::fs::access(&self.folder, rustix::fs::Access::WRITE_OK)?;
            match self.set_room_aside() {
                Err(error) if is_full(&error) && self.shares_disk_with(data) => {
                    tracing::warn!("{}", self.unwritable(&error));
                    Ok(())
                }
                set_aside => set_aside,
            }
        };
        prepare().map_err(|error| self.unwritable(&error))?;
        known.changes().iter().try_for_each(|change| self.keep(change, || false))
    }

    /// Returns once it would outlast a power cut. A full disk is waited for, as long as `may_wait` says so:
    /// a validator that runs on can prune.
    pub(crate) fn keep(&self, change: &EpochChange, may_wait: impl Fn() -> bool) -> Result<()> {
        let (bytes, path) = (codec::encode(change), self.path(change.next.epoch));
        let write = || {
            if !path.exists() {
                let mut file = self.room()?;
                file.write_all(&bytes)?;
                file.set_len(bytes.len() as u64)?;
                file.sync_all()?;
                fs::rename(self.folder.join(ROOM), &path)?;
            }
            File::open(&self.folder)?.sync_all()
        };
        let mut has_warned = false;
        while let Err(error) = write() {
            ensure!(is_full(&error) && may_wait(), self.unwritable(&error));
            if !std::mem::replace(&mut has_warned, true) {
                tracing::error!("waiting for space: {}", self.unwritable(&error));
            }
            thread::sleep(SPACE_POLL);
        }
        if let Err(error) = self.set_room_aside() {
            tracing::warn!("{}", self.unwritable(&error));
        }
        Ok(())
    }

    /// Notes that the end of this epoch which is kept here is that of a second chain. The file is empty, so it needs no room.
    pub(crate) fn mark_forked(&self, epoch: Epoch) -> Result<()> {
        let marked =
            File::create(self.mark(epoch)).and_then(|_| File::open(&self.folder)?.sync_all());
        marked.map_err(|error| self.unwritable(&error))
    }

    pub(crate) fn has_forked(&self, epoch: Epoch) -> bool {
        self.mark(epoch).exists()
    }

    fn mark(&self, epoch: Epoch) -> PathBuf {
        self.folder.join(format!("{}.forked-{epoch}", self.network))
    }

    /// The next proof is written over this file. So a disk that fills up keeps the validator neither from
    /// starting, which may be how room is to be made, nor from entering the next epoch.
    fn set_room_aside(&self) -> io::Result<()> {
        let mut file = self.room()?;
        if file.metadata()?.len() < ROOM_BYTES as u64 {
            file.write_all(&[0; ROOM_BYTES])?;
        }
        Ok(())
    }

    fn shares_disk_with(&self, data: &Path) -> bool {
        let disk = |path: &Path| fs::metadata(path).ok().map(|it| it.dev());
        disk(&self.folder.join(ROOM)).or(disk(&self.folder)) == disk(data)
    }

    fn room(&self) -> io::Result<File> {
        let path = self.folder.join(ROOM);
        match File::options().write(true).create(true).truncate(false).open(&path) {
            // Another user has restored it from a backup.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                fs::remove_file(&path).map_err(|_| error).and_then(|()| File::create(&path))
            }
            opened => opened,
        }
    }

    fn path(&self, epoch: Epoch) -> PathBuf {
        self.folder.join(format!("{}.{epoch}", self.network))
    }

    fn unwritable(&self, error: &io::Error) -> anyhow::Error {
        anyhow!(
            "cannot keep the proofs of epochs in {}: {error}; {}, or name another folder \
             as `key_epochs`, on another disk than the data",
            self.folder.display(),
            tallyrun_store::disk_remedy(error)
        )
    }
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}
