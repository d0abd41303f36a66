//! A validator among many that is short of processor time.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use super::crowd::{Counts, Crowd, Node, SLOW, address, arrival, config, greeting};
use super::world::{MS, PEER, Packet, SECOND};

const PEERS: usize = 39;
/// Shares of a core. The links' usual traffic takes 0.1.
const ENOUGH: f64 = 0.13;
const A_LITTLE_SHORT: f64 = 0.08;
const HALF: f64 = 0.05;

/// Also returns what ten seconds of the usual traffic come to.
fn crowd_with_enough_time() -> (Crowd, Counts) {
    let mut crowd = Crowd::connected(PEERS as u16 + 1);
    crowd.core = ENOUGH;
    let usual = crowd.run(10 * SECOND);
    assert_eq!((crowd.links(), usual.packets()), (PEERS, usual.frames + usual.reports));
    assert_eq!((usual.own_dials, usual.repairs, usual.dropped), (0, 0, 0));
    (crowd, usual)
}

#[test]
fn a_peer_whose_packets_are_read_late_is_not_dialled() {
    let (mut crowd, usual) = crowd_with_enough_time();
    crowd.core = A_LITTLE_SHORT;
    let short = crowd.run(10 * SECOND);
    assert!(short.own_dials == 0 && short.packets() <= usual.packets(), "{short:?}");
}

#[test]
fn all_links_are_back_for_good_once_the_thread_has_as_much_time_as_before() {
    for core in [HALF, 0.0] {
        let (mut crowd, usual) = crowd_with_enough_time();
        crowd.core = core;
        crowd.run(10 * SECOND);
        crowd.core = ENOUGH;
        crowd.run(12 * SECOND);
        let after = crowd.run(10 * SECOND);
        let is_as_usual = after.dropped == 0 && after.delivered >= usual.delivered * 9 / 10;
        assert!(crowd.links() == PEERS && is_as_usual, "{after:?} after {core}");
    }
}

#[test]
fn after_a_stall_a_thread_that_is_a_little_short_does_not_spend_all_on_handshakes() {
    let (mut crowd, usual) = crowd_with_enough_time();
    crowd.core = 0.0;
    crowd.run(10 * SECOND);
    crowd.core = A_LITTLE_SHORT;
    crowd.run(10 * SECOND);
    let short = crowd.run(20 * SECOND);
    assert!(short.delivered / 2 >= usual.delivered / 4, "{short:?}");
}

/// Strangers can make all packets of a validator without links wait long, by flooding its listening socket.
#[test]
fn a_thread_that_is_behind_dials_every_peer_in_turn_and_all_of_them_once_any_packet_is_prompt() {
    let mut now = Instant::now();
    let Node { mut endpoint, mut exchange } = Node::start(&config(PEERS as u16 + 1), SLOW, now);
    let junk = Packet { from: address(PEER, None), to: address(SLOW, None), bytes: vec![0; 50] };
    let mut attempts = BTreeSet::new();
    let mut dialled_after = |pause: Duration, waits: &[Duration]| {
        now += pause;
        for &wait in waits {
            endpoint.receive(arrival(&junk, now - wait), &mut exchange, &mut Vec::new(), now);
        }
        endpoint.inspect(&mut exchange, now);
        let letters = endpoint.letters().into_iter();
        let new = letters.filter(|it| attempts.insert(greeting(&it.bytes).unwrap().to_vec()));
        Vec::from_iter(new.map(|letter| letter.peer))
    };
    let all = dialled_after(3 * SECOND, &[SECOND]);
    assert_eq!(all.len(), PEERS, "no peer's first attempt waits");
    dialled_after(450 * MS, &[]);
    for &peer in all.iter().chain(&all) {
        assert_eq!(dialled_after(50 * MS, &[SECOND]), [peer]);
    }
    assert_eq!(dialled_after(SECOND, &[SECOND, MS, SECOND]), all);
    assert_eq!(dialled_after(SECOND, &[]), all);
}

/// The wait in a socket is not reported as a queue, so the peers slow down only when their links are down.
#[test]
#[should_panic(expected = "known issue U25")]
fn a_thread_that_is_a_little_short_keeps_its_links() {
    let (mut crowd, _) = crowd_with_enough_time();
    crowd.core = A_LITTLE_SHORT;
    for _ in 0..20 {
        let counts = crowd.run(SECOND);
        assert_eq!(crowd.links(), PEERS, "known issue U25: {counts:?}");
    }
}
