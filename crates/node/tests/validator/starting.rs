//! What keeps a validator from starting is said in one line.

use std::net::{TcpListener, UdpSocket};

use tallyrun_consensus::Message;
use tallyrun_node::{Config, Hooks, KeyFile, Node, Purpose, init};

use crate::{network::Network, sieve::sieve};

fn assert_refuses(config: &Config, words: &str) {
    let error = format!("{:#}", Node::start(config.clone(), Hooks::default()).err().unwrap());
    assert!(error.contains(words) && error.lines().count() == 1, "{error}");
}

#[test]
fn a_port_in_use_and_a_folder_in_use_are_named() {
    let mut network = Network::lay_out(1);
    let config = network.config(0).clone();
    for address in [config.api.listen, config.peers.listen] {
        let _squatter = TcpListener::bind(address).unwrap();
        assert_refuses(&config, &format!("{address} is already in use"));
    }
    let squatter = UdpSocket::bind(config.peers.listen).unwrap();
    assert_refuses(&config, &format!("{} is already in use", config.peers.listen));
    drop(squatter);
    network.start(0, Hooks::default());
    assert_refuses(&config, "another process is using");
}

#[test]
fn files_that_do_not_belong_together_are_named() {
    let mut network = Network::lay_out(2);
    let (config, other) = (network.config(0).clone(), network.config(1).clone());
    let stranger = config.key.with_file_name("stranger.key");
    KeyFile::generate(Purpose::Validator).write(&stranger).unwrap();
    assert_refuses(&Config { key: stranger, ..config.clone() }, "is no validator's");
    assert_refuses(&Config { genesis: config.key.clone(), ..config.clone() }, "is not a genesis");
    assert_refuses(&Config { data: other.data, ..config.clone() }, "instead of \"validator 0\"");
    assert!(init(&config).unwrap_err().to_string().contains("already holds"));
}

#[tokio::test]
async fn a_wiped_validator_of_a_live_network_gets_no_first_state() {
    let mut network = Network::running(4).await;
    network.settle(0, &network.payment(25, 100_000)).await;
    for validator in [0, 3] {
        network.stop(validator);
        let config = network.config(validator).clone();
        std::fs::remove_dir_all(&config.data).unwrap();
        let outcome = tokio::task::spawn_blocking(move || init(&config)).await.unwrap();
        assert!(outcome.unwrap_err().to_string().contains("has already started"));
        assert!(!network.config(validator).data.exists());
        network.start_the_rest().await;
    }
}

#[tokio::test]
async fn a_network_has_started_even_if_all_its_views_have_timed_out() {
    let mut network = Network::lay_out(4);
    for peer in 0..3 {
        network.start(peer, sieve(|message, _| !matches!(message, Message::Proposal(_))));
    }
    network.until(0, |status| status.timeouts > 0).await;
    let config = network.config(3).clone();
    std::fs::remove_dir_all(&config.data).unwrap();
    let outcome = tokio::task::spawn_blocking(move || init(&config)).await.unwrap();
    assert!(outcome.unwrap_err().to_string().contains("has already started"));
}

#[tokio::test]
async fn there_is_no_first_state_beside_a_peer_in_doubt() {
    let mut network = Network::running(4).await;
    (0..4).for_each(|validator| network.stop(validator));
    for lost in [0, 1] {
        std::fs::remove_dir_all(&network.config(lost).data).unwrap();
    }
    std::fs::write(network.config(2).data.join("ORIGIN"), "of a copy").unwrap();
    for peer in [1, 2] {
        network.start(peer, Hooks::default());
        let config = network.config(0).clone();
        let outcome = tokio::task::spawn_blocking(move || init(&config)).await.unwrap();
        let error = outcome.unwrap_err().to_string();
        assert!(error.contains(&format!("validator {peer} is running")), "{error}");
        assert!(!network.config(0).data.exists());
        network.stop(peer);
    }
}

/// Another genesis is refused just as another wire version is.
#[tokio::test]
async fn there_is_no_first_state_beside_a_peer_that_refuses_a_link() {
    let (mut ours, mut theirs) = (Network::lay_out(4), Network::with_accounts(4, 2_000));
    theirs.start(1, Hooks::default());
    let mut config = ours.config(0).clone();
    config.peers = theirs.config(0).peers.clone();
    std::fs::remove_dir_all(&config.data).unwrap();
    let outcome = tokio::task::spawn_blocking(move || init(&config)).await.unwrap();
    let error = outcome.unwrap_err().to_string();
    assert!(error.contains("validator 1 is running but refuses"), "{error}");
    assert!(!ours.config(0).data.exists());
}

/// Two begin together, and the others as those are halfway and as they end.
#[tokio::test]
async fn founders_get_their_first_states_side_by_side_and_need_no_confirmation() {
    let mut network = Network::lay_out(4);
    std::thread::scope(|scope| {
        for (founder, delay_ms) in [0, 0, 2_000, 3_950].into_iter().enumerate() {
            let config = network.config(founder).clone();
            std::fs::remove_dir_all(&config.data).unwrap();
            scope.spawn(move || {
                std::thread::sleep(std::time::Duration::from_millis(delay_ms));
                assert_eq!(init(&config).unwrap(), 0, "no founder can vouch for another");
            });
        }
    });
    network.start_the_rest().await;
    network.settle(0, &network.payment(1, 100_000)).await;
}
