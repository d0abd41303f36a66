//! Our turn as leader: when to propose, and which cut.

use tallyrun_protocol::{Batch, Block, BlockBody, Signers, Statement, Urgency, ValidatorId, View};

use super::{Consensus, vote::Candidate};
use crate::{
    Certificates, LaneAcks, Message, Proposal, Record, Tips,
    liveness::leader_election::{self, Opinion},
    safety::{block_tree, verifier::Misbehaviour},
    votes::certifier::certified_work,
};

/// Keeps a fast network from spending its time on certificates.
const BUSY_INTERVAL_MS: u64 = 25;
/// Empty blocks go on, because they move time and carry state certificates.
const IDLE_INTERVAL_MS: u64 = 200;

impl Consensus {
    /// On entering our view we show the certificate that let us in: alone if the early block still
    /// fits, and otherwise with a new one.
    pub(super) fn lead_this_view(&mut self) {
        let view = self.rules.view();
        if self.led >= view || self.leaders.first() != Some(&self.me) || !self.may_take_part(view) {
            return;
        }
        let Some(parent) = self.high_block().cloned() else { return };
        let certificates = self.rules.certificates().clone();
        let early = self.candidates.get(&(view, self.me));
        if early.is_some_and(|early| early.block.parent == parent.id()) {
            self.outbox.broadcast(Urgency::Urgent, Message::Certificates(certificates));
            self.led = view;
        } else if self.rules.is_open() && self.propose(&parent, view, certificates) {
            self.led = view;
        }
    }

    /// A block should travel while the votes on its parent do. So we propose once we have voted for
    /// the parent, or are about to.
    pub(super) fn lead_early(&mut self) {
        let leads_soon =
            |it: &&Block| it.view == self.rules.view() && it.schedule.next.contains(&self.me);
        let Some(voted) = self.voted.as_ref().filter(leads_soon).cloned() else { return };
        for parent in self.imminent_child(&voted).into_iter().chain([voted]) {
            let view = parent.view + 1;
            if parent.schedule.next[0] == self.me && !self.candidates.contains_key(&(view, self.me))
            {
                self.propose(&parent, view, Certificates::default());
            }
        }
    }

    /// The block that gets our next vote, once the QC that it waits for is near. Others form that QC
    /// sooner than we do only as far as they can spare votes, so that is the measure of near.
    fn imminent_child(&self, voted: &Block) -> Option<Block> {
        let child = &self.candidates.get(&(voted.view + 1, voted.schedule.next[0]))?.block;
        let missing = self.committee.quorum().saturating_sub(self.votes.count(voted.view));
        let imminent = child.parent == voted.id()
            && self.chain.is_whole(child.id())
            && missing < self.spare_voters() * 3 / 4;
        imminent.then(|| child.clone())
    }

    /// Our block goes again to those who are there but have not answered it.
    pub(super) fn resend_proposal(&mut self) {
        let view = self.rules.view();
        // Our vote has left, so the block is synced.
        let Some(vote) = &self.sent_vote else { return };
        let ours = self.candidates.get(&(view, self.me)).filter(|it| it.block.id() == vote.block);
        let Some(Candidate { block, signature, .. }) = ours else { return };
        let waiting = self.peers.active(self.active_since_ms());
        let waiting =
            waiting.filter(|&id| !self.votes.has(view, id) && !self.timeouts.has(view, id));
        let certificates = self.rules.certificates().clone();
        let proposal = Proposal { block: block.clone(), signature: *signature, certificates };
        self.outbox.send(waiting, Urgency::Urgent, Message::Proposal(proposal));
    }

