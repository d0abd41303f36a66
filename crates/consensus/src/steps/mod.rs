//! The core: its state, and the order of its steps. Each step has a module of its own below.

mod catch_up;
mod certificates;
mod commit;
mod endorse;
mod own_lane;
mod propose;
mod views;
mod vote;

use std::{collections::BTreeMap, sync::Arc};

use tallyrun_protocol::{
    Block, Committee, Digest, Genesis, Height, Parameters, SecretKey, Urgency, ValidatorId, View,
};

use crate::{
    Action, Config, Event, Message, Now, Proposal, Recovered, SignatureScheme, Standing, Status,
    SyncId, Timeout, Vote,
    liveness::{
        leader_election,
        pacemaker::Pacemaker,
        peers::{Peer, Peers},
    },
    mempool::{author::Author, lanes::Lanes},
    safety::{
        block_tree::{BlockTree, genesis_block},
        outbox::Outbox,
        rules::Rules,
        startup::Startup,
        verifier::{Misbehaviour, Verified, Verifier},
    },
    votes::{
        certifier::{Certifier, certified_work},
        tally::Tally,
    },
};

/// How many views' worth of votes and of timeouts each validator may have on file.
const TALLY_DEPTH: usize = 8;

pub struct Setup<'a> {
    pub genesis: &'a Genesis,
    pub committee: Arc<Committee>,
    pub me: ValidatorId,
    pub identity: SecretKey,
    pub scheme: Box<dyn SignatureScheme>,
    pub config: Config,
    /// Must differ from start to start.
    pub nonce: u64,
}

pub struct Consensus {
    committee: Arc<Committee>,
    parameters: Parameters,
    config: Config,
    me: ValidatorId,
    identity: SecretKey,
    now: Now,

    rules: Rules,
    startup: Startup,
    pacemaker: Pacemaker,
    verifier: Verifier,
    chain: BlockTree,
    lanes: Lanes,
    author: Author,
    certifier: Certifier,
    peers: Peers,
    outbox: Outbox,

    votes: Tally<View, Digest>,
    /// The claim is the view of the signer's highest QC.
    timeouts: Tally<View, View>,
    /// Each sender's last proposal, while its parent or its view is yet to come.
    parked: BTreeMap<ValidatorId, Proposal>,
    /// The last valid proposal of each leader in each view. On different forks leaders can differ.
    candidates: BTreeMap<(View, ValidatorId), vote::Candidate>,
    /// The last blocks that were handed to execution before their commit, each the parent of the next.
    tentative: BTreeMap<Height, endorse::Tentative>,
    /// The last block that we voted for.
    voted: Option<Block>,
    /// Our last vote and timeout, as sent.
    sent_vote: Option<Vote>,
    sent_timeout: Option<Timeout>,
    /// The leaders of this view and the next ones.
    leaders: Vec<ValidatorId>,
    /// The last view in which we told the others what to vote on.
    led: View,
    lane_clock: own_lane::LaneClock,
    /// When we may next ask for blocks.
    fetch_blocks_ms: u64,
    timeouts_seen: u64,
}

impl Consensus {
    pub fn new(setup: Setup, recovered: Recovered, now: Now) -> Self {
        let Setup { genesis, committee, me, identity, scheme, config, nonce } = setup;
        let Recovered { safety, root, mut blocks, batches } = recovered;
        let root = root.unwrap_or_else(|| genesis_block(genesis, &committee));
        let startup = Startup::new(nonce, safety.is_none());
        let rules = Rules::new(safety.unwrap_or_default());

        let mut chain = BlockTree::new(root.clone(), now.ms);
        blocks.sort_by_key(|block| block.height);
        for block in blocks {
            chain.insert(block, now.ms);
        }
        let mut lanes = Lanes::new(&root.cut, genesis.parameters.max_lane_work);
        for batch in &batches {
            lanes.keep(batch);
        }
        let own_tip = root.cut[me.index()];
        let benched = leader_election::benched(&committee, &root.schedule);

        let mut core = Self {
            parameters: genesis.parameters,
            config,
            me,
            identity,
            now,
            startup,
            pacemaker: Pacemaker::new(rules.view(), now.ms),
            rules,
            verifier: Verifier::new(committee.clone(), scheme),
            chain,
            author: Author::new(me, own_tip, lanes.extension(me, own_tip)),
            lanes,
            certifier: Certifier::new(committee.size()),
            peers: Peers::new(me, &committee, &benched, now.ms),
            outbox: Outbox::new(me, committee.validators()),
            votes: Tally::new(committee.size(), TALLY_DEPTH),
            timeouts: Tally::new(committee.size(), TALLY_DEPTH),
            parked: BTreeMap::new(),
            candidates: BTreeMap::new(),
            tentative: BTreeMap::new(),
            voted: None,
            sent_vote: None,
            sent_timeout: None,
            leaders: Vec::new(),
            led: View(0),
            lane_clock: own_lane::LaneClock::default(),
            fetch_blocks_ms: 0,
            timeouts_seen: 0,
            committee,
        };
        if let Some(certificate) = root.certificate.clone() {
            core.observe_state(&Verified::earlier(certificate));
        }
        core.chain_grew();
        core
    }

