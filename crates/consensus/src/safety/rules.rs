//! The safety rules. They trust only `verifier` for certificates, `chain` for which blocks are
//! certified, and `outbox` for the sync. No timer, leader or lane can make them fork.

use tallyrun_protocol::{Block, Qc, Statement, View};

use crate::{
    Certificates, Safety, Tc,
    message::view_of,
    safety::{block_tree::QcCertified, verifier::Verified},
};

pub struct Rules(Safety);

/// Leave to sign a statement. Only the outbox takes one, and it syncs `safety` first (rule 4).
#[must_use]
pub struct Permit {
    statement: Statement,
    safety: Safety,
}

impl Permit {
    pub fn into_parts(self) -> (Statement, Safety) {
        (self.statement, self.safety)
    }
}

impl Rules {
    pub fn new(safety: Safety) -> Self {
        Self(safety)
    }

    pub fn safety(&self) -> &Safety {
        &self.0
    }

    pub fn certificates(&self) -> &Certificates {
        &self.0.certificates
    }

    pub fn high_qc(&self) -> View {
        view_of(&self.0.certificates.qc)
    }

    /// Rule 1: the view is the one after the highest certificate, so it only rises.
    pub fn view(&self) -> View {
        self.0.certificates.tc.as_ref().map_or(self.high_qc(), |tc| tc.view) + 1
    }

    pub fn observe_qc(&mut self, qc: &Verified<Qc>) {
        if qc.view > self.high_qc() {
            self.0.certificates.tc.take_if(|tc| tc.view <= qc.view);
            self.0.certificates.qc = Some(Qc::clone(qc));
        }
    }

    /// A TC counts only after the highest QC that it names, so that we can lead on from it.
    pub fn observe_tc(&mut self, tc: &Verified<Tc>) {
        if tc.view >= self.view() && tc.high_qc() <= self.high_qc() {
            self.0.certificates.tc = Some(Tc::clone(tc));
        }
    }

    /// The TC by which we entered this view, if we did.
    pub fn tc(&self) -> Option<Verified<Tc>> {
        self.0.certificates.tc.clone().map(Verified::earlier)
    }

    /// Rule 2: the parent was certified in the view before; or that view timed out, and the parent
    /// is no older than any QC that the TC's signers had.
    pub fn is_justified(block: &Block, parent: QcCertified, tc: Option<&Verified<Tc>>) -> bool {
        let after_qc = parent.view + 1 == block.view;
        let after_tc =
            tc.is_some_and(|tc| tc.view + 1 == block.view && parent.view >= tc.high_qc());
        block.parent == parent.id() && (after_qc || after_tc)
    }

    /// Whether the current view has seen neither our vote nor our timeout.
    pub fn is_open(&self) -> bool {
        self.view() > self.0.closed
    }

    /// Rules 1 and 2: one vote, in the current view alone, for a justified block.
    pub fn vote(
        &mut self,
        block: &Block,
        parent: QcCertified,
        tc: Option<&Verified<Tc>>,
    ) -> Option<Permit> {
        let safe =
            block.view == self.view() && self.is_open() && Self::is_justified(block, parent, tc);
        safe.then(|| self.close(Statement::Vote { view: block.view, block: block.id() }))
    }

    /// Rule 3: a timeout is for the current view, names our highest QC, and ends our voting.
    pub fn time_out(&mut self) -> Permit {
        self.close(Statement::Timeout { view: self.view(), high_qc: self.high_qc() })
    }

    /// Rule 5: a certified child from the very next view commits its parent.
    pub fn commits_parent(child: QcCertified, parent: &Block) -> bool {
        child.parent == parent.id() && parent.view + 1 == child.view
    }

    /// Rule 6: we may have voted up to two views past the highest certificate that a quorum can
    /// show us, and forgotten it. Returns the last view in which we must not vote.
    pub fn close_forgotten_views(&mut self) -> View {
        self.0.closed = self.0.closed.max(self.view() + 1);
        self.0.closed
    }

    fn close(&mut self, statement: Statement) -> Permit {
        self.0.closed = self.0.closed.max(self.view());
        Permit { statement, safety: self.0.clone() }
    }
}
