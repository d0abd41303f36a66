//! Judges each signature of an honest validator as it leaves, from outside the core.
//!
//! A fork needs a broken rule and then a rare schedule. The audit does not wait for the schedule:
//! it assumes that the liars have signed everything, and asks which certificates could form then.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use tallyrun_consensus::{Certificates, Message};
use tallyrun_protocol::{Block, Digest, Epoch, Height, Qc, Timestamp, ValidatorId, View};

use super::{
    disk::Image,
    violation::{Checked, require},
};

/// An honest validator at the moment when it sends something.
#[derive(Clone, Copy)]
pub(super) struct Signer<'a> {
    pub id: ValidatorId,
    pub epoch: Epoch,
    pub disk: &'a Image,
    /// The latest block time that its clock has ever allowed.
    pub latest_time: Timestamp,
}

/// What honest validators signed in one view.
#[derive(Default)]
struct Signed {
    proposals: BTreeMap<(ValidatorId, Digest), Digest>,
    votes: BTreeMap<ValidatorId, Digest>,
    /// For each parent, the next two leaders after the first child that got a vote.
    leaders: BTreeMap<Digest, [ValidatorId; 2]>,
    tally: BTreeMap<Digest, usize>,
    certifiable: Option<Digest>,
    /// Those who endorsed that block before it could be shown to be committed.
    endorsers: BTreeSet<ValidatorId>,
    /// The lowest QC that each has claimed as its highest.
    timeouts: BTreeMap<ValidatorId, View>,
}

pub(crate) struct Audit {
    /// How many honest signatures make a quorum together with the liars'.
    enough: usize,
    blocks: HashMap<Digest, Block>,
    views: HashMap<View, Signed>,
    /// For each validator, the highest view whose QC it has voted on top of, or endorsed on.
    locks: HashMap<ValidatorId, View>,
    /// For each validator, the last view in which it timed out.
    timed_out: HashMap<ValidatorId, View>,
    /// The chain that could be shown to be committed.
    decided: Vec<Digest>,
    /// The height of the block that it begins with.
    first: Height,
}

impl Audit {
    /// For one epoch, which goes on from the block `genesis`.
    pub(crate) fn new(genesis: Block, enough: usize) -> Self {
        let first = Signed { certifiable: Some(genesis.id()), ..Signed::default() };
        Self {
            enough,
            decided: vec![genesis.id()],
            first: genesis.height,
            views: [(View(0), first)].into(),
            blocks: [(genesis.id(), genesis)].into(),
            locks: HashMap::new(),
            timed_out: HashMap::new(),
        }
    }

    pub(crate) fn block(&self, id: Digest) -> Option<&Block> {
        self.blocks.get(&id)
    }

    pub(crate) fn learn(&mut self, block: &Block) {
        self.blocks.entry(block.id()).or_insert_with(|| block.clone());
    }

    /// A validator that has lost records cannot be held to the QCs in them.
    pub(crate) fn excuse(&mut self, validator: ValidatorId) {
        self.locks.remove(&validator);
    }

