//! Liars that search for harm instead of following a script.
//!
//! Each seed is one trial of one strategy, and [`SEEDS_PER_SEARCH`] seeds in a row make a search, which
//! has one network and one aim. It tries random strategies at first, and then mostly variations of
//! the one that has done most harm. If a strategy breaks something, the search strips it of all that
//! it does not need.

mod bounds;
mod breed;
mod catalog;
mod harm;
mod shrink;
#[cfg(test)]
mod tests;
mod trial;

use std::{fmt, ops::Range};

use clap::ValueEnum;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use tallyrun_consensus::Config;

use super::{
    Dice,
    gang::strategy::Strategy,
    violation::{Checked, Violation},
};
use breed::Breeder;
pub use harm::{Aim, Harm};
use trial::Arena;

pub const SEEDS_PER_SEARCH: u64 = 50;
/// So many trials are drawn at random before any is varied.
const OPENINGS: u64 = 15;

#[derive(Clone, Debug, clap::Args)]
#[group(id = "search")]
pub struct Options {
    /// Let f validators, and the timing of all messages, search for harm. There are no other faults.
    #[arg(long, conflicts_with_all = ["twins", "liars", "absence", "early_absence", "fast_clocks", "members"])]
    #[arg(conflicts_with_all = ["epochs", "protocol"])]
    pub adversary: bool,
    /// Δ: the longest that a message between honest validators may take, with the sync before it.
    #[arg(long, requires = "adversary", default_value_t = Config::default().max_delay_ms)]
    #[arg(value_parser = clap::value_parser!(u64).range(100..=2_000))]
    pub delta_ms: u64,
    /// Pursue this harm, and let the others pass [default: the seed picks one, and none passes]
    #[arg(long, requires = "adversary")]
    pub aim: Option<Aim>,
    /// Try only this strategy, as a failure prints it.
    #[arg(long, requires = "adversary", value_name = "JSON")]
    #[arg(value_parser = |json: &str| serde_json::from_str::<Strategy>(json))]
    pub strategy: Option<Strategy>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            adversary: true,
            delta_ms: Config::default().max_delay_ms,
            aim: None,
            strategy: None,
        }
    }
}

/// Of a search in which no invariant broke.
pub struct Summary {
    pub simulated_ms: u64,
    /// The nearest that any trial came to each aim.
    pub nearest: Harm,
}

#[derive(Debug)]
pub struct Finding {
    pub what: Broken,
    pub strategy: Strategy,
    arena: Arena,
    seed: u64,
}

#[derive(Debug)]
pub enum Broken {
    Bound(Aim, Harm),
    Promise(Violation),
}

/// The seeds must belong to one search. Without its first ones it begins afresh.
pub fn run(
    seeds: Range<u64>,
    validators: Option<u16>,
    options: &Options,
    verbose: bool,
) -> Result<Summary, Box<Finding>> {
    let search = seeds.start / SEEDS_PER_SEARCH;
    let mut dice = Dice::seed_from_u64(!search);
    let arena = Arena::draw(search, validators, options.delta_ms, &mut dice);
    let judged = options.aim.as_ref().map_or(Aim::value_variants(), std::slice::from_ref);
    let aim = *judged.choose(&mut dice).expect("there are aims");
    let mut summary = Summary { simulated_ms: 0, nearest: Harm::default() };
    let mut best: Option<(Strategy, f64)> = None;
    for seed in seeds {
        let mut breeder = Breeder {
            dice: Dice::seed_from_u64(seed),
            delta_ms: options.delta_ms,
            catalog: catalog::Catalog::of(arena.validators),
            seconds: arena.first_seconds(),
        };
        let varies = seed % SEEDS_PER_SEARCH >= OPENINGS && breeder.dice.random_ratio(7, 8);
        let strategy = match (&options.strategy, &best) {
            (Some(given), _) => given.clone(),
            (None, Some((best, _))) if varies => breeder.vary(best),
            (None, _) => breeder.strategy(),
        };
        super::REPLAY.set(Some(replay(seed, arena, &strategy, None)));
        let outcome = arena.try_out(&strategy, verbose);
        if let Some(what) = Broken::by(&outcome, judged) {
            let (strategy, what) = match options.strategy {
                Some(_) => (strategy, what),
                None => simplify(arena, strategy, what),
            };
            return Err(Box::new(Finding { what, strategy, arena, seed }));
        }
        let (harm, simulated_ms) = outcome.expect("a broken promise is a finding");
        summary.simulated_ms += simulated_ms;
        summary.nearest.merge(&harm);
        // Taking equals lets rules gather that do harm only together.
        if best.as_ref().is_none_or(|&(_, to_beat)| harm.score(aim) >= to_beat) {
            best = Some((strategy, harm.score(aim)));
        }
    }
    Ok(summary)
}

fn simplify(arena: Arena, strategy: Strategy, mut what: Broken) -> (Strategy, Broken) {
    let strategy = shrink::shrink(strategy, |simpler| {
        let again = match (&what, arena.try_out(simpler, false)) {
            (Broken::Promise(first), Err(found)) if found.promise == first.promise => {
                Broken::Promise(found)
            }
            (&Broken::Bound(aim, _), Ok((harm, _))) if harm.breaks(aim) => Broken::Bound(aim, harm),
            _ => return false,
        };
        what = again;
        true
    });
    (strategy, what)
}

impl Broken {
    fn by(outcome: &Checked<(Harm, u64)>, judged: &[Aim]) -> Option<Self> {
        match outcome {
            Ok((harm, _)) => judged
                .iter()
                .find(|&&aim| harm.breaks(aim))
                .map(|&aim| Self::Bound(aim, harm.clone())),
            Err(violation) => Some(Self::Promise(violation.clone())),
        }
    }
}

fn replay(seed: u64, arena: Arena, strategy: &Strategy, aim: Option<Aim>) -> String {
    let Arena { validators, delta_ms, .. } = arena;
    let aim = aim.map(|aim| format!(" --aim {aim}")).unwrap_or_default();
    let json = serde_json::to_string(strategy).expect("a strategy is plain data");
    format!(
        "replay: tallyrun-lab sim --adversary --seeds {seed} --validators {validators} \
         --delta-ms {delta_ms}{aim} --strategy '{json}' --verbose"
    )
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { what, strategy, arena, seed } = self;
        write!(f, "seed {seed}: ")?;
        let aim = match what {
            Broken::Promise(violation) => write!(f, "{violation}").map(|()| None)?,
            Broken::Bound(aim, harm) => {
                write!(f, "{aim}: {}", harm.describe(*aim))?;
                let others = Aim::value_variants().iter().filter(|it| *it != aim);
                let mut broken = others.filter(|&&other| harm.breaks(other));
                broken.try_for_each(|&other| write!(f, "; {}", harm.describe(other)))?;
                Some(*aim)
            }
        };
        let load = if arena.busy { "busy" } else { "quiet" };
        let lines = if arena.congested { ", congested" } else { "" };
        writeln!(f, " ({} validators, {load}{lines})\n{strategy}", arena.validators)?;
        write!(f, "  {}", replay(*seed, *arena, strategy, aim))
    }
}
