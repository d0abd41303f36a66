//! A node with an empty disk, and a liar who has a quorum of the first epoch's keys and answers first.

use std::{
    fs,
    io::{Read, Write},
    net::TcpListener,
    sync::mpsc,
    thread,
    time::Instant,
};

use tallyrun_node::{Hooks, Node};
use tallyrun_protocol::{development::validator_keys, *};

use crate::{
    epochs::replace_keys,
    network::{Network, OPENING_CASH, PATIENCE, eventually},
    snapshots::cash,
};

/// Four validators of which none is running, and validator 3 has lost its disk. Also the true end of the
/// first epoch, and another one that is just as well signed.
async fn after_the_first_epoch() -> (Network, EpochChange, EpochChange) {
    let mut network = Network::running(4).await;
    let height = replace_keys(&mut network, 1).await;
    for validator in 0..4 {
        network.until(validator, |status| status.executed >= height).await;
    }
    let true_end = network.get::<Vec<EpochChange>>(0, "/v1/epochs").await.unwrap().remove(0);
    (0..4).for_each(|validator| network.stop(validator));
    fs::remove_dir_all(&network.config(3).data).unwrap();

    let mut false_end = true_end.clone();
    let checkpoint = Checkpoint { block: Digest::ZERO, ..true_end.certificate.checkpoint };
    false_end.certificate = signed_by(&network, [0, 1, 2], checkpoint);
    (network, true_end, false_end)
}

/// With the keys of the first epoch.
fn signed_by(network: &Network, signers: [u16; 3], checkpoint: Checkpoint) -> StateCertificate {
    let digest = Committee::new(&network.layout.genesis).unwrap().digest(checkpoint.statement());
    let signers = signers.map(ValidatorId);
    let signature = bls::Signature::sum(&signers.map(|id| validator_keys(id).voting.sign(&digest)));
    let quorum =
        Aggregate { signers: signers.into_iter().collect(), signature: signature.unwrap() };
    StateCertificate { checkpoint, quorum }
}

/// Takes validator 0's place, and tells of each lie that it has told.
fn lie(network: &mut Network, end: EpochChange) -> mpsc::Receiver<()> {
    let port = TcpListener::bind(network.config(0).peers.listen).unwrap();
    let (told, lies) = mpsc::channel();
    thread::spawn(move || {
        for mut socket in port.incoming().flatten() {
            let _ = socket.read_exact(&mut [0; 40]);
            let _ = socket.write_all(&codec::encode(&vec![&end]));
            if told.send(()).is_err() {
                return;
            }
        }
    });
    lies
}

/// Without validator 3 there is no quorum.
async fn comes_back(network: &mut Network) {
    network.until(3, |status| status.health.healthy).await;
    network.settle(3, &network.payment(1, 100_000)).await;
    assert_eq!(cash(network, 3).await, OPENING_CASH - 2);
}

#[tokio::test]
async fn an_empty_disk_believes_no_other_end_than_the_one_that_is_kept_with_its_key() {
    let (mut network, _, false_end) = after_the_first_epoch().await;
    let lies = lie(&mut network, false_end);
    network.start(3, Hooks::default());
    for _ in 0..2 {
        eventually(async || lies.try_recv().ok()).await;
    }
    [1, 2].into_iter().for_each(|honest| network.start(honest, Hooks::default()));
    comes_back(&mut network).await;
}

#[tokio::test]
async fn an_empty_disk_and_an_old_key_believe_no_other_end_than_the_trusted_one() {
    let (mut network, true_end, false_end) = after_the_first_epoch().await;
    let lies = lie(&mut network, false_end);
    let config = network.config(3);
    fs::remove_dir_all(config.key_epochs()).unwrap();
    config.trusted_checkpoint = Some(true_end.certificate.checkpoint.id());
    assert!(Node::start(config.clone(), Hooks::default()).is_err());
    eventually(async || lies.try_recv().ok()).await;
    (1..4).for_each(|honest| network.start(honest, Hooks::default()));
    comes_back(&mut network).await;
}

#[tokio::test]
async fn a_node_that_was_deceived_says_so_once_it_is_given_the_true_checkpoint() {
    let (mut network, true_end, false_end) = after_the_first_epoch().await;
    let _lies = lie(&mut network, false_end);
    let kept = network.config(3).key_epochs();
    fs::remove_dir_all(&kept).unwrap();
    network.start(3, Hooks::default());
    let proof = kept.join(format!("{}.1", network.layout.genesis.network()));
    eventually(async || proof.exists().then_some(())).await;
    network.stop(3);

    network.start(1, Hooks::default());
    network.config(3).trusted_checkpoint = Some(true_end.certificate.checkpoint.id());
    let refusal = Node::start(network.config(3).clone(), Hooks::default()).err().unwrap();
    assert!(refusal.to_string().contains("did not end as this node remembers"), "{refusal}");
}

