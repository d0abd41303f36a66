//! Draws what real networks do to honest validators: rounds of one to three faults, each round followed
//! by calm. A round's faults end together, so that the time to recover from each can be measured.

use rand::{
    RngExt,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;

use super::{
    emulator::Policer,
    scenario::{BadDay, Effect, Fault, Scenario, Who},
};

/// About what a transaction of the `market` workload takes on a link.
const BYTES_PER_TRANSACTION: f64 = 60.0;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Route,
    Loss,
    Outage,
    Jitter,
    Policer,
    Step,
    Slew,
    Address,
    Nat,
    Pause,
}

impl BadDay {
    /// The kinds are dealt like cards, so that a run meets them all before it meets one twice.
    pub(crate) fn draw(self, scenario: &Scenario, rng: &mut ChaCha8Rng) -> Vec<Fault> {
        let (mut faults, mut deck, mut begins) = (Vec::new(), Vec::new(), self.calm / 4.0);
        for round in 1.. {
            let ends = begins + self.longest * rng.random_range(0.25..1.0);
            if ends + self.calm > scenario.load.seconds as f64 {
                break;
            }
            if deck.is_empty() {
                deck = Kind::ALL.to_vec();
                deck.shuffle(rng);
            }
            let mut kinds = deck.split_off(deck.len().saturating_sub(rng.random_range(1..=3)));
            // A cable that is cut, or fails, is often routed around.
            let fails = kinds.contains(&Kind::Outage) || kinds.contains(&Kind::Loss);
            if fails && !kinds.contains(&Kind::Route) && rng.random() {
                kinds.push(Kind::Route);
            }
            for kind in kinds {
                let (effect, whos) = kind.draw(scenario, rng);
                let lasts = match effect {
                    Effect::Reroute(_) | Effect::Rebind => None,
                    // A clock that is far off for long is a faulty validator, and not a bad day.
                    Effect::ClockStep(ms) if ms > 1_000 => Some((ends - begins).min(2.0)),
                    _ => Some((ends - begins) * rng.random_range(0.75..1.0)),
                };
                faults.push(Fault {
                    name: format!("{round}: {effect:?}"),
                    at: ends - lasts.unwrap_or(0.0),
                    lasts,
                    who: *whos.choose(rng).expect("listed"),
                    leaders_first: false,
                    honest_first: false,
                    effect,
                    external: false,
                });
            }
            begins = ends + self.calm;
        }
        faults
    }
}

impl Kind {
    const ALL: [Self; 10] = [
        Self::Route,
        Self::Loss,
        Self::Outage,
        Self::Jitter,
        Self::Policer,
        Self::Step,
        Self::Slew,
        Self::Address,
        Self::Nat,
        Self::Pause,
    ];

    /// The fault, and whom it may hit.
    fn draw(self, scenario: &Scenario, rng: &mut ChaCha8Rng) -> (Effect, &'static [Who]) {
        const FEW: &[Who] = &[Who::One, Who::Third];
        const SOME: &[Who] = &[Who::One, Who::Third, Who::Half];
        const MANY: &[Who] = &[Who::Third, Who::Half, Who::All];
        fn one_of<T: Copy>(choices: &[T], rng: &mut ChaCha8Rng) -> T {
            *choices.choose(rng).expect("listed")
        }
        match self {
            Self::Route => (Effect::Reroute(one_of(&[-30, 0, 40, 50, 60], rng)), MANY),
            Self::Loss => (Effect::Loss(one_of(&[10.0, 30.0, 50.0, 60.0], rng)), MANY),
            Self::Outage => (Effect::Loss(100.0), SOME),
            Self::Jitter => (Effect::Jitter(one_of(&[50, 100, 150], rng)), MANY),
            Self::Policer => {
                // Six times a validator's load, with a bucket that may be too small for one batch.
                let peers = u64::from(scenario.network.validators) - 1;
                let bytes = scenario.load.rate as f64 * BYTES_PER_TRANSACTION;
                let mbit = (6.0 * 8.0 * bytes / 1e6).max(5.0).round();
                let bucket_bytes = peers.max(1) * one_of(&[6_000, 16_000], rng);
                (Effect::Policer(Policer { mbit, bucket_bytes }), MANY)
            }
            Self::Step => (Effect::ClockStep(one_of(&[-300, 300, 500, 30_000], rng)), MANY),
            Self::Slew => (Effect::ClockSlew(one_of(&[-50, 50], rng)), SOME),
            Self::Address => (Effect::NewAddress, FEW),
            Self::Nat => (Effect::Rebind, FEW),
            Self::Pause => (Effect::Pause, SOME),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::HashSet, mem::discriminant};

    use super::{super::plan::Plan, *};

    #[test]
    fn every_bad_day_has_most_kinds_of_fault_and_a_calm_after_each_round() {
        let scenario: Scenario = toml::from_str(
            "name = 'test'\nbad_day = { longest = 8, calm = 17 }\n\
             network = { validators = 16, accounts = 1000 }\nload = { rate = 1, seconds = 160 }",
        )
        .unwrap();
        let (calm, mut together) = (scenario.bad_day.unwrap().calm, 0);
        for seed in 0..100 {
            let plan = Plan::new(scenario.clone(), seed);
            let kinds = plan.episodes.iter().map(|episode| discriminant(&episode.fault.effect));
            assert!(HashSet::<_>::from_iter(kinds).len() >= 6, "seed {seed}");
            let calms = plan.calms();
            assert!(
                calms.len() >= 6 && calms.iter().all(|span| span.end - span.start > calm - 0.01)
            );
            together += plan.episodes.len() - calms.len();
        }
        assert!(together > 100);
    }
}
