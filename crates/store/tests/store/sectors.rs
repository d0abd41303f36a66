//! Damage before the last segment of the chain costs only the heights that it hits.

use std::fs;

use tallyrun_consensus::{Record, Safety};
use tallyrun_protocol::{Height, View};
use tallyrun_store::{Error, Store};

use crate::{
    backfill::{fill_in, with_gaps},
    traffic::*,
};

#[cfg(target_os = "linux")]
#[test]
fn a_segment_that_cannot_be_read_stops_neither_mending_nor_pruning() {
    for side in ["chain", "results"] {
        let dir = scratch();
        let chain = with_gaps(&mut Store::open(dir.path(), config(10_000)).unwrap().0, &[]);
        let files = segments(&dir.path().join(side));
        let bad = &files[files.len() / 2];
        fs::remove_file(bad).unwrap();
        // Nothing is mapped at the first addresses of a process, so reading them gives EIO.
        std::os::unix::fs::symlink("/proc/self/mem", bad).unwrap();

        let store = Store::open(dir.path(), config(10_000)).unwrap().0;
        let (reader, disk) = (store.reader(), store.disk());
        for height in (1..=300).map(Height) {
            let read = reader.committed(height).and(reader.results(height));
            assert!(matches!(read, Ok(Some(_)) | Err(Error::Damaged { .. })), "{read:?}");
        }
        assert!((260..300).contains(&reader.whole_heights().count()), "{}", reader.whole_heights());
        for gap in reader.whole_heights().gaps() {
            disk.used_bytes_from(*gap.end()).unwrap();
            fill_in(&store, &chain, gap.start().0 as usize..=gap.end().0 as usize);
        }
        assert_eq!(reader.whole_heights().count(), 300);
        disk.prune(0, Height(290)).unwrap();
        assert!(!bad.is_symlink());
    }
}

#[test]
fn a_damaged_record_that_the_last_segment_has_superseded_does_not_stop_a_start() {
    let (dir, mut traffic) = (scratch(), Traffic::new(1));
    let chain = dir.path().join("chain");
    let mut store = Store::open(dir.path(), config(2000)).unwrap().0;
    let (mut records, mut rounds_in_the_last) = (Vec::new(), 0);
    while rounds_in_the_last < 2 {
        let closed = View(records.len() as u64);
        for record in [Record::Safety(Safety { closed, ..Safety::default() }), traffic.commit()] {
            store.append(&record).unwrap();
            records.push(record);
        }
        store.disk().sync().unwrap();
        rounds_in_the_last += segments(&chain).len() - 1;
    }
    drop(store);
    let [older, _] = &segments(&chain)[..] else { panic!("a round is smaller than a segment") };
    for offset in (0..fs::read(older).unwrap().len()).step_by(5) {
        flip(older, offset);
        let (_, recovered) = Store::open(dir.path(), config(2000)).unwrap();
        assert_eq!(Summary::of(&recovered), Summary::expected(&records));
        flip(older, offset);
    }
}
