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
fn make_unreadable(file: &std::path::Path) {
    fs::remove_file(file).unwrap();
    // Nothing is mapped at the first addresses of a process, so reading them gives EIO.
    std::os::unix::fs::symlink("/proc/self/mem", file).unwrap();
}

#[cfg(target_os = "linux")]
#[test]
fn a_segment_that_cannot_be_read_stops_neither_mending_nor_pruning() {
    for side in ["chain", "results"] {
        let dir = scratch();
        let chain = with_gaps(&mut Store::open(dir.path(), config(10_000)).unwrap().0, &[]);
        let files = segments(&dir.path().join(side));
        let bad = &files[files.len() / 2];
        make_unreadable(bad);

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

#[cfg(target_os = "linux")]
#[test]
fn no_unreadable_file_but_the_last_segment_of_results_or_a_stretch_stops_a_start() {
    for log in ["results", "backfill/000000000150"] {
        for is_mark in [false, true] {
            let dir = scratch();
            let mut store = Store::open(dir.path(), config(10_000)).unwrap().0;
            let chain = with_gaps(&mut store, &[51..=150]);
            fill_in(&store, &chain, 51..=150);
            drop(store);
            let log = dir.path().join(log);
            let before_the_last = segments(&log).into_iter().nth_back(1).unwrap();
            make_unreadable(&if is_mark { log.join("MARK") } else { before_the_last });

            let reader = Store::open(dir.path(), config(10_000)).unwrap().0.reader();
            let is_read = |&height: &u64| matches!(reader.results(Height(height)), Ok(Some(_)));
            let read = (1..=300).filter(is_read).count();
            assert!(if is_mark { read == 300 } else { (260..300).contains(&read) }, "{read}");
            assert_eq!(reader.with_results().count(), read as u64);
        }
    }
}

#[cfg(target_os = "linux")]
#[test]
fn an_unreadable_file_of_stranded_blocks_stays_and_hides_no_other() {
    let dir = scratch();
    let mut store = Store::open(dir.path(), config(3000)).unwrap().0;
    let chain = with_gaps(&mut store, &[101..=150]);
    let blocks = Vec::from_iter(chain[100..103].iter().map(|it| it.committed.clone()));
    store.append(&Record::Stranded(blocks[..2].to_vec())).unwrap();
    let bad = files(&dir.path().join("stranded")).remove(0);
    store.append(&Record::Stranded(blocks[1..].to_vec())).unwrap();
    make_unreadable(&bad);
    assert_eq!(store.reader().stranded_around(Height(102)).unwrap(), blocks[1..]);
    assert!(bad.is_symlink());
}
