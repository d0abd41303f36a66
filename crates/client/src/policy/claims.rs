//! The heights that receipts have shown a client, below which it reads nothing.
//!
//! A receipt is one validator's word, so a liar could name a height that never comes and block every
//! read. But a block commits only after a quorum has seen it, and any two quorums share an honest
//! validator. So a claim is false if afterwards a quorum says that it has seen no block so high.

use tallyrun_protocol::Height;

/// The highest that each validator has claimed.
#[derive(Clone)]
pub struct Claims(Vec<Height>);

impl Claims {
    pub fn new(validators: usize) -> Self {
        Self(vec![Height(0); validators])
    }

    pub fn hear(&mut self, validator: usize, height: Height) {
        self.0[validator] = self.0[validator].max(height);
    }

    /// The validator has given a false receipt, so its others count for nothing either.
    pub fn dismiss(&mut self, validator: usize) {
        self.0[validator] = Height(0);
    }

    pub fn highest(&self) -> Height {
        self.0.iter().copied().max().unwrap_or_default()
    }

    /// Whose claims are false. `tips` are the highest blocks that validators have seen, by what each
    /// has said since these claims were heard.
    ///
    /// A client that was given only some validators makes do with all but `max_faulty` of those.
    pub fn refuted(&self, tips: &[Height], quorum: usize, max_faulty: usize) -> Vec<usize> {
        let witnesses = quorum.min(self.0.len().saturating_sub(max_faulty)).max(1);
        let is_false = |&validator: &usize| {
            tips.iter().filter(|&&tip| tip < self.0[validator]).count() >= witnesses
        };
        (0..self.0.len()).filter(is_false).collect()
    }
}
