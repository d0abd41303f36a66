//! Disks that are damaged, fail, fill up or are replaced lose no history, and hide no loss.

use std::{
    collections::BTreeSet,
    env, fs,
    io::{self, Write},
    os::unix::fs::symlink,
    path::Path,
    process::{Command, Output},
    thread,
};

use tallyrun_consensus::Record;
use tallyrun_node::{Hooks, Node, audit, config::History};
use tallyrun_protocol::{
    Batch, BatchBody, BlockResults, CertifiedBlock, CertifiedResult, Envelope, Height, ValidatorId,
    api::{Code, Fate},
};
use tallyrun_store::{Reader, Store};
use tokio::net::TcpStream;

use crate::{
    epochs::replace_keys,
    gaps::{read_chain, start_by_snapshot},
    network::{Network, OPENING_CASH, eventually},
    snapshots::{cash, frequent, pruned_past, running, snapshot_above, snapshots},
};

async fn gauge(network: &Network, validator: usize, name: &str) -> u64 {
    let (_, page) = network.exchange(validator, "GET /metrics HTTP/1.0", &[]).await;
    let value = page.lines().find_map(|line| line.strip_prefix(&format!("tallyrun_{name} ")));
    value.unwrap().parse().unwrap()
}

pub(crate) async fn until_gauge(
    network: &Network,
    validator: usize,
    name: &str,
    holds: fn(u64) -> bool,
) {
    eventually(async || holds(gauge(network, validator, name).await).then_some(())).await;
}

/// It leaves the balances alone.
pub(crate) async fn grow(network: &Network, validator: usize) -> Height {
    network.settle(validator, &network.payment(u64::MAX, 100_000)).await.height()
}

/// Validator 0 keeps everything, in small files. The others do too, or else as little as they can.
/// Of two validators neither can fall behind, since each is in every quorum.
async fn with_an_archive(validators: u16, others_prune: bool) -> Network {
    let mut network = Network::lay_out(validators);
    for peer in 1..validators.into() {
        network.config(peer).history =
            History { retention_mib: others_prune.then_some(0), ..frequent() };
    }
    // A small budget makes small files, and drops nothing before there is a snapshot.
    network.config(0).history = History { retention_mib: Some(1), ..History::default() };
    network.start_the_rest().await;
    network
}

/// Settles a payment, and stops validator 0 with a snapshot that is some files later.
async fn pay_long_ago(network: &mut Network) -> (Envelope, CertifiedResult) {
    let envelope = network.payment(25, 100_000);
    let result = network.settle(0, &envelope).await;
    let chain = network.config(0).data.join("chain");
    let files = || fs::read_dir(&chain).unwrap().count();
    let enough = files() + 3;
    while files() < enough {
        grow(network, 0).await;
    }
    if network.config(1).history.retention_mib.is_some() {
        pruned_past(network, 1, result.height()).await;
    }
    network.stop(0);
    network.config(0).history = frequent();
    network.start_the_rest().await;
    let last = grow(network, 0).await;
    snapshot_above(network, 0, last).await;
    network.stop(0);
    (envelope, result)
}

/// Flips a bit in the first copy of `wanted` among a log's files, and returns how the errors begin.
pub(crate) fn damage(log: &Path, wanted: &[u8]) -> String {
    let (path, offset, mut bytes) = (0..)
        .find_map(|number| {
            let path = log.join(format!("{number:010}.log"));
            let bytes = fs::read(&path).unwrap();
            Some((path, bytes.windows(wanted.len()).position(|it| it == wanted)?, bytes))
        })
        .unwrap();
    bytes[offset] ^= 1;
    fs::write(&path, bytes).unwrap();
    format!("{} is damaged at byte", path.display())
}

async fn page(
    network: &Network,
    validator: usize,
    height: Height,
) -> Result<Vec<CertifiedBlock>, Code> {
    network.get(validator, &format!("/v1/blocks?height={height}&limit=1")).await
}

/// Why the validator stops by itself.
async fn failure(network: &mut Network, validator: usize, node: Node) -> String {
    let api = network.config(validator).api.listen;
    eventually(async || TcpStream::connect(api).await.err()).await;
    format!("{:#}", node.stop().unwrap_err())
}

