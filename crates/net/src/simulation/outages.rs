//! Paths that fail, and peers that restart.

use tallyrun_protocol::Urgency::{Prompt, Urgent};

use super::world::{Conditions, MS, PEER, SECOND, SENDER, World, nth_key};
use crate::Trouble;

#[test]
fn a_short_outage_loses_no_frame_and_no_rate() {
    let mut world = World::connected(2, Conditions::default());
    for (cut, length) in [(false, SECOND), (true, 700 * MS), (false, SECOND)] {
        world.conditions.cut = [cut; 2];
        world.work(length, 12_000);
    }
    world.run(200 * MS);
    assert_eq!((world.undelivered(Urgent), world.undelivered(Prompt)), (0, 0));
    assert_eq!(world.link(SENDER, PEER).slowdowns, [0; 2]);
}

#[test]
fn after_an_outage_of_any_length_the_link_is_back_at_full_rate_within_a_second() {
    for length in [3_500 * MS, 20 * SECOND, 29_900 * MS, 45_200 * MS] {
        let mut world = World::connected(2, Conditions::default());
        world.work(SECOND, 12_000);
        world.conditions.cut = [true; 2];
        world.work(length, 12_000);
        assert_eq!(world.link(SENDER, PEER).trouble, Some(Trouble::Silent));
        world.conditions.cut = [false; 2];
        assert!(world.time_until(World::is_connected) <= SECOND, "after {length:?}");
        world.run(300 * MS);
        world.deliveries.clear();
        world.work(2 * SECOND, 12_000);
        assert!(world.lateness(Prompt, 1.0) <= MS, "after {length:?}");
    }
}

#[test]
fn either_side_is_linked_again_within_a_second_of_a_restart_also_after_a_change_of_keys() {
    for (restarted, has_new_key) in [(SENDER, false), (PEER, false), (SENDER, true), (PEER, true)] {
        let mut world = World::connected(2, Conditions::default());
        if has_new_key {
            let seat = Some((nth_key(9).public(), String::new()));
            world.reconfigure(|config| config.validators[restarted.index()] = seat);
            world.time_until(World::is_connected);
        }
        world.work(SECOND, 1_000);
        world.restart(restarted);
        let other = if restarted == SENDER { PEER } else { SENDER };
        let before = world.link(other, restarted).connections;
        let is_back = |world: &World| world.link(other, restarted).connections > before;
        assert!(world.time_until(|world| world.is_connected() && is_back(world)) <= SECOND);
        world.deliveries.clear();
        world.work(SECOND, 1_000);
        assert!(world.delivered(Urgent).count() >= 9);
    }
}

#[test]
fn after_a_start_a_peer_that_answers_late_is_not_given_further_handshakes() {
    let mut world = World::new(2, Conditions { longer: 600 * MS, ..Conditions::default() });
    world.recording = Some(Vec::new());
    world.time_until(World::is_connected);
    // Each end of a handshake names itself in its long headers, after the name of the other.
    let sent = world.recording.iter().flatten().filter(|packet| packet.bytes[0] & 0x80 != 0);
    let ends = std::collections::BTreeSet::from_iter(sent.map(|packet| {
        let own = &packet.bytes[6 + usize::from(packet.bytes[5])..];
        &own[..=usize::from(own[0])]
    }));
    assert!(ends.len() <= 4, "{} ends of handshakes", ends.len());
}

#[test]
fn two_that_dial_each_other_at_once_keep_the_same_connection() {
    for healed_ms in (1_000..1_500).step_by(50) {
        let mut world = World::new(2, Conditions { cut: [true; 2], ..Conditions::default() });
        world.run(250 * MS);
        world.restart(SENDER);
        world.run(healed_ms * MS);
        world.conditions.cut = [false; 2];
        world.run(1_100 * MS);
        world.work(SECOND, 1_000);
        world.run(200 * MS);
        assert_eq!((world.undelivered(Urgent), world.link(SENDER, PEER).connections), (0, 1));
    }
}

#[test]
fn a_link_is_back_within_seconds_of_a_nat_giving_it_a_new_port() {
    let mut world = World::connected(2, Conditions { nat_port: Some(1), ..Conditions::default() });
    world.conditions.nat_port = Some(2);
    let is_new = |world: &World| {
        world.link(SENDER, PEER).connections > 1 && world.link(PEER, SENDER).connections > 1
    };
    let back = world.time_until(|world| world.is_connected() && is_new(world));
    assert!(back < 3 * SECOND, "after {back:?}");
    world.work(SECOND, 1_000);
    assert!(world.delivered(Urgent).count() >= 9);
}

#[test]
fn a_connection_that_still_works_after_an_outage_is_not_replaced() {
    for local in [false, true] {
        for length in (1_600..2_600).step_by(100) {
            let mut world = World::connected(2, Conditions { local, ..Conditions::default() });
            world.work(SECOND, 1_000);
            world.conditions.cut = [true; 2];
            world.run(length * MS);
            world.conditions.cut = [false; 2];
            world.work(2 * SECOND, 1_000);
            assert_eq!(world.link(SENDER, PEER).connections, 1, "after {length} ms");
        }
    }
}

#[test]
fn a_firewall_is_named_on_both_sides() {
    let mut world = World::connected(2, Conditions::default());
    world.conditions.cut = [true, false];
    world.run(4 * SECOND);
    assert_eq!(world.link(SENDER, PEER).trouble, Some(Trouble::OneWay));
    assert_eq!(world.link(PEER, SENDER).trouble, Some(Trouble::Silent));
}

#[test]
fn a_path_that_shrinks_to_the_least_that_ipv6_allows_delays_nothing() {
    let mut world = World::connected(2, Conditions::default());
    world.work(3 * SECOND, 12_000);
    world.conditions.longest_packet = Some(1_232);
    world.work(3 * SECOND, 12_000);
    world.run(200 * MS);
    assert!(world.undelivered(Prompt) == 0 && world.lateness(Prompt, 1.0) <= MS);
}

#[test]
fn a_path_too_small_for_a_handshake_is_named() {
    let mut world =
        World::new(2, Conditions { longest_packet: Some(1_100), ..Conditions::default() });
    world.run(4 * SECOND);
    assert!(world.link(SENDER, PEER).trouble.unwrap().to_string().contains("MTU"));
}
