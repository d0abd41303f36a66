//! Complaining of slow leaders, and turning a majority's complaints into a verdict. Only a roster has these.

use tallyrun_protocol::{
    Block, Digest, Urgency, ValidatorId, View,
    leader_election::{self, Backing, Plea, SEATS, Verdict},
};

use super::Consensus;
use crate::{
    Message, Misbehaviour, Notice,
    liveness::{arrears::Timed, complaints::KEPT_VIEWS},
};

/// About so many voters pass each block on to the next leader.
const RELAYS: u64 = 12;
/// A complaint can come this many views before we have entered its own.
const VIEWS_AHEAD: u64 = 2;
/// Or so many after. With older ones, liars could keep up a majority that is always about to expire.
const VIEWS_BEHIND: u64 = 16;
// How many views after we have had a majority's complaints, without a block that carries them:
/// we pass them on, since liars may have sent theirs to some only;
const PASSED_ON_AFTER: u64 = 2;
/// every seat has had a turn since, so they are overdue;
const BURIED_AFTER: u64 = PASSED_ON_AFTER + SEATS as u64 + 1;
/// and the accused is away.
const AWAY_AFTER: u64 = 2 * SEATS as u64;

impl Consensus {
    /// Charges each view to its leader, and complains as soon as that one is too far in arrears. A deputy is never
    /// charged: a liar can seem away to everybody else, and keep its deputy from knowing that it should lead.
    pub(super) fn time_view(&mut self) {
        let (view, now_ms, delay_ms) = (self.rules.view(), self.now.ms, self.pacemaker.delay_ms());
        if let Some((timed, due_ms)) = self.arrears.deadline(delay_ms) {
            if view > timed + 1 || self.holdings.is_congested(now_ms) {
                self.arrears.discard();
            } else if !self.is_due(due_ms) {
                if view > timed {
                    self.arrears.end(now_ms, delay_ms);
                }
            } else if self.may_be_at_fault(due_ms) {
                self.arrears.discard();
            } else if let Some(leader) = self.arrears.call_in(now_ms, delay_ms) {
                self.complain(leader);
            }
        }
        if let Some(leader) = self.scheduled
            && self.arrears.begin(view)
        {
            self.complaints.enter(view);
            self.pass_verdicts_on();
            // Validators come into an epoch's first views one by one.
            if self.is_voting() && self.chain.root().view > View(0) {
                self.arrears.time(Timed {
                    view,
                    leader,
                    entered_ms: self.pacemaker.entered_ms(),
                    entered_by_qc: self.pacemaker.entered_by_qc(),
                    is_idle: self.may_be_idle(),
                    has_first_offence: false,
                });
            }
        }
    }

    /// Whether the leader may have found nothing to order or to commit.
    fn may_be_idle(&self) -> bool {
        self.high_block().is_some_and(|parent| parent.work == self.chain.root().work)
            && self.lanes.honest_work(self.committee.max_faulty()) == 0
    }

    /// Whether we have overslept the deadline, or do not hear a quorum. Liars can bring neither about.
    fn may_be_at_fault(&self, due_ms: u64) -> bool {
        let since_ms = self.now.ms.saturating_sub(self.pacemaker.quiet_ms());
        let unheard = self.peers.others().filter(|(_, peer)| peer.attended_ms < since_ms);
        self.now.ms > due_ms + self.pacemaker.delay_ms()
            || unheard.count() > self.committee.max_faulty()
    }

    fn complain(&mut self, leader: ValidatorId) {
        let (plea, view) = (Plea::Complaint(leader), self.rules.view());
        let complaint = Backing::sign(&self.committee, &self.identity, self.me, plea, view);
        self.outbox.broadcast(Urgency::Urgent, Message::Complaint { leader, complaint });
        self.notify(Notice::Complained { view, leader });
        self.keep_complaints(leader, &[complaint]);
    }

    pub(super) fn on_complaint(
        &mut self,
        from: ValidatorId,
        leader: ValidatorId,
        complaint: Backing,
    ) -> Result<(), Misbehaviour> {
        if !self.has_roster || complaint.by != from || !self.committee.is_validator(leader) {
            return Err(Misbehaviour::Malformed);
        }
        if self.is_within(VIEWS_BEHIND, &complaint) && self.complaints.is_new(leader, &complaint) {
            if !complaint.is_authentic(&self.committee, Plea::Complaint(leader)) {
                return Err(Misbehaviour::BadSignature);
            }
            self.keep_complaints(leader, &[complaint]);
        }
        Ok(())
    }

