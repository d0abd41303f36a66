//! A damaged delta is refused or gives the true state, even if the checksum of its patch is right.

#![no_main]

use std::{
    fs,
    sync::{Arc, LazyLock},
};

use libfuzzer_sys::fuzz_target;
use tallyrun_executor::{Engine, Executor};
use tallyrun_fuzz::{Edit, edited};
use tallyrun_protocol::{
    AccountId, AssetId, Block, BlockBody, Checkpoint, Committee, Digest, Entry, Envelope, Height,
    Instruction, PartyId, Side, Transaction, development, validity::genesis_block,
};
use tallyrun_state::{DeltaFile, SavedState, SnapshotFile, State};
use tempfile::NamedTempFile;

const MEMBER: PartyId = PartyId(7);

struct Truth {
    network: Digest,
    base: Arc<SnapshotFile>,
    state: State,
    file: Vec<u8>,
    /// Where each chunk after the manifest starts, and where the last one ends.
    bounds: Vec<usize>,
}

static TRUTH: LazyLock<Truth> = LazyLock::new(|| {
    let (genesis, saved) = (tallyrun_fuzz::genesis(1), NamedTempFile::new().unwrap());
    let mut state = State::genesis(&genesis, None).unwrap();
    tallyrun_fuzz::add_guards_and_cover(&genesis, &mut state);
    state.snapshot().unwrap().save(saved.path()).unwrap();
    let base = SnapshotFile::open(saved.path()).unwrap().into();
    state.log_changes_above(Height(1));
    tallyrun_fuzz::add_guards_and_cover(&genesis, &mut state);

    let first = genesis_block(&genesis, &Committee::new(&genesis).unwrap());
    let (network, time, from) = (genesis.network(), first.time + 3, AccountId(7));
    let instruction = Instruction {
        member: MEMBER,
        side: Side::Deliver,
        account: from,
        counterparty: PartyId(8),
        asset: AssetId(1),
        quantity: 1,
        cash: 0,
        trade: "T".parse().unwrap(),
        valid_until: time,
        hold: true,
    };
    let to = AccountId(119);
    let transfer = |asset| Transaction::Transfer { from, to, asset: AssetId(asset), quantity: 1 };
    let others =
        [Transaction::OpenAccount { member: MEMBER }, Transaction::Instruct(instruction.into())];
    let entries = (0..50).map(transfer).chain(others).map(Entry::new).collect();
    let key = development::party_key(MEMBER);
    let envelope = Envelope::sign(network, time, 0, entries, &[&key]).unwrap();
    let block = Block::new(BlockBody { height: Height(3), time, ..BlockBody::clone(&first) });
    let (executor, saved) = (Executor::serial(), NamedTempFile::new().unwrap());
    state.execute(&block, &[], [&envelope], &executor);
    assert_eq!(state.pending_instructions().len(), 1);
    state.delta(executor.team(0)).unwrap().save(saved.path(), None, || Ok(())).unwrap();

    let file = fs::read(saved).unwrap();
    let index_len = u64::from_le_bytes(*file.last_chunk().unwrap()) as usize;
    let (_, _, bounds): (Digest, Checkpoint, Vec<usize>) =
        postcard::from_bytes(&file[file.len() - 40 - index_len..]).unwrap();
    Truth { network, base, state, file, bounds: bounds[1..].to_vec() }
});

fuzz_target!(|input: (Option<u8>, Vec<Edit>)| {
    let (Truth { network, base, state, file, bounds }, (chunk, edits)) = (&*TRUTH, input);
    let mut file = file.clone();
    match chunk.map(|chunk| usize::from(chunk) % (bounds.len() - 1)) {
        Some(damaged) => {
            let chunk = &mut file[bounds[damaged]..bounds[damaged + 1]];
            let (patch, checksum) = chunk.split_last_chunk_mut().unwrap();
            let mut changed = edited(patch.to_vec(), &edits);
            changed.resize(patch.len(), 0);
            patch.copy_from_slice(&changed);
            *checksum = crc32fast::hash(patch).to_le_bytes();
        }
        None => file = edited(file, &edits),
    }
    let copy = NamedTempFile::new().unwrap();
    fs::write(&copy, file).unwrap();
    let Ok(delta) = DeltaFile::open(copy.path()) else { return };
    let Ok(saved) = SavedState::new(*network, base.clone(), vec![delta.into()]) else { return };
    (0..saved.chunk_count()).for_each(|index| drop(saved.chunk(index)));
    let Ok(loaded) = saved.load() else { return };
    assert_eq!(loaded.checkpoint(), state.checkpoint());
    assert_eq!(loaded.pending_instructions(), state.pending_instructions());
    assert!((0..130).map(AccountId).all(|id| loaded.prove(id) == state.prove(id)));
});