#[tokio::test]
async fn a_validator_that_lacks_history_never_says_that_it_misses_none() {
    let mut network = running(History { retention_mib: Some(0), ..frequent() }).await;
    for peer in 0..3 {
        pruned_past(&network, peer, Height(1)).await;
    }
    network.stop(3);
    fs::remove_dir_all(&network.config(3).data).unwrap();
    network.start(3, Hooks::default());
    eventually(async || {
        let status = network.until(3, |_| true).await;
        assert!(gauge(&network, 3, "missing_heights").await > 0, "{status:?}");
        (status.health.healthy && status.oldest > Height(1)).then_some(())
    })
    .await;
}

#[tokio::test]
async fn every_disk_is_replaced_as_the_runbook_says_while_payments_go_on() {
    let (mut network, mut settled) = (running(frequent()).await, Vec::new());
    for lost in 0..4 {
        network.stop(lost);
        fs::remove_dir_all(&network.config(lost).data).unwrap();
        let other = (lost + 1) % 4;
        let beyond = grow(&network, other).await + 1;
        for peer in (0..4).filter(|&peer| peer != lost) {
            snapshot_above(&mut network, peer, beyond).await;
        }
        start_by_snapshot(&mut network, lost, beyond).await;
        eventually(async || {
            settled.push(network.payment(1, 100_000));
            network.settle(other, settled.last().unwrap()).await;
            (gauge(&network, lost, "missing_heights").await == 0).then_some(())
        })
        .await;
    }
    let last = grow(&network, 0).await;
    for validator in 0..4 {
        let chain = read_chain(&network, validator, last).await;
        assert!(settled.iter().all(|envelope| chain.contains(envelope)));
    }
}

#[tokio::test]
async fn a_snapshot_that_cannot_be_read_stops_the_start_and_is_still_there_for_the_next() {
    let mut network = pruned_and_stopped().await;
    // They are on a volume that is not there at first.
    let data = network.config(0).data.clone();
    let (volume, unmounted) = (data.join("volume"), data.join("unmounted"));
    fs::create_dir(&unmounted).unwrap();
    for (_, path) in snapshots(&data) {
        fs::rename(&path, unmounted.join(path.file_name().unwrap())).unwrap();
        symlink(volume.join(path.file_name().unwrap()), &path).unwrap();
    }
    let node = Node::start(network.config(0).clone(), Hooks::default()).unwrap();
    let error = failure(&mut network, 0, node).await;
    assert!(error.contains("cannot use the snapshot"), "{error}");

    fs::rename(unmounted, volume).unwrap();
    network.start_the_rest().await;
    assert_eq!(cash(&network, 0).await, OPENING_CASH - 25);
}

/// A stopped validator that cannot do without its snapshots, after one payment of 25.
async fn pruned_and_stopped() -> Network {
    let mut network = Network::lay_out(1);
    network.config(0).history = History { retention_mib: Some(0), ..frequent() };
    network.start_the_rest().await;
    let height = network.settle(0, &network.payment(25, 100_000)).await.height();
    pruned_past(&network, 0, height).await;
    network.stop(0);
    network
}

fn set_version(snapshot: &Path, version: u8) {
    let mut bytes = fs::read(snapshot).unwrap();
    bytes["tallyrun-state-".len()] = version;
    fs::write(snapshot, bytes).unwrap();
}

#[tokio::test]
async fn a_snapshot_of_an_unknown_version_stops_the_start_and_the_audit_and_nothing_is_moved() {
    let mut network = pruned_and_stopped().await;
    let data = network.config(0).data.clone();
    snapshots(&data).iter().for_each(|(_, path)| set_version(path, b'9'));
    // The later release may have a use for what looks like a draft or damage to this one.
    let folder = data.join("snapshots");
    fs::write(folder.join("own-draft"), "").unwrap();
    fs::write(folder.join("999999999999.snapshot"), "").unwrap();
    let names =
        || BTreeSet::from_iter(fs::read_dir(&folder).unwrap().map(|file| file.unwrap().path()));
    let before = names();

    let of_audit = format!("{:#}", audit(network.config(0), None, |_| {}).unwrap_err());
    let node = Node::start(network.config(0).clone(), Hooks::default()).unwrap();
    let of_start = failure(&mut network, 0, node).await;
    for error in [of_audit, of_start] {
        assert!(error.contains("version 9") && error.contains("newer release"), "{error}");
        assert!(!error.contains("damaged"), "{error}");
    }
    assert_eq!(names(), before);

    fs::remove_file(folder.join("999999999999.snapshot")).unwrap();
    snapshots(&data).iter().for_each(|(_, path)| set_version(path, b'3'));
    network.start_the_rest().await;
    assert_eq!(cash(&network, 0).await, OPENING_CASH - 25);
}

