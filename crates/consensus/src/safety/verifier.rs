//! Checks certificates from others and makes them from signatures. Nothing else can.

use std::{cell::Cell, ops::Deref, sync::Arc};

use tallyrun_protocol::{
    Aggregate, Checkpoint, Committee, Digest, Epoch, Epochs, Qc, StateCertificate, Statement, View,
    bls,
};

use crate::{
    Misbehaviour, SignatureScheme, Tc,
    votes::{search::Spoiled, tally::Signed},
};

#[derive(Clone, Debug)]
pub struct Verified<T>(T);

impl<T> Verified<T> {
    /// For what was verified before we stored it.
    pub(super) fn earlier(value: T) -> Self {
        Self(value)
    }
}

impl Verified<StateCertificate> {
    /// [`Epochs`] takes no end of an epoch without verifying it.
    pub(crate) fn end_of(epochs: &Epochs, epoch: Epoch) -> Option<Self> {
        epochs.end_of(epoch).cloned().map(Self)
    }
}

impl<T> Deref for Verified<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

pub struct Verifier {
    committee: Arc<Committee>,
    scheme: Box<dyn SignatureScheme>,
    pairings: Cell<u64>,
}

impl Verifier {
    pub fn new(committee: Arc<Committee>, scheme: Box<dyn SignatureScheme>) -> Self {
        Self { committee, scheme, pairings: Cell::new(0) }
    }

    /// How many signatures or sums it has checked so far.
    pub(crate) fn pairings(&self) -> u64 {
        self.pairings.get()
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
            && self.in_secret_order(tc).into_iter().all(|&(high_qc, ref group)| {
                self.verifies(Statement::Timeout { view: tc.view, high_qc }, group)
            });
        valid.then(|| Verified(tc.clone())).ok_or(Misbehaviour::BadCertificate)
    }

    /// Liars can sign a true group each, and put the false ones where they are checked last. But unless
    /// honest validators have timed out, most of a false TC's signers are in false groups. So we take
    /// the groups in the order of a draw among the signers, and meet a false one by the second or so.
    fn in_secret_order<'a>(&self, tc: &'a Tc) -> Vec<&'a (View, Aggregate)> {
        let mut groups = Vec::from_iter(&tc.groups);
        if groups.len() > 2 {
            // Nobody else can compute this signature. It is of no statement, and never leaves here.
            let secret = self.scheme.sign(&Digest::of("order-of-groups", tc));
            groups.sort_by_cached_key(|(_, group)| {
                let signers = self.committee.validators().filter(|&id| group.signers.contains(id));
                signers.map(|signer| Digest::of("lot", &(secret, signer))).min()
            });
        }
        groups
    }

    pub fn form_qc(
        &self,
        view: View,
        block: Digest,
        votes: &[Signed],
    ) -> Result<Verified<Qc>, Spoiled> {
        assert!(votes.len() >= self.committee.quorum());
        let quorum = self.sum(Statement::Vote { view, block }, votes)?;
        Ok(Verified(Qc { view, block, quorum }))
    }

    pub fn form_state(
        &self,
        checkpoint: Checkpoint,
        endorsements: &[Signed],
    ) -> Result<Verified<StateCertificate>, Spoiled> {
        assert!(endorsements.len() >= self.committee.quorum());
        let quorum = self.sum(checkpoint.statement(), endorsements)?;
        Ok(Verified(StateCertificate { checkpoint, quorum }))
    }

    /// Both for little more than the price of one. If either sum is bad, it cannot tell which.
    pub(crate) fn form_qc_and_state(
        &self,
        (view, block, votes): (View, Digest, &[Signed]),
        (checkpoint, endorsements): (Checkpoint, &[Signed]),
    ) -> Option<(Verified<Qc>, Verified<StateCertificate>)> {
        assert!(votes.len().min(endorsements.len()) >= self.committee.quorum());
        let qc = Qc { view, block, quorum: self.add(votes)? };
        let state = StateCertificate { checkpoint, quorum: self.add(endorsements)? };
        let [voted, endorsed] = [qc.statement(), checkpoint.statement()]
            .map(|statement| self.committee.digest(statement));
        let are_good = self.are_validators(&qc.quorum)
            && self.are_validators(&state.quorum)
            && self.scheme.both_verify([(&voted, &qc.quorum), (&endorsed, &state.quorum)]);
        are_good.then_some((Verified(qc), Verified(state)))
    }

    /// `timeouts` are grouped by the view of the signers' highest QC, in rising order.
    pub fn form_tc(
        &self,
        view: View,
        timeouts: &[(View, Vec<Signed>)],
    ) -> Result<Verified<Tc>, Vec<Spoiled>> {
        assert!(
            timeouts.iter().map(|(_, group)| group.len()).sum::<usize>() >= self.committee.quorum()
        );
        let (mut groups, mut spoiled) = (Vec::new(), Vec::new());
        for &(high_qc, ref group) in timeouts {
            match self.sum(Statement::Timeout { view, high_qc }, group) {
                Ok(sum) => groups.push((high_qc, sum)),
                Err(group) => spoiled.push(group),
            }
        }
        if spoiled.is_empty() { Ok(Verified(Tc { view, groups })) } else { Err(spoiled) }
    }

    /// Adds first and verifies once.
    pub(crate) fn sum(
        &self,
        statement: Statement,
        signed: &[Signed],
    ) -> Result<Aggregate, Spoiled> {
        self.add(signed)
            .filter(|sum| self.verifies(statement, sum))
            .ok_or_else(|| Spoiled(statement, signed.to_vec()))
    }

    fn add(&self, signed: &[Signed]) -> Option<Aggregate> {
        let (signers, signatures): (Vec<_>, Vec<_>) = signed.iter().copied().unzip();
        Some(Aggregate {
            signers: signers.into_iter().collect(),
            signature: self.scheme.sum(&signatures)?,
        })
    }

    fn quorum(&self, statement: Statement, quorum: &Aggregate) -> Result<(), Misbehaviour> {
        let enough = quorum.signers.count() >= self.committee.quorum();
        (enough && self.verifies(statement, quorum))
            .then_some(())
            .ok_or(Misbehaviour::BadCertificate)
    }

    fn verifies(&self, statement: Statement, aggregate: &Aggregate) -> bool {
        self.pairings.set(self.pairings() + 1);
        self.are_validators(aggregate)
            && self.scheme.verifies(&self.committee.digest(statement), aggregate)
    }

    fn are_validators(&self, aggregate: &Aggregate) -> bool {
        let validators = self.committee.validators().filter(|&id| aggregate.signers.contains(id));
        validators.count() == aggregate.signers.count()
    }
}

#[cfg(test)]
#[path = "../../tests/unit/verifier.rs"]
mod tests;
