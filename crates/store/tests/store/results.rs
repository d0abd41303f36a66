//! The recomputable side, above all that it never wrongly calls an envelope absent.

use std::{
    fs,
    ops::RangeInclusive,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use tallyrun_protocol::{Checkpoint, Height, Outcome, Timestamp};
use tallyrun_store::{Config, Error, Lookup, Reader, Store};

use crate::traffic::*;

const ENVELOPES: u32 = 30;

fn open(dir: &Path) -> Store {
    Store::open(dir, config(20_000)).unwrap().0
}

fn execute(store: &Store, heights: RangeInclusive<u64>) {
    for height in heights {
        store.results().append(&checkpoint(height), &results(height, ENVELOPES)).unwrap();
    }
}

fn found(height: u64, index: u32) -> Lookup {
    Lookup::Found {
        height: Height(height),
        result: results(height, index + 1).envelopes.pop().unwrap(),
    }
}

fn check_found(reader: &Reader, heights: RangeInclusive<u64>) {
    for (height, index) in heights.flat_map(|height| (0..ENVELOPES).map(move |it| (height, it))) {
        let since = checkpoint(height).time;
        assert_eq!(reader.find(&envelope(height, index), since).unwrap(), found(height, index));
    }
}

fn runs(dir: &Path) -> Vec<PathBuf> {
    files(&dir.join("results/ids"))
}

/// Closing a store writes a run, so this leaves one for every five heights, less what merged.
fn build(dir: &Path, rounds: u64) {
    (0..rounds).for_each(|round| execute(&open(dir), 5 * round + 1..=5 * round + 5));
}

#[test]
fn envelopes_are_found_in_memory_in_runs_and_after_merges() {
    let dir = scratch();
    build(dir.path(), 23);
    assert_eq!(runs(dir.path()).len(), 1 + 1 + 3, "23 is 113 in base four");
    let store = open(dir.path());
    execute(&store, 116..=116);
    check_found(&store.reader(), 1..=116);

    let mut lookalike = envelope(7, 0);
    lookalike.0[31] ^= 1;
    let absent = Lookup::Absent { through: checkpoint(116) };
    assert_eq!(store.reader().find(&lookalike, Timestamp(0)).unwrap(), absent);
}

#[test]
fn runs_are_not_merged_in_the_room_that_is_reserved_for_the_chain() {
    let dir = scratch();
    let config = Config { reserved_bytes: u64::MAX, ..config(20_000) };
    for round in 0..5 {
        execute(&Store::open(dir.path(), config).unwrap().0, 5 * round + 1..=5 * round + 5);
    }
    assert_eq!(runs(dir.path()).len(), 5);
    check_found(&open(dir.path()).reader(), 1..=25);
    assert_eq!(runs(dir.path()).len(), 2, "with room the merge is made up for");
}

#[test]
fn nothing_goes_missing_while_it_moves_from_memory_to_a_run() {
    let dir = scratch();
    let store = open(dir.path());
    execute(&store, 1..=20);
    while !runs(dir.path()).iter().any(|run| run.extension().unwrap() == "run") {
        check_found(&store.reader(), 20..=20);
        thread::sleep(Duration::from_micros(100));
    }
    check_found(&store.reader(), 1..=20);
}

#[test]
fn executing_again_changes_nothing_and_a_different_outcome_is_an_error() {
    let dir = scratch();
    build(dir.path(), 2);
    let store = open(dir.path());
    let before = store.disk().used_bytes();
    execute(&store, 3..=10);
    assert_eq!(store.disk().used_bytes(), before);
    assert_eq!(store.reader().executed_heights(), Height(1)..=Height(10));

    let other = Checkpoint { work: 1, ..checkpoint(4) };
    assert!(matches!(
        store.results().append(&other, &Default::default()),
        Err(Error::Conflict { .. })
    ));
}

#[test]
fn executing_again_goes_on_past_damaged_results() {
    let dir = scratch();
    build(dir.path(), 7);
    let first = &segments(&dir.path().join("results"))[0];
    flip(first, fs::read(first).unwrap().len() / 2);
    let store = open(dir.path());
    let damaged = |height| matches!(store.reader().results(height), Err(Error::Damaged { .. }));
    assert!((1..=35).map(Height).any(damaged));

    execute(&store, 1..=36);
    check_found(&store.reader(), 30..=36);
}

#[test]
fn absence_is_claimed_only_for_times_that_the_results_cover() {
    let dir = scratch();
    let store = open(dir.path());
    assert_eq!(store.reader().find(&envelope(0, 0), Timestamp(0)).unwrap(), Lookup::Unknown);
    execute(&store, 1..=5);
    execute(&store, 50..=60);
    drop(store);

    let reader = open(dir.path()).reader();
    let find = |since| reader.find(&envelope(20, 0), Timestamp(since)).unwrap();
    assert_eq!(find(checkpoint(50).time.0 - 1), Lookup::Unknown);
    assert_eq!(find(checkpoint(50).time.0), Lookup::Absent { through: checkpoint(60) });
    assert!(matches!(reader.results(Height(20)), Err(Error::Pruned)));
    assert_eq!(reader.executed_heights(), Height(50)..=Height(60));
    check_found(&reader, 1..=5);
}

/// An overload leaves thousands of expired envelopes a second, just when blocks are largest.
#[cfg(target_os = "linux")]
#[test]
fn many_searches_for_absent_envelopes_read_a_blocks_results_once_at_most() {
    let bytes_read = || -> u64 {
        let counts = fs::read_to_string("/proc/thread-self/io").unwrap();
        counts.lines().find_map(|line| line.strip_prefix("rchar: ")).unwrap().parse().unwrap()
    };
    let dir = scratch();
    let store = open(dir.path());
    for height in [50, 51] {
        let mut large = results(height, 1);
        large.envelopes[0].outcomes = vec![Outcome::Settled; 1 << 20];
        store.results().append(&checkpoint(height), &large).unwrap();
    }
    drop(store);

    let (store, before) = (open(dir.path()), bytes_read());
    for index in 1..=100 {
        let lookup = store.reader().find(&envelope(51, index), checkpoint(50).time).unwrap();
        assert_eq!(lookup, Lookup::Absent { through: checkpoint(51) });
    }
    let mib = (bytes_read() - before) >> 20;
    assert!(mib < 3, "{mib} MiB were read");
}

#[test]
fn a_lost_or_cut_run_is_rebuilt_or_an_error() {
    let dir = scratch();
    build(dir.path(), 7);
    fs::remove_file(&runs(dir.path())[1]).unwrap();
    check_found(&open(dir.path()).reader(), 1..=35);

    fs::remove_dir_all(dir.path().join("results/ids")).unwrap();
    check_found(&open(dir.path()).reader(), 1..=35);

    let (store, first) = (open(dir.path()), &runs(dir.path())[0]);
    fs::write(first, &fs::read(first).unwrap()[..4096]).unwrap();
    let lookup = store.reader().find(&envelope(1, 0), Timestamp(0));
    assert!(lookup.unwrap_err().to_string().ends_with("which it will rebuild"));
    drop(store);
    check_found(&open(dir.path()).reader(), 1..=35);
}

#[test]
fn an_index_that_is_rebuilt_is_merged_as_it_grows() {
    let dir = scratch();
    execute(&open(dir.path()), 1..=400);
    fs::remove_dir_all(dir.path().join("results/ids")).unwrap();
    let store = open(dir.path());
    assert!(runs(dir.path()).len() <= 10, "{} runs", runs(dir.path()).len());
    check_found(&store.reader(), 1..=400);
}

#[test]
fn one_damaged_record_costs_one_height_even_if_the_index_is_rebuilt_around_it() {
    for from_the_end in [1, 3] {
        let dir = scratch();
        build(dir.path(), 7);
        let segments = segments(&dir.path().join("results"));
        let path = &segments[segments.len() - from_the_end];
        let (bytes, wanted) = (fs::read(path).unwrap(), |height| envelope(height, 0).0);
        let place = |height| Some((height, bytes.windows(32).position(|it| it == wanted(height))?));
        let (lost, offset) = (1..35).find_map(place).unwrap();
        flip(path, offset);
        fs::remove_dir_all(dir.path().join("results/ids")).unwrap();

        // The second start does not read that record, and must still know.
        for _ in 0..2 {
            let reader = open(dir.path()).reader();
            let lookup = reader.find(&envelope(lost, 1), checkpoint(lost).time).unwrap();
            assert_eq!(lookup, Lookup::Unknown);
            check_found(&reader, 1..=lost - 1);
            check_found(&reader, lost + 1..=35);
        }
    }
}

#[test]
fn a_flipped_bit_never_makes_an_envelope_absent() {
    let dir = scratch();
    build(dir.path(), 3);
    let side = dir.path().join("results");
    let image = Vec::from_iter(files(&side).into_iter().map(|it| (fs::read(&it).unwrap(), it)));
    let mut unknowns = 0;
    for (bytes, path) in &image {
        for offset in (0..bytes.len()).step_by(37) {
            fs::remove_dir_all(&side).unwrap();
            fs::create_dir_all(side.join("ids")).unwrap();
            image.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
            flip(path, offset);

            let reader = open(dir.path()).reader();
            for (height, index) in (1..=15).map(|height| (height, offset as u32 % ENVELOPES)) {
                match reader.find(&envelope(height, index), Timestamp(0)) {
                    Ok(Lookup::Unknown) => unknowns += 1,
                    // This says nothing of the envelope's height.
                    Ok(Lookup::Absent { through }) if through.height.0 < height => unknowns += 1,
                    lookup => assert_eq!(lookup.unwrap(), found(height, index)),
                }
            }
        }
    }
    assert!(unknowns > 0);
}

#[test]
fn a_damaged_run_of_the_index_is_rebuilt_without_an_operator() {
    let dir = scratch();
    build(dir.path(), 7);
    let (store, before) = (open(dir.path()), runs(dir.path()));
    for run in &before {
        flip(run, fs::metadata(run).unwrap().len() as usize - 1);
    }
    let all = || (1..=35).flat_map(|height| (0..ENVELOPES).map(move |it| (height, it)));
    let look_up = |(height, it)| store.reader().find(&envelope(height, it), checkpoint(1).time);
    // Meanwhile a search may fail, but may not miss.
    until(|| {
        all().all(|it| {
            look_up(it).is_ok_and(|lookup| {
                assert_eq!(lookup, found(it.0, it.1));
                true
            })
        })
    });
    drop(store);
    assert!(runs(dir.path()).iter().all(|it| it.extension().unwrap() == "run"));
    check_found(&open(dir.path()).reader(), 1..=35);
}

#[test]
fn a_run_that_is_rebuilt_around_damaged_results_claims_no_absence_there() {
    let dir = scratch();
    build(dir.path(), 7);
    let (store, segments) = (open(dir.path()), segments(&dir.path().join("results")));
    let (bytes, wanted) = (fs::read(&segments[0]).unwrap(), envelope(2, 0).0);
    flip(&segments[0], bytes.windows(32).position(|it| it == wanted).unwrap());
    let run = &runs(dir.path())[0];
    fs::write(run, &fs::read(run).unwrap()[..4096]).unwrap();
    let look_up = |reader: Reader| reader.find(&envelope(2, 1), checkpoint(2).time);
    until(|| look_up(store.reader()).is_ok());
    assert_eq!(look_up(store.reader()).unwrap(), Lookup::Unknown);
    drop(store);
    assert_eq!(look_up(open(dir.path()).reader()).unwrap(), Lookup::Unknown);
}
