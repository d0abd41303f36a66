//! The index from the id of an envelope, a notice or an ended instruction to the heights that may hold it.
//!
//! The latest entries are in memory, and the rest in runs over consecutive spans of heights.
//! Four runs of one level merge into one of the next, so a search reads a few pages from each of
//! logarithmically many files. All of it derives from the results log and can be rebuilt from it.

mod run;
mod table;

use std::{
    cmp::Reverse,
    fs, mem,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
};

use parking_lot::{Mutex, RwLock};
use tallyrun_executor::{Engine, Executor, Team};
use tallyrun_protocol::{BlockResults, Digest, Height, Notice, Timestamp};

use self::{
    run::{Draft, Merge, Run, Span},
    table::{Sharded, Table, sharded},
};
use crate::{
    Error, Result,
    error::At,
    folder::{self, Folder},
};

const FAN_IN: usize = 4;
/// A height counts as this many ids, so that even an idle chain has few to re-read at a start.
const HEIGHT_WEIGHT: u64 = 16;
/// How many ids are sorted in memory at a time, when a run is rebuilt.
const IDS_PER_PIECE: u64 = 1 << 17;

/// Stands for the ids of a height whose results were damaged when it was indexed.
const UNREAD: u64 = 0;

/// Any thread may search it, merge it or mend it. One may add to it, and one may flush and prune it.
#[derive(Debug)]
pub(crate) struct Ids {
    dir: PathBuf,
    may_pack: Arc<AtomicBool>,
    ids_per_run: u64,
    parts: RwLock<Parts>,
    /// Held while runs are merged or rebuilt.
    rewriting: Mutex<()>,
    /// The most that the merges under way will write.
    merging_bytes: AtomicU64,
}

#[derive(Debug)]
struct Parts {
    /// Oldest first, without a gap.
    runs: Vec<Arc<Run>>,
    /// On its way to becoming the next run.
    frozen: Option<Arc<(Span, Table)>>,
    recent: Table,
    /// The heights in `recent`: none if `first` is above `last`.
    recent_span: Span,
    recent_weight: u64,
}

impl Ids {
    /// Takes the runs that cover the heights from `floor` without a gap and without passing `last`.
    /// The caller must add the heights from the returned one on. It must claim nothing of those in the
    /// returned list, which were [unread](Self::add_unread).
    pub(crate) fn open(
        dir: &Path,
        data: &Folder,
        ids_per_run: u64,
        floor: Height,
        last: Height,
    ) -> Result<(Self, Height, Vec<Height>)> {
        fs::create_dir_all(dir).at(dir)?;
        let mut found = Vec::new();
        for entry in fs::read_dir(dir).at(dir)? {
            let path = entry.at(dir)?.path();
            let finished = path.extension().is_some_and(|it| it == Run::EXTENSION);
            let with_unread = |run: Run| {
                let mut unread = Vec::new();
                run.find(UNREAD, &mut unread).map(|()| (run, unread))
            };
            match finished.then(|| Run::open(&path).and_then(with_unread)) {
                Some(Ok(run)) => found.push(run),
                None | Some(Err(Error::Damaged { .. })) => drop(folder::remove(&path)?),
                Some(Err(error)) => return Err(error),
            }
        }
        // An interrupted merge leaves its inputs beside its output, which is to be preferred.
        found.sort_by_key(|(run, _)| (run.span.first, Reverse(run.span.last)));
        let (mut runs, mut next, mut all_unread) = (Vec::new(), floor, Vec::new());
        for (run, unread) in found {
            if (run.span.first..=run.span.last).contains(&next) && run.span.last <= last {
                next = run.span.last + 1;
                runs.push(Arc::new(run));
                all_unread.extend(unread);
            } else {
                folder::remove(&run.path)?;
            }
        }
        // A run for heights that the results have lost must not come back.
        folder::sync(dir)?;
        Ok((Self::new(dir, &data.may_pack, ids_per_run, runs, next), next, all_unread))
    }

    fn new(
        dir: &Path,
        may_pack: &Arc<AtomicBool>,
        ids_per_run: u64,
        runs: Vec<Arc<Run>>,
        next: Height,
    ) -> Self {
        let recent_span = Span { first: next, last: Height(0), last_time: Timestamp(0), level: 0 };
        let parts =
            Parts { runs, frozen: None, recent: Table::default(), recent_span, recent_weight: 0 };
        Self {
            dir: dir.into(),
            may_pack: may_pack.clone(),
            ids_per_run,
            parts: parts.into(),
            rewriting: Mutex::default(),
            merging_bytes: AtomicU64::default(),
        }
    }

