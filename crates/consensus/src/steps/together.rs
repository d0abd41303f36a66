//! Forming a QC and a state certificate together.
//!
//! An endorsement rides with the next vote, so the two quorums are often completed by the same packets.
//! Each therefore waits for the other messages that are at hand, but never for one that is yet to come.

use std::mem;

use tallyrun_protocol::Signers;

use super::Consensus;
use crate::votes::{search::Goal, tally::Signed};

impl Consensus {
    /// Has the certificate formed by the next poll, if it has enough signatures then.
    pub(super) fn form_soon(&mut self, goal: Goal) {
        let signatures = match goal {
            Goal::Qc(view, _) if view > self.rules.high_qc() => self.votes.count(view),
            // The replica looks for the end of an epoch before it polls.
            Goal::State(checkpoint) if checkpoint.next_epoch.is_none() => {
                self.certifier.endorsements.count((checkpoint.height, checkpoint.block))
            }
            _ => return self.form(goal),
        };
        if signatures >= self.committee.quorum() && !self.ripe.contains(&goal) {
            // One of each kind is all that can go together, and keeps the step short.
            if self.ripe.iter().any(|other| mem::discriminant(other) == mem::discriminant(&goal)) {
                self.form_ripe();
            }
            self.ripe.push(goal);
        }
    }

    pub(super) fn form_ripe(&mut self) {
        let goals = mem::take(&mut self.ripe);
        if self.form_both(&goals).is_none() {
            goals.into_iter().for_each(|goal| self.form(goal));
        }
    }

    fn form_both(&mut self, goals: &[Goal]) -> Option<()> {
        let (&[Goal::Qc(view, block), Goal::State(checkpoint)]
        | &[Goal::State(checkpoint), Goal::Qc(view, block)]) = goals
        else {
            return None;
        };
        if goals.iter().any(|&goal| self.search.has_postponed(goal)) {
            return None;
        }
        let (quorum, round) = (self.committee.quorum(), (checkpoint.height, checkpoint.block));
        let mut votes = self.votes.support(view, block, quorum)?;
        let mut endorsements = self.certifier.endorsements.support(round, checkpoint, quorum)?;
        // It takes less still if both have the same signers.
        let by_both = (signed_too(votes, endorsements), signed_too(endorsements, votes));
        if by_both.0.len() >= quorum {
            votes = &by_both.0;
            endorsements = &by_both.1;
        }
        let (qc, state) =
            self.verifier.form_qc_and_state((view, block, votes), (checkpoint, endorsements))?;
        self.observe_qc(&qc);
        self.observe_state(&state);
        Some(())
    }
}

/// Those of `these` whose signers have also made one of the `others`.
fn signed_too(these: &[Signed], others: &[Signed]) -> Vec<Signed> {
    let signers: Signers = others.iter().map(|&(signer, _)| signer).collect();
    these.iter().copied().filter(|&(signer, _)| signers.contains(signer)).collect()
}
