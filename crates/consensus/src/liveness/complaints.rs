//! The complaints that we have heard and verified, by the leader that they accuse.

use std::collections::BTreeMap;

use tallyrun_protocol::{
    Committee, ValidatorId, View,
    leader_election::{self, Backing, Petition, Plea, Verdict},
    timing::COMPLAINT_VIEWS,
};

/// Whatever is kept counts in a block that is made three views early.
pub(crate) const KEPT_VIEWS: u64 = COMPLAINT_VIEWS - 3;

pub(crate) struct Complaints {
    majority: usize,
    cases: BTreeMap<ValidatorId, Case>,
}

#[derive(Default)]
struct Case {
    /// The latest of each signer whose view has come.
    complaints: BTreeMap<ValidatorId, Backing>,
    /// The first of each whose view has not. No block could carry it yet.
    early: BTreeMap<ValidatorId, Backing>,
    /// Our view when they became a majority's. The views in them are their signers' choice.
    majority_since: Option<View>,
}

impl Complaints {
    pub(crate) fn new(committee: &Committee) -> Self {
        Self { majority: leader_election::majority(committee), cases: BTreeMap::new() }
    }

    pub(crate) fn is_new(&self, leader: ValidatorId, complaint: &Backing) -> bool {
        let kept = self.cases.get(&leader).and_then(|case| case.complaints.get(&complaint.by));
        kept.is_none_or(|kept| kept.view < complaint.view)
    }

    pub(crate) fn keep(&mut self, leader: ValidatorId, complaint: Backing, view: View) {
        let case = self.cases.entry(leader).or_default();
        if complaint.view > view {
            case.early.entry(complaint.by).or_insert(complaint);
            return;
        }
        let kept = case.complaints.entry(complaint.by).or_insert(complaint);
        if complaint.view > kept.view {
            *kept = complaint;
        }
        if case.complaints.len() >= self.majority {
            case.majority_since.get_or_insert(view);
        }
    }

    pub(crate) fn enter(&mut self, view: View) {
        let mut due = Vec::new();
        self.cases.retain(|&leader, case| {
            due.extend(std::mem::take(&mut case.early).into_values().map(|it| (leader, it)));
            case.complaints.retain(|_, it| view <= it.view + KEPT_VIEWS);
            case.majority_since.take_if(|_| case.complaints.len() < self.majority);
            !case.complaints.is_empty()
        });
        due.into_iter().for_each(|(leader, complaint)| self.keep(leader, complaint, view));
    }

    pub(crate) fn count(&self, leader: ValidatorId) -> usize {
        self.cases.get(&leader).map_or(0, |case| case.complaints.len())
    }

    /// For how many views before this one a majority has complained of the leader, if one does.
    pub(crate) fn views_condemned(&self, leader: ValidatorId, view: View) -> Option<u64> {
        Some(view.since(self.cases.get(&leader)?.majority_since?))
    }

    pub(crate) fn accused(&self) -> impl Iterator<Item = ValidatorId> {
        self.cases.keys().copied()
    }

    /// One that the block of `view` may carry.
    pub(crate) fn verdict(&self, leader: ValidatorId, view: View) -> Option<Verdict> {
        let all = self.cases.get(&leader)?.complaints.values().copied();
        let counting = all.filter(|it| it.counts_in(Plea::Complaint(leader), view));
        let complaints = Vec::from_iter(counting.take(self.majority));
        (complaints.len() == self.majority)
            .then_some(Verdict { leader, complaints: Petition(complaints) })
    }
}
