//! Liars that search for harm instead of following a script.
//!
//! A seed fixes a network and an aim. The search tries random strategies on that network, keeps the
//! one that does most harm, and varies it for as long as that pays. If a strategy breaks an
//! invariant, the search makes the most of it, and then strips it of all that it does not need.

mod bounds;
mod breed;
mod catalog;
mod harm;
mod shrink;
mod trial;

use std::fmt;

use clap::ValueEnum;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use tallyrun_consensus::Config;

use super::{Dice, gang::strategy::Strategy, violation::Violation};
use breed::Breeder;
pub use harm::{Aim, Harm};
use trial::Arena;

const PATIENCE: u32 = 4;
/// The patience grows with the harm, up to this many times.
const MOST_PATIENCE: f64 = 10.0;
/// A smaller gain is kept, but does not prolong the search.
const REAL_GAIN: f64 = 1.1;
/// A simpler strategy must keep this much of the harm.
const KEPT_BY_SHRINKING: f64 = 0.8;

#[derive(Clone, Debug, clap::Args)]
#[group(id = "search")]
pub struct Options {
    /// Let f validators, and the timing of all messages, search for harm. There are no other faults.
    #[arg(long, conflicts_with_all = ["twins", "liars", "absence", "early_absence", "fast_clocks", "members"])]
    pub adversary: bool,
    /// Δ: the longest that a message between honest validators may take, with the sync before it.
    #[arg(long, requires = "adversary", default_value_t = Config::default().max_delay_ms)]
    #[arg(value_parser = clap::value_parser!(u64).range(100..=2_000))]
    pub delta_ms: u64,
    /// Pursue this harm, and let the others pass [default: the seed picks one, and none passes]
    #[arg(long, requires = "adversary")]
    pub aim: Option<Aim>,
    /// How many trials in a row may bring no gain before a seed's search ends.
    #[arg(long, requires = "adversary", default_value_t = PATIENCE)]
    pub patience: u32,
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
            patience: PATIENCE,
            strategy: None,
        }
    }
}

/// Of a seed in which no invariant broke.
pub struct Summary {
    pub trials: u64,
    pub simulated_ms: u64,
    /// The nearest that any trial came to each aim.
    pub nearest: Harm,
}

#[derive(Debug)]
pub struct Finding {
    pub what: Broken,
    pub strategy: Strategy,
    arena: Arena,
    trials: u64,
}

#[derive(Debug)]
pub enum Broken {
    Bound(Aim, Harm),
    Promise(Violation),
}

struct Search {
    arena: Arena,
    aim: Aim,
    /// The aims whose invariants are checked.
    judged: Vec<Aim>,
    summary: Summary,
}

pub fn run(
    seed: u64,
    validators: Option<u16>,
    options: &Options,
    verbose: bool,
) -> Result<Summary, Box<Finding>> {
    let mut dice = Dice::seed_from_u64(!seed);
    let arena = Arena::draw(seed, validators, options.delta_ms, &mut dice);
    let judged = options.aim.map_or(Aim::value_variants().to_vec(), |aim| vec![aim]);
    let aim = *judged.choose(&mut dice).expect("there are aims");
    let summary = Summary { trials: 0, simulated_ms: 0, nearest: Harm::default() };
    let mut search = Search { arena, aim, judged, summary };
    let strategy = match &options.strategy {
        Some(strategy) => strategy.clone(),
        None => match search.evolve(Breeder { dice, delta_ms: options.delta_ms }, options.patience)
        {
            Some(harmful) => harmful,
            None => return Ok(search.summary),
        },
    };
    let what = match search.try_out(&strategy, verbose) {
        Ok(harm) if harm.breaks(search.aim) => Broken::Bound(search.aim, harm),
        Ok(_) => return Ok(search.summary),
        Err(violation) => Broken::Promise(violation),
    };
    Err(Box::new(Finding { what, strategy, arena, trials: search.summary.trials }))
}

