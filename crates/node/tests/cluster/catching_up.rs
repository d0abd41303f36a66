//! Catching up ends, whatever the liars do and however long the absence was.

use std::{cell::Cell, rc::Rc};

use tallyrun_consensus::{Event, Message};
use tallyrun_protocol::{Epoch, EpochRecord, Height, timing::FETCH_WINDOW};

use super::PROTOCOL;
use crate::{RECOVERY_MS, cluster::Cluster};

/// Validator 0 is cut off for a few seconds, in which the epoch ends. Afterwards the f liars, who are nearest to it, give only
/// signs of life. Returns how long it takes from the healing to the next commit.
fn recovery_ms(validators: u16) -> Option<u64> {
    let mut cluster = Cluster::of(PROTOCOL, validators);
    let liars = cluster.committee.quorum() as u16..validators;
    let near = liars.clone();
    cluster.delay_ms = Box::new(move |from, to| {
        let is_near = from.min(to) == 0 && near.contains(&from.max(to));
        if is_near { 50 } else { 100 }
    });
    let next = EpochRecord { epoch: Epoch(1), ..cluster.committee.record().clone() };
    cluster.change = Some((Height(4), next));
    cluster.start(0..validators);
    cluster.until(10_000, |cluster| cluster.height(0) >= 2).unwrap();
    cluster.passes = Box::new(|from, to, _| from != 0 && to != 0);
    cluster.until(20_000, |cluster| cluster.height(1) >= 16).unwrap();
    let epoch = |id| cluster.nodes[&id].core.status().epoch;
    assert_eq!((epoch(0), epoch(1)), (Epoch(0), Epoch(1)));
    // To validator 0 they go on showing their votes. They answer no request.
    cluster.passes = Box::new(move |from, to, message| match message {
        Message::Vote(_) | Message::Endorsement(_) if liars.contains(&to) => false,
        Message::Vote(_) => !liars.contains(&from) || to == 0,
        Message::Certificates(_) | Message::Beat { .. } => true,
        _ => !liars.contains(&from),
    });
    let stalled_at = cluster.nodes.values().map(|it| it.core.status().proposed).max().unwrap();
    let took_ms = cluster.until(120_000, |cluster| cluster.height(1) > stalled_at.0);
    println!(
        "{validators} validators: \
         a commit after {took_ms:?} ms; heights {} and {}",
        cluster.height(0),
        cluster.height(1)
    );
    took_ms
}

#[test]
fn near_liars_that_answer_no_request_cannot_keep_a_validator_in_an_ended_epoch() {
    assert!(recovery_ms(130).is_some(), "the chain has halted");
}

#[test]
fn near_liars_that_answer_no_request_cannot_delay_the_return_from_a_partition() {
    assert!(recovery_ms(100).is_some_and(|ms| ms <= RECOVERY_MS));
}

const AWAY: u16 = 2;
const LIAR: u16 = 3;

/// While one of four is away, a liar lets so many blocks get QCs and none commit.
fn with_uncommitted(blocks: u64) -> Cluster {
    let mut cluster = Cluster::of(PROTOCOL, 4);
    cluster.start(0..4);
    cluster.until(10_000, |cluster| cluster.height(0) >= 5).unwrap();
    // The liar endorses nothing, and takes part in the votes of every other view.
    cluster.passes = Box::new(|from, to, message| match message {
        _ if from == AWAY || to == AWAY => false,
        Message::Vote(vote) if from == LIAR || to == LIAR => vote.view.0 % 2 == 0,
        Message::Endorsement(_) => from != LIAR && to != LIAR,
        _ => true,
    });
    let chain = |cluster: &Cluster| {
        let status = cluster.nodes[&0].core.status();
        status.proposed.since(status.committed)
    };
    cluster.until(100_000_000, |cluster| chain(cluster) >= blocks).unwrap();
    cluster
}

