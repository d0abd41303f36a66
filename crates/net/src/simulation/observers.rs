//! Seats without a vote count in none of the links' majorities.

use tallyrun_protocol::ValidatorId;

use super::world::{Conditions, MS, PEER, SECOND, SENDER, Uplink, World, nth_key};
use crate::Payer;

/// Four validators, and three observers that are not running.
fn beside_idle_observers(conditions: Conditions) -> World {
    let mut world = World::connected(4, conditions);
    world.reconfigure(|config| {
        config.validators.extend((4..7).map(|id| Some((nth_key(id).public(), String::new()))));
        config.observers.extend((4..7).map(ValidatorId));
    });
    world
}

fn slow_up_to(peer: u16) -> Conditions {
    let uplink = Uplink { bytes_per_second: 125_000.0 * f64::from(peer), queue: SECOND };
    Conditions { uplink: Some(uplink), narrow_only_up_to: Some(peer), ..Conditions::default() }
}

fn assert_no_backlog(mut world: World) {
    for _ in 0..60 {
        world.work(100 * MS, 25_000);
        assert!(!world.backlog().is_slowed);
    }
    assert!(world.link(SENDER, PEER).last_slowdown.is_some());
    assert!(world.backlog().wait < 10 * MS);
}

#[test]
fn one_slow_validator_makes_no_backlog_beside_idle_observers() {
    assert_no_backlog(beside_idle_observers(slow_up_to(1)));
}

#[test]
fn slow_observers_make_no_backlog_however_many_they_are() {
    let mut world = World::connected(10, slow_up_to(6));
    world.reconfigure(|config| config.observers.extend((1..=6).map(ValidatorId)));
    assert_no_backlog(world);
}

#[test]
fn a_culprit_stays_cut_off_beside_idle_observers() {
    let mut world = beside_idle_observers(Conditions::default());
    // The first cut lasts a second, and the next eight.
    for _ in 0..2 {
        world.budget().cut_off(PEER, &"junk", world.now());
        world.work(3 * SECOND, 100);
    }
    assert!(world.budget().is_cut_off(PEER, world.now()));
}

#[test]
fn f_validators_can_be_cut_off_whatever_observers_are() {
    let world = beside_idle_observers(Conditions::default());
    let (mut budget, now) = (world.budget(), world.now());
    let are_cut_off = [4, 5, 1, 2, 6].map(ValidatorId).map(|peer| {
        budget.cut_off(peer, &"junk", now);
        budget.is_cut_off(peer, now)
    });
    assert_eq!(are_cut_off, [true, true, true, false, true]);
}

#[test]
fn a_load_that_all_validators_share_is_no_flood_beside_idle_observers() {
    let world = beside_idle_observers(Conditions::default());
    let (mut budget, start) = (world.budget(), world.now());
    budget.charge(Payer::Peer(ValidatorId(6)), MS, start);
    for now in (0..500).map(|nth| start + nth * 10 * MS) {
        for payer in (1..4).map(ValidatorId).map(Payer::Peer) {
            budget.charge_step(payer, 3 * MS, now);
            assert_eq!(budget.unread_until(payer, now), None);
        }
    }
}
