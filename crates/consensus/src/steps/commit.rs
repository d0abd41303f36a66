//! Matching blocks with their batches, and handing over those that are decided.

use tallyrun_protocol::{Batch, Block, Digest, Urgency, ValidatorId};

use super::Consensus;
use crate::{
    Message, Record,
    mempool::assembly::{Assembly, Progress},
    query::MESSAGE_WORK,
    safety::{
        block_tree::{Node, Payload},
        verifier::Misbehaviour,
    },
};

/// How many decided blocks have their batches fetched at once.
const FETCH_WINDOW: u64 = 32;
/// A batch from its author may come a little after the proposal that orders it.
const FETCH_GRACE_MS: u64 = 100;
/// In blocks.
const CLEAR_LANES_EVERY: u64 = 64;
/// An author that lost its disk may wait this long behind its own dead fork.
const CLEAR_LIVE_LANES_EVERY: u64 = 16;

impl Consensus {
    pub(super) fn on_batch(
        &mut self,
        from: ValidatorId,
        batch: &Batch,
    ) -> Result<(), Misbehaviour> {
        if batch.lane != from {
            return Err(Misbehaviour);
        }
        // A known liar's lane is not trusted anyway, and is no reason to slow the others.
        if self.lanes.is_out_of_line(batch) && !self.is_shunned(from) {
            self.peers.withholding.add_incident(self.now.ms);
        }
        self.lanes.receive_latest(batch);
        self.prepare_to_order(batch);
        for assembly in self.chain.assemblies() {
            assembly.offer(batch, from, &self.lanes);
        }
        Ok(())
    }

    pub(super) fn on_batches(
        &mut self,
        from: ValidatorId,
        batches: &[Batch],
    ) -> Result<(), Misbehaviour> {
        for batch in batches.iter().filter(|batch| batch.lane == from) {
            self.lanes.receive(batch);
        }
        let patience_ms = self.pacemaker.patience_ms();
        for assembly in self.chain.assemblies() {
            let taken = batches.iter().filter(|batch| assembly.offer(batch, from, &self.lanes));
            let work: u64 = taken.map(|batch| batch.work()).sum();
            // Only a full message promises more. A liar would dribble, to be waited for and asked again.
            if work >= MESSAGE_WORK || work > 0 && assembly.missing().next().is_none() {
                assembly.ask_ms = self.now.ms + patience_ms;
                self.peers[from].unanswered = 0;
            }
        }
        Ok(())
    }

    pub(super) fn assemble_payloads(&mut self) {
        let window = self.chain.root().height + FETCH_WINDOW;
        let far_behind = self.chain.decided().height > window;
        let wanted = |node: &&Node| {
            matches!(node.payload, Payload::Unsought | Payload::Partial(_))
                && (node.certified().is_some() || node.block.view >= self.rules.view())
                && (node.block.height <= window || !far_behind)
        };
        let blocks: Vec<_> =
            self.chain.nodes().filter(wanted).map(|node| node.block.clone()).collect();
        for block in blocks {
            self.assemble(&block);
        }
    }

    fn assemble(&mut self, block: &Block) {
        let parent =
            self.chain.get(block.parent).expect("only the root has no parent").block.clone();
        let node = self.chain.get_mut(block.id()).expect("the block came from the chain");
        let certified = node.certified().is_some();
        let mut assembly = match std::mem::replace(&mut node.payload, Payload::Unsought) {
            Payload::Partial(assembly) => assembly,
            _ => {
                let mut assembly = Assembly::new(parent, block.clone(), &self.lanes);
                if !certified && !self.peers.withholding.is_held(self.now.ms) {
                    assembly.ask_ms = self.now.ms + FETCH_GRACE_MS;
                }
                assembly
            }
        };
        // A leader could make up batches in another's name. A QC shows that it has not.
        let authentic = |&lane: &ValidatorId| assembly.tip(lane).is_authentic(&self.committee);
        let payload = match assembly.progress() {
            Progress::Waiting => {
                self.fetch_batches(block, &mut assembly);
                Payload::Partial(assembly)
            }
            Progress::Whole(batches) if certified || assembly.second_hand.iter().all(authentic) => {
                for batch in batches.iter().filter(|batch| self.lanes.keep(batch)) {
                    self.outbox.append(Record::Batch(batch.clone()));
                }
                // An author that supplies its batches only when asked holds up votes just as well.
                let held_up = block.view == self.pacemaker.view
                    && self
                        .pacemaker
                        .proposal_ms
                        .is_some_and(|at| self.now.ms > at + FETCH_GRACE_MS);
                if (held_up || !assembly.second_hand.is_empty())
                    && self.candidates.contains_key(&(block.view, block.author))
                    && self.has_caught_up()
                {
                    self.blame_withholding(block.author);
                }
                Payload::Whole(batches)
            }
            _ => Payload::Invalid,
        };
        self.chain.get_mut(block.id()).expect("the block came from the chain").payload = payload;
    }

