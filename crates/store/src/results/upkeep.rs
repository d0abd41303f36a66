//! The thread that takes results to the disk and keeps their index in shape.

use std::{
    sync::{
        Arc,
        mpsc::{self, Receiver, RecvTimeoutError, Sender},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use super::Executed;
use crate::{Error, Result, error::At, folder::Folder, ids::Ids};

/// Left to itself the system writes half a minute's worth at once, ahead of the chain's syncs.
const PERIOD: Duration = Duration::from_secs(1);
/// After each megabyte of a merge, for the same reason.
const MERGE_PAUSE: Duration = Duration::from_millis(20);

/// Dropping it stops the thread, after a last round.
#[derive(Debug)]
pub(crate) struct Upkeep {
    stop: Option<Sender<()>>,
    thread: Option<JoinHandle<()>>,
}

impl Upkeep {
    pub(crate) fn start(executed: Arc<Executed>, folder: Arc<Folder>) -> Result<Self> {
        let (stop, stopped) = mpsc::channel();
        let dir = executed.log.dir().to_owned();
        let thread = thread::Builder::new().name("results".into()).spawn(move || {
            let ids = executed.ids.as_ref().expect("a store that is written has an index");
            Worker {
                executed: &executed,
                ids,
                folder: &folder,
                stopped,
                saved_at: Instant::now(),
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
    executed: &'a Executed,
    ids: &'a Ids,
    folder: &'a Folder,
    stopped: Receiver<()>,
    saved_at: Instant,
    failing: bool,
}

impl Worker<'_> {
    fn run(mut self) {
        let (mut running, mut merging) = (true, true);
        while running {
            running = self.wait(PERIOD);
            self.save();
            if merging
                && !self.failing
                && let Err(error) = self.merge()
            {
                tracing::warn!("cannot merge the index of envelopes: {error}");
                merging = !matches!(error, Error::Damaged { .. });
            }
        }
    }

    /// Returns false at once if it is time to stop.
    fn wait(&self, time: Duration) -> bool {
        self.stopped.recv_timeout(time) == Err(RecvTimeoutError::Timeout)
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
        while ids.merge(floor, has_room, || {
            if self.saved_at.elapsed() >= PERIOD {
                self.save();
            }
            self.wait(MERGE_PAUSE)
        })? {}
        Ok(())
    }
}
