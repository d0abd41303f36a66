//! Rule 12: a data folder that may be a backup speaks for nobody.

use std::{fs, ops::Range, time::Duration};

use tallyrun_node::{Hooks, confirm};
use tallyrun_protocol::{Timestamp, api::Code};
use tokio::time::sleep;

use crate::{
    founders::{
        FOR_EVER_MS, SPENT, copy, goes_on_from, grow, lose_the_disk_and_restore_the_first_key,
    },
    network::{Network, PATIENCE, eventually},
};

/// Waits for long enough for several starts, of which each would have been healthy by then.
pub(crate) async fn stay_in_doubt(network: &Network, validators: &[usize], why: &str) {
    sleep(Duration::from_secs(5)).await;
    for &validator in validators {
        let status = network.until(validator, |_| true).await;
        assert!(!status.health.healthy, "validator {validator} goes on at {}", status.executed);
        let payment = network.payment(1, 100_000);
        assert_eq!(network.submit(validator, "none", payment.bytes()).await, Err(Code::CatchingUp));
        // A client cuts long reasons, and `tallyrun status` must show the whole command.
        let shown = network.client(validator).status(0, PATIENCE).await.unwrap();
        let reason = shown.health.reason.unwrap();
        let file = network.layout.validators[validator].config_path.display();
        assert!(reason.starts_with("in doubt") && reason.contains(why), "{reason}");
        assert!(reason.ends_with(&format!("`tallyrun confirm --config {file}`")), "{reason}");
    }
}

/// A copy of the files, or an image of the volume, in which they keep their times of birth.
#[derive(Clone, Copy)]
enum Backup {
    Files,
    /// Release 0.3.0 wrote no `ORIGIN`.
    FilesOfAnEarlierRelease,
    Image,
}

fn back_up(network: &mut Network, validator: usize, how: Backup) {
    network.stop(validator);
    let data = &network.config(validator).data;
    copy(data, &data.with_extension("backup"));
    let origin = data.with_extension("backup").join("ORIGIN");
    if let Backup::Image | Backup::FilesOfAnEarlierRelease = how {
        fs::remove_file(&origin).unwrap();
    }
    if let Backup::Image = how {
        fs::hard_link(data.join("ORIGIN"), origin).unwrap();
    }
}

fn restore(network: &mut Network, validator: usize) {
    lose_the_disk_and_restore_the_first_key(network, validator);
    let data = &network.config(validator).data;
    fs::rename(data.with_extension("backup"), data).unwrap();
}

async fn three_whole_machines_of_ten_go_back(how: Backup, max_absence_ms: u64, why: &str) {
    let mut network = Network::running(4).await;
    for founder in 0..3 {
        back_up(&mut network, founder, how);
        network.start_the_rest().await;
    }
    let backed_up = sleep(Duration::from_secs(5));
    let grown = grow(&mut network, 10).await;
    (0..10).for_each(|validator| network.stop(validator));
    backed_up.await;
    for founder in 0..3 {
        restore(&mut network, founder);
        network.config(founder).peers.max_absence_ms = max_absence_ms;
        network.start(founder, Hooks::default());
    }
    stay_in_doubt(&network, &[0, 1, 2], why).await;
    network.start_the_rest().await;
    goes_on_from(&network, &grown).await;
}

#[tokio::test]
async fn three_founders_of_ten_certify_nothing_from_copies_however_young() {
    three_whole_machines_of_ten_go_back(Backup::Files, FOR_EVER_MS, "is a copy").await;
}

#[tokio::test]
async fn three_founders_of_ten_certify_nothing_from_old_images() {
    three_whole_machines_of_ten_go_back(Backup::Image, 4_000, "s old").await;
}

