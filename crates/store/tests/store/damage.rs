//! Several faults at once, in a store that has gaps, has filled some, and prunes.

use std::{
    fs,
    path::{Path, PathBuf},
};

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tallyrun_protocol::Height;
use tallyrun_store::{Lookup, Reader, Store, WholeHeight};

use crate::{
    backfill::{fill_in, with_gaps},
    traffic::*,
};

fn open(dir: &Path) -> Store {
    Store::open(dir, config(10_000)).unwrap().0
}

/// It searches before it reads, as a validator may just after a start.
fn check_claims(reader: &Reader, chain: &[WholeHeight]) {
    for WholeHeight { checkpoint, results, .. } in chain {
        let (height, result) = (checkpoint.height, results.envelopes[1].clone());
        match reader.find(&result.envelope, checkpoint.time) {
            Ok(Lookup::Absent { through }) => {
                assert!(through.height < height, "{height} is absent")
            }
            Ok(found @ Lookup::Found { .. }) => assert_eq!(found, Lookup::Found { height, result }),
            Ok(Lookup::Unknown) | Err(_) => {}
        }
    }
    for WholeHeight { committed, checkpoint, results } in chain {
        let height = checkpoint.height;
        let read = (reader.committed(height).ok().flatten(), reader.results(height).ok().flatten());
        assert!(read.0.iter().all(|it| it == committed));
        assert!(read.1.iter().all(|it| *it == (*checkpoint, results.clone())));
        let is_claimed = reader.whole_heights().contains(height);
        assert!(!is_claimed || read.0.is_some() && read.1.is_some(), "{height} is not whole");
    }
}

#[test]
fn a_lost_mark_brings_back_no_heights_that_the_index_has_dropped() {
    let dir = scratch();
    let mut store = open(dir.path());
    let chain = with_gaps(&mut store, &[]);
    store.disk().prune(0, Height(100)).unwrap();
    drop(store);
    // Each start and stop adds a run, and so the oldest are merged after the pruning.
    for round in 0..20 {
        let store = open(dir.path());
        for height in 301 + 10 * round..311 + 10 * round {
            store.results().append(&checkpoint(height), &results(height, 5)).unwrap();
        }
    }
    flip(&dir.path().join("results/MARK"), 9);
    check_claims(&open(dir.path()).reader(), &chain);
}

#[test]
fn damage_takes_no_heights_out_of_service_that_lie_below_a_gap_and_are_sound() {
    let dir = scratch();
    with_gaps(&mut open(dir.path()), &[101..=120, 201..=220]);
    for side in ["chain", "results"].map(|it| segments(&dir.path().join(it))) {
        // The end of the chain stops a start, and that of the results is cut off.
        for path in &side[..side.len() - 3] {
            let (sound, wanted) = (fs::read(path).unwrap(), envelope(200, 0).0);
            let last_of_a_range = sound.windows(32).position(|it| it == wanted);
            for offset in last_of_a_range.into_iter().chain([9]) {
                flip(path, offset);
                let held = open(dir.path()).reader().whole_heights();
                assert!(held.count() >= 260 - 30, "byte {offset} of {path:?} leaves {held}");
                fs::write(path, &sound).unwrap();
            }
        }
    }
}

#[test]
fn a_stretch_that_has_lost_its_first_file_and_its_mark_claims_only_the_rest() {
    for loses_index in [false, true] {
        let dir = scratch();
        let mut store = open(dir.path());
        let chain = with_gaps(&mut store, &[21..=70]);
        fill_in(&store, &chain, 21..=70);
        drop(store);
        let stretch = dir.path().join("backfill/000000000070");
        fs::remove_file(stretch.join("0000000000.log")).unwrap();
        fs::remove_file(stretch.join("MARK")).unwrap();
        if loses_index {
            fs::remove_dir_all(stretch.join("ids")).unwrap();
        }
        let reader = open(dir.path()).reader();
        check_claims(&reader, &chain);
        assert!(reader.whole_heights().contains(Height(21)));
    }
}

#[test]
fn no_mixture_of_faults_makes_a_false_claim_or_stops_a_start() {
    // The last two have failed.
    (0..70).chain([496, 1786]).for_each(suffer);
}

