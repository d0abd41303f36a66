//! Sums that no real keys of ours could make.

use tallyrun_protocol::{Timestamp, ValidatorId, development};

use super::*;
use crate::votes::search::{Goal, Search};

/// Everything verifies but the sum of validators 5 and 6, whose keys cancel out.
struct Cancelling;

impl SignatureScheme for Cancelling {
    fn sign(&self, _: &Digest) -> bls::Signature {
        bls::Signature([0; 96])
    }

    fn sum(&self, signatures: &[bls::Signature]) -> Option<bls::Signature> {
        signatures.first().copied()
    }

    fn verifies(&self, _: &Digest, aggregate: &Aggregate) -> bool {
        aggregate.signers != [5, 6].map(ValidatorId).into_iter().collect()
    }
}

#[test]
fn liars_whose_keys_cancel_out_cannot_keep_a_tc_from_forming() {
    let committee = Committee::new(&development::genesis(7, 0, Timestamp(0))).unwrap();
    let verifier = Verifier::new(committee.into(), Box::new(Cancelling));
    let signed = |id| (ValidatorId(id), bls::Signature([0; 96]));
    let groups = [(View(1), (5..7).map(signed).collect()), (View(8), (0..5).map(signed).collect())];
    let mut search = Search::default();
    search.begin(Goal::Tc(View(9)), verifier.form_tc(View(9), &groups).unwrap_err(), 2);
    assert_eq!(search.step(&verifier), [5, 6].map(|culprit| (ValidatorId(culprit), 2)));
    assert!(!search.is_open());
}