/// More than f disks are lost, and the survivor that has the last payment starts last.
async fn copies_wait_for_the_last_survivor(how: Backup) {
    let mut network = Network::running(4).await;
    for validator in 0..2 {
        back_up(&mut network, validator, how);
        network.start_the_rest().await;
    }
    network.stop(2);
    network.settle(0, &network.payment(SPENT, 100_000)).await;
    let paid = network.until(0, |_| true).await;
    [0, 1, 3].into_iter().for_each(|validator| network.stop(validator));
    (0..2).for_each(|validator| restore(&mut network, validator));
    (0..3).for_each(|validator| network.start(validator, Hooks::default()));
    stay_in_doubt(&network, &[0, 1], "is a copy").await;
    assert!(!network.until(2, |_| true).await.health.healthy);
    let (_, metrics) = network.exchange(0, "GET /metrics HTTP/1.0", &[]).await;
    assert!(metrics.contains("tallyrun_in_doubt{reason=\"copy\"} 1\n"), "{metrics}");
    network.start_the_rest().await;
    goes_on_from(&network, &paid).await;

    // The copies have become the originals, so they need no witnesses again.
    (0..4).for_each(|validator| network.stop(validator));
    (0..3).for_each(|validator| network.start(validator, Hooks::default()));
    network.settle(0, &network.payment(1, 100_000)).await;
}

#[tokio::test]
async fn old_copies_do_not_outvote_a_survivor_that_starts_late() {
    copies_wait_for_the_last_survivor(Backup::Files).await;
}

#[tokio::test]
async fn copies_from_before_an_upgrade_do_not_outvote_a_survivor_that_starts_late() {
    copies_wait_for_the_last_survivor(Backup::FilesOfAnEarlierRelease).await;
}

/// A folder in the place of the note's draft fails the write, as a full disk does.
#[tokio::test]
async fn the_end_of_a_doubt_is_noted_as_soon_as_it_can_be() {
    let mut network = Network::running(4).await;
    back_up(&mut network, 0, Backup::Files);
    restore(&mut network, 0);
    let origin = network.config(0).data.join("ORIGIN");
    fs::create_dir(origin.with_extension("new")).unwrap();
    let copied = fs::read(&origin).unwrap();
    network.start_the_rest().await;
    network.settle(0, &network.payment(1, 100_000)).await;
    fs::remove_dir(origin.with_extension("new")).unwrap();
    eventually(async || (fs::read(&origin).unwrap() != copied).then_some(())).await;

    [0, 2, 3].into_iter().for_each(|validator| network.stop(validator));
    back_up(&mut network, 1, Backup::Files);
    restore(&mut network, 1);
    (0..3).for_each(|validator| network.start(validator, Hooks::default()));
    network.settle(0, &network.payment(1, 100_000)).await;
}

/// The one that had missed the payment gives the images its own recent blocks.
#[tokio::test]
async fn old_images_stay_in_doubt_across_a_restart_whatever_they_have_fetched() {
    let mut network = Network::running(4).await;
    for validator in 0..2 {
        back_up(&mut network, validator, Backup::Image);
        network.start_the_rest().await;
    }
    sleep(Duration::from_secs(12)).await;
    let recent = network.settle(2, &network.payment(1, 100_000)).await.height();
    network.until(2, |status| status.committed > recent + 4).await;
    network.stop(2);
    network.settle(0, &network.payment(SPENT - 1, 100_000)).await;
    let paid = network.until(0, |_| true).await;
    [0, 1, 3].into_iter().for_each(|validator| network.stop(validator));
    for validator in 0..2 {
        restore(&mut network, validator);
        network.config(validator).peers.max_absence_ms = 12_000;
    }
    (0..3).for_each(|validator| network.start(validator, Hooks::default()));
    for validator in 0..2 {
        network.until(validator, |status| status.committed >= recent).await;
        network.stop(validator);
        network.start(validator, Hooks::default());
    }
    stay_in_doubt(&network, &[0, 1], "s old").await;
    network.start_the_rest().await;
    goes_on_from(&network, &paid).await;
}

/// Their folders are old by the time that they start.
async fn return_late(network: &mut Network, validators: Range<usize>) {
    sleep(Duration::from_secs(4)).await;
    for validator in validators {
        network.config(validator).peers.max_absence_ms = 3_000;
        network.start(validator, Hooks::default());
    }
}

