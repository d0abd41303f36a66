//! The blocks that the chain held whole when a snapshot took it past them.
//!
//! They may have committed, and no other honest disk may have them. So they stay until their heights are filled
//! in or pruned. Those of one snapshot share a file, which is named for their heights and its checksum.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::Write,
    path::{Path, PathBuf},
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyrun_protocol::{Batch, Block, CommittedBlock, Height, Qc, codec};

use crate::{Result, error::At, folder, heights::Range};

#[derive(Debug)]
pub(crate) struct Stranded {
    dir: PathBuf,
    /// The files that have found no room yet.
    unwritten: Mutex<Vec<(PathBuf, Vec<u8>)>>,
}

/// The blocks of views that failed order the same batches again and again, so each is stored once.
#[derive(Default, Serialize, Deserialize)]
struct Content {
    batches: Vec<Batch>,
    /// Each with the positions of its batches.
    blocks: Vec<(Block, Option<Qc>, Vec<usize>)>,
}

impl Stranded {
    pub(crate) fn new(dir: PathBuf) -> Self {
        Self { dir, unwritten: Mutex::default() }
    }

    /// They are durable when it returns, or if the disk is full, before the chain's next sync.
    pub(crate) fn keep(&self, blocks: &[CommittedBlock]) -> Result<()> {
        let heights = || blocks.iter().map(|it| it.block.height);
        let Some((low, high)) = heights().min().zip(heights().max()) else { return Ok(()) };
        let bytes = codec::encode_into(Vec::new(), &Content::of(blocks));
        let path = self.dir.join(format!("{low}-{high}-{}", crc32fast::hash(&bytes)));
        self.unwritten.lock().push((path, bytes));
        self.write_before(|| Ok(()))
    }

    /// Runs `sync` only while nothing waits to be written. The lock is held throughout, or `sync` could take
    /// along a restore whose stranded blocks have just found no room.
    pub(crate) fn write_before(&self, sync: impl FnOnce() -> Result<()>) -> Result<()> {
        let mut unwritten = self.unwritten.lock();
        while let Some((path, bytes)) = unwritten.last() {
            folder::create(&self.dir)?;
            let draft = self.dir.join("draft");
            let mut file = File::create(&draft).at(&draft)?;
            file.write_all(bytes).and_then(|()| file.sync_all()).at(&draft)?;
            folder::rename(&draft, path)?;
            unwritten.pop();
        }
        sync()
    }

    /// The blocks of every file that has one at `height`. A damaged file is moved aside.
    pub(crate) fn around(&self, height: Height) -> Result<Vec<CommittedBlock>> {
        let mut blocks = Vec::new();
        for path in folder::list(&self.dir)? {
            let Some((_, checksum)) = parse_name(&path).filter(|it| it.0.contains(&height)) else {
                continue;
            };
            let bytes = match fs::read(&path).at(&path) {
                // The error may pass, and this may be the only copy.
                Err(error) if error.is_bad_sector() => {
                    tracing::warn!("{error}");
                    continue;
                }
                read => read?,
            };
            let content = (crc32fast::hash(&bytes) == checksum).then_some(&bytes);
            let content = content.and_then(|bytes| postcard::from_bytes(bytes).ok());
            match content.and_then(Content::into_blocks) {
                Some(sound) => blocks.extend(sound),
                None => folder::set_aside(&path)?,
            }
        }
        Ok(blocks)
    }

    pub(crate) fn remove(&self, is_needless: impl Fn(Range) -> bool) -> Result<()> {
        for path in folder::list(&self.dir)? {
            if parse_name(&path).is_some_and(|(heights, _)| is_needless(heights)) {
                folder::remove(&path)?;
            }
        }
        Ok(())
    }
}

fn parse_name(path: &Path) -> Option<(Range, u32)> {
    let (low, rest) = path.file_name()?.to_str()?.split_once('-')?;
    let (high, checksum) = rest.split_once('-')?;
    Some((Height(low.parse().ok()?)..=Height(high.parse().ok()?), checksum.parse().ok()?))
}

impl Content {
    fn of(blocks: &[CommittedBlock]) -> Self {
        let (mut content, mut positions) = (Self::default(), BTreeMap::new());
        for CommittedBlock { block, qc, batches } in blocks {
            let position = |batch: &Batch| {
                *positions.entry((batch.lane, batch.tip())).or_insert_with(|| {
                    content.batches.push(batch.clone());
                    content.batches.len() - 1
                })
            };
            let ordered = batches.iter().map(position).collect();
            content.blocks.push((block.clone(), qc.clone(), ordered));
        }
        content
    }

    fn into_blocks(self) -> Option<Vec<CommittedBlock>> {
        let whole = |(block, qc, ordered): (_, _, Vec<usize>)| {
            let batches = ordered.into_iter().map(|at| self.batches.get(at).cloned());
            Some(CommittedBlock { block, qc, batches: batches.collect::<Option<_>>()? })
        };
        self.blocks.into_iter().map(whole).collect()
    }
}