    /// Takes note of an event. Call [`Self::poll`] after the last of those at hand.
    pub fn handle(&mut self, now: Now, event: Event) {
        self.now = now;
        match event {
            Event::Message { from, message } => {
                if from.index() < self.committee.size() && from != self.me {
                    self.receive(from, message);
                }
            }
            Event::Submit(envelope) => self.author.submit(envelope),
            Event::Synced(id) => self.release(id),
            Event::Executed(checkpoint) => self.on_executed(checkpoint),
            Event::ExecutedTentatively(checkpoint) => self.on_executed_tentatively(checkpoint),
            Event::Restore(block) => self.restore(block),
        }
    }

    /// Does all that can now be done.
    pub fn poll(&mut self, now: Now) -> Vec<Action> {
        self.now = now;
        self.outbox.reset_alarm(now.ms + self.pacemaker.resend_ms());
        self.admit_proposals();
        self.fetch_blocks();
        self.assemble_payloads();
        self.commit();
        self.start_up();
        self.rejoin_lane();
        self.seal_batches();
        self.lead_this_view();
        self.endorse();
        self.vote();
        self.execute_ahead();
        self.lead_early();
        self.time_out();
        self.resend();
        self.resend_batch();
        self.fill_gaps();
        self.send_lane_acks();
        self.outbox.take()
    }

    /// When to poll again if nothing happens, in [`Now::ms`].
    pub fn deadline(&self) -> u64 {
        self.outbox.alarm_ms()
    }

    pub fn status(&self) -> Status {
        let (root, decided) = (self.chain.root(), self.chain.decided());
        let waiting_work = self.lanes.honest_work(self.committee.max_faulty());
        Status {
            view: self.rules.view(),
            leaders: self.leaders.clone(),
            proposed: self.chain.nodes().map(|node| node.block.height).fold(root.height, Ord::max),
            decided: decided.height,
            committed: root.height,
            answer_from: self.startup.answer_from(),
            voting: self.startup.has_recovered()
                && self.high_block().is_some()
                && decided.height <= root.height + 1,
            lane_room: if self.has_caught_up() { self.lane_room(waiting_work) } else { 0 },
            uncertified_work: waiting_work
                + decided.work.saturating_sub(certified_work(self.certifier.highest())),
            timeouts: self.timeouts_seen,
            timeout_ms: self.pacemaker.timeout_ms(),
        }
    }

    pub fn standings(&self, now: Now) -> Vec<Standing> {
        let benched = leader_election::benched(&self.committee, &self.head().schedule);
        let since_ms = now.ms.saturating_sub(self.pacemaker.silence_ms());
        let standing = |(id, peer): (ValidatorId, &Peer)| Standing {
            active: self.peers.is_active(id, since_ms),
            benched: benched.contains(id),
            shunned: peer.as_signer.is_held(now.ms),
            turns_led: peer.turns_led,
            turns_missed: peer.turns_missed,
        };
        self.peers.iter().map(standing).collect()
    }

