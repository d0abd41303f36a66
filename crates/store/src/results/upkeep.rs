//! The thread that takes results to the disk and keeps their index in shape, and mends every index.

use std::{
    sync::{
        Arc,
        mpsc::{self, Receiver, RecvTimeoutError, Sender},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use tallyrun_protocol::Height;

use super::Executed;
use crate::{Error, Reader, Result, error::At, folder::Folder, ids::Ids};

/// Left to itself the system writes half a minute's worth at once, ahead of the chain's syncs.
const PERIOD: Duration = Duration::from_secs(1);
/// It looks for a damaged index so many times in each period.
const STEPS: u32 = 10;
/// For the same reason a merge rests after each megabyte: as long as it has worked, but this long at most.
const MAX_PAUSE: Duration = Duration::from_millis(20);

/// Dropping it stops the thread, after a last round.
#[derive(Debug)]
pub(crate) struct Upkeep {
    stop: Option<Sender<()>>,
    thread: Option<JoinHandle<()>>,
}

impl Upkeep {
    pub(crate) fn start(history: Reader, folder: Arc<Folder>) -> Result<Self> {
        let (stop, stopped) = mpsc::channel();
        let executed = history.executed.clone();
        let dir = executed.log.dir().to_owned();
        let thread = thread::Builder::new().name("results".into()).spawn(move || {
            let ids = executed.ids.as_ref().expect("a store that is written has an index");
            Worker {
                history: &history,
                executed: &executed,
                ids,
                folder: &folder,
                stopped,
                saved_at: Instant::now(),
                resumed_at: Instant::now(),
                failing: false,
            }
            .run();
        });
        Ok(Self { stop: Some(stop), thread: Some(thread.at(&dir)?) })
    }
}

impl Drop for Upkeep {
    fn drop(&mut self) {
        self.stop = None;
        // A panic there has been reported already.
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

struct Worker<'a> {
    history: &'a Reader,
    executed: &'a Executed,
    ids: &'a Ids,
    folder: &'a Folder,
    stopped: Receiver<()>,
    saved_at: Instant,
    resumed_at: Instant,
    failing: bool,
}

impl Worker<'_> {
    fn run(mut self) {
        let (mut running, mut rewritten) = (true, Ok(()));
        while running {
            // Searches wait for a damaged index, so that does not wait for the period.
            for _ in 0..STEPS {
                running = self.wait(PERIOD / STEPS);
                if !running || rewritten.is_ok() && self.history.has_damaged_index() {
                    break;
                }
            }
            self.save();
            if !self.failing {
                // A run that cannot be rebuilt must not keep the others from being merged and pruned.
                rewritten = self.mend().and(self.merge());
                match &rewritten {
                    // The next round mends what a merge has found.
                    Ok(()) | Err(Error::Damaged { .. }) => {}
                    Err(error) => tracing::warn!("cannot rewrite the index of envelopes: {error}"),
                }
            }
        }
    }

    /// Returns false at once if it is time to stop.
    fn wait(&mut self, time: Duration) -> bool {
        let goes_on = self.stopped.recv_timeout(time) == Err(RecvTimeoutError::Timeout);
        self.resumed_at = Instant::now();
        goes_on
    }

    /// What cannot be saved stays in memory, where it is still found, and is tried again.
    fn save(&mut self) {
        let log = &self.executed.log;
        let saved = self.folder.watch(log.sync().and_then(|()| self.ids.flush(|| log.sync())));
        if let (Err(error), false) = (&saved, self.failing) {
            tracing::warn!("cannot save results: {error}");
        }
        (self.failing, self.saved_at) = (saved.is_err(), Instant::now());
    }

    fn merge(&mut self) -> Result<()> {
        let (ids, folder, floor) = (self.ids, self.folder, self.executed.log.floor());
        let has_room = |bytes| folder.check_room(bytes).is_ok();
        ids.prune(floor)?;
        while ids.merge(floor, has_room, || self.pause())? {}
        Ok(())
    }

    fn mend(&mut self) -> Result<()> {
        let (history, folder) = (self.history, self.folder);
        let has_room = |bytes| folder.check_room(bytes).is_ok();
        for log in [history.executed.clone()].into_iter().chain(history.recomputed.logs()) {
            let index = |height, ids: &Ids| log.index(height, ids);
            for ids in log.ids.iter() {
                ids.mend(log.log.floor(), index, has_room, || self.pause())?;
            }
        }
        for stretch in history.backfill.stretches() {
            let index = |depth, ids: &Ids| stretch.add_to(depth, ids);
            for ids in stretch.ids.iter() {
                ids.mend(Height(1), index, has_room, || self.pause())?;
            }
        }
        Ok(())
    }

    /// Between two writes of a long job. Returns false if it is time to stop.
    fn pause(&mut self) -> bool {
        if self.saved_at.elapsed() >= PERIOD {
            self.save();
        }
        // An index that has fallen behind makes every search slower, so then it does not rest.
        let most = if self.ids.is_behind() { Duration::ZERO } else { MAX_PAUSE };
        self.wait(self.resumed_at.elapsed().min(most))
    }
}