    pub(crate) fn sent(&mut self, signer: Signer, message: &Message) -> Checked {
        match message {
            Message::Vote(vote) => self.vote(signer, vote.view, vote.block),
            Message::Timeout(timeout) => {
                timeout.high_qc.iter().try_for_each(|qc| self.qc(signer, qc))?;
                let high_qc = timeout.high_qc.as_ref().map_or(View(0), |qc| qc.view);
                self.timeout(signer, timeout.view, high_qc)
            }
            Message::Endorsement(endorsement) => {
                self.endorsement(signer, endorsement.checkpoint.block)
            }
            Message::Proposal(proposal) => {
                self.certificates(signer, &proposal.certificates)?;
                self.proposal(signer, &proposal.block)
            }
            Message::Certificates(certificates) | Message::ProbeReply { certificates, .. } => {
                self.certificates(signer, certificates)
            }
            Message::Batch(batch) if batch.lane == signer.id => {
                let held = signer.disk.holds_lane(batch.lane, batch.tip(), batch.parent.sequence);
                require!(held, Durability, "{} sent a batch that it has not synced", signer.id);
                Ok(())
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn committed(&self, validator: ValidatorId, block: &Block) -> Checked {
        require!(
            self.decided.get(block.height.since(self.first) as usize) == Some(&block.id()),
            Rules,
            "{validator} committed height {} without QCs in consecutive views or a state certificate",
            block.height
        );
        Ok(())
    }

    /// A signature also leaves when it is summed into a certificate.
    fn certificates(&mut self, signer: Signer, certificates: &Certificates) -> Checked {
        certificates.qc.iter().try_for_each(|qc| self.qc(signer, qc))?;
        let Some(tc) = &certificates.tc else { return Ok(()) };
        for (high_qc, _) in tc.groups.iter().filter(|(_, sum)| sum.signers.contains(signer.id)) {
            self.timeout(signer, tc.view, *high_qc)?;
        }
        require!(
            self.could_time_out(tc.view, View(u64::MAX)),
            Rules,
            "a forged TC for {}",
            tc.view
        );
        Ok(())
    }

    fn qc(&mut self, signer: Signer, qc: &Qc) -> Checked {
        if qc.quorum.signers.contains(signer.id) {
            self.vote(signer, qc.view, qc.block)?;
        }
        require!(self.certifiable(qc.view) == Some(qc.block), Rules, "a forged QC for {}", qc.view);
        Ok(())
    }

    fn proposal(&mut self, Signer { id, .. }: Signer, block: &Block) -> Checked {
        if block.author == id {
            let proposals = &mut self.views.entry(block.view).or_default().proposals;
            let first = *proposals.entry((id, block.parent)).or_insert(block.id());
            require!(first == block.id(), Rules, "{id} proposed twice in view {}", block.view);
        }
        Ok(())
    }

    fn vote(&mut self, signer: Signer, view: View, voted: Digest) -> Checked {
        let Signer { id, disk, latest_time, .. } = signer;
        let signed = self.views.entry(view).or_default();
        if let Some(earlier) = signed.votes.insert(id, voted) {
            require!(earlier == voted, Rules, "{id} voted twice in view {view}");
            return Ok(());
        }
        require!(
            !signed.timeouts.contains_key(&id),
            Rules,
            "{id} voted in {view} after its timeout"
        );
        self.check_entry(id, view)?;

        let known = self.blocks.get(&voted).filter(|block| block.view == view);
        let known = known.and_then(|block| Some((block, self.blocks.get(&block.parent)?)));
        require!(known.is_some(), Rules, "{id} voted for no known block of view {view}");
        let (block, parent) = known.map(|(b, p)| (b.clone(), p.clone())).expect("just checked");
        require!(
            self.certifiable(parent.view) == Some(parent.id()),
            Rules,
            "{id} voted in view {view} on an uncertified parent"
        );
        require!(
            parent.view + 1 == view || self.could_time_out(View(view.0 - 1), parent.view),
            Rules,
            "{id} voted in view {view} on a parent from {} that no TC allows",
            parent.view
        );
        require!(
            block.time <= latest_time.max(parent.time + 1),
            Rules,
            "{id} voted in {view} for a block from the future"
        );

        let leaders = &mut self.views.entry(view).or_default().leaders;
        let next = *leaders.entry(parent.id()).or_insert(block.schedule.next);
        require!(
            next == block.schedule.next,
            Rules,
            "the author of view {view} chose who follows it"
        );

        check_synced(signer, view, parent.view)?;
        let lanes = (0..).map(ValidatorId).zip(block.cut.iter().zip(&parent.cut));
        let mut lacking =
            lanes.filter(|&(lane, (&to, from))| !disk.holds_lane(lane, to, from.sequence));
        let holds = disk.holds_block(&block) && lacking.next().is_none();
        require!(holds, Durability, "{id} voted in view {view} for what is not on its disk");

        let lock = self.locks.entry(id).or_default();
        *lock = parent.view.max(*lock);
        self.count(&block, &parent)
    }

    fn timeout(&mut self, signer: Signer, view: View, high_qc: View) -> Checked {
        let id = signer.id;
        let timeouts = &mut self.views.entry(view).or_default().timeouts;
        if timeouts.get(&id).is_some_and(|&claimed| claimed <= high_qc) {
            return Ok(());
        }
        timeouts.insert(id, high_qc);
        let last = self.timed_out.entry(id).or_default();
        *last = view.max(*last);
        self.check_entry(id, view)?;
        let lock = self.locks.get(&id).copied().unwrap_or_default();
        require!(high_qc >= lock, Rules, "{id} timed out in {view} and hid its QC for {lock}");
        check_synced(signer, view, high_qc)
    }

    fn endorsement(&mut self, Signer { id, epoch, disk, .. }: Signer, endorsed: Digest) -> Checked {
        let known = self.blocks.get(&endorsed).cloned();
        let certified = known.filter(|block| self.certifiable(block.view) == Some(endorsed));
        require!(certified.is_some(), Rules, "{id} endorsed a block that has no QC");
        let block = certified.expect("just checked");
        let view = block.view;
        let is_beyond = self.blocks.get(&block.parent).is_some_and(|parent| parent.is_closing());
        require!(!is_beyond, Rules, "{id} endorsed a block after the last of epoch {epoch}");
        if self.decided.get(block.height.since(self.first) as usize) == Some(&endorsed) {
            return Ok(());
        }
        let in_time = self.timed_out.get(&id).is_none_or(|&timed_out| timed_out < view);
        require!(in_time, Rules, "{id} endorsed the uncommitted block of {view} after a timeout");
        let qc = disk
            .safety
            .as_ref()
            .filter(|it| it.epoch == epoch)
            .and_then(|safety| safety.certificates.qc.as_ref());
        let synced = qc.is_some_and(|qc| qc.view >= view) && disk.holds_block(&block);
        require!(synced, Durability, "{id} endorsed the block of {view} before its QC was synced");

        let lock = self.locks.entry(id).or_default();
        *lock = view.max(*lock);
        let endorsers = &mut self.views.entry(view).or_default().endorsers;
        endorsers.insert(id);
        if endorsers.len() >= self.enough { self.decide(&block) } else { Ok(()) }
    }

    fn check_entry(&self, id: ValidatorId, view: View) -> Checked {
        let ended =
            |view| self.certifiable(view).is_some() || self.could_time_out(view, View(u64::MAX));
        let entered = view.0.checked_sub(1).map(View).is_some_and(ended);
        require!(entered, Rules, "{id} signed in view {view} before the last one ended");
        Ok(())
    }

    fn count(&mut self, block: &Block, parent: &Block) -> Checked {
        let signed = self.views.entry(block.view).or_default();
        let votes = signed.tally.entry(block.id()).or_default();
        *votes += 1;
        if *votes == self.enough.max(1) {
            let rival = signed.certifiable.replace(block.id());
            require!(rival.is_none(), Rules, "view {} could certify two blocks", block.view);
            if parent.view + 1 == block.view {
                return self.decide(parent);
            }
        }
        Ok(())
    }

    fn decide(&mut self, decided: &Block) -> Checked {
        let (mut block, mut newly) = (decided, Vec::new());
        while block.height.since(self.first) >= self.decided.len() as u64 {
            newly.push(block.id());
            block = &self.blocks[&block.parent];
        }
        let height = block.height;
        require!(
            self.decided[height.since(self.first) as usize] == block.id(),
            Rules,
            "height {height} could fork"
        );
        self.decided.extend(newly.iter().rev());
        Ok(())
    }

    fn certifiable(&self, view: View) -> Option<Digest> {
        self.views.get(&view)?.certifiable
    }

    /// Whether there could be a TC for `view` that names no QC above `highest`.
    fn could_time_out(&self, view: View, highest: View) -> bool {
        let claims = self.views.get(&view).into_iter().flat_map(|signed| signed.timeouts.values());
        claims.filter(|&&claimed| claimed <= highest).count() >= self.enough
    }
}

fn check_synced(Signer { id, epoch, disk, .. }: Signer, view: View, high_qc: View) -> Checked {
    let synced = disk.safety.as_ref().is_some_and(|safety| {
        let kept = safety.certificates.qc.as_ref().map_or(View(0), |qc| qc.view);
        safety.epoch == epoch && safety.closed >= view && kept >= high_qc
    });
    require!(synced, Durability, "{id} signed in view {view} before that was synced");
    Ok(())
}
