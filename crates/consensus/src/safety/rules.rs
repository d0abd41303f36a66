//! The safety rules. They trust only `verifier` for certificates, `block_tree` for what is known of a
//! block, `startup` for the end of a recovery, and `outbox` for the sync. No caller can make them fork.

use std::ops::Deref;

use tallyrun_protocol::{Block, Checkpoint, Digest, Qc, StateCertificate, Statement, View};

use crate::{
    Certificates, Safety, Tc,
    message::view_of,
    safety::{block_tree::BlockTree, startup::Startup, verifier::Verified},
};

#[derive(Clone, Debug)]
pub struct Rules {
    safety: Safety,
    /// The last view in which we may have timed out. It is not stored: after a start it could be any
    /// view, until rule 6 has set a bound.
    timed_out: Option<View>,
}

/// Leave to sign a statement. Only the outbox takes one, and it syncs `safety` first (rule 4).
#[must_use]
pub struct Permit {
    statement: Statement,
    /// Absent if the statement promises nothing about what we sign later.
    safety: Option<Safety>,
}

impl Permit {
    pub fn into_parts(self) -> (Statement, Option<Safety>) {
        (self.statement, self.safety)
    }
}

/// A block that has a QC, or a descendant with one.
#[derive(Clone, Copy)]
pub struct QcCertified<'a>(pub(super) &'a Block);

impl<'a> QcCertified<'a> {
    pub fn new(block: &'a Block, qc: &Verified<Qc>) -> Option<Self> {
        (qc.block == block.id()).then_some(Self(block))
    }

    /// The state certificate that it carries, which its honest voters have verified.
    pub(crate) fn state(self) -> Option<Verified<StateCertificate>> {
        self.0.certificate.clone().map(Verified::earlier)
    }
}

impl Deref for QcCertified<'_> {
    type Target = Block;

    fn deref(&self) -> &Block {
        self.0
    }
}

impl Rules {
    pub fn new(safety: Safety) -> Self {
        Self { safety, timed_out: None }
    }

    pub fn safety(&self) -> &Safety {
        &self.safety
    }

    /// What is left without the certificates and views of other chains. That breaks rule 1, and is only for one who
    /// has proof that the epoch has forked.
    pub(crate) fn safety_within(&self, chain: &BlockTree) -> Safety {
        let qc = chain.nodes().filter_map(|node| node.qc()).max_by_key(|qc| qc.view).cloned();
        let closed = chain.nodes().map(|node| node.block.view).max().unwrap_or_default();
        Safety { epoch: self.safety.epoch, certificates: Certificates { qc, tc: None }, closed }
    }

    pub fn certificates(&self) -> &Certificates {
        &self.safety.certificates
    }

    pub fn high_qc(&self) -> View {
        view_of(&self.safety.certificates.qc)
    }

    /// Rule 1: the view is the one after the highest certificate, so it only rises.
    pub fn view(&self) -> View {
        self.safety.certificates.tc.as_ref().map_or(self.high_qc(), |tc| tc.view) + 1
    }

    pub fn observe_qc(&mut self, qc: &Verified<Qc>) {
        if qc.view > self.high_qc() {
            self.safety.certificates.tc.take_if(|tc| tc.view <= qc.view);
            self.safety.certificates.qc = Some(Qc::clone(qc));
        }
    }

    /// A TC counts only after the highest QC that it names, so that we can lead on from it.
    pub fn observe_tc(&mut self, tc: &Verified<Tc>) {
        if tc.view >= self.view() && tc.high_qc() <= self.high_qc() {
            self.safety.certificates.tc = Some(Tc::clone(tc));
        }
    }

    /// Our highest QC, unless that is the one of view 0.
    pub fn qc(&self) -> Option<Verified<Qc>> {
        self.safety.certificates.qc.clone().map(Verified::earlier)
    }

    /// The TC by which we entered this view, if we did.
    pub fn tc(&self) -> Option<Verified<Tc>> {
        self.safety.certificates.tc.clone().map(Verified::earlier)
    }

