//! A wait that began under a long Δ ends by the present one.

use tallyrun_consensus::{Action, Event, Message};
use tallyrun_protocol::{Tip, View};

use crate::stage::{DELAY_MS, Stage};

/// It asks in vain for a certified block's batch, while its quorum seems to be `round_trip_ms` away.
/// Then all are near again.
fn asks_again_soon_after_healing(round_trip_ms: u64) -> bool {
    let has_asked = |s: &Stage| s.sent().any(|(_, it)| matches!(it, Message::FetchBatches(_)));
    let mut s = Stage::new();
    let usual_ms = s.status().timeout_ms;
    s.handle(Event::RoundTrips(vec![0, 100, round_trip_ms, round_trip_ms]));
    let block = s.block_ordering(&s.tip, 10, &[s.batch(3, Tip::START, "withheld")]);
    s.propose(&block);
    s.certify(&block);
    while !has_asked(&s) {
        assert!(s.now.ms < 60_000, "it never asks for the batch");
        s.wait(10);
    }

    s.transcript();
    s.handle(Event::RoundTrips(vec![0, 100, 100, 100]));
    assert!(s.status().timeout_ms < 2 * usual_ms, "Δ is still long");
    s.wait(10 * DELAY_MS);
    has_asked(&s)
}

#[test]
fn a_request_made_under_false_round_trips_is_repeated_soon_after_they_end() {
    assert!(asks_again_soon_after_healing(100), "even with true round trips it does not ask again");
    assert!(asks_again_soon_after_healing(30_000), "it waits for twice the old Δ");
}

#[test]
fn so_is_a_request_for_blocks() {
    let has_asked = |s: &Stage| s.sent().any(|(_, it)| matches!(it, Message::FetchBlocks { .. }));
    let mut s = Stage::new();
    s.handle(Event::RoundTrips(vec![0, 100, 30_000, 30_000]));
    s.show(1, s.certificates(&s.block(&s.tip, 10), None));
    assert!(has_asked(&s));

    s.transcript();
    s.handle(Event::RoundTrips(vec![0, 100, 100, 100]));
    s.wait(2 * DELAY_MS);
    assert!(has_asked(&s));
}

/// All the others keep giving signs of life.
fn wait_among_all(s: &mut Stage, ms: u64) {
    for _ in 0..ms / 100 {
        s.wait(100);
        s.handle_all((1..4).map(|id| Stage::message(id, Message::Beat { first_turn: View(0) })));
    }
}

/// The syncs of its last two votes have each taken 10 s. It has nothing more to sign, since no leader proposes.
fn after_slow_syncs() -> Stage {
    let mut s = Stage::new();
    s.slow_disk = true;
    for view in [10, 11] {
        s.tip = s.block(&s.tip, view);
        s.propose(&s.tip.clone());
        wait_among_all(&mut s, 10_000);
        s.finish_syncs();
        s.certify(&s.tip.clone());
    }
    assert!(s.status().delay_ms >= 10_000);
    s
}

#[test]
fn slow_syncs_stop_counting_soon_after_the_disk_is_quick_again() {
    let mut s = after_slow_syncs();
    s.slow_disk = false;
    wait_among_all(&mut s, 2_000);
    assert_eq!(s.status().delay_ms, DELAY_MS);
}

#[test]
fn they_go_on_counting_while_it_is_slow() {
    let mut s = after_slow_syncs();
    wait_among_all(&mut s, 12_000);
    s.finish_syncs();
    assert!(s.status().delay_ms >= 10_000);
}

#[test]
fn a_quick_disk_is_not_synced_only_to_time_it() {
    let mut s = Stage::new();
    wait_among_all(&mut s, 5_000);
    s.transcript();
    wait_among_all(&mut s, 10_000);
    assert!(!s.actions.iter().any(|action| matches!(action, Action::Sync(_))));
}
