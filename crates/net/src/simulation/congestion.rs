//! What a link does on a path that is full.

use std::time::Duration;

use tallyrun_protocol::Urgency::Urgent;
use tallyrun_protocol::ValidatorId;

use super::world::{Conditions, MS, PEER, SECOND, SENDER, Uplink, World};
use crate::Slowdown;

const LINE: f64 = 1e6;

fn narrow(queue: Duration, marks_after: Duration) -> Conditions {
    let uplink = Uplink { bytes_per_second: LINE, queue, marks_after };
    Conditions { uplink: Some(uplink), loss: 0.001, ..Conditions::default() }
}

/// Offers nine peers twice what the line carries. Returns, of the time after the first seconds, the
/// share of the line that frames got, and the share of packets that overflowed.
fn overload(world: &mut World) -> (f64, f64) {
    let sent = |world: &World| {
        (1..10).map(|id| world.link(SENDER, ValidatorId(id)).packets_sent).sum::<u64>()
    };
    world.work(5 * SECOND, 11_000);
    let (before, overflowed) = (sent(world), world.overflowed);
    world.deliveries.clear();
    world.work(20 * SECOND, 11_000);
    let bytes: usize = world.deliveries.iter().map(|delivery| delivery.bytes).sum();
    let figures = (
        bytes as f64 / 20.0 / LINE,
        (world.overflowed - overflowed) as f64 / (sent(world) - before) as f64,
    );
    println!("{figures:?}, votes {:?}", [0.5, 0.99].map(|it| world.lateness(Urgent, it)));
    figures
}

#[test]
fn a_deep_queue_is_kept_short_and_the_line_is_used() {
    let mut world = World::connected(10, narrow(SECOND, SECOND));
    let (used, overflowed) = overload(&mut world);
    assert!(used > 0.5 && overflowed == 0.0);
    assert!(world.lateness(Urgent, 0.5) < 50 * MS && world.lateness(Urgent, 0.99) < 250 * MS);
    assert!(world.link(SENDER, PEER).slowdowns[Slowdown::Queue as usize] > 0);
}

#[test]
fn where_a_queue_is_too_shallow_to_show_loss_slows_the_link() {
    let mut world = World::connected(10, narrow(15 * MS, SECOND));
    let (used, overflowed) = overload(&mut world);
    assert!(used > 0.5 && overflowed < 0.15, "more than half would overflow unchecked");
    assert!(world.lateness(Urgent, 0.9) < 50 * MS);
    assert!(world.link(SENDER, PEER).slowdowns[Slowdown::Loss as usize] > 0);
}

#[test]
fn routers_marks_slow_a_link_before_any_queue_is_long() {
    let mut world = World::connected(10, narrow(SECOND, 15 * MS));
    let (used, _) = overload(&mut world);
    assert!(used > 0.4 && world.lateness(Urgent, 0.5) < 20 * MS);
    assert!(world.link(SENDER, PEER).slowdowns[Slowdown::Marks as usize] > 0);
}

#[test]
fn a_queue_that_others_keep_up_does_not_starve_a_link() {
    let mut world = World::connected(2, Conditions::default());
    world.work(2 * SECOND, 20_000);
    world.conditions.foreign_queue = 100 * MS;
    world.work(20 * SECOND, 20_000);
    assert!(world.link(SENDER, PEER).bytes_per_second >= 160_000, "of 400,000 offered");
}

#[test]
fn the_rate_comes_back_within_seconds_of_the_line() {
    let mut world = World::connected(10, narrow(50 * MS, SECOND));
    overload(&mut world);
    world.conditions.uplink = None;
    world.work(8 * SECOND, 11_000);
    assert!((1..10).all(|id| world.link(SENDER, ValidatorId(id)).bytes_per_second > 300_000));
}

#[test]
fn a_pause_on_the_way_costs_the_rate_only_for_a_moment() {
    let mut world = World::connected(10, Conditions::default());
    world.work(2 * SECOND, 10_000);
    for queue in [40, 60, 80, 100, 120, 0] {
        world.conditions.foreign_queue = queue * MS;
        world.work(100 * MS, 10_000);
    }
    world.work(SECOND, 10_000);
    let link = world.link(SENDER, PEER);
    assert_eq!((link.slowdowns[Slowdown::Queue as usize], link.bytes_per_second), (1, 12_500_000));
}
