//! Readers are served while the chain stands still.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use tallyrun_consensus::{ExecuteOn, Message};
use tallyrun_node::Hooks;
use tallyrun_protocol::{
    AssetId, CertifiedAccount, CertifiedBlock, Motion,
    api::{Code, Fate},
};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    time::{sleep, timeout},
};

use crate::{
    deltas::{only_deltas, pay_into_a_delta},
    network::{Network, OPENING_CASH, PATIENCE, PAYER, eventually},
    sieve::sieve,
    snapshots::{cash, restart},
};

fn switched(endorses: &Arc<AtomicBool>, votes: &Arc<AtomicBool>) -> Hooks {
    let (endorses, votes) = (endorses.clone(), votes.clone());
    let passes = move |message: &Message, _| match message {
        Message::Endorsement(_) => endorses.load(Relaxed),
        Message::Vote(_) => votes.load(Relaxed),
        _ => true,
    };
    sieve(passes)
}

#[tokio::test]
async fn reads_go_on_when_a_stall_leaves_committed_blocks_without_a_certificate() {
    let mut network = Network::lay_out(4);
    let [endorses, votes] = [(); 2].map(|()| Arc::new(AtomicBool::new(true)));
    for validator in 0..4 {
        let config = network.config(validator);
        config.consensus.execute_on = [ExecuteOn::Commit, ExecuteOn::Vote][validator % 2];
        config.history = only_deltas();
        // If more than five wait for their certificates, none counts until the next snapshot.
        config.history.delta_period_ms = 2_000.try_into().unwrap();
        network.start(validator, switched(&endorses, &votes));
    }
    network.start_the_rest().await;
    pay_into_a_delta(&mut network, &[0, 1]).await;

    endorses.store(false, Relaxed);
    let envelope = network.payment(10, 100_000);
    let height =
        eventually(async || match network.submit(0, "committed", envelope.bytes()).await {
            Ok(Fate::Committed(receipt)) => Some(receipt.height),
            _ => None,
        })
        .await;
    // So that a delta has been made of blocks that are to be taken back.
    let time = network.until(0, |status| status.committed >= height).await.time;
    for validator in 0..2 {
        network.until(validator, |status| status.time > time + 2_100).await;
    }
    votes.store(false, Relaxed);
    for validator in 0..2 {
        let path = format!("/v1/accounts/{PAYER}");
        let read = network.get::<CertifiedAccount>(validator, &path).await.unwrap();
        assert_eq!(read.state.account.unwrap().balance(AssetId::CASH), OPENING_CASH - 1);
        assert_eq!(cash(&network, validator).await, OPENING_CASH - 1);
        network.client(validator).list::<Vec<Motion>>("/v1/motions", PATIENCE).await.unwrap();
        let later = format!("{path}?min_height={height}&timeout_ms=100");
        assert_eq!(network.get::<CertifiedAccount>(validator, &later).await, Err(Code::Behind));
    }

    endorses.store(true, Relaxed);
    votes.store(true, Relaxed);
    let height = pay_into_a_delta(&mut network, &[0]).await;
    network.stop(0);
    assert!(restart(&mut network, 0).await > height);
    assert_eq!(cash(&network, 0).await, OPENING_CASH - 12);
}

#[tokio::test]
async fn no_stall_makes_a_validator_answer_from_before_its_start() {
    let mut network = Network::lay_out(4);
    let [endorses, votes] = [(); 2].map(|()| Arc::new(AtomicBool::new(true)));
    (0..4).for_each(|validator| network.start(validator, switched(&endorses, &votes)));
    network.start_the_rest().await;
    network.settle(0, &network.payment(1, 100_000)).await;
    endorses.store(false, Relaxed);
    let status = network.until(0, |status| status.committed > status.certified + 5).await;
    network.stop(0);
    network.start(0, switched(&endorses, &votes));
    let path = format!("/v1/accounts/{PAYER}");
    let read =
        async |ms| network.get::<CertifiedAccount>(0, &format!("{path}?timeout_ms={ms}")).await;
    eventually(async || (read(10).await != Err(Code::CatchingUp)).then_some(())).await;
    votes.store(false, Relaxed);
    let height = read(4_000).await.map(|read| read.height());
    assert_eq!(height, Err(Code::Behind), "{} had committed before its start", status.committed);
}

#[tokio::test]
async fn a_stream_of_blocks_outlasts_a_stall() {
    let mut network = Network::lay_out(4);
    network.config(0).api.limits.slow_client_ms = 1_000;
    network.start_the_rest().await;
    let stream = network.send(0, "GET /v1/blocks/stream HTTP/1.0", &[]).await;
    network.stop(2);
    network.stop(3);
    sleep(Duration::from_millis(2_500)).await;
    network.start_the_rest().await;
    let height = network.settle(0, &network.payment(1, 100_000)).await.height();
    let mut lines = BufReader::new(stream).lines();
    loop {
        let line = timeout(PATIENCE, lines.next_line()).await.unwrap().unwrap();
        let block = serde_json::from_str::<CertifiedBlock>(&line.expect("the stream goes on"));
        if block.is_ok_and(|block| block.proof.checkpoint().height == height) {
            break;
        }
    }
}