#[tokio::test]
async fn a_flipped_bit_in_the_version_of_a_snapshot_costs_only_time() {
    let mut network = Network::lay_out(1);
    network.config(0).history = frequent();
    network.start_the_rest().await;
    let height = network.settle(0, &network.payment(25, 100_000)).await.height();
    snapshot_above(&mut network, 0, height).await;
    network.stop(0);
    let (_, newest) = snapshots(&network.config(0).data).pop().unwrap();
    set_version(&newest, b'3' ^ 4);

    network.start_the_rest().await;
    assert_eq!(cash(&network, 0).await, OPENING_CASH - 25);
    assert!(newest.with_added_extension("damaged").exists());
}

#[tokio::test]
async fn old_damage_is_found_without_a_reader_and_mended_from_the_peers() {
    let mut network = with_an_archive(2, false).await;
    let (envelope, before) = pay_long_ago(&mut network).await;
    let named = damage(&network.config(0).data.join("chain"), envelope.bytes());
    let error = audit(network.config(0), None, |_| {}).unwrap_err().to_string();
    assert!(error.starts_with(&named), "{error}");

    network.start_the_rest().await;
    until_gauge(&network, 0, "filled_heights_total", |filled| filled > 0).await;
    until_gauge(&network, 0, "unchecked_heights", |unchecked| unchecked == 0).await;
    assert_eq!(gauge(&network, 0, "missing_heights").await, 0);
    assert!(read_chain(&network, 0, before.height()).await.contains(&envelope));
    network.stop(0);
    let audit = audit(network.config(0), None, |_| {}).unwrap();
    assert_eq!((audit.from, audit.fault), (Height(0), None));
}

#[tokio::test]
async fn a_start_that_must_execute_a_damaged_block_fetches_it() {
    let mut network = with_an_archive(2, false).await;
    let (envelope, _) = pay_long_ago(&mut network).await;
    damage(&network.config(0).data.join("chain"), envelope.bytes());
    network.stop(1);
    for validator in 0..2 {
        network.config(validator).history = History::default();
        fs::remove_dir_all(network.config(validator).data.join("snapshots")).unwrap();
    }
    network.start_the_rest().await;
    assert_eq!(cash(&network, 0).await, OPENING_CASH - 25);
}

#[tokio::test]
async fn damage_that_no_peer_can_mend_is_a_gap_and_what_lies_below_it_is_passed_on() {
    let mut network = with_an_archive(2, true).await;
    let early = network.payment(1, 100_000);
    let below = network.settle(0, &early).await;
    grow(&network, 0).await;
    let (envelope, before) = pay_long_ago(&mut network).await;
    damage(&network.config(0).data.join("chain"), envelope.bytes());
    network.start_the_rest().await;
    assert_eq!(page(&network, 0, before.height()).await, Err(Code::Pruned));
    assert_eq!(gauge(&network, 0, "missing_heights").await, 1);
    assert_eq!(network.until(0, |_| true).await.oldest, before.height() + 1);
    assert_eq!(network.settle(0, &envelope).await.result, before.result);

    let later = grow(&network, 0).await;
    snapshot_above(&mut network, 0, later).await;
    network.stop(1);
    fs::remove_dir_all(&network.config(1).data).unwrap();
    network.config(1).history = frequent();
    start_by_snapshot(&mut network, 1, before.height() + 1).await;
    until_gauge(&network, 1, "missing_heights", |missing| missing == 1).await;
    network.until(1, |status| status.health.healthy).await;
    eventually(async || page(&network, 1, below.height()).await.ok()).await;
    assert_eq!(network.settle(1, &early).await.result, below.result);
}

