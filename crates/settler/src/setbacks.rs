//! After a refusal: who caused it, and what is kept out of sets for a while.
//!
//! A set settles whole or not at all, so one member could void each set that it is in, by settling a part
//! first, or by freezing or emptying its account for one block.

use std::time::Duration;

use foldhash::{HashMap, HashSet};
use tallyrun_protocol::{AccountId, Digest, Obligation, Outcome, PartyId, PublicKey, Transaction};
use tokio::time::Instant;

use crate::{authority::Authority, pass::Set};

/// A penalty begins at a second, and doubles with each refusal up to this. It is forgotten as long after its end.
const LONGEST_PENALTY: Duration = Duration::from_secs(256);
/// While no set is on its way nobody clears the activity, so it is bounded.
const MAX_ACTIVITY: usize = 100_000;

/// What others have done while a round was on its way.
#[derive(Default)]
pub(crate) struct Activity {
    moved: HashSet<AccountId>,
    frozen: HashSet<AccountId>,
    marked: HashSet<(Digest, PartyId)>,
    /// With the payer of each `settle`.
    settled: HashSet<(Digest, PublicKey)>,
}

impl Activity {
    pub(crate) fn clear(&mut self) {
        *self = Self::default();
    }

    pub(crate) fn note_movement(&mut self, account: AccountId) {
        self.moved.insert(account);
    }

    pub(crate) fn note(&mut self, transaction: &Transaction, signers: &[PublicKey]) {
        if self.frozen.len() + self.marked.len() + self.settled.len() > MAX_ACTIVITY {
            return;
        }
        match transaction {
            Transaction::Freeze { account } => _ = self.frozen.insert(*account),
            Transaction::Waive(waiver) => {
                _ = self.marked.insert((waiver.obligation, waiver.member))
            }
            Transaction::Settle(set) => {
                self.settled.extend(set.legs.iter().map(|leg| (leg.obligation, signers[0])))
            }
            _ => {}
        }
    }

    /// The members that have done what explains this refusal.
    pub(crate) fn culprits(
        &self,
        set: &Set,
        outcome: Outcome,
        authority: &Authority,
    ) -> HashSet<PartyId> {
        let lacks_funds =
            matches!(outcome, Outcome::InsufficientCash | Outcome::InsufficientSecurities);
        let mut culprits = HashSet::default();
        for (obligation, _) in &set.legs {
            let has_settled = |member| {
                authority
                    .other_keys(member)
                    .iter()
                    .any(|&key| self.settled.contains(&(obligation.id, key)))
            };
            // A rival that acts for both is no member's fault.
            let by_a_rival = obligation.sides().iter().all(|side| has_settled(side.member));
            for side in obligation.sides() {
                let has_meddled = self.frozen.contains(&side.account)
                    || self.marked.contains(&(obligation.id, side.member))
                    || has_settled(side.member) && !by_a_rival;
                let has_spent =
                    self.moved.contains(&side.account) && set.payers.contains(&side.account);
                culprits.extend(
                    if lacks_funds { has_spent } else { has_meddled }.then_some(side.member),
                );
            }
        }
        culprits
    }
}

#[derive(Default)]
pub(crate) struct Setbacks {
    members: HashMap<PartyId, Penalty>,
    /// Those of sets whose refusal nothing explains. Sent alone, the bad one shows.
    unexplained: HashMap<Digest, Penalty>,
    /// Those that were refused alone.
    refused: HashMap<Digest, Penalty>,
}

#[derive(Clone, Copy)]
struct Penalty {
    until: Instant,
    next: Duration,
}

/// How an obligation may be sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Way {
    InASet,
    Alone,
    NotYet,
}

impl Setbacks {
    pub(crate) fn note(&mut self, set: &Set, culprits: HashSet<PartyId>, now: Instant) {
        let ids = set.legs.iter().map(|(obligation, _)| obligation.id);
        if set.legs.len() == 1 {
            penalise(&mut self.refused, ids, now);
        } else if culprits.is_empty() {
            penalise(&mut self.unexplained, ids, now);
        }
        penalise(&mut self.members, culprits, now);
    }

    pub(crate) fn forgive(&mut self, now: Instant) {
        let is_recent = |penalty: &Penalty| now < penalty.until + LONGEST_PENALTY;
        self.members.retain(|_, penalty| is_recent(penalty));
        self.unexplained.retain(|_, penalty| is_recent(penalty));
        self.refused.retain(|_, penalty| is_recent(penalty));
    }

    pub(crate) fn way(&self, obligation: &Obligation, now: Instant) -> Way {
        let lasts = |penalty: Option<&Penalty>| penalty.is_some_and(|penalty| now < penalty.until);
        let has_culprit =
            obligation.sides().iter().any(|side| lasts(self.members.get(&side.member)));
        if lasts(self.refused.get(&obligation.id)) {
            Way::NotYet
        } else if has_culprit || lasts(self.unexplained.get(&obligation.id)) {
            Way::Alone
        } else {
            Way::InASet
        }
    }
}

fn penalise<K: Eq + std::hash::Hash>(
    penalties: &mut HashMap<K, Penalty>,
    keys: impl IntoIterator<Item = K>,
    now: Instant,
) {
    for key in keys {
        let penalty =
            penalties.entry(key).or_insert(Penalty { until: now, next: Duration::from_secs(1) });
        // Several sets of one round count once.
        if penalty.until <= now {
            *penalty =
                Penalty { until: now + penalty.next, next: LONGEST_PENALTY.min(2 * penalty.next) };
        }
    }
}
