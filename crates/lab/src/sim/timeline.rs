//! When the honest validators entered and left each view, and who they thought was leading it.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use tallyrun_consensus::{Message, Notice, Status, TimeoutReason};
use tallyrun_protocol::{Digest, ValidatorId, View};

#[derive(Default)]
pub(super) struct Timeline {
    pub views: BTreeMap<View, Stay>,
    /// When each honest leader's block first left it.
    pub proposed_ms: HashMap<Digest, u64>,
    /// When any of them timed out, in which view, and when any asked for batches.
    pub timeouts: Vec<(u64, View)>,
    pub fetches_ms: Vec<u64>,
    /// For each leader, those of them who have complained of it, and in which view each first did.
    pub accusers: BTreeMap<ValidatorId, BTreeMap<ValidatorId, View>>,
    /// Each honest validator's view, and how many it has left by a TC.
    places: BTreeMap<ValidatorId, (View, u64)>,
}

/// The honest validators' stay in one view.
#[derive(Default)]
pub(super) struct Stay {
    pub view: View,
    /// When the first of them entered it, and when the first started its timers.
    pub entered_ms: u64,
    pub started_ms: Option<u64>,
    /// When the last of them had moved past it.
    pub ended_ms: Option<u64>,
    /// Whose turn it was. More than one if they did not agree on which block was being extended.
    pub leaders: BTreeSet<ValidatorId>,
    /// The first of them to look to a deputy.
    pub deserter: Option<ValidatorId>,
    pub after_tc: bool,
    /// The highest QCs that they had in it. A second one restarts the timers.
    pub high_qcs: BTreeSet<View>,
    /// The first of them to time out.
    pub timeout: Option<(ValidatorId, TimeoutReason)>,
}

impl Timeline {
    pub(super) fn new(honest: impl Iterator<Item = ValidatorId>) -> Self {
        Self { places: honest.map(|id| (id, (View(0), 0))).collect(), ..Self::default() }
    }

    /// At the end of each wake-up of an honest validator.
    pub(super) fn note_status(&mut self, now_ms: u64, id: ValidatorId, status: &Status) {
        let before = self.places.insert(id, (status.view, status.timeouts));
        let (view, timeouts) = before.expect("only the honest are followed");
        let stay = self.stay(now_ms, status.view);
        stay.after_tc |= status.timeouts > timeouts;
        if let Some(leader) = status.scheduled {
            stay.leaders.insert(leader);
            if status.leaders.first() != Some(&leader) {
                stay.deserter.get_or_insert(id);
            }
            stay.started_ms.get_or_insert(now_ms);
        }
        if status.view > view {
            let lowest = self.places.values().map(|&(view, _)| view).min().unwrap_or(view);
            for (_, stay) in self.views.range_mut(view..lowest.max(view)) {
                stay.ended_ms.get_or_insert(now_ms);
            }
        }
    }

    pub(super) fn note_sent(&mut self, now_ms: u64, view: View, message: &Message) {
        match message {
            Message::Proposal(it) => drop(self.proposed_ms.entry(it.block.id()).or_insert(now_ms)),
            Message::Certificates(shown) => {
                self.stay(now_ms, view).high_qcs.extend(shown.qc.as_ref().map(|qc| qc.view));
            }
            Message::FetchBatches(_) => self.fetches_ms.push(now_ms),
            _ => {}
        }
    }

    pub(super) fn note_notice(&mut self, now_ms: u64, id: ValidatorId, notice: Notice) {
        if let Notice::Complained { view, leader } = notice {
            self.accusers.entry(leader).or_default().entry(id).or_insert(view);
        }
        if let Notice::TimedOut { view, reason, .. } = notice {
            self.timeouts.push((now_ms, view));
            self.stay(now_ms, view).timeout.get_or_insert((id, reason));
        }
    }

    fn stay(&mut self, now_ms: u64, view: View) -> &mut Stay {
        self.views.entry(view).or_insert_with(|| Stay {
            view,
            entered_ms: now_ms,
            ..Stay::default()
        })
    }
}

impl Stay {
    /// The leader, if the honest agree on one.
    pub(super) fn leader(&self) -> Option<ValidatorId> {
        self.leaders.first().copied().filter(|_| self.leaders.len() == 1)
    }
}
