//! The seats keep their turns only while a majority finds nothing overdue.
//!
//! Silence ends the lease. So there is nothing that a leader could bury, and who leads still follows from the chain.

use std::{cmp::Reverse, collections::BTreeMap};

use tallyrun_protocol::{
    Batch, Block, Height, Timestamp, Urgency, ValidatorId, View,
    leader_election::{self, Backing, Petition, Plea},
    timing::LEASE_VIEWS,
};

use super::Consensus;
use crate::{
    Grievance, Message, Misbehaviour, Notice, RosterStatus,
    liveness::hindsight::{self, Age, Hindsight, Moment},
};

/// What we have held for this long should have committed.
const OVERDUE: Age = Age { views: 13, delays: 8 };
/// A refusal outlasts the lease by so many views. Otherwise liars would order what is overdue just once in each.
const REFUSAL_MARGIN: u64 = 2;
/// A renewal costs each voter a majority's signatures, so it must gain so many views.
const LEAST_GAIN: u64 = 3;

#[derive(Default)]
pub(crate) struct Lease {
    pub hindsight: Hindsight,
    /// The lanes that have lately waited for long, and the last view in which each did.
    pub have_waited: BTreeMap<ValidatorId, View>,
    /// The last view in which we refuse whatever happens, and why.
    refusal: Option<(View, Grievance)>,
    /// Whether our next acknowledgements go to everybody. Whoever leads after a lapse needs them for a lane that has
    /// waited, and liars can make its turn come without warning.
    pub acknowledges_widely: bool,
    /// The latest of each validator, unverified.
    consents: BTreeMap<ValidatorId, Backing>,
    /// What waited when the last epoch ended, and the time then. Batches and hindsight end with their epoch, and
    /// liars can end one every few views.
    left_over: BTreeMap<ValidatorId, LeftOver>,
    opened: Timestamp,
}

#[derive(Clone, Copy)]
struct LeftOver {
    /// How far the lane was committed.
    sequence: u64,
    /// Whether it has waited there for a whole epoch.
    is_overdue: bool,
}

impl Consensus {
    /// A refusal outlasts the lease with which this epoch begins, and so does what the last has left out altogether.
    pub(super) fn inherit_lease(&mut self, old: &Self) {
        let root = self.chain.root();
        let Some(roster) = &root.schedule.roster else { return };
        if old.lease.hindsight.view() == View(0) {
            return;
        }
        let left_over = |lane: ValidatorId| {
            let sequence = root.tip(lane).sequence;
            let is_overdue =
                old.lease.left_over.get(&lane).is_some_and(|it| it.sequence == sequence);
            old.has_due_batch(lane).then_some((lane, LeftOver { sequence, is_overdue }))
        };
        let stayers = old.committee.validators().filter(|&id| self.committee.is_validator(id));
        self.lease.left_over = stayers.filter_map(left_over).collect();
        self.lease.opened = self.now.wall;
        let grievance = if self.lease.left_over.values().any(|it| it.is_overdue) {
            Some(Grievance::Lane)
        } else if root.time + self.parameters.max_skew_ms < old.lease.opened {
            Some(Grievance::Time)
        } else {
            old.lease.refusal.map(|(_, grievance)| grievance)
        };
        self.lease.refusal = grievance.map(|it| (roster.lease + REFUSAL_MARGIN, it));
    }

    /// Whether the lane's next batch is here, has credit, and may be an honest author's.
    fn has_due_batch(&self, lane: ValidatorId) -> bool {
        let committed = self.chain.committed();
        let limit = self.limits.at_least(committed.height, lane);
        let run = self.lanes.extension(lane, committed.tip(lane));
        run.first().is_some_and(|first| first.tip().work <= limit && self.may_be_honest(first))
    }

    /// Once in each view: consents, unless something is overdue.
    pub(super) fn review_lease(&mut self) {
        let view = self.rules.view();
        if view <= self.lease.hindsight.view() || !self.is_voting() || !self.has_caught_up() {
            return;
        }
        let moment = self.moment();
        self.lease.hindsight.enter(view, moment, OVERDUE, self.pacemaker.delay_ms());
        self.announce_waiting();
        self.fetch_waiting();

        let roster = self.head().schedule.roster.clone().expect("it is well formed");
        if self.lease.refusal.is_none_or(|(until, _)| until < view) {
            let found = self.find_grievance();
            if let Some((grievance, subject)) = found.filter(|_| self.lease.refusal.is_none()) {
                self.notify(Notice::ConsentRefused { view, grievance, subject });
            }
            self.lease.acknowledges_widely = matches!(found, Some((Grievance::Lane, _)))
                && !self.holdings.is_congested(self.now.ms);
            // Beyond the lease liars have their turns, and a long refusal would only prolong that.
            let until =
                if roster.covers(view) { view + LEASE_VIEWS + REFUSAL_MARGIN } else { view };
            self.lease.refusal = found.map(|(grievance, _)| (until, grievance));
        }
        if self.mischief.consents(self.lease.refusal.is_none()) {
            let consent =
                Backing::sign(&self.committee, &self.identity, self.me, Plea::Consent, view);
            self.lease.consents.insert(self.me, consent);
            let coming = self.leaders.iter().copied().skip(1).chain(roster.seats);
            self.outbox.send(coming, Urgency::Lazy, Message::Consent(consent));
        }
    }

