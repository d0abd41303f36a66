//! Why a pending instruction has not matched. It is a hint.

use std::collections::{HashMap, HashSet};

use tallyrun_protocol::{Digest, PartyId, Side, TradeId};

use super::trades::Trade;
use crate::trade_id;

/// The codes for a difference in each of [`terms`].
const CODES: [&str; 8] = ["DELN", "DSEC", "DQUA", "DMON", "NCRR", "DDAT", "DTRD", "IIND"];

#[derive(Default)]
pub(super) struct Counterparts {
    /// The latest attempt under the same id, which the ledger has compared.
    attempts: HashMap<(PartyId, TradeId), &'static str>,
    /// Without a `CmonId`, other terms give another id, and both sides wait. So this has the terms of all that
    /// waits for the member, with each in turn left out.
    waiting: HashSet<Digest>,
}

/// The code for an outcome of the ledger's.
pub(super) fn mismatch(outcome: &str) -> Option<&'static str> {
    let term = outcome.strip_prefix("mismatch_")?;
    let terms = ["side", "asset", "quantity", "cash", "currency", "date"];
    terms.iter().position(|known| *known == term).map(|place| CODES[place])
}

impl Counterparts {
    pub(super) fn new(others: &[Trade]) -> Self {
        let mut all = Self::default();
        for other in others {
            match mismatch(&other.status) {
                Some(code) => {
                    all.attempts.insert((other.member, other.trade), code);
                }
                None => all.waiting.extend(all_but_one(other.member, terms(other, Side::Receive))),
            }
        }
        all
    }

    pub(super) fn reason(&self, own: &Trade) -> &'static str {
        let near = |counterparty| {
            if let Some(code) = self.attempts.get(&(counterparty, own.trade)) {
                return Some(*code);
            }
            if self.waiting.is_empty() {
                return None;
            }
            let keys = all_but_one(counterparty, terms(own, Side::Deliver));
            let is_near = Vec::from_iter(keys.map(|key| self.waiting.contains(&key)));
            // Then no term differs, and the two only count their identical trades differently.
            if is_near.iter().all(|&is_near| is_near) {
                return Some("OTHR");
            }
            is_near.iter().position(|&is_near| is_near).map(|place| CODES[place])
        };
        own.counterparty.and_then(near).unwrap_or("CMIS")
    }
}

/// `sells` is the side that this instruction has if the member is the seller.
fn terms(trade: &Trade, sells: Side) -> [u64; CODES.len()] {
    let common_id = Digest::of("iso20022-terms", &trade_id::common_id(&trade.trade));
    [
        u64::from(trade.side == sells),
        trade.asset.unwrap_or_default().0,
        trade.quantity,
        trade.cash,
        trade.currency.filter(|_| trade.cash > 0).unwrap_or_default().0,
        trade.settle_at.0,
        trade.trade.date().unwrap_or_default().0,
        u64::from_le_bytes(*common_id.0.first_chunk().expect("a hash is longer")),
    ]
}

fn all_but_one(counterparty: PartyId, terms: [u64; CODES.len()]) -> impl Iterator<Item = Digest> {
    (0..terms.len()).map(move |place| {
        Digest::of("iso20022-terms", &(counterparty, &terms[..place], &terms[place + 1..]))
    })
}
