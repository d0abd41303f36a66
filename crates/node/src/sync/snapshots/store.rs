//! The certified snapshots in the data folder: at most two, counting one that is being written.

use std::{
    fs::{self, DirEntry, File},
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tallyrun_protocol::{Genesis, Height};
use tallyrun_state::{SnapshotFile, State};
use tallyrun_store::{Error, Reader};

const EXTENSION: &str = "snapshot";
/// A deleted snapshot stays open until no peer has asked for it for this long.
const LEASE: Duration = Duration::from_secs(10);
const MAX_LOANS: usize = 2;

pub struct SnapshotStore {
    dir: PathBuf,
    files: Mutex<Files>,
}

#[derive(Default)]
struct Files {
    /// Oldest first.
    kept: Vec<Arc<SnapshotFile>>,
    /// Those that peers have asked about, with when, the latest last. A download may outlast a file.
    lent: Vec<(Arc<SnapshotFile>, Instant)>,
}

impl SnapshotStore {
    /// It is empty until it is [loaded](Self::load).
    pub fn new(data: &Path) -> Self {
        Self { dir: data.join("snapshots"), files: Mutex::default() }
    }

    /// The state from the newest snapshot that is sound and fits the stored chain. Deletes those
    /// that it finds are not.
    pub fn load(&self, genesis: &Genesis, history: &Reader) -> Result<Option<State>> {
        let (mut state, mut kept) = (None, Vec::new());
        for path in self.paths()?.iter().rev() {
            let discard = |error| tracing::warn!("{error}; deleting it");
            let file =
                is_finished(path).then(|| SnapshotFile::open(path).map_err(discard).ok()).flatten();
            if let Some(file) = file
                && fits(&file, history)?
            {
                state = state.or_else(|| file.load(genesis).map_err(discard).ok());
                if state.is_some() {
                    kept.insert(0, Arc::new(file));
                    continue;
                }
            }
            fs::remove_file(path).with_context(|| self.unusable())?;
        }
        self.files.lock().kept = kept;
        Ok(state)
    }

    /// The earliest state from which the blocks from `first` on can be replayed. Changes nothing.
    pub fn oldest_reaching(&self, first: Height, genesis: &Genesis) -> Result<Option<State>> {
        let finished = self.paths()?.into_iter().filter(|path| is_finished(path));
        // A running validator may delete one at any moment.
        let mut files = finished.filter_map(|path| SnapshotFile::open(&path).ok());
        let file = files.find(|file| height(file) + 1 >= first);
        Ok(file.map(|file| file.load(genesis)).transpose()?)
    }

    /// Deletes all snapshots but the newest, and says where to write the next.
    pub fn make_room(&self) -> Result<PathBuf> {
        fs::create_dir_all(&self.dir)?;
        let old: Vec<_> = {
            let kept = &mut self.files.lock().kept;
            kept.drain(..kept.len().saturating_sub(1)).collect()
        };
        for file in old {
            fs::remove_file(self.path(height(&file)))?;
        }
        Ok(self.dir.join("uncertified"))
    }

    /// Takes in the snapshot at `draft`, which is certified and newer than all others.
    pub fn add(&self, draft: &Path, height: Height) -> Result<()> {
        let path = self.path(height);
        fs::rename(draft, &path)?;
        for dir in path.ancestors().skip(1).take(2) {
            File::open(dir)?.sync_all()?;
        }
        let file = Arc::new(SnapshotFile::open(&path)?);
        self.files.lock().kept.push(file);
        Ok(())
    }

    pub fn oldest(&self) -> Option<Height> {
        self.files.lock().kept.first().map(|file| height(file))
    }

    pub fn newest(&self) -> Option<Height> {
        self.files.lock().kept.last().map(|file| height(file))
    }

    /// The snapshot at `wanted`, for a peer.
    pub fn lend(&self, wanted: Height) -> Option<Arc<SnapshotFile>> {
        let Files { kept, lent } = &mut *self.files.lock();
        let is_wanted = |file: &&Arc<SnapshotFile>| height(file) == wanted;
        let file = kept.iter().chain(lent.iter().map(|(file, _)| file)).find(is_wanted)?.clone();
        lent.retain(|(other, _)| !is_wanted(&other));
        lent.push((file.clone(), Instant::now()));
        lent.drain(..lent.len().saturating_sub(MAX_LOANS));
        Some(file)
    }

    pub fn end_idle_loans(&self) {
        self.files.lock().lent.retain(|(_, asked_at)| asked_at.elapsed() <= LEASE);
    }

    /// All files in the folder, the snapshots oldest first.
    fn paths(&self) -> Result<Vec<PathBuf>> {
        if !self.dir.exists() {
            return Ok(Vec::new());
        }
        let entries = fs::read_dir(&self.dir).and_then(Iterator::collect::<io::Result<Vec<_>>>);
        let mut paths =
            Vec::from_iter(entries.with_context(|| self.unusable())?.iter().map(DirEntry::path));
        paths.sort();
        Ok(paths)
    }

    fn unusable(&self) -> String {
        format!("cannot use {}; check its permissions", self.dir.display())
    }

    fn path(&self, height: Height) -> PathBuf {
        self.dir.join(format!("{:012}.{EXTENSION}", height.0))
    }
}

fn is_finished(path: &Path) -> bool {
    path.extension().is_some_and(|it| it == EXTENSION)
}

fn height(file: &SnapshotFile) -> Height {
    file.checkpoint().height
}

/// The chain may have been put back from an older copy, or pruned past the snapshot.
fn fits(file: &SnapshotFile, history: &Reader) -> Result<bool> {
    let checkpoint = file.checkpoint();
    match history.block(checkpoint.height) {
        Err(Error::Pruned) => Ok(false),
        stored => Ok(stored?.is_some_and(|(block, _)| block.id() == checkpoint.block)),
    }
}
