//! Unverified signatures, filed by round until there are enough to be worth checking.
//!
//! Each validator has room for a fixed number of rounds, so a flood displaces only its sender.

use std::collections::{BTreeMap, BTreeSet};

use tallyrun_protocol::{ValidatorId, bls};

pub(crate) type Signed = (ValidatorId, bls::Signature);

/// The signatures of one round, by claim. None of the lists is empty.
type Groups<Claim> = Vec<(Claim, Vec<Signed>)>;

pub(crate) struct Tally<Round, Claim> {
    rounds: BTreeMap<Round, Groups<Claim>>,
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
            let (claim, (_, signature)) = self.claims(round).find(|(_, (id, _))| *id == from)?;
            return Some((claim, signature));
        }
        // A liar may have a round to itself, so each begins small.
        let groups = self.rounds.entry(round).or_insert_with(|| Vec::with_capacity(1));
        match groups.iter_mut().find(|(known, _)| *known == claim) {
            Some((_, group)) => group.push((from, signature)),
            None => groups.push((claim, vec![(from, signature)])),
        }
        if filed.len() > self.depth
            && let Some(oldest) = filed.pop_first()
        {
            self.remove(oldest, from);
        }
        None
    }

    /// How many have signed anything in this round.
    pub(crate) fn count(&self, round: Round) -> usize {
        self.sizes(round).sum()
    }

    pub(crate) fn claims(&self, round: Round) -> impl Iterator<Item = (Claim, Signed)> {
        self.groups(round).flat_map(|(claim, group)| group.iter().map(|signed| (*claim, *signed)))
    }

    /// How many have signed something else than the claim with the most signatures.
    pub(crate) fn dissent(&self, round: Round) -> usize {
        self.count(round) - self.sizes(round).max().unwrap_or(0)
    }

    /// The signatures on `claim`, if there are at least `needed`.
    pub(crate) fn support(&self, round: Round, claim: Claim, needed: usize) -> Option<&[Signed]> {
        let (_, group) =
            self.groups(round).find(|(known, group)| group.len() >= needed && *known == claim)?;
        Some(group)
    }

    fn groups(&self, round: Round) -> impl Iterator<Item = &(Claim, Vec<Signed>)> {
        self.rounds.get(&round).into_iter().flatten()
    }

    fn sizes(&self, round: Round) -> impl Iterator<Item = usize> {
        self.groups(round).map(|(_, group)| group.len())
    }

    pub(crate) fn expel(&mut self, validator: ValidatorId) {
        for round in self.filed.get_mut(validator.index()).map(std::mem::take).unwrap_or_default() {
            self.remove(round, validator);
        }
    }

    pub(crate) fn forget_below(&mut self, floor: Round) {
        while let Some(entry) = self.rounds.first_entry().filter(|entry| *entry.key() < floor) {
            let (round, groups) = entry.remove_entry();
            for (validator, _) in groups.iter().flat_map(|(_, group)| group) {
                self.filed[validator.index()].remove(&round);
            }
        }
    }

    fn remove(&mut self, round: Round, validator: ValidatorId) {
        let groups = self.rounds.get_mut(&round).expect("a filed round exists");
        groups.retain_mut(|(_, group)| {
            group.retain(|(signer, _)| *signer != validator);
            // Liars could fill a round together, and then leave all its room to one of them.
            group.shrink_to(2 * group.len());
            !group.is_empty()
        });
        groups.shrink_to(2 * groups.len());
        if groups.is_empty() {
            self.rounds.remove(&round);
        }
    }
}
