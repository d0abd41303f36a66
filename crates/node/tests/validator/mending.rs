//! A validator carries on without whatever it can get again, and gets it.

use std::{
    fs,
    os::unix::fs::{FileExt, symlink},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
};

use tallyrun_consensus::Message;
use tallyrun_node::{Hooks, audit, config::History};
use tallyrun_protocol::{Height, api::Fate};

use crate::{
    disks::{damage, grow, until_gauge},
    epochs::replace_keys,
    gaps::{read_chain, start_by_snapshot},
    network::{Network, OPENING_CASH, eventually},
    sieve::sieve,
    snapshots::{cash, frequent, pruned_past, running, snapshot_above, snapshots},
};

fn pruning() -> History {
    History { retention_mib: Some(0), ..frequent() }
}

/// A small budget makes small files, and drops nothing before there is a snapshot.
fn small_files() -> History {
    History { retention_mib: Some(1), ..History::default() }
}

/// In the order of their names.
fn files(dir: &Path, extension: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut paths =
        Vec::from_iter(paths.filter(|it| it.extension().is_some_and(|it| it == extension)));
    paths.sort();
    paths
}

/// Until validator 3 has begun so many more segments.
async fn roll(network: &mut Network, times: usize) {
    let chain = network.config(3).data.join("chain");
    let enough = files(&chain, "log").len() + times;
    while files(&chain, "log").len() < enough {
        grow(network, 0).await;
    }
}

#[tokio::test]
async fn recent_results_are_fetched_whatever_the_budget_so_that_each_envelope_gets_its_verdict() {
    let mut network = running(History { min_results_ms: None, ..pruning() }).await;
    network.stop(3);
    let (envelope, never_sent) = (network.payment(25, 100_000), network.payment(1, 0));
    let settled = network.settle(0, &envelope).await;
    for peer in 0..3 {
        pruned_past(&network, peer, settled.height() + 10).await;
    }
    start_by_snapshot(&mut network, 3, settled.height()).await;

    let (id, expiry, body) =
        (never_sent.id(), never_sent.content().expiry, never_sent.outline().body);
    let path = format!("/v1/envelopes/{id}?wait=none&expiry={expiry}&body={body}");
    eventually(async || matches!(network.get(3, &path).await, Ok(Fate::Expired(_))).then_some(()))
        .await;
    assert_eq!(network.settle(3, &envelope).await.result, settled.result);
}

#[tokio::test]
async fn a_client_that_keeps_asking_gets_its_proof_though_a_snapshot_has_overtaken_its_receipt() {
    let mut network = Network::lay_out(4);
    let (endorses, is_held) = (Arc::new(AtomicBool::new(true)), Arc::new(AtomicBool::new(false)));
    for peer in 0..3 {
        let endorses = endorses.clone();
        network.config(peer).history = frequent();
        network.start(
            peer,
            sieve(move |it, _| endorses.load(Relaxed) || !matches!(it, Message::Endorsement(_))),
        );
    }
    let ((release, held), holds, (tell, told)) =
        (mpsc::channel::<()>(), is_held.clone(), mpsc::channel());
    let before_block = Box::new(move |_: &_, _: &mut _| {
        if holds.load(Relaxed) {
            tell.send(()).ok();
            held.recv().ok();
        }
    });
    network.config(3).history.max_replay_mib = 0;
    network.start(3, Hooks { before_block: Some(before_block), ..Hooks::default() });
    network.start_the_rest().await;
    let data = network.config(3).data.clone();

    endorses.store(false, Relaxed);
    network.until(3, |status| status.executed > status.certified + 4).await;
    let envelope = network.payment(25, 100_000);
    let Ok(Fate::Committed(receipt)) = network.submit(3, "committed", envelope.bytes()).await
    else {
        panic!("it has no receipt");
    };
    is_held.store(true, Relaxed);
    eventually(async || told.try_recv().ok()).await;
    endorses.store(true, Relaxed);
    let overtaking = async {
        let executed = network.until(3, |_| true).await.executed;
        eventually(async || snapshots(&data).pop().filter(|newest| newest.0 > executed)).await;
        drop(release);
    };
    let path = format!("/v1/envelopes/{}", envelope.id());
    let asking = eventually(async || match network.get(3, &path).await {
        Ok(Fate::Certified(result)) => Some(result),
        _ => None,
    });
    let ((), result) = tokio::join!(overtaking, asking);
    assert_eq!(result.height(), receipt.height);
}

