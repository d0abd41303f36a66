//! The snapshots of the last block of each day, from which statements are proven.
//!
//! Each is a second name for an ordinary snapshot, so it outlasts that one. Which block is a day's last
//! follows from the chain, so all validators that keep a day keep the same state.

use std::{
    fs::{self, File},
    io,
    num::NonZeroUsize,
    path::{Path, PathBuf},
};

use tallyrun_protocol::{Checkpoint, Height, Timestamp};
use tallyrun_state::SnapshotFile;

use crate::setup::config::Config;

const EXTENSION: &str = "snapshot";
const DAY_MS: u64 = 86_400_000;

#[derive(Clone)]
pub(crate) struct Closings {
    dir: PathBuf,
    kept: Option<NonZeroUsize>,
    period_ms: u64,
}

impl Closings {
    pub(crate) fn of(config: &Config) -> Self {
        Self {
            dir: config.data.join("closings"),
            kept: config.history.closings,
            period_ms: config.history.closing_period_ms.map_or(DAY_MS, u64::from),
        }
    }

    /// Whether `last` has turned out to end a day that is yet to be saved.
    pub(crate) fn is_due(&self, last: &Checkpoint, next_time: Timestamp) -> bool {
        self.kept.is_some()
            && last.height > Height(0)
            && last.time.0 / self.period_ms != next_time.0 / self.period_ms
            && !self.path(last.time).exists()
    }

    /// Also deletes the oldest, if there are too many.
    pub(super) fn add(&self, snapshot: &SnapshotFile) -> io::Result<()> {
        fs::create_dir_all(&self.dir)?;
        fs::hard_link(snapshot.path(), self.path(snapshot.checkpoint().time))?;
        [&self.dir, &self.dir.join("..")].iter().try_for_each(|dir| File::open(dir)?.sync_all())?;
        let times = self.times()?;
        let surplus = times.len().saturating_sub(self.kept.map_or(usize::MAX, usize::from));
        times[..surplus].iter().try_for_each(|&time| fs::remove_file(self.path(time)))
    }

    /// The block time of each, oldest first.
    pub(crate) fn times(&self) -> io::Result<Vec<Timestamp>> {
        let time_of = |path: &Path| {
            path.extension().filter(|&extension| extension == EXTENSION)?;
            path.file_stem()?.to_str()?.parse().ok().map(Timestamp)
        };
        let mut times = Vec::new();
        if self.dir.try_exists()? {
            for entry in fs::read_dir(&self.dir)? {
                times.extend(time_of(&entry?.path()));
            }
        }
        times.sort_unstable();
        Ok(times)
    }

    pub(crate) fn path(&self, time: Timestamp) -> PathBuf {
        self.dir.join(format!("{:013}.{EXTENSION}", time.0))
    }
}
