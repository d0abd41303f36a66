//! The certified snapshots in the data folder, of which there are at most two.
//!
//! A snapshot is written as a draft, and gets its name only once it holds its seal. Any file with
//! such a name is thus complete in itself, and depends on nothing in the chain.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, DirEntry, File},
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tallyrun_protocol::{Genesis, Height, ValidatorId};
use tallyrun_state::{Seal, SnapshotError, SnapshotFile, State};

const EXTENSION: &str = "snapshot";
/// A deleted snapshot stays open until no peer has asked for it for this long.
const LEASE: Duration = Duration::from_secs(10);
const OWN_DRAFT: &str = "own-draft";
const FETCHED_DRAFT: &str = "fetched-draft";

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
    /// What each peer last asked about, and when. A download may outlast a file, and no peer can end
    /// another's loan.
    lent: BTreeMap<ValidatorId, (Arc<SnapshotFile>, Instant)>,
}

impl SnapshotStore {
    /// It is empty until it is [loaded](Self::load).
    pub(crate) fn new(data: &Path) -> Self {
        Self { dir: data.join("snapshots"), files: Mutex::default(), changing: Mutex::default() }
    }

    /// The state from the newest snapshot that is sound. Deletes drafts, and moves aside the snapshots
    /// that it finds damaged. Those that it keeps are durable.
    pub(crate) fn load(&self, genesis: &Genesis) -> Result<Option<(State, Seal)>> {
        let paths = self.paths()?;
        // All are opened first, so that nothing is changed in the folder of a later release.
        let mut opened = Vec::new();
        for path in paths.iter().rev().filter(|path| is_finished(path)) {
            opened.push((path, unless_damaged(SnapshotFile::open(path))?));
        }
        for draft in paths.iter().filter(|path| is_draft(path)) {
            fs::remove_file(draft).with_context(|| self.unusable())?;
        }
        let mut loaded = None;
        let mut kept = Vec::new();
        for (path, file) in opened {
            if let Some(file) = file
                && let Some(seal) = file.seal()
            {
                if loaded.is_none() {
                    loaded = unless_damaged(file.load(genesis))?.map(|it| (it, seal.clone()));
                }
                if loaded.is_some() {
                    kept.insert(0, Arc::new(file));
                    continue;
                }
            }
            tallyrun_store::set_aside(path)?;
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
        for path in self.paths()?.iter().filter(|path| is_finished(path)) {
            match SnapshotFile::open(path) {
                Ok(file) if height(&file) + 1 >= first => return Ok(Some(file.load(genesis)?)),
                Err(error @ SnapshotError::UnknownVersion { .. }) => return Err(error.into()),
                // A running validator may delete one at any moment.
                _ => {}
            }
        }
        Ok(None)
    }

    /// Deletes all snapshots but the newest, and says where to write the draft of the next.
    pub(crate) fn make_room(&self, origin: Origin) -> Result<PathBuf> {
        fs::create_dir_all(&self.dir)?;
        self.delete_the_older()?;
        Ok(self.dir.join(match origin {
            Origin::Own => OWN_DRAFT,
            Origin::Fetched => FETCHED_DRAFT,
        }))
    }

    pub(crate) fn delete_the_older(&self) -> io::Result<()> {
        let _alone = self.changing.lock();
        self.keep_only_the_newest()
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

    pub(crate) fn newest_below(&self, limit: Height) -> Option<Arc<SnapshotFile>> {
        self.files.lock().kept.iter().rfind(|file| height(file) < limit).cloned()
    }

    /// The snapshot at `wanted`, for a peer.
    pub(crate) fn lend(&self, peer: ValidatorId, wanted: Height) -> Option<Arc<SnapshotFile>> {
        let Files { kept, lent } = &mut *self.files.lock();
        let mut open = kept.iter().chain(lent.values().map(|(file, _)| file));
        let file = open.find(|file| height(file) == wanted)?.clone();
        lent.insert(peer, (file.clone(), Instant::now()));
        Some(file)
    }

    /// Ends those that are idle. Liars can keep a deleted file open each, so while space `is_short` it
    /// also ends the loans of the oldest, if more than two are open.
    pub(crate) fn end_loans(&self, is_short: bool) {
        let Files { kept, lent } = &mut *self.files.lock();
        lent.retain(|_, (_, asked_at)| asked_at.elapsed() <= LEASE);
        let is_deleted = |lent: &Height| kept.iter().all(|file| height(file) != *lent);
        let deleted =
            BTreeSet::from_iter(lent.values().map(|(file, _)| height(file)).filter(is_deleted));
        if is_short && deleted.len() > 2 {
            lent.retain(|_, (file, _)| Some(&height(file)) != deleted.first());
        }
    }

    /// All files in the folder, the snapshots oldest first.
    fn paths(&self) -> Result<Vec<PathBuf>> {
        if !self.dir.try_exists().with_context(|| self.unusable())? {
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

/// A file that cannot be read now, or not by this release, may still be sound, so that stops the start.
fn unless_damaged<T>(read: Result<T, SnapshotError>) -> Result<Option<T>> {
    match read {
        Err(error @ SnapshotError::Io { .. }) => {
            anyhow::bail!("{error}; check the disk and the permissions, or move that file aside")
        }
        Err(error @ SnapshotError::UnknownVersion { .. }) => Err(error.into()),
        read => Ok(read.map_err(|error| tracing::warn!("{error}")).ok()),
    }
}

fn is_draft(path: &Path) -> bool {
    path.file_stem().is_some_and(|stem| stem == OWN_DRAFT || stem == FETCHED_DRAFT)
}

fn is_finished(path: &Path) -> bool {
    path.extension().is_some_and(|it| it == EXTENSION)
}

fn height(file: &SnapshotFile) -> Height {
    file.checkpoint().height
}

#[cfg(test)]
mod tests {
    use tallyrun_executor::Executor;
    use tallyrun_protocol::{
        Block, BlockBody, Committee, Timestamp, development, validity::genesis_block,
    };

    use super::*;

    #[test]
    fn a_liar_ends_no_loan_but_its_own_and_cannot_fill_the_disk() {
        let (dir, genesis) =
            (tempfile::tempdir().unwrap(), development::genesis(4, 0, Timestamp(0)));
        let (store, mut state) =
            (SnapshotStore::new(dir.path()), State::genesis(&genesis, None).unwrap());
        let mut block = genesis_block(&genesis, &Committee::new(&genesis).unwrap());
        let mut save = || {
            let (height, parent) = (block.height + 1, block.id());
            block = Block::new(BlockBody { height, parent, ..BlockBody::clone(&block) });
            state.execute(&block, &[], &[], &Executor::serial());
            store.make_room(Origin::Own).unwrap();
            state.snapshot().unwrap().save(&store.path(height)).unwrap();
            store.files.lock().kept.push(SnapshotFile::open(&store.path(height)).unwrap().into());
            height
        };
        let (honest, liar) = (ValidatorId(0), ValidatorId(1));
        let first = save();
        for _ in 0..4 {
            assert!(store.lend(honest, first).is_some());
            let newest = save();
            assert!(store.lend(liar, Height(newest.0 - 1)).and(store.lend(liar, newest)).is_some());
        }
        store.files.lock().lent.clear();

        let pinned = Vec::from_iter((1..10).map(|liar| store.lend(ValidatorId(liar), save())));
        let pinned = Vec::from_iter(pinned.into_iter().flatten().map(|it| Arc::downgrade(&it)));
        (0..10).for_each(|_| store.end_loans(true));
        assert!(pinned.iter().filter(|file| file.strong_count() > 0).count() <= 4);
    }
}
