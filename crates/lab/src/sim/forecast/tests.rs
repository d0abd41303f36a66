//! Troubles that the lab meets only on a whole machine, played by sixteen validators on the simulated clock.

use clap::Parser;

use super::*;

/// P4.
const RECOVERY_MS: u64 = 5_000;
/// With threads this many times slower than real ones, a healthy network of sixteen only just keeps up.
const SLOWNESS: u32 = 80;

#[derive(Parser)]
pub(super) struct Line {
    #[command(flatten)]
    pub args: Args,
}

/// The network when the time for a recovery is up, and when the fault ended. No honest validator has time to spare.
fn run_on_full_cores(case: Case) -> (World, u64) {
    let mut world = build(case, &Line::parse_from(["", "--validators", "16", "--processors"]).args);
    let Prices { pairing, signing, message, byte } = Prices::REAL;
    let [pairing, signing, message, byte] =
        [pairing, signing, message, byte].map(|price| price * SLOWNESS);
    for machine in world.machines.iter_mut().filter(|it| it.is_honest()) {
        machine.prices = Prices { pairing, signing, message, byte };
    }
    world.run_for(WARM_UP_MS).unwrap();
    strike(case, &mut world).unwrap();
    let from = world.now;
    world.run_for(RECOVERY_MS).unwrap();
    (world, from)
}

/// Whether something that is sent after the fault commits in time.
fn commits_on_full_cores(case: Case) -> bool {
    let (world, from) = run_on_full_cores(case);
    world.chain.submissions.iter().any(|it| it.at >= from && it.height.is_some())
}

/// Whether that goes for every lane. The lab too counts a recovery until its slowest member has a commit.
fn all_lanes_commit_on_full_cores(case: Case) -> bool {
    let (world, from) = run_on_full_cores(case);
    let committed =
        world.chain.submissions.iter().filter(|it| it.at >= from && it.height.is_some());
    world.cast.committee.validators().all(|lane| committed.clone().any(|it| it.lane == lane))
}

/// The members' figures of a healthy network of four, which is told to forget its past or not.
fn figures_of_members(forgets: bool) -> (String, Height) {
    let mut world = build(Case::Healthy, &Line::parse_from(["", "--validators", "4"]).args);
    let habits = Habits { gap_ms: 200..=300, patience_ms: None };
    world.members = Some(Members::new(&world, habits, Dice::seed_from_u64(0)));
    let mut waits = Waits::new(0..70_000);
    for _ in 0..8 {
        world.run_for(KEPT_MS).unwrap();
        if forgets {
            forget_the_past(&mut world, &mut waits);
        }
    }
    world.members.iter().for_each(|members| members.count_the_rest(&mut waits, &world));
    (format!("{:?}", waits.figures(|_| true)), world.machines[0].disk.synced.floor())
}

#[test]
fn forgetting_the_past_changes_no_figure() {
    let ((kept, whole), (forgotten, pruned)) =
        (figures_of_members(false), figures_of_members(true));
    assert_eq!(kept, forgotten);
    assert!(pruned > whole);
}

/// The control for those below.
#[test]
fn a_healthy_network_commits_on_full_cores() {
    assert!(all_lanes_commit_on_full_cores(Case::Healthy));
}

#[test]
fn commits_resume_in_time_after_a_partition_on_full_cores() {
    assert!(commits_on_full_cores(Case::Partition));
}

#[test]
#[should_panic(expected = "known issue C21")]
fn every_lane_commits_in_time_after_a_restart_of_all_on_full_cores() {
    assert!(all_lanes_commit_on_full_cores(Case::RestartAll), "known issue C21");
}

#[test]
#[should_panic(expected = "known issue K14")]
fn false_certificates_do_not_stop_commits_on_full_cores() {
    assert!(commits_on_full_cores(Case::Liars(Kind::FalseCertifier)), "known issue K14");
}

#[test]
#[should_panic(expected = "known issue K14")]
fn floods_do_not_stop_commits_on_full_cores() {
    assert!(commits_on_full_cores(Case::Liars(Kind::Flooder)), "known issue K14");
}