#[tokio::test]
async fn after_a_long_outage_it_takes_f_and_one_more_who_stayed_up_or_confirm() {
    let mut network = Network::running(7).await;
    (3..7).for_each(|validator| network.stop(validator));
    return_late(&mut network, 3..7).await;
    network.settle(6, &network.payment(1, 100_000)).await;

    (0..7).for_each(|validator| network.stop(validator));
    return_late(&mut network, 0..7).await;
    (0..2).for_each(|validator| confirm(network.config(validator)).unwrap());
    stay_in_doubt(&network, &[2, 6], "1 more must answer").await;
    // The first two words are older than the limit by now, but their validators have run ever since.
    confirm(network.config(2)).unwrap();
    network.settle(6, &network.payment(1, 100_000)).await;
}

/// How long a folder stays beyond doubt in the two tests of a stall.
const STALL_LIMIT_MS: u64 = 10_000;

/// Waits until the validator has noted that it was running when a block of this time was over the limit.
async fn has_outlasted(network: &mut Network, validator: usize, block: Timestamp) {
    let file = network.config(validator).data.join("RUNNING");
    eventually(async || {
        let noted: u64 = fs::read_to_string(&file).ok()?.split_whitespace().next()?.parse().ok()?;
        (noted > block.0 + STALL_LIMIT_MS + 1_000).then_some(())
    })
    .await;
}

#[tokio::test]
async fn one_that_is_restarted_in_a_long_stall_still_counts_as_having_stayed_up() {
    let mut network = Network::running(4).await;
    (0..2).for_each(|validator| network.stop(validator));
    sleep(Duration::from_secs(1)).await;
    let last_block = network.until(2, |_| true).await.time;
    has_outlasted(&mut network, 2, last_block).await;
    network.stop(2);
    for validator in [2, 1, 0] {
        network.config(validator).peers.max_absence_ms = STALL_LIMIT_MS;
        network.start(validator, Hooks::default());
    }
    network.settle(0, &network.payment(1, 100_000)).await;
}

/// A backup that is written over a folder leaves the files that it lacks.
#[tokio::test]
async fn the_note_of_a_stall_does_not_vouch_for_an_old_backup_beside_it() {
    let mut network = Network::running(4).await;
    for validator in 0..2 {
        back_up(&mut network, validator, Backup::Image);
        network.start_the_rest().await;
    }
    network.stop(2);
    network.settle(0, &network.payment(SPENT, 100_000)).await;
    let paid = network.until(0, |_| true).await;
    network.stop(3);
    for validator in 0..2 {
        has_outlasted(&mut network, validator, paid.time).await;
    }
    for validator in 0..2 {
        network.stop(validator);
        let data = &network.config(validator).data;
        fs::copy(data.join("RUNNING"), data.with_extension("backup").join("RUNNING")).unwrap();
        restore(&mut network, validator);
        network.config(validator).peers.max_absence_ms = STALL_LIMIT_MS;
    }
    (0..3).for_each(|validator| network.start(validator, Hooks::default()));
    stay_in_doubt(&network, &[0, 1], "s old").await;
    network.start_the_rest().await;
    goes_on_from(&network, &paid).await;
}

/// As at an upgrade from release 0.3.0, which wrote no `ORIGIN`.
#[tokio::test]
async fn folders_of_an_earlier_release_go_on_after_a_short_stop_of_all() {
    let mut network = Network::running(4).await;
    network.settle(0, &network.payment(1, 100_000)).await;
    // A block of a folder's first second does not tell it from a copy.
    let is_older = tallyrun_client::now() + 2_000;
    for validator in 0..4 {
        network.until(validator, |status| status.time > is_older).await;
    }
    for validator in 0..4 {
        network.stop(validator);
        fs::remove_file(network.config(validator).data.join("ORIGIN")).unwrap();
    }
    network.start_the_rest().await;
    network.settle(0, &network.payment(1, 100_000)).await;

    // From then on their copies are known as such.
    back_up(&mut network, 0, Backup::Files);
    (1..4).for_each(|validator| network.stop(validator));
    restore(&mut network, 0);
    network.start(0, Hooks::default());
    let says = |reason: &String| reason.contains("is a copy");
    network.until(0, |status| status.health.reason.as_ref().is_some_and(says)).await;
}

#[test]
fn confirming_makes_no_data_folder() {
    let mut network = Network::lay_out(1);
    let config = network.config(0);
    fs::remove_dir_all(&config.data).unwrap();
    assert!(confirm(config).unwrap_err().to_string().contains("cannot find the data folder"));
    assert!(!config.data.exists());
}
