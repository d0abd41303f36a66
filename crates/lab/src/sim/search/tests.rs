//! Each check catches a fault that is planted for it: a network that breaks one of the assumptions.
//! The check on ignored votes has its test beside it, in `witness.rs`.

use rand::SeedableRng;
use tallyrun_protocol::{ValidatorId, View, leader_election, timing::CONGESTION_MS};

use super::{Aim, Harm, Options, bounds::BATCH_REACH, catalog::Catalog, trial::Arena};
use crate::sim::{
    Dice,
    cast::{Cast, Role},
    gang::{
        Gang,
        strategy::{Act, Rule, Strategy, Timing, When, Who},
    },
    world::World,
};

const ARENA: Arena = Arena { seed: 1, validators: 4, delta_ms: 240, busy: false, congested: false };

/// The liar is silent, or it would pass on what the honest are slow to send.
fn slow(kind: &str) -> Strategy {
    strategy(&[(Who::Liars, "", Act::Withhold), (Who::Honest, kind, Act::Delay(2_000))])
}

/// An empty kind stands for all.
fn strategy(rules: &[(Who, &str, Act)]) -> Strategy {
    let rule = |(from, kind, act): &(Who, &str, Act)| Rule {
        from: *from,
        kind: (!kind.is_empty()).then(|| kind.to_string()),
        act: act.clone(),
        to: Who::Honest,
        when: When::default(),
    };
    Strategy {
        seconds: 12,
        timing: Timing::Even(50),
        idle: false,
        rules: rules.iter().map(rule).collect(),
    }
}

fn harm(strategy: &Strategy, recast: impl Fn(&mut Cast), restage: impl Fn(&mut World)) -> Harm {
    let mut dice = Dice::seed_from_u64(ARENA.seed);
    let mut cast = ARENA.cast(&mut dice);
    cast.parts.iter_mut().for_each(|part| part.config = Default::default());
    // The first two leaders miss their turns as the network starts, so the liar is neither.
    cast.parts.iter_mut().for_each(|part| part.role = Role::Honest);
    cast.corrupt(leader_election::order(&cast.committee, View(0))[0], Role::Puppet);
    recast(&mut cast);
    let mut world = ARENA.stage(cast, strategy, dice);
    restage(&mut world);
    ARENA.play(&mut world, strategy).unwrap()
}

fn assert_breaks(harm: &Harm, aims: &[Aim]) {
    for &aim in aims {
        assert!(harm.breaks(aim), "{aim}: only {}", harm.describe(aim));
    }
}

/// The adversary may then delay the honest by far more than Δ.
fn unleash(strategy: &Strategy) -> impl Fn(&mut World) {
    move |world| {
        let calm = Strategy { timing: Timing::Even(2), ..strategy.clone() };
        world.gang = Some(Gang::new(&world.cast, &calm, 5_000, &Catalog::of(4).specimens));
    }
}

#[test]
fn a_network_without_a_planted_fault_breaks_nothing() {
    let harm = harm(&strategy(&[(Who::Liars, "Proposal", Act::Withhold)]), |_| {}, |_| {});
    for &aim in <Aim as clap::ValueEnum>::value_variants() {
        assert!(!harm.breaks(aim), "{}", harm.describe(aim));
    }
}

#[test]
fn late_proposals_fail_honest_turns_and_bench_their_leader() {
    let late = strategy(&[
        (Who::Liars, "", Act::Withhold),
        (Who::Victim(2), "Proposal", Act::Delay(2_000)),
    ]);
    assert_breaks(&harm(&late, |_| {}, unleash(&late)), &[Aim::FailedTurn, Aim::Benched]);
}

#[test]
fn late_votes_make_an_honest_view_too_long() {
    let late = slow("Vote");
    assert_breaks(&harm(&late, |_| {}, unleash(&late)), &[Aim::HonestView]);
}

#[test]
fn timers_that_are_too_long_make_a_faulty_view_too_long() {
    let mute = strategy(&[(Who::Liars, "Proposal", Act::Withhold)]);
    let is_caught = |liar, max_delay_ms| {
        let patient = |cast: &mut Cast| {
            for part in &mut cast.parts {
                (part.role, part.config.max_delay_ms) = (Role::Honest, max_delay_ms);
            }
            cast.corrupt(ValidatorId(liar), Role::Puppet);
        };
        harm(&mute, patient, |_| {}).breaks(Aim::FaultyView)
    };
    let caught =
        |max_delay_ms| (0..ARENA.validators).filter(|&liar| is_caught(liar, max_delay_ms)).count();
    assert_eq!(caught(2_000), usize::from(ARENA.validators));
    assert_eq!(caught(ARENA.delta_ms), 0);
}

#[test]
fn more_than_f_liars_lead_too_often() {
    let too_many = |cast: &mut Cast| {
        cast.parts[0].role = Role::Honest;
        (1..4).for_each(|id| cast.corrupt(ValidatorId(id), Role::Puppet));
    };
    let audit_off = |world: &mut World| world.audit = None;
    assert_breaks(&harm(&strategy(&[]), too_many, audit_off), &[Aim::Share, Aim::FaultyRun]);
}

#[test]
fn late_endorsements_hold_up_the_results() {
    let late = slow("Endorsement");
    assert_breaks(&harm(&late, |_| {}, unleash(&late)), &[Aim::CommitGap]);
}

#[test]
fn late_batches_wait_too_long() {
    let late = slow("Batch");
    assert_breaks(&harm(&late, |_| {}, unleash(&late)), &[Aim::BatchWait]);
}

/// The search allows a batch more time in a congestion. This is the limit that it has otherwise.
#[test]
#[should_panic(expected = "known issue K20")]
fn a_congestion_makes_no_batch_wait_longer() {
    let options = Options::default();
    let allowed = BATCH_REACH + CONGESTION_MS as f64 / options.delta_ms as f64;
    // Every fifth search is congested.
    for seed in [200, 700, 950].into_iter().flat_map(|first| first..first + 15) {
        let summary = super::run(seed..seed + 1, None, &options, false).unwrap();
        let waited = summary.nearest.level(Aim::BatchWait) * allowed;
        assert!(waited <= BATCH_REACH, "known issue K20: {waited:.1}Δ in seed {seed}");
    }
}