    /// It is verified only if it would tell us something.
    pub(super) fn on_verdict(&mut self, verdict: &Verdict) -> Result<(), Misbehaviour> {
        let Verdict { leader, ref complaints } = *verdict;
        if !self.has_roster || !self.committee.is_validator(leader) {
            return Err(Misbehaviour::Malformed);
        }
        let is_news = self.complaints.views_condemned(leader, self.rules.view()).is_none();
        if is_news && complaints.0.iter().all(|it| self.is_within(KEPT_VIEWS, it)) {
            let latest = complaints.0.iter().map(|it| it.view).max().unwrap_or_default();
            if !complaints.is_valid(&self.committee, Plea::Complaint(leader), latest) {
                return Err(Misbehaviour::BadCertificate);
            }
            self.keep_complaints(leader, &complaints.0);
        }
        Ok(())
    }

    fn is_within(&self, views: u64, complaint: &Backing) -> bool {
        let view = self.rules.view();
        complaint.view <= view + VIEWS_AHEAD && view <= complaint.view + views
    }

    fn keep_complaints(&mut self, leader: ValidatorId, complaints: &[Backing]) {
        let was_condemned = self.is_condemned(leader);
        for &complaint in complaints {
            self.complaints.keep(leader, complaint, self.rules.view());
        }
        if self.is_condemned(leader) != was_condemned {
            self.find_leaders();
        }
    }

    /// Leaders can keep complaints out of the chain. So one is also away while a quorum complains of it, or a
    /// majority has for two rounds of the seats.
    pub(super) fn is_condemned(&self, leader: ValidatorId) -> bool {
        self.complaints.views_condemned(leader, self.rules.view()).is_some_and(|views| {
            views >= AWAY_AFTER || self.complaints.count(leader) >= self.committee.quorum()
        })
    }

    /// The seats of which a majority has complained for so many views, and that no block has evicted.
    fn unevicted(&self, views: u64) -> impl Iterator<Item = ValidatorId> {
        let seats = self.head().schedule.roster.iter().flat_map(|roster| roster.seats);
        seats.filter(move |&seat| {
            self.complaints.views_condemned(seat, self.rules.view()) >= Some(views)
        })
    }

    pub(super) fn buried_verdict(&self) -> Option<ValidatorId> {
        self.unevicted(BURIED_AFTER).next()
    }

    fn pass_verdicts_on(&mut self) {
        let view = self.rules.view();
        let verdicts = self.unevicted(PASSED_ON_AFTER).map(|it| self.complaints.verdict(it, view));
        for verdict in Vec::from_iter(verdicts.flatten()) {
            let last = self.leaders.last().copied();
            self.outbox.send(last, Urgency::Lazy, Message::Verdict(verdict));
        }
    }

    /// The one that a child of `parent` should carry. Those who have a seat come first.
    pub(super) fn choose_verdict(&self, parent: &Block, view: View) -> Option<Verdict> {
        let seats = parent.schedule.roster.as_ref()?.seats;
        let benched = leader_election::benched(&self.committee, &parent.schedule);
        let missed = leader_election::missed(parent, view);
        let accused = seats.into_iter().chain(self.complaints.accused());
        let mut free = accused.filter(|id| !benched.contains(id) && !missed.contains(id));
        free.find_map(|leader| self.complaints.verdict(leader, view))
    }

    /// A leader from whom its parent was kept would look slow.
    pub(super) fn relay(&mut self, block: &Block) {
        if !self.has_roster
            || !self.is_validator
            || block.view < self.rules.view()
            || self.secret_lot("relay", block.view.0) % self.committee.size() as u64 >= RELAYS
        {
            return;
        }
        let next = self.acting_for(block.schedule.next[0], block, block.view + 1);
        if ![self.me, next].contains(&block.author)
            && self.peers[next].voted.0 < block.view
            && let Some(candidate) = self.candidates.get(&(block.view, block.id()))
        {
            let proposal = self.to_proposal(candidate);
            self.outbox.send([next], Urgency::Urgent, Message::Proposal(proposal));
        }
    }

    /// A number that nobody else can foresee.
    pub(super) fn secret_lot(&self, purpose: &'static str, subject: u64) -> u64 {
        let Digest(lot) = Digest::of("secret-lot", &(self.secret, purpose, subject));
        u64::from_le_bytes(*lot.first_chunk().expect("a digest has 32 bytes"))
    }
}
