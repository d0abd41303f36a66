//! Links that fall silent, and peers that go away and come back.

use std::time::{Duration, Instant};

use tallyrun_net::Network;
use tallyrun_protocol::Urgency::Urgent;
use tokio::net::UdpSocket;

use crate::mesh::{ACCEPTOR, DIALLER, Node, any_port, connected, eventually, key, plan, until};

#[tokio::test]
async fn heartbeats_keep_an_idle_link_up() {
    let [a, b] = connected(|_| {}).await;
    // Longer than the silence that would end the link.
    let later = Instant::now() + Duration::from_secs(4);
    until(|| a.link(ACCEPTOR).last_heard > Some(later) && b.link(DIALLER).last_heard > Some(later))
        .await;
    let link = a.link(ACCEPTOR);
    assert_eq!((link.connected, link.connections, link.frames_received), (true, 1, 0));
}

#[tokio::test]
async fn a_silent_link_is_dropped_and_comes_back_without_stale_frames() {
    async fn cut_off(cutter: usize) {
        let ids = [DIALLER, ACCEPTOR];
        let (us, them) = (ids[cutter], ids[1 - cutter]);
        let mut nodes = connected::<2>(|_| {}).await;
        nodes.swap(0, cutter);
        let [mut mute, mut other] = nodes;

        mute.sender.black_holes().set(&[them]);
        mute.sender.send(them, "stale".into(), Urgent);
        other.sender.send(us, "one way".into(), Urgent);
        assert_eq!(mute.next().await.1, "one way");
        until(|| !other.link(us).connected && !mute.link(them).connected).await;

        mute.sender.black_holes().set(&[]);
        until(|| mute.link(them).connected).await;
        mute.sender.send(them, "fresh".into(), Urgent);
        assert_eq!(other.next().await.1, "fresh");
        until(|| other.link(us).unrepaired == 1).await;
        assert_eq!((other.link(us).frames_received, mute.link(them).connections), (1, 2));
    }
    tokio::join!(cut_off(0), cut_off(1));
}

#[tokio::test]
async fn a_restarted_validator_gets_its_port_and_its_links_back() {
    let ([first, second], config) = plan();
    let a = Node::start(first, &config, &key(0));
    let b = Node::start(second, &config, &key(1));
    until(|| a.link(ACCEPTOR).connected).await;
    b.receiver.close().await;
    until(|| !a.link(ACCEPTOR).connected).await;

    let mut b = Node::start(Network::bind(b.address).unwrap(), &config, &key(1));
    until(|| a.link(ACCEPTOR).connected).await;
    a.sender.send(ACCEPTOR, "again".into(), Urgent);
    assert_eq!(b.next().await, (DIALLER, "again".into()));
}

#[tokio::test]
async fn a_newer_connection_replaces_an_older_one() {
    let ([first, second], config) = plan();
    let old = Node::start(first, &config, &key(0));
    let b = Node::start(second, &config, &key(1));
    until(|| b.link(DIALLER).connected).await;
    // As if its machine had lost power: nothing more comes, and nothing is closed.
    old.sender.black_holes().set(&[ACCEPTOR]);

    let mut new = Node::start(any_port(), &config, &key(0));
    until(|| {
        let link = b.link(DIALLER);
        assert!(link.connected, "the old connection was not replaced, but had to time out");
        link.connections == 2
    })
    .await;
    b.sender.send(DIALLER, "welcome".into(), Urgent);
    assert_eq!(new.next().await.1, "welcome");
}

#[tokio::test]
async fn a_dial_that_got_no_answer_does_not_hold_up_the_next() {
    let ([first, second], config) = plan();
    let address = second.local_addr();
    drop(second);
    let tarpit = UdpSocket::bind(address).await.unwrap();
    let a = Node::start(first, &config, &key(0));
    eventually(tarpit.recv(&mut [0; 1500])).await.unwrap();
    drop(tarpit);
    let _b = Node::start(Network::bind(address).unwrap(), &config, &key(1));
    until(|| a.link(ACCEPTOR).connected).await;
}

/// As behind a NAT with a stale entry for the listening port.
#[tokio::test]
async fn a_peer_that_never_answers_is_dialled_from_a_fresh_port() {
    let ([first, second], mut config) = plan();
    let address = second.local_addr();
    drop(second);
    let nat = UdpSocket::bind(address).await.unwrap();
    let mut a = Node::start(first, &config, &key(0));
    eventually(async { while nat.recv_from(&mut [0; 1500]).await.unwrap().1 == a.address {} })
        .await;
    drop(nat);
    config.validators[0].as_mut().unwrap().1 = "127.0.0.1:9".into();
    let b = Node::start(Network::bind(address).unwrap(), &config, &key(1));
    until(|| b.link(DIALLER).connected).await;
    b.sender.send(DIALLER, "vote".into(), Urgent);
    assert_eq!(a.next().await.1, "vote");
}

/// Other systems have only one loopback address.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn dials_come_from_the_listening_address() {
    let observer = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let (_, mut config) = plan::<2>();
    config.validators[1].as_mut().unwrap().1 = observer.local_addr().unwrap().to_string();
    let a = Node::start(Network::bind("127.0.0.9:0".parse().unwrap()).unwrap(), &config, &key(0));
    let (_, from) = eventually(observer.recv_from(&mut [0; 1500])).await.unwrap();
    assert_eq!(from, a.address);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_validator_on_all_addresses_answers_from_the_one_that_was_dialled() {
    for everywhere in ["0.0.0.0:0", "[::]:0"] {
        let ports = [(); 2].map(|()| Network::bind(everywhere.parse().unwrap()));
        // Some machines have no IPv6.
        let [Ok(first), Ok(second)] = ports else { continue };
        let (_, mut config) = plan::<2>();
        config.validators[1].as_mut().unwrap().1 =
            format!("127.0.0.9:{}", second.local_addr().port());
        let a = Node::start(first, &config, &key(0));
        let mut b = Node::start(second, &config, &key(1));
        until(|| a.link(ACCEPTOR).last_heard.is_some()).await;
        a.sender.send(ACCEPTOR, "vote".into(), Urgent);
        assert_eq!(b.next().await.1, "vote");
    }
}