fn suffer(seed: u64) {
    println!("seed {seed}");
    let (dir, mut random) = (scratch(), ChaCha8Rng::seed_from_u64(seed));
    let mut store = open(dir.path());
    let chain = with_gaps(&mut store, &[61..=120, 181..=220, 293..=295]);
    fill_in(&store, &chain, 61..=120);
    for _ in 0..4 {
        if random.random_bool(0.3) {
            store.disk().prune(0, Height(random.random_range(0..200))).unwrap();
        }
        let reader = store.reader();
        for gap in reader.whole_heights().gaps().into_iter().filter(|_| random.random_bool(0.5)) {
            let (first, last) = (gap.start().0 as usize, gap.end().0 as usize);
            if first % 2 == 0 && reader.with_blocks().contains(*gap.start()) {
                let lost = chain[first - 1..last].iter();
                let lost = Vec::from_iter(lost.map(|it| (it.checkpoint, it.results.clone())));
                store.disk().fill_results(&lost).unwrap();
            } else {
                fill_in(&store, &chain, first..=last);
            }
        }
        drop((reader, store));
        for _ in 0..random.random_range(1..6) {
            harm(dir.path(), &mut random);
        }
        let before = logs(dir.path()).map(|path| fs::read(path).unwrap());
        let before = Vec::from_iter(before.filter(|bytes| bytes.len() > 1_000));
        // A second start must not trust what the first has made of it.
        if random.random_bool(0.5) {
            drop(open(dir.path()));
        }
        store = open(dir.path());
        check_claims(&store.reader(), &chain);
        let kept = Vec::from_iter(logs(dir.path()).map(|path| fs::read(path).unwrap()));
        assert!(before.iter().all(|bytes| kept.contains(bytes)), "a start has deleted records");
        // Execution goes on from a snapshot, which may be below or above the last results.
        let from = random.random_range(270..=300);
        for WholeHeight { checkpoint, results, .. } in &chain[from - 1..] {
            store.results().append(checkpoint, results).unwrap();
        }
    }
}

/// The segments of all logs, and those that were moved aside.
fn logs(dir: &Path) -> impl Iterator<Item = PathBuf> {
    files(dir).into_iter().filter(|path| path.to_str().unwrap().contains(".log"))
}

/// It spares the end of the chain, without which a validator rightly does not start.
fn harm(dir: &Path, random: &mut ChaCha8Rng) {
    let sides = ["results", "recomputed", "backfill"].map(|it| dir.join(it));
    let mut all = Vec::from_iter(sides.iter().filter(|it| it.exists()).flat_map(|it| files(it)));
    // Which runs there are depends on the clock, and a seed must always mean the same faults.
    all.retain(|path| !path.parent().unwrap().ends_with("ids"));
    all.extend(segments(&dir.join("chain")).into_iter().rev().skip(8));
    if random.random_bool(0.25) {
        all.retain(|path| path.ends_with("MARK"));
    }
    let Some(path) = all.choose(random) else { return };
    if random.random_bool(0.3) {
        let _ = fs::remove_dir_all(path.with_file_name("ids"));
    }
    let mut bytes = fs::read(path).unwrap();
    let offset = random.random_range(0..bytes.len().max(1));
    match random.random_range(0..6) {
        0 => return fs::remove_file(path).unwrap(),
        1 => bytes.truncate(offset),
        2 => bytes.iter_mut().skip(offset).take(512).for_each(|byte| *byte = 0),
        3 => bytes.iter_mut().take(12).for_each(|byte| *byte = 0),
        _ => bytes.iter_mut().skip(offset).take(1).for_each(|byte| *byte ^= 4),
    }
    fs::write(path, bytes).unwrap();
}

/// Retention leaves the oldest run with heights whose results are gone.
#[test]
fn a_damaged_run_that_is_partly_pruned_is_rebuilt_and_claims_only_the_rest() {
    for keep in [30, 100, 170] {
        let dir = scratch();
        let chain = with_gaps(&mut open(dir.path()), &[]);
        let store = open(dir.path());
        store.disk().prune(0, Height(keep)).unwrap();
        drop(store);
        let (store, ids) = (open(dir.path()), dir.path().join("results/ids"));
        let (reader, runs) = (store.reader(), files(&ids));
        assert!(*reader.executed_heights().start() > Height(1));
        for run in &runs {
            fs::File::options().write(true).open(run).unwrap().set_len(4096).unwrap();
        }
        let is_found = |it: &WholeHeight| {
            let lookup = reader.find(&it.results.envelopes[1].envelope, it.checkpoint.time);
            lookup.is_ok_and(|lookup| matches!(lookup, Lookup::Found { .. }))
        };
        let held = &chain[reader.executed_heights().start().0 as usize - 1..];
        until(|| held.iter().all(is_found));
        assert!(!reader.has_damaged_index());
        drop((store, reader));
        assert_eq!(files(&ids).len(), runs.len());
        check_claims(&open(dir.path()).reader(), &chain);
        // That brings back the heights of the oldest segment that is left.
        flip(&dir.path().join("results/MARK"), 9);
        check_claims(&open(dir.path()).reader(), &chain);
    }
}
