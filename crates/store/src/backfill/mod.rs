//! History that this validator skipped, and got from its peers afterwards.
//!
//! The chain and the results are logs whose heights rise, so a gap in them cannot be filled in place.
//! What belongs there is kept beside them, in *stretches* of consecutive heights. A gap is filled from
//! the top down, and so a stretch grows downwards.

mod stretch;

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::{Mutex, RwLock};
use tallyrun_protocol::{BlockResults, Checkpoint, CommittedBlock, Height};

pub(crate) use self::stretch::Stretch;
use crate::{Config, Error, Result, error::At, folder, heights::Range};

/// All that a validator keeps of one height.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WholeHeight {
    pub committed: CommittedBlock,
    pub checkpoint: Checkpoint,
    pub results: BlockResults,
}

#[derive(Debug)]
pub(crate) struct Backfill {
    dir: PathBuf,
    stretches: RwLock<Vec<Arc<Stretch>>>,
    /// Held while heights are added or a stretch is removed.
    changing: Mutex<()>,
}

impl Backfill {
    /// Deletes what an interruption has left, and stretches that are damaged: peers can supply
    /// those again.
    pub(crate) fn open(dir: &Path, config: &Config) -> Result<Self> {
        let mut stretches = Vec::new();
        for (path, top) in entries(dir)? {
            match top.map(|top| Stretch::open(&path, top, config.segment_bytes)) {
                Some(Ok(stretch)) if !stretch.heights().is_empty() => stretches.push(stretch),
                Some(Err(Error::Damaged { path: file, .. })) => {
                    tracing::warn!(file = %file.display(), "filled-in history is damaged; deleting it");
                    stretch::remove_folder(&path)?;
                }
                Some(Err(error)) => return Err(error),
                Some(Ok(_empty)) => stretch::remove_folder(&path)?,
                None => drop(folder::remove(&path)?),
            }
        }
        Ok(Self::new(dir, stretches))
    }

    pub(crate) fn inspect(dir: &Path) -> Result<Self> {
        let stretch = |(path, top): (PathBuf, Option<Height>)| Some(Stretch::inspect(&path, top?));
        Ok(Self::new(dir, entries(dir)?.into_iter().filter_map(stretch).collect::<Result<_>>()?))
    }

    fn new(dir: &Path, stretches: Vec<Stretch>) -> Self {
        let stretches = RwLock::new(stretches.into_iter().map(Arc::new).collect());
        Self { dir: dir.into(), stretches, changing: Mutex::default() }
    }

    pub(crate) fn stretches(&self) -> Vec<Arc<Stretch>> {
        self.stretches.read().clone()
    }

    pub(crate) fn holding(&self, height: Height) -> Option<Arc<Stretch>> {
        self.stretches.read().iter().find(|stretch| stretch.heights().contains(&height)).cloned()
    }

    pub(crate) fn ranges(&self) -> Vec<Range> {
        self.stretches.read().iter().map(|stretch| stretch.heights()).collect()
    }

    /// Of the stretches that reach `height` or beyond.
    pub(crate) fn bytes_from(&self, height: Height) -> u64 {
        let stretches = self.stretches.read();
        stretches.iter().filter(|it| it.top() >= height).map(|it| it.bytes()).sum()
    }

    /// Adds consecutive heights, the highest first, durably. Returns the stretch that took them.
    pub(crate) fn add(&self, heights: &[WholeHeight], config: &Config) -> Result<Arc<Stretch>> {
        let _alone = self.changing.lock();
        let top = heights[0].checkpoint.height;
        let goes_on = |stretch: &Arc<Stretch>| {
            *stretch.heights().start() == top + 1
                && (stretch.top() == top || stretch.bytes() < config.stretch_bytes)
        };
        let stretch = match self.stretches().into_iter().find(goes_on) {
            Some(stretch) => stretch,
            None => self.begin(top, config)?,
        };
        heights.iter().for_each(|height| stretch.append(height));
        stretch.save()?;
        Ok(stretch)
    }

    fn begin(&self, top: Height, config: &Config) -> Result<Arc<Stretch>> {
        fs::create_dir_all(&self.dir).at(&self.dir)?;
        folder::sync(&self.dir.join(".."))?;
        let path = self.dir.join(format!("{:012}", top.0));
        let stretch = Arc::new(Stretch::open(&path, top, config.segment_bytes)?);
        self.stretches.write().push(stretch.clone());
        Ok(stretch)
    }

    pub(crate) fn lowest(&self) -> Option<Arc<Stretch>> {
        self.stretches.read().iter().min_by_key(|stretch| stretch.top()).cloned()
    }

    pub(crate) fn remove(&self, stretch: &Arc<Stretch>) -> Result<()> {
        let _alone = self.changing.lock();
        self.stretches.write().retain(|other| !Arc::ptr_eq(other, stretch));
        stretch.remove()
    }
}

/// All that is in the folder, with the top height of whatever is named like a stretch.
fn entries(dir: &Path) -> Result<Vec<(PathBuf, Option<Height>)>> {
    if !folder::exists(dir)? {
        return Ok(Vec::new());
    }
    let mut entries = Vec::new();
    for entry in fs::read_dir(dir).at(dir)? {
        let entry = entry.at(dir)?;
        let top = entry.file_name().to_str().and_then(|name| name.parse().ok());
        entries.push((entry.path(), top));
    }
    Ok(entries)
}
