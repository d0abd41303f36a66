//! Who is kept out, and what a wrong setting is told.

use std::net::{SocketAddr, UdpSocket};

use socket2::{Domain, Protocol, Socket, Type};
use tallyrun_net::{Config, Error, Network, Trouble};
use tallyrun_protocol::Urgency::Urgent;
use tallyrun_protocol::{Digest, SecretKey};

use crate::mesh::{ACCEPTOR, DIALLER, Node, connected, key, plan, until};

/// Lets two validators, each of which `disguise` may change, try to connect until they do or the
/// dialler is turned away. Returns whether the acceptor and the dialler ever had a link.
async fn attempt(disguise: impl Fn(u16, &mut Config, &mut SecretKey)) -> (bool, bool) {
    let (ports, config) = plan::<2>();
    let mut ids = 0..;
    let [a, b] = ports.map(|port| {
        let id = ids.next().unwrap();
        let (mut config, mut key) = (config.clone(), key(id));
        disguise(id, &mut config, &mut key);
        Node::start(port, &config, &key)
    });
    let accepted = || b.link(DIALLER).connections > 0;
    // A dialler takes its link for made before the acceptor has checked its key.
    let turned_away =
        || a.link(ACCEPTOR).trouble == Some(Trouble::Refused) || a.link(ACCEPTOR).connections > 1;
    until(|| accepted() || turned_away()).await;
    (accepted(), a.link(ACCEPTOR).connections > 0)
}

/// One who takes this place with a key of its own.
fn impostor(place: u16) -> impl Fn(u16, &mut Config, &mut SecretKey) {
    move |id, config, own_key| {
        if id == place {
            *own_key = key(99);
            config.validators[usize::from(id)].as_mut().unwrap().0 = own_key.public();
        }
    }
}

#[tokio::test]
async fn the_right_keys_connect() {
    assert_eq!(attempt(|_, _, _| {}).await, (true, true));
}

#[tokio::test]
async fn an_impostor_is_refused_on_either_side() {
    assert!(!attempt(impostor(0)).await.0);
    assert_eq!(attempt(impostor(1)).await, (false, false));
}

#[tokio::test]
async fn another_network_is_refused_even_if_its_greeting_is_the_same() {
    // The greeting holds only the first bytes of the network's id.
    for differing_byte in [0, 31] {
        let elsewhere = |id, config: &mut Config, _: &mut SecretKey| {
            let Digest(bytes) = &mut config.network;
            bytes[differing_byte] = id as u8;
        };
        assert_eq!(attempt(elsewhere).await, (false, false));
    }
}

#[tokio::test]
async fn a_stranger_who_overflows_the_listening_socket_costs_a_link_no_packet() {
    let [a, mut b] = connected(|_| {}).await;
    let stranger = UdpSocket::bind("127.0.0.1:0").unwrap();
    for _ in 0..20_000 {
        stranger.send_to(&[0x40; 1200], b.address).ok();
    }
    a.sender.send(ACCEPTOR, "vote".into(), Urgent);
    assert_eq!(b.next().await.1, "vote");
    until(|| b.sender.stray_packets() > 0).await;
    assert!(b.sender.stray_packets() < 20_000);
    assert_eq!(a.link(ACCEPTOR).packets_lost, 0);
}

/// A packet misses its link's socket if it goes to another of the machine's addresses, or to the peer
/// port while the link has a fresh one. Other systems have only one loopback address.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_peer_that_writes_to_the_listening_socket_pays_for_that_and_escapes_no_pause() {
    use std::time::{Duration, Instant};

    let ([first, _], mut config) = plan::<2>();
    let second = Network::bind("0.0.0.0:0".parse().unwrap()).unwrap();
    let relay = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let (liar, port) = (first.local_addr(), second.local_addr().port());
    config.validators[0].as_mut().unwrap().1 = "127.0.0.1:1".into();
    config.validators[1].as_mut().unwrap().1 = relay.local_addr().unwrap().to_string();
    let (a, mut b) = (Node::start(first, &config, &key(0)), Node::start(second, &config, &key(1)));
    let (aim, host) = tokio::sync::watch::channel([127, 0, 0, 1]);
    tokio::spawn(async move {
        let mut packet = [0; 1_500];
        while let Ok((length, from)) = relay.recv_from(&mut packet).await {
            let to = if from == liar { (*host.borrow(), port).into() } else { liar };
            relay.send_to(&packet[..length], to).await.unwrap();
        }
    });
    until(|| a.link(ACCEPTOR).last_heard.is_some()).await;

    aim.send([127, 0, 0, 9]).unwrap();
    a.sender.send(ACCEPTOR, "vote".into(), Urgent);
    b.next().await;
    let charged_to_ourselves = b.receiver.budget().lock().usage(ACCEPTOR).time;

    b.receiver.budget().lock().charge(
        tallyrun_net::Payer::Peer(DIALLER),
        Duration::from_secs(3_600),
        Instant::now(),
    );
    let strays = b.sender.stray_packets();
    until(|| {
        a.sender.send(ACCEPTOR, "flood".into(), Urgent);
        b.sender.stray_packets() > strays + 20 || b.link(DIALLER).frames_received > 20
    })
    .await;
    assert_eq!((b.link(DIALLER).frames_received, charged_to_ourselves), (1, Duration::ZERO));
}

/// Sending such an error takes a raw socket, so this shows nothing where those are not allowed.
#[tokio::test]
async fn a_strangers_icmp_errors_cost_a_link_no_packet() {
    let Ok(raw) = Socket::new(Domain::IPV4, Type::RAW, Some(Protocol::ICMPV4)) else { return };
    let [a, mut b] = connected(|_| {}).await;
    // "Port unreachable", which quotes the headers of a packet from the one to the other.
    let mut error = vec![3, 3, 0, 0, 0, 0, 0, 0, 0x45, 0, 0, 28, 0, 0, 0, 0, 64, 17, 0, 0];
    error.extend([127, 0, 0, 1, 127, 0, 0, 1]);
    error.extend([a.address.port(), b.address.port(), 8, 0].map(u16::to_be_bytes).as_flattened());
    let sum: u32 = error.chunks(2).map(|two| u32::from(two[0]) << 8 | u32::from(two[1])).sum();
    error.splice(2..4, (!((sum % 0xffff) as u16)).to_be_bytes());
    for _ in 0..50 {
        raw.send_to(&error, &a.address.into()).unwrap();
        a.sender.send(ACCEPTOR, "vote".into(), Urgent);
        b.next().await;
    }
    assert_eq!(a.link(ACCEPTOR).packets_lost, 0);
}

#[tokio::test]
async fn wrong_settings_are_named() {
    let ([first, second], mut config) = plan();
    let taken: SocketAddr = first.local_addr();
    assert!(matches!(Network::bind(taken), Err(Error::PortInUse(address)) if address == taken));
    assert!(matches!(first.start(config.clone(), &key(5)), Err(Error::NotAValidator)));
    config.validators[0].as_mut().unwrap().1 = "no-port".into();
    assert!(matches!(second.start(config, &key(1)), Err(Error::Address(0, _))));
}