/// Whether so many blocks commit once the absent one is back, and the liar silent.
fn commits_without_the_liar(cluster: &mut Cluster, blocks: u64) -> bool {
    cluster.passes = Box::new(|from, to, _| from != LIAR && to != LIAR);
    let before = cluster.height(0);
    cluster.until(3_600_000, |cluster| cluster.height(0) > before + blocks).is_some()
}

#[test]
fn a_validator_catches_up_however_many_blocks_have_not_committed() {
    assert!(commits_without_the_liar(&mut with_uncommitted(400), 400), "the chain has halted");
}

/// A restart keeps only the highest QC, so a page of blocks then ends in one that has none.
#[test]
fn a_validator_catches_up_from_peers_that_have_restarted_with_many_uncommitted_blocks() {
    let mut cluster = with_uncommitted(400);
    (0..2).for_each(|id| cluster.restart(id));
    assert!(commits_without_the_liar(&mut cluster, 400), "the chain has halted");
}

/// One of four misses 2,000 blocks. Its peers have filled those in from a liar, who gave them only the QCs
/// of the heights that it `keeps`. Returns how long the replay takes.
fn replay_ms(keeps: fn(u64) -> bool) -> u64 {
    let mut cluster = Cluster::of(PROTOCOL, 4);
    cluster.start(0..4);
    cluster.until(10_000, |cluster| cluster.height(0) >= 5).unwrap();
    cluster.passes = Box::new(|from, to, _| from != AWAY && to != AWAY);
    while cluster.height(0) < 2_000 {
        cluster.give(0, Event::Submit(cluster.now_ms.to_string().into()));
        cluster.run(100);
    }
    for (height, (_, qc)) in cluster.nodes.values_mut().flat_map(|it| &mut it.history.blocks) {
        qc.take_if(|_| !keeps(height.0));
    }
    cluster.passes = Box::new(|_, _, _| true);
    let caught_up = |cluster: &Cluster| cluster.height(AWAY) + 2 >= cluster.height(0);
    let took_ms = cluster.until(600_000, caught_up).expect("it never catches up");
    let chain = |id| cluster.nodes[&id].history.blocks.values().map(|it| it.0.id()).take(2_000);
    assert!(chain(AWAY).eq(chain(0)));
    took_ms
}

#[test]
fn a_liar_cannot_leave_out_the_qcs_that_a_replay_needs() {
    let with_all_ms = replay_ms(|_| true);
    let times =
        [|_| false, |it| it % 500 == 0, |it| it % 384 < 100, |it| it > 1_000].map(replay_ms);
    println!("ms for the replay: {with_all_ms} with all QCs, and {times:?} without some");
    assert!(times.iter().all(|&ms| ms <= with_all_ms * 3 / 2), "{times:?}, and not {with_all_ms}");
}

/// Validator 2 is cut off for so long, while the others are busy.
fn with_a_laggard(mut cluster: Cluster, absence_s: u16) -> Cluster {
    cluster.start(0..cluster.committee.size() as u16);
    cluster.until(10_000, |cluster| cluster.height(0) >= 5).unwrap();
    cluster.passes = Box::new(|from, to, _| from != AWAY && to != AWAY);
    for tick in 0..10 * absence_s {
        cluster.give(tick % 2, Event::Submit(tick.to_string().into()));
        cluster.run(100);
    }
    cluster
}

/// It returns as validator 3 is cut off.
fn without_another_ms(mut cluster: Cluster) -> u64 {
    cluster.passes = Box::new(|from, to, _| from != 3 && to != 3);
    return_ms(cluster)
}

/// The time until a new block has committed and the laggard can execute it, which a certified result needs.
fn return_ms(mut cluster: Cluster) -> u64 {
    let stalled_at = cluster.nodes[&0].core.status().proposed.0;
    let is_back = |cluster: &Cluster| cluster.height(0).min(cluster.height(AWAY)) > stalled_at;
    let took_ms = cluster.until(600_000, is_back).expect("it never catches up");
    let caught_up = |cluster: &Cluster| cluster.height(AWAY) + 2 >= cluster.height(0);
    assert!(cluster.until(600_000, caught_up).is_some(), "it never catches up");
    println!("{took_ms} ms from height {stalled_at}");
    took_ms
}

