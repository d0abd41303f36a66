//! After a refusal: who caused it, and what is kept out of sets for a while.
//!
//! A set settles whole or not at all, so one member could void each set that it is in, by settling a part
//! first, by freezing or emptying its account for one block, by releasing a pledge, or by taking back the settler's appointment.

use std::{ops::RangeInclusive, time::Duration};

use foldhash::{HashMap, HashSet};
use tallyrun_protocol::{
    AccountId, Digest, Height, Obligation, Outcome, PartyId, PublicKey, Timestamp, Transaction,
};
use tokio::time::Instant;

use crate::{
    authority::Authority,
    lines::{LineId, Lines},
    pass::{Parcel, Set},
    view::View,
};

/// A penalty begins at a second, and doubles with each refusal up to this. It is forgotten as long after its end.
const LONGEST_PENALTY: Duration = Duration::from_secs(256);
/// An envelope can be underway for a minute, so what is kept of that time is bounded.
const MAX_ACTIVITY: usize = 100_000;

/// What others have done since the oldest envelope that is underway was planned, each with its latest height.
#[derive(Default)]
pub(crate) struct Activity(HashMap<Deed, Height>);

#[derive(PartialEq, Eq, Hash)]
enum Deed {
    Spent(AccountId),
    /// A `settle` has taken from it.
    Paid(AccountId),
    Froze(AccountId),
    /// It has marked or withheld the obligation.
    Marked(Digest, PartyId),
    /// This key has signed the release of a pledge to this creditor.
    Released(PartyId, PublicKey),
    /// It has changed a line or its prices.
    SetTerms(PartyId),
    /// With the payer of the `settle`.
    Settled(Digest, PublicKey),
}

impl Activity {
    pub(crate) fn forget_until(&mut self, height: Height) {
        self.0.retain(|_, done| *done > height);
        self.0.shrink_to(2 * self.0.len());
    }

    pub(crate) fn note_spending(&mut self, height: Height, account: AccountId) {
        self.0.insert(Deed::Spent(account), height);
    }

    pub(crate) fn note_payment(&mut self, height: Height, account: AccountId) {
        self.0.insert(Deed::Paid(account), height);
    }

    fn was_done(&self, deed: Deed, since: Height) -> bool {
        self.0.get(&deed).is_some_and(|&height| height > since)
    }

    pub(crate) fn note(
        &mut self,
        height: Height,
        transaction: &Transaction,
        signers: &[PublicKey],
    ) {
        if self.0.len() > MAX_ACTIVITY {
            return;
        }
        let mut note = |deed| _ = self.0.insert(deed, height);
        match transaction {
            Transaction::Freeze { account } => note(Deed::Froze(*account)),
            Transaction::Waive(waiver) => note(Deed::Marked(waiver.obligation, waiver.member)),
            Transaction::Withhold(flag) => note(Deed::Marked(flag.obligation, flag.member)),
            Transaction::Release(release) => {
                signers.iter().for_each(|&key| note(Deed::Released(release.creditor, key)));
            }
            Transaction::Line(terms) => note(Deed::SetTerms(terms.member)),
            Transaction::Prices(update) => note(Deed::SetTerms(update.member)),
            Transaction::Settle(set) => {
                set.legs.iter().for_each(|leg| note(Deed::Settled(leg.obligation, signers[0])));
            }
            _ => {}
        }
    }

    /// The members that have done what explains this refusal.
    pub(crate) fn culprits(
        &self,
        set: &Set,
        planned_at: Height,
        outcome: Outcome,
        authority: &Authority,
    ) -> HashSet<PartyId> {
        let was_done = |deed| self.was_done(deed, planned_at);
        let lacks_funds =
            matches!(outcome, Outcome::InsufficientCash | Outcome::InsufficientSecurities);
        let mut culprits = HashSet::default();
        for (obligation, _) in &set.legs {
            let has_settled = |member| {
                authority
                    .other_keys(member)
                    .iter()
                    .any(|&key| was_done(Deed::Settled(obligation.id, key)))
            };
            // A rival that acts for both is no member's fault.
            let by_a_rival = obligation.sides().iter().all(|side| has_settled(side.member));
            for side in obligation.sides() {
                let has_meddled = was_done(Deed::Froze(side.account))
                    || was_done(Deed::Marked(obligation.id, side.member))
                    || has_settled(side.member) && !by_a_rival;
                let has_spent =
                    was_done(Deed::Spent(side.account)) && set.payers.contains(&side.account);
                culprits.extend(
                    if lacks_funds { has_spent } else { has_meddled }.then_some(side.member),
                );
            }
        }
        culprits
    }

