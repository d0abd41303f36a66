//! Shares out the payer's daily work.
//!
//! A leg costs the settler four times what its `book` cost, and a member can book with itself. So **two members
//! are served only while they have had no more of the day's work than is left.** Alone they can have half of it.
//! Among many who need alike, nearly all is used.

use foldhash::HashMap;
use tallyrun_protocol::{Obligation, PartyId, Timestamp};

use crate::{cover::pair_of, pass::Set};

#[derive(Default)]
pub(crate) struct Budget {
    day: u64,
    left: u64,
    shares: HashMap<[PartyId; 2], Share>,
}

#[derive(Default)]
struct Share {
    spent: u64,
    is_reported: bool,
}

impl Budget {
    /// So much is left at this time.
    pub(crate) fn renew(&mut self, time: Timestamp, left: u64) {
        if std::mem::replace(&mut self.day, time.day()) != time.day() {
            self.shares.clear();
        }
        self.left = left;
    }

    /// It costs the same if it is refused.
    pub(crate) fn charge(&mut self, set: &Set) {
        let work = set.work();
        self.spend(work);
        for (obligation, _) in &set.legs {
            self.shares.entry(members(obligation)).or_default().spent +=
                work / set.legs.len() as u64;
        }
    }

    pub(crate) fn spend(&mut self, work: u64) {
        self.left = self.left.saturating_sub(work);
    }

    pub(crate) fn allows(&self, obligation: &Obligation) -> bool {
        self.shares.get(&members(obligation)).is_none_or(|share| share.spent <= self.left)
    }

    /// Those that it no longer serves, each once a day.
    pub(crate) fn newly_spent(&mut self) -> impl Iterator<Item = [PartyId; 2]> {
        self.shares.iter_mut().filter_map(|(&members, share)| {
            let is_news =
                share.spent > self.left && !std::mem::replace(&mut share.is_reported, true);
            is_news.then_some(members)
        })
    }
}

fn members(obligation: &Obligation) -> [PartyId; 2] {
    let (one, other, _) = pair_of(obligation);
    [one, other]
}