impl Search {
    /// Returns a strategy that breaks something, if it finds one.
    fn evolve(&mut self, mut breeder: Breeder, patience: u32) -> Option<Strategy> {
        let mut best: Option<(Strategy, Harm)> = None;
        let (mut left, mut least) = (patience.max(1), f64::MAX);
        while left > 0 {
            left -= 1;
            let strategy = match &best {
                Some((best, _)) if self.summary.trials > 2 && breeder.dice.random_ratio(7, 8) => {
                    breeder.vary(best)
                }
                _ => breeder.strategy(),
            };
            let harm = match self.try_out(&strategy, false) {
                Ok(harm) => harm,
                Err(Violation { promise, .. }) => {
                    let arena = self.arena;
                    let again =
                        |it: &_| arena.try_out(it, false).is_err_and(|it| it.promise == promise);
                    return Some(shrink::shrink(strategy, again));
                }
            };
            let worth = |harm: &Harm| (harm.breaks(self.aim), harm.score(self.aim));
            let (broken, score) = worth(&harm);
            least = least.min(score);
            let (was_broken, to_beat) = best.as_ref().map_or((false, 0.0), |(_, it)| worth(it));
            if (broken, score) > (was_broken, to_beat * REAL_GAIN) {
                let promise = if broken { MOST_PATIENCE } else { (score / least).powi(2) };
                left = (f64::from(patience) * promise.min(MOST_PATIENCE)) as u32;
            }
            // Taking equals lets rules gather that do harm only together.
            if (broken, score) >= (was_broken, to_beat) {
                best = Some((strategy, harm));
            }
        }
        let (strategy, harm) = best.filter(|(_, harm)| harm.breaks(self.aim))?;
        let (aim, arena) = (self.aim, self.arena);
        let enough = harm.score(aim) * KEPT_BY_SHRINKING;
        let works = |(harm, _): (Harm, _)| harm.breaks(aim) && harm.score(aim) >= enough;
        Some(shrink::shrink(strategy, |it| arena.try_out(it, false).is_ok_and(works)))
    }

    /// The first invariant to break becomes the aim.
    fn try_out(&mut self, strategy: &Strategy, verbose: bool) -> Result<Harm, Violation> {
        self.summary.trials += 1;
        let (harm, simulated_ms) = self.arena.try_out(strategy, verbose)?;
        self.summary.simulated_ms += simulated_ms;
        self.summary.nearest.merge(&harm);
        let mut aims = [self.aim].into_iter().chain(self.judged.iter().copied());
        if let Some(broken) = aims.find(|&aim| harm.breaks(aim)).filter(|_| self.judged.len() > 1) {
            (self.aim, self.judged) = (broken, vec![broken]);
        }
        Ok(harm)
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Arena { seed, validators, delta_ms, busy } = self.arena;
        let load = if busy { "busy" } else { "quiet" };
        let trials = self.trials;
        let mut flags = format!("--seeds {seed} --validators {validators} --delta-ms {delta_ms}");
        match &self.what {
            Broken::Promise(violation) => write!(f, "{violation}")?,
            Broken::Bound(aim, harm) => {
                write!(f, "{aim}: {}", harm.describe(*aim))?;
                let others = Aim::value_variants().iter().filter(|it| *it != aim);
                let mut broken = others.filter(|&&other| harm.breaks(other));
                broken.try_for_each(|&other| write!(f, "; {}", harm.describe(other)))?;
                flags += &format!(" --aim {aim}");
            }
        }
        writeln!(f, " ({validators} validators, {load}, Δ = {delta_ms} ms, {trials} trials)")?;
        let json = serde_json::to_string(&self.strategy).expect("a strategy is plain data");
        writeln!(f, "{}", self.strategy)?;
        write!(f, "  replay: tallyrun-lab sim --adversary {flags} --strategy '{json}' --verbose")
    }
}
