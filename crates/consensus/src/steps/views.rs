//! Moving from view to view: starting up, timing out, and resending when a view drags on.

use tallyrun_protocol::{Urgency, ValidatorId};

use super::Consensus;
use crate::{
    Certificates, Message, Record, Timeout,
    liveness::{leader_election, pacemaker::Pacemaker},
    safety::{
        block_tree::{Node, Payload},
        startup::Startup,
        verifier::Misbehaviour,
    },
};

/// A missed turn weighs twice as much as a late one.
const MISSED_TURN: u32 = 2;

impl Consensus {
    /// Catches up with the rules, if a certificate has moved them to another view.
    pub(super) fn follow_view(&mut self) {
        let (left, view) = (self.pacemaker.view, self.rules.view());
        if view > left {
            let by_qc = self.rules.high_qc() + 1 == view;
            if !by_qc {
                self.timeouts_seen += 1;
            }
            // Until we have voted, the leader may as well be starting too.
            if let Some(&leader) = self.leaders.first()
                && view == left + 1
                && self.voted.is_some()
            {
                self.judge_turn(leader, by_qc);
            }
            self.pacemaker.enter(view, by_qc, self.now.ms);
            self.timeouts.forget_below(view);
        }
        self.find_leaders();
        // Liars may have let only us form this QC, or shown it to us alone.
        let second_hand = self.pacemaker.entered_by_qc
            && self.votes.count(self.rules.high_qc()) < self.committee.quorum();
        if view > left && (second_hand || self.is_early_block_in_doubt()) {
            let certificates = Message::Certificates(self.rules.certificates().clone());
            self.outbox.send(self.leaders.first().copied(), Urgency::Urgent, certificates);
        }
    }

    /// Whether a TC for the view before may exist beside its QC, and have reached the leader first.
    pub(super) fn is_early_block_in_doubt(&self) -> bool {
        let Pacemaker { view, entered_by_qc, timed_out, .. } = self.pacemaker;
        entered_by_qc && timed_out.is_some_and(|timed_out| timed_out + 1 == view)
    }

    fn judge_turn(&mut self, leader: ValidatorId, certified: bool) {
        let active = self.peers.is_active(leader, self.active_since_ms());
        let peer = &mut self.peers[leader];
        if certified {
            peer.turns_led += 1;
        } else {
            peer.turns_missed += 1;
            // One that is merely down is doubted for just as long as it stays silent.
            if active {
                peer.as_leader.add(MISSED_TURN, self.now.ms);
            }
        }
    }

    pub(super) fn find_leaders(&mut self) {
        let view = self.rules.view();
        let leader = |parent, view| leader_election::leader(&self.committee, parent, view);
        let head = self.head();
        let ahead = if head.view == view { 3 } else { 2 };
        self.leaders = self.high_block().map_or(Vec::new(), |parent| {
            let later = (1..=ahead).map(|steps| leader(head, view + steps));
            [leader(parent, view)].into_iter().chain(later).collect()
        });
    }

    pub(super) fn time_out(&mut self) {
        let view = self.rules.view();
        let Some(forgotten) = self.startup.forgotten() else { return };
        if self.pacemaker.timed_out == Some(view) {
            return;
        }
        let hopeless = view <= forgotten
            || self.timeouts.count(view) > self.committee.max_faulty()
            || self.is_leader_silent()
            || self.is_leader_shunned()
            || self.is_payload_lost()
            || self.is_vote_lost();
        if hopeless || self.is_due(self.pacemaker.deadline_ms()) {
            self.pacemaker.timed_out = Some(view);
            let permit = self.rules.time_out();
            let high_qc = self.rules.certificates().qc.clone();
            self.outbox.hold_signed(permit, &self.verifier, |signature| {
                Message::Timeout(Timeout { view, high_qc, signature })
            });
        }
    }

    /// Unless a quorum is active, the silence may as well be ours.
    fn is_leader_silent(&self) -> bool {
        let since_ms = self.active_since_ms();
        self.pacemaker.proposal_ms.is_none()
            && self.leaders.first().is_some_and(|&leader| !self.peers.is_active(leader, since_ms))
            && self.peers.active(since_ms).count() >= self.committee.quorum()
    }

    /// A liar is not waited for. But a good block gets our vote, as others may not know of the lie.
    fn is_leader_shunned(&self) -> bool {
        self.pacemaker.voted_ms.is_none()
            && self.leaders.first().is_some_and(|&leader| self.is_shunned(leader))
    }

