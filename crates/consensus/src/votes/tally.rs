//! Unverified signatures, filed by round until there are enough to be worth checking.
//!
//! Each validator has room for a fixed number of rounds, so a flood displaces only its sender.

use std::collections::{BTreeMap, BTreeSet};

use tallyrun_protocol::{ValidatorId, bls};

pub(crate) type Signed = (ValidatorId, bls::Signature);

/// Boxed, because a map takes room for eleven entries even in a round that one liar has to itself.
type Entry<Claim> = Box<(Claim, bls::Signature)>;

/// The signatures of one round.
struct Poll<Claim> {
    signed: BTreeMap<ValidatorId, Entry<Claim>>,
    /// How many of them each claim has. None has zero.
    counts: Vec<(Claim, usize)>,
}

pub(crate) struct Tally<Round, Claim> {
    rounds: BTreeMap<Round, Poll<Claim>>,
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
            return Some(*self.rounds[&round].signed[&from]);
        }
        let empty = || Poll { signed: BTreeMap::new(), counts: Vec::with_capacity(1) };
        let Poll { signed, counts } = self.rounds.entry(round).or_insert_with(empty);
        signed.insert(from, Box::new((claim, signature)));
        match counts.iter_mut().find(|(known, _)| *known == claim) {
            Some((_, count)) => *count += 1,
            None => counts.push((claim, 1)),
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
        self.rounds.get(&round).map_or(0, |poll| poll.signed.len())
    }

    pub(crate) fn claims(&self, round: Round) -> impl Iterator<Item = (Claim, Signed)> {
        let entries = self.rounds.get(&round).into_iter().flat_map(|poll| &poll.signed);
        entries.map(|(&from, entry)| (entry.0, (from, entry.1)))
    }

    /// How many have signed something else than the claim with the most signatures.
    pub(crate) fn dissent(&self, round: Round) -> usize {
        let Some(Poll { signed, counts }) = self.rounds.get(&round) else { return 0 };
        signed.len() - counts.iter().map(|&(_, count)| count).max().unwrap_or(0)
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
            let (round, poll) = entry.remove_entry();
            for validator in poll.signed.keys() {
                self.filed[validator.index()].remove(&round);
            }
        }
    }

    fn remove(&mut self, round: Round, validator: ValidatorId) {
        let Poll { signed, counts } = self.rounds.get_mut(&round).expect("a filed round exists");
        let (claim, _) = *signed.remove(&validator).expect("it is filed");
        counts.retain_mut(|(known, count)| {
            *count -= usize::from(*known == claim);
            *count > 0
        });
        if signed.is_empty() {
            self.rounds.remove(&round);
        }
    }
}
