//! When an envelope may be called expired, which is the one verdict that allows a second signature.
//!
//! Statements by f+1 validators include an honest one only while their epoch lasts, since keys can be
//! stolen after it. So a quorum must also have certified, in that same epoch, a recent block that is
//! later than the expiry. Times here are the chain's, and everything given must have been verified.

use std::collections::BTreeMap;

use tallyrun_protocol::{Epoch, ExpiryStatement, Timestamp, ValidatorId};

pub struct Inquest {
    expiry: Timestamp,
    max_age_ms: u64,
    statements: BTreeMap<(Epoch, ValidatorId), ExpiryStatement>,
    /// The epoch and time of the latest certified block.
    certified: Option<(Epoch, Timestamp)>,
}

impl Inquest {
    pub fn new(expiry: Timestamp, max_age_ms: u64) -> Self {
        Self { expiry, max_age_ms, statements: BTreeMap::new(), certified: None }
    }

    pub fn stated(&mut self, statement: ExpiryStatement) {
        self.statements.insert((statement.epoch, statement.validator), statement);
    }

    pub fn certified(&mut self, epoch: Epoch, time: Timestamp) {
        self.certified = self.certified.max(Some((epoch, time)));
    }

    /// Whether all that can be missing is the certificate. `latest` is the latest epoch that is known.
    pub fn has_statements(&self, latest: Epoch, max_faulty: usize) -> bool {
        self.of(latest).count() > max_faulty
    }

    pub fn proof(
        &self,
        latest: Epoch,
        max_faulty: usize,
        now: Timestamp,
    ) -> Option<Vec<ExpiryStatement>> {
        let (epoch, time) = self.certified?;
        let lasts = epoch == latest && time > self.expiry && now.since(time) <= self.max_age_ms;
        (lasts && self.has_statements(latest, max_faulty))
            .then(|| self.of(latest).take(max_faulty + 1).collect())
    }

    fn of(&self, epoch: Epoch) -> impl Iterator<Item = ExpiryStatement> {
        self.statements.values().copied().filter(move |it| it.epoch == epoch)
    }
}
