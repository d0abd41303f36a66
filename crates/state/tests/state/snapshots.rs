use std::fs;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tallyrun_state::{ChunkError, Rebuild, SnapshotError, SnapshotFile, State};

use crate::chain::*;

fn busy_chain(rng: &mut ChaCha8Rng) -> Chain {
    let mut chain = Chain::new(32_700, 2);
    for _ in 0..3 {
        let envelopes = chain.traffic(rng, 700);
        chain.execute(&envelopes);
    }
    chain
}

#[test]
fn a_snapshot_shows_its_own_height_whatever_executes_meanwhile() {
    let rng = &mut ChaCha8Rng::seed_from_u64(2);
    let mut chain = busy_chain(rng);
    let undisturbed: Vec<_> = chain.state.snapshot().unwrap().into_chunks().collect();
    let mut chunks = chain.state.snapshot().unwrap().into_chunks();
    assert!(chain.state.snapshot().is_none());
    for expected in undisturbed {
        let envelopes = chain.traffic(rng, 500);
        chain.execute(&envelopes);
        assert!(chunks.next() == Some(expected));
    }
}

#[test]
fn a_loaded_state_carries_on_exactly_and_remembers_what_it_has_seen() {
    let rng = &mut ChaCha8Rng::seed_from_u64(3);
    let (mut chain, folder) = (busy_chain(rng), tempfile::tempdir().unwrap());
    let path = folder.path().join("snapshot");
    let mut blocks = vec![chain.traffic(rng, 300)];
    chain.execute(&blocks[0]);

    let (snapshot, target) = (chain.state.snapshot().unwrap(), path.clone());
    let writer = std::thread::spawn(move || snapshot.save(&target));
    let mut checkpoints = vec![chain.execute(&blocks[0]).checkpoint];
    for _ in 0..10 {
        blocks.push(chain.traffic(rng, 300));
        checkpoints.push(chain.execute(blocks.last().unwrap()).checkpoint);
    }
    writer.join().unwrap().unwrap();

    let mut loaded = Chain::resume(State::load(&chain.genesis, &path).unwrap(), chain.genesis, 1);
    assert!(blocks.iter().map(|block| loaded.execute(block).checkpoint).eq(checkpoints));
}

#[test]
fn a_rebuild_refuses_each_bad_chunk_on_its_own_and_takes_good_ones_in_any_order() {
    let mut chain = busy_chain(&mut ChaCha8Rng::seed_from_u64(4));
    let checkpoint = chain.state.checkpoint();
    let chunks: Vec<_> = chain.state.snapshot().unwrap().into_chunks().collect();
    let forgeries = |chunk: &[u8]| {
        let flips = (0..8).map(|eighth| {
            let mut forged = chunk.to_vec();
            forged[chunk.len() * eighth / 8] ^= 1;
            forged
        });
        flips.chain([Vec::new(), chunk[1..].to_vec(), [chunk, &[0]].concat()]).collect::<Vec<_>>()
    };
    for forged in forgeries(&chunks[0]) {
        assert!(Rebuild::new(&chain.genesis, checkpoint, &forged).is_err());
    }

    let rebuild = Rebuild::new(&chain.genesis, checkpoint, &chunks[0]).unwrap();
    assert_eq!(rebuild.add(chunks.len(), &chunks[1]), Err(ChunkError(chunks.len())));
    for (index, chunk) in chunks.iter().enumerate().skip(1).rev() {
        for forged in forgeries(chunk).iter().chain([&chunks[index - 1]]) {
            assert_eq!(rebuild.add(index, forged), Err(ChunkError(index)));
        }
        assert_eq!(rebuild.missing().last(), Some(index));
        assert_eq!([rebuild.add(index, chunk), rebuild.add(index, chunk)], [Ok(()); 2]);
    }
    assert!(rebuild.finish().unwrap().snapshot().unwrap().into_chunks().eq(chunks));
}

#[test]
fn damage_anywhere_in_a_file_is_detected() {
    let (mut chain, folder) = (Chain::new(20, 1), tempfile::tempdir().unwrap());
    let path = folder.path().join("snapshot");
    let envelope = chain.envelope(&[key(17)], &[transfer(17, 18, 0, 1)], false);
    chain.execute(&[envelope]);
    chain.state.snapshot().unwrap().save(&path).unwrap();
    assert_eq!(SnapshotFile::open(&path).unwrap().checkpoint(), chain.state.checkpoint());
    assert!(matches!(State::load(&genesis(21), &path), Err(SnapshotError::WrongNetwork(_))));

    let good = fs::read(&path).unwrap();
    for at in
        (0..good.len()).step_by(good.len() / 60).chain((good.len() - 300..good.len()).step_by(3))
    {
        let mut flipped = good.clone();
        flipped[at] ^= 4;
        for bad in [&flipped[..], &good[..at]] {
            fs::write(&path, bad).unwrap();
            assert!(State::load(&chain.genesis, &path).is_err(), "byte {at}");
        }
    }
}

#[test]
fn an_unknown_version_is_told_from_a_flipped_bit_in_the_magic() {
    let (mut chain, folder) = (Chain::new(20, 1), tempfile::tempdir().unwrap());
    let path = folder.path().join("snapshot");
    chain.state.snapshot().unwrap().save(&path).unwrap();
    let good = fs::read(&path).unwrap();
    let (magic, rest) = good.split_at(b"tallyrun-state-3".len());
    let refusal = |magic: &[u8], rest: &[u8]| {
        fs::write(&path, [magic, rest].concat()).unwrap();
        State::load(&chain.genesis, &path).err().unwrap().to_string()
    };

    for bit in 0..8 * magic.len() {
        let mut flipped = magic.to_vec();
        flipped[bit / 8] ^= 1 << (bit % 8);
        let error = refusal(&flipped, rest);
        assert!(error.contains("damaged"), "bit {bit}: {error}");
    }
    // A 7 is one bit from a 3, so only what follows it can show that it is meant.
    let other_manifest = [&[!rest[0]], &rest[1..]].concat();
    for (version, rest) in [(4, rest), (4, b""), (7, b"another layout"), (7, &other_manifest)] {
        let error = refusal(format!("tallyrun-state-{version}").as_bytes(), rest);
        assert!(error.contains(&format!("version {version}")), "{error}");
        assert!(error.contains("newer release") && !error.contains("damaged"), "{error}");
    }
}
