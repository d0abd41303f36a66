//! Starting from a snapshot, pruning behind it, and taking one from peers.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc,
    },
    time::{Duration, Instant},
};

use tallyrun_client::Verdict;
use tallyrun_node::{Hooks, audit, config::History};
use tallyrun_protocol::{
    AssetId, Block, CertifiedBlock, Envelope, Height,
    api::{Code, Fate},
};

use crate::{
    network::{Network, OPENING_CASH, PATIENCE, PAYER, eventually},
    sieve::sieve,
};

/// With a retention budget, it also drops results as soon as their blocks.
pub(crate) fn frequent() -> History {
    let snapshot_period_ms = 500.try_into().unwrap();
    History {
        snapshot_period_ms,
        snapshot_min_mib: 0,
        min_results_ms: Some(0),
        ..History::default()
    }
}

pub(crate) async fn running(history: History) -> Network {
    let mut network = Network::lay_out(4);
    (0..4).for_each(|validator| network.config(validator).history = history);
    network.start_the_rest().await;
    network
}

/// Oldest first, each with its height.
pub(crate) fn snapshots(data: &Path) -> Vec<(Height, PathBuf)> {
    let entries = fs::read_dir(data.join("snapshots")).into_iter().flatten();
    let paths = entries.map(|entry| entry.unwrap().path());
    let height = |path: &Path| path.file_stem()?.to_str()?.parse().ok();
    let mut all = Vec::from_iter(paths.filter_map(|path| Some((height(&path)?, path))));
    all.sort();
    assert!(all.len() <= 2);
    all
}

/// Whether it has begun to write a peer's snapshot.
pub(crate) fn is_fetching(data: &Path) -> bool {
    let mut files = fs::read_dir(data.join("snapshots")).into_iter().flatten().flatten();
    files.any(|file| file.path().file_stem().is_some_and(|stem| stem == "fetched-draft"))
}

pub(crate) async fn snapshot_above(network: &mut Network, validator: usize, height: Height) {
    let data = network.config(validator).data.clone();
    eventually(async || snapshots(&data).pop().filter(|newest| newest.0 > height)).await;
}

pub(crate) fn damage(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(path, bytes).unwrap();
}

/// Returns the first height that the validator executed.
pub(crate) async fn restart(network: &mut Network, validator: usize) -> Height {
    let first = Arc::new(AtomicU64::new(u64::MAX));
    let seen = first.clone();
    let note =
        move |block: &Block, _: &mut Vec<Envelope>| _ = seen.fetch_min(block.height.0, Relaxed);
    network.start(validator, Hooks { before_block: Some(Box::new(note)), ..Hooks::default() });
    network.start_the_rest().await;
    eventually(async || Some(Height(first.load(Relaxed))).filter(|it| it.0 < u64::MAX)).await
}

pub(crate) async fn cash(network: &Network, validator: usize) -> u64 {
    let read = network.client(validator).account(PAYER, PATIENCE).await.unwrap();
    read.state.account.unwrap().balance(AssetId::CASH)
}

#[tokio::test]
async fn a_restart_executes_only_what_follows_the_newest_sound_snapshot() {
    // A delta can be saved before the snapshot of its height is, and the restart would rightly go on from that.
    let delta_period_ms = (1 << 60).try_into().unwrap();
    let mut network = running(History { delta_period_ms, ..frequent() }).await;
    let envelope = network.payment(25, 100_000);
    let before = network.settle(3, &envelope).await;
    snapshot_above(&mut network, 3, before.height()).await;
    network.stop(3);
    let data = network.config(3).data.clone();
    let newest = snapshots(&data).pop().unwrap().0;
    assert_eq!(restart(&mut network, 3).await, newest + 1);

    snapshot_above(&mut network, 3, newest).await;
    network.stop(3);
    let mut held = snapshots(&data);
    let (_, damaged) = held.pop().unwrap();
    damage(&damaged);
    let older = held.pop().map_or(Height(0), |older| older.0);
    assert_eq!(restart(&mut network, 3).await, older + 1);
    assert!(damaged.with_added_extension("damaged").exists());

    assert_eq!(network.settle(3, &envelope).await.result, before.result);
    assert_eq!(cash(&network, 3).await, OPENING_CASH - 25);
}

#[tokio::test]
async fn a_lost_disk_comes_back_from_peers_that_have_pruned_and_claims_nothing_of_the_gap() {
    let mut network = running(History { retention_mib: Some(0), ..frequent() }).await;
    let envelope = network.payment(25, 3_000);
    let height = network.settle(0, &envelope).await.height();
    for peer in 0..3 {
        pruned_past(&network, peer, height).await;
    }
    network.stop(3);
    fs::remove_dir_all(&network.config(3).data).unwrap();

    assert!(restart(&mut network, 3).await > height);
    assert_eq!(cash(&network, 3).await, OPENING_CASH - 25);
    let expiry = envelope.content().expiry;
    let closed = network.until(3, |status| status.time > expiry).await.committed;
    network.until(3, |status| status.certified >= closed).await;
    let (id, body) = (envelope.id(), envelope.outline().body);
    let path = format!("/v1/envelopes/{id}?wait=none&expiry={expiry}&body={body}");
    assert_eq!(network.get::<Fate>(3, &path).await, Ok(Fate::Unknown));
    assert_eq!(network.get::<Vec<CertifiedBlock>>(3, "/v1/blocks").await, Err(Code::Pruned));

    // The others now need its votes and its roots.
    network.stop(0);
    network.settle(3, &network.payment(1, 100_000)).await;
    snapshot_above(&mut network, 3, height).await;
    network.stop(3);
    assert_eq!(audit(network.config(3), None, |_| {}).unwrap().fault, None);
}

