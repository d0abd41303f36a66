//! Checks certificates from others and makes them from signatures. Nothing else can.

use std::{ops::Deref, sync::Arc};

use tallyrun_protocol::{
    Aggregate, Checkpoint, Committee, Digest, Qc, StateCertificate, Statement, ValidatorId, View,
    bls,
};

use crate::{Misbehaviour, SignatureScheme, Tc, votes::tally::Signed};

#[derive(Clone, Debug)]
pub struct Verified<T>(T);

impl<T> Verified<T> {
    /// For what was verified before we stored it.
    pub fn earlier(value: T) -> Self {
        Self(value)
    }
}

impl<T> Deref for Verified<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

/// Those whose signatures spoiled a sum: at least one.
pub(crate) type Culprits = Vec<ValidatorId>;

pub struct Verifier {
    committee: Arc<Committee>,
    scheme: Box<dyn SignatureScheme>,
}

impl Verifier {
    pub fn new(committee: Arc<Committee>, scheme: Box<dyn SignatureScheme>) -> Self {
        Self { committee, scheme }
    }

    /// For the outbox, which takes a permit for it.
    pub(super) fn sign(&self, statement: Statement) -> bls::Signature {
        self.scheme.sign(&self.committee.digest(statement))
    }

    pub fn signature(&self, statement: Statement, signed: Signed) -> Result<(), Misbehaviour> {
        self.sum(statement, &[signed]).map(drop).map_err(|_| Misbehaviour::BadSignature)
    }

    pub fn qc(&self, qc: &Qc) -> Result<Verified<Qc>, Misbehaviour> {
        self.quorum(qc.statement(), &qc.quorum).map(|()| Verified(qc.clone()))
    }

    pub fn state(
        &self,
        state: &StateCertificate,
    ) -> Result<Verified<StateCertificate>, Misbehaviour> {
        if state.checkpoint.epoch != self.committee.epoch() {
            return Err(Misbehaviour::BadCertificate);
        }
        self.quorum(state.checkpoint.statement(), &state.quorum).map(|()| Verified(state.clone()))
    }

    /// The shape is checked first: it bounds the pairings by the size of the committee.
    pub fn tc(&self, tc: &Tc) -> Result<Verified<Tc>, Misbehaviour> {
        let groups = || tc.groups.iter().map(|(_, group)| group);
        let signed = |validator| groups().any(|group| group.signers.contains(validator));
        let distinct =
            || self.committee.validators().filter(|&validator| signed(validator)).count();
        let valid = tc.groups.len() <= self.committee.size()
            && tc.groups.is_sorted_by(|(lower, _), (higher, _)| lower < higher)
            && tc.high_qc() < tc.view
            && distinct() >= self.committee.quorum()
            && distinct() == groups().map(|group| group.signers.count()).sum::<usize>()
            && tc.groups.iter().all(|&(high_qc, ref group)| {
                self.verifies(Statement::Timeout { view: tc.view, high_qc }, group)
            });
        valid.then(|| Verified(tc.clone())).ok_or(Misbehaviour::BadCertificate)
    }

    pub fn form_qc(
        &self,
        view: View,
        block: Digest,
        votes: &[Signed],
    ) -> Result<Verified<Qc>, Culprits> {
        assert!(votes.len() >= self.committee.quorum());
        let quorum = self.sum(Statement::Vote { view, block }, votes)?;
        Ok(Verified(Qc { view, block, quorum }))
    }

    pub fn form_state(
        &self,
        checkpoint: Checkpoint,
        endorsements: &[Signed],
    ) -> Result<Verified<StateCertificate>, Culprits> {
        assert!(endorsements.len() >= self.committee.quorum());
        let quorum = self.sum(checkpoint.statement(), endorsements)?;
        Ok(Verified(StateCertificate { checkpoint, quorum }))
    }

    /// `timeouts` are grouped by the view of the signers' highest QC, in rising order.
    pub fn form_tc(
        &self,
        view: View,
        timeouts: &[(View, Vec<Signed>)],
    ) -> Result<Verified<Tc>, Culprits> {
        assert!(
            timeouts.iter().map(|(_, group)| group.len()).sum::<usize>() >= self.committee.quorum()
        );
        let groups = timeouts.iter().map(|&(high_qc, ref group)| {
            Ok((high_qc, self.sum(Statement::Timeout { view, high_qc }, group)?))
        });
        Ok(Verified(Tc { view, groups: groups.collect::<Result<_, Culprits>>()? }))
    }

    /// Adds first and verifies once. Only a bad sum is taken apart, by halves.
    fn sum(&self, statement: Statement, signed: &[Signed]) -> Result<Aggregate, Culprits> {
        let (signers, signatures): (Vec<_>, Vec<_>) = signed.iter().copied().unzip();
        let sum = (self.scheme.sum(&signatures))
            .map(|signature| Aggregate { signers: signers.iter().copied().collect(), signature })
            .filter(|sum| self.verifies(statement, sum));
        sum.ok_or_else(|| {
            if signed.len() < 2 {
                return signers;
            }
            let halves = signed.chunks(signed.len().div_ceil(2));
            let culprits: Culprits =
                halves.filter_map(|half| self.sum(statement, half).err()).flatten().collect();
            // Sound halves make a bad sum only if the keys add up to zero. Each key comes with a
            // proof of possession, so that takes the collusion of all of them.
            if culprits.is_empty() { signers } else { culprits }
        })
    }

    fn quorum(&self, statement: Statement, quorum: &Aggregate) -> Result<(), Misbehaviour> {
        let enough = quorum.signers.count() >= self.committee.quorum();
        (enough && self.verifies(statement, quorum))
            .then_some(())
            .ok_or(Misbehaviour::BadCertificate)
    }

    fn verifies(&self, statement: Statement, aggregate: &Aggregate) -> bool {
        let validators = self.committee.validators().filter(|&id| aggregate.signers.contains(id));
        validators.count() == aggregate.signers.count()
            && self.scheme.verifies(&self.committee.digest(statement), aggregate)
    }
}

#[cfg(test)]
#[path = "../../tests/unit/verifier.rs"]
mod tests;
