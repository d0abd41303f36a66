//! The rounds of `soak --cover`, in which each block is also judged by the invariant of cover.
//!
//! Their blocks are short and are drawn in view of the books, so that many transactions meet the very edge of a
//! line's room. Days and months pass between some of them.

use std::{collections::BTreeSet, num::NonZeroUsize};

use anyhow::{Context, Result, anyhow, ensure};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyrun_executor::Executor;
use tallyrun_protocol::{
    BlockResults, Envelope, Genesis, LineFilter, Obligation, Timestamp, development,
};
use tallyrun_rulebook::Rulebook;
use tallyrun_rulebook::judge::{Books, judge};
use tallyrun_state::{Rebuild, State};

use super::desks::{ACCOUNTS, Desks, MEMBERS};
use super::{Tally, add, any_scale, detour, hold_to};
use crate::exec::replica::Replica;

const BLOCKS: usize = 120;

pub(super) fn round(seed: u64, tally: &Tally) -> Result<()> {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let genesis = development::genesis(1, ACCOUNTS, Timestamp(1_800_000_000_000));
    let (mut rulebook, mut desks) = (Rulebook::new(&genesis), Desks::new(&genesis, seed));
    let (mut serial, mut parallel) = (Replica::new(&genesis)?, Replica::new(&genesis)?);
    let threads = rng.random_range(1..=8);
    let (reference, engine) =
        (Executor::serial(), Executor::new(threads).with_grain(NonZeroUsize::MIN));
    let (mut before, mut previous) = (books_of(&serial.state), Vec::new());
    for _ in 0..BLOCKS {
        let after_ms = match rng.random_range(0..100) {
            0 => Obligation::LAPSE_MS * rng.random_range(1..4) / 2,
            1..5 => Timestamp::DAY_MS / 2,
            _ => rng.random_range(1..2_000),
        };
        let block = desks.draw(&rulebook, before.time + after_ms, any_scale(rng, 6));
        if rng.random_ratio(1, 4) {
            add(&tally.undone, detour(&mut parallel, [&previous, &block], rng, &engine));
        }
        let expected = serial.attempt(&block, after_ms, &reference);
        serial.state.confirm();
        let height = expected.checkpoint.height;

        // The judge goes first, so that it is seen to catch a broken rule by itself.
        let after = books_of(&serial.state);
        let envelopes = Vec::from_iter(block.iter().cloned().flat_map(Envelope::parse));
        let results =
            BlockResults { envelopes: expected.results.clone(), notices: expected.notices.clone() };
        judge((&before, &after), (&envelopes, &results), |id| serial.state.account(id)).map_err(
            |violation| anyhow!("at height {height}, against the invariant: {violation}"),
        )?;
        hold_to(&mut rulebook, &block, &expected, &serial.state)?;
        ensure!(
            after.lines == rulebook.lines(),
            "at height {height}, the lines are against the rules"
        );
        ensure!(
            after.prices.iter().all(|list| *list == rulebook.prices(list.member)),
            "at height {height}, the prices are against the rules"
        );
        ensure!(
            after.obligations.iter().eq(rulebook.obligations().map(|listed| &listed.obligation)),
            "at height {height}, the obligations are against the rules"
        );

        let found = parallel.attempt(&block, after_ms, &engine);
        parallel.state.confirm();
        ensure!(
            found.checkpoint == expected.checkpoint,
            "at height {height}, {threads} threads differ from one"
        );
        if rng.random_ratio(1, 30) {
            parallel.state = restarted(&mut parallel.state, &genesis)?;
        }
        let outcomes = found.results.iter().flat_map(|result| &result.outcomes);
        tally.outcomes.lock().append(&mut BTreeSet::from_iter(outcomes.clone().copied()));
        add(&tally.failed, outcomes.filter(|outcome| outcome.is_failure()).count());
        add(&tally.transactions, found.transactions);
        add(&tally.reruns, found.reruns);
        add(&tally.blocks, 1);
        (before, previous) = (after, block);
    }
    Ok(())
}

fn books_of(state: &State) -> Books {
    let cover = &state.registry().cover;
    let listed = state.obligations(Default::default(), usize::MAX);
    Books {
        time: state.checkpoint().time,
        obligations: listed.iter().map(|listed| listed.obligation).collect(),
        lines: cover.lines(LineFilter::default()).collect(),
        prices: MEMBERS.map(|member| cover.prices(member)).into(),
    }
}

/// From a snapshot, which has none of the sums.
fn restarted(state: &mut State, genesis: &Genesis) -> Result<State> {
    let mut chunks = state.snapshot().context("there is a snapshot already")?.into_chunks();
    let rebuild =
        Rebuild::new(genesis, state.checkpoint(), &chunks.next().context("no manifest")?)?;
    (1..).zip(chunks).try_for_each(|(index, chunk)| rebuild.add(index, &chunk))?;
    Ok(rebuild.finish()?)
}

#[cfg(test)]
mod tests {
    use tallyrun_protocol::{Outcome::*, Worth};

    use super::*;

    #[test]
    fn a_short_soak_of_cover_finds_nothing_and_meets_every_refusal() {
        let tally = Tally::default();
        (0..4).for_each(|seed| round(seed, &tally).unwrap());
        let refusals = [
            Uncovered,
            NoLine,
            PricesExpired,
            PricesOutOfOrder,
            PledgeLimit,
            NotPledged,
            ClosedOut,
        ];
        let seen = tally.outcomes.lock();
        assert!(refusals.iter().all(|outcome| seen.contains(outcome)), "{seen:?}");
    }

    #[test]
    fn the_judge_catches_a_pledge_that_has_left_an_uncovered_line() {
        let genesis = development::genesis(1, ACCOUNTS, Timestamp(1_800_000_000_000));
        let (mut rulebook, mut desks) = (Rulebook::new(&genesis), Desks::new(&genesis, 0));
        let mut replica = Replica::new(&genesis).unwrap();
        for _ in 0..2 {
            let block = desks.draw(&rulebook, rulebook.time() + 1, 0);
            let executed = replica.attempt(&block, 1, &Executor::serial());
            hold_to(&mut rulebook, &block, &executed, &replica.state).unwrap();
        }
        let mut before = books_of(&replica.state);
        let line = &mut before.lines[0];
        let pledged = line.pledged.to_i128().filter(|&pledged| pledged > 0).unwrap();
        (line.credit, line.cover) = (Some(-pledged), Worth::ZERO);
        let verdict = |after: &Books| {
            judge((&before, after), (&[], &BlockResults::default()), |id| replica.state.account(id))
        };
        assert_eq!(verdict(&before), Ok(()));

        let mut after = before.clone();
        after.lines[0].pledges.clear();
        assert!(verdict(&after).unwrap_err().contains("states a cover of 0"));
        after.lines[0].cover = Worth::from(-pledged);
        assert!(verdict(&after).unwrap_err().contains("has gone from 0 to -"));
    }
}
