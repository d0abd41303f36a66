//! Who is kept out, and what a wrong setting is told.

use std::net::SocketAddr;

use tallyrun_net::{Config, Error, Network, WIRE_VERSION};
use tallyrun_protocol::{Digest, SecretKey};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};

use crate::mesh::{ACCEPTOR, DIALLER, Node, any_port, eventually, key, plan, until};

/// Lets two validators try twice to connect through a relay, and returns whether the acceptor and
/// the dialler ever had a link. `edit` may change the dialler's greeting on its way.
async fn attempt(
    (mut dialler, dialler_key): (Config, SecretKey),
    (acceptor, acceptor_key): (Config, SecretKey),
    edit: impl Fn(&mut [u8; 44]),
) -> (bool, bool) {
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    dialler.validators[1].1 = relay.local_addr().unwrap().to_string();
    let a = Node::start(any_port(), &dialler, &dialler_key);
    let b = Node::start(any_port(), &acceptor, &acceptor_key);
    let accepted = || b.link(DIALLER).connections > 0;
    let relaying = async {
        for _ in 0..2 {
            let (mut near, _) = relay.accept().await.unwrap();
            let mut far = TcpStream::connect(b.address).await.unwrap();
            let mut greeting = [0; 44];
            near.read_exact(&mut greeting).await.unwrap();
            edit(&mut greeting);
            far.write_all(&greeting).await.unwrap();
            copy_bidirectional(&mut near, &mut far).await.ok();
        }
    };
    tokio::select! {
        () = relaying => {}
        () = until(accepted) => {}
    }
    (accepted(), a.link(ACCEPTOR).connections > 0)
}

fn honest(id: u16) -> (Config, SecretKey) {
    (plan::<2>().1, key(id))
}

/// One who takes the place `id` with a key of its own.
fn impostor(id: u16) -> (Config, SecretKey) {
    let (mut config, _) = honest(id);
    config.validators[usize::from(id)].0 = key(99).public();
    (config, key(99))
}

#[tokio::test]
async fn the_right_keys_connect_through_the_relay() {
    assert_eq!(attempt(honest(0), honest(1), |_| {}).await, (true, true));
}

#[tokio::test]
async fn an_impostor_is_refused_on_either_side() {
    assert!(!attempt(impostor(0), honest(1), |_| {}).await.0);
    assert_eq!(attempt(honest(0), impostor(1), |_| {}).await, (false, false));
}

#[tokio::test]
async fn another_network_is_refused_even_if_the_greeting_is_forged() {
    let elsewhere = || (Config { network: Digest([8; 32]), ..honest(0).0 }, key(0));
    assert_eq!(attempt(elsewhere(), honest(1), |_| {}).await, (false, false));
    let forge = |greeting: &mut [u8; 44]| greeting[10..42].fill(7);
    assert_eq!(attempt(elsewhere(), honest(1), forge).await, (false, false));
}

#[tokio::test]
async fn another_version_a_wrong_magic_and_an_unknown_id_are_refused() {
    for (at, byte) in [(8, WIRE_VERSION as u8 + 1), (0, b'G'), (42, 1), (43, 200)] {
        let edit = |greeting: &mut [u8; 44]| greeting[at] = byte;
        assert_eq!(attempt(honest(0), honest(1), edit).await, (false, false));
    }
}

#[tokio::test]
async fn idle_strangers_are_displaced_and_keep_no_validator_out() {
    let ([first, second], config) = plan();
    let b = Node::start(second, &config, &key(1));
    let mut strangers = Vec::new();
    for _ in 0..100 {
        strangers.push(TcpStream::connect(b.address).await.unwrap());
    }
    let _a = Node::start(first, &config, &key(0));
    until(|| b.link(DIALLER).connected).await;
    assert!(eventually(strangers[0].read_u8()).await.is_err());
    let still_held = strangers.iter().filter(|it| it.try_read(&mut [0]).is_err()).count();
    assert!((1..50).contains(&still_held), "{still_held} are held");
}

#[tokio::test]
async fn wrong_settings_are_named() {
    let ([first, second], mut config) = plan();
    let taken: SocketAddr = first.local_addr();
    assert!(matches!(Network::bind(taken), Err(Error::PortInUse(address)) if address == taken));
    assert!(matches!(first.start(config.clone(), &key(5)), Err(Error::NotAValidator)));
    config.validators[0].1 = "no-port".into();
    assert!(matches!(second.start(config, &key(1)), Err(Error::Address(0, _))));
}
