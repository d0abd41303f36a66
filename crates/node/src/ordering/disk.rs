//! The thread that waits for the disk, so that ordering never does.

use std::{
    sync::mpsc::{Receiver, RecvTimeoutError},
    time::{Duration, Instant},
};

use anyhow::Result;
use tallyrun_consensus::SyncId;
use tallyrun_store::{Disk, Error};

use crate::{ordering::input::Input, shared::Shared};

/// How often the free space is measured, and a sync that found none is tried again.
const PERIOD: Duration = Duration::from_millis(250);

/// Serves all waiting requests with one sync, until the ordering thread has gone.
pub fn serve(shared: &Shared, disk: &Disk, requests: Receiver<SyncId>) -> Result<()> {
    let (mut wanted, mut next_measurement, mut low, mut was_full) =
        (None, Instant::now(), false, false);
    loop {
        match requests.recv_timeout(PERIOD) {
            Ok(first) => wanted = requests.try_iter().chain([first]).chain(wanted).max(),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return Ok(disk.sync()?),
        }
        let started = Instant::now();
        if let Some(id) = wanted {
            match disk.sync() {
                Ok(()) => {
                    shared.tell_ordering(Input::Synced(id));
                    shared.metrics.sync_seconds.observe(started.elapsed().as_secs_f64());
                    wanted = None;
                }
                Err(Error::Full(_)) => {}
                Err(error) => return Err(error.into()),
            }
        }
        if started >= next_measurement {
            next_measurement = started + PERIOD;
            let free_bytes = disk.free_bytes()?;
            shared.node_status.lock().disk_free_bytes = free_bytes;
            low = free_bytes >> 20 < shared.config.admission.min_free_mib;
        }
        let full = low || wanted.is_some();
        if full != std::mem::replace(&mut was_full, full) {
            shared.node_status.lock().disk_full = full;
            match full {
                true => tracing::error!("the disk is nearly full: refusing submissions"),
                false => tracing::info!("the disk has room again"),
            }
        }
    }
}