#[tokio::test]
async fn retention_leaves_what_proves_the_fate_of_an_envelope_that_has_just_expired() {
    let mut network = Network::lay_out(1);
    network.config(0).history =
        History { retention_mib: Some(0), min_results_ms: None, ..frequent() };
    network.start_the_rest().await;
    let (settled, unsent) = (network.payment(25, 100_000), network.payment(1, 1_000));
    let certified = network.settle(0, &settled).await;
    pruned_past(&network, 0, certified.height() + 100).await;

    let client = network.client(0);
    let verdict = client.lookup(&unsent, PATIENCE).await;
    assert!(matches!(verdict, Verdict::Expired(_)), "{verdict:?}");
    let verdict = client.lookup(&settled, PATIENCE).await;
    assert!(matches!(verdict, Verdict::Certified(found) if found.result == certified.result));
}

#[tokio::test]
async fn a_validator_whose_snapshots_are_damaged_and_history_pruned_takes_one_from_peers() {
    let mut network = running(History { retention_mib: Some(0), ..frequent() }).await;
    let height = network.settle(3, &network.payment(25, 100_000)).await.height();
    pruned_past(&network, 3, height).await;
    network.stop(3);
    snapshots(&network.config(3).data).iter().for_each(|(_, path)| damage(path));

    assert!(restart(&mut network, 3).await > height);
    assert_eq!(cash(&network, 3).await, OPENING_CASH - 25);
}

#[tokio::test]
async fn a_validator_replays_what_it_missed_unless_that_is_more_than_it_is_willing_to() {
    let mut network = running(frequent()).await;
    network.settle(3, &network.payment(25, 100_000)).await;
    while network.settle(3, &network.payment(u64::MAX, 100_000)).await.height() < Height(100) {}
    for (max_replay_mib, skips) in [(512, false), (1, true)] {
        network.stop(3);
        fs::remove_dir_all(&network.config(3).data).unwrap();
        for peer in 0..3 {
            snapshot_above(&mut network, peer, Height(100)).await;
        }
        // Replaying so little would otherwise win the race.
        let executed = Arc::new(AtomicU64::new(0));
        let counted = executed.clone();
        let slow = move |block: &Block, _: &mut Vec<Envelope>| {
            counted.fetch_add((block.height <= Height(100)).into(), Relaxed);
            if skips && block.height < Height(100) {
                std::thread::sleep(PATIENCE / 100);
            }
        };
        network.config(3).history.max_replay_mib = max_replay_mib;
        network.start(3, Hooks { before_block: Some(Box::new(slow)), ..Hooks::default() });
        let status =
            network.until(3, |status| status.health.healthy && status.executed > Height(100)).await;
        network.until(3, |later| later.certified > status.executed).await;
        assert_eq!(executed.load(Relaxed) < 100, skips);
        network.until(3, |status| status.oldest == Height(1)).await;
        assert_eq!(cash(&network, 3).await, OPENING_CASH - 25);
    }
}

#[tokio::test]
async fn a_validator_whose_first_blocks_are_slow_to_come_still_replays() {
    let mut network = running(frequent()).await;
    let height = network.settle(3, &network.payment(25, 100_000)).await.height();
    network.stop(3);
    fs::remove_dir_all(&network.config(3).data).unwrap();
    for peer in 0..3 {
        snapshot_above(&mut network, peer, height).await;
    }
    let ((note, executed), started) = (mpsc::channel(), Instant::now());
    let note = move |block: &Block, _: &mut Vec<Envelope>| _ = note.send(block.height);
    let slow = sieve(move |_, _| started.elapsed() > Duration::from_secs(3));
    network.start(3, Hooks { before_block: Some(Box::new(note)), ..slow });
    assert_eq!(eventually(async || executed.try_recv().ok()).await, Height(1));
}

#[tokio::test]
async fn an_empty_disk_builds_a_large_genesis_only_if_it_takes_no_snapshot() {
    let mut network = Network::with_accounts(4, 2_100_000);
    // Its first snapshot stays the only one.
    let snapshot_period_ms = (1 << 60).try_into().unwrap();
    let delta_period_ms = frequent().snapshot_period_ms;
    network.config(0).history = History { snapshot_period_ms, delta_period_ms, ..frequent() };
    network.start_the_rest().await;
    snapshot_above(&mut network, 0, Height(0)).await;
    // With a state of its own it would begin to replay in any case, before the first offer came.
    for (max_replay_mib, replays) in [(0, false), (512, true)] {
        network.stop(3);
        fs::remove_dir_all(&network.config(3).data).unwrap();
        network.config(3).history.max_replay_mib = max_replay_mib;
        assert_eq!(restart(&mut network, 3).await == Height(1), replays);
    }
}

/// Payments that fail make the chain grow and leave the balances alone.
pub(crate) async fn pruned_past(network: &Network, validator: usize, height: Height) {
    eventually(async || {
        network.settle(validator, &network.payment(u64::MAX, 100_000)).await;
        (network.until(validator, |_| true).await.oldest > height + 1).then_some(())
    })
    .await;
}
