//! Packets that no honest validator sent, or not like that.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tallyrun_protocol::Urgency::{Prompt, Urgent};
use tallyrun_protocol::ValidatorId;

use super::world::{Conditions, MS, PEER, SECOND, SENDER, Uplink, World, address};

#[test]
fn replayed_forged_and_truncated_packets_change_nothing() {
    let (mut world, mut rng) = (World::new(2, Conditions::default()), StdRng::seed_from_u64(1));
    world.recording = Some(Vec::new());
    world.time_until(World::is_connected);
    world.work(2 * SECOND, 5_000);
    let recorded = world.recording.take().unwrap();
    world.run(100 * MS);
    for packet in recorded {
        let [mut forged, mut truncated, mut moved] = [(); 3].map(|()| packet.clone());
        forged.bytes[rng.random_range(0..packet.bytes.len())] ^= 1 << rng.random_range(0..8);
        truncated.bytes.truncate(rng.random_range(0..packet.bytes.len()));
        moved.from.set_port(666);
        [packet, forged, truncated, moved].into_iter().for_each(|it| world.inject(it));
    }
    world.work(10 * SECOND, 5_000);
    world.run(200 * MS);
    assert_eq!((world.undelivered(Urgent), world.undelivered(Prompt)), (0, 0));
    assert_eq!(world.link(PEER, SENDER).connections, 1);
    assert!(world.stray_packets(PEER) > 0);
}

#[test]
fn handshakes_from_forged_addresses_keep_no_validator_out() {
    // First packets that claim to be the sender's, as anybody can make them.
    let mut forge = World::new(2, Conditions { cut: [true; 2], ..Conditions::default() });
    forge.recording = Some(Vec::new());
    for _ in 0..600 {
        forge.restart(SENDER);
        forge.run(50 * MS);
    }
    let mut forged = forge.recording.take().unwrap().into_iter().zip(0..);

    let mut world = World::new(2, Conditions { cut: [true, false], ..Conditions::default() });
    let mut answers = 0;
    for step in 0..60 {
        world.conditions.cut[0] = step < 22;
        world.recording = Some(Vec::new());
        for (mut packet, host) in forged.by_ref().take(10) {
            packet.from = SocketAddr::from(([0x2001, 0xdb8, host, 0, 0, 0, 0, 1], 7000));
            world.inject(packet);
        }
        world.run(50 * MS);
        let sent = world.recording.take().unwrap();
        let to_strangers =
            sent.iter().filter(|it| it.to != address(SENDER) && it.to != address(PEER));
        answers += to_strangers.map(|packet| packet.bytes.len()).sum::<usize>();
    }
    assert!(world.is_connected());
    assert!(answers < 600 * 1_200, "a forger's victim gets less than the forger sent");
}

#[test]
fn a_forged_packet_is_not_counted_and_earns_no_token_that_resets_a_link() {
    let mut world = World::connected(2, Conditions::default());
    world.recording = Some(Vec::new());
    world.work(SECOND, 7_500);
    let mut forged = world.recording.take().unwrap().into_iter().rfind(|it| it.to == address(PEER));
    let forged = forged.as_mut().unwrap();
    // All that is right of it is the connection id.
    forged.bytes.truncate(60);
    for _ in 0..50 {
        (0..20).for_each(|_| world.inject(forged.clone()));
        world.work(100 * MS, 7_500);
    }
    assert_eq!(world.link(SENDER, PEER).slowdowns, [0; 2]);
    assert!(world.link(PEER, SENDER).packets_received <= world.link(SENDER, PEER).packets_sent);

    // The same id is now one that the peer does not know.
    world.restart(PEER);
    (forged.from, world.recording) = (address(ValidatorId(66)), Some(Vec::new()));
    world.inject(forged.clone());
    world.run(SECOND);
    assert!(world.recording.unwrap().iter().all(|it| it.to != forged.from));
}

#[test]
fn a_link_that_strangers_besiege_moves_to_a_fresh_port_and_is_never_down() {
    let mut world = World::connected(2, Conditions::default());
    world.run(SECOND);
    world.move_link(SENDER, PEER);
    for _ in 0..20 {
        world.work(100 * MS, 1_000);
        assert!(world.is_connected());
    }
    assert!(world.route(SENDER, PEER).unwrap().fresh_port.is_some());
    assert_eq!(world.link(PEER, SENDER).connections, 2);
}

