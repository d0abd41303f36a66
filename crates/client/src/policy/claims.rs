//! The heights that receipts have shown a client, below which it reads nothing.
//!
//! A receipt is one validator's word, so a liar could name a height that never comes. Only a proof
//! refutes it: its envelope's result at another height, or a lower block that is already too late for the
//! envelope. One of those exists once the envelope has expired. The liar's receipts then count for nothing.
//! What others say of their heights is no proof, since one host may speak from several addresses.

use tallyrun_protocol::{Digest, Height, Timestamp};

#[derive(Clone, Copy, Debug)]
pub struct Claim {
    pub validator: usize,
    pub envelope: Digest,
    pub expiry: Timestamp,
    pub height: Height,
}

pub struct Claims {
    /// Of each validator, two that no certified block has reached: the highest, and the oldest, which can
    /// be refuted first. If those are true they cover the rest, and if not it is a liar.
    open: Vec<Vec<Claim>>,
    is_liar: Vec<bool>,
}

impl Claims {
    pub fn new(validators: usize) -> Self {
        Self { open: vec![Vec::new(); validators], is_liar: vec![false; validators] }
    }

    pub fn hear(&mut self, claim: Claim) {
        let open = &mut self.open[claim.validator];
        if !self.is_liar[claim.validator] && open.last().is_none_or(|it| it.height < claim.height) {
            open.truncate(1);
            open.push(claim);
        }
    }

    /// A certified block has been verified, so no read will be lower. If it is known to hold an
    /// envelope, that is `holding`.
    pub fn certified(&mut self, height: Height, time: Timestamp, holding: Option<Digest>) {
        let is_false = |it: &Claim| {
            if holding == Some(it.envelope) {
                it.height != height
            } else {
                it.height > height && it.expiry < time
            }
        };
        for (open, is_liar) in self.open.iter_mut().zip(&mut self.is_liar) {
            *is_liar |= open.iter().any(is_false);
            open.retain(|it| !*is_liar && it.height > height);
        }
    }

    /// The validator has given a receipt that is proven false.
    pub fn dismiss(&mut self, validator: usize) {
        self.is_liar[validator] = true;
        self.open[validator].clear();
    }

    pub fn is_liar(&self, validator: usize) -> bool {
        self.is_liar[validator]
    }

    /// What a read that begins now must respect, as far as it is not by those who turn out to be liars.
    pub fn open(&self) -> Vec<Claim> {
        self.open.concat()
    }
}
