//! When an envelope may be called expired, which is the one verdict that allows a second signature.
//!
//! It takes a quorum of one epoch, as a certificate does. f+1 would include an honest validator only
//! while their epoch lasts: keys can be stolen after it, and the client may not have heard of its end.
//! Every statement that is given must have been verified.

use std::collections::BTreeMap;

use tallyrun_protocol::{Epoch, ExpiryStatement, ValidatorId};

#[derive(Default)]
pub struct Inquest(BTreeMap<(Epoch, ValidatorId), ExpiryStatement>);

impl Inquest {
    pub fn stated(&mut self, statement: ExpiryStatement) {
        self.0.insert((statement.epoch, statement.validator), statement);
    }

    /// `latest` is the latest epoch that is known.
    pub fn proof(&self, latest: Epoch, quorum: usize) -> Option<Vec<ExpiryStatement>> {
        let proof = Vec::from_iter(self.0.values().copied().filter(|it| it.epoch == latest));
        (proof.len() >= quorum).then_some(proof)
    }
}
