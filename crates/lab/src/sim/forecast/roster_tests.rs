//! The roster among sixteen validators, on the simulated clock. `.ci/seeds` has larger networks.

use clap::Parser;
use tallyrun_protocol::{Epoch, View, leader_election::SEATS};

use super::{tests::Line, *};
use crate::sim::{machine::Pace, time::START};

const MAX_FAULTY: u64 = 5;

fn network(case: Case, flags: &[&str]) -> World {
    let line = [&["", "--validators", "16", "--batch-period-ms", "100"], flags].concat();
    let mut world = build(case, &Line::parse_from(line).args);
    world.load = Some(Load { gap_ms: 100..=200, bytes: 400..=600 });
    world
}

fn is_captured(world: &World) -> bool {
    let roster = world.chain.head().block.schedule.roster.as_ref().unwrap();
    roster.stands_still() && roster.seats.iter().all(|id| !world.machines[id.index()].is_honest())
}

/// Five liars cannot spare one for the standstill, so the one honest seat misses a turn for its slow disk.
fn captured(kind: Kind, new_epoch_ms: &str) -> World {
    let mut world = network(Case::Liars(kind), &["--new-epoch-ms", new_epoch_ms]);
    let habits = Habits { gap_ms: 100..=200, patience_ms: None };
    world.members = Some(Members::new(&world, habits, Dice::seed_from_u64(0)));
    let honest = leader_election::order(&world.cast.committee, View(0))[0].index();
    let has_begun =
        |world: &mut World| status(&world.machines[honest]).is_some_and(|it| it.view >= View(3));
    world.run_until(5_000, has_begun).unwrap();
    world.machines[honest].pace.sync_ms = 4_000;
    world.run_for(200).unwrap();
    world.machines[honest].pace = Pace::BRISK;
    world.run_until(10_000, |world| is_captured(world)).unwrap();
    assert!(is_captured(&world), "{kind} never has every seat");
    world
}

/// The world holds each batch to the bound. A member may wait for it twice: until its standby sees that the envelope
/// is left out, and then for the rescue.
#[test]
fn captors_keep_no_batch_and_no_member_out_beyond_the_bound_while_an_epoch_ends() {
    for kind in Kind::CAPTORS {
        let mut world = captured(kind, "5000");
        let from = world.now;
        world.run_for(20_000).unwrap_or_else(|violation| panic!("{kind}: {violation}"));
        let links = &world.chain.links;
        let opening = links.iter().find(|it| it.block.epoch == Epoch(1)).expect("the epoch ends");
        let opened_captive = opening.block.schedule.roster.as_ref().unwrap().stands_still();
        assert!(opened_captive, "{kind}: the standstill ends with its epoch");
        assert!(kind == Kind::Laggard || !is_captured(&world), "{kind} keeps the seats");

        // Views are counted through both epochs.
        let closing = links[opening.block.height.0 as usize - 1].block.view.0;
        let views =
            |height: usize| links[height].block.view.0 + links[height].block.epoch.0 * closing;
        let sent = world.members.iter().flat_map(Members::orderings);
        for (sent_ms, height) in sent.filter(|&(sent_ms, _)| sent_ms < from + 8_000) {
            let height = height
                .unwrap_or_else(|| panic!("{kind}: what was sent at {sent_ms} ms is not ordered"));
            let first = links.partition_point(|link| link.at <= sent_ms) - 1;
            let waited = views(height.0 as usize) - views(first);
            assert!(waited <= 2 * (MAX_FAULTY + 25), "{kind}: a member waits {waited} views");
        }
    }
}

/// Each liar can end an epoch once an hour, by replacing its keys.
#[test]
fn captors_that_end_epoch_after_epoch_lose_the_lease_all_the_same() {
    let ends = Vec::from_iter((0..30).map(|nth| (3_000 + 1_500 * nth).to_string()));
    let mut world = captured(Kind::Captor, &ends.join(","));
    let from = world.chain.head().block.clone();
    world.run_until(40_000, |world| lapses(world) > 0).unwrap();
    let to = &world.chain.head().block;
    assert!(
        to.height <= from.height + 64,
        "the lease lasts {} blocks",
        to.height.since(from.height)
    );
    assert!(to.epoch >= from.epoch + 2, "it lapses in epoch {}, in view {}", to.epoch, to.view);
}

#[test]
fn slow_leaders_are_evicted_and_their_lanes_do_not_end_the_lease() {
    for kind in [Kind::Baiter, Kind::Saboteur, Kind::Clogger, Kind::Masker] {
        let mut world = network(Case::Liars(kind), &[]);
        world.run_for(20_000).unwrap();
        let [liars, honest] = evictions(&world);
        assert!(liars > 0, "no {kind} is evicted");
        assert_eq!((honest, lapses(&world)), (0, 0), "beside the {kind}");
    }
}

#[test]
fn without_liars_nobody_is_evicted_and_everybody_leads() {
    for (case, is_idle) in [(Case::Healthy, false), (Case::Healthy, true), (Case::Jitter, false)] {
        let mut world = network(case, &["--new-epoch-ms", "4000,4001,9000"]);
        world.load.take_if(|_| is_idle);
        let blocks = 10 * (16 - SEATS as u64) + 10;
        world.run_until(60_000, |world| world.chain.head().block.height.0 > blocks).unwrap();
        assert_eq!((evictions(&world), lapses(&world)), ([0, 0], 0), "{case}");
        let has_led = |id| world.chain.links[1..].iter().any(|link| link.block.author == id);
        assert!(world.cast.committee.validators().all(has_led), "{case}");
    }
}

/// The blocks of some seconds, after f have been killed. The slow disks of some others make every round long.
fn bare_quorum() -> (World, usize) {
    let mut world = network(Case::Killed, &[]);
    world.load = Some(Load { gap_ms: 20..=30, bytes: 400..=600 });
    world.run_for(WARM_UP_MS).unwrap();
    strike(Case::Killed, &mut world).unwrap();
    world.machines.iter_mut().step_by(2).for_each(|machine| machine.pace.sync_ms = 160);
    world.run_for(5_000).unwrap();
    let first = world.chain.links.len();
    world.run_for(15_000).unwrap();
    (world, first)
}

/// A block that is made at once waits for three rounds: its parent's votes, its own, and the endorsements.
#[test]
fn a_bare_quorum_makes_its_blocks_as_late_as_it_can() {
    let (world, first) = bare_quorum();
    let links = &world.chain.links[first..];
    let ages_ms: u64 = links.iter().map(|it| it.at - it.block.time.since(START)).sum();
    let rounds = ages_ms as f64 / 15_000.0;
    assert!(rounds < 2.65, "a block waits for {rounds:.2} rounds");
    assert_eq!(evictions(&world), [0, 0]);
}

#[test]
fn a_bare_quorum_seals_twice_as_often() {
    let (world, first) = bare_quorum();
    let [from, to] = [&world.chain.links[first], world.chain.head()].map(|link| &link.block);
    let lane = to.author;
    let period_ms = to.time.since(from.time) / (to.tip(lane).sequence - from.tip(lane).sequence);
    assert!((48..=55).contains(&period_ms), "a batch every {period_ms} ms");
}