    fn receive(&mut self, from: ValidatorId, message: Message) {
        let shunned = self.is_shunned(from);
        if let Message::Vote(vote) = &message {
            self.note_holder(from, vote);
        }
        let outcome = match message {
            // These cost no pairing, and a liar's lane may be ordered by those who do not know it.
            Message::Batch(batch) => self.on_batch(from, &batch),
            Message::Batches(batches) => self.on_batches(from, &batches),
            Message::Probe { nonce } => self.on_probe(from, nonce),
            Message::FetchBlocks { after, toward } => self.on_fetch_blocks(from, after, toward),
            Message::FetchBatches(ranges) => self.on_fetch_batches(from, ranges),
            // Those who do not know it for a liar may certify its block, and then we need it too.
            Message::Proposal(proposal) if shunned => self.on_shunned_proposal(from, proposal),
            _ if shunned => Ok(()),
            Message::Proposal(proposal) => self.on_proposal(from, proposal),
            Message::Vote(vote) => self.on_vote(from, vote),
            Message::Timeout(timeout) => self.on_timeout(from, &timeout),
            Message::Certificates(certificates) => self.on_certificates(from, &certificates),
            Message::Endorsement(endorsement) => self.on_endorsement(from, &endorsement),
            Message::LaneAcks(marks) => self.on_lane_acks(from, marks),
            Message::ProbeReply { nonce, certificates } => {
                self.on_probe_reply(from, nonce, &certificates)
            }
            Message::Blocks { blocks, qc } => self.on_blocks(from, blocks, qc),
        };
        if let Err(Misbehaviour) = outcome {
            self.shun(from);
        }
    }

    /// Sends what a sync has set free. Only now does our own signature count, even with us.
    fn release(&mut self, synced: SyncId) {
        while let Some(message) = self.outbox.release(synced) {
            match &message {
                Message::Batch(batch) => self.send_batch(batch.clone()),
                Message::Vote(vote) => {
                    self.sent_vote = Some(*vote);
                    self.cast(message);
                }
                Message::Timeout(timeout) => {
                    self.sent_timeout = Some(timeout.clone());
                    self.cast(message);
                }
                Message::Endorsement(_) => self.send_endorsement(message),
                _ => self.outbox.broadcast(Urgency::Urgent, message),
            }
        }
    }

    /// Sends a vote or a timeout to everybody, ourselves included.
    fn cast(&mut self, message: Message) {
        self.outbox.broadcast(Urgency::Urgent, message.clone());
        self.pacemaker.spoke_ms = self.now.ms;
        self.receive(self.me, message);
    }

    fn is_shunned(&self, validator: ValidatorId) -> bool {
        self.peers[validator].as_signer.is_held(self.now.ms)
    }

    fn shun(&mut self, liar: ValidatorId) {
        let grudge = &mut self.peers[liar].as_signer;
        if !grudge.is_held(self.now.ms) {
            grudge.add(1, self.now.ms);
        }
        self.votes.expel(liar);
        self.timeouts.expel(liar);
        self.certifier.endorsements.expel(liar);
    }

    /// The block of our highest QC, if we have it.
    fn high_block(&self) -> Option<&Block> {
        match &self.rules.certificates().qc {
            Some(qc) => self.chain.get(qc.block).map(|node| &node.block),
            None => Some(self.chain.root()).filter(|root| root.view == View(0)),
        }
    }

    /// The block that the next one will most likely extend.
    fn head(&self) -> &Block {
        let voted = self.voted.as_ref().filter(|block| block.view == self.rules.view());
        voted.or_else(|| self.high_block()).unwrap_or(self.chain.root())
    }

    fn has_caught_up(&self) -> bool {
        self.startup.height().is_some_and(|height| self.chain.root().height >= height)
    }

    /// Whether rule 6 lets us vote and propose in `view`.
    fn may_take_part(&self, view: View) -> bool {
        self.has_caught_up() && self.startup.forgotten().is_some_and(|forgotten| view > forgotten)
    }

    /// Whoever has not been heard since then is silent.
    fn active_since_ms(&self) -> u64 {
        self.now.ms.saturating_sub(self.pacemaker.silence_ms())
    }

    /// How many more are active than a QC needs.
    fn spare_voters(&self) -> usize {
        self.peers.active(self.active_since_ms()).count().saturating_sub(self.committee.quorum())
    }

    /// Once f are silent, they are all the faulty ones that we must bear.
    fn may_active_be_faulty(&self) -> bool {
        self.spare_voters() > 0
    }

    fn is_due(&mut self, at_ms: u64) -> bool {
        self.outbox.is_due(self.now.ms, at_ms)
    }
}
