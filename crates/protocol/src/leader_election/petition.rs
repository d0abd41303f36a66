//! What a majority of the validators has signed, as a block carries it: a verdict, or consent to a lease.

use serde::{Deserialize, Deserializer, Serialize};

use crate::{
    Committee, Digest, Genesis, SecretKey, Signature, Statement, ValidatorId, View, codec, ed25519,
    timing::COMPLAINT_VIEWS,
};

/// What a validator can say of the leaders.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Plea {
    /// This leader's views take too long.
    Complaint(ValidatorId),
    /// Nothing is overdue, so the seats may keep their turns.
    Consent,
}

/// One validator's signature on a [`Plea`], which it made in `view`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backing {
    pub by: ValidatorId,
    pub view: View,
    pub signature: Signature,
}

/// The backings of a bare majority, in the order of their signers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Petition(#[serde(deserialize_with = "no_more_than_a_majority")] pub Vec<Backing>);

/// The complaints that evict a leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    pub leader: ValidatorId,
    pub complaints: Petition,
}

/// All that a block's author can add to the election.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Petitions {
    pub verdict: Option<Verdict>,
    /// They renew the lease.
    pub consents: Option<Petition>,
}

/// Every majority has an honest validator, and the honest are a majority even while f of them are away.
pub fn majority(committee: &Committee) -> usize {
    committee.size() / 2 + 1
}

fn no_more_than_a_majority<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Backing>, D::Error> {
    codec::bounded_list(from, Genesis::MAX_VALIDATORS / 2 + 1, |_| false)
}

impl Plea {
    fn digest(self, committee: &Committee, view: View) -> Digest {
        committee.digest(match self {
            Self::Complaint(leader) => Statement::Complaint { leader, view },
            Self::Consent => Statement::Consent(view),
        })
    }
}

impl Backing {
    /// The most that one takes in a block.
    pub const MAX_BYTES: usize = 2 + 10 + 64;

    pub fn sign(
        committee: &Committee,
        key: &SecretKey,
        by: ValidatorId,
        plea: Plea,
        view: View,
    ) -> Self {
        Self { by, view, signature: key.sign(&plea.digest(committee, view)) }
    }

    pub fn is_authentic(&self, committee: &Committee, plea: Plea) -> bool {
        let key = committee.identity_key(self.by);
        key.is_some_and(|key| key.verifies(&plea.digest(committee, self.view), &self.signature))
    }

    /// Whether the block of `view` may carry it. An old consent may be carried, but gains nothing.
    pub fn counts_in(&self, plea: Plea, view: View) -> bool {
        self.view <= view && (plea == Plea::Consent || view <= self.view + COMPLAINT_VIEWS)
    }
}

impl Petition {
    /// Whether the block of `view` may carry it.
    pub fn is_valid(&self, committee: &Committee, plea: Plea, view: View) -> bool {
        let Self(backings) = self;
        let claim = |it: &Backing| {
            Some((*committee.identity_key(it.by)?, plea.digest(committee, it.view), it.signature))
        };
        backings.len() == majority(committee)
            && backings.is_sorted_by(|first, second| first.by < second.by)
            && backings.iter().all(|it| it.counts_in(plea, view))
            && Option::<Vec<_>>::from_iter(backings.iter().map(claim))
                .is_some_and(|claims| ed25519::all_verify(&claims))
    }

    pub fn oldest_view(&self) -> View {
        self.0.iter().map(|it| it.view).min().unwrap_or_default()
    }
}

impl Petitions {
    /// Whether the block of `view` may carry them.
    pub fn are_valid(&self, committee: &Committee, view: View) -> bool {
        let convicts = |Verdict { leader, complaints }: &Verdict| {
            committee.is_validator(*leader)
                && complaints.is_valid(committee, Plea::Complaint(*leader), view)
        };
        self.verdict.iter().all(convicts)
            && self.consents.iter().all(|it| it.is_valid(committee, Plea::Consent, view))
    }
}
