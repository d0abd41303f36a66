//! What the adversary is after, and how near a trial came to it.

use std::fmt;

use clap::ValueEnum;

/// Each is also an invariant or a bound of `docs/internals/liveness.md`, which a seed fails by breaking.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Aim {
    /// Make an honest validator time out in an honest leader's view, or keep its block from the chain.
    FailedTurn,
    /// Make an honest validator ignore or suspect another's signature, or make it wait for its budget.
    IgnoredVote,
    /// Get an honest validator benched.
    Benched,
    /// Drag out an honest leader's view.
    HonestView,
    /// Drag out a faulty leader's view.
    FaultyView,
    /// Lead many views in a row.
    FaultyRun,
    /// Write more of the chain than the liars' share.
    Share,
    /// Hold up the commit that an honest leader's view should bring.
    CommitGap,
    /// Make an honest leader leave out what an honest validator has accepted.
    BatchWait,
}

impl fmt::Display for Aim {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.to_possible_value().expect("no aim is hidden").get_name())
    }
}

/// For each aim, the worst that happened: its level, and an account of it.
#[derive(Clone, Debug)]
pub struct Harm(Vec<(f64, String)>);

impl Default for Harm {
    fn default() -> Self {
        Self(vec![(0.0, "nothing".into()); Aim::value_variants().len()])
    }
}

impl Harm {
    /// The level is what happened as a part of what is allowed, so above 1 something is broken.
    pub fn note(&mut self, aim: Aim, level: f64, account: impl FnOnce() -> String) {
        if level > self.level(aim) {
            self.0[aim as usize] = (level, account());
        }
    }

    /// For what must never happen, and did this many times.
    pub fn note_breaches(&mut self, aim: Aim, times: usize, account: impl FnOnce() -> String) {
        if times > 0 {
            self.note(aim, 1.0 + (times as f64).sqrt() / 2.0, account);
        }
    }

    pub fn merge(&mut self, other: &Self) {
        for &aim in Aim::value_variants() {
            self.note(aim, other.level(aim), || other.describe(aim).into());
        }
    }

    pub fn level(&self, aim: Aim) -> f64 {
        self.0[aim as usize].0
    }

    pub fn describe(&self, aim: Aim) -> &str {
        &self.0[aim as usize].1
    }

    pub fn breaks(&self, aim: Aim) -> bool {
        self.level(aim) > 1.0
    }

    /// The other harms count a little, since one is often a step towards another.
    pub fn score(&self, aim: Aim) -> f64 {
        let others = self.0.iter().map(|&(level, _)| level.min(2.0));
        self.level(aim) + others.sum::<f64>() / 8.0
    }
}
