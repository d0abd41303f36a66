//! One trial: a fresh network, the same for all trials of a search, under one strategy.

use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use tallyrun_consensus::Config;
use tallyrun_protocol::{BatchBody, Parameters, View, leader_election::LEAST_VALIDATORS};

use super::{bounds, catalog::Catalog, harm::Harm};
use crate::liars;
use crate::sim::{
    Dice,
    cast::{Cast, Part, Role},
    episode::{DRIFT_MS, check_memory, draw_config},
    exclusion::Exclusion,
    gang::{Gang, strategy::Strategy},
    machine::Pace,
    network::Network,
    tempter::Tempter,
    timeline::Timeline,
    violation::{Checked, require},
    witness::Witness,
    world::{Load, World},
};

/// A network that has not started by then never will.
const START_MS: u64 = 20_000;
/// A validator that starts may be unable to lead for so many views after the one that it finds.
const KEPT_OUT_VIEWS: u64 = 3;
/// The part of Δ that is left for a message to wait for the ordering thread, and to be handled there.
const HANDLING_MS: u64 = 20;
/// No view may last as long as this many Δ.
const OVERTIME: u64 = 24;
/// The load of all honest lanes in a busy network, as bytes for each of a block's, a second.
const BUSY_BLOCKS_PER_SECOND: f64 = 0.5;

/// Each trial ends with so many partitions, of this length at most.
const CUTS: usize = 4;
const CUT_MS: u64 = 1_500;

/// What a search fixes, and no strategy can change.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Arena {
    pub seed: u64,
    pub validators: u16,
    pub delta_ms: u64,
    /// Whether honest lanes take a fair part of each block. Otherwise they are nearly idle, which is
    /// several times faster to simulate.
    pub busy: bool,
    /// Whether the validators are told that their lines are full, and so keep to the rules for a
    /// congestion. Messages still take at most Δ.
    pub congested: bool,
}

impl Arena {
    pub(crate) fn draw(seed: u64, validators: Option<u16>, delta_ms: u64, dice: &mut Dice) -> Self {
        // A trial's cost grows with the square of the size.
        let sizes = [(4, 20), (5, 2), (7, 6), (10, 4)];
        let &(size, _) = sizes.choose_weighted(dice, |size| size.1).expect("sizes are listed");
        let validators = validators.unwrap_or(size);
        Self { seed, validators, delta_ms, busy: dice.random_ratio(1, 6), congested: seed % 5 == 4 }
    }

    fn has_roster(&self) -> bool {
        usize::from(self.validators) >= LEAST_VALIDATORS
    }

    /// How long a new strategy lasts. Under a roster that must be long enough for a lease to run out.
    pub(crate) fn first_seconds(&self) -> u64 {
        if self.has_roster() { 12 } else { 4 }
    }

    /// Returns the harm, and how long the trial lasted. An error is a broken promise of safety.
    pub(crate) fn try_out(&self, strategy: &Strategy, verbose: bool) -> Checked<(Harm, u64)> {
        let mut world = self.build(strategy);
        world.verbose = verbose;
        let harm = self.play(&mut world, strategy)?;
        cut_links(&mut world)?;
        Ok((harm, world.now))
    }

    pub(super) fn play(&self, world: &mut World, strategy: &Strategy) -> Checked<Harm> {
        let first = start(world)?;
        for _ in 0..strategy.seconds {
            if self.congested {
                world.fill_lines();
            }
            world.run_for(1_000)?;
        }
        // What is under way is waited for until it is plainly too late.
        let height = world.chain.head().block.height + 1;
        let is_proven =
            |world: &mut World| world.honest().all(|it| it.answerable_since(height).is_some());
        world.run_until(OVERTIME * self.delta_ms, is_proven)?;
        check_memory(world)?;
        Ok(bounds::judge(world, self, first))
    }

    fn build(&self, strategy: &Strategy) -> World {
        let mut dice = Dice::seed_from_u64(self.seed);
        let cast = self.cast(&mut dice);
        self.stage(cast, strategy, dice)
    }

