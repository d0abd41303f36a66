//! A spell of trouble, after which the path is as good as ever.

use std::time::Duration;

use tallyrun_protocol::Urgency::{Bulk, Prompt};

use super::world::{Conditions, MS, PEER, SECOND, Uplink, World};

/// Of a validator that takes about 1,000 transactions a second.
const BATCH_BYTES: usize = 2_500;

/// How long after the trouble a new batch has reached all peers.
fn recovery(trouble: Conditions, length: Duration, batch_bytes: usize) -> Duration {
    recovery_from(&[(trouble, length)], batch_bytes)
}

/// The same after several spells in a row.
fn recovery_from(spells: &[(Conditions, Duration)], batch_bytes: usize) -> Duration {
    // New batches are known by their length.
    let marked_bytes = batch_bytes + 1;
    let usual = Conditions { longer: 200 * MS, ..Conditions::default() };
    let mut world = World::connected(4, usual);
    world.work(3 * SECOND, batch_bytes);
    for &(trouble, length) in spells {
        world.conditions = Conditions { longer: usual.longer, ..trouble };
        world.work(length, batch_bytes);
    }
    world.conditions = usual;
    let mut waited = Duration::ZERO;
    let arrived =
        |world: &World| world.delivered(Prompt).filter(|it| it.bytes == marked_bytes).count();
    // One that is sent while its link is down may be dropped, so they keep coming.
    while arrived(&world) < 3 && waited < 60 * SECOND {
        world.work(100 * MS, marked_bytes);
        waited += 100 * MS;
    }
    waited
}

fn narrow(bytes_per_second: f64, queue: Duration) -> Conditions {
    Conditions { uplink: Some(Uplink { bytes_per_second, queue }), ..Conditions::default() }
}

/// Ordering needs about two seconds more for a commit, and five are promised.
#[test]
fn new_batches_flow_within_seconds_of_a_spell_of_heavy_loss_or_of_a_line_that_carried_next_to_nothing()
 {
    let lossy = |loss| Conditions { loss, ..Conditions::default() };
    for (name, trouble) in [
        ("80% lost", lossy(0.8)),
        ("90% lost", lossy(0.9)),
        ("10 kB/s", narrow(10e3, 200 * MS)),
        ("10 kB/s and a deep queue", narrow(10e3, SECOND)),
        ("30 kB/s", narrow(30e3, 200 * MS)),
        ("30 kB/s and a deep queue", narrow(30e3, SECOND)),
    ] {
        for length in [2_000, 2_500, 3_000, 4_000, 8_000].map(|it| it * MS) {
            let took = recovery(trouble, length, BATCH_BYTES);
            assert!(took <= 3 * SECOND, "{took:?} after {length:?} with {name}");
        }
    }
}

/// The first spell ends during its test, so the line passes for one that has been full.
#[test]
fn new_batches_flow_within_seconds_of_a_second_spell_of_loss() {
    let lossy = |loss| Conditions { loss, ..Conditions::default() };
    for loss in [0.2, 0.5, 0.7, 0.9] {
        for length in [2, 4, 8].map(|seconds| seconds * SECOND) {
            let spells = [(lossy(0.5), SECOND), (lossy(0.0), 6 * SECOND), (lossy(loss), length)];
            let took = recovery_from(&spells, 10 * BATCH_BYTES);
            assert!(took <= 3 * SECOND, "{took:?} after {length:?} with a loss of {loss}");
        }
    }
}

/// Without the loss these 4 MiB have arrived before the spell would have ended.
#[test]
fn history_flows_again_within_seconds_of_a_spell_of_heavy_loss() {
    for loss in [0.6, 0.8, 0.9] {
        let mut world = World::connected(4, Conditions::default());
        world.work(2 * SECOND, 1_000);
        world.conditions.loss = loss;
        (0..16).for_each(|_| world.send_to([PEER], 256 << 10, Bulk));
        world.work(2 * SECOND, 1_000);
        world.conditions.loss = 0.0;
        world.work(4 * SECOND, 1_000);
        assert_eq!(world.delivered(Bulk).count(), 16, "after a loss of {loss}");
    }
}

/// A line that the links take for one that is merely full is tried only gently, for the sake of other traffic.
#[test]
#[should_panic(expected = "known issue E10")]
fn new_batches_flow_within_seconds_of_a_busy_line_that_had_shrunk_to_a_sixth() {
    let took = recovery(narrow(250e3, 200 * MS), 6 * SECOND, 10 * BATCH_BYTES);
    assert!(took <= 3 * SECOND, "known issue E10: {took:?}");
}

/// No packet is lost, and the line is as wide as ever.
#[test]
fn a_busy_validator_s_new_batches_flow_within_seconds_of_a_spell_of_jitter() {
    let jitter = Conditions { jitter: SECOND, ..Conditions::default() };
    let took = recovery(jitter, 8 * SECOND, 10 * BATCH_BYTES);
    assert!(took <= 3 * SECOND, "{took:?}");
}

/// Trouble that ends by itself during a test passes it.
#[test]
fn new_batches_flow_within_seconds_of_a_spell_of_jitter_that_is_no_longer_than_a_test() {
    let jitter = Conditions { jitter: SECOND, ..Conditions::default() };
    for length in [2, 3, 4, 5].map(|seconds| seconds * SECOND) {
        let took = recovery(jitter, length, 10 * BATCH_BYTES);
        assert!(took <= 3 * SECOND, "{took:?} after {length:?}");
    }
}

/// A packet that is overtaken counts as lost until it comes.
#[test]
fn new_batches_flow_within_seconds_of_a_spell_in_which_packets_overtake_each_other() {
    for reordering in [300 * MS, 500 * MS] {
        for length in [4, 6, 8].map(|seconds| seconds * SECOND) {
            let trouble = Conditions { reordering, ..Conditions::default() };
            let took = recovery(trouble, length, 10 * BATCH_BYTES);
            assert!(took <= 3 * SECOND, "{took:?} after {length:?} of {reordering:?}");
        }
    }
}
