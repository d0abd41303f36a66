//! Spends the honest validators' time on pairings, with all its accomplices at the same moments.
//!
//! A bad vote spoils a sum only while its sender is no suspect, so that is its first offence. From then
//! on it sends TCs in which each liar has signed a true group of its own, and good votes for a view long
//! past, in case those should clear it. When honest validators time out, it puts their signatures into
//! the TC too, so that only one group in all is false.

use std::collections::BTreeMap;

use tallyrun_consensus::{Certificates, Message, Tc, Vote};
use tallyrun_node::Outgoing;
use tallyrun_protocol::{Aggregate, Digest, Qc, Statement, ValidatorId, View, bls};

use super::{Lie, Rogue};

const VOLLEY_PERIOD_MS: u64 = 500;
/// It spoils the sums of this many views before it gives itself away by other means.
const SPOILED_VIEWS: u64 = 3;
const FAR_VIEW: View = View(1 << 40);

#[derive(Default)]
pub(crate) struct FalseCertifier {
    /// The highest true QC, without which nobody would look at a TC that names one.
    qc: Option<Qc>,
    /// The view of its first bad vote.
    began: Option<View>,
    last_volley: u64,
    /// Once it has as many groups as there are liars.
    far_tc: Option<Tc>,
    /// The honest timeouts of the latest view that has any, by the QC that they name.
    timeouts: (View, BTreeMap<View, BTreeMap<ValidatorId, bls::Signature>>),
}

impl Lie for FalseCertifier {
    fn hear(&mut self, rogue: &mut Rogue, from: ValidatorId, message: &Message) {
        match message {
            _ if !rogue.honest.contains(&from) => {}
            Message::Proposal(proposal) if rogue.sees_load() && !self.has_spoiled_enough() => {
                self.began.get_or_insert(proposal.block.view);
                let signature = rogue.sign(Statement::Checkpoint(Digest::ZERO));
                let (view, block) = (proposal.block.view, proposal.block.id());
                rogue.tell_honest(Message::Vote(Vote { view, block, signature }));
            }
            Message::Timeout(timeout) if timeout.view >= self.timeouts.0 => {
                self.note_qc(&timeout.high_qc);
                if timeout.view > self.timeouts.0 {
                    self.timeouts = (timeout.view, BTreeMap::new());
                }
                let high_qc = timeout.high_qc.as_ref().map_or(View(0), |qc| qc.view);
                let group = self.timeouts.1.entry(high_qc).or_default();
                let is_new = group.insert(from, timeout.signature).is_none();
                let heard: usize = self.timeouts.1.values().map(BTreeMap::len).sum();
                // One more would make the TC true.
                if is_new && heard + rogue.gang_schemes.len() + 1 == rogue.committee.quorum() {
                    let tc = self.false_tc(rogue, timeout.view);
                    self.show(rogue, tc);
                }
            }
            Message::Certificates(certificates) => self.note_qc(&certificates.qc),
            _ => {}
        }
    }

    fn say(&mut self, rogue: &mut Rogue, honest: Outgoing) {
        match &honest.message {
            Message::Certificates(certificates) => self.note_qc(&certificates.qc),
            // A second vote would be caught for two pairings, and take the bad one out of the sum.
            Message::Vote(_) if self.began.is_some() && !self.has_spoiled_enough() => return,
            _ => {}
        }
        rogue.pass(honest);
        let volley = rogue.now.wall.0 / VOLLEY_PERIOD_MS;
        if self.has_spoiled_enough() && std::mem::replace(&mut self.last_volley, volley) < volley {
            rogue.lag_ms = 0;
            let tc = self.far_tc.take().unwrap_or_else(|| self.false_tc(rogue, FAR_VIEW));
            self.far_tc = (tc.groups.len() > rogue.gang_schemes.len()).then(|| tc.clone());
            self.show(rogue, tc);
            rogue.tell_honest(rogue.vote(View(1), Digest::ZERO));
        }
    }
}

impl FalseCertifier {
    fn has_spoiled_enough(&self) -> bool {
        self.began.zip(self.qc.as_ref()).is_some_and(|(began, qc)| qc.view >= began + SPOILED_VIEWS)
    }

    fn note_qc(&mut self, qc: &Option<Qc>) {
        if qc.as_ref().map(|qc| qc.view) > self.qc.as_ref().map(|qc| qc.view) {
            self.qc.clone_from(qc);
        }
    }

    fn show(&self, rogue: &mut Rogue, tc: Tc) {
        rogue
            .tell_honest(Message::Certificates(Certificates { qc: self.qc.clone(), tc: Some(tc) }));
    }

    /// As many true groups as can be had, and then one false one with as few signers as make a quorum.
    fn false_tc(&self, rogue: &Rogue, view: View) -> Tc {
        let mut groups = BTreeMap::new();
        for (&high_qc, signed) in self.timeouts.1.iter().filter(|_| view == self.timeouts.0) {
            let signers = signed.keys().copied().collect();
            let sum = rogue.scheme.sum(&Vec::from_iter(signed.values().copied()));
            groups.extend(sum.map(|signature| (high_qc, Aggregate { signers, signature })));
        }
        let highest = self.qc.as_ref().map_or(0, |qc| qc.view.0);
        let unused = (0..=highest).map(View).filter(|high_qc| !groups.contains_key(high_qc));
        let mut unused = Vec::from_iter(unused.take(rogue.gang_schemes.len() + 1));
        let false_claim = unused.pop().unwrap_or_default();
        for ((liar, scheme), high_qc) in rogue.gang_schemes.iter().zip(unused) {
            let signature =
                scheme.sign(&rogue.committee.digest(Statement::Timeout { view, high_qc }));
            groups.insert(high_qc, Aggregate { signers: [*liar].into_iter().collect(), signature });
        }
        let has_signed = |id| groups.values().any(|group| group.signers.contains(id));
        let (signed, rest): (Vec<_>, Vec<_>) =
            rogue.committee.validators().partition(|&id| has_signed(id));
        let lacking = rogue.committee.quorum().saturating_sub(signed.len()).max(1);
        let signers = rest.into_iter().take(lacking).collect();
        groups.insert(
            false_claim,
            Aggregate { signers, signature: rogue.sign(Statement::Checkpoint(Digest::ZERO)) },
        );
        Tc { view, groups: groups.into_iter().collect() }
    }
}
