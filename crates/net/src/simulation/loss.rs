//! What lost and reordered packets cost.

use tallyrun_protocol::Urgency::{Bulk, Lazy, Prompt, Urgent};

use super::world::{Conditions, MS, PEER, SECOND, SENDER, World};

/// Ten validators' traffic at 40,000 transactions a second, from the moment that the links are up.
fn work(conditions: Conditions) -> World {
    let mut world = World::connected(4, conditions);
    world.work(20 * SECOND, 12_000);
    world.run(2 * SECOND);
    assert_eq!((world.undelivered(Urgent), world.undelivered(Prompt)), (0, 0));
    world
}

#[test]
fn scattered_losses_cost_no_round_trip_and_no_rate() {
    for (loss, share) in [(0.001, 0.998), (0.01, 0.99)] {
        let world = work(Conditions { loss, ..Conditions::default() });
        assert!(world.lateness(Urgent, share) <= 11 * MS);
        assert!(world.lateness(Prompt, share) <= 11 * MS);
        let link = world.link(SENDER, PEER);
        let measured = link.packets_lost as f64 / link.packets_sent as f64;
        assert!(measured < 3.0 * loss && (loss < 0.01 || measured > loss / 2.0), "{measured}");
        assert!(loss < 0.01 || world.link(PEER, SENDER).repaired_by_parity > 0);
        assert_eq!(link.slowdowns, [0; 2]);
        assert!(link.round_trip.unwrap().abs_diff(200 * MS) <= 2 * MS);
    }
}

#[test]
fn a_burst_of_losses_delays_no_vote_and_loses_no_batch() {
    let world = work(Conditions { bursts: Some((8 * MS, 997 * MS)), ..Conditions::default() });
    assert!(world.lateness(Urgent, 1.0) <= 11 * MS);
    assert!(world.lateness(Prompt, 1.0) <= 400 * MS);
    assert!(world.link(SENDER, PEER).repaired_by_request > 0);
}

#[test]
fn while_every_vote_is_needed_a_longer_burst_costs_none_a_round_trip() {
    let worst = |mute| {
        let mut world = World::connected(4, Conditions::default());
        world.conditions.mute = mute;
        world.run(4 * SECOND);
        world.conditions.bursts = Some((40 * MS, 997 * MS));
        for _ in 0..200 {
            world.send_to([PEER], 200, Urgent);
            world.run(100 * MS);
        }
        world.time_until(|world| world.delivered(Urgent).count() == 200);
        world.lateness(Urgent, 1.0)
    };
    assert!(worst(Some(tallyrun_protocol::ValidatorId(3))) <= 52 * MS);
    assert!(worst(None) > 200 * MS);
}

#[test]
fn reordering_is_not_taken_for_congestion() {
    let world = work(Conditions { reordering: 20 * MS, ..Conditions::default() });
    assert!(world.lateness(Prompt, 1.0) <= 21 * MS);
    assert_eq!(world.link(SENDER, PEER).slowdowns, [0; 2]);
}

#[test]
fn one_packet_in_fifty_lost_still_loses_no_frame() {
    let mut world = World::connected(4, Conditions { loss: 0.02, ..Conditions::default() });
    world.work(20 * SECOND, 1_000);
    world.time_until(|world| world.undelivered(Urgent) + world.undelivered(Prompt) == 0);
    assert!(world.lateness(Urgent, 0.98) <= 11 * MS);
}

#[test]
fn the_longest_frame_needs_no_round_trip_either() {
    let mut world = World::connected(2, Conditions { loss: 0.002, ..Conditions::default() });
    world.broadcast(2 << 20, Prompt);
    assert!(world.time_until(|world| world.undelivered(Prompt) == 0) < 300 * MS);
    assert_eq!(world.link(PEER, SENDER).repaired_by_parity, 1);
}

#[test]
fn history_moves_at_megabytes_a_second_and_delays_no_vote() {
    let mut world = World::connected(2, Conditions { loss: 0.001, ..Conditions::default() });
    (0..24).for_each(|_| world.broadcast(1 << 20, Bulk));
    world.work(3 * SECOND, 1_000);
    assert_eq!(world.undelivered(Bulk), 0);
    assert!(world.lateness(Urgent, 1.0) <= 11 * MS);
}