    pub(crate) fn add(&self, height: Height, time: Timestamp, results: &BlockResults) {
        self.add_on(Executor::serial().team(0), height, time, results);
    }

    pub(crate) fn add_on(
        &self,
        team: Team<'_>,
        height: Height,
        time: Timestamp,
        results: &BlockResults,
    ) {
        let mut pieces = team.map(team.split(results.notices.len(), 1), |range| {
            sharded(results.notices[range].iter().flat_map(Notice::ids).map(|id| prefix(&id)))
        });
        pieces.push(sharded(results.envelopes.iter().map(|result| prefix(&result.envelope))));
        self.insert(team, height, time, &pieces);
    }

    /// A run vouches for its whole span, so it must remember a height whose ids it lacks.
    pub(crate) fn add_unread(&self, height: Height) {
        self.insert(Executor::serial().team(0), height, Timestamp(0), &[sharded([UNREAD])]);
    }

    fn insert(&self, team: Team<'_>, height: Height, time: Timestamp, pieces: &[Sharded]) {
        let count: usize = pieces.as_flattened().iter().map(Vec::len).sum();
        let mut parts = self.parts.write();
        parts.recent.insert(team, height, pieces);
        parts.recent_span.last = height;
        parts.recent_span.last_time = parts.recent_span.last_time.max(time);
        parts.recent_weight += HEIGHT_WEIGHT + count as u64;
    }

    /// Every height with a time at or after `since` that holds `id`, and perhaps others.
    pub(crate) fn candidates(&self, id: &Digest, since: Timestamp) -> Result<Vec<Height>> {
        let prefix = prefix(id);
        let (mut heights, runs): (Vec<_>, Vec<_>) = {
            let parts = self.parts.read();
            let tables = parts.frozen.iter().map(|frozen| &frozen.1).chain([&parts.recent]);
            let heights = tables.flat_map(|table| table.heights(prefix));
            let runs = parts.runs.iter().filter(|run| run.span.last_time >= since);
            (heights.collect(), runs.cloned().collect())
        };
        for run in runs {
            run.find(prefix, &mut heights)?;
        }
        Ok(heights)
    }

    pub(crate) fn bytes(&self) -> u64 {
        let runs: u64 = self.parts.read().runs.iter().map(|run| run.bytes()).sum();
        runs + self.merging_bytes.load(SeqCst)
    }

    /// Turns the entries in memory into a run, if there are enough.
    ///
    /// A run vouches for its whole span, so `sync_results` must first make those heights durable.
    /// Otherwise a crash could undo a jump over some, and leave the run claiming them as empty.
    pub(crate) fn flush(&self, sync_results: impl FnOnce() -> Result<()>) -> Result<()> {
        self.flush_from(self.ids_per_run, sync_results)
    }

    fn flush_from(&self, weight: u64, sync_results: impl FnOnce() -> Result<()>) -> Result<()> {
        let Some(frozen) = self.freeze(weight) else { return Ok(()) };
        sync_results()?;
        let (span, table) = &*frozen;
        let mut draft = Draft::new(&self.dir, *span, self.may_pack.load(SeqCst))?;
        for entry in table.sorted() {
            draft.push(entry)?;
        }
        let run = Arc::new(draft.finish()?);
        let mut parts = self.parts.write();
        parts.runs.push(run);
        parts.frozen = None;
        Ok(())
    }

    /// Flushes and merges, for results that are durable. Each run is an open file, so they must not pile up.
    pub(crate) fn tidy(&self, floor: Height, has_room: &dyn Fn(u64) -> bool) -> Result<()> {
        let tidy = || {
            self.flush(|| Ok(()))?;
            while self.merge(floor, has_room, || true)? {}
            Ok(())
        };
        match tidy() {
            // The entries stay where they are, and a damaged run is left to `mend`.
            Err(Error::Full(_) | Error::Damaged { .. }) => Ok(()),
            tidied => tidied,
        }
    }

