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

use futures::{StreamExt, stream};
use tallyrun_consensus::Message;
use tallyrun_node::{Hooks, audit, check_backup, config::History};
use tallyrun_protocol::{
    AssetId, CertifiedBlock, Entry, Envelope, Height, Transaction, api::Fate, development,
};

use crate::{
    disks::{damage, grow, until_gauge},
    epochs::replace_keys,
    gaps::{read_chain, start_by_snapshot},
    network::{Network, OPENING_CASH, PAYEE, PAYER, eventually},
    sieve::sieve,
    snapshots::{cash, frequent, is_fetching, pruned_past, running, snapshot_above, snapshots},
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
        // Those that follow the genesis are about to be deleted.
        let earlier = deltas();
        let later = || deltas().iter().filter(|it| !earlier.contains(it)).count();
        eventually(async || (later() >= 2).then_some(())).await;
        if is_delta {
            // The chain stands still, so that delta stays the last.
            network.stop(2);
        }
        let file = match is_delta {
            true => deltas().pop().unwrap(),
            false => snapshots(&data).pop().unwrap().1,
        };
        flip(&file, if is_delta { 40 } else { fs::read(&file).unwrap().len() - 2_000 });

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
    eventually(async || is_fetching(&data).then_some(())).await;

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

/// In place, since the file may be in use.
fn flip(file: &Path, at: usize) {
    let byte = fs::read(file).unwrap()[at];
    let opened = fs::File::options().write(true).open(file).unwrap();
    opened.write_all_at(&[byte ^ 1], at as u64).unwrap();
}

#[tokio::test]
async fn a_recent_result_that_is_damaged_after_its_block_was_pruned_is_fetched_again() {
    let mut network = running(History { min_results_ms: None, ..pruning() }).await;
    let (envelope, never_sent) = (network.payment(25, 100_000), network.payment(1, 0));
    let settled = network.settle(3, &envelope).await;
    pruned_past(&network, 3, settled.height()).await;
    // That empties its memory of recent blocks.
    network.stop(3);
    network.start_the_rest().await;
    until_gauge(&network, 3, "unchecked_heights", |left| left == 0).await;
    pruned_past(&network, 3, grow(&network, 3).await).await;

    let id = envelope.id();
    for file in files(&network.config(3).data.join("results"), "log") {
        let found = fs::read(&file).unwrap().windows(32).position(|it| it == id.0);
        found.into_iter().for_each(|at| flip(&file, at));
    }
    let fate = async |envelope: &Envelope| {
        let (id, expiry, body) =
            (envelope.id(), envelope.content().expiry, envelope.outline().body);
        network.get(3, &format!("/v1/envelopes/{id}?wait=none&expiry={expiry}&body={body}")).await
    };
    eventually(async || matches!(fate(&envelope).await, Ok(Fate::Certified(_))).then_some(()))
        .await;
    assert!(matches!(fate(&never_sent).await, Ok(Fate::Expired(_))));
    assert!(network.config(3).data.join("recomputed").exists());
}

#[tokio::test]
async fn the_filling_of_a_long_gap_holds_up_neither_health_nor_the_mending_of_later_heights() {
    let mut network = Network::lay_out(4);
    let serve_mib_per_second = Some(1.try_into().unwrap());
    network.config(0).history = History { serve_mib_per_second, ..frequent() };
    for peer in [1, 2] {
        network.start(peer, Hooks { hides_up_to: Height(u64::MAX), ..Hooks::default() });
    }
    network.start_the_rest().await;
    network.stop(3);
    // The only source needs over half a minute for these.
    let transfer =
        Transaction::Transfer { from: PAYER, to: PAYEE, asset: AssetId::CASH, quantity: 1 };
    let entry = Entry { reference: "x".repeat(32).parse().unwrap(), ..Entry::new(transfer) };
    let key = development::party_key(development::member_of(PAYER));
    let sign = |nonce| {
        let (id, expiry) = (network.layout.genesis.network(), tallyrun_client::now() + 100_000);
        Envelope::sign(id, expiry, nonce, vec![entry.clone(); 5_000], &[&key]).unwrap()
    };
    let send = async |nonce| drop(network.settle(nonce as usize % 3, &sign(nonce)).await);
    stream::iter(0..160).for_each_concurrent(12, &send).await;
    let last = grow(&network, 0).await;
    snapshot_above(&mut network, 0, last).await;

    let data = network.config(3).data.clone();
    symlink("nowhere/at/all", data.join("backfill")).unwrap();
    start_by_snapshot(&mut network, 3, last).await;
    until_it_says(&network, "cannot fill in history").await;

    let envelope = network.payment(25, 100_000);
    let height = network.settle(3, &envelope).await.height();
    grow(&network, 3).await;
    let (file, at) = eventually(async || {
        files(&data.join("chain"), "log").into_iter().find_map(|file| {
            let bytes = fs::read(&file).unwrap();
            Some((
                file,
                bytes.windows(envelope.bytes().len()).position(|it| it == envelope.bytes())?,
            ))
        })
    })
    .await;
    fs::remove_file(data.join("backfill")).unwrap();
    eventually(async || data.join("backfill").exists().then_some(())).await;
    flip(&file, at);
    let path = format!("/v1/blocks?height={height}&limit=1");
    eventually(async || {
        network.get::<Vec<CertifiedBlock>>(3, &path).await.ok();
        data.join(format!("backfill/{:012}", height.0)).exists().then_some(())
    })
    .await;
    let status = network.until(3, |status| status.health.healthy && status.oldest <= height).await;
    assert!(status.oldest > Height(1), "it has closed the long gap first");
}

/// Validators 0 and 1 stand still with uncertified blocks, and the only snapshot has turned out damaged.
/// The flag lets endorsements pass again.
async fn stalled_with_a_damaged_snapshot() -> (Network, Arc<AtomicBool>) {
    let snapshot_period_ms = (1 << 60).try_into().unwrap();
    let delta_period_ms = 300.try_into().unwrap();
    let mut network = Network::lay_out(4);
    network.config(0).history = History { snapshot_period_ms, delta_period_ms, ..frequent() };
    let endorses = Arc::new(AtomicBool::new(true));
    for peer in 0..3 {
        let endorses = endorses.clone();
        let passes =
            move |it: &Message, _| endorses.load(Relaxed) || !matches!(it, Message::Endorsement(_));
        network.start(peer, sieve(passes));
    }
    network.start_the_rest().await;
    network.stop(3);
    snapshot_above(&mut network, 0, Height(0)).await;
    grow(&network, 0).await;
    endorses.store(false, Relaxed);
    let envelope = network.payment(25, 100_000);
    network.submit(0, "committed", envelope.bytes()).await.unwrap();
    network.until(0, |status| status.executed > status.certified + 4).await;
    network.stop(2);
    let (_, file) = snapshots(&network.config(0).data).pop().unwrap();
    fs::write(&file, []).unwrap();

    let release = ask_for_a_snapshot(&mut network);
    eventually(async || (!file.exists()).then_some(())).await;
    drop(release);
    network.stop(3);
    (network, endorses)
}

/// Starts validator 3 on an empty disk. It executes nothing until the sender is dropped, and endorses nothing.
fn ask_for_a_snapshot(network: &mut Network) -> mpsc::Sender<()> {
    fs::remove_dir_all(&network.config(3).data).unwrap();
    network.config(3).history.max_replay_mib = 0;
    let (release, held) = mpsc::channel();
    let before_block = Box::new(move |_: &_, _: &mut _| _ = held.recv());
    let hooks = sieve(|it, _| !matches!(it, Message::Endorsement(_)));
    network.start(3, Hooks { before_block: Some(before_block), ..hooks });
    release
}

#[tokio::test]
async fn a_damaged_snapshot_is_replaced_though_the_chain_has_stalled_on_an_uncertified_block() {
    let (mut network, endorses) = stalled_with_a_damaged_snapshot().await;
    let release = ask_for_a_snapshot(&mut network);
    snapshot_above(&mut network, 3, Height(0)).await;

    drop(release);
    endorses.store(true, Relaxed);
    network.start_the_rest().await;
    for validator in [0, 3] {
        grow(&network, validator).await;
        assert_eq!(cash(&network, validator).await, OPENING_CASH - 25);
    }
}

#[tokio::test]
async fn a_pruned_folder_without_a_sound_snapshot_makes_no_backup() {
    let mut network = running(pruning()).await;
    pruned_past(&network, 3, Height(1)).await;
    let config = network.config(3).clone();
    network.stop(3);
    while let Err(objection) = check_backup(&config, &config.data) {
        assert!(!objection.to_string().contains("no sound snapshot"), "{objection:#}");
        network.start_the_rest().await;
        network.stop(3);
    }
    for (_, file) in snapshots(&config.data) {
        flip(&file, fs::read(&file).unwrap().len() / 2);
    }
    let objection = check_backup(&config, &config.data).unwrap_err();
    assert!(objection.to_string().contains("no sound snapshot"), "{objection:#}");
}

#[tokio::test]
async fn results_are_computed_from_an_earlier_state_if_the_snapshot_below_them_is_damaged() {
    let mut network = Network::lay_out(1);
    let (data, mut paid) = (network.config(0).data.clone(), None);
    // Each start saves a snapshot or more, and the payment must lie between the two that are left.
    let (envelope, height) = loop {
        let kept = snapshots(&data);
        if let Some((envelope, height)) = paid.take()
            && matches!(&kept[..], [older, newer] if older.0 < height && height <= newer.0)
        {
            break (envelope, height);
        }
        network.config(0).history = History::default();
        network.start_the_rest().await;
        let envelope = network.payment(25, 100_000);
        let height = network.settle(0, &envelope).await.height();
        network.stop(0);
        network.config(0).history =
            History { snapshot_period_ms: 1_000.try_into().unwrap(), ..frequent() };
        network.start_the_rest().await;
        snapshot_above(&mut network, 0, height).await;
        network.stop(0);
        paid = Some((envelope, height));
    };
    let older = snapshots(&data).remove(0).1;
    flip(&older, fs::read(&older).unwrap().len() / 2);
    damage(&data.join("results"), &envelope.id().0);

    network.config(0).history = History::default();
    network.start_the_rest().await;
    until_gauge(&network, 0, "unchecked_heights", |left| left == 0).await;
    until_gauge(&network, 0, "missing_heights", |missing| missing == 0).await;
    assert!(read_chain(&network, 0, height).await.contains(&envelope));
}
