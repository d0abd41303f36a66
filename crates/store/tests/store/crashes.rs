//! Power cuts, damage and full disks.

use std::{fs, path::PathBuf};

use rand::RngExt;
use tallyrun_consensus::{Record, Recovered};
use tallyrun_store::{Config, Error, Result, Store};
use tempfile::TempDir;

use crate::traffic::*;

/// A folder as it was while a sync was under way: all is written, and the mark says it is not.
struct Interrupted {
    dir: TempDir,
    config: Config,
    traffic: Traffic,
    records: Vec<Record>,
    synced_records: usize,
    /// The last segment, and how much of it was synced.
    last: PathBuf,
    synced_bytes: usize,
    image: Vec<(PathBuf, Vec<u8>)>,
}

impl Interrupted {
    fn new(seed: u64, segment_bytes: u32, synced_records: usize, unsynced_records: usize) -> Self {
        let (dir, config, mut traffic) = (scratch(), config(segment_bytes), Traffic::new(seed));
        let (chain, mark) = (dir.path().join("chain"), dir.path().join("chain/MARK"));
        let mut store = Store::open(dir.path(), config).unwrap().0;
        let mut records = fill(&mut store, &mut traffic, synced_records);
        store.disk().sync().unwrap();
        let (old_mark, old_last) = (fs::read(&mark).unwrap(), segments(&chain).pop().unwrap());
        let old_len = fs::read(&old_last).unwrap().len();

        records.extend(fill(&mut store, &mut traffic, unsynced_records));
        store.disk().sync().unwrap();
        drop(store);
        fs::write(&mark, old_mark).unwrap();
        let last = segments(&chain).pop().unwrap();
        let synced_bytes = if last == old_last { old_len } else { 0 };
        let image =
            files(&chain).into_iter().map(|path| (path.clone(), fs::read(path).unwrap())).collect();
        Self { dir, config, traffic, records, synced_records, last, synced_bytes, image }
    }

    /// Puts the files back, and returns the bytes of the last segment.
    fn reset(&self) -> Vec<u8> {
        segments(&self.dir.path().join("chain"))
            .iter()
            .for_each(|path| fs::remove_file(path).unwrap());
        self.image.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        fs::read(&self.last).unwrap()
    }

    fn open(&self) -> Result<(Store, Recovered)> {
        Store::open(self.dir.path(), self.config)
    }

    /// It must come back with all that was synced and some of what followed, and then carry on.
    fn check_recovery(&mut self) {
        let (mut store, recovered) = self.open().unwrap();
        let summary = Summary::of(&recovered);
        let survivors = (self.synced_records..=self.records.len())
            .find(|&count| Summary::expected(&self.records[..count]) == summary)
            .expect("what is recovered is a prefix that includes all that was synced");

        self.traffic.resume(recovered.root.as_ref());
        let mut records = self.records[..survivors].to_vec();
        records.extend(fill(&mut store, &mut self.traffic, 3));
        store.disk().sync().unwrap();
        drop(store);
        let (store, recovered) = self.open().unwrap();
        assert_eq!(Summary::of(&recovered), Summary::expected(&records));
        check_history(&store.reader(), &records);
    }
}

#[test]
fn a_tail_cut_at_any_byte_is_repaired_unless_it_was_synced() {
    for segment_bytes in [1 << 20, 1000] {
        let mut crash = Interrupted::new(1, segment_bytes, 8, 8);
        assert_eq!(crash.synced_bytes == 0, segment_bytes == 1000, "the tail is a new segment");
        for len in 0..=crash.reset().len() {
            let bytes = crash.reset();
            fs::write(&crash.last, &bytes[..len]).unwrap();
            if len < crash.synced_bytes {
                assert!(matches!(crash.open(), Err(Error::Damaged { .. })), "cut at {len}");
            } else {
                crash.check_recovery();
            }
        }
    }
}

#[test]
fn a_power_cut_may_drop_any_unsynced_pages() {
    for seed in 0..20 {
        let mut crash = Interrupted::new(seed, 40_000, 100, 100);
        for _ in 0..15 {
            let mut bytes = crash.reset();
            for page in (0..bytes.len()).step_by(4096) {
                let end = (page + 4096).min(bytes.len());
                let unsynced = &mut bytes[crash.synced_bytes.clamp(page, end)..end];
                match crash.traffic.random.random_range(0..8) {
                    0 => unsynced.fill(0),
                    1 => crash.traffic.random.fill(unsynced),
                    _ => {}
                }
            }
            fs::write(&crash.last, bytes).unwrap();
            crash.check_recovery();
        }
    }
}

#[test]
fn a_flipped_bit_anywhere_in_synced_data_is_never_believed() {
    let crash = Interrupted::new(2, 2000, 30, 0);
    assert!(crash.image.len() > 3, "there are several segments");
    for (path, bytes) in &crash.image {
        for offset in 0..bytes.len() {
            crash.reset();
            flip(path, offset);
            let (store, recovered) = match crash.open() {
                Err(Error::Damaged { path: blamed, .. }) if blamed == *path => continue,
                opened => opened.unwrap(),
            };
            assert_ne!(*path, crash.last, "the last segment is checked whole");
            assert_eq!(Summary::of(&recovered), Summary::expected(&crash.records));
            for committed in commits(&crash.records) {
                match store.reader().committed(committed.block.height) {
                    Err(Error::Damaged { path: blamed, .. }) => assert_eq!(blamed, *path),
                    read => assert_eq!(read.unwrap().as_ref(), Some(committed)),
                }
            }
        }
    }
}

#[test]
fn a_missing_file_is_damage_and_the_error_names_the_remedy() {
    let crash = Interrupted::new(3, 2000, 30, 0);
    for missing in [crash.last.clone(), crash.last.with_file_name("MARK")] {
        crash.reset();
        fs::remove_file(&missing).unwrap();
        let message = crash.open().unwrap_err().to_string();
        assert!(message.starts_with(&format!("{} is damaged", missing.display())), "{message}");
        assert!(message.ends_with("to recover from the peers") && !message.contains('\n'));
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_full_disk_loses_nothing() {
    let (dir, mut traffic) = (scratch(), Traffic::new(4));
    let mut store = Store::open(dir.path(), config(2000)).unwrap().0;
    let third = dir.path().join("chain/0000000002.log");
    std::os::unix::fs::symlink("/dev/full", &third).unwrap();

    let mut records = Vec::new();
    for _ in 0..3 {
        records.extend(fill(&mut store, &mut traffic, 50));
        assert!(matches!(store.disk().sync(), Err(Error::Full(_))));
        check_history(&store.reader(), &records);
    }

    fs::remove_file(third).unwrap();
    store.disk().sync().unwrap();
    drop(store);
    let (store, recovered) = Store::open(dir.path(), config(2000)).unwrap();
    assert_eq!(Summary::of(&recovered), Summary::expected(&records));
    check_history(&store.reader(), &records);
}

#[cfg(target_os = "linux")]
#[test]
fn a_full_disk_can_be_pruned() {
    let (dir, mut traffic) = (scratch(), Traffic::new(5));
    let mut store = Store::open(dir.path(), config(20_000)).unwrap().0;
    std::os::unix::fs::symlink("/dev/full", dir.path().join("chain/0000000012.log")).unwrap();
    let records = fill(&mut store, &mut traffic, 3000);
    assert!(matches!(store.disk().sync(), Err(Error::Full(_))));

    store.disk().prune(0, *store.reader().committed_heights().end()).unwrap();
    assert!(!dir.path().join("chain/0000000000.log").exists());
    check_history(&store.reader(), &records);
}
