//! An outage does not lengthen the timers that follow it.

use tallyrun_consensus::Message;

use crate::{RECOVERY_MS, cluster::Cluster};

#[test]
fn timers_are_short_again_once_a_validator_that_could_not_vote_does() {
    const UNABLE: u16 = 2;
    const LIAR: u16 = 3;
    let recovery_ms = |outage_s: u64, is_heard: bool| {
        let mut cluster = Cluster::of(4);
        cluster.start(0..4);
        cluster.until(10_000, |cluster| cluster.height(0) >= 5).unwrap();
        // As with a full disk: it takes no frames and signs nothing, but still gives signs of life.
        // The liar only times out.
        let is_said = |from, message: &Message| {
            from != LIAR || matches!(message, Message::Timeout(_) | Message::Certificates(_))
        };
        let is_heeded = |to, message: &Message| to != LIAR || !matches!(message, Message::Vote(_));
        cluster.passes = Box::new(move |from, to, message| match from {
            UNABLE => is_heard && matches!(message, Message::Certificates(_)),
            _ => to != UNABLE && is_said(from, message) && is_heeded(to, message),
        });
        cluster.run(outage_s * 1_000);
        cluster.passes =
            Box::new(move |from, to, message| is_said(from, message) && is_heeded(to, message));
        let before = cluster.height(0);
        cluster.until(600_000, |cluster| cluster.height(0) > before).unwrap()
    };
    let [silent, heard] = [false, true].map(|is_heard| {
        let times = Vec::from_iter((1..=40).map(|nth| recovery_ms(30 * nth, is_heard)));
        println!("heard meanwhile: {is_heard}; ms to a commit after 30, 60, ... s: {times:?}");
        times.into_iter().max().unwrap()
    });
    assert!(silent <= RECOVERY_MS, "the control failed");
    assert!(heard <= RECOVERY_MS, "{heard} ms");
}