fn with_a_laggard_ms(absence_s: u16) -> u64 {
    without_another_ms(with_a_laggard(Cluster::of(PROTOCOL, 4), absence_s))
}

#[test]
fn commits_resume_in_time_when_the_quorum_needs_a_validator_that_is_two_minutes_behind() {
    let times = [10, 30, 60, 90, 120].map(with_a_laggard_ms);
    assert!(times.iter().all(|&ms| ms <= RECOVERY_MS), "{times:?}");
}

#[test]
fn commits_resume_in_time_when_the_quorum_needs_a_validator_that_is_far_behind() {
    assert!(with_a_laggard_ms(300) <= RECOVERY_MS);
}

#[test]
fn commits_resume_in_time_when_the_quorum_needs_a_validator_that_has_restarted_far_behind() {
    let mut cluster = with_a_laggard(Cluster::of(PROTOCOL, 4), 300);
    cluster.restart(AWAY);
    assert!(without_another_ms(cluster) <= RECOVERY_MS);
}

#[test]
fn commits_resume_in_time_when_the_quorum_needs_a_validator_that_has_missed_the_end_of_an_epoch() {
    let mut cluster = Cluster::of(PROTOCOL, 4);
    let next = EpochRecord { epoch: Epoch(1), ..cluster.committee.record().clone() };
    cluster.change = Some((Height(450), next));
    assert!(without_another_ms(with_a_laggard(cluster, 120)) <= RECOVERY_MS);
}

#[test]
fn liars_that_answer_no_request_cannot_keep_a_validator_that_the_quorum_needs_behind() {
    let mut cluster = with_a_laggard(Cluster::of(PROTOCOL, 7), 120);
    cluster.passes = Box::new(|from, _, message| {
        from < 5 || matches!(message, Message::Certificates(_) | Message::Beat { .. })
    });
    assert!(return_ms(cluster) <= RECOVERY_MS);
}

#[test]
fn commits_resume_in_time_when_the_quorum_needs_a_validator_that_is_twenty_minutes_behind() {
    assert!(with_a_laggard_ms(1_200) <= RECOVERY_MS);
}

#[test]
#[should_panic(expected = "known issue K6")]
fn commits_resume_in_time_however_far_behind_the_validator_is_that_the_quorum_needs() {
    let took_ms = with_a_laggard_ms(2_400);
    assert!(took_ms <= RECOVERY_MS, "known issue K6: {took_ms} ms");
}

#[test]
fn a_restart_while_catching_up_does_not_ask_for_the_batches_of_all_blocks_at_once() {
    let mut cluster = with_a_laggard(Cluster::of(PROTOCOL, 4), 120);
    cluster.passes = Box::new(|from, to, _| from != 3 && to != 3);
    let is_ahead_of_batches = |cluster: &Cluster| {
        cluster.nodes[&AWAY].core.status().proposed.0 > cluster.height(AWAY) + 200
    };
    cluster.until(RECOVERY_MS, is_ahead_of_batches).unwrap();
    cluster.restart(AWAY);
    assert!(cluster.nodes[&AWAY].core.status().proposed.0 > cluster.height(AWAY) + 200);
    let requests = Rc::new(Cell::new(0));
    let count = requests.clone();
    cluster.passes = Box::new(move |from, to, message| {
        count.set(count.get() + u64::from(matches!(message, Message::FetchBatches(_))));
        from != 3 && to != 3
    });
    cluster.run(160);
    // Each block's leader is asked, and one more.
    assert!(requests.get() <= 2 * (FETCH_WINDOW + 1), "{} requests", requests.get());
    assert!(return_ms(cluster) <= RECOVERY_MS);
}
