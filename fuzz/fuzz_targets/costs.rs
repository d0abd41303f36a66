//! Searches for the envelopes that take longest to execute for their work, in the manner of PerfFuzz.
//!
//! Beside new coverage, an input is kept if it is slower than any before it whose first transaction is of
//! the same kind. The slowest of each kind is saved in `artifacts/costs`. Coverage makes this build slow,
//! so time them in an ordinary one: `tallyrun-lab costs fuzz/artifacts/costs/*`.

#![no_main]

use std::{
    cell::RefCell,
    fs,
    path::Path,
    sync::atomic::{AtomicU8, Ordering::Relaxed},
};

use libfuzzer_sys::fuzz_target;
use tallyrun_lab::costs::{Bench, Case, Kind};

/// Enough that the load's time stands out from that of an empty block.
const WORK: u64 = 64 << 10;
const KINDS: usize = 64;
/// Each step is a tenth slower than the one before.
const STEPS: usize = 128;

/// libFuzzer takes a counter that is set in this section for new coverage.
#[unsafe(link_section = "__libfuzzer_extra_counters")]
#[used]
static REACHED: [[AtomicU8; STEPS]; KINDS] = [const { [const { AtomicU8::new(0) }; STEPS] }; KINDS];

thread_local! {
    static BENCH: RefCell<Bench> = RefCell::new(Bench::new(200_000).unwrap().without_signatures());
    /// For each kind, in nanoseconds for a unit of work.
    static SLOWEST: RefCell<[f64; KINDS]> = const { RefCell::new([0.0; KINDS]) };
}

fuzz_target!(|input: &[u8]| {
    let Some(case) = Case::from_bytes("", input) else { return };
    let load = BENCH.with_borrow_mut(|bench| bench.load(&case, WORK));
    let Some(first) = load.envelopes.first().filter(|_| load.work() > WORK / 4) else { return };
    let kind = Kind::of(&first.content().entries[0].transaction);
    let time = || {
        let time = BENCH.with_borrow_mut(|bench| bench.execution_time(&load));
        time.as_nanos() as f64 / load.work() as f64
    };
    SLOWEST.with_borrow_mut(|slowest| {
        let (slowest, mut cost) = (&mut slowest[kind as usize], f64::MAX);
        // One slow run may be chance.
        for _ in 0..4 {
            cost = cost.min(time());
            if cost <= *slowest {
                return;
            }
        }
        *slowest = cost;
        REACHED[kind as usize][(cost.log(1.1) as usize).min(STEPS - 1)].store(1, Relaxed);
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("artifacts/costs");
        fs::create_dir_all(&folder).unwrap();
        fs::write(folder.join(format!("{kind:?}")), input).unwrap();
    });
});