    fn freeze(&self, weight: u64) -> Option<Arc<(Span, Table)>> {
        let parts = &mut *self.parts.write();
        if parts.frozen.is_none() && parts.recent_weight >= weight {
            let next = parts.recent.successor();
            let full = mem::replace(&mut parts.recent, next);
            parts.frozen = Some(Arc::new((parts.recent_span, full)));
            parts.recent_span.first = parts.recent_span.last + 1;
            parts.recent_span.last_time = Timestamp(0);
            parts.recent_weight = 0;
        }
        parts.frozen.clone()
    }

    /// Does one merge if any is due, dropping the heights below `floor`, and says whether it did.
    /// It calls `pause` after each write, and gives up if that returns false.
    ///
    /// The inputs stay until the output is whole, so a merge needs their size again. It is put off
    /// unless `has_room` for that many bytes; searches then just read more runs.
    pub(crate) fn merge(
        &self,
        floor: Height,
        has_room: impl Fn(u64) -> bool,
        mut pause: impl FnMut() -> bool,
    ) -> Result<bool> {
        let Some(_alone) = self.rewriting.try_lock() else { return Ok(false) };
        self.merge_above(None, floor, &has_room, &mut pause)
    }

    /// The same among the runs that begin above this height. A long merge takes many periods, so it does
    /// the merges of later runs in its pauses. Otherwise those would pile up.
    fn merge_above(
        &self,
        above: Option<Height>,
        floor: Height,
        has_room: &dyn Fn(u64) -> bool,
        pause: &mut dyn FnMut() -> bool,
    ) -> Result<bool> {
        let mut runs = self.parts.read().runs.clone();
        runs.retain(|run| Some(run.span.first) > above);
        let level =
            runs.chunk_by(|a, b| a.span.level == b.span.level).rfind(|it| it.len() >= FAN_IN);
        let Some(inputs) = level.map(|runs| &runs[..FAN_IN]) else { return Ok(false) };
        let bytes = inputs.iter().map(|run| run.bytes()).sum();
        if !has_room(bytes) {
            return Ok(false);
        }
        let (oldest, latest) = (inputs[0].span, inputs[FAN_IN - 1].span);

        let span = Span {
            // The floor can sink again, when a lost mark is written anew.
            first: oldest.first.max(floor),
            level: oldest.level + 1,
            last: latest.last,
            last_time: inputs.iter().map(|run| run.span.last_time).fold(Timestamp(0), Ord::max),
        };
        // After an error they wait for their own turn, which reports it.
        let mut later_have_failed = false;
        let goes_on = || {
            while !later_have_failed {
                match self.merge_above(Some(latest.last), floor, has_room, pause) {
                    Ok(false) => break,
                    merged => later_have_failed = merged.is_err(),
                }
            }
            pause() && has_room(0)
        };
        self.merging_bytes.fetch_add(bytes, SeqCst);
        let merged = self.join(span, inputs, floor, goes_on);
        self.merging_bytes.fetch_sub(bytes, SeqCst);
        let Some(merged) = merged? else { return Ok(false) };
        {
            let runs = &mut self.parts.write().runs;
            let at = runs.partition_point(|run| run.span.first < oldest.first);
            runs.splice(at..at + FAN_IN, [merged]);
        }
        inputs.iter().try_for_each(|run| folder::remove(&run.path).map(drop))?;
        Ok(true)
    }

    /// Writes the inputs' entries from `floor` up as one run, unless `pause` returns false.
    fn join(
        &self,
        span: Span,
        inputs: &[Arc<Run>],
        floor: Height,
        mut pause: impl FnMut() -> bool,
    ) -> Result<Option<Arc<Run>>> {
        let mut draft = Draft::new(&self.dir, span, self.may_pack.load(SeqCst))?;
        let mut merge = Merge::of(inputs)?;
        while let Some(entry) = merge.next()? {
            if entry.1 >= floor && draft.push(entry)? && !pause() {
                return Ok(None);
            }
        }
        Ok(Some(Arc::new(draft.finish()?)))
    }

    /// Whether some level has more runs than one merge takes.
    pub(crate) fn is_behind(&self) -> bool {
        let runs = &self.parts.read().runs;
        runs.chunk_by(|run, next| run.span.level == next.span.level)
            .any(|level| level.len() > FAN_IN)
    }

    pub(crate) fn is_damaged(&self) -> bool {
        self.parts.read().runs.iter().any(|run| run.is_damaged())
    }

