//! The certified snapshots in the data folder, of which there are at most two, and the deltas since.
//!
//! Each is written as a draft, and gets its name only once it holds its seal. A snapshot with such a name
//! is thus complete in itself, and depends on nothing in the chain. Nothing depends on a delta.
//!
//! Until there is a snapshot, deltas can follow a copy of the genesis, which has a snapshot's format and no seal.
//!
//! An older snapshot stays as a *spare* while a gap follows it. If no peer has the gap's results, they can be
//! computed from nothing else. No start and no peer uses a spare, and retention does not wait for it.

use std::{
    fs::{self, DirEntry, File},
    io,
    path::{Path, PathBuf},
    sync::{Arc, atomic::AtomicBool},
};

use anyhow::Result;
use parking_lot::Mutex;
use rustix::io::Errno;
use tallyrun_protocol::{Digest, Genesis, Height, ValidatorId};
use tallyrun_state::{Delta, DeltaFile, SavedState, Seal, SnapshotError, SnapshotFile, State};
use tallyrun_store::{Heights, Reader};

use super::{
    loans::{Loan, Loans},
    stack::Stack,
};

const EXTENSION: &str = "snapshot";
const SPARE_EXTENSION: &str = "spare";
const DELTA_EXTENSION: &str = "delta";
const DELTAS: &str = "deltas";
/// Each piece of a longer chunk could cost the whole chunk's patching, so then the snapshot is served alone.
const MAX_PATCHED_CHUNK_BYTES: u64 = 4 << 20;
/// This part of a budget is for what is written between two prunings.
const SLACK_PARTS: u64 = 16;
const GENESIS: &str = "genesis";
const OWN_DRAFT: &str = "own-draft";
const FETCHED_DRAFT: &str = "fetched-draft";

pub(crate) struct SnapshotStore {
    dir: PathBuf,
    files: Mutex<Files>,
    /// Held while snapshots are named or deleted, which waits for the disk.
    changing: Mutex<()>,
    /// Without it, no spares are kept.
    history: Option<Reader>,
    /// The heights that have not been read since the start, which forgets what was known to be damaged.
    unread: Mutex<Heights>,
    /// The folder is over its budget, and retention can free no more until there is another snapshot.
    pub holds_up_retention: AtomicBool,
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
    /// Oldest first.
    spares: Vec<Arc<SnapshotFile>>,
    genesis: Option<Arc<SnapshotFile>>,
    /// Oldest first. Some may follow a snapshot that is still being written, or none.
    deltas: Vec<Arc<DeltaFile>>,
    loans: Loans,
}

impl Files {
    fn all(&self) -> impl Iterator<Item = &Arc<SnapshotFile>> {
        self.spares.iter().chain(&self.kept)
    }
}

impl SnapshotStore {
    /// It is empty until it is [opened](Self::open).
    pub(crate) fn new(data: &Path) -> Self {
        Self {
            dir: data.join("snapshots"),
            files: Mutex::default(),
            changing: Mutex::default(),
            history: None,
            unread: Mutex::default(),
            holds_up_retention: AtomicBool::new(false),
        }
    }

    /// It keeps spares for the gaps in this history.
    pub(crate) fn beside(self, history: Reader) -> Self {
        Self { unread: history.with_results().into(), history: Some(history), ..self }
    }

    pub(crate) fn has_read_all_but(&self, left: &Heights) {
        let mut unread = self.unread.lock();
        *unread = unread.intersection(left);
    }

