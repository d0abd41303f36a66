//! A catch-up that takes many rounds, with crashes in the middle of it. The ordinary faults are over
//! too soon for that.

use rand::{RngExt, seq::IndexedRandom};
use tallyrun_protocol::SeatStatus;

use super::{
    dice::up_to_one_of,
    violation::{Checked, require},
    world::World,
};

/// The liars may stop the chain while one more is away, so it does not wait for ever.
const LONGEST_ABSENCE_MS: u64 = 120_000;
pub(crate) const CATCH_UP_MS: u64 = 20_000;

pub(crate) fn play(world: &mut World) -> Checked {
    let honest = Vec::from_iter(
        world.honest_with(SeatStatus::Observing).map(|machine| machine.life.machine),
    );
    let Some(&absent) = honest.choose(&mut world.dice) else { return Ok(()) };
    let (before_ms, missed) = (world.dice.random_range(0..3_000), world.dice.random_range(50..600));
    world.run_for(before_ms)?;
    world.lose_power(absent);
    let back_at = world.chain.head().block.height + missed;
    let faulty = world.cast.faulty().len() + 1;
    let is_unpromised = faulty > world.cast.committee.max_faulty();
    if let Some(members) = world.members.as_mut().filter(|_| is_unpromised) {
        members.unpromised.push(world.now..u64::MAX);
    }
    world.run_until(LONGEST_ABSENCE_MS, |world| world.chain.head().block.height >= back_at)?;
    if let Some(span) = world.members.as_mut().and_then(|it| it.unpromised.last_mut()) {
        span.end = span.end.min(world.now);
    }

    for _ in 0..world.dice.random_range(1..8) {
        world.start_after(absent, 0);
        let up_ms = up_to_one_of(&mut world.dice, &[700, 1_500, 3_000]);
        world.run_for(up_ms)?;
        world.lose_power(absent);
    }
    world.start_after(absent, 0);

    let height = world.chain.head().block.height;
    let is_back = |world: &mut World| {
        world.machines[absent].process.as_ref().is_some_and(|process| process.executed >= height)
    };
    world.run_until(CATCH_UP_MS, is_back)?;
    require!(is_back(world), Progress, "machine {absent} never catches up with height {height}");
    Ok(())
}
