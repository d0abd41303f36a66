//! History that this validator skipped, and got from its peers afterwards.
//!
//! The chain and the results are logs whose heights rise, so a gap in them cannot be filled in place.
//! What belongs there is kept beside them, in *stretches* of consecutive heights. A gap is filled from
//! the top down, and so a stretch grows downwards.

mod stretch;

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::{Mutex, RwLock};
use tallyrun_protocol::{BlockResults, Checkpoint, CommittedBlock, Height};

pub(crate) use self::stretch::Stretch;
use crate::{
    Config, Heights, Result,
    folder::{self, Folder},
};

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
    /// Deletes what an interruption has left, and nothing else.
    pub(crate) fn open(dir: &Path, config: &Config, folder: &Folder) -> Result<Self> {
        let mut stretches = Vec::new();
        for path in folder::list(dir)? {
            if path.extension().is_some_and(|it| it == "new" || it == "removed") {
                folder::remove(&path)?;
            }
            let Some(top) = folder::number(&path) else { continue };
            let stretch = Stretch::open(&path, Height(top), config.segment_bytes, folder)?;
            if !stretch.heights().is_empty() {
                stretches.push(stretch);
            } else if folder::list(&path)?.iter().any(|file| folder::is_aside(file)) {
                folder::set_aside(&path)?;
            } else {
                stretch::remove_folder(&path)?;
            }
        }
        Ok(Self::new(dir, stretches))
    }

    pub(crate) fn inspect(dir: &Path) -> Result<Self> {
        let mut stretches = Vec::new();
        for path in folder::list(dir)? {
            match folder::number(&path).map(|top| Stretch::inspect(&path, Height(top))) {
                // Retention has taken it meanwhile.
                Some(Err(_)) if !folder::exists(&path)? => {}
                stretch => stretches.extend(stretch.transpose()?),
            }
        }
        Ok(Self::new(dir, stretches))
    }

    fn new(dir: &Path, stretches: Vec<Stretch>) -> Self {
        let stretches = RwLock::new(stretches.into_iter().map(Arc::new).collect());
        Self { dir: dir.into(), stretches, changing: Mutex::default() }
    }

    pub(crate) fn stretches(&self) -> Vec<Arc<Stretch>> {
        self.stretches.read().clone()
    }

    /// More than one holds a height that was damaged, and has been filled in again.
    pub(crate) fn holding(&self, height: Height) -> Vec<Arc<Stretch>> {
        let stretches = self.stretches.read();
        stretches.iter().rev().filter(|it| it.heights().contains(&height)).cloned().collect()
    }

    pub(crate) fn held(&self) -> Heights {
        self.stretches.read().iter().flat_map(|it| Vec::from_iter(it.held().ranges())).collect()
    }

    /// Of the stretches that reach `height` or beyond.
    pub(crate) fn bytes_from(&self, height: Height) -> u64 {
        let stretches = self.stretches.read();
        stretches.iter().filter(|it| it.top() >= height).map(|it| it.bytes()).sum()
    }

    /// Adds consecutive heights, the highest first, durably. Returns the stretch that took them.
    pub(crate) fn add(
        &self,
        mut heights: &[WholeHeight],
        config: &Config,
        folder: &Folder,
    ) -> Result<Arc<Stretch>> {
        let _alone = self.changing.lock();
        // What found no space last time is still in memory.
        if let Some(unsaved) = self.stretches().into_iter().find(|it| it.is_unsaved()) {
            unsaved.save()?;
            let is_saved = |it: &&WholeHeight| unsaved.held().contains(it.checkpoint.height);
            heights = &heights[heights.iter().take_while(is_saved).count()..];
            if heights.is_empty() {
                return Ok(unsaved);
            }
        }
        let top = heights[0].checkpoint.height;
        let goes_on = |stretch: &Arc<Stretch>| {
            *stretch.heights().start() == top + 1
                && (stretch.top() == top || stretch.bytes() < config.stretch_bytes)
        };
        let stretch = match self.stretches().into_iter().find(goes_on) {
            Some(stretch) => stretch,
            None => self.begin(top, config, folder)?,
        };
        heights.iter().for_each(|height| stretch.append(height));
        stretch.save()?;
        Ok(stretch)
    }

    fn begin(&self, top: Height, config: &Config, folder: &Folder) -> Result<Arc<Stretch>> {
        folder::create(&self.dir)?;
        let path = folder::unused(&self.dir.join(format!("{:012}", top.0)))?;
        let stretch = Arc::new(Stretch::open(&path, top, config.segment_bytes, folder)?);
        self.stretches.write().push(stretch.clone());
        Ok(stretch)
    }

    pub(crate) fn lowest(&self) -> Option<Arc<Stretch>> {
        self.stretches.read().iter().min_by_key(|stretch| stretch.top()).cloned()
    }

    pub(crate) fn remove(&self, stretch: &Arc<Stretch>) -> Result<()> {
        let _alone = self.changing.lock();
        let removed = stretch.remove();
        self.stretches.write().retain(|other| !other.is_removed());
        removed
    }
}
