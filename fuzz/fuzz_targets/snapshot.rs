//! A damaged snapshot, from a peer or from the disk, is refused or gives the true state.

#![no_main]

use std::{fs, sync::LazyLock};

use libfuzzer_sys::fuzz_target;
use tallyrun_fuzz::{Edit, edited};
use tallyrun_protocol::{AccountId, Genesis};
use tallyrun_state::{Rebuild, State};
use tempfile::NamedTempFile;

struct Truth {
    genesis: Genesis,
    state: State,
    chunks: Vec<Vec<u8>>,
    file: Vec<u8>,
}

static TRUTH: LazyLock<Truth> = LazyLock::new(|| {
    let genesis = tallyrun_fuzz::genesis(1);
    let mut state = State::genesis(&genesis, None).unwrap();
    (0..2).for_each(|_| tallyrun_fuzz::add_guards_and_cover(&genesis, &mut state));
    let chunks = state.snapshot().unwrap().into_chunks().collect();
    let file = NamedTempFile::new().unwrap();
    state.snapshot().unwrap().save(file.path()).unwrap();
    Truth { genesis, state, chunks, file: fs::read(file).unwrap() }
});

fuzz_target!(|input: (Option<u8>, Vec<Edit>)| {
    let Truth { genesis, state, chunks, file } = &*TRUTH;
    let (chunk, edits) = input;
    let rebuilt = match chunk.map(|chunk| usize::from(chunk) % chunks.len()) {
        Some(damaged) => {
            let chunk = |index: usize| {
                edited(chunks[index].clone(), if index == damaged { &edits } else { &[] })
            };
            let Ok(rebuild) = Rebuild::new(genesis, state.checkpoint(), &chunk(0)) else { return };
            for index in
                (1..chunks.len()).filter(|&index| rebuild.add(index, &chunk(index)).is_err())
            {
                rebuild.add(index, &chunks[index]).expect("a bad chunk spoils nothing");
            }
            rebuild.finish().unwrap()
        }
        None => {
            let copy = NamedTempFile::new().unwrap();
            fs::write(&copy, edited(file.clone(), &edits)).unwrap();
            let Ok(loaded) = State::load(genesis, copy.path()) else { return };
            loaded
        }
    };
    assert_eq!(rebuilt.checkpoint(), state.checkpoint());
    assert!((0..130).map(AccountId).all(|id| rebuilt.prove(id) == state.prove(id)));
});
