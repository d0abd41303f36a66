//! Keeps a member that no line binds from collecting its gains and leaving its losses.
//!
//! A net need not be an exchange at an agreed price: who buys and sells the same shares is left with a bare
//! payment. Without a line nothing says what a net is worth. So the due nets of such a pair are *tied*: they wait
//! until their date is complete, and then **all of them settle whole in one set, or none does.**

use std::collections::BTreeSet;

use foldhash::HashMap;
use tallyrun_protocol::{Change, Digest, Notice, Obligation, Timestamp};

use crate::lines::{Pair, pair_of};

/// A net's part in the tie of its pair. The first gives each of the others a token, and needs one from each.
#[derive(Clone, Copy)]
pub(crate) enum Tie {
    First {
        others: usize,
    },
    Other,
    /// A date of the pair is still falling due, and a loss may come a block after a gain.
    NotYet,
}

/// Those of each pair of members, also the ones that cannot settle, such as stopped ones.
#[derive(Default)]
pub(crate) struct DueNets {
    by_pair: HashMap<Pair, BTreeSet<(Timestamp, Digest)>>,
    /// All nets of this date and of earlier ones have fallen due.
    complete: Timestamp,
    /// How many obligations have had their turn in this block.
    turns: usize,
}

impl DueNets {
    pub(crate) fn add(&mut self, net: &Obligation) {
        if net.trade.is_none() {
            self.by_pair.entry(pair_of(net)).or_default().insert((net.settle_at, net.id));
        }
    }

    pub(crate) fn remove(&mut self, net: &Obligation) {
        let Some(nets) = self.by_pair.get_mut(&pair_of(net)) else { return };
        nets.remove(&(net.settle_at, net.id));
        if nets.is_empty() {
            self.by_pair.remove(&pair_of(net));
        }
    }

    pub(crate) fn count(&self, pair: Pair) -> usize {
        self.by_pair.get(&pair).map_or(0, BTreeSet::len)
    }

    pub(crate) fn pairs(&self) -> impl Iterator<Item = Pair> {
        self.by_pair.keys().copied()
    }

    pub(crate) fn tie(&self, net: &Obligation) -> Tie {
        let nets = &self.by_pair[&pair_of(net)];
        if nets.last().is_some_and(|&(date, _)| date > self.complete) {
            Tie::NotYet
        } else if nets.first() == Some(&(net.settle_at, net.id)) {
            Tie::First { others: nets.len() - 1 }
        } else {
            Tie::Other
        }
    }

    pub(crate) fn note_turns(&mut self, notice: &Notice) {
        let turns = notice.events.iter().filter(|event| event.index.is_none());
        for (change, obligation) in turns.filter_map(|event| event.obligation()) {
            // Both members get each event.
            if notice.member != obligation.low.member {
                continue;
            }
            self.turns += 1;
            if change == Change::Due {
                let date_before = Timestamp(obligation.settle_at.0.saturating_sub(1));
                self.complete = self.complete.max(date_before);
            }
        }
    }

    pub(crate) fn end_block(&mut self, time: Timestamp) {
        if std::mem::take(&mut self.turns) < Obligation::TURNS_PER_BLOCK {
            self.complete = time;
        }
    }
}
