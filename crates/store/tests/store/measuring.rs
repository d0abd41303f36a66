//! Measuring history while another thread prunes it.

use std::thread;

use tallyrun_protocol::Height;
use tallyrun_store::Store;

use crate::{backfill::with_gaps, traffic::*};

#[test]
fn history_can_be_measured_from_a_height_that_is_just_being_pruned() {
    for _ in 0..5 {
        let dir = scratch();
        let mut store = Store::open(dir.path(), config(500)).unwrap().0;
        with_gaps(&mut store, &[]);
        let disk = store.disk();
        thread::scope(|scope| {
            let prune = || (1..300).for_each(|keep| disk.prune(0, Height(keep)).unwrap());
            let pruner = scope.spawn(prune);
            // The others keep the oldest segment out of the cache.
            for height in [1, 150, 220, 290].into_iter().cycle() {
                disk.used_bytes_from(Height(height)).unwrap();
                if pruner.is_finished() {
                    break;
                }
            }
        });
    }
}
