//! Shares out the payer's daily work.
//!
//! A leg costs the settler four times what its `book` cost, and a member can book with itself. So **two members
//! are served only while one of them has had no more of the day's work than is left.** One is enough, since a house
//! is in every leg. Each member can so have half of what it finds. Among many who need alike, nearly all is used.

use foldhash::HashMap;
use tallyrun_protocol::{Obligation, PartyId, Timestamp};

use crate::{lines::pair_of, pass::Set};

#[derive(Default)]
pub(crate) struct Budget {
    day: u64,
    left: u64,
    spent: HashMap<PartyId, u64>,
    /// The pairs that it has served today, and whether each has been reported.
    pairs: HashMap<[PartyId; 2], bool>,
}

impl Budget {
    /// So much is left at this time.
    pub(crate) fn renew(&mut self, time: Timestamp, left: u64) {
        if std::mem::replace(&mut self.day, time.day()) != time.day() {
            self.spent.clear();
            self.pairs.clear();
        }
        self.left = left;
    }

    /// It costs the same if it is refused.
    pub(crate) fn charge(&mut self, set: &Set) {
        let work = set.work();
        self.spend(work);
        for (obligation, _) in &set.legs {
            let members @ [one, other] = pair_of(obligation);
            self.pairs.entry(members).or_default();
            for member in [one].into_iter().chain((other != one).then_some(other)) {
                *self.spent.entry(member).or_default() += work / set.legs.len() as u64;
            }
        }
    }

    pub(crate) fn spend(&mut self, work: u64) {
        self.left = self.left.saturating_sub(work);
    }

    pub(crate) fn allows(&self, obligation: &Obligation) -> bool {
        self.serves(pair_of(obligation))
    }

    fn serves(&self, members: [PartyId; 2]) -> bool {
        members.iter().any(|member| self.spent.get(member).is_none_or(|&spent| spent <= self.left))
    }

    /// Those that it no longer serves, each once a day.
    pub(crate) fn newly_spent(&mut self) -> Vec<[PartyId; 2]> {
        let unreported = self.pairs.iter().filter(|&(_, &is_reported)| !is_reported);
        let news = Vec::from_iter(unreported.map(|(&pair, _)| pair).filter(|&it| !self.serves(it)));
        self.pairs.extend(news.iter().map(|&pair| (pair, true)));
        news
    }
}
