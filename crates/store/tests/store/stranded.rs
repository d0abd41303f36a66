//! The blocks that a snapshot takes the chain past.

use tallyrun_consensus::Record;
use tallyrun_protocol::Height;
use tallyrun_store::Store;

use crate::{
    backfill::{fill_in, with_gaps},
    traffic::*,
};

#[test]
fn stranded_blocks_outlast_a_restart_and_stay_until_their_heights_are_filled_in_or_pruned() {
    for prunes in [false, true] {
        let dir = scratch();
        let mut store = Store::open(dir.path(), config(3000)).unwrap().0;
        let chain = with_gaps(&mut store, &[101..=150]);
        let blocks = Vec::from_iter(chain[100..110].iter().map(|it| it.committed.clone()));
        store.append(&Record::Stranded(blocks.clone())).unwrap();
        drop(store);

        let store = Store::open(dir.path(), config(3000)).unwrap().0;
        let disk = store.disk();
        fill_in(&store, &chain, 102..=150);
        disk.release_stranded().unwrap();
        disk.prune(0, Height(100)).unwrap();
        assert_eq!(store.reader().stranded_around(Height(101)).unwrap(), blocks);

        match prunes {
            true => disk.prune(0, Height(290)).unwrap(),
            false => fill_in(&store, &chain, 101..=101),
        }
        disk.release_stranded().unwrap();
        assert!(files(&dir.path().join("stranded")).is_empty());
    }
}

#[test]
fn a_damaged_file_of_stranded_blocks_is_kept_and_not_believed() {
    let dir = scratch();
    let mut store = Store::open(dir.path(), config(3000)).unwrap().0;
    let chain = with_gaps(&mut store, &[101..=150]);
    store.append(&Record::Stranded(vec![chain[100].committed.clone()])).unwrap();
    let folder = dir.path().join("stranded");
    flip(&files(&folder)[0], 20);
    assert_eq!(store.reader().stranded_around(Height(101)).unwrap(), []);
    assert_eq!(files(&folder)[0].extension().unwrap(), "damaged");
}
