//! What arrives, and in which order, while the links are up.

use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tallyrun_net::{Budget, DelayProfile, MAX_FRAME_BYTES, Payer, Trouble, WaitReason};
use tallyrun_protocol::Urgency::{Bulk, Lazy, Prompt, Urgent};
use tallyrun_protocol::ValidatorId;

use crate::mesh::{ACCEPTOR, DIALLER, connected, until};

#[tokio::test]
async fn a_broadcast_reaches_everybody_else_under_its_senders_name() {
    for read_interval_ms in [0, 3] {
        let mut nodes =
            connected::<5>(|it| it.tuning.read_interval_ms = Some(read_interval_ms)).await;
        for (id, node) in (0..).zip(&nodes) {
            node.sender.broadcast(vec![id].into(), Lazy);
        }
        for (me, node) in (0..).zip(&mut nodes) {
            let mut senders = Vec::new();
            for _ in 0..4 {
                let (from, frame) = node.next().await;
                assert_eq!(frame, vec![from.0 as u8]);
                senders.push(from.0);
            }
            senders.sort();
            assert!(senders.into_iter().eq((0..5).filter(|id| *id != me)));
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn frames_of_every_size_arrive_whole_and_bulk_frames_in_order() {
    for (read_interval_ms, urgencies) in [(0, [Prompt, Lazy]), (3, [Urgent; 2]), (3, [Bulk; 2])] {
        let [a, mut b] = connected(|it| it.tuning.read_interval_ms = Some(read_interval_ms)).await;
        let pattern: Bytes = (0..=MAX_FRAME_BYTES).map(|n| (n % 251) as u8).collect();
        let mut sizes = [0, 1, 16383, 65532, 65533, 100_000, 2, MAX_FRAME_BYTES];
        a.sender.send(ACCEPTOR, pattern.clone(), Prompt);
        a.sender.send(ValidatorId(9), "to nobody".into(), Prompt);
        for (size, urgency) in sizes.into_iter().zip(urgencies.into_iter().cycle()) {
            a.sender.send(ACCEPTOR, pattern.slice(..size), urgency);
        }
        let mut frames = Vec::new();
        for _ in sizes {
            frames.push(b.next().await);
        }
        if urgencies[0] != Bulk {
            sizes.sort();
            frames.sort_by_key(|(_, frame)| frame.len());
        }
        assert!(frames == sizes.map(|size| (DIALLER, pattern.slice(..size))));
    }
}

#[tokio::test]
async fn a_vote_overtakes_bulk_data_that_is_already_on_its_way() {
    let [a, mut b] = connected(|it| it.tuning.uplink_mbit = NonZeroU32::new(32)).await;
    a.sender.send(ACCEPTOR, vec![0; MAX_FRAME_BYTES].into(), Bulk);
    until(|| b.link(DIALLER).bytes_received > 100_000).await;
    a.sender.send(ACCEPTOR, "vote".into(), Urgent);
    assert!(b.next().await.1 == "vote");
}

#[tokio::test]
async fn a_peer_that_takes_nothing_costs_bounded_memory_and_delays_nobody() {
    let [a, stuck, mut c] = connected(|_| {}).await;
    let megabyte = Bytes::from(vec![0; 1 << 20]);
    for _ in 0..150 {
        a.sender.broadcast(megabyte.clone(), Prompt);
        assert_eq!(c.next().await.1.len(), megabyte.len());
    }
    assert!(a.link(ACCEPTOR).frames_dropped > 0);
    assert!(a.link(ACCEPTOR).queued_bytes < 34 << 20);
    assert!(stuck.link(DIALLER).bytes_received < 4 << 20);
}

#[tokio::test]
async fn a_flooder_is_held_to_its_budget_and_others_are_heard() {
    let [flooder, mut b, c] = connected(|_| {}).await;
    let idle = b.link(DIALLER).usage.time;
    (0..100).for_each(|_| flooder.sender.send(ACCEPTOR, vec![0; 100].into(), Urgent));
    until(|| b.link(DIALLER).frames_received == 100).await;
    assert!(b.link(DIALLER).usage.time > idle);

    b.receiver.budget().lock().charge(
        Payer::Peer(DIALLER),
        Duration::from_secs(3_600),
        Instant::now(),
    );
    (0..10_000).for_each(|_| flooder.sender.send(ACCEPTOR, vec![0; 100].into(), Urgent));
    until(|| flooder.link(ACCEPTOR).frames_sent == 10_100).await;
    c.sender.send(ACCEPTOR, "vote".into(), Urgent);
    while b.next().await.1 != "vote" {}
    let waits = b.link(DIALLER).usage.waits[WaitReason::OverShare as usize];
    assert_eq!((b.link(DIALLER).frames_received, waits > 0), (100, true));
}

/// With so many strangers using their shares, one long frame takes more than its sender's.
#[tokio::test]
async fn the_time_that_a_flood_takes_is_what_makes_its_sender_wait() {
    let [flooder, b] = connected(|_| {}).await;
    for other in (2..100).map(ValidatorId) {
        b.receiver.budget().lock().charge(
            Payer::StrangersAt(other),
            Duration::from_secs(3_600),
            Instant::now(),
        );
    }
    flooder.sender.send(ACCEPTOR, vec![0; MAX_FRAME_BYTES].into(), Bulk);
    until(|| b.link(DIALLER).usage.waits[WaitReason::OverShare as usize] > 0).await;
    assert_eq!(b.link(DIALLER).frames_received, 0);
}

#[tokio::test]
async fn a_paused_peer_is_read_later_and_loses_nothing() {
    let [a, mut b] = connected(|_| ()).await;
    let end = Instant::now() + Duration::from_millis(300);
    let cost = Budget::BURST + Duration::from_millis(300);
    b.receiver.budget().lock().charge_whole(Payer::Peer(DIALLER), cost, Instant::now());
    a.sender.send(ACCEPTOR, "vote".into(), Urgent);
    assert_eq!(b.next().await.1, "vote");
    assert!(Instant::now() >= end);
}

#[tokio::test]
async fn a_frame_over_the_limit_costs_the_connection() {
    for urgency in [Prompt, Bulk] {
        let [a, b] = connected(|it| it.max_frame_bytes = 1_000).await;
        a.sender.send(ACCEPTOR, vec![0; 1_001].into(), urgency);
        until(|| b.link(DIALLER).connections > 1).await;
        assert_eq!(b.link(DIALLER).frames_received, 0);
    }
}

#[tokio::test]
async fn injected_delays_hold_frames_back() {
    let [a, mut b] = connected(|it| it.delays = DelayProfile::Continents.into()).await;
    let sent = Instant::now();
    a.sender.send(ACCEPTOR, "vote".into(), Urgent);
    b.next().await;
    assert!(sent.elapsed() >= Duration::from_millis(75));
}

#[tokio::test]
async fn a_paused_peer_that_overflows_its_socket_costs_another_no_packet() {
    let [flooder, mut b, c] = connected(|_| ()).await;
    b.receiver.budget().lock().charge(
        tallyrun_net::Payer::Peer(DIALLER),
        Duration::from_secs(3_600),
        Instant::now(),
    );
    flooder.sender.send(ACCEPTOR, vec![0; MAX_FRAME_BYTES].into(), Prompt);
    until(|| flooder.link(ACCEPTOR).bytes_sent > 10 << 20).await;
    c.sender.send(ACCEPTOR, "vote".into(), Urgent);
    assert_eq!(b.next().await, (ValidatorId(2), "vote".into()));
    assert_eq!(c.link(ACCEPTOR).packets_lost, 0);
}

#[tokio::test]
async fn a_peer_can_be_named_by_its_host() {
    connected::<2>(|config| {
        config.validators[1].as_mut().unwrap().1 =
            config.validators[1].clone().unwrap().1.replace("127.0.0.1", "localhost");
    })
    .await;
}

#[tokio::test]
async fn a_peer_whose_datagrams_are_junk_gets_no_new_link_for_longer_each_time() {
    let [liar, mut b, c, _d] = connected(|_| ()).await;
    liar.sender.black_holes().tamper(ACCEPTOR, Box::new(|_| vec![vec![9; 20].into()]));
    let began = Instant::now();
    until(|| b.link(DIALLER).usage.waits[WaitReason::CutOff as usize] >= 2).await;
    assert!(began.elapsed() >= Duration::from_secs(1));
    until(|| b.link(DIALLER).trouble == Some(Trouble::CutOff)).await;
    c.sender.send(ACCEPTOR, "vote".into(), Urgent);
    assert_eq!(b.next().await, (ValidatorId(2), "vote".into()));
}
