//! No kind of transaction can do much more for its work than ordinary ones do. This counts operations and
//! bytes, which are the same on every machine. `tallyrun-lab costs` gives the times.

use clap::ValueEnum;
use tallyrun_lab::costs::{Bench, Kind};
use tallyrun_protocol::{CertifiedBlock, Envelope, Parameters};

/// For a thousand units of work.
const MOST_ALLOCATIONS: u64 = 1_000;
const MOST_BYTES_ALLOCATED: u64 = 200_000;
const MOST_SIGNATURES: u64 = 11;
/// A pairing takes as long as this many signatures.
const SIGNATURES_IN_A_PAIRING: usize = 150;

#[test]
fn the_worst_of_every_kind_of_transaction_costs_no_more_than_its_work_pays_for() {
    hold_to_work(Bench::new(100_000).unwrap(), false);
}

#[test]
fn nor_does_the_worst_of_every_kind_that_concerns_cover() {
    hold_to_work(Bench::with_lines(100_000, 2).unwrap(), true);
}

fn hold_to_work(mut bench: Bench, with_lines: bool) {
    let idle = allocation_counter::measure(|| drop(bench.execute(&[])));
    bench.undo();
    let mut faults = Vec::new();
    for &kind in Kind::value_variants().iter().filter(|kind| kind.needs_lines() == with_lines) {
        for case in kind.cases(&bench) {
            let mut load = bench.load(&case, Envelope::MAX_WORK);
            let mut executed = Default::default();
            let allocated = allocation_counter::measure(|| {
                load.check();
                executed = bench.execute(&load.envelopes);
            });
            bench.undo();
            let (results, result_bytes) = executed;
            let mut entries =
                load.envelopes.iter().flat_map(|envelope| &envelope.content().entries);
            assert!(entries.any(|entry| Kind::of(&entry.transaction) == kind), "{}", case.name);
            assert!(load.envelopes.iter().all(Envelope::is_well_signed), "{}", case.name);
            assert_eq!(Some(results[0].envelopes[0].outcomes[0]), case.outcome, "{}", case.name);

            let signatures = |envelope: &Envelope| {
                envelope.claims().count() + SIGNATURES_IN_A_PAIRING * envelope.credentials().count()
            };
            let most_result_bytes =
                CertifiedBlock::MAX_BYTES as u64 * 1_000 / Parameters::MAX_BLOCK_WORK;
            for (what, count, most) in [
                (
                    "allocations",
                    allocated.count_total.saturating_sub(idle.count_total),
                    MOST_ALLOCATIONS,
                ),
                (
                    "bytes allocated",
                    allocated.bytes_total.saturating_sub(idle.bytes_total),
                    MOST_BYTES_ALLOCATED,
                ),
                (
                    "signatures",
                    load.envelopes.iter().map(signatures).sum::<usize>() as u64,
                    MOST_SIGNATURES,
                ),
                ("bytes of results", result_bytes as u64, most_result_bytes),
            ] {
                let count = (count as f64 * case.share_of_a_block(load.work() as f64)) as u64;
                let line = format!("{}: {} {what}", case.name, count * 1_000 / load.work());
                println!("{line}");
                if count * 1_000 > most * load.work() {
                    faults.push(line);
                }
            }
        }
    }
    assert_eq!(faults, [""; 0], "for a thousand units of work");
}

#[test]
#[should_panic(expected = "known issue K20")]
fn a_payment_that_builds_an_accounts_first_tree_allocates_no_more_than_its_work_pays_for() {
    let mut bench = Bench::before_first_trees(100_000).unwrap();
    let idle = allocation_counter::measure(|| drop(bench.execute(&[])));
    bench.undo();
    let cases = Kind::Transfer.cases(&bench);
    let case = cases.iter().find(|case| case.name.contains("reshapes two trees")).unwrap();
    let mut load = bench.load(case, Envelope::MAX_WORK);
    let allocated = allocation_counter::measure(|| {
        load.check();
        bench.execute(&load.envelopes);
    });
    let bytes = allocated.bytes_total.saturating_sub(idle.bytes_total) * 1_000 / load.work();
    assert!(bytes <= MOST_BYTES_ALLOCATED, "known issue K20: {bytes} bytes");
}
