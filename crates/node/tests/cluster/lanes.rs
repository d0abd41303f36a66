//! No lane stops, and no liar's lane harms anybody but its author.

use std::{cell::Cell, rc::Rc};

use bytes::Bytes;
use tallyrun_consensus::{Event, Message};
use tallyrun_protocol::{
    Batch, BatchBody, Digest, Epoch, EpochRecord, Height, Parameters, Tip, ValidatorId, development,
};

use super::PROTOCOL;
use crate::{RECOVERY_MS, cluster::Cluster};

/// With these two more, a lane still has room for a batch.
const RUN: usize = 2_044;

/// Its signature is the author's, but on something else, so it takes a whole check to refute.
fn batch(lane: u16, parent: Tip, envelopes: Vec<Bytes>) -> Batch {
    let signature = development::validator_keys(ValidatorId(lane)).identity.sign(&Digest::ZERO);
    let (epoch, lane) = (Epoch(0), ValidatorId(lane));
    Batch::new(BatchBody { epoch, lane, parent, envelopes, surcharge: 0, signature })
}

fn run(first: Batch, length: usize) -> Vec<Batch> {
    let next =
        |it: &Batch| Some(Batch::new(BatchBody { parent: it.tip(), ..BatchBody::clone(it) }));
    std::iter::successors(Some(first), next).take(length).collect()
}

/// Two messages, of 230 KB together, for each of two sides. Each side is given one fork of the lane, and
/// is told that the lane ends in the other. The forks begin at the lane's start, or else hang in the air.
fn forks(lane: u16, are_rooted: bool) -> [[Message; 2]; 2] {
    let runs = [1, 2].map(|side| {
        let nowhere = Tip { sequence: 1, batch: Digest([side; 32]), work: 1 };
        let root = are_rooted.then(|| batch(lane, Tip::START, vec![vec![side].into()]));
        let first = batch(lane, root.as_ref().map_or(nowhere, Batch::tip), Vec::new());
        Vec::from_iter(root.into_iter().chain(run(first, RUN)).take(RUN))
    });
    [0, 1].map(|side| {
        let (own, other) = (&runs[side], &runs[1 - side]);
        let latest = batch(lane, other[RUN - 1].tip(), Vec::new());
        // `Lanes::awaits` looks only at the first batch of a sequence, so this one hides the latest.
        let decoy = |nonce: u32| batch(lane, own[RUN - 1].tip(), vec![nonce.to_string().into()]);
        let decoy = (0..).map(decoy).find(|decoy| decoy.tip() < latest.tip()).unwrap();
        [Message::Batches([&own[..], &[decoy]].concat()), Message::Batch(latest)]
    })
}

#[test]
fn a_full_lane_goes_on_after_the_governors_have_lowered_max_lane_work() {
    let waiting_after_ten_minutes = |max_lane_work: u64| {
        let mut cluster = Cluster::of(PROTOCOL, 16);
        let parameters = Parameters { max_lane_work, ..cluster.genesis.parameters };
        assert!(parameters.is_sound(2));
        let next =
            EpochRecord { epoch: Epoch(1), parameters, ..cluster.committee.record().clone() };
        cluster.change = Some((Height(10), next));
        cluster.start(0..16);
        cluster.until(10_000, |cluster| cluster.height(0) >= 10).unwrap();
        // One member's bulk file, which is well within the room that the lane offers.
        let envelope = |nth: u8| Event::Submit(Bytes::from(vec![nth; 100_000]));
        assert!(cluster.nodes[&0].core.status().lane_room >= 4_100_000);
        (0..40).for_each(|nth| cluster.give(0, envelope(nth)));
        cluster.run(600_000);
        let (status, (last, _)) = (
            cluster.nodes[&0].core.status(),
            cluster.nodes[&0].history.blocks.values().last().unwrap(),
        );
        let waiting = status.lane_end - last.cut[0].work;
        println!(
            "max_lane_work {max_lane_work}: epoch {}, height {}, {waiting} waiting, room {}",
            status.epoch, last.height, status.lane_room
        );
        waiting
    };
    let [unchanged, lowered] = [4 << 20, 512 << 10].map(waiting_after_ten_minutes);
    assert_eq!(unchanged, 0, "the control failed");
    assert_eq!(lowered, 0, "the lane is stuck");
}

/// Every lane is full of the largest envelopes as the epoch ends, and one validator restarts just after.
#[test]
fn full_lanes_go_on_after_the_governors_have_taken_all_limits_to_either_end() {
    for (max_block_work, max_lane_work, max_uncertified_work) in
        [(512 << 10, 512 << 10, 0), (8 << 20, 512 << 10, u64::MAX), (512 << 10, 1 << 30, u64::MAX)]
    {
        let mut cluster = Cluster::of(PROTOCOL, 4);
        let old = cluster.genesis.parameters;
        let parameters = Parameters { max_block_work, max_lane_work, max_uncertified_work, ..old };
        assert!(parameters.is_sound(2));
        let next =
            EpochRecord { epoch: Epoch(1), parameters, ..cluster.committee.record().clone() };
        cluster.change = Some((Height(10), next));
        cluster.start(0..4);
        cluster.until(10_000, |cluster| cluster.height(0) >= 10).unwrap();
        for (id, nth) in (0..4).flat_map(|id| (0..12).map(move |nth| (id, nth))) {
            cluster.give(id, Event::Submit(Bytes::from(vec![nth; 256 << 10])));
        }
        let status = |cluster: &Cluster, id: u16| cluster.nodes[&id].core.status();
        cluster.until(10_000, |cluster| status(cluster, 3).epoch == Epoch(1)).unwrap();
        cluster.restart(3);
        let has_drained = |cluster: &Cluster| {
            let (last, _) = cluster.nodes[&0].history.blocks.values().last().unwrap();
            (0..3).all(|id| last.tip(ValidatorId(id)).work >= 12 << 18)
                && (0..4).all(|id| status(cluster, id).lane_end == last.tip(ValidatorId(id)).work)
        };
        assert!(cluster.until(120_000, has_drained).is_some(), "{parameters:?}");
    }
}