/// Shows it another end of the first epoch, and returns whether it has then marked its chain as a second one.
async fn gives_up_for(network: &mut Network, validator: usize, end: &StateCertificate) -> bool {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let id = network.layout.genesis.network();
    let config = network.config(validator);
    let mut question = [&Digest::of("ends", &id).0[..], &1u64.to_le_bytes()].concat();
    question.extend(codec::encode(&vec![end]));
    if let Ok(mut socket) = tokio::net::TcpStream::connect(config.peers.listen).await {
        let _ = socket.write_all(&question).await.and(socket.shutdown().await);
        // It hangs up when it has judged.
        let _ = socket.read_to_end(&mut Vec::new()).await;
    }
    config.key_epochs().join(format!("{id}.forked-0")).exists()
}

#[tokio::test]
async fn another_end_stops_only_a_validator_that_signed_it_with_its_present_key_on_another_chain() {
    let (mut network, true_end, false_end) = after_the_first_epoch().await;
    let end = true_end.certificate.checkpoint;
    network.config(2).trusted_checkpoint = Some(end.id());
    let config = network.config(0).clone();
    let first_ending = {
        let id = network.layout.genesis.network();
        let history = tallyrun_store::Reader::inspect(&config.data, id).unwrap();
        let mut held = (1..=end.height.0).filter_map(|it| history.checkpoint(Height(it)).unwrap());
        held.find(|it| it.ending).unwrap()
    };
    // As if it had started while the epoch was ending, it does not know which ends it has endorsed.
    fs::remove_dir_all(config.data.join("endorsed")).ok();
    let node = Node::start(config.clone(), Hooks::default()).unwrap();
    [1, 2].into_iter().for_each(|validator| network.start(validator, Hooks::default()));

    // It may have endorsed a closing block that did not commit, and a thief can add the other signatures.
    assert!(!gives_up_for(&mut network, 0, &false_end.certificate).await);
    let soonest = signed_by(&network, [0, 1, 2], Checkpoint { time: first_ending.time + 1, ..end });
    assert!(!gives_up_for(&mut network, 0, &soonest).await, "a closing block can be that early");
    for signers in [[0, 1, 2], [0, 2, 3]] {
        let same = signed_by(&network, signers, end);
        assert!(!gives_up_for(&mut network, 0, &same).await, "it is the true end");
    }
    // This one is dated before the chain was ending.
    let early = Checkpoint { time: network.layout.genesis.time, ..end };
    let (signed, mut forged) =
        (signed_by(&network, [0, 1, 2], early), signed_by(&network, [1, 2, 3], early));
    assert!(!gives_up_for(&mut network, 0, &forged).await, "it is not among the signers");
    forged.quorum.signers = signed.quorum.signers.clone();
    assert!(!gives_up_for(&mut network, 0, &forged).await, "its signature is false");
    let no_end = signed_by(&network, [0, 1, 2], Checkpoint { next_epoch: None, ..early });
    assert!(!gives_up_for(&mut network, 0, &no_end).await, "it has endorsed many of that time");
    assert!(!gives_up_for(&mut network, 1, &signed).await, "it has retired that key");
    assert!(!gives_up_for(&mut network, 2, &signed).await, "its operator vouches for its end");
    network.until(0, |status| status.health.healthy).await;
    network.settle(0, &network.payment(1, 100_000)).await;

    let began = Instant::now();
    while !gives_up_for(&mut network, 0, &signed).await {
        assert!(began.elapsed() < PATIENCE, "it goes on");
    }
    // Its key was stolen, and its data is sound.
    let advice = node.stop().unwrap_err().to_string();
    assert!(!advice.contains(config.data.to_str().unwrap()), "{advice}");
    assert!(Node::start(config, Hooks::default()).is_err());
    network.config(0).trusted_checkpoint = Some(end.id());
    network.start(0, Hooks::default());
    network.until(0, |status| status.health.healthy).await;
}

/// The clocks of a second chain may have gone back with its disks, so the true end can have any date.
#[tokio::test]
async fn a_later_end_stops_a_validator_that_knows_it_did_not_sign_that_on_its_own_chain() {
    let mut network = Network::running(4).await;
    network.settle(0, &network.payment(1, 100_000)).await;
    let height = replace_keys(&mut network, 1).await;
    for validator in 0..4 {
        network.until(validator, |status| status.executed >= height).await;
    }
    let ends = network.get::<Vec<EpochChange>>(0, "/v1/epochs").await.unwrap();
    (0..4).for_each(|validator| network.stop(validator));
    network.start_the_rest().await;

    let end = ends[0].certificate.checkpoint;
    let later = signed_by(&network, [0, 1, 2], Checkpoint { time: end.time + 25_000, ..end });
    assert!(!gives_up_for(&mut network, 1, &later).await, "it has retired that key");
    assert!(!gives_up_for(&mut network, 3, &later).await, "it is not among the signers");
    let began = Instant::now();
    while !gives_up_for(&mut network, 0, &later).await {
        assert!(began.elapsed() < PATIENCE, "it goes on");
    }
}