    /// Deletes drafts, and moves aside the files whose index is damaged. The snapshots that it keeps are durable.
    pub(crate) fn open(&self) -> Result<()> {
        let paths = [self.paths(&self.dir)?, self.paths(&self.dir.join(DELTAS))?].concat();
        // All are opened first, so that nothing is changed in the folder of a later release.
        let (mut files, mut damaged) = (Files::default(), Vec::new());
        for path in paths.iter().filter(|path| has_extension(path, EXTENSION)) {
            match unless_damaged(SnapshotFile::open(path))?.filter(|file| file.seal().is_some()) {
                Some(file) => files.kept.push(file.into()),
                None => damaged.push(path),
            }
        }
        for path in paths.iter().filter(|path| has_extension(path, SPARE_EXTENSION)) {
            match SnapshotFile::open(path).inspect_err(|error| tracing::warn!("{error}")) {
                Ok(file) => files.spares.push(file.into()),
                Err(SnapshotError::Io { .. } | SnapshotError::UnknownVersion { .. }) => {}
                Err(_) => damaged.push(path),
            }
        }
        if let Some(path) = paths.iter().find(|path| path.ends_with(GENESIS)) {
            match unless_damaged(SnapshotFile::open(path))?.filter(|file| height(file) == Height(0))
            {
                Some(file) => files.genesis = Some(file.into()),
                None => damaged.push(path),
            }
        }
        for path in paths.iter().filter(|path| has_extension(path, DELTA_EXTENSION)) {
            match DeltaFile::open(path).inspect_err(|error| tracing::warn!("{error}")) {
                Ok(file) if file.seal().is_some() => files.deltas.push(file.into()),
                Err(error @ SnapshotError::UnknownVersion { .. }) => return Err(error.into()),
                _ => damaged.push(path),
            }
        }
        for draft in paths.iter().filter(|path| is_draft(path)) {
            fs::remove_file(draft).map_err(|cause| self.unusable(cause))?;
        }
        damaged.into_iter().try_for_each(|path| tallyrun_store::set_aside(path))?;
        // The last run may have been killed between naming a snapshot and syncing that name.
        if !files.kept.is_empty() {
            self.sync_names().map_err(|cause| self.unusable(cause))?;
        }
        *self.files.lock() = files;
        Ok(())
    }

    /// The latest state that sound files lead to, with its seal unless it is the genesis. Moves aside the files
    /// that it finds damaged.
    pub(crate) fn load(&self, genesis: &Genesis) -> Result<Option<(State, Option<Seal>)>> {
        let _alone = self.changing.lock();
        while let Some(mut stack) = self.newest_stack() {
            let mut loaded = stack.load(genesis);
            if let Err(error) = &loaded
                && !stack.deltas.is_empty()
            {
                if let Some(delta) = stack.deltas.iter().find(|delta| delta.path() == error.path())
                {
                    tracing::warn!("{error}");
                    self.set_aside(delta)?;
                    continue;
                }
                // The snapshot is blamed only if it fails by itself.
                let suspects = std::mem::take(&mut stack.deltas);
                loaded = stack.load(genesis);
                if loaded.is_ok() {
                    suspects.iter().try_for_each(|delta| self.set_aside(delta))?;
                }
            }
            if let Some(state) = unless_damaged(loaded)? {
                return Ok(Some((state, stack.seal().cloned())));
            }
            tallyrun_store::set_aside(stack.base.path())?;
            let mut files = self.files.lock();
            if files.kept.pop().is_none() {
                files.genesis = None;
            }
        }
        Ok(None)
    }

    /// Stops using the file that this error shows to be damaged, if it does, and moves it aside.
    /// Returns whether that was a snapshot.
    pub(crate) fn give_up(&self, error: &SnapshotError) -> bool {
        let is_bad_sector = |error| Errno::from_io_error(error) == Some(Errno::IO);
        if let SnapshotError::Io { error, .. } = error
            && !is_bad_sector(error)
            && error.kind() != io::ErrorKind::UnexpectedEof
        {
            return false;
        }
        tracing::error!("{error}");
        let (path, _alone) = (error.path(), self.changing.lock());
        {
            let Files { kept, spares, genesis, deltas, loans } = &mut *self.files.lock();
            kept.retain(|file| file.path() != path);
            spares.retain(|file| file.path() != path);
            genesis.take_if(|file| file.path() == path);
            deltas.retain(|file| file.path() != path);
            loans.end_those_of(path);
        }
        // A file that was lent may have been deleted since.
        if path.exists()
            && let Err(error) = tallyrun_store::set_aside(path)
        {
            tracing::warn!("{error}");
        }
        !has_extension(path, DELTA_EXTENSION)
    }