    /// The members that may have taken the room on which the set had counted. A trusted one posts prices all day,
    /// and is in every leg.
    fn takers_of_room(
        &self,
        set: &Set,
        planned_at: Height,
        lines: &Lines,
        authority: &Authority,
    ) -> HashSet<PartyId> {
        let was_done = |deed| self.was_done(deed, planned_at);
        let mut culprits = HashSet::default();
        for &LineId { creditor, debtor } in &set.lines {
            let keys = authority.other_keys(debtor);
            let has_released = keys.iter().any(|&key| was_done(Deed::Released(creditor, key)));
            culprits.extend(has_released.then_some(debtor));
            culprits.extend(was_done(Deed::SetTerms(creditor)).then_some(creditor));
        }
        culprits.retain(|member| !lines.trusted.contains(member));
        culprits
    }
}

/// Why a set was refused.
pub(crate) enum Cause {
    /// None, if nothing explains it.
    Culprits(HashSet<PartyId>),
    Rival,
}

impl Cause {
    /// The view has seen the block of the refusal.
    pub(crate) fn of(
        set: &Set,
        parcel: &Parcel,
        outcome: Outcome,
        view: &View,
        authority: &Authority,
    ) -> Self {
        let culprits = if outcome == Outcome::Unauthorized {
            view.dismissals.culprits(set, parcel.authority_read_at..=view.time)
        } else if lacks_room(outcome) {
            view.activity.takers_of_room(set, parcel.planned_at, &view.lines, authority)
        } else {
            view.activity.culprits(set, parcel.planned_at, outcome, authority)
        };
        if culprits.is_empty() && was_overtaken(set, parcel.planned_at, outcome, view) {
            return Self::Rival;
        }
        Self::Culprits(culprits)
    }
}

fn lacks_room(outcome: Outcome) -> bool {
    matches!(outcome, Outcome::Uncovered | Outcome::PricesExpired)
}

/// Whether another `settle` has taken an obligation or the funds of this set, and so explains its refusal.
fn was_overtaken(set: &Set, planned_at: Height, outcome: Outcome, view: &View) -> bool {
    match outcome {
        Outcome::ObligationTaken | Outcome::BadPart | Outcome::UnknownObligation => {
            set.legs.iter().any(|(then, _)| {
                view.find(&then.id).is_none_or(|now| now.remaining() != then.remaining())
            })
        }
        Outcome::InsufficientCash | Outcome::InsufficientSecurities => {
            set.payers.iter().any(|&payer| view.activity.was_done(Deed::Paid(payer), planned_at))
        }
        // So does any honest trade on one of its lines.
        _ => lacks_room(outcome) && !set.is_alone,
    }
}

/// For each member, when it last did what can end a settler's authority, and when its last mandate runs out.
#[derive(Default)]
pub(crate) struct Dismissals(HashMap<PartyId, [Option<Timestamp>; 2]>);

impl Dismissals {
    /// Says whether the transaction is of that kind.
    pub(crate) fn note(&mut self, time: Timestamp, transaction: &Transaction) -> bool {
        let (member, until) = match transaction {
            Transaction::Appoint(appointment) => (appointment.member, None),
            Transaction::GrantMandate { member, limits, .. } => (*member, limits.until),
            Transaction::RevokeMandate { member, .. }
            | Transaction::RotateKey { party: member, .. } => (*member, None),
            _ => return false,
        };
        let times = self.0.entry(member).or_default();
        *times = [Some(time), until.or(times[1])];
        true
    }

    /// The members of the set that may have dismissed the settler in this time.
    fn culprits(&self, set: &Set, span: RangeInclusive<Timestamp>) -> HashSet<PartyId> {
        let members =
            set.legs.iter().flat_map(|(obligation, _)| obligation.sides()).map(|side| side.member);
        let times = |member| self.0.get(&member).into_iter().flatten().flatten();
        members.filter(|&member| times(member).any(|time| span.contains(time))).collect()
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
    pub(crate) fn note(&mut self, set: &Set, cause: Cause, now: Instant) {
        match cause {
            Cause::Culprits(culprits) => self.blame(set, culprits, now),
            Cause::Rival => self.note_a_rival(set, now),
        }
    }

    fn blame(&mut self, set: &Set, culprits: HashSet<PartyId>, now: Instant) {
        let ids = set.legs.iter().map(|(obligation, _)| obligation.id);
        if set.is_alone {
            penalise(&mut self.refused, ids, now);
        } else if culprits.is_empty() {
            penalise(&mut self.unexplained, ids, now);
        }
        penalise(&mut self.members, culprits, now);
    }

    /// A rival is no fault, and may die at any time, so no penalty grows. The legs of a set go alone for a moment,
    /// in case the rival's aim was to void it.
    fn note_a_rival(&mut self, set: &Set, now: Instant) {
        for (Obligation { id, .. }, _) in &set.legs {
            self.refused.remove(id);
            self.unexplained.remove(id);
        }
        if !set.is_alone {
            self.blame(set, HashSet::default(), now);
        }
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
