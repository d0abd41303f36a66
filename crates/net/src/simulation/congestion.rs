//! What a link does on a path that is full.

use std::num::NonZeroU32;
use std::time::Duration;

use tallyrun_protocol::Urgency::{Bulk, Prompt, Urgent};
use tallyrun_protocol::ValidatorId;

use super::world::{Conditions, MS, PEER, SECOND, SENDER, Uplink, World};
use crate::Slowdown;

const LINE: f64 = 1e6;

fn narrow(queue: Duration) -> Conditions {
    let uplink = Uplink { bytes_per_second: LINE, queue };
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
    let mut world = World::connected(10, narrow(SECOND));
    let (used, overflowed) = overload(&mut world);
    assert!(used > 0.5 && overflowed == 0.0);
    assert!(world.lateness(Urgent, 0.5) < 50 * MS && world.lateness(Urgent, 0.99) < 250 * MS);
    assert!(world.link(SENDER, PEER).slowdowns[Slowdown::Queue as usize] > 0);
}

#[test]
fn where_a_queue_is_too_shallow_to_show_loss_slows_the_link() {
    let mut world = World::connected(10, narrow(15 * MS));
    let (used, overflowed) = overload(&mut world);
    assert!(used > 0.5 && overflowed < 0.15, "more than half would overflow unchecked");
    assert!(world.lateness(Urgent, 0.9) < 50 * MS);
    assert!(world.link(SENDER, PEER).slowdowns[Slowdown::Loss as usize] > 0);
}

/// Others' traffic overflows the line for a while, however far we slow down. Then it only takes a part.
#[test]
fn loss_that_was_not_ours_for_a_while_excuses_none_that_we_cause_later() {
    let mut world = World::connected(10, narrow(15 * MS));
    world.work(5 * SECOND, 11_000);
    world.conditions.loss = 0.4;
    world.work(6 * SECOND, 11_000);
    world.conditions = narrow(15 * MS);
    world.conditions.uplink.as_mut().unwrap().bytes_per_second = 0.6 * LINE;
    let (used, overflowed) = overload(&mut world);
    assert!(used > 0.3 && overflowed < 0.15, "{used} of the line, and {overflowed} overflowed");
}

#[test]
fn a_line_that_is_both_lossy_and_full_is_not_overrun() {
    let mut world = World::connected(10, Conditions { loss: 0.1, ..narrow(15 * MS) });
    let (used, overflowed) = overload(&mut world);
    assert!(used > 0.3 && overflowed < 0.1, "{used} of the line, and {overflowed} overflowed");
}

#[test]
fn a_queue_that_others_keep_up_does_not_starve_a_link() {
    let mut world = World::connected(2, Conditions::default());
    world.work(2 * SECOND, 20_000);
    world.conditions.longer = 100 * MS;
    world.work(20 * SECOND, 20_000);
    assert!(world.link(SENDER, PEER).bytes_per_second >= 160_000, "of 400,000 offered");
}

#[test]
fn the_rate_comes_back_within_seconds_of_the_line() {
    let mut world = World::connected(10, narrow(50 * MS));
    overload(&mut world);
    world.conditions.uplink = None;
    world.work(8 * SECOND, 11_000);
    assert!((1..10).all(|id| world.link(SENDER, ValidatorId(id)).bytes_per_second > 300_000));
}

#[test]
fn a_pause_on_the_way_costs_no_rate() {
    let mut world = World::connected(10, Conditions::default());
    world.work(2 * SECOND, 10_000);
    for queue in [40, 60, 80, 100, 120, 0] {
        world.conditions.longer = queue * MS;
        world.work(100 * MS, 10_000);
    }
    world.work(SECOND, 10_000);
    let link = world.link(SENDER, PEER);
    assert_eq!((link.slowdowns[Slowdown::Queue as usize], link.bytes_per_second), (0, 12_500_000));
}

