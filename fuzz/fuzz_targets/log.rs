//! A store with damaged files refuses to open, reports errors or has less. It never says anything false.

#![no_main]

use std::{
    fs,
    path::{Path, PathBuf},
    sync::LazyLock,
};

use libfuzzer_sys::fuzz_target;
use tallyrun_consensus::{Record, Safety};
use tallyrun_fuzz::{Edit, edited};
use tallyrun_protocol::{
    Batch, BatchBody, Block, BlockBody, BlockResults, Checkpoint, CommittedBlock, Committee,
    Digest, EnvelopeResult, Epoch, Outcome, Signature, Timestamp, ValidatorId,
    validity::genesis_block,
};
use tallyrun_store::{Config, Lookup, Store};

const CONFIG: Config = Config {
    network: Digest::ZERO,
    validator: ValidatorId(0),
    segment_bytes: 2_000,
    ids_per_run: 4,
    stretch_bytes: u64::MAX,
    reserved_bytes: 0,
};

struct Truth {
    files: Vec<(PathBuf, Vec<u8>)>,
    heights: Vec<(CommittedBlock, Checkpoint, BlockResults)>,
}

static TRUTH: LazyLock<Truth> = LazyLock::new(|| {
    let genesis = tallyrun_fuzz::genesis(1);
    let mut block = genesis_block(&genesis, &Committee::new(&genesis).unwrap());
    let (folder, mut heights) = (tempfile::tempdir().unwrap(), Vec::new());
    let (mut store, _) = Store::open(folder.path(), CONFIG).unwrap();
    for nth in 0..12 {
        let (lane, parent, signature) = (ValidatorId(0), block.cut[0], Signature([0; 64]));
        let batch = Batch::new(BatchBody {
            epoch: Epoch(0),
            lane,
            parent,
            envelopes: vec![vec![nth; 200].into()],
            surcharge: 0,
            signature,
        });
        let (height, view, time) = (block.height + 1, block.view + 1, block.time + 1);
        let (parent, cut) = (block.id(), vec![batch.tip()]);
        block =
            Block::new(BlockBody { height, view, time, parent, cut, ..BlockBody::clone(&block) });
        let commit =
            CommittedBlock { block: block.clone(), qc: None, batches: vec![batch.clone()] };
        let safety = Record::Safety(Safety { closed: view, ..Safety::default() });
        for record in [
            Record::Batch(batch),
            Record::Block(block.clone()),
            safety,
            Record::Commit(commit.clone()),
        ] {
            store.append(&record).unwrap();
        }
        let id = block.id();
        let checkpoint = Checkpoint {
            height,
            block: id,
            time,
            work: 0,
            results_root: id,
            state_root: id,
            previous: parent,
            ..Checkpoint::default()
        };
        let outcomes = vec![Outcome::Settled];
        let envelopes = vec![EnvelopeResult {
            envelope: id,
            first_index: 0,
            outcomes,
            created: vec![],
            swept: vec![],
        }];
        let results = BlockResults { envelopes, notices: Vec::new() };
        store.results().append(&checkpoint, &results).unwrap();
        store.disk().sync().and_then(|()| store.results().sync()).unwrap();
        heights.push((commit, checkpoint, results));
    }
    drop(store);
    Truth { files: read_all(folder.path(), Path::new("")), heights }
});

fn read_all(root: &Path, within: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let entries = fs::read_dir(root.join(within)).unwrap();
    let mut paths: Vec<_> = entries.map(|entry| within.join(entry.unwrap().file_name())).collect();
    paths.sort();
    let read = |path: PathBuf| match fs::read(root.join(&path)) {
        Ok(bytes) => vec![(path, bytes)],
        Err(_) => read_all(root, &path),
    };
    paths.into_iter().flat_map(read).collect()
}

// Each piece of damage names a file, and edits it or else deletes it.
fuzz_target!(|damage: Vec<(u8, Option<Vec<Edit>>)>| {
    let (Truth { files, heights }, folder) = (&*TRUTH, tempfile::tempdir().unwrap());
    for (index, (path, bytes)) in files.iter().enumerate() {
        let mut here = damage.iter().filter(|(file, _)| usize::from(*file) % files.len() == index);
        let bytes =
            here.try_fold(bytes.clone(), |bytes, (_, edits)| Some(edited(bytes, edits.as_ref()?)));
        let path = folder.path().join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        bytes.into_iter().for_each(|bytes| fs::write(&path, bytes).unwrap());
    }
    let Ok((store, recovered)) = Store::open(folder.path(), CONFIG) else { return };
    assert!(recovered.root.is_none_or(|root| heights.iter().any(|(it, ..)| it.block == root)));
    let reader = store.reader();
    for (commit, checkpoint, results) in heights {
        if let Ok(Some(read)) = reader.committed(checkpoint.height) {
            assert_eq!(&read, commit);
        }
        if let Ok(Some((read, read_results))) = reader.results(checkpoint.height) {
            assert_eq!((&read, &read_results), (checkpoint, results));
            let found = reader.find(&results.envelopes[0].envelope, Timestamp(1_000_000));
            assert!(!matches!(found, Ok(Lookup::Absent { .. })), "an executed envelope is denied");
        }
    }
});
