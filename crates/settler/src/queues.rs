//! The trades that wait for funds, so that proceeds find the first that they can help without trying the others.

use foldhash::HashMap;

/// What a trade needs where no proceeds can help it.
pub(crate) const NEVER: i128 = i128::MAX;

/// One for each place in the funds.
#[derive(Default)]
pub(crate) struct Queues(HashMap<usize, Queue>);

#[derive(Default)]
struct Queue {
    /// Ascending.
    trades: Vec<usize>,
    /// A binary tree from index 1 on. Its second half has the trades' needs, and each other node the least below it.
    needs: Vec<i128>,
}

impl Queues {
    /// The trade waits until there is so much. Trades join a queue in the order of their numbers.
    pub(crate) fn set(&mut self, place: usize, trade: usize, need: i128) {
        let queue = self.0.entry(place).or_default();
        let slot = queue.trades.binary_search(&trade).unwrap_or_else(|_| queue.join(trade));
        queue.set(slot, need);
    }

    /// The first trade for which so much is enough.
    pub(crate) fn first(&self, place: usize, funds: i128) -> Option<usize> {
        let Queue { trades, needs } = self.0.get(&place).filter(|queue| queue.needs[1] <= funds)?;
        let first_leaf = needs.len() / 2;
        let mut node = 1;
        while node < first_leaf {
            node = 2 * node + usize::from(needs[2 * node] > funds);
        }
        Some(trades[node - first_leaf])
    }
}

impl Queue {
    fn join(&mut self, trade: usize) -> usize {
        let slot = self.trades.len();
        assert!(self.trades.last() < Some(&trade), "trades join in order");
        self.trades.push(trade);
        if slot == self.needs.len() / 2 {
            let full = std::mem::replace(&mut self.needs, vec![NEVER; (4 * slot).max(2)]);
            for (earlier, &need) in full[slot..].iter().enumerate() {
                self.set(earlier, need);
            }
        }
        slot
    }

    fn set(&mut self, slot: usize, need: i128) {
        let mut node = self.needs.len() / 2 + slot;
        self.needs[node] = need;
        while node > 1 {
            node /= 2;
            self.needs[node] = self.needs[2 * node].min(self.needs[2 * node + 1]);
        }
    }
}
