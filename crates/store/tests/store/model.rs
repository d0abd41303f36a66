//! Random appends, syncs, restores, prunes and crashes, against the model.

use rand::RngExt;
use tallyrun_consensus::Record;
use tallyrun_protocol::Height;
use tallyrun_store::Store;

use crate::traffic::*;

#[test]
fn a_store_behaves_like_a_list_of_records() {
    (0..30).for_each(run);
}

fn run(seed: u64) {
    println!("seed {seed}");
    let (dir, mut traffic) = (scratch(), Traffic::new(seed));
    let config = config(traffic.random.random_range(500..20_000));
    let mut store = Store::open(dir.path(), config).unwrap().0;
    let (mut records, mut synced, mut kept) = (Vec::<Record>::new(), 0, Height(0));
    for _ in 0..150 {
        match traffic.random.random_range(0..40) {
            0..20 => records.extend(fill(&mut store, &mut traffic, 10)),
            20..30 => {
                store.disk().sync().unwrap();
                synced = records.len();
            }
            30 => {
                records.push(traffic.restore());
                store.append(&records[records.len() - 1]).unwrap();
            }
            31..33 => check_history(&store.reader(), &records),
            33..36 => {
                let last = store.reader().committed_heights().end().0;
                kept = Height(traffic.random.random_range(kept.0.min(last)..=last));
                store.disk().prune(traffic.random.random_range(0..100_000), kept).unwrap();
            }
            _ => {
                drop(store);
                records.truncate(synced);
                let recovered;
                (store, recovered) = Store::open(dir.path(), config).unwrap();
                assert_eq!(Summary::of(&recovered), Summary::expected(&records));
                traffic.resume(recovered.root.as_ref());
            }
        }
    }
    let reader = store.reader();
    check_history(&reader, &records);
    for committed in commits(&records).filter(|committed| committed.block.height >= kept) {
        assert_eq!(reader.committed(committed.block.height).unwrap().as_ref(), Some(committed));
    }
}
