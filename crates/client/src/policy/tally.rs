//! Counts validators' words on a page of a list that has no proof.
//!
//! They answer from different heights, so the pages of a busy ledger are seldom equal. Each *entry* is therefore
//! put to the vote by itself. One that is agreed was in an honest validator's answer, and one that is left out
//! was absent from such an answer.

use std::collections::BTreeSet;

use tallyrun_protocol::ValidatorId;

/// A stretch of a list.
#[derive(Debug, PartialEq, Eq)]
pub struct Page<K, T> {
    /// In the order of their keys.
    pub entries: Vec<(K, T)>,
    /// The last key that it speaks of, unless it goes to the end of the list.
    pub end: Option<K>,
}

impl<K: Copy + Ord, T> Page<K, T> {
    /// A list that has no further pages.
    pub fn whole(entries: impl IntoIterator<Item = (K, T)>) -> Self {
        let mut entries = Vec::from_iter(entries);
        entries.sort_by_key(|entry| entry.0);
        Self { entries, end: None }
    }

    /// A sorted list, which may have more after it if it is `full`.
    pub(crate) fn of(list: Vec<T>, full: usize, key: impl Fn(&T) -> K) -> Self {
        let end = list.get(full - 1).map(&key);
        Self { entries: list.into_iter().map(|entry| (key(&entry), entry)).collect(), end }
    }

    fn reaches(&self, end: Option<K>) -> bool {
        self.end.is_none_or(|own| end.is_some_and(|end| end <= own))
    }

    fn get(&self, key: K) -> Option<&T> {
        let place = self.entries.binary_search_by_key(&key, |entry| entry.0).ok()?;
        Some(&self.entries[place].1)
    }
}

/// The latest answer from one address.
pub struct Vote<K, T> {
    pub validator: usize,
    /// None for an observer.
    pub seat: Option<ValidatorId>,
    pub page: Page<K, T>,
}

/// How many must say the same, for one of them to be honest.
#[derive(Clone, Copy)]
pub struct Tally {
    /// f+1.
    pub seats: usize,
    /// A seat is only claimed, so a liar that has two addresses can name two. More than a third of the addresses
    /// must therefore agree as well.
    pub addresses: usize,
}

impl Tally {
    /// The page as far as enough votes reach, if they agree on every entry of it.
    pub fn count<K: Copy + Ord, T: Clone + PartialEq>(
        self,
        votes: &[Vote<K, T>],
    ) -> Option<Page<K, T>> {
        let reaching = |end| votes.iter().filter(move |vote| vote.page.reaches(end));
        let pages = votes.iter().map(|vote| &vote.page);
        let reached = pages.clone().filter(|page| self.is_met_by(reaching(page.end)));
        let furthest = reached.max_by_key(|page| (page.end.is_none(), page.end))?;
        let keys = pages.flat_map(|page| &page.entries).map(|entry| entry.0);
        let mut entries = Vec::new();
        for key in BTreeSet::from_iter(keys.filter(|&key| furthest.reaches(Some(key)))) {
            let words = Vec::from_iter(reaching(Some(key)).map(|vote| (vote, vote.page.get(key))));
            let saying = |word| words.iter().filter(move |it| it.1 == word).map(|it| it.0);
            let agreed = words.iter().map(|it| it.1).find(|&word| self.is_met_by(saying(word)))?;
            entries.extend(agreed.map(|entry| (key, entry.clone())));
        }
        // Liars could otherwise make a read creep, by full pages of inventions that span next to nothing.
        let is_progress = furthest.end.is_none() || 2 * entries.len() >= furthest.entries.len();
        is_progress.then_some(Page { entries, end: furthest.end })
    }

    fn is_met_by<'v, K: 'v, T: 'v>(self, votes: impl Iterator<Item = &'v Vote<K, T>>) -> bool {
        let seats = Vec::from_iter(votes.map(|vote| vote.seat));
        seats.len() >= self.addresses
            && BTreeSet::from_iter(seats.into_iter().flatten()).len() >= self.seats
    }
}
