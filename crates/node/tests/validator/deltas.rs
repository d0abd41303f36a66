//! Restarting from deltas, and giving a peer the state that they lead to.

use std::{
    fs,
    path::{Path, PathBuf},
};

use tallyrun_node::config::History;
use tallyrun_protocol::Height;

use crate::{
    network::{Network, OPENING_CASH, eventually},
    snapshots::{cash, damage, frequent, restart, running, snapshot_above, snapshots},
};

/// The first snapshot stays the only one.
pub(crate) fn only_deltas() -> History {
    History {
        snapshot_period_ms: (1 << 60).try_into().unwrap(),
        delta_period_ms: 300.try_into().unwrap(),
        snapshot_min_mib: 0,
        ..History::default()
    }
}

/// Oldest first, each with its height.
fn deltas(data: &Path) -> Vec<(Height, PathBuf)> {
    let entries = fs::read_dir(data.join("snapshots/deltas")).into_iter().flatten().flatten();
    let with_height = |path: PathBuf| Some((path.file_stem()?.to_str()?.parse().ok()?, path));
    let mut all = Vec::from_iter(entries.map(|entry| entry.path()).filter_map(with_height));
    all.sort();
    all
}

/// Pays 1, and waits until these validators have that in a delta.
pub(crate) async fn pay_into_a_delta(network: &mut Network, validators: &[usize]) -> Height {
    for &validator in validators {
        snapshot_above(network, validator, Height(0)).await;
    }
    let height = network.settle(0, &network.payment(1, 100_000)).await.height();
    for &validator in validators {
        let data = network.config(validator).data.clone();
        eventually(async || deltas(&data).pop().filter(|newest| newest.0 >= height)).await;
    }
    height
}

#[tokio::test]
async fn a_restart_goes_on_from_the_last_delta_before_any_that_is_damaged_or_missing() {
    let mut network = running(only_deltas()).await;
    let data = network.config(3).data.clone();
    for _ in 0..4 {
        pay_into_a_delta(&mut network, &[3]).await;
    }
    network.stop(3);
    // It writes no more, so the files stay as they are.
    network.config(3).history.delta_period_ms = only_deltas().snapshot_period_ms;
    let held = deltas(&data);
    let [(first, _), (_, second), .., (before_last, _), (last, path)] = &held[..] else {
        panic!("each payment has a delta of its own");
    };
    assert_eq!(restart(&mut network, 3).await, *last + 1);

    network.stop(3);
    damage(path);
    assert_eq!(restart(&mut network, 3).await, *before_last + 1);
    assert!(path.with_added_extension("damaged").exists());

    network.stop(3);
    // A delta can overlap the one before it, so one that is missing need not leave a gap.
    for (_, path) in held.iter().filter(|(height, _)| height > first && height < before_last) {
        fs::remove_file(path).unwrap();
    }
    assert!(!second.exists());
    assert!([*first + 1, *before_last + 1].contains(&restart(&mut network, 3).await));
    network.until(3, |status| status.certified >= *last).await;
    assert_eq!(cash(&network, 3).await, OPENING_CASH - 4);
    assert_eq!(snapshots(&data).len(), 1);
}

#[tokio::test]
async fn deltas_follow_a_large_genesis_until_there_is_a_snapshot() {
    follow_the_genesis(Network::with_accounts(1, 2_000_001)).await;
}

#[tokio::test]
async fn deltas_follow_a_small_genesis_too() {
    follow_the_genesis(Network::lay_out(1)).await;
}

async fn follow_the_genesis(mut network: Network) {
    let data = network.config(0).data.clone();
    let genesis = data.join("snapshots/genesis");
    // An idle chain has grown enough for a delta after 64 blocks, and for a snapshot after 512.
    network.config(0).history = History { snapshot_min_mib: 2, ..only_deltas() };
    network.start_the_rest().await;
    let paid = network.settle(0, &network.payment(1, 100_000)).await.height();
    eventually(async || deltas(&data).pop().filter(|last| last.0 >= paid && genesis.exists()))
        .await;
    network.stop(0);
    assert_eq!(snapshots(&data), []);
    let (last, _) = deltas(&data).pop().unwrap();
    assert_eq!(restart(&mut network, 0).await, last + 1);

    network.stop(0);
    damage(&genesis);
    assert_eq!(restart(&mut network, 0).await, Height(1));
    assert_eq!(cash(&network, 0).await, OPENING_CASH - 1);
    eventually(async || genesis.exists().then_some(())).await;

    network.stop(0);
    network.config(0).history = frequent();
    network.start_the_rest().await;
    snapshot_above(&mut network, 0, last).await;
    eventually(async || (!genesis.exists()).then_some(())).await;
}

#[tokio::test]
async fn a_new_disk_gets_the_state_of_a_late_delta_as_one_snapshot() {
    let mut network = running(only_deltas()).await;
    let paid = pay_into_a_delta(&mut network, &[0, 1, 2]).await;
    network.stop(3);
    fs::remove_dir_all(&network.config(3).data).unwrap();
    network.config(3).history = History { max_replay_mib: 0, ..History::default() };
    let (release, held) = std::sync::mpsc::channel::<()>();
    let before_block = Box::new(move |_: &_, _: &mut _| _ = held.recv());
    network
        .start(3, tallyrun_node::Hooks { before_block: Some(before_block), ..Default::default() });
    snapshot_above(&mut network, 3, Height(paid.0 - 1)).await;
    drop(release);
    assert!((0..3).all(|peer| snapshots(&network.config(peer).data).pop().unwrap().0 < paid));

    // The others now need its votes and its roots.
    network.stop(0);
    network.settle(3, &network.payment(1, 100_000)).await;
    assert_eq!(cash(&network, 3).await, OPENING_CASH - 2);
}
