//! A snapshot on the disk is complete in itself, and nothing depends on one that is not there yet.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use tallyrun_consensus::Message;
use tallyrun_node::Hooks;
use tallyrun_protocol::{
    CertifiedResult, Envelope, ValidatorId,
    api::{Code, Fate, Status},
};

use crate::{
    gaps::start_by_snapshot,
    network::{Network, eventually},
    sieve::sieve,
    snapshots::{frequent, running, snapshot_above},
};

/// Leaves validator 3 as a crash just after saving a snapshot would: the snapshot is certified, no
/// block carries its certificate, and no new certificate comes. The envelope is from before it.
async fn restarted_with_a_certificate_that_no_block_carries() -> (Network, Envelope, CertifiedResult)
{
    let mut network = Network::lay_out(4);
    let endorsing = Arc::new(AtomicBool::new(true));
    for peer in 0..3 {
        let endorsing = endorsing.clone();
        let to_3_alone = move |message: &Message, to| {
            !matches!(message, Message::Endorsement(_))
                || to == ValidatorId(3) && endorsing.load(Relaxed)
        };
        network.start(peer, sieve(to_3_alone));
    }
    let keeps_them =
        |message: &Message, _| !matches!(message, Message::Endorsement(_) | Message::Proposal(_));
    network.config(3).history = frequent();
    network.start(3, sieve(keeps_them));

    let envelope = network.payment(25, 100_000);
    let result = network.settle(3, &envelope).await;
    snapshot_above(&mut network, 3, result.height()).await;
    endorsing.store(false, Relaxed);
    network.stop(3);
    network.start(3, sieve(keeps_them));
    (network, envelope, result)
}

#[tokio::test]
async fn an_envelope_sent_again_just_after_a_start_gets_its_certified_result() {
    let (network, envelope, before) = restarted_with_a_certificate_that_no_block_carries().await;
    let answer = eventually(async || {
        let answer = network.submit(3, "certified", envelope.bytes()).await;
        Some(answer).filter(|it| *it != Err(Code::CatchingUp))
    });
    match answer.await {
        Ok(Fate::Certified(after)) => assert_eq!(after.result, before.result),
        other => panic!("not certified: {other:?}"),
    }
}

#[tokio::test]
async fn a_snapshot_is_offered_after_a_restart_though_no_block_carries_its_certificate() {
    let (mut network, _, result) = restarted_with_a_certificate_that_no_block_carries().await;
    network.stop(2);
    fs::remove_dir_all(&network.config(2).data).unwrap();
    start_by_snapshot(&mut network, 2, result.height()).await;
}

#[tokio::test]
async fn a_fetched_snapshot_is_on_the_disk_before_the_chain_goes_on_from_it() {
    let mut network = running(frequent()).await;
    network.stop(3);
    let beyond = network.settle(0, &network.payment(25, 100_000)).await.height();
    for peer in 0..3 {
        snapshot_above(&mut network, peer, beyond).await;
    }
    network.config(3).history = Default::default();
    let (first, saved) = start_by_snapshot(&mut network, 3, beyond).await;
    assert_eq!(saved.map(|saved| saved + 1), Some(first));
}

fn says(words: &'static str) -> impl Fn(&Status) -> bool {
    move |status| status.health.reason.as_ref().is_some_and(|reason| reason.contains(words))
}

#[tokio::test]
async fn a_validator_that_is_stuck_says_what_it_waits_for() {
    let mut network = Network::lay_out(4);
    for peer in 0..3 {
        network.start(peer, sieve(|message, _| !matches!(message, Message::Endorsement(_))));
    }
    network.until(0, says("waiting for 3 validators to execute and endorse height")).await;
    network.start(3, sieve(|message, _| !matches!(message, Message::FetchBlocks { .. })));
    network.until(3, says("waiting for block 1, or for a peer to offer a later snapshot")).await;
    network.stop(3);
    network.start(3, Hooks::default());
    network.until(3, |status| status.executed.0 > 0).await;
}

#[tokio::test]
async fn validators_that_are_connected_but_commit_nothing_name_the_view_that_they_wait_in() {
    let mut network = Network::lay_out(4);
    for peer in 0..4 {
        network.start(peer, sieve(|message, _| !matches!(message, Message::Proposal(_))));
    }
    network.until(0, says("is waiting for a block from validator")).await;
}
