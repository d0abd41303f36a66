//! The thread that waits for the disk, so that ordering never does.

use std::{
    sync::{
        Arc,
        mpsc::{Receiver, RecvTimeoutError},
    },
    time::{Duration, Instant},
};

use anyhow::Result;
use tallyrun_consensus::SyncId;
use tallyrun_store::{Disk, Error};

use crate::{
    mailbox::{Input, Mailbox},
    metrics::Metrics,
};

/// How often the free space is measured, and a sync that found none is tried again.
const PERIOD: Duration = Duration::from_millis(250);

/// What this thread shares with others.
pub(crate) struct Handles {
    pub min_free_mib: u64,
    pub ordering: Mailbox,
    pub metrics: Arc<Metrics>,
}

/// Serves all waiting requests with one sync, until the ordering thread has gone.
pub(crate) fn serve(shared: &Handles, disk: &Disk, requests: Receiver<SyncId>) -> Result<()> {
    let (mut wanted, mut next_measurement, mut free_bytes, mut was_full) =
        (None, Instant::now(), u64::MAX, false);
    loop {
        match requests.recv_timeout(PERIOD) {
            Ok(first) => wanted = requests.try_iter().chain([first]).chain(wanted).max(),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return Ok(disk.sync()?),
        }
        let started = Instant::now();
        *shared.metrics.disk_asked.lock() = Some(started);
        if let Some(id) = wanted {
            match disk.sync() {
                Ok(()) => {
                    shared.ordering.tell(Input::Synced(id));
                    shared.metrics.stages.sync.observe(started.elapsed().as_secs_f64());
                    wanted = None;
                }
                Err(Error::Full(_)) => {}
                Err(error) => return Err(error.into()),
            }
        }
        let measures = started >= next_measurement;
        if measures {
            next_measurement = started + PERIOD;
            free_bytes = disk.free_bytes()?;
            disk.check_syncs()?;
        }
        *shared.metrics.disk_asked.lock() = None;
        let full = free_bytes >> 20 < shared.min_free_mib || wanted.is_some();
        let changed = full != std::mem::replace(&mut was_full, full);
        if measures || changed {
            shared.ordering.tell(Input::DiskSpace { free_bytes, full });
        }
        if changed {
            match full {
                true => tracing::error!("the disk is nearly full: refusing submissions"),
                false => tracing::info!("the disk has room again"),
            }
        }
    }
}