#[tokio::test]
async fn lost_results_are_computed_again_from_the_blocks_which_no_peer_has() {
    let mut network = with_an_archive(2, true).await;
    let (envelope, before) = pay_long_ago(&mut network).await;
    let (data, id) = (network.config(0).data.clone(), envelope.id());
    let one_record = || drop(damage(&data.join("results"), &id.0));
    let all = || ["results", "recomputed"].map(|it| fs::remove_dir_all(data.join(it)).unwrap());
    for lose in [&one_record as &dyn Fn(), &|| _ = all()] {
        lose();
        network.start_the_rest().await;
        let path = format!("/v1/envelopes/{id}?wait=none");
        let found = eventually(async || match network.get(0, &path).await {
            Ok(Fate::Certified(found)) => Some(found),
            _ => None,
        });
        assert_eq!(found.await.result, before.result);
        until_gauge(&network, 0, "missing_heights", |missing| missing == 0).await;
        assert!(!data.join("backfill").exists(), "the blocks are stored twice");
        network.stop(0);
    }
    assert_eq!(audit(network.config(0), None, |_| {}).unwrap().fault, None);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn lost_results_that_found_no_space_are_computed_again_once_there_is_some() {
    let mut network = with_an_archive(2, true).await;
    pay_long_ago(&mut network).await;
    let data = network.config(0).data.clone();
    fs::remove_dir_all(data.join("results")).unwrap();
    // A new log gets its first segment, and then its mark.
    let draft = data.join("recomputed/000000000001.new");
    fs::create_dir_all(&draft).unwrap();
    symlink("/dev/full", draft.join("MARK")).unwrap();
    network.start_the_rest().await;
    eventually(async || draft.join("0000000000.log").exists().then_some(())).await;
    grow(&network, 0).await;

    fs::remove_file(draft.join("MARK")).unwrap();
    until_gauge(&network, 0, "missing_heights", |missing| missing == 0).await;
}

#[tokio::test]
async fn an_audit_that_begins_at_a_snapshot_still_reads_the_heights_below_it() {
    let mut network = with_an_archive(4, true).await;
    let (envelope, _) = pay_long_ago(&mut network).await;
    let last = grow(&network, 1).await;
    for peer in 1..4 {
        pruned_past(&network, peer, last + 40).await;
    }
    network.start_the_rest().await;
    let last = grow(&network, 0).await;
    snapshot_above(&mut network, 0, last).await;
    network.stop(0);
    let sound = audit(network.config(0), None, |_| {}).unwrap();
    assert!(sound.from > Height(0) && sound.fault.is_none());

    let named = damage(&network.config(0).data.join("chain"), envelope.bytes());
    let error = audit(network.config(0), None, |_| {}).unwrap_err().to_string();
    assert!(error.starts_with(&named), "{error}");
}

/// As after a fault of memory, or in a copy that somebody has edited: every checksum is right.
#[tokio::test]
async fn an_audit_finds_batches_and_results_that_are_not_those_which_the_hashes_name() {
    let mut network = Network::lay_out(1);
    network.config(0).history = frequent();
    network.start_the_rest().await;
    // The oldest snapshot is above the payment, and the first two heights below it.
    network.until(0, |status| status.executed > Height(2)).await;
    let paid = network.settle(0, &network.payment(25, 100_000)).await.height();
    let original = network.config(0).clone();
    eventually(async || snapshots(&original.data).first().filter(|it| it.0 > paid).map(drop)).await;
    network.stop(0);
    let id = network.layout.genesis.network();
    let history = Reader::inspect(&original.data, id).unwrap();

    type Edit = fn(&mut Vec<Batch>, &mut BlockResults);
    let audit_a_copy = |begins_late: bool, edit: Edit| {
        let copy = tempfile::tempdir().unwrap();
        let layout = tallyrun_store::Config::new(id, ValidatorId(0));
        let (mut store, _) = Store::open(copy.path(), layout).unwrap();
        for height in (1..=history.whole_heights().count()).map(Height) {
            let mut committed = history.committed(height).unwrap().unwrap();
            let (checkpoint, mut results) = history.results(height).unwrap().unwrap();
            if height == paid {
                edit(&mut committed.batches, &mut results);
            }
            let record = match begins_late && height == Height(1) {
                true => Record::Restore(committed.block),
                false => Record::Commit(committed),
            };
            store.append(&record).unwrap();
            store.results().append(&checkpoint, &results).unwrap();
        }
        store.disk().sync().and(store.results().sync()).unwrap();
        symlink(original.data.join("snapshots"), copy.path().join("snapshots")).unwrap();
        let config = tallyrun_node::Config { data: copy.path().into(), ..original.clone() };
        let audit = audit(&config, None, |_| {}).unwrap();
        assert_eq!(audit.from > paid, begins_late);
        audit.fault.map(|_| audit.height)
    };
    let edits: [Edit; 3] = [
        |_, results| results.envelopes.clear(),
        |batches, _| batches.clear(),
        |batches, _| {
            let mut body = BatchBody::clone(&batches[0]);
            body.envelopes.push("junk".into());
            batches[0] = Batch::new(body);
        },
    ];
    for begins_late in [false, true] {
        assert_eq!(audit_a_copy(begins_late, |_, _| {}), None);
    }
    let found = [false, true].map(|begins_late| edits.map(|it| audit_a_copy(begins_late, it)));
    assert_eq!(found, [[Some(paid); 3]; 2]);
}

#[tokio::test]
async fn retention_goes_on_when_the_disk_is_nearly_full() {
    let mut network = Network::lay_out(4);
    network.config(3).history = History { retention_mib: Some(0), ..frequent() };
    network.config(3).admission.min_free_mib = 1 << 40;
    (0..4).for_each(|validator| network.start(validator, Hooks::default()));
    eventually(async || {
        grow(&network, 0).await;
        (network.until(3, |_| true).await.oldest > Height(1)).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_failed_sync_of_the_results_stops_the_validator() {
    let mut network = Network::lay_out(4);
    network.config(3).history.retention_mib = Some(1);
    let node = Node::start(network.config(3).clone(), Hooks::default()).unwrap();
    // It takes writes but refuses to sync.
    symlink("/dev/null", network.config(3).data.join("results/0000000001.log")).unwrap();
    (0..3).for_each(|validator| network.start(validator, Hooks::default()));
    while grow(&network, 0).await < Height(60) {}
    let error = failure(&mut network, 3, node).await;
    assert!(error.starts_with("syncing") && error.contains("results"), "{error}");
}

#[tokio::test]
async fn a_validator_whose_index_is_damaged_finds_its_results_again_and_blames_nothing_internal() {
    let mut network = with_an_archive(1, false).await;
    let envelope = network.payment(25, 100_000);
    let result = network.settle(0, &envelope).await;
    let ids = network.config(0).data.join("results/ids");
    let runs = || {
        let paths = fs::read_dir(&ids).unwrap().map(|it| it.unwrap().path());
        Vec::from_iter(paths.filter(|it| it.extension().is_some_and(|it| it == "run")))
    };
    while runs().is_empty() {
        grow(&network, 0).await;
    }
    for run in runs() {
        // A merge may have taken it.
        if let Ok(file) = fs::File::options().write(true).open(run) {
            file.set_len(4096).unwrap();
        }
    }
    let certified = async |envelope: &Envelope| {
        let answer = async || network.submit(0, "certified", envelope.bytes()).await;
        eventually(async || match answer().await {
            Ok(Fate::Certified(result)) => Some(result),
            Ok(Fate::Pending | Fate::Committed(_))
            | Err(Code::CatchingUp | Code::Backlog | Code::NoQuorum) => None,
            other => panic!("{other:?}"),
        })
        .await
    };
    certified(&network.payment(26, 100_000)).await;
    assert_eq!(certified(&envelope).await.height(), result.height());
}

/// Runs the calling test again where it may mount a disk of its own. Returns whether this is that run.
fn may_mount() -> bool {
    const INSIDE: &str = "TALLYRUN_TEST_MAY_MOUNT";
    if env::var_os(INSIDE).is_some() {
        return true;
    }
    let test = thread::current().name().unwrap().to_owned();
    let ways: [&[&str]; 2] = [&["--mount"], &["--map-root-user", "--mount"]];
    let works = |way: &&[&str]| {
        let trial = Command::new("unshare").args(*way).args(MOUNT).arg(env::temp_dir()).output();
        trial.is_ok_and(|it| it.status.success())
    };
    let Some(way) = ways.into_iter().find(works) else {
        // Past the runner, which hides what a passing test prints.
        let _ = writeln!(io::stderr(), "\nSKIPPED: {test}: this machine allows no mount namespace");
        return false;
    };
    let mut again = Command::new("unshare");
    again.args(way).arg(env::current_exe().unwrap()).args(["--exact", &test]).env(INSIDE, "1");
    let Output { stdout, stderr, .. } = again.output().unwrap();
    let printed = String::from_utf8_lossy(&[stdout, stderr].concat()).into_owned();
    assert!(printed.contains("test result: ok. 1 passed"), "{printed}");
    false
}

const MOUNT: [&str; 6] = ["mount", "-t", "tmpfs", "-o", "size=16m", "small"];

/// Validator 3, which is returned, has its data and its proofs of epochs on a small disk.
async fn with_a_small_disk() -> (Network, Node, tempfile::TempDir) {
    let (mut network, disk) = (Network::lay_out(4), tempfile::tempdir().unwrap());
    assert!(Command::new(MOUNT[0]).args(&MOUNT[1..]).arg(disk.path()).status().unwrap().success());
    let copied = Command::new("cp")
        .arg("-r")
        .arg(&network.config(3).data)
        .arg(disk.path().join("data"))
        .status();
    assert!(copied.unwrap().success());
    let config = network.config(3);
    (config.data, config.key_epochs) = (disk.path().join("data"), Some(disk.path().join("epochs")));
    config.admission.min_free_mib = 1;
    let node = Node::start(config.clone(), Hooks::default()).unwrap();
    (0..3).for_each(|validator| network.start(validator, Hooks::default()));
    for validator in 0..4 {
        network.until(validator, |status| status.health.healthy).await;
    }
    (network, node, disk)
}

#[tokio::test]
async fn a_validator_outlasts_a_second_end_of_an_epoch_on_a_full_disk() {
    if !may_mount() {
        return;
    }
    let (mut network, node, disk) = with_a_small_disk().await;
    // As after one end: the room that was set aside has been used.
    fs::remove_file(network.config(3).key_epochs().join("new")).unwrap();
    let mut ballast = fs::File::create(disk.path().join("ballast")).unwrap();
    while ballast.write_all(&[0; 4096]).is_ok() {}
    let height = replace_keys(&mut network, 1).await;
    let attempt = network.config(3).key_epochs().join("new");
    eventually(async || attempt.exists().then_some(())).await;
    grow(&network, 0).await;

    ballast.set_len(0).unwrap();
    network.until(3, |status| status.health.healthy && status.executed >= height).await;
    node.stop().unwrap();
    assert!(Command::new("umount").arg("--lazy").arg(disk.path()).status().unwrap().success());
}

#[tokio::test]
async fn an_epoch_that_ends_on_a_full_disk_does_not_keep_the_validator_from_starting_again() {
    if !may_mount() {
        return;
    }
    let (mut network, node, disk) = with_a_small_disk().await;
    let config = network.config(3).clone();
    let mut ballast = fs::File::create(disk.path().join("ballast")).unwrap();
    let mut fill = || while ballast.write_all(&[0; 4096]).is_ok() {};
    fill();
    let height = replace_keys(&mut network, 1).await;
    let proof = config.key_epochs().join(format!("{}.1", network.layout.genesis.network()));
    eventually(async || proof.exists().then_some(())).await;
    // It cannot sync its log, and says so.
    let _ = node.stop();
    fill();
    network.start(3, Hooks::default());

    ballast.set_len(0).unwrap();
    network.until(3, |status| status.health.healthy && status.executed >= height).await;
    assert_eq!(cash(&network, 3).await, OPENING_CASH - 1);
    network.stop(3);
    assert!(Command::new("umount").arg("--lazy").arg(disk.path()).status().unwrap().success());
}
