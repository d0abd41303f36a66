//! The certified snapshots in the data folder, of which there are at most two.
//!
//! A snapshot is written as a draft, and gets its name only once it holds its seal. Any file with
//! such a name is thus complete in itself, and depends on nothing in the chain.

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
use tallyrun_state::{Seal, SnapshotFile, State};

const EXTENSION: &str = "snapshot";
/// A deleted snapshot stays open until no peer has asked for it for this long.
const LEASE: Duration = Duration::from_secs(10);
const MAX_LOANS: usize = 2;

pub(crate) struct SnapshotStore {
    dir: PathBuf,
    files: Mutex<Files>,
    /// Held while snapshots are named or deleted, which waits for the disk.
    changing: Mutex<()>,
}

/// Where a snapshot that is being written comes from. There can be one draft of each kind.
#[derive(Clone, Copy)]
pub(crate) enum Origin {
    Own,
    Fetched,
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
    pub(crate) fn new(data: &Path) -> Self {
        Self { dir: data.join("snapshots"), files: Mutex::default(), changing: Mutex::default() }
    }

    /// The state from the newest snapshot that is sound. Deletes drafts, and the snapshots that it
    /// finds damaged. Those that it keeps are durable.
    pub(crate) fn load(&self, genesis: &Genesis) -> Result<Option<(State, Seal)>> {
        let (mut loaded, mut kept) = (None, Vec::new());
        for path in self.paths()?.iter().rev() {
            let discard = |error| tracing::warn!("{error}; deleting it");
            let file =
                is_finished(path).then(|| SnapshotFile::open(path).map_err(discard).ok()).flatten();
            if let Some(file) = file
                && let Some(seal) = file.seal()
            {
                loaded = loaded
                    .or_else(|| Some((file.load(genesis).map_err(discard).ok()?, seal.clone())));
                if loaded.is_some() {
                    kept.insert(0, Arc::new(file));
                    continue;
                }
            }
            fs::remove_file(path).with_context(|| self.unusable())?;
        }
        // The last run may have been killed between naming a snapshot and syncing that name.
        if !kept.is_empty() {
            self.sync_names().with_context(|| self.unusable())?;
        }
        self.files.lock().kept = kept;
        Ok(loaded)
    }

    /// The earliest state from which the blocks from `first` on can be replayed. Changes nothing.
    pub(crate) fn oldest_reaching(
        &self,
        first: Height,
        genesis: &Genesis,
    ) -> Result<Option<State>> {
        let finished = self.paths()?.into_iter().filter(|path| is_finished(path));
        // A running validator may delete one at any moment.
        let mut files = finished.filter_map(|path| SnapshotFile::open(&path).ok());
        let file = files.find(|file| height(file) + 1 >= first);
        Ok(file.map(|file| file.load(genesis)).transpose()?)
    }

    /// Deletes all snapshots but the newest, and says where to write the draft of the next.
    pub(crate) fn make_room(&self, origin: Origin) -> Result<PathBuf> {
        let _alone = self.changing.lock();
        fs::create_dir_all(&self.dir)?;
        self.keep_only_the_newest()?;
        Ok(self.dir.join(match origin {
            Origin::Own => "own-draft",
            Origin::Fetched => "fetched-draft",
        }))
    }

    /// Seals the draft and names it, durably. The draft is gone afterwards, even if that fails.
    pub(crate) fn add(&self, draft: &Path, seal: Seal) -> Result<()> {
        let added = self.seal_and_name(draft, seal);
        if draft.exists() {
            fs::remove_file(draft)?;
        }
        added
    }

    fn seal_and_name(&self, draft: &Path, seal: Seal) -> Result<()> {
        let new = seal.checkpoint().height;
        SnapshotFile::add_seal(draft, seal)?;
        let _alone = self.changing.lock();
        // The draft of the other origin may have been finished meanwhile.
        if self.newest().is_some_and(|newest| newest >= new) {
            return Ok(());
        }
        self.keep_only_the_newest()?;
        let path = self.path(new);
        fs::rename(draft, &path)?;
        self.sync_names()?;
        let file = Arc::new(SnapshotFile::open(&path)?);
        self.files.lock().kept.push(file);
        Ok(())
    }

    /// Makes the names in the folder durable, and the folder's own.
    fn sync_names(&self) -> io::Result<()> {
        [&self.dir, &self.dir.join("..")].iter().try_for_each(|dir| File::open(dir)?.sync_all())
    }

    fn keep_only_the_newest(&self) -> io::Result<()> {
        let old: Vec<_> = {
            let kept = &mut self.files.lock().kept;
            kept.drain(..kept.len().saturating_sub(1)).collect()
        };
        old.iter().try_for_each(|file| fs::remove_file(self.path(height(file))))
    }

    pub(crate) fn oldest(&self) -> Option<Height> {
        self.files.lock().kept.first().map(|file| height(file))
    }

    pub(crate) fn newest(&self) -> Option<Height> {
        self.files.lock().kept.last().map(|file| height(file))
    }

    /// The snapshot at `wanted`, for a peer.
    pub(crate) fn lend(&self, wanted: Height) -> Option<Arc<SnapshotFile>> {
        let Files { kept, lent } = &mut *self.files.lock();
        let is_wanted = |file: &&Arc<SnapshotFile>| height(file) == wanted;
        let file = kept.iter().chain(lent.iter().map(|(file, _)| file)).find(is_wanted)?.clone();
        lent.retain(|(other, _)| !is_wanted(&other));
        lent.push((file.clone(), Instant::now()));
        lent.drain(..lent.len().saturating_sub(MAX_LOANS));
        Some(file)
    }

    pub(crate) fn end_idle_loans(&self) {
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