    pub(super) fn roster_status(&self) -> Option<RosterStatus> {
        let root = self.chain.root();
        let roster = root.schedule.roster.as_ref()?;
        Some(RosterStatus {
            seats: roster.seats,
            lease: roster.lease,
            has_lapsed: leader_election::has_lapsed(root),
            standstill_blocks: if roster.stands_still() { roster.turnover_in } else { 0 },
            grievance: self.lease.refusal.map(|(_, grievance)| grievance),
        })
    }

    fn moment(&self) -> Moment {
        let certified = self.certifier.highest().map_or(Height(0), |it| it.checkpoint.height);
        let lanes = (0..self.committee.seats() as u16).map(ValidatorId);
        Moment {
            ms: self.now.ms,
            wall: self.now.wall,
            certified,
            limits: lanes.map(|lane| self.limits.at_least(certified, lane)).collect(),
            committed: self.chain.committed().clone(),
        }
    }

    /// What is overdue, with the validator whose lane it is, or against whom the verdict is.
    fn find_grievance(&self) -> Option<(Grievance, Option<ValidatorId>)> {
        if let Some(leader) = self.buried_verdict() {
            return Some((Grievance::Verdict, Some(leader)));
        }
        let committed = self.chain.committed();
        let still_waits = |&(&lane, it): &(&ValidatorId, &LeftOver)| {
            it.is_overdue && it.sequence == committed.tip(lane).sequence && self.has_due_batch(lane)
        };
        if let Some((&lane, _)) = self.lease.left_over.iter().find(still_waits) {
            return Some((Grievance::Lane, Some(lane)));
        }
        let then = self.lease.hindsight.before(OVERDUE, self.pacemaker.delay_ms())?;
        // Leaders who stop the chain's clock stop every rescue by a standby.
        if committed.time + self.parameters.max_skew_ms < then.wall {
            return Some((Grievance::Time, None));
        }
        // Those who carry no new certificate leave every lane without credit.
        if committed.certified_height() < then.certified {
            return Some((Grievance::Certificate, None));
        }
        let first = self.starving(committed, then).into_iter().find(|it| self.may_be_honest(it))?;
        Some((Grievance::Lane, Some(first.lane)))
    }

    /// For each lane that has not had its share since `then`, the last of its batches after `block` that we held
    /// then, and that had credit.
    pub(super) fn starving(&self, block: &Block, then: &Moment) -> Vec<Batch> {
        let (before, max_faulty) = (&then.committed, self.committee.max_faulty());
        let share = hindsight::fair_share(&self.parameters, max_faulty, before, block);
        let waiting = |lane: ValidatorId| {
            let had = hindsight::work_between(before, block, lane);
            if share.is_some_and(|share| had >= share) || self.is_suspect(lane) {
                return None;
            }
            let is_old = |batch: &Batch| {
                self.lanes.arrived_ms(batch) <= then.ms
                    && batch.tip().work <= then.limits[lane.index()]
            };
            self.lanes.extension(lane, block.tip(lane)).into_iter().take_while(is_old).last()
        };
        self.committee.validators().filter_map(waiting).collect()
    }

    /// No honest author forks its lane, or leaves a batch unsigned.
    fn may_be_honest(&self, batch: &Batch) -> bool {
        self.lanes.fork(batch.lane).is_none() && batch.is_authentic(&self.committee)
    }

    pub(super) fn on_consent(
        &mut self,
        from: ValidatorId,
        consent: Backing,
    ) -> Result<(), Misbehaviour> {
        if !self.has_roster || consent.by != from {
            return Err(Misbehaviour::Malformed);
        }
        let kept = self.lease.consents.entry(from).or_insert(consent);
        if consent.view > kept.view {
            *kept = consent;
        }
        Ok(())
    }

    /// The latest of a majority, if they lengthen the lease of `parent`.
    pub(super) fn choose_consents(&mut self, parent: &Block, view: View) -> Option<Petition> {
        let lease = parent.schedule.roster.as_ref()?.lease;
        let majority = leader_election::majority(&self.committee);
        loop {
            let gains = |it: &Backing| {
                it.view <= view
                    && it.view + LEASE_VIEWS >= lease + LEAST_GAIN
                    && !self.is_suspect(it.by)
            };
            let mut chosen = Vec::from_iter(self.lease.consents.values().copied().filter(gains));
            if chosen.len() < majority {
                return None;
            }
            chosen.sort_by_key(|it| Reverse(it.view));
            chosen.truncate(majority);
            chosen.sort_by_key(|it| it.by);
            let petition = Petition(chosen);
            if petition.is_valid(&self.committee, Plea::Consent, view) {
                return Some(petition);
            }
            // Each liar can cause this once in ten minutes.
            let Petition(mut forged) = petition;
            forged.retain(|it| !it.is_authentic(&self.committee, Plea::Consent));
            forged.first()?;
            for Backing { by, .. } in forged {
                self.lease.consents.remove(&by);
                self.suspect(by, Misbehaviour::BadSignature);
            }
        }
    }
}