    /// Rule 2: the parent has a QC from the view before; or that view timed out, and the parent
    /// is no older than any QC that the TC's signers had.
    pub fn is_justified(block: &Block, parent: QcCertified, tc: Option<&Verified<Tc>>) -> bool {
        let after_qc = parent.view + 1 == block.view;
        let after_tc =
            tc.is_some_and(|tc| tc.view + 1 == block.view && parent.view >= tc.high_qc());
        block.parent == parent.id() && (after_qc || after_tc)
    }

    /// Whether the current view has seen neither our vote nor our timeout.
    pub fn is_open(&self) -> bool {
        self.view() > self.safety.closed
    }

    /// Rules 1 and 2: one vote, in the current view alone, for a justified block. The vote may commit the
    /// parent, so each later timeout must name a QC as high as the parent's.
    /// Rules 4 and 6: the block's batches are in the log, and so are those of any vote that we have forgotten.
    pub fn vote(
        &mut self,
        chain: &BlockTree,
        startup: &Startup,
        block: Digest,
        tc: Option<&Verified<Tc>>,
    ) -> Option<Permit> {
        let has_started = self.timed_out.is_some() && startup.has_recovered();
        let block = &chain.signable(block)?.block;
        let parent = chain.get(block.parent)?.qc_certified()?;
        let holds_qc = parent.view <= self.high_qc();
        let is_timely = has_started && block.view == self.view() && self.is_open();
        let safe = holds_qc && is_timely && Self::is_justified(block, parent, tc);
        safe.then(|| self.close(Statement::Vote { view: block.view, block: block.id() }))
    }

    /// Rule 3: a timeout is for the current view, names our highest QC, and ends our voting.
    /// Rule 6: there is none before a quorum has answered our start.
    pub fn time_out(&mut self) -> Option<Permit> {
        self.timed_out = Some(self.timed_out?.max(self.view()));
        Some(self.close(Statement::Timeout { view: self.view(), high_qc: self.high_qc() }))
    }

    /// Rule 5: a child with a QC from the very next view commits its parent.
    pub fn commits_parent(child: QcCertified, parent: &Block) -> bool {
        child.parent == parent.id() && parent.view + 1 == child.view
    }

    /// Rule 5: a state certificate commits its block.
    pub fn commits(certificate: &Verified<StateCertificate>, block: &Block) -> bool {
        certificate.checkpoint.block == block.id()
    }

    /// Rule 6: we may have voted or timed out up to two views past the highest certificate that a
    /// quorum can show us, and forgotten it. Returns the last view in which we must not vote.
    pub fn close_forgotten_views(&mut self) -> View {
        self.safety.closed = self.safety.closed.max(self.view() + 1);
        self.timed_out = Some(self.safety.closed);
        self.safety.closed
    }

    /// Rule 10: the epoch has begun since our start, so we have timed out in none of its views.
    pub fn begin_afresh(&mut self) {
        self.timed_out = Some(View(0));
    }

    /// Rule 7: we endorse a block before its commit only if every timeout of ours, for its view or a
    /// later one, will name a QC as high as its own. So there must have been none yet.
    /// Rule 8: nothing after the closing block is endorsed.
    pub fn endorse(&self, chain: &BlockTree, checkpoint: &Checkpoint) -> Option<Permit> {
        let node = chain.signable(checkpoint.block)?;
        let block = node.qc_certified()?;
        let timed_out = self.timed_out?;
        let safe = !node.is_past_end() && block.view <= self.high_qc() && block.view > timed_out;
        safe.then(|| Permit {
            statement: checkpoint.statement(),
            safety: Some(self.safety.clone()),
        })
    }

    /// Rule 7: what came of executing the committed chain is endorsed at any time.
    pub fn endorse_committed(chain: &BlockTree, checkpoint: &Checkpoint) -> Option<Permit> {
        let permit = Permit { statement: checkpoint.statement(), safety: None };
        (chain.delivered_at(checkpoint.height) == Some(checkpoint.block)).then_some(permit)
    }

    fn close(&mut self, statement: Statement) -> Permit {
        self.safety.closed = self.safety.closed.max(self.view());
        Permit { statement, safety: Some(self.safety.clone()) }
    }
}
