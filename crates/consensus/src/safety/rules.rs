//! The safety rules. They trust only `verifier` for certificates, `block_tree` for which blocks
//! have a QC, and `outbox` for the sync. No timer, leader or lane can make them fork.

use std::ops::Deref;

use tallyrun_protocol::{Block, Checkpoint, Qc, StateCertificate, Statement, View};

use crate::{Certificates, Safety, Tc, message::view_of, safety::verifier::Verified};

#[derive(Clone, Debug)]
pub struct Rules {
    safety: Safety,
    /// The last view in which we may have timed out. It is not stored: after a start it could be any
    /// view, until rule 6 has set a bound.
    timed_out: View,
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
}

impl Deref for QcCertified<'_> {
    type Target = Block;

    fn deref(&self) -> &Block {
        self.0
    }
}

impl Rules {
    pub fn new(safety: Safety) -> Self {
        Self { safety, timed_out: View(u64::MAX) }
    }

    pub fn safety(&self) -> &Safety {
        &self.safety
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
    pub fn vote(
        &mut self,
        block: &Block,
        parent: QcCertified,
        tc: Option<&Verified<Tc>>,
    ) -> Option<Permit> {
        let holds_qc = parent.view <= self.high_qc();
        let is_timely = block.view == self.view() && self.is_open();
        let safe = holds_qc && is_timely && Self::is_justified(block, parent, tc);
        safe.then(|| self.close(Statement::Vote { view: block.view, block: block.id() }))
    }

    /// Rule 3: a timeout is for the current view, names our highest QC, and ends our voting.
    pub fn time_out(&mut self) -> Permit {
        self.timed_out = self.timed_out.max(self.view());
        self.close(Statement::Timeout { view: self.view(), high_qc: self.high_qc() })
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
        self.timed_out = self.safety.closed;
        self.safety.closed
    }

    /// Rule 10: the epoch has begun since our start, so we have timed out in none of its views.
    pub fn begin_afresh(&mut self) {
        self.timed_out = View(0);
    }

    /// Rule 7: we endorse a block before its commit only if every timeout of ours, for its view or a
    /// later one, will name a QC as high as its own. So there must have been none yet.
    pub fn endorse(&self, checkpoint: &Checkpoint, block: QcCertified) -> Option<Permit> {
        let safe = checkpoint.block == block.id()
            && block.view <= self.high_qc()
            && block.view > self.timed_out;
        safe.then(|| Permit {
            statement: checkpoint.statement(),
            safety: Some(self.safety.clone()),
        })
    }

    /// Rule 7: what came of executing the committed chain, which ends in `root`, is always endorsed.
    pub fn endorse_committed(checkpoint: &Checkpoint, root: &Block) -> Option<Permit> {
        let permit = Permit { statement: checkpoint.statement(), safety: None };
        (checkpoint.height < root.height || checkpoint.block == root.id()).then_some(permit)
    }

    fn close(&mut self, statement: Statement) -> Permit {
        self.safety.closed = self.safety.closed.max(self.view());
        Permit { statement, safety: Some(self.safety.clone()) }
    }
}
