//! The order in which envelopes get the little room that full validators have.

use tallyrun_client::policy::{Delivery, Reply, Roster, Terms};
use tallyrun_protocol::{Digest, Timestamp};

/// Its caller cannot give it up, since it may have been taken. If each call began at the back of the
/// line, patience could end it before it had reached the front, and it would expire while younger ones settle.
#[test]
fn an_envelope_that_is_submitted_again_keeps_its_place_in_line() {
    let mut roster = Roster::new(0, [0]);
    let submit = |roster: &mut Roster, signed: u64, now: u64| {
        let (expires, gives_up) = (signed + 30_000, now + 2_000);
        let terms = Terms { bytes: 500, max_faulty: 0, expires, gives_up, lot: 0 };
        let mut delivery = Delivery::of((Timestamp(expires), Digest::ZERO), terms, roster, now);
        let attempts = delivery.poll(roster, now);
        (delivery, attempts)
    };
    let (mut old, attempts) = submit(&mut roster, 0, 0);
    old.replied(&mut roster, attempts[0], Reply::Failed, 1_950);
    let (mut young, attempts) = submit(&mut roster, 1_960, 1_960);
    assert!(attempts.is_empty(), "the validator's window is closed");

    assert!(old.is_over(&roster, 2_000) && old.may_be_taken());
    old.close(&mut roster);
    let (mut old, _) = submit(&mut roster, 0, 2_000);
    assert_eq!(old.poll(&mut roster, 2_500).len(), 1);
    assert!(young.poll(&mut roster, 2_500).is_empty());
}