#[tokio::test]
async fn a_damaged_block_that_is_yet_to_be_executed_is_fetched_again() {
    let mut network = running(small_files()).await;
    let envelope = network.payment(25, 100_000);
    let paid = network.settle(0, &envelope).await.height();
    roll(&mut network, 2).await;
    network.stop(3);
    let data = network.config(3).data.clone();
    fs::remove_dir_all(data.join("results")).unwrap();
    damage(&data.join("chain"), envelope.bytes());
    // The quorum needs it, and nobody has a snapshot.
    network.stop(2);
    network.config(3).history = History::default();
    network.start(3, Hooks::default());
    network.until(3, |status| status.certified > paid && status.health.healthy).await;
    assert_eq!(cash(&network, 3).await, OPENING_CASH - 25);
    until_gauge(&network, 3, "missing_heights", |missing| missing == 0).await;
    assert!(read_chain(&network, 3, paid).await.contains(&envelope));
}

#[tokio::test]
async fn a_damaged_proof_of_an_epoch_stops_neither_a_running_validator_nor_its_start() {
    let mut network = running(small_files()).await;
    let changed = replace_keys(&mut network, 1).await;
    network.until(3, |status| status.certified > changed).await;
    let chain = network.config(3).data.join("chain");
    // Returns false, and changes nothing, if the last segment has a copy.
    let damage_the_proof = || {
        let find = |bytes: &[u8]| bytes.windows(11).position(|it| it == b"validator-2");
        let copies = files(&chain, "log").into_iter().map(|path| (fs::read(&path).unwrap(), path));
        let copies = Vec::from_iter(copies.map(|(bytes, path)| (find(&bytes), path)));
        let is_old = copies.last().unwrap().0.is_none();
        for (at, path) in copies.iter().filter(|_| is_old) {
            let file = fs::File::options().write(true).open(path).unwrap();
            at.iter().for_each(|&at| file.write_all_at(b"w", at as u64).unwrap());
        }
        is_old
    };
    while !damage_the_proof() {
        roll(&mut network, 1).await;
    }
    let enough = files(&chain, "log").len() + 3;
    while files(&chain, "log").len() < enough {
        grow(&network, 3).await;
    }

    network.stop(3);
    while !damage_the_proof() {
        network.start_the_rest().await;
        roll(&mut network, 1).await;
        network.stop(3);
    }
    network.start_the_rest().await;
    grow(&network, 3).await;
    network.stop(3);
    assert_eq!(audit(network.config(3), None, |_| {}).unwrap().fault, None);
}

#[tokio::test]
async fn the_only_source_of_a_snapshot_stops_offering_what_is_damaged() {
    for is_delta in [true, false] {
        let (snapshot_period_ms, delta_period_ms) =
            ((1 << 60).try_into().unwrap(), 300.try_into().unwrap());
        let history = History { snapshot_period_ms, delta_period_ms, ..frequent() };
        let mut network = Network::lay_out(4);
        network.config(0).history = history;
        network.start_the_rest().await;
        network.stop(3);
        let data = network.config(0).data.clone();
        snapshot_above(&mut network, 0, Height(0)).await;
        let deltas = || files(&data.join("snapshots/deltas"), "delta");
        eventually(async || (deltas().len() >= 2).then_some(())).await;
        if is_delta {
            // The chain stands still, so that delta stays the last.
            network.stop(2);
        }
        let file = match is_delta {
            true => deltas().pop().unwrap(),
            false => snapshots(&data).pop().unwrap().1,
        };
        let bytes = fs::read(&file).unwrap();
        let at = if is_delta { 40 } else { bytes.len() - 2_000 };
        let opened = fs::File::options().write(true).open(&file).unwrap();
        opened.write_all_at(&[bytes[at] ^ 1], at as u64).unwrap();

        fs::remove_dir_all(&network.config(3).data).unwrap();
        network.config(3).history.max_replay_mib = 0;
        let (_release, held) = mpsc::channel::<()>();
        let before_block = Box::new(move |_: &_, _: &mut _| _ = held.recv());
        network.start(3, Hooks { before_block: Some(before_block), ..Hooks::default() });
        snapshot_above(&mut network, 3, Height(0)).await;
    }
}

