use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyrun_protocol::AccountId;

use crate::chain::*;

fn chunks(chain: &mut Chain) -> Vec<Vec<u8>> {
    chain.state.snapshot().unwrap().into_chunks().collect()
}

#[test]
fn a_state_that_undoes_blocks_equals_one_that_never_saw_them() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    // The opened accounts cross into a new segment, and back.
    let (mut straight, mut winding) = (Chain::new(32_700, 1), Chain::new(32_700, 3));
    for _ in 0..12 {
        let depth = rng.random_range(0..4);
        for _ in 0..depth {
            let abandoned = straight.traffic(rng, 600);
            winding.attempt(rng.random_range(1..4_000), &abandoned);
        }
        (0..depth).for_each(|_| winding.undo());
        let envelopes = straight.traffic(rng, 300);
        let checkpoint = straight.execute(&envelopes).checkpoint;
        assert_eq!(winding.attempt(1_000, &envelopes).checkpoint, checkpoint);
    }
    (0..12).for_each(|_| winding.state.confirm());
    assert!(chunks(&mut winding) == chunks(&mut straight));
}

#[test]
fn an_envelope_that_an_undone_block_forgot_does_not_settle_again_at_an_earlier_time() {
    let mut chain = Chain::new(20, 1);
    let envelope = [chain.envelope(&[key(17)], &[transfer(17, 18, 0, 1)], false)];
    assert_eq!(chain.execute(&envelope).results.len(), 1);
    chain.attempt(60_000, &[]);
    chain.undo();
    assert!(chain.execute(&envelope).results.is_empty());
}

#[test]
fn an_envelope_of_an_undone_block_settles_in_the_block_that_replaces_it() {
    let mut chain = Chain::new(20, 1);
    let envelope = [chain.envelope(&[key(17)], &[open(17), transfer(17, 20, 0, 5)], true)];
    let first = chain.attempt(1_000, &envelope);
    chain.undo();
    assert_eq!(chain.state.account(AccountId(20)), None);
    assert_eq!(chain.execute(&envelope).checkpoint, first.checkpoint);
    assert_eq!(chain.balance(20, 0), 5);
}

#[test]
fn a_snapshot_in_progress_shows_nothing_of_blocks_that_come_and_go() {
    let rng = &mut ChaCha8Rng::seed_from_u64(2);
    let mut chain = Chain::new(32_700, 2);
    let envelopes = chain.traffic(rng, 700);
    chain.execute(&envelopes);
    let undisturbed = chunks(&mut chain);
    let mut chunks = chain.state.snapshot().unwrap().into_chunks();
    for expected in undisturbed {
        for _ in 0..2 {
            let envelopes = chain.traffic(rng, 500);
            chain.attempt(3_000, &envelopes);
        }
        chain.undo();
        assert!(chunks.next() == Some(expected));
    }
}

#[test]
#[should_panic(expected = "a snapshot shows committed blocks alone")]
fn no_snapshot_begins_on_a_tentative_block() {
    let mut chain = Chain::new(20, 1);
    chain.attempt(1_000, &[]);
    chain.state.snapshot();
}
