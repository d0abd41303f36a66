//! Results that were lost or skipped, and then computed again or fetched without their blocks.
//!
//! The heights of a log rise, so these are kept in logs of their own, of the same kind.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::RwLock;
use tallyrun_executor::{Engine, Executor};
use tallyrun_protocol::{BlockResults, Checkpoint, Height};

use super::Executed;
use crate::{
    Config, Result,
    folder::{self, Folder},
};

#[derive(Debug)]
pub(crate) struct Recomputed {
    dir: PathBuf,
    logs: RwLock<Vec<Arc<Executed>>>,
}

impl Recomputed {
    pub(crate) fn open(dir: &Path, open: impl Fn(&Path) -> Result<Executed>) -> Result<Self> {
        let paths = folder::list(dir)?.into_iter().filter(|path| folder::number(path).is_some());
        let logs = paths.map(|path| open(&path).map(Arc::new)).collect::<Result<Vec<_>>>()?;
        Ok(Self { dir: dir.into(), logs: logs.into() })
    }

    pub(crate) fn logs(&self) -> Vec<Arc<Executed>> {
        self.logs.read().clone()
    }

    /// Adds rising heights, durably. One thread may do so.
    pub(crate) fn add(
        &self,
        heights: &[(Checkpoint, BlockResults)],
        config: &Config,
        folder: &Folder,
    ) -> Result<()> {
        let Some(first) = heights.first().map(|(it, _)| it.height) else { return Ok(()) };
        let below = self.logs().into_iter().filter(|it| it.log.last_height() < first);
        let executed = match below.max_by_key(|it| it.log.last_height()) {
            Some(executed) => executed,
            None => {
                folder::create(&self.dir)?;
                let path = folder::unused(&self.dir.join(format!("{:012}", first.0)))?;
                let executed = Arc::new(Executed::open(&path, config, folder)?);
                self.logs.write().push(executed.clone());
                executed
            }
        };
        let executor = Executor::serial();
        heights.iter().try_for_each(|(checkpoint, results)| {
            executed.append(executor.team(0), checkpoint, results)
        })?;
        executed.log.sync()?;
        let has_room = |bytes| folder.check_room(bytes).is_ok();
        executed.ids.iter().try_for_each(|ids| ids.tidy(executed.log.floor(), &has_room))
    }

    /// Drops what it can below `keep`. The indexes follow at the next addition or start.
    pub(crate) fn prune(&self, keep: Height) -> Result<()> {
        self.logs().iter().try_for_each(|executed| executed.log.prune(u64::MAX, keep))
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.logs.read().iter().map(|executed| executed.bytes()).sum()
    }
}