/// chrony's top speed.
const SLEWS: [f64; 2] = [-1.0 / 12.0, 1.0 / 12.0];

#[test]
fn a_clock_that_is_slewed_slows_no_link_at_either_end() {
    for (slew, local) in SLEWS.into_iter().flat_map(|slew| [(slew, false), (slew, true)]) {
        let mut world = World::connected(4, Conditions { local, ..Conditions::default() });
        for (slew, length) in [(0.0, 2), (slew, 10), (0.0, 3)] {
            world.conditions.slew = slew;
            world.work(length * SECOND, 10_000);
        }
        for link in [world.link(SENDER, PEER), world.link(PEER, SENDER)] {
            assert_eq!(link.slowdowns[Slowdown::Queue as usize], 0, "at a slew of {slew}");
        }
        assert!(world.lateness(Prompt, 1.0) < 50 * MS);
    }
}

#[test]
fn a_true_queue_is_kept_short_after_a_slew() {
    for slew in SLEWS {
        let mut world = World::connected(10, Conditions { slew, ..narrow(SECOND) });
        world.work(5 * SECOND, 1_000);
        world.conditions.slew = 0.0;
        let (used, overflowed) = overload(&mut world);
        assert!(used > 0.5 && overflowed == 0.0);
        assert!(world.lateness(Urgent, 0.5) < 50 * MS);
    }
}

#[test]
fn a_stated_rate_is_shared_evenly_and_never_overflows_a_policer() {
    let mut world = World::connected(10, narrow(15 * MS));
    world.reconfigure(|config| config.tuning.uplink_mbit = NonZeroU32::new(7));
    let (used, overflowed) = overload(&mut world);
    assert!(used > 0.65 && overflowed == 0.0);
    let sent = (1..10).map(|id| world.link(SENDER, ValidatorId(id)).bytes_sent);
    assert!(sent.clone().max().unwrap() < sent.min().unwrap() * 11 / 10);
}

#[test]
fn one_link_may_use_all_of_a_stated_rate() {
    let mut world = World::connected(10, Conditions::default());
    world.reconfigure(|config| config.tuning.uplink_mbit = NonZeroU32::new(8));
    world.send_to([PEER], 2_000_000, Bulk);
    assert!(world.time_until(|world| world.delivered(Bulk).count() == 1) < 3 * SECOND);
}

/// Three of these links may be slow because their peers lie, and the fourth by bad luck.
#[test]
fn the_slow_links_of_all_faulty_peers_and_one_more_make_no_backlog() {
    let is_ever_slowed = |world: &mut World, tenths| {
        let slowed = (0..tenths).filter(|_| {
            world.work(100 * MS, 25_000);
            world.backlog().is_slowed
        });
        slowed.count() > 0
    };
    let mut world =
        World::connected(10, Conditions { narrow_only_up_to: Some(4), ..narrow(SECOND) });
    assert!(!is_ever_slowed(&mut world, 100));
    let slowed = (1..10).map(|id| world.link(SENDER, ValidatorId(id)).last_slowdown.is_some());
    assert!(slowed.eq((1..10).map(|id| id <= 4)));
    let rates = (1..10).map(|id| world.link(SENDER, ValidatorId(id)).bytes_per_second);
    assert!(rates.map(|rate| rate < 500_000).eq((1..10).map(|id| id <= 4)));
    assert!(world.backlog().wait < 10 * MS);

    world.conditions.narrow_only_up_to = None;
    for _ in 0..3 {
        assert!(is_ever_slowed(&mut world, 50) && world.backlog().wait > SECOND);
    }
}

#[test]
fn batches_wait_for_a_full_line_and_are_not_thrown_away() {
    let mut world = World::connected(10, narrow(100 * MS));
    world.work(4 * SECOND, 11_000);
    world.time_until(|world| world.undelivered(Prompt) == 0);
    assert!(world.lateness(Prompt, 1.0) > 3 * SECOND);
}