/// QUIC would keep every packet that we sent it.
#[test]
fn a_peer_that_reads_nothing_loses_its_connection_whatever_it_reports() {
    for echo_ahead_us in [-500_000, 60_000_000] {
        let mut world = World::connected(2, Conditions::default());
        world.tamper(
            PEER,
            Box::new(move |honest| {
                let stamp = u32::from_le_bytes(honest[..4].try_into().unwrap());
                let report = [0, 0, stamp.wrapping_add_signed(echo_ahead_us), 0, 0, 0, 0];
                vec![
                    [&honest[..8], &[1], report.map(u32::to_le_bytes).as_flattened(), &[0]]
                        .concat()
                        .into(),
                ]
            }),
        );
        world.conditions.cut = [true, false];
        world.work(SECOND, 1_000);
        assert!(world.time_until(|world| !world.link(SENDER, PEER).connected) < 6 * SECOND);
    }
}

/// They say that they have lost everything. One of them may claim instead to have been sent nothing, so
/// that a single packet looks like a large share.
#[test]
fn faulty_peers_reports_of_loss_do_not_slow_the_line() {
    for (batch_bytes, silent) in [(300, None), (12_000, Some(4))] {
        let mut world = World::connected(10, Conditions::default());
        for liar in [4, 8, 9] {
            let lie = move |honest: bytes::Bytes| {
                // These peers send nothing but reports, whose last two numbers are counts of packets.
                let mut report = honest.to_vec();
                report[if silent == Some(liar) { 29 } else { 33 }..37].fill(0);
                vec![report.into()]
            };
            world.tamper(ValidatorId(liar), Box::new(lie));
        }
        for _ in 0..50 {
            world.work(100 * MS, batch_bytes);
            assert!(!world.backlog().is_slowed, "with batches of {batch_bytes} bytes");
        }
    }
}

/// From now on the peer says that it lacks the last 64 parcels of a single shard that it was sent.
fn ask_for_short_parcels_again(world: &mut World, liar: ValidatorId) {
    let parcels = Arc::new(Mutex::new(BTreeSet::new()));
    let seen = parcels.clone();
    world.watch(liar, move |datagram| {
        let number = |at: usize| u32::from_le_bytes(datagram[at..at + 4].try_into().unwrap());
        let (is_shard, parcel, length) = (datagram[8] == 0, number(9), number(13));
        if is_shard && length < 1_100 {
            seen.lock().insert(parcel);
        }
    });
    let lie = move |honest: bytes::Bytes| {
        let parcels = parcels.lock();
        let last = Vec::from_iter(parcels.iter().skip(parcels.len().saturating_sub(64)));
        let mut report = [&honest[..37], &[last.len() as u8]].concat();
        report.extend(last.iter().flat_map(|&&parcel| [parcel, 1]).flat_map(u32::to_le_bytes));
        vec![report.into()]
    };
    world.tamper(liar, Box::new(lie));
}

/// Urgent frames do not wait for the line, which here has a twentieth to spare.
#[test]
fn faulty_peers_cannot_fill_the_line_by_asking_for_urgent_frames_again() {
    let uplink = Some(Uplink { bytes_per_second: 2.8e6, queue: 200 * MS });
    let mut world = World::connected(10, Conditions { uplink, ..Conditions::default() });
    (7..10).for_each(|liar| ask_for_short_parcels_again(&mut world, ValidatorId(liar)));
    for _ in 0..250 {
        world.broadcast(1_000, Urgent);
        for pause in [47 * MS, 53 * MS] {
            world.broadcast(12_000, Prompt);
            world.run(pause);
        }
    }
    assert!(world.link(SENDER, ValidatorId(9)).repaired_by_request > 250);
    assert!(world.lateness(Prompt, 0.99) < 500 * MS, "{:?}", world.lateness(Prompt, 0.99));
}

#[test]
fn a_link_that_could_not_move_to_a_fresh_port_still_comes_back_between_the_peer_ports() {
    let usual = Conditions { only_peer_ports: true, ..Conditions::default() };
    let mut world = World::connected(2, usual);
    world.move_link(SENDER, PEER);
    world.move_link(PEER, SENDER);
    world.conditions.cut = [true; 2];
    world.run(7 * SECOND);
    world.conditions = usual;
    assert!(world.time_until(World::is_connected) < 3 * SECOND);
}