    fn set_aside(&self, delta: &Arc<DeltaFile>) -> Result<()> {
        self.files.lock().deltas.retain(|other| !Arc::ptr_eq(other, delta));
        Ok(tallyrun_store::set_aside(delta.path())?)
    }

    /// The earliest state from which the blocks from `first` on can be replayed. Changes nothing.
    pub(crate) fn oldest_reaching(
        &self,
        first: Height,
        genesis: &Genesis,
    ) -> Result<Option<State>> {
        for path in self.paths(&self.dir)?.iter().filter(|path| has_extension(path, EXTENSION)) {
            match SnapshotFile::open(path) {
                Ok(file) if height(&file) + 1 >= first => return Ok(Some(file.load(genesis)?)),
                Err(error @ SnapshotError::UnknownVersion { .. }) => return Err(error.into()),
                // A running validator may delete one at any moment.
                _ => {}
            }
        }
        Ok(None)
    }

    /// The height of the newest snapshot whose chunks all match its manifest. Changes nothing.
    pub(crate) fn newest_sound(&self, network: Digest) -> Result<Option<Height>> {
        let check = |path: &Path| {
            let file = Arc::new(SnapshotFile::open(path)?);
            let saved = SavedState::new(network, file.clone(), Vec::new())?;
            (0..saved.chunk_count()).try_for_each(|index| saved.check(index))?;
            Ok(file.seal().map(|_| height(&file)))
        };
        let paths = self.paths(&self.dir)?;
        for path in paths.iter().rev().filter(|path| has_extension(path, EXTENSION)) {
            if let Some(height) = unless_damaged(check(path))?.flatten() {
                return Ok(Some(height));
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

    /// Names the draft of the genesis. A power cut may take the name, which costs only time.
    pub(crate) fn add_genesis(&self, draft: &Path) -> Result<()> {
        let _alone = self.changing.lock();
        let path = self.dir.join(GENESIS);
        fs::rename(draft, &path)?;
        let file = SnapshotFile::open(&path)?;
        self.files.lock().genesis = Some(file.into());
        Ok(())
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
        let (genesis, deltas): (_, Vec<_>) = {
            let Files { kept, genesis, deltas, .. } = &mut *self.files.lock();
            kept.push(file);
            (
                genesis.take(),
                deltas.extract_if(.., |delta| delta.checkpoint().height <= new).collect(),
            )
        };
        // What cannot be removed now is removed after the next start.
        genesis.inspect(|file| drop(fs::remove_file(file.path())));
        deltas.iter().for_each(|delta| drop(fs::remove_file(delta.path())));
        Ok(())
    }

    /// Writes the delta and names it. A power cut may take the name, which costs only time.
    pub(crate) fn add_delta(
        &self,
        delta: Delta,
        seal: Seal,
        pause: impl FnMut() -> io::Result<()>,
    ) -> Result<()> {
        let (dir, new) = (self.dir.join(DELTAS), seal.checkpoint().height);
        let draft = dir.join(OWN_DRAFT);
        let path = dir.join(format!("{:012}.{DELTA_EXTENSION}", new.0));
        if !dir.try_exists()? {
            fs::create_dir_all(&dir)?;
        }
        let saved = delta.save(&draft, Some(seal), pause).and_then(|()| fs::rename(&draft, &path));
        // The disk may be full, and the first error is the one to report.
        saved.inspect_err(|_| drop(fs::remove_file(&draft)))?;
        let file = Arc::new(DeltaFile::open(&path)?);
        // After a restart from an earlier state it may fill a gap, or take the place of another.
        let deltas = &mut self.files.lock().deltas;
        match deltas.binary_search_by_key(&new, |delta| delta.checkpoint().height) {
            Ok(at) => deltas[at] = file,
            Err(at) => deltas.insert(at, file),
        }
        Ok(())
    }

    /// Makes the names in the folder durable, and the folder's own.
    fn sync_names(&self) -> io::Result<()> {
        [&self.dir, &self.dir.join("..")].iter().try_for_each(|dir| File::open(dir)?.sync_all())
    }

    fn keep_only_the_newest(&self) -> io::Result<()> {
        let kept = self.files.lock().kept.clone();
        for old in &kept[..kept.len().saturating_sub(1)] {
            let (path, is_needed) =
                (self.path(height(old)), self.is_below_a_gap(height(old), &Heights::default()));
            self.files.lock().kept.remove(0);
            if !is_needed {
                fs::remove_file(path)?;
                continue;
            }
            let spare = path.with_added_extension(SPARE_EXTENSION);
            fs::rename(path, &spare)?;
            let file = SnapshotFile::open(&spare).map_err(io::Error::other)?;
            let spares = &mut self.files.lock().spares;
            spares.retain(|other| height(other) != height(old));
            spares.push(file.into());
            spares.sort_by_key(|file| height(file));
        }
        Ok(())
    }

    /// Whether a height is lacking or doubted between this snapshot and the next, to which retention has left the way.
    fn is_below_a_gap(&self, snapshot: Height, doubted: &Heights) -> bool {
        let next =
            self.files.lock().all().map(|file| height(file)).filter(|&it| it > snapshot).min();
        self.history.as_ref().zip(next).is_some_and(|(history, next)| {
            let lacking = Heights::from_iter([snapshot + 1..=next])
                .without(&history.whole_heights().without(doubted));
            lacking.count() > 0 && history.floor() <= snapshot + 1
        })
    }

    /// Deletes those whose gaps have been filled, or which retention has passed.
    pub(crate) fn release_spares(&self) -> io::Result<()> {
        let spares = self.files.lock().spares.clone();
        let unread = self.unread.lock().clone();
        // With no snapshot above one, it cannot be told what it is needed for.
        for spare in spares.iter().filter(|it| Some(height(it)) < self.newest()) {
            let _alone = self.changing.lock();
            if !self.is_below_a_gap(height(spare), &unread) {
                self.files.lock().spares.retain(|other| !Arc::ptr_eq(other, spare));
                fs::remove_file(spare.path())?;
            }
        }
        Ok(())
    }

    pub(crate) fn oldest(&self) -> Option<Height> {
        self.files.lock().kept.first().map(|file| height(file))
    }

    pub(crate) fn newest(&self) -> Option<Height> {
        self.files.lock().kept.last().map(|file| height(file))
    }

    /// It may be a spare.
    pub(crate) fn newest_below(&self, limit: Height) -> Option<Arc<SnapshotFile>> {
        let files = self.files.lock();
        files.all().filter(|file| height(file) < limit).max_by_key(|file| height(file)).cloned()
    }

    /// Those of the newest snapshot or of the saved genesis, or 0.
    pub(crate) fn base_bytes(&self) -> u64 {
        self.newest_stack().map_or(0, |stack| stack.base.bytes())
    }

    /// What a budget for the whole folder leaves for history.
    pub(crate) fn left_of(&self, budget: u64) -> u64 {
        let files = self.files.lock();
        let bases = Vec::from_iter(files.genesis.iter().chain(&files.kept).map(|it| it.bytes()));
        // The next snapshot takes the older one's place, and is written faster than pruning would follow.
        let bases = 2 * bases.into_iter().max().unwrap_or(0);
        let spares = files.spares.iter().map(|spare| spare.bytes());
        let others: u64 = spares.chain(files.deltas.iter().map(|delta| delta.bytes())).sum();
        (budget - budget / SLACK_PARTS).saturating_sub(bases + others)
    }

    /// Whether it has a snapshot or the genesis, for deltas to follow.
    pub(crate) fn has_base(&self) -> bool {
        self.newest_stack().is_some()
    }

    fn newest_stack(&self) -> Option<Stack> {
        let Files { kept, genesis, deltas, .. } = &*self.files.lock();
        Some(Stack::new(kept.last().or(genesis.as_ref())?, deltas))
    }

    /// Those of the newest snapshot, or 0 if there is a later delta to which it does not lead.
    pub(crate) fn bytes_while_deltas_follow(&self) -> u64 {
        let last = self.files.lock().deltas.last().map(|last| last.checkpoint().height);
        let whole = self.newest_stack().filter(|stack| Some(stack.height()) >= last);
        whole.map_or(0, |stack| stack.base.bytes())
    }

    /// The height of the latest state that is offered to peers.
    pub(crate) fn offered(&self) -> Option<Height> {
        let stack = self.newest_stack()?;
        let offered =
            if is_patched_for_peers(&stack.base) { stack.height() } else { height(&stack.base) };
        (offered > Height(0)).then_some(offered)
    }

    /// The state at `wanted`, for a peer.
    pub(crate) fn lend(&self, peer: ValidatorId, wanted: Height) -> Option<Arc<Loan>> {
        let Files { kept, genesis, deltas, loans, .. } = &mut *self.files.lock();
        loans.lend(peer, wanted, || {
            let base = genesis.iter().chain(&*kept).rfind(|base| height(base) <= wanted)?;
            let deltas = (deltas.iter())
                .filter(|delta| is_patched_for_peers(base) && delta.checkpoint().height <= wanted);
            Some(Stack::new(base, deltas))
                .filter(|stack| stack.height() == wanted && wanted > Height(0))
        })
    }

    /// See [`Loans::end`].
    pub(crate) fn end_loans(&self, is_short: bool) {
        let Files { kept, loans, .. } = &mut *self.files.lock();
        loans.end(is_short, |lent| kept.iter().any(|file| height(file) == lent));
    }

    /// All files in the folder, the oldest first.
    fn paths(&self, dir: &Path) -> Result<Vec<PathBuf>> {
        if !dir.try_exists().map_err(|cause| self.unusable(cause))? {
            return Ok(Vec::new());
        }
        let entries = fs::read_dir(dir).and_then(Iterator::collect::<io::Result<Vec<_>>>);
        let mut paths = Vec::from_iter(
            entries.map_err(|cause| self.unusable(cause))?.iter().map(DirEntry::path),
        );
        paths.sort();
        Ok(paths)
    }

    fn unusable(&self, cause: io::Error) -> tallyrun_store::Error {
        tallyrun_store::Error::Io { path: self.dir.clone(), cause }
    }

    fn path(&self, height: Height) -> PathBuf {
        self.dir.join(format!("{:012}.{EXTENSION}", height.0))
    }
}

/// A file that cannot be read now, or not by this release, may still be sound, so that stops the start.
fn unless_damaged<T>(read: Result<T, SnapshotError>) -> Result<Option<T>> {
    match read {
        Err(ref error @ SnapshotError::Io { error: ref cause, .. }) => {
            anyhow::bail!(
                "{error}; {}, or move that file aside",
                tallyrun_store::disk_remedy(cause)
            )
        }
        Err(error @ SnapshotError::UnknownVersion { .. }) => Err(error.into()),
        read => Ok(read.map_err(|error| tracing::warn!("{error}")).ok()),
    }
}

fn is_draft(path: &Path) -> bool {
    path.file_stem().is_some_and(|stem| stem == OWN_DRAFT || stem == FETCHED_DRAFT)
}

fn has_extension(path: &Path, wanted: &str) -> bool {
    path.extension().is_some_and(|extension| extension == wanted)
}

fn is_patched_for_peers(base: &SnapshotFile) -> bool {
    base.longest_part() <= MAX_PATCHED_CHUNK_BYTES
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
        store.files.lock().loans = Loans::default();

        let pinned = Vec::from_iter((1..10).map(|liar| store.lend(ValidatorId(liar), save())));
        let pinned = Vec::from_iter(
            pinned.into_iter().flatten().map(|loan| Arc::downgrade(&loan.stack.base)),
        );
        (0..10).for_each(|_| store.end_loans(true));
        assert!(pinned.iter().filter(|file| file.strong_count() > 0).count() <= 4);
    }
}