#[test]
fn bulk_frames_are_read_however_the_packets_split_them() {
    let mut world = World::connected(2, Conditions { loss: 0.01, ..Conditions::default() });
    let sizes = (0..20_000).map(|nth| 8 + nth % 7);
    sizes.clone().for_each(|bytes| world.broadcast(bytes, Bulk));
    world.run(3 * SECOND);
    assert!(world.delivered(Bulk).map(|delivery| delivery.bytes).eq(sizes));
}

#[test]
fn bulk_frames_come_in_order_however_many_packets_are_lost() {
    for loss in [0.01, 0.3] {
        let mut world = World::connected(2, Conditions::default());
        world.conditions.loss = loss;
        let sizes = (0..20_000).map(|nth| if nth % 500 == 0 { 100_000 } else { 8 + nth % 7 });
        sizes.clone().for_each(|bytes| world.broadcast(bytes, Bulk));
        world.time_until(|world| world.deliveries.len() == 20_000);
        assert!(world.delivered(Bulk).map(|delivery| delivery.bytes).eq(sizes));
    }
}

/// Nearly every parcel loses a packet each time, so sending it whole would never get it through.
#[test]
fn heavy_loss_costs_only_the_packets_that_were_lost_and_no_batch() {
    let mut world = World::connected(2, Conditions::default());
    world.conditions.loss = 0.4;
    world.work(10 * SECOND, 30_000);
    world.time_until(|world| world.undelivered(Prompt) == 0);
    assert!(world.link(SENDER, PEER).bytes_sent < 2 * 200 * 30_000);
}

#[test]
fn lazy_frames_share_the_packet_of_a_vote_and_of_its_repeat() {
    let mut world = World::connected(2, Conditions::default());
    world.run(5 * SECOND);
    let sent = |world: &World| world.link(SENDER, PEER).packets_sent;
    let idle = sent(&world);
    world.time_until(|world| sent(world) > idle);
    let before = sent(&world);
    (0..2).for_each(|_| world.broadcast(300, Lazy));
    world.run(50 * MS);
    world.broadcast(200, Urgent);
    world.run(120 * MS);
    assert_eq!((world.deliveries.len(), sent(&world) - before), (3, 2));
}

#[test]
fn a_local_path_gets_no_protection_until_it_has_lost_a_packet() {
    let mut world = World::connected(2, Conditions { local: true, ..Conditions::default() });
    let packets_in_a_second = |world: &mut World| {
        let before = world.link(SENDER, PEER).packets_sent;
        world.work(SECOND, 800);
        world.link(SENDER, PEER).packets_sent - before
    };
    world.work(2 * SECOND, 1_000);
    assert!(packets_in_a_second(&mut world) <= 25);
    world.conditions.cut = [true, false];
    world.work(100 * MS, 1_000);
    world.conditions.cut = [false; 2];
    world.work(SECOND, 1_000);
    assert!(packets_in_a_second(&mut world) >= 35);
    assert_eq!((world.undelivered(Urgent), world.undelivered(Prompt)), (0, 0));
}

#[test]
fn a_vote_and_the_batches_that_ride_with_it_take_one_write_and_one_packet_protects_them() {
    let mut world = World::connected(2, Conditions::default());
    world.work(SECOND, 3_000);
    let (writes, packets) = (world.writes, world.link(SENDER, PEER).packets_sent);
    for batch_bytes in (0..100).map(|nth| 400 + 30 * nth) {
        world.broadcast(batch_bytes, Lazy);
        world.broadcast(140, Urgent);
        world.run(200 * MS);
    }
    let (writes, packets) =
        (world.writes - writes, world.link(SENDER, PEER).packets_sent - packets);
    assert!(writes <= 210 && packets <= 370, "{writes} writes of {packets} packets");
    assert_eq!(world.undelivered(Lazy) + world.undelivered(Urgent), 0);
}
