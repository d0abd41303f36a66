//! Finding the signatures that spoiled a sum, by halves.
//!
//! With many bad ones that takes over a hundred pairings, so the search goes in steps, between which
//! the validator does its other work. The culprits are charged for all of it.

use std::collections::BTreeSet;

use tallyrun_protocol::{Checkpoint, Digest, Statement, ValidatorId, View};

use crate::{safety::verifier::Verifier, votes::tally::Signed};

/// A certificate that signatures are being gathered for.
#[derive(Clone, Copy, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "there are only a few at a time")]
pub(crate) enum Goal {
    Qc(View, Digest),
    Tc(View),
    State(Checkpoint),
}

/// Signatures whose sum does not verify.
#[derive(Debug)]
pub struct Spoiled(pub Statement, pub Vec<Signed>);

#[derive(Default)]
pub(crate) struct Search {
    /// The sums that are yet to be taken apart.
    open: Vec<Spoiled>,
    /// To be tried again once the search is over. Most likely the same culprits spoiled them all.
    postponed: Vec<Goal>,
    /// The statement that was last searched, and those whose signatures on it were in a sound half.
    statement: Option<Statement>,
    sound: BTreeSet<ValidatorId>,
    /// The pairings that nobody has been charged for yet.
    unpaid: u64,
}

impl Search {
    /// Postpones the goal, and searches its sums unless another search is under way.
    pub(crate) fn begin(&mut self, goal: Goal, spoiled: Vec<Spoiled>, pairings: u64) {
        self.postponed.push(goal);
        self.unpaid += pairings;
        if self.open.is_empty() {
            self.open = spoiled;
        }
    }

    pub(crate) fn is_open(&self) -> bool {
        !self.open.is_empty()
    }

    pub(crate) fn has_postponed(&self, goal: Goal) -> bool {
        self.postponed.contains(&goal)
    }

    /// The next goal to try again, once the search is over.
    pub(crate) fn resume(&mut self) -> Option<Goal> {
        if self.is_open() { None } else { self.postponed.pop() }
    }

    /// Splits one sum, for two pairings. Returns the culprits that this shows, and what each owes.
    pub(crate) fn step(&mut self, verifier: &Verifier) -> Vec<(ValidatorId, u64)> {
        let Some(Spoiled(statement, signed)) = self.open.pop() else { return Vec::new() };
        if self.statement.replace(statement) != Some(statement) {
            self.sound.clear();
        }
        let mut spoiled = Vec::new();
        if signed.len() > 1 {
            for half in self.halves(&signed) {
                self.unpaid += 1;
                match verifier.sum(statement, &half) {
                    Ok(_) => self.sound.extend(half.iter().map(|&(signer, _)| signer)),
                    Err(half) => spoiled.push(half),
                }
            }
        }
        // Sound halves make a bad sum only if the keys add up to zero. Each key comes with a proof of
        // possession, so that takes the collusion of all of them.
        let culprits = if spoiled.is_empty() { signed } else { Vec::new() };
        self.open.extend(spoiled);
        let share = self.unpaid.div_ceil(culprits.len().max(1) as u64).max(1);
        if !culprits.is_empty() {
            self.unpaid = 0;
        }
        culprits.into_iter().map(|(culprit, _)| (culprit, share)).collect()
    }

    /// Liars can send their bad signatures one after the other, each to start a search of its own. So
    /// the signers that have been found sound are set apart first, and the rest is soon searched.
    fn halves(&self, signed: &[Signed]) -> [Vec<Signed>; 2] {
        let (known, new): (Vec<_>, Vec<_>) =
            signed.iter().partition(|(signer, _)| self.sound.contains(signer));
        if !known.is_empty() && !new.is_empty() {
            return [known, new];
        }
        let (first, second) = signed.split_at(signed.len() / 2);
        [first.to_vec(), second.to_vec()]
    }
}
