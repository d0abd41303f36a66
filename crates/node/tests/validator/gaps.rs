//! History that a validator skipped comes back from its peers.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use tallyrun_consensus::Message;
use tallyrun_node::{Hooks, audit, config::History};
use tallyrun_protocol::{
    Block, Certified, CertifiedBlock, Envelope, Height,
    api::{Code, Fate, Problem},
};

use crate::{
    epochs::replace_keys,
    network::{Network, PATIENCE, eventually},
    sieve::sieve,
    snapshots::{frequent, pruned_past, running, snapshot_above, snapshots},
};

/// Starts a validator that asks for no blocks until it has a peer's snapshot above `beyond`, as if
/// it had been away for too long. Returns the first height that it executes from there, and the
/// newest snapshot that was on its disk at that moment.
pub(crate) async fn start_by_snapshot(
    network: &mut Network,
    validator: usize,
    beyond: Height,
) -> (Height, Option<Height>) {
    network.config(validator).history.max_replay_mib = 0;
    let (data, resumed) = (network.config(validator).data.clone(), Arc::new(AtomicU64::new(0)));
    let (noted, (tell, told)) = (resumed.clone(), std::sync::mpsc::channel());
    let mut last = Height(0);
    let note = move |block: &Block, _: &mut Vec<Envelope>| {
        let jumped = block.height > beyond.max(std::mem::replace(&mut last, block.height) + 1);
        if jumped && noted.swap(block.height.0, Relaxed) == 0 {
            let _ = tell.send((block.height, snapshots(&data).pop().map(|newest| newest.0)));
        } else if noted.load(Relaxed) == 0 {
            // The proposals that its peers had queued for it must not bring it level.
            std::thread::sleep(PATIENCE / 100);
        }
    };
    let hooks = sieve(move |message, _| {
        !matches!(message, Message::FetchBlocks { after, .. } if *after < beyond)
            || resumed.load(Relaxed) > 0
    });
    network.start(validator, Hooks { before_block: Some(Box::new(note)), ..hooks });
    eventually(async || told.try_recv().ok()).await
}

/// Reads and verifies the chain from height 1 up to `last`, and returns its envelopes.
pub(crate) async fn read_chain(network: &Network, validator: usize, last: Height) -> Vec<Envelope> {
    let epochs = network.client(validator).verifier().epochs();
    let (mut next, mut envelopes) = (Height(1), Vec::new());
    while next <= last {
        let path = format!("/v1/blocks?height={next}");
        for block in network.get::<Vec<CertifiedBlock>>(validator, &path).await.unwrap() {
            assert_eq!(block.height(), next);
            assert!(block.verify(&epochs).is_ok() && block.is_whole_from(0));
            envelopes.extend(block.envelopes);
            next = next + 1;
        }
    }
    envelopes
}

#[tokio::test]
async fn after_each_validator_has_been_away_every_one_serves_the_whole_chain() {
    let mut network = running(frequent()).await;
    let (mut settled, mut never_sent) = (Vec::new(), Vec::new());
    for away in 0..4 {
        network.stop(away);
        let (other, envelope) = ((away + 1) % 4, network.payment(1, 100_000));
        let result = network.settle(other, &envelope).await;
        never_sent.push(network.payment(1, 0));
        let beyond = result.height() + 1;
        for peer in (0..4).filter(|&peer| peer != away) {
            snapshot_above(&mut network, peer, beyond).await;
        }
        start_by_snapshot(&mut network, away, beyond).await;
        network.until(away, |status| status.health.healthy).await;
        settled.push((envelope, result));
    }

    let last = network.settle(0, &network.payment(1, 100_000)).await.height();
    for validator in 0..4 {
        network.until(validator, |status| status.oldest == Height(1)).await;
        // What was filled in outlasts a restart.
        network.stop(validator);
        network.config(validator).history = History::default();
        network.start_the_rest().await;
        let status = network.until(validator, |status| status.certified >= last).await;
        assert_eq!(status.oldest, Height(1));

        let chain = read_chain(&network, validator, last).await;
        for (envelope, result) in &settled {
            assert!(chain.contains(envelope));
            assert_eq!(network.settle(validator, envelope).await.result, result.result);
        }
        for envelope in &never_sent {
            let (id, expiry) = (envelope.id(), envelope.content().expiry);
            let body = envelope.outline().body;
            let path = format!("/v1/envelopes/{id}?wait=none&expiry={expiry}&body={body}");
            assert!(matches!(network.get(validator, &path).await, Ok(Fate::Expired(_))));
        }
    }
    network.stop(3);
    let audit = audit(network.config(3), None, |_| {}).unwrap();
    assert_eq!((audit.from, audit.fault), (Height(0), None));

    // An empty disk can replay it all, though no peer has executed it all.
    fs::remove_dir_all(&network.config(3).data).unwrap();
    for peer in 0..3 {
        fs::remove_dir_all(network.config(peer).data.join("snapshots")).unwrap();
        network.stop(peer);
    }
    (0..4).for_each(|validator| network.start(validator, Hooks::default()));
    assert_eq!(network.until(3, |status| status.certified > last).await.oldest, Height(1));
}