/// The proxy closes both directions as soon as either has ended.
#[tokio::test]
async fn proofs_are_handed_through_a_proxy_that_cannot_close_half_a_connection() {
    let (mut network, ..) = after_the_first_epoch().await;
    let (kept, own) = (network.config(3).key_epochs(), network.config(3).peers.listen);
    fs::remove_dir_all(&kept).unwrap();
    let proxy = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    network.config(0).peers.addresses[3] = proxy.local_addr().unwrap().to_string();
    // It can ask nobody.
    network.config(3).peers.addresses = vec![own.to_string(); 4];
    [3, 0].into_iter().for_each(|validator| network.start(validator, Hooks::default()));
    tokio::spawn(async move {
        loop {
            let (mut near, _) = proxy.accept().await.unwrap();
            let mut far = tokio::net::TcpStream::connect(own).await.unwrap();
            let (mut near, mut far) = (near.split(), far.split());
            tokio::select! {
                _ = tokio::io::copy(&mut near.0, &mut far.1) => {}
                _ = tokio::io::copy(&mut far.0, &mut near.1) => {}
            }
        }
    });
    let proof = kept.join(format!("{}.1", network.layout.genesis.network()));
    eventually(async || proof.exists().then_some(())).await;
}

/// The round of all addresses is too slow for a seat that listens for only a second after its start.
#[tokio::test]
async fn a_silent_seat_is_offered_the_proofs_more_often_than_its_turn_comes() {
    let (mut network, ..) = after_the_first_epoch().await;
    let bind = async || tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (seat, no_seat) = (bind().await, bind().await);
    let addresses = &mut network.config(0).peers.addresses;
    addresses[3] = seat.local_addr().unwrap().to_string();
    addresses.push(no_seat.local_addr().unwrap().to_string());
    network.start(0, Hooks::default());
    // Each round asks both once.
    let mut lead = 0;
    let counting = async {
        while lead < 6 {
            tokio::select! {
                _ = seat.accept() => lead += 1,
                _ = no_seat.accept() => lead -= 1,
            }
        }
    };
    tokio::time::timeout(PATIENCE, counting).await.expect("the seat gets only its turns");
}

#[tokio::test]
async fn a_node_does_not_start_if_the_proofs_with_its_key_are_damaged_or_cannot_be_kept() {
    let (mut network, ..) = after_the_first_epoch().await;
    let mut config = network.config(3).clone();
    let refusal = |config: &tallyrun_node::Config| {
        Node::start(config.clone(), Hooks::default()).err().expect("it has started").to_string()
    };
    let proof = config.key_epochs().join(format!("{}.1", network.layout.genesis.network()));
    fs::write(&proof, &fs::read(&proof).unwrap()[1..]).unwrap();
    assert!(refusal(&config).contains("is missing or damaged"));
    config.key_epochs = Some(config.key_epochs().join("no such folder/epochs"));
    assert!(refusal(&config).contains("name another folder as `key_epochs`"));
}

#[tokio::test]
async fn a_full_disk_beside_the_key_shows_at_the_start_and_not_at_the_end_of_an_epoch() {
    let mut network = Network::lay_out(1);
    let kept = network.config(0).key_epochs();
    fs::create_dir_all(&kept).unwrap();
    std::os::unix::fs::symlink("/dev/full", kept.join("new")).unwrap();
    let refusal = Node::start(network.config(0).clone(), Hooks::default()).err().unwrap();
    assert!(refusal.to_string().contains("No space left"), "{refusal}");
}

/// Neither may need a new block of the disk.
#[tokio::test]
async fn a_restart_and_the_next_proof_use_room_that_was_set_aside_beside_the_key() {
    use std::os::unix::fs::MetadataExt;

    let mut network = Network::running(1).await;
    let kept = network.config(0).key_epochs();
    let room = || {
        let room = fs::metadata(kept.join("new")).expect("no room is set aside");
        assert!(room.len() >= 64 << 10);
        (room.ino(), room.modified().unwrap())
    };
    let before = room();
    network.stop(0);
    network.start_the_rest().await;
    assert_eq!(room(), before);

    crate::epochs::replace_keys(&mut network, 0).await;
    let proof = kept.join(format!("{}.1", network.layout.genesis.network()));
    assert_eq!(fs::metadata(proof).unwrap().ino(), before.0);
    network.stop(0);
    let before = room();
    network.start_the_rest().await;
    assert_eq!(room(), before);
}