#[tokio::test]
async fn a_snapshot_is_kept_though_its_epoch_ends_while_it_is_fetched() {
    let mut network = Network::with_accounts(4, 600_000);
    let serve_mib_per_second = Some(1.try_into().unwrap());
    let snapshot_period_ms = (1 << 60).try_into().unwrap();
    let delta_period_ms = 300.try_into().unwrap();
    network.config(0).history =
        History { serve_mib_per_second, snapshot_period_ms, delta_period_ms, ..frequent() };
    network.start_the_rest().await;
    snapshot_above(&mut network, 0, Height(0)).await;
    network.stop(3);
    let data = network.config(3).data.clone();
    network.config(3).history.max_replay_mib = 0;
    let (_release, held) = mpsc::channel::<()>();
    let before_block = Box::new(move |_: &_, _: &mut _| _ = held.recv());
    network.start(3, Hooks { before_block: Some(before_block), ..Hooks::default() });
    eventually(async || fs::read_dir(data.join("snapshots")).ok()?.next()?.ok()).await;

    let offered = network.until(0, |_| true).await.certified;
    replace_keys(&mut network, 1).await;
    snapshot_above(&mut network, 3, Height(0)).await;
    assert!(snapshots(&data)[0].0 <= offered, "it has fetched a second one");
}

#[tokio::test]
async fn a_large_state_is_not_held_twice_for_results_that_the_budget_has_no_room_for() {
    let mut network = running(frequent()).await;
    let paid = network.settle(3, &network.payment(25, 100_000)).await.height();
    snapshot_above(&mut network, 3, paid).await;
    network.stop(3);
    let data = network.config(3).data.clone();
    fs::remove_dir_all(data.join("results")).unwrap();
    // Its blocks so far are in one file, which no later snapshot lets it drop.
    network.config(3).history =
        History { retention_mib: Some(0), min_results_ms: Some(0), ..History::default() };
    network.start(3, Hooks { takes_state_for_large: true, ..Hooks::default() });
    // It fetches the gap's checkpoints once it has done all else that it will.
    eventually(async || {
        (data.join("checkpoints").exists() || data.join("recomputed").exists()).then_some(())
    })
    .await;
    assert!(!data.join("recomputed").exists());
}

async fn until_it_says(network: &Network, trouble: &str) {
    network
        .until(3, |status| status.health.reason.as_ref().is_some_and(|it| it.starts_with(trouble)))
        .await;
}

#[tokio::test]
async fn health_fails_while_pruning_or_mending_does() {
    let mut network = Network::lay_out(4);
    network.config(3).history = pruning();
    let data = network.config(3).data.clone();
    fs::create_dir(data.join("checkpoints")).unwrap();
    (0..4).for_each(|validator| network.start(validator, Hooks::default()));
    pruned_past(&network, 3, Height(1)).await;
    until_it_says(&network, "cannot prune history").await;
    fs::remove_dir(data.join("checkpoints")).unwrap();
    network.until(3, |status| status.health.healthy).await;

    network.stop(3);
    network.config(3).history = History::default();
    symlink("nowhere/at/all", data.join("backfill")).unwrap();
    network.start(3, Hooks::default());
    until_it_says(&network, "cannot fill in history").await;
    fs::remove_file(data.join("backfill")).unwrap();
    network.until(3, |status| status.health.healthy && status.oldest == Height(1)).await;
}