#[tokio::test]
async fn a_gap_that_nobody_can_fill_leaves_both_its_sides_served() {
    let mut network = Network::lay_out(4);
    for peer in 0..3 {
        network.config(peer).history = History { retention_mib: Some(0), ..frequent() };
    }
    network.start_the_rest().await;
    let (envelope, never_sent) = (network.payment(25, 100_000), network.payment(1, 0));
    let before = network.settle(3, &envelope).await;
    // A height is proven by a certificate that a later block carries.
    for _ in 0..3 {
        network.settle(3, &network.payment(1, 100_000)).await;
    }
    network.stop(3);
    let skipped = network.settle(0, &network.payment(1, 100_000)).await.height() + 10;
    for peer in 0..3 {
        pruned_past(&network, peer, skipped).await;
    }
    network.start_the_rest().await;

    let after = network.settle(3, &network.payment(1, 100_000)).await.height();
    let page = async |height| {
        network.get::<Vec<CertifiedBlock>>(3, &format!("/v1/blocks?height={height}")).await
    };
    assert!(read_chain(&network, 3, before.height()).await.contains(&envelope));
    assert_eq!(page(skipped).await, Err(Code::Pruned));
    let request = format!("GET /v1/blocks?height={skipped} HTTP/1.0");
    let is_final = async || {
        let refusal: Problem =
            serde_json::from_str(&network.exchange(3, &request, &[]).await.1).ok()?;
        (refusal.code == Code::Pruned && refusal.retry_after_ms.is_none()).then_some(())
    };
    eventually(is_final).await;
    assert_eq!(page(after).await.unwrap()[0].height(), after);
    assert_eq!(network.settle(3, &envelope).await.result, before.result);
    let (id, expiry) = (never_sent.id(), never_sent.content().expiry);
    let body = never_sent.outline().body;
    let path = format!("/v1/envelopes/{id}?wait=none&expiry={expiry}&body={body}");
    assert!(matches!(network.get(3, &path).await, Ok(Fate::Expired(_))));
}

#[tokio::test]
async fn a_validator_whose_newest_snapshot_is_lost_replays_the_gap_that_it_has_filled() {
    let mut network = running(frequent()).await;
    network.stop(3);
    let beyond = network.settle(0, &network.payment(25, 100_000)).await.height();
    for peer in 0..3 {
        snapshot_above(&mut network, peer, beyond).await;
    }
    start_by_snapshot(&mut network, 3, beyond).await;
    network.settle(3, &network.payment(1, 100_000)).await;
    for validator in 0..4 {
        network.stop(validator);
        network.config(validator).history = History::default();
        let data = &network.config(validator).data;
        fs::remove_dir_all(data.join("snapshots")).unwrap();
        fs::remove_dir_all(data.join("backfill")).ok();
    }
    // Nothing is certified unless validator 3 executes, and no peer has a snapshot for it.
    (1..4).for_each(|validator| network.start(validator, Hooks::default()));
    network.settle(3, &network.payment(1, 100_000)).await;
}

#[tokio::test]
async fn what_is_held_below_a_gap_is_still_served_when_its_epoch_has_ended() {
    let mut network = Network::lay_out(4);
    for peer in 0..3 {
        network.config(peer).history = History { retention_mib: Some(0), ..frequent() };
    }
    network.start_the_rest().await;
    let envelope = network.payment(25, 100_000);
    let before = network.settle(3, &envelope).await.height();
    let last = network.settle(3, &network.payment(1, 100_000)).await.height();
    network.stop(3);
    for peer in 0..3 {
        pruned_past(&network, peer, last + 40).await;
    }
    network.start_the_rest().await;
    let later = replace_keys(&mut network, 1).await;
    let status = network.until(3, |status| status.certified >= later).await;
    assert!(status.oldest > last + 1);

    let path = format!("/v1/blocks?height={before}&limit=1");
    eventually(async || network.get::<Vec<CertifiedBlock>>(3, &path).await.ok()).await;
    // The client checks the proof against the epoch's end.
    let result = network.settle(3, &envelope).await;
    assert!(result.height() == before && result.proof.certificate.checkpoint.next_epoch.is_some());
}

#[tokio::test]
async fn no_expiry_is_stated_once_the_envelopes_time_has_been_pruned() {
    let mut network = Network::lay_out(1);
    network.config(0).history =
        History { retention_mib: Some(0), min_results_ms: Some(0), ..frequent() };
    network.start_the_rest().await;
    let never_sent = network.payment(1, 0);
    let (id, expiry) = (never_sent.id(), never_sent.content().expiry);
    let body = never_sent.outline().body;
    let path = format!("/v1/envelopes/{id}?wait=none&expiry={expiry}&body={body}");
    let (data, name) = (network.config(0).data.clone(), network.layout.genesis.network());
    let later = network.settle(0, &network.payment(1, 100_000)).await.height();
    pruned_past(&network, 0, later).await;
    eventually(async || {
        let held = tallyrun_store::Reader::inspect(&data, name).ok()?.with_results();
        network.settle(0, &network.payment(1, 100_000)).await;
        (!held.contains(Height(1))).then_some(())
    })
    .await;
    // The disk knows of a pruning a moment before the readers do.
    network.stop(0);
    network.start_the_rest().await;
    let fate = eventually(async || network.get(0, &path).await.ok()).await;
    assert!(matches!(fate, Fate::Unknown), "{fate:?}");
}
