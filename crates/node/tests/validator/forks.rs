//! A validator with evidence of another chain answers nobody, says why, and remembers it.

use std::{fs, time::Duration};

use tallyrun_consensus::Record;
use tallyrun_node::{Hooks, check_backup, choose_chain, confirm};
use tallyrun_protocol::{
    Decision, Digest, Envelope, Height, Reconfiguration, Transaction, ValidatorId,
    api::{Code, Fate, Status},
    development,
};
use tallyrun_store::{Config, Reader, Store};

use crate::{
    founders::copy,
    network::Network,
    snapshots::{frequent, snapshot_above},
};

fn says(words: &str) -> impl Fn(&Status) -> bool {
    move |status| status.health.reason.as_ref().is_some_and(|it| it.contains(words))
}

async fn end_the_epoch(network: &Network) {
    let change = Reconfiguration::SetParameters { parameters: network.layout.genesis.parameters };
    let decision = Decision::Reconfigure { change }.into();
    let motion = network.sign([Transaction::Propose { decision }], &development::governor_key());
    network.settle(0, &motion).await;
    network.until(0, |status| status.epoch.0 == 1).await;
}

/// Validator 3 is stopped, and alone has the payment. The others have gone on beyond its last height.
async fn second_chain() -> (Network, Envelope, Height) {
    let mut network = Network::lay_out(4);
    let data = [0, 1, 2].map(|other| network.config(other).data.clone());
    data.iter().for_each(|data| copy(data, &data.with_extension("backup")));
    network.start_the_rest().await;
    let payment = network.payment(25, 100_000);
    network.settle(3, &payment).await;
    let last = network.until(3, |_| true).await.proposed;
    (0..4).for_each(|validator| network.stop(validator));
    for (other, data) in data.iter().enumerate() {
        fs::remove_dir_all(data).unwrap();
        fs::rename(data.with_extension("backup"), data).unwrap();
        network.config(other).history = frequent();
        confirm(network.config(other)).unwrap();
        network.start(other, Hooks::default());
    }
    while network.settle(0, &network.payment(1, 100_000)).await.height() < last + 20 {}
    (network, payment, last)
}

#[tokio::test]
async fn one_whose_epoch_the_other_chain_has_ended_takes_no_snapshot_of_that() {
    let (mut network, _, last) = second_chain().await;
    end_the_epoch(&network).await;
    snapshot_above(&mut network, 0, last + 20).await;
    network.start(3, Hooks::default());
    network.until(3, says("does not lead to the proven end")).await;
    network.stop(3);
    network.config(3).history.max_replay_mib = 0;
    network.start(3, Hooks::default());
    // It would ask for offers each second.
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert!(network.until(3, |_| true).await.executed < last + 20);
}

#[tokio::test]
async fn the_only_one_with_a_payment_that_the_others_have_lost_says_so_and_answers_no_more() {
    let (mut network, payment, _) = second_chain().await;
    network.start(3, Hooks::default());
    network.until(3, says("has a rival")).await;
    // The others' end of the epoch clears nothing, and alone it has nothing but its memory.
    end_the_epoch(&network).await;
    (0..4).for_each(|validator| network.stop(validator));
    network.start(3, Hooks::default());
    assert!(says("differs from another")(&network.until(3, |_| true).await));
    let path = format!("/v1/envelopes/{}?wait=none", payment.id());
    assert_eq!(network.get::<Fate>(3, &path).await, Err(Code::Diverged));
}

/// Retired keys can show a rival to a validator that has not heard of their epoch's end.
#[tokio::test]
async fn a_fork_is_forgotten_once_the_end_of_its_epoch_proves_the_own_block() {
    let mut network = Network::running(4).await;
    let own = *network.settle(3, &network.payment(25, 100_000)).await.proof.checkpoint();
    network.stop(3);
    let note = network.config(3).data.join(format!("FORKED-rival-0-{}-{}", own.height, own.block));
    fs::write(&note, "").unwrap();
    network.start(3, Hooks::default());
    network.until(3, says("has a rival")).await;

    end_the_epoch(&network).await;
    network.until(3, |status| status.health.healthy).await;
    assert!(!note.exists());
    network.stop(0);
    network.settle(3, &network.payment(1, 100_000)).await;
}

#[tokio::test]
async fn a_folder_that_has_stored_another_chains_qc_goes_on_from_its_own_once_it_is_chosen() {
    let mut network = Network::lay_out(1);
    network.start_the_rest().await;
    let envelope = network.payment(25, 100_000);
    let paid = network.settle(0, &envelope).await;
    let (config, name) = (network.config(0).clone(), network.layout.genesis.network());
    assert!(choose_chain(&config).is_err(), "it is running");
    network.stop(0);

    let (mut store, disk) = Store::open(&config.data, Config::new(name, ValidatorId(0))).unwrap();
    let mut safety = disk.safety.unwrap();
    let rival = safety.certificates.qc.as_mut().unwrap();
    let own = rival.clone();
    (rival.view, rival.block) = (own.view + 1_000, Digest::ZERO);
    safety.closed = own.view + 1_002;
    store.append(&Record::Safety(safety)).unwrap();
    store.disk().sync().unwrap();
    drop(store);
    assert!(check_backup(&config, &config.data).is_err());

    assert!(choose_chain(&config).unwrap().has_forgotten);
    assert!(!choose_chain(&config).unwrap().has_forgotten);
    let stored = Reader::inspect_tip(&config.data, name).unwrap().safety.unwrap();
    assert_eq!(stored.certificates.qc, Some(own));
    assert_eq!(fs::read(config.data.join("ORIGIN")).unwrap(), b"", "it counts as a copy");
    confirm(&config).unwrap();
    network.start_the_rest().await;
    assert_eq!(network.settle(0, &envelope).await.height(), paid.height());
    network.settle(0, &network.payment(1, 100_000)).await;
}
