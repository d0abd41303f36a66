//! Unverified signatures, filed by round until there are enough to be worth checking.
//!
//! Each validator has room for a fixed number of rounds, so a flood displaces only its sender.

use std::collections::{BTreeMap, BTreeSet};

use tallyrun_protocol::{ValidatorId, bls};

pub(crate) type Signed = (ValidatorId, bls::Signature);

/// Boxed, because a map takes room for eleven entries even in a round that one liar has to itself.
type Entry<Claim> = Box<(Claim, bls::Signature)>;

pub(crate) struct Tally<Round, Claim> {
    rounds: BTreeMap<Round, BTreeMap<ValidatorId, Entry<Claim>>>,
    filed: Vec<BTreeSet<Round>>,
    depth: usize,
}

impl<Round: Copy + Ord, Claim: Copy + Eq> Tally<Round, Claim> {
    pub(crate) fn new(validators: usize, depth: usize) -> Self {
        Self { rounds: BTreeMap::new(), filed: vec![BTreeSet::new(); validators], depth }
    }

    /// Files the signature, unless its sender has one in this round already, which is returned.
    pub(crate) fn add(
        &mut self,
        round: Round,
        claim: Claim,
        (from, signature): Signed,
    ) -> Option<(Claim, bls::Signature)> {
        let filed = &mut self.filed[from.index()];
        if !filed.insert(round) {
            return Some(*self.rounds[&round][&from]);
        }
        self.rounds.entry(round).or_default().insert(from, Box::new((claim, signature)));
        if filed.len() > self.depth
            && let Some(oldest) = filed.pop_first()
        {
            self.remove(oldest, from);
        }
        None
    }

    /// How many have signed anything in this round.
    pub(crate) fn count(&self, round: Round) -> usize {
        self.rounds.get(&round).map_or(0, BTreeMap::len)
    }

    pub(crate) fn claims(&self, round: Round) -> impl Iterator<Item = (Claim, Signed)> {
        let entries = self.rounds.get(&round).into_iter().flatten();
        entries.map(|(&from, entry)| (entry.0, (from, entry.1)))
    }

    /// The signatures on `claim`, if there are at least `needed`.
    pub(crate) fn support(&self, round: Round, claim: Claim, needed: usize) -> Option<Vec<Signed>> {
        if self.count(round) < needed {
            return None;
        }
        let agreeing = self.claims(round).filter(|(other, _)| *other == claim);
        Some(agreeing.map(|(_, signed)| signed).collect::<Vec<_>>())
            .filter(|all| all.len() >= needed)
    }

    pub(crate) fn expel(&mut self, validator: ValidatorId) {
        for round in self.filed.get_mut(validator.index()).map(std::mem::take).unwrap_or_default() {
            self.remove(round, validator);
        }
    }

    pub(crate) fn forget_below(&mut self, floor: Round) {
        while let Some(entry) = self.rounds.first_entry().filter(|entry| *entry.key() < floor) {
            let (round, signed) = entry.remove_entry();
            for validator in signed.keys() {
                self.filed[validator.index()].remove(&round);
            }
        }
    }

    fn remove(&mut self, round: Round, validator: ValidatorId) {
        let signed = self.rounds.get_mut(&round).expect("a filed round exists");
        signed.remove(&validator);
        if signed.is_empty() {
            self.rounds.remove(&round);
        }
    }
}
