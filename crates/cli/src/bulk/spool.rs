//! What a run keeps on disk, so that a file of any size takes little memory.

use std::{
    fs::File,
    io::{self, BufReader, BufWriter, Read, Seek, Write},
    path::Path,
};

use anyhow::{Context, Result};
use tallyrun_protocol::{Digest, Entry, codec};
use tempfile::SpooledTempFile;

const IN_MEMORY_BYTES: usize = 8 << 20;

/// It has no name, so nothing is left after a kill.
pub(super) fn scratch_beside(path: &Path) -> io::Result<SpooledTempFile> {
    Ok(SpooledTempFile::new_in(IN_MEMORY_BYTES, std::path::absolute(path)?.with_file_name("")))
}

/// With the hash by which its journal knows it. What is hashed is then what is read, whoever writes to the file.
pub(super) fn private_copy(mut file: File, path: &Path) -> Result<(SpooledTempFile, Digest)> {
    let mut copy_and_hash = || {
        let mut copy = scratch_beside(path)?;
        io::copy(&mut file, &mut copy)?;
        copy.rewind()?;
        let digest = Digest::of_reader("bulk-file", &mut copy)?;
        io::Result::Ok((copy, digest))
    };
    copy_and_hash().with_context(|| format!("cannot read {}", path.display()))
}

/// Entries that have been checked.
pub(super) struct Spool {
    file: BufWriter<SpooledTempFile>,
    len: usize,
}

impl Spool {
    pub(super) fn beside(path: &Path) -> Result<Self> {
        Ok(Self { file: BufWriter::new(scratch_beside(path)?), len: 0 })
    }

    /// Only before the first reading.
    pub(super) fn push(&mut self, entry: &Entry) -> Result<()> {
        let bytes = codec::encode(entry);
        self.file.write_all(&u32::try_from(bytes.len())?.to_le_bytes())?;
        self.file.write_all(&bytes)?;
        self.len += 1;
        Ok(())
    }

    pub(super) fn entries(&mut self) -> Result<impl ExactSizeIterator<Item = Result<Entry>>> {
        self.file.rewind()?;
        let mut file = BufReader::new(self.file.get_mut());
        let mut bytes = Vec::new();
        Ok((0..self.len).map(move |_| {
            let mut length = [0; 4];
            file.read_exact(&mut length)?;
            bytes.resize(u32::from_le_bytes(length) as usize, 0);
            file.read_exact(&mut bytes)?;
            Ok(codec::decode(&bytes)?)
        }))
    }
}
