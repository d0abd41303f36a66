//! The checkpoints of heights whose history is not held. Retention never drops them.
//!
//! The proof of a height leads through later checkpoints. If those went with their blocks, whoever
//! still held the height could no longer prove it. Each has a slot of its own in one sparse file, so they
//! can be written in any order.

use std::{
    fs::File,
    io::ErrorKind,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::OnceLock,
};

use tallyrun_protocol::{Checkpoint, Height, codec};

use crate::{Error, Result, damage::is_bad_sector, error::At, folder};

/// A checksum, and the longest checkpoint.
const SLOT_BYTES: usize = 272;

#[derive(Debug)]
pub(crate) struct Checkpoints {
    path: PathBuf,
    /// Each is opened when it is first needed.
    for_reading: OnceLock<File>,
    for_writing: OnceLock<File>,
}

impl Checkpoints {
    pub(crate) fn new(path: &Path) -> Self {
        Self { path: path.into(), for_reading: OnceLock::new(), for_writing: OnceLock::new() }
    }

    /// A damaged slot is like an empty one, and is filled in the same way.
    pub(crate) fn get(&self, height: Height) -> Result<Checkpoint> {
        let mut slot = [0; SLOT_BYTES];
        let offset = height.0.checked_mul(SLOT_BYTES as u64).filter(|it| *it < 1 << 62);
        let offset = offset.ok_or(Error::Pruned)?;
        let file = match self.for_reading.get() {
            Some(file) => Ok(file),
            None => File::open(&self.path).map(|file| self.for_reading.get_or_init(|| file)),
        };
        match file.and_then(|file| file.read_exact_at(&mut slot, offset)) {
            Err(error)
                if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof)
                    || is_bad_sector(&error) =>
            {
                return Err(Error::Pruned);
            }
            read => read.at(&self.path)?,
        }
        let (checksum, body) = slot.split_at(4);
        (checksum == crc32fast::hash(body).to_le_bytes())
            .then(|| postcard::from_bytes::<Checkpoint>(body).ok())
            .flatten()
            .filter(|checkpoint| checkpoint.height == height)
            .ok_or(Error::Pruned)
    }

    /// They are durable when it returns.
    pub(crate) fn put(&self, checkpoints: impl Iterator<Item = Result<Checkpoint>>) -> Result<()> {
        let mut written = None;
        for checkpoint in checkpoints {
            let (checkpoint, file) = (checkpoint?, written.insert(self.writable()?));
            let offset = checkpoint.height.0 * SLOT_BYTES as u64;
            file.write_all_at(&slot(&checkpoint), offset).at(&self.path)?;
        }
        let synced = written.map_or(Ok(()), File::sync_data);
        synced.map_err(|cause| Error::SyncFailed {
            path: self.path.clone(),
            cause: cause.to_string(),
        })
    }

    fn writable(&self) -> Result<&File> {
        if let Some(file) = self.for_writing.get() {
            return Ok(file);
        }
        let file = File::options().write(true).create(true).truncate(false).open(&self.path);
        let file = file.at(&self.path)?;
        folder::sync(self.path.parent().expect("a file is in a folder"))?;
        Ok(self.for_writing.get_or_init(|| file))
    }
}

fn slot(checkpoint: &Checkpoint) -> Vec<u8> {
    let mut slot = codec::encode_into(vec![0; 4], checkpoint);
    assert!(slot.len() <= SLOT_BYTES, "a checkpoint fits its slot");
    slot.resize(SLOT_BYTES, 0);
    let checksum = crc32fast::hash(&slot[4..]);
    slot[..4].copy_from_slice(&checksum.to_le_bytes());
    slot
}

#[cfg(test)]
mod tests {
    use tallyrun_protocol::{Digest, Epoch, Timestamp};

    use super::*;

    #[test]
    fn the_longest_checkpoint_fits_its_slot() {
        slot(&Checkpoint {
            height: Height(u64::MAX),
            time: Timestamp(u64::MAX),
            work: u64::MAX,
            epoch: Epoch(u64::MAX),
            next_epoch: Some(Digest::ZERO),
            ..Checkpoint::default()
        });
    }
}
