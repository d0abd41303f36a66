//! Collects actions, and holds back whatever is signed until what it promises is on disk (rule 4).

use std::collections::VecDeque;

use tallyrun_protocol::{Urgency, ValidatorId, View, bls};

use crate::{
    Action, Message, Record, SyncId,
    safety::{rules::Permit, verifier::Verifier},
};

/// The longest that a commit stays off the disk. A node that signs nothing syncs for no other reason, and its disk may
/// be the last that is left.
const COMMIT_SYNC_MS: u64 = 500;

pub(crate) struct Outbox {
    me: ValidatorId,
    others: Vec<ValidatorId>,
    actions: Vec<Action>,
    held: VecDeque<(SyncId, Message)>,
    requested: SyncId,
    /// The view of the QC in the last safety record.
    pub stored_qc: View,
    /// Whether to sync although no message waits for that.
    wants_sync: bool,
    /// Whether the chain has moved on since the last sync was asked for, and when the next is due for that.
    has_unsynced_commit: bool,
    commit_sync_ms: Option<u64>,
    /// The earliest time for which anything is waiting.
    alarm_ms: u64,
}

impl Outbox {
    pub(crate) fn new(me: ValidatorId, validators: impl Iterator<Item = ValidatorId>) -> Self {
        Self {
            me,
            others: validators.filter(|&validator| validator != me).collect(),
            actions: Vec::new(),
            held: VecDeque::new(),
            requested: SyncId(0),
            stored_qc: View(0),
            wants_sync: false,
            has_unsynced_commit: false,
            commit_sync_ms: None,
            alarm_ms: 0,
        }
    }

    /// The driver may still be syncing for the last epoch's outbox.
    pub(crate) fn follow(&mut self, last: &Self) {
        self.requested = last.requested;
        self.has_unsynced_commit = last.has_unsynced_commit;
        self.commit_sync_ms = last.commit_sync_ms;
    }

    /// All who are sent the chain: the other validators, and the observers.
    pub(crate) fn others(&self) -> &[ValidatorId] {
        &self.others
    }

    pub(crate) fn push(&mut self, action: Action) {
        self.actions.push(action);
    }

    pub(crate) fn append(&mut self, record: Record) {
        if let Record::Safety(safety) = &record {
            self.stored_qc = safety.certificates.qc.as_ref().map_or(View(0), |qc| qc.view);
        }
        self.has_unsynced_commit |= matches!(record, Record::Commit(_) | Record::Restore(_));
        self.push(Action::Append(record));
    }

    /// For a [`Record::Restore`] that goes to the driver between two epochs' outboxes.
    pub(crate) fn note_restore(&mut self) {
        self.has_unsynced_commit = true;
    }

    pub(crate) fn send(
        &mut self,
        to: impl IntoIterator<Item = ValidatorId>,
        urgency: Urgency,
        message: Message,
    ) {
        let mut to: Vec<_> = to.into_iter().filter(|&peer| peer != self.me).collect();
        to.sort_unstable();
        to.dedup();
        if !to.is_empty() {
            self.push(Action::Send { to, urgency, message });
        }
    }

    pub(crate) fn broadcast(&mut self, urgency: Urgency, message: Message) {
        self.send(self.others.clone(), urgency, message);
    }

    /// The urgency of each message that is about to go to everybody.
    pub(crate) fn broadcasts(&self) -> impl Iterator<Item = Urgency> {
        self.actions.iter().filter_map(|action| match action {
            Action::Send { to, urgency, .. } if *to == self.others => Some(*urgency),
            _ => None,
        })
    }

    /// Holds the message until every record appended before the next [`Self::take`] is synced.
    pub(crate) fn hold(&mut self, message: Message) {
        self.held.push_back((SyncId(self.requested.0 + 1), message));
    }

    /// The only way from a permit to a signature. One that needs no sync is the next to be released.
    pub(crate) fn hold_signed(
        &mut self,
        permit: Permit,
        signer: &Verifier,
        message: impl FnOnce(bls::Signature) -> Message,
    ) {
        let (statement, safety) = permit.into_parts();
        let message = message(signer.sign(statement));
        let Some(safety) = safety else {
            return self.held.push_front((SyncId::default(), message));
        };
        self.append(Record::Safety(safety));
        self.hold(message);
    }

    pub(crate) fn holds_vote(&self) -> bool {
        self.held.iter().any(|(_, message)| matches!(message, Message::Vote(_)))
    }

    pub(crate) fn release(&mut self, synced: SyncId) -> Option<Message> {
        self.held.pop_front_if(|(id, _)| *id <= synced).map(|(_, message)| message)
    }

    /// Whether `at_ms` has come. If not, the driver is asked to poll again by then.
    pub(crate) fn is_due(&mut self, now_ms: u64, at_ms: u64) -> bool {
        if at_ms > now_ms {
            self.alarm_ms = self.alarm_ms.min(at_ms);
        }
        at_ms <= now_ms
    }

    pub(crate) fn alarm_ms(&self) -> u64 {
        self.alarm_ms
    }

    /// Sets the latest time of the next poll, which [`Self::is_due`] then brings forward.
    pub(crate) fn reset_alarm(&mut self, at_ms: u64) {
        self.alarm_ms = at_ms;
    }

    pub(crate) fn sync(&mut self) {
        self.wants_sync = true;
    }

    /// This alone decides when records are synced.
    pub(crate) fn take(&mut self, now_ms: u64) -> Vec<Action> {
        let is_awaited = self.held.back().is_some_and(|(id, _)| *id > self.requested);
        if std::mem::take(&mut self.wants_sync) || is_awaited || self.is_commit_overdue(now_ms) {
            self.has_unsynced_commit = false;
            self.commit_sync_ms = None;
            self.requested.0 += 1;
            self.push(Action::Sync(self.requested));
        }
        std::mem::take(&mut self.actions)
    }

    fn is_commit_overdue(&mut self, now_ms: u64) -> bool {
        self.has_unsynced_commit && {
            let due_ms = *self.commit_sync_ms.get_or_insert(now_ms + COMMIT_SYNC_MS);
            self.is_due(now_ms, due_ms)
        }
    }
}