    pub(super) fn cast(&self, dice: &mut Dice) -> Cast {
        let max_faulty = u64::from(self.validators - 1) / 3;
        // The limits shrink with the network, so that a few liars can fill as much of a block, and
        // of their lanes, as 33 can of those of a network of 100.
        let parameters = Parameters {
            max_block_work: max_faulty.div_ceil(2).max(1) * BatchBody::MAX_WORK,
            ..Parameters::for_validators(100)
        };
        let mut cast = Cast::honest(self.validators, parameters, Config::default());
        if dice.random_ratio(1, 3) {
            cast.parts.iter_mut().for_each(|part| part.config = draw_config(dice));
        }
        cast.parts.iter_mut().for_each(|part| part.config.max_delay_ms = self.delta_ms);
        let mut suspects = Vec::from_iter(cast.committee.validators());
        suspects.shuffle(dice);
        if self.has_roster() && dice.random() {
            liars::line_up_for_seats(&cast.committee, &mut suspects);
        }
        suspects[..max_faulty as usize].iter().for_each(|&id| cast.corrupt(id, Role::Puppet));
        cast
    }

    pub(super) fn stage(&self, cast: Cast, strategy: &Strategy, mut dice: Dice) -> World {
        let each = cast.genesis.parameters.max_block_work as f64 * BUSY_BLOCKS_PER_SECOND
            / f64::from(self.validators);
        let load = match self.busy {
            true => Load { gap_ms: 50..=110, bytes: 8..=(each * 0.16) as usize },
            false => Load { gap_ms: 1..=200 * u64::from(self.validators), bytes: 8..=200 },
        };
        // Δ includes handling and the sync before a message leaves, and a message comes before a timer
        // that is due.
        let longest_ms = self.delta_ms - HANDLING_MS - Pace::BRISK.sync_ms - 1;
        let gang = Gang::new(&cast, strategy, longest_ms, &Catalog::of(self.validators).specimens);
        let honest = cast.parts.iter().filter(|part| part.role == Role::Honest).map(|part| part.id);
        let witness = Witness::new(cast.committee.quorum(), Timeline::new(honest));
        // The gang carries the messages, so these delays only decide whom a validator asks first.
        let liars_ms = if dice.random_ratio(3, 4) { 1 } else { longest_ms };
        let seeming =
            |part: &Part| if part.role == Role::Honest { longest_ms / 2 } else { liars_ms };
        let delays = vec![Vec::from_iter(cast.parts.iter().map(seeming)); cast.parts.len()];
        let mut world = World::new(cast, Network::new(&delays, 0), load, dice);
        (world.gang, world.witness) = (Some(gang), Some(witness));
        if self.has_roster() && !self.busy && !self.congested {
            world.exclusion = Some(Exclusion::new(self.delta_ms));
        }
        let drift_ms = if world.dice.random() { DRIFT_MS } else { 0 };
        for machine in &mut world.machines {
            machine.skew_ms = world.dice.random_range(-drift_ms..=drift_ms);
        }
        world
    }
}

/// Lets the liars loose once the start-up rule keeps nobody from voting or leading. Returns the next view.
fn start(world: &mut World) -> Checked<View> {
    let view_if_ready = |world: &World| {
        let statuses = world.machines.iter().map(|it| Some(it.process.as_ref()?.core.status()));
        let views =
            statuses.map(|it| it.filter(|it| it.voting && it.committed.0 > 0).map(|it| it.view));
        views.collect::<Option<Vec<_>>>()?.into_iter().max()
    };
    world.run_until(START_MS, |world| view_if_ready(world).is_some())?;
    let free = view_if_ready(world).map(|view| view + KEPT_OUT_VIEWS);
    world.run_until(START_MS, |world| view_if_ready(world) >= free)?;
    let view = view_if_ready(world).filter(|&view| free.is_some_and(|free| view >= free));
    require!(view.is_some(), Progress, "the network never starts");
    world.gang.iter_mut().for_each(|gang| gang.begin(world.now));
    Ok(view.expect("just checked") + 1)
}

/// No bound holds while honest validators are cut off from each other, but all promises of safety do.
fn cut_links(world: &mut World) -> Checked {
    world.witness = None;
    world.exclusion = None;
    world.tempter = Some(Tempter::new(Dice::seed_from_u64(world.dice.random())));
    for _ in 0..CUTS {
        let percent = world.dice.random_range(0..=100);
        let is_honest = |machine: usize| world.machines[machine].is_honest();
        world.network.partition(|from, to| {
            is_honest(from) && is_honest(to) && world.dice.random_ratio(percent, 100)
        });
        let lasts_ms = world.dice.random_range(1..=CUT_MS);
        world.run_for(lasts_ms)?;
    }
    Ok(())
}
