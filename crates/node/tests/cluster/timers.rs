//! An outage does not lengthen the timers that follow it.

use tallyrun_consensus::{Event, Message};

use super::PROTOCOL;
use crate::{RECOVERY_MS, cluster::Cluster};

const UNABLE: u16 = 2;
const LIAR: u16 = 3;

#[test]
fn timers_are_short_again_once_a_validator_that_could_not_vote_does() {
    let recovery_ms = |outage_s: u64, is_heard: bool| {
        let mut cluster = Cluster::of(PROTOCOL, 4);
        cluster.start(0..4);
        cluster.until(10_000, |cluster| cluster.height(0) >= 5).unwrap();
        // As with a full disk: it takes no frames and signs nothing, but still gives signs of life.
        // The liar only times out.
        let is_said = |from, message: &Message| {
            from != LIAR
                || matches!(
                    message,
                    Message::Timeout(_) | Message::Certificates(_) | Message::Beat { .. }
                )
        };
        let is_heeded = |to, message: &Message| to != LIAR || !matches!(message, Message::Vote(_));
        cluster.passes = Box::new(move |from, to, message| match from {
            UNABLE => {
                is_heard && matches!(message, Message::Certificates(_) | Message::Beat { .. })
            }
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

/// One of four is away for long, while a liar only times out. So many times it is back for a moment, in which
/// nothing commits. It is back for good as a turn of the liar's begins. Returns the time from then to a commit.
fn recovery_after_brief_returns_ms(returns: usize, is_heard: bool) -> u64 {
    let mut cluster = Cluster::of(PROTOCOL, 4);
    cluster.start(0..4);
    cluster.until(10_000, |cluster| cluster.height(0) >= 5).unwrap();
    // The liar also answers as slowly as makes the timers longest.
    for id in 0..LIAR {
        let round_trip_ms =
            |peer| if peer == LIAR { 60_000 } else { 2 * (cluster.delay_ms)(id, peer) };
        cluster.give(id, Event::RoundTrips((0..4).map(round_trip_ms).collect()));
    }
    let set = |cluster: &mut Cluster, is_back: bool, votes_pass: bool| {
        cluster.passes = Box::new(move |from, to, message| match message {
            Message::Certificates(_) | Message::Beat { .. } if from == UNABLE => {
                is_back || is_heard
            }
            _ if !is_back && (from == UNABLE || to == UNABLE) => false,
            Message::Timeout(_) | Message::Certificates(_) | Message::Beat { .. } => true,
            Message::Vote(_) if to == LIAR || !votes_pass => false,
            _ => from != LIAR,
        });
    };
    let status = |cluster: &Cluster| cluster.nodes[&0].core.status();
    for nth in 0..=returns {
        set(&mut cluster, false, true);
        // That is as long as they can get.
        let longest_ms = if is_heard { 360 } else { 15_000 };
        cluster.until(1_000_000, |cluster| status(cluster).delay_ms >= longest_ms).unwrap();
        for is_liars_turn in [false, true] {
            let holds = |it: &Cluster| (status(it).leaders[0].0 == LIAR) == is_liars_turn;
            cluster.until(10_000_000, holds).unwrap();
        }
        if nth < returns {
            set(&mut cluster, true, false);
            cluster.run(3_000);
        }
    }
    assert_eq!(status(&cluster).leaders[0].0, LIAR);
    set(&mut cluster, true, true);
    let before = cluster.height(0);
    cluster.until(600_000, |cluster| cluster.height(0) > before).unwrap()
}

#[test]
fn timers_are_short_again_although_the_validator_had_been_back_for_a_moment_before() {
    for (returns, is_heard) in [(0, false), (0, true), (1, false), (1, true), (4, false), (4, true)]
    {
        let took_ms = recovery_after_brief_returns_ms(returns, is_heard);
        assert!(took_ms <= RECOVERY_MS, "{took_ms} ms after {returns} returns; heard: {is_heard}");
    }
}

#[test]
fn timers_are_short_again_however_often_the_validator_had_been_back_for_a_moment() {
    for is_heard in [false, true] {
        let took_ms = recovery_after_brief_returns_ms(8, is_heard);
        assert!(took_ms <= RECOVERY_MS, "{took_ms} ms; heard: {is_heard}");
    }
}

/// As when every message waits for a thread that gets too little of a core. The links see nothing of that.
#[test]
fn timers_grow_to_a_delay_that_the_links_do_not_see_and_shrink_with_it() {
    let mut cluster = Cluster::of(PROTOCOL, 7);
    cluster.start(0..7);
    cluster.until(10_000, |cluster| cluster.height(0) >= 5).unwrap();
    let quick = std::mem::replace(&mut cluster.delay_ms, Box::new(|_, _| 2_000));
    let before = cluster.height(0);
    assert!(cluster.until(120_000, |cluster| cluster.height(0) > before + 20).is_some());
    cluster.delay_ms = quick;
    cluster.run(RECOVERY_MS);
    assert!(cluster.nodes.values().all(|node| node.core.status().delay_ms == 240));
}
