//! A wait that began under a long Δ should end by the present one.

use tallyrun_consensus::{Event, Message};
use tallyrun_protocol::Tip;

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
#[should_panic(expected = "known issue LI3")]
fn a_request_made_under_false_round_trips_is_repeated_soon_after_they_end() {
    assert!(asks_again_soon_after_healing(100), "even with true round trips it does not ask again");
    assert!(asks_again_soon_after_healing(30_000), "known issue LI3: it waits for twice the old Δ");
}