    /// Writes each run anew in which a read has met damage, the latest first. `index` must add a height to
    /// the index that it is given, as at a start, and return the next. The rest is as for [`merge`](Self::merge).
    ///
    /// The damaged run stays until the new one is whole, so no search misses an entry without an error.
    pub(crate) fn mend(
        &self,
        floor: Height,
        index: impl Fn(Height, &Self) -> Result<Height>,
        has_room: impl Fn(u64) -> bool,
        mut pause: impl FnMut() -> bool,
    ) -> Result<()> {
        let Some(_alone) = self.rewriting.try_lock() else { return Ok(()) };
        self.prune(floor)?;
        let runs = self.parts.read().runs.clone();
        for old in runs.iter().rev().filter(|run| run.is_damaged() && has_room(2 * run.bytes())) {
            // As in a merge, it must not vouch for pruned heights. If more are pruned meanwhile, `index` fails.
            let span = Span { first: old.span.first.max(floor), ..old.span };
            let pieces =
                Self::new(&self.dir, &self.may_pack, IDS_PER_PIECE, Vec::new(), span.first);
            let rebuilt = pieces.rebuild(span, &index, || pause() && has_room(0));
            let kept = rebuilt.iter().flatten().next().unwrap_or(old);
            // What cannot be removed now is removed at the next start, which prefers the longer run.
            let pieces = pieces.parts.into_inner().runs;
            let needless = pieces.iter().chain([old]).filter(|it| it.path != kept.path);
            needless.for_each(|it| drop(folder::remove(&it.path)));
            let Some(new) = rebuilt? else { return Ok(()) };
            tracing::info!("{} has been rebuilt", new.path.display());
            let runs = &mut self.parts.write().runs;
            runs.iter_mut().filter(|run| Arc::ptr_eq(run, old)).for_each(|run| *run = new.clone());
        }
        Ok(())
    }

    /// Fills an empty index with a span that may not fit into memory, and joins its runs into one.
    fn rebuild(
        &self,
        span: Span,
        index: impl Fn(Height, &Self) -> Result<Height>,
        mut pause: impl FnMut() -> bool,
    ) -> Result<Option<Arc<Run>>> {
        let mut next = span.first;
        while next <= span.last {
            next = index(next, self)?;
            if self.parts.read().recent_weight >= self.ids_per_run {
                self.flush(|| Ok(()))?;
                while self.merge(span.first, |_| true, &mut pause)? {}
                if !pause() {
                    return Ok(None);
                }
            }
        }
        self.flush_from(1, || Ok(()))?;
        let pieces = self.parts.read().runs.clone();
        self.join(span, &pieces, span.first, pause)
    }

    /// Drops the runs that lie wholly below `floor`.
    pub(crate) fn prune(&self, floor: Height) -> Result<()> {
        let old: Vec<_> =
            self.parts.write().runs.extract_if(.., |run| run.span.last < floor).collect();
        old.iter().try_for_each(|run| folder::remove(&run.path).map(drop))
    }
}

fn prefix(id: &Digest) -> u64 {
    let first = id.0.first_chunk().expect("a digest is longer than its prefix");
    u64::from_be_bytes(*first).max(UNREAD + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_do_not_pile_up_behind_a_long_merge() {
        let dir = tempfile::tempdir().unwrap();
        let ids = Ids::new(dir.path(), &Arc::new(true.into()), 1, Vec::new(), Height(1));
        let (mut height, mut most_runs) = (0, 0);
        let id = |height: u64, nth: u64| Digest::of("id", &(height, nth));
        let mut add_run = |count: u64| {
            height += 1;
            let prefixes = sharded((0..count).map(|nth| prefix(&id(height, nth))));
            ids.insert(Executor::serial().team(0), Height(height), Timestamp(0), &[prefixes]);
            ids.flush(|| Ok(())).unwrap();
        };
        (0..FAN_IN).for_each(|_| add_run(200_000));
        let pause = || {
            (0..FAN_IN).for_each(|_| add_run(1));
            most_runs = most_runs.max(ids.parts.read().runs.len());
            true
        };
        assert!(ids.merge(Height(1), |_| true, pause).unwrap());
        assert!(height >= 24 && most_runs <= 3 * FAN_IN, "{most_runs} runs for {height} heights");
        for height in 1..=height {
            assert_eq!(ids.candidates(&id(height, 0), Timestamp(0)).unwrap(), [Height(height)]);
        }
    }
}