    /// Returns whether it has proposed.
    fn propose(&mut self, parent: &Block, view: View, certificates: Certificates) -> bool {
        let Some(seen_ms) = self.chain.get(parent.id()).map(|node| node.seen_ms) else {
            return false;
        };
        // The parent's time on its way counts too, as far as its author's clock is right.
        let left_ms = (parent.time + BUSY_INTERVAL_MS).since(self.now.wall);
        let ready_ms = (seen_ms + BUSY_INTERVAL_MS).min(self.now.ms.saturating_add(left_ms));
        if self.may_have_proposed(parent, view) || !self.is_due(ready_ms) {
            return false;
        }
        let known = self.certifier.highest().into_iter().chain(&parent.certificate);
        let certificate = known.max_by_key(|state| state.checkpoint.height).cloned();
        let room = block_tree::room(&self.parameters, parent, certified_work(certificate.as_ref()));
        let runs = self.choose_runs(parent, room);
        let idle = runs.is_empty() && parent.work == self.chain.root().work;
        if idle && !self.is_due(seen_ms + IDLE_INTERVAL_MS) {
            return false;
        }

        let mut cut = parent.cut.clone();
        for batch in runs.iter().flatten() {
            cut[batch.lane.index()] = batch.tip();
        }
        let block = Block::new(BlockBody {
            height: parent.height + 1,
            view,
            author: self.me,
            parent: parent.id(),
            time: self.now.wall.max(parent.time + 1),
            cut,
            work: parent.work + runs.iter().flatten().map(|batch| batch.work()).sum::<u64>(),
            schedule: leader_election::after(&self.committee, parent, view, &self.opinion(parent)),
            certificate,
        });
        let signature = self.identity.sign(&self.committee.digest(Statement::Proposal(block.id())));

        self.chain.insert(block.clone(), self.now.ms);
        self.outbox.append(Record::Block(block.clone()));
        self.assemble_payloads();
        self.pacemaker.saw_proposal();
        let candidate = Candidate { block: block.clone(), signature, tc: None };
        self.candidates.insert((view, self.me), candidate);
        self.outbox.hold(Message::Proposal(Proposal { block, signature, certificates }));
        true
    }

    /// Rule 6: our last forgotten vote may have led to an early block in either of the next two views.
    fn may_have_proposed(&self, parent: &Block, view: View) -> bool {
        let Some(forgotten) = self.startup.forgotten() else { return true };
        let grandparent = self.chain.get(parent.parent).map(|node| node.block.view);
        let follows_forgotten =
            parent.view == forgotten + 1 && grandparent.is_none_or(|view| view == forgotten);
        parent.view + 1 == view && (parent.view == forgotten || follows_forgotten)
    }

    fn opinion(&self, parent: &Block) -> Opinion {
        let (most, since_ms) = (self.committee.max_faulty(), self.active_since_ms());
        let qc = self.rules.certificates().qc.as_ref();
        let is_late = |&id: &ValidatorId| qc.is_some_and(|qc| !qc.quorum.signers.contains(id));
        Opinion {
            doubted: self.peers.doubted(&parent.schedule, most, since_ms, self.now.ms),
            late: self.committee.validators().filter(is_late).collect(),
        }
    }

    /// The batches by which to extend the parent's cut: a run for each lane that has any.
    fn choose_runs(&self, parent: &Block, room: u64) -> Vec<Vec<Batch>> {
        let distrusted = self.distrusted();
        let orderable = |lane: ValidatorId| {
            let mut run = self.lanes.extension(lane, parent.cut[lane.index()]);
            if distrusted.contains(lane) {
                run.truncate(self.peers.acknowledged(lane, &run, self.committee.quorum()));
            }
            run
        };
        let mut runs: Vec<_> = parent.lane_order().map(orderable).collect();
        self.lanes.share(&mut runs, room);
        // Whoever fetches a run from us will check this signature, which we had no need to.
        let is_authentic = |tip: &Batch| {
            self.peers[tip.lane].vouched == Some(tip.id()) || tip.is_authentic(&self.committee)
        };
        runs.retain(|run| run.last().is_some_and(is_authentic));
        runs
    }

    /// In the view before we propose, signatures are checked as they come, and not while all wait.
    pub(super) fn prepare_to_order(&mut self, batch: &Batch) {
        let proposes_next = self.voted.as_ref().is_some_and(|it| it.schedule.next[1] == self.me);
        if proposes_next && batch.is_authentic(&self.committee) {
            self.peers[batch.lane].vouched = Some(batch.id());
        }
    }

    /// The lanes of which we order only what a quorum has marked as held.
    ///
    /// An honest author's batch reaches the voters before our block does, unless the author died
    /// while sending it. Once a QC would need the vote of one who says otherwise, every author that
    /// could be a liar is distrusted, since f withholders could take turns.
    fn distrusted(&self) -> Signers {
        let since_ms = self.active_since_ms();
        let withheld = self.peers.content(since_ms, self.now.ms) < self.committee.quorum();
        let all = self.config.tips == Tips::Acknowledged || withheld && self.may_active_be_faulty();
        let is_distrusted = |&lane: &ValidatorId| {
            all || self.is_shunned(lane) || !self.peers.is_active(lane, since_ms)
        };
        self.committee.validators().filter(is_distrusted).collect()
    }

    pub(super) fn on_lane_acks(
        &mut self,
        from: ValidatorId,
        marks: LaneAcks,
    ) -> Result<(), Misbehaviour> {
        if marks.tips.len() != self.committee.size() {
            return Err(Misbehaviour);
        }
        self.peers[from].marks = marks;
        Ok(())
    }
}