    /// The leader shares the blame if it should have known better.
    fn blame_withholding(&mut self, leader: ValidatorId) {
        let known = self.peers.withholding.is_held(self.now.ms);
        self.peers.withholding.add_incident(self.now.ms);
        if known && !self.peers[leader].as_leader.is_held(self.now.ms) {
            self.peers[leader].as_leader.add(1, self.now.ms);
        }
    }

    /// The leader has the data if anyone does; once there is a QC, so do its honest signers.
    fn fetch_batches(&mut self, block: &Block, assembly: &mut Assembly) {
        if !self.is_due(assembly.ask_ms) {
            return;
        }
        let decided = block.height <= self.chain.decided().height;
        let leader = (!decided).then_some(block.author);
        let other = (decided || assembly.asked > 0).then(|| self.source_of(block.id())).flatten();
        let request = Message::FetchBatches(assembly.missing().collect());
        self.outbox.send(leader.into_iter().chain(other), Urgency::Urgent, request);
        assembly.asked += 1;
        assembly.ask_ms = self.now.ms + self.pacemaker.patience_ms();
    }

    fn source_of(&mut self, block: Digest) -> Option<ValidatorId> {
        let since_ms = self.active_since_ms();
        let signers = self.chain.get(block).and_then(Node::qc).map(|qc| &qc.quorum.signers);
        self.peers.source(|peers, id| {
            peers.is_active(id, since_ms) && signers.is_none_or(|signers| signers.contains(id))
        })
    }

    pub(super) fn commit(&mut self) {
        self.certifier.verified().for_each(|certificate| self.chain.decide(certificate));
        while let Some(committed) = self.chain.commit_next() {
            self.outbox.append(Record::Commit(committed));
            self.root_moved();
            // The window has moved, and what is now in it may be at hand.
            self.assemble_payloads();
        }
    }

    pub(super) fn restore(&mut self, block: Block) {
        if block.height > self.chain.root().height {
            // The snapshot vouches for the block's id, which leaves out this certificate's signers.
            if let Some(Ok(state)) =
                block.certificate.as_ref().map(|state| self.verifier.state(state))
            {
                self.observe_state(&state);
            }
            self.outbox.append(Record::Restore(block.clone()));
            self.chain.restore(block, self.now.ms);
            self.root_moved();
            self.chain_grew();
        }
    }

    fn root_moved(&mut self) {
        let root = self.chain.root();
        self.lanes.commit(&root.cut);
        self.author.commit(root.cut[self.me.index()]);
        self.candidates.retain(|&(view, _), _| view > root.view);
        self.pacemaker.saw_commit();
        self.clear_clogged_lanes();
    }

    /// We must stay able to supply our own batches, and those of any block that we voted for.
    fn clear_clogged_lanes(&mut self) {
        for lane in self.committee.validators() {
            let every =
                if self.lanes.is_live(lane) { CLEAR_LIVE_LANES_EVERY } else { CLEAR_LANES_EVERY };
            if !self.chain.root().height.0.is_multiple_of(every) {
                continue;
            }
            let ordered = self.chain.nodes().map(|node| node.block.cut[lane.index()]);
            let own = self.author.sealed().filter(|batch| batch.lane == lane).map(Batch::tip);
            let tips = self.lanes.clear_if_clogged(lane, ordered.chain(own));
            if !tips.is_empty() {
                self.outbox.append(Record::Abandon { lane, tips });
            }
        }
    }
}
