//! The same traffic through `tallyrun-store`: the chain, the results and their index together.
//!
//!     whole-store (fill | read) SECONDS DIR

use std::time::Instant;

use log_library::{Noise, cpu_seconds, own};
use tallyrun_consensus::{Record, Safety};
use tallyrun_protocol::*;
use tallyrun_store::{Config, Lookup, Store};

const LANES: u16 = 100;
const ROUNDS_PER_BLOCK: u64 = 4;
const BLOCKS_PER_SECOND: u64 = 5;
const ENVELOPES_PER_BLOCK: u32 = 800;

fn id(height: u64, index: u32) -> Digest {
    Digest::of("envelope", &(height, index))
}

/// With no store it only makes the traffic, to find what that costs.
fn fill(mut store: Option<&mut Store>, seconds: u64) {
    let (mut noise, mut cut) = (Noise(1), vec![Tip::START; LANES.into()]);
    for height in 1..=seconds * BLOCKS_PER_SECOND {
        let mut batches = Vec::new();
        for _ in 0..ROUNDS_PER_BLOCK {
            for (lane, tip) in (0..).map(ValidatorId).zip(&mut cut) {
                let mut bytes = vec![0; 900];
                noise.fill(&mut bytes);
                let (envelopes, signature) = (vec![bytes.into()], Signature([1; 64]));
                let batch = Batch::new(BatchBody { lane, parent: *tip, envelopes, signature });
                *tip = batch.tip();
                store.iter_mut().for_each(|it| it.append(&Record::Batch(batch.clone())).unwrap());
                batches.push(batch);
            }
            if let Some(store) = &mut store {
                store.append(&Record::Safety(Safety::default())).unwrap();
                store.disk().sync().unwrap();
            }
        }
        let (zero, time) = (Digest::ZERO, Timestamp(height * 1000 / BLOCKS_PER_SECOND));
        let block = Block::new(BlockBody {
            height: Height(height),
            view: View(height),
            author: ValidatorId(0),
            parent: zero,
            time,
            cut: cut.clone(),
            work: 0,
            schedule: Schedule { next: [ValidatorId(0); 2], recent: vec![], doubt: vec![0; 100] },
            certificate: None,
        });
        let checkpoint = Checkpoint {
            height: block.height,
            block: block.id(),
            time,
            work: 0,
            results_root: zero,
            state_root: zero,
            previous: zero,
        };
        let results = Vec::from_iter((0..ENVELOPES_PER_BLOCK).map(|index| EnvelopeResult {
            envelope: id(height, index),
            first_index: 10 * index,
            outcomes: vec![Outcome::Settled; 10],
            created: vec![],
        }));
        if let Some(store) = &mut store {
            store.append(&Record::Block(block.clone())).unwrap();
            store.append(&Record::Commit(CommittedBlock { block, qc: None, batches })).unwrap();
            store.results().append(&checkpoint, &results).unwrap();
        }
    }
}

fn time(what: &str, count: u64, mut read: impl FnMut(u64)) {
    let started = Instant::now();
    (0..count).for_each(&mut read);
    print!(", {what} {:.1?}", started.elapsed() / count as u32);
}

fn main() {
    let [_, mode, seconds, dir] = std::env::args().collect::<Vec<_>>().try_into().unwrap();
    let (seconds, started): (u64, _) = (seconds.parse().unwrap(), Instant::now());
    let mut store = Store::open(dir.as_ref(), Config::new(Digest::ZERO, ValidatorId(0))).unwrap().0;
    let peak_mib = || own("status", "VmHWM:") / 1024.0;
    if mode == "fill" {
        fill(None, seconds);
        let making = cpu_seconds();
        fill(Some(&mut store), seconds);
        store.disk().sync().unwrap();
        drop(store);
        let cores = (cpu_seconds() - 2.0 * making) / seconds as f64;
        let rate = own("io", "write_bytes:") / 1e6 / seconds as f64;
        println!(
            "whole store {seconds} s: {cores:.4} cores, {rate:.2} MB/s, {:.0} MiB",
            peak_mib()
        );
        return;
    }
    print!("reopen {:.0?} in {:.0} MiB", started.elapsed(), peak_mib());
    let (reader, heights) = (store.reader(), seconds * BLOCKS_PER_SECOND);
    let scattered = |n: u64| 1 + n * 7919 % heights;
    time("block with batches", 200, |n| drop(reader.committed(Height(scattered(n))).unwrap()));
    let batch = |lane, sequence| drop(reader.batch(ValidatorId(lane), sequence).unwrap().unwrap());
    time("batch in a range", 10_000, |n| batch((n / 100) as u16, 200 - n % 100));
    time("scattered batch", 1000, |n| batch(0, scattered(n) * ROUNDS_PER_BLOCK));
    let find = |height| reader.find(&id(height, 0), Timestamp(0)).unwrap();
    time("id found", 1000, |n| assert!(matches!(find(scattered(n)), Lookup::Found { .. })));
    time("id absent", 1000, |n| assert!(matches!(find(heights + 1 + n), Lookup::Absent { .. })));
    println!();
}
