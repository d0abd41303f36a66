//! Leaders that die, start late or restart cost no view, and lose no later turn.

use std::collections::BTreeSet;

use tallyrun_consensus::Message;
use tallyrun_protocol::{Epoch, EpochRecord, Height, ValidatorId, View, leader_election};

use super::PROTOCOL;
use crate::cluster::{Cluster, Node};

fn failed_views(cluster: &Cluster, id: u16) -> u64 {
    cluster.nodes[&id].core.status().timeouts
}

/// How many validators wrote the last so many blocks.
fn authors(cluster: &Cluster, blocks: usize) -> usize {
    let latest = cluster.nodes[&0].history.blocks.values().rev().take(blocks);
    BTreeSet::from_iter(latest.map(|(block, _)| block.author)).len()
}

/// From the next view on. A roster's seats come first, and then those to whom they would pass.
fn coming_leaders(cluster: &Cluster) -> Vec<ValidatorId> {
    let Node { core, history, .. } = &cluster.nodes[&0];
    let (status, (last, _)) = (core.status(), history.blocks.values().last().unwrap());
    let mut order = leader_election::order(&cluster.committee, status.view);
    let roster = last.schedule.roster.as_deref();
    let first = roster.map_or(status.leaders[1], |roster| roster.newcomer);
    let place = order.iter().position(|&id| id == first).unwrap();
    order.rotate_left(place);
    let seated = roster.map(|roster| [&status.leaders[1..], &roster.seats].concat());
    let mut seen = BTreeSet::new();
    seated.into_iter().flatten().chain(order).filter(|&id| seen.insert(id)).collect()
}

#[test]
fn no_view_fails_when_the_next_f_leaders_die_together() {
    let mut cluster = Cluster::of(PROTOCOL, 31);
    cluster.start(0..31);
    cluster.until(10_000, |cluster| cluster.height(0) >= 10).unwrap();
    let status = cluster.nodes[&0].core.status();
    let rotation = coming_leaders(&cluster);
    assert!(status.leaders[1..].iter().all(|leader| rotation[..10].contains(leader)));
    cluster.nodes.retain(|&id, _| rotation[..10].iter().all(|dead| dead.0 != id));
    let witness = rotation[10].0;
    let failed = failed_views(&cluster, witness);
    for _ in 0..40 {
        let height = cluster.height(witness);
        assert!(cluster.until(1_000, |cluster| cluster.height(witness) > height).is_some());
    }
    assert_eq!(failed_views(&cluster, witness), failed);
}

#[test]
fn those_who_start_late_cost_no_view_and_lead_as_soon_as_they_vote() {
    let mut cluster = Cluster::of(PROTOCOL, 10);
    cluster.start(0..7);
    cluster.until(10_000, |cluster| cluster.height(0) >= 1).unwrap();
    let failed = failed_views(&cluster, 0);
    cluster.run(20_000);
    cluster.start(7..10);
    cluster.run(8_000);
    assert_eq!((failed_views(&cluster, 0), authors(&cluster, 10)), (failed, 10));
}

#[test]
fn a_validator_that_restarts_at_any_moment_keeps_its_turns() {
    let mut cluster = Cluster::of(PROTOCOL, 4);
    cluster.start(0..4);
    for nth in 0..40 {
        cluster.run(5_000 + 23 * nth);
        assert_eq!(authors(&cluster, 8), 4, "after {nth} restarts");
        cluster.restart(3);
    }
}

#[test]
fn a_beat_declines_no_turn_of_another_epoch() {
    let mut cluster = Cluster::of(PROTOCOL, 4);
    let next = EpochRecord { epoch: Epoch(1), ..cluster.committee.record().clone() };
    cluster.change = Some((Height(4), next));
    cluster.start(0..4);
    cluster.until(20_000, |cluster| cluster.height(0) >= 20).unwrap();
    (0..3).for_each(|to| cluster.send(3, to, Message::Beat { first_turn: View(1_000) }));
    cluster.run(5_000);
    assert_eq!((cluster.nodes[&0].core.status().epoch, authors(&cluster, 4)), (Epoch(1), 4));
}
