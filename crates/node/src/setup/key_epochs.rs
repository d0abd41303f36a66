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
    path::PathBuf,
    sync::Arc,
};

use anyhow::{Context, Result, anyhow, ensure};
use tallyrun_protocol::{Digest, Epoch, EpochChange, Epochs, codec};

use crate::setup::config::Config;

/// Some times what a proof takes with a hundred seats.
const TRIAL_BYTES: usize = 64 << 10;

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
    /// when all validators stop at the end of an epoch.
    pub(crate) fn open(&self, known: &Epochs) -> Result<()> {
        let trial = self.folder.join("new");
        let try_out = || {
            if !self.folder.exists() {
                fs::create_dir(&self.folder)?;
                File::open(self.folder.join(".."))?.sync_all()?;
            }
            // An empty file would fit on a full disk.
            let mut file = File::create(&trial)?;
            file.write_all(&[0; TRIAL_BYTES])?;
            file.sync_all()?;
            fs::remove_file(&trial)
        };
        try_out().map_err(|error| self.unwritable(&error))?;
        known.changes().iter().try_for_each(|change| self.keep(change))
    }

    /// Returns once it would outlast a power cut.
    pub(crate) fn keep(&self, change: &EpochChange) -> Result<()> {
        let (new, path) = (self.folder.join("new"), self.path(change.next.epoch));
        let write = || {
            if !path.exists() {
                let mut file = File::create(&new)?;
                file.write_all(&codec::encode(change))?;
                file.sync_all()?;
                fs::rename(&new, &path)?;
            }
            File::open(&self.folder)?.sync_all()
        };
        write().map_err(|error| self.unwritable(&error))
    }

    fn path(&self, epoch: Epoch) -> PathBuf {
        self.folder.join(format!("{}.{epoch}", self.network))
    }

    fn unwritable(&self, error: &io::Error) -> anyhow::Error {
        anyhow!(
            "cannot keep the proofs of epochs in {}: {error}; make that a folder which this user can \
             write to, or name another as `key_epochs`, on another disk than the data",
            self.folder.display()
        )
    }
}
