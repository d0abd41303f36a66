//! No ordered transaction crashes execution, or gives other roots in parallel than in series.

#![no_main]

use std::{num::NonZeroUsize, sync::LazyLock};

use libfuzzer_sys::fuzz_target;
use tallyrun_executor::Executor;
use tallyrun_protocol::{
    Block, BlockBody, Committee, Content, Entry, Envelope, Genesis, PublicKey, Signature,
    development, validity::genesis_block,
};
use tallyrun_state::{Rebuild, State};

static NETWORK: LazyLock<(Genesis, Block, Vec<PublicKey>)> = LazyLock::new(|| {
    let genesis = tallyrun_fuzz::genesis(1);
    let first = genesis_block(&genesis, &Committee::new(&genesis).unwrap());
    // Enough authority for most transactions, and not for all.
    let parties = genesis.parties[..20].iter().chain(&genesis.parties[100..]);
    let signers =
        parties.map(|party| party.key).chain([development::governor_key().public()]).collect();
    (genesis, first, signers)
});
static PARALLEL: LazyLock<Executor> =
    LazyLock::new(|| Executor::new(2).with_grain(NonZeroUsize::MIN));

fuzz_target!(|input: &[u8]| {
    let (genesis, first, signers) = &*NETWORK;
    let (network, mut rest, mut envelopes) = (first.parent, input, Vec::new());
    while let Ok((entries, after)) = postcard::take_from_bytes::<Vec<Entry>>(rest) {
        let (expiry, nonce) = (genesis.time + 10, rest.len() as u64);
        let content = Content { network, expiry, nonce, signers: signers.clone(), entries };
        // Signatures are checked before execution, which only reads who signed.
        envelopes.extend(Envelope::new(content, vec![Signature([0; 64]); signers.len()]));
        rest = after;
    }
    if envelopes.is_empty() {
        return;
    }
    let [mut serial, mut parallel] = [(); 2].map(|()| State::genesis(genesis, None).unwrap());
    for (steps, envelopes) in (1..).zip(envelopes.chunks(envelopes.len().div_ceil(2))) {
        let (height, time) = (first.height + steps, first.time + steps);
        let block = Block::new(BlockBody { height, time, ..BlockBody::clone(first) });
        let expected = serial.execute(&block, &[], envelopes, &Executor::serial()).checkpoint;
        assert_eq!(parallel.execute(&block, &[], envelopes, &*PARALLEL).checkpoint, expected);
    }
    // This computes every root afresh.
    let mut chunks = parallel.snapshot().unwrap().into_chunks();
    let rebuild = Rebuild::new(genesis, serial.checkpoint(), &chunks.next().unwrap()).unwrap();
    (1..).zip(chunks).for_each(|(index, chunk)| rebuild.add(index, &chunk).unwrap());
    rebuild.finish().unwrap();
});