#[test]
fn gaps_in_liars_lanes_do_not_make_honest_validators_flood_each_other() {
    check_answers_to_forks(false);
}

#[test]
fn a_gap_does_not_count_as_closed_because_another_fork_of_the_lane_is_as_long() {
    check_answers_to_forks(true);
}

fn check_answers_to_forks(are_rooted: bool) {
    let mut cluster = Cluster::of(PROTOCOL, 4);
    cluster.start(0..3);
    cluster.until(20_000, |cluster| cluster.height(0) >= 12).unwrap();
    let forks = forks(3, are_rooted);
    for (id, side) in [(0, 0), (1, 1), (2, 0)] {
        forks[side].iter().for_each(|message| cluster.send(3, id, message.clone()));
    }
    let sent = Rc::new(Cell::new(0));
    let count = sent.clone();
    cluster.passes = Box::new(move |_, _, message| {
        count.set(count.get() + usize::from(matches!(message, Message::Batches(_))));
        true
    });
    cluster.run(10_000);
    assert!((1..=3).contains(&sent.get()), "{} answers", sent.get());
}

/// Everybody holds a long run. Again and again the liar forks its last batch, and shows one validator only a child of that.
#[test]
fn a_new_fork_at_the_end_of_a_run_does_not_have_the_whole_run_sent_each_time() {
    let mut cluster = Cluster::of(PROTOCOL, 4);
    cluster.start(0..3);
    cluster.until(20_000, |cluster| cluster.height(0) >= 12).unwrap();
    let trunk = run(batch(LIAR, Tip::START, vec![vec![0; 100_000].into()]), 10);
    (0..3).for_each(|id| cluster.send(LIAR, id, Message::Batches(trunk.clone())));
    let (sent, root) = (Rc::new(Cell::new(0)), trunk[0].tip());
    let count = sent.clone();
    cluster.passes = Box::new(move |_, _, message| {
        let has_root =
            matches!(message, Message::Batches(it) if it.iter().any(|it| it.tip() == root));
        count.set(count.get() + usize::from(has_root));
        true
    });
    for nonce in 0..20 {
        let fork = batch(LIAR, trunk[8].tip(), vec![vec![nonce].into()]);
        let child = batch(LIAR, fork.tip(), Vec::new());
        (0..2).for_each(|id| cluster.send(LIAR, id, Message::Batches(vec![fork.clone()])));
        cluster.send(LIAR, VICTIM, Message::Batch(child));
        cluster.run(1_000);
        cluster.send(LIAR, VICTIM, Message::Batches(vec![fork]));
        cluster.run(100);
    }
    assert_eq!(sent.get(), 1, "so often the whole run was sent");
}

/// Each check takes 40 µs, and a message can have thousands of batches.
#[test]
fn one_message_has_one_signature_checked_for_each_lane() {
    let held_after = |forgeries: usize| {
        let mut cluster = Cluster::of(PROTOCOL, 4);
        cluster.start(0..3);
        cluster.until(20_000, |cluster| cluster.height(0) >= 2).unwrap();
        let (lane, key) = (ValidatorId(3), development::validator_keys(ValidatorId(3)).identity);
        let signed = BatchBody::seal(&cluster.committee, &key, lane, Tip::START, Vec::new());
        let mut batches = vec![batch(3, Tip::START, Vec::new()); forgeries];
        batches.push(signed);
        (0..2).for_each(|to| cluster.send(2, to, Message::Batches(batches.clone())));
        cluster.run(10_000);
        cluster.nodes[&0].history.blocks.values().last().unwrap().0.tip(lane).sequence
    };
    assert_eq!([0, 1].map(held_after), [1, 0]);
}

const VICTIM: u16 = 2;
const LIAR: u16 = 3;

/// The liar votes as it should, but sends its batches to everybody except the victim.
fn withholding() -> Cluster {
    let mut cluster = Cluster::of(PROTOCOL, 4);
    cluster.delay_ms = Box::new(|_, _| 5);
    cluster.start(0..4);
    cluster.until(10_000, |cluster| cluster.height(0) >= 5).unwrap();
    cluster.passes = Box::new(|from, to, message| {
        (from, to) != (LIAR, VICTIM) || !matches!(message, Message::Batch(_))
    });
    cluster
}

/// Keeps the liar's lane busy for so long, and says each 5 ms whether the victim calls itself voting.
fn is_voting(cluster: &mut Cluster, ms: u64) -> Vec<bool> {
    let check = |_| {
        cluster.give(LIAR, Event::Submit(cluster.now_ms.to_string().into()));
        cluster.run(5);
        cluster.nodes[&VICTIM].core.status().voting
    };
    (0..ms / 5).map(check).collect()
}

#[test]
fn one_withheld_lane_does_not_make_an_honest_validator_unhealthy() {
    assert!(!is_voting(&mut withholding(), 10_000).contains(&false));
}

#[test]
fn one_withheld_lane_does_not_keep_a_restarted_validator_from_recovering() {
    let mut cluster = withholding();
    is_voting(&mut cluster, 1_000);
    cluster.start(VICTIM..VICTIM + 1);
    is_voting(&mut cluster, RECOVERY_MS);
    assert!(!is_voting(&mut cluster, 5_000).contains(&false));
}