    /// Whether the leader's batches are false, or have not come a round trip after we asked for them.
    fn is_payload_lost(&self) -> bool {
        let turn = self.leaders.first().map(|&leader| (self.rules.view(), leader));
        let candidate = turn.and_then(|turn| self.candidates.get(&turn));
        let node = candidate.and_then(|candidate| self.chain.get(candidate.block.id()));
        let is_lost = |node: &Node| match &node.payload {
            Payload::Partial(assembly) => assembly.asked > 1,
            Payload::Invalid => true,
            Payload::Unsought | Payload::Whole(_) => false,
        };
        self.pacemaker.proposal_ms.is_some() && node.is_some_and(is_lost)
    }

    /// Whether too many have voted for another block, timed out without voting, or gone, for the
    /// block that we voted for to be certified.
    fn is_vote_lost(&self) -> bool {
        let view = self.rules.view();
        let Some(ours) = self.voted.as_ref().filter(|block| block.view == view) else {
            return false;
        };
        let dissenters = self.votes.claims(view).filter(|&(block, _)| block != ours.id()).count();
        let timed_out = self.timeouts.claims(view).map(|(_, (from, _))| from);
        let against = dissenters + timed_out.filter(|&from| !self.votes.has(view, from)).count();
        let gone = || self.committee.size() - self.peers.active(self.active_since_ms()).count();
        against > 0 && against + gone() > self.committee.max_faulty()
    }

    pub(super) fn resend(&mut self) {
        if self.is_due(self.pacemaker.spoke_ms + self.pacemaker.resend_ms()) {
            self.pacemaker.spoke_ms = self.now.ms;
            let certificates = Message::Certificates(self.rules.certificates().clone());
            let vote = self.sent_vote.filter(|vote| vote.view >= self.rules.high_qc());
            let timeout = self.sent_timeout.clone().filter(|it| it.view + 1 >= self.rules.view());
            let recent = vote.map(Message::Vote).into_iter().chain(timeout.map(Message::Timeout));
            for message in [certificates].into_iter().chain(recent) {
                self.outbox.broadcast(Urgency::Urgent, message);
            }
            self.resend_proposal();
        }
    }

    pub(super) fn start_up(&mut self) {
        if let Startup::Probing(probe) = &mut self.startup {
            if probe.answered.len() + 1 >= self.committee.quorum() {
                self.startup = Startup::Joining { forgotten: self.rules.close_forgotten_views() };
                self.outbox.append(Record::Safety(self.rules.safety().clone()));
            } else if self.outbox.is_due(self.now.ms, probe.next_ms) {
                probe.next_ms = self.now.ms + self.pacemaker.resend_ms();
                let rest = self.committee.validators().filter(|id| !probe.answered.contains(id));
                self.outbox.send(rest, Urgency::Urgent, Message::Probe { nonce: probe.nonce });
            }
        }
        if let Startup::Joining { forgotten } = self.startup
            && !self.lacks_high_block()
        {
            let height = self.chain.decided().height;
            let answer_from = self.high_block().map_or(height, |block| block.height.max(height));
            self.startup = Startup::Joined { forgotten, height, answer_from, recovered: false };
        }
        if !self.startup.has_recovered()
            && self.may_take_part(self.rules.view())
            && self.high_block().is_some_and(|block| self.chain.is_whole(block.id()))
            && let Startup::Joined { recovered, .. } = &mut self.startup
        {
            *recovered = true;
        }
    }

    pub(super) fn on_probe(&mut self, from: ValidatorId, nonce: u64) -> Result<(), Misbehaviour> {
        // When all start together, a far leader's first timeout can come after its turn has begun.
        if self.voted.is_none() {
            self.peers[from].heard_ms = self.now.ms;
        }
        if self.startup.may_answer_probes() {
            let certificates = self.rules.certificates().clone();
            self.outbox.send([from], Urgency::Urgent, Message::ProbeReply { nonce, certificates });
        }
        Ok(())
    }

    pub(super) fn on_probe_reply(
        &mut self,
        from: ValidatorId,
        nonce: u64,
        certificates: &Certificates,
    ) -> Result<(), Misbehaviour> {
        self.on_certificates(from, certificates)?;
        if let Startup::Probing(probe) = &mut self.startup
            && probe.nonce == nonce
        {
            probe.answered.insert(from);
        }
        Ok(())
    }
}
