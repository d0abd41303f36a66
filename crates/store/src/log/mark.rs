//! The mark: how far a log is known to be synced, and where it begins.
//!
//! It is what tells a torn tail from damage. It is written after the sync that it reports, so it
//! may say too little but never too much. It fits in a sector, which a disk writes whole.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};
use tallyrun_protocol::Height;

use super::frame::{self, Position};
use crate::{Error, Result, error::At};

/// Always the same, so that rewriting the mark needs no space and changes no metadata.
const FILE_BYTES: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub synced: Position,
    pub beginning: Beginning,
}

/// What retention has left.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Beginning {
    pub segment: u32,
    pub bytes_before: u64,
    /// No record from this height on refers to a segment that is gone.
    pub height: Height,
}

impl Mark {
    pub(crate) fn path(dir: &Path) -> PathBuf {
        dir.join("MARK")
    }

    pub(crate) fn read(dir: &Path) -> Result<Self> {
        // One who reads beside a running validator may catch it writing.
        Self::read_once(dir).or_else(|_| Self::read_once(dir))
    }

    fn read_once(dir: &Path) -> Result<Self> {
        let path = Self::path(dir);
        let bytes = fs::read(&path).expected_at(&path, 0)?;
        frame::payload(&bytes, Position::start_of(0))
            .and_then(|payload| postcard::from_bytes(payload).ok())
            .ok_or_else(|| Error::damaged(path, 0u64))
    }

    pub(crate) fn write(&self, file: &File) -> io::Result<()> {
        let mut bytes = Vec::with_capacity(FILE_BYTES);
        frame::push(&mut bytes, Position::start_of(0), |bytes| {
            frame::encoding(self)(bytes);
            bytes.resize(FILE_BYTES, 0);
        });
        file.write_all_at(&bytes, 0)
    }
}
