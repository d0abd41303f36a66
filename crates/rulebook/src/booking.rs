//! Books what a block says has happened to a few accounts, and applies no rule.
//!
//! That is far less work than executing it, and enough to check reads of those accounts. All other
//! balances become nonsense, which is why the sums wrap.

use tallyrun_protocol::{AccountId, AssetId, CertifiedBlock, End, Outcome, Transaction};

use crate::{Place, Rulebook, balances::packed, instructions::leg};

impl Rulebook {
    pub fn book(&mut self, block: &CertifiedBlock, is_watched: impl Fn(AccountId) -> bool) {
        let mut pay = |from, to, asset, amount| {
            if is_watched(from) || is_watched(to) {
                self.add((from, asset), u64::wrapping_neg(amount));
                self.add((to, asset), amount);
            }
        };
        let (mut pending, mut pledged) = (Vec::new(), Vec::new());
        for (envelope, result) in block.executed() {
            let mut swept = result.swept.iter().copied();
            for (entry, outcome) in envelope.content().entries.iter().zip(&result.outcomes) {
                match (outcome, &entry.transaction) {
                    (Outcome::Settled, &Transaction::Transfer { from, to, asset, quantity }) => {
                        pay(from, to, asset, quantity);
                    }
                    (Outcome::Settled, &Transaction::Trade { from, to, asset, quantity, cash }) => {
                        pay(from, to, asset, quantity);
                        pay(to, from, AssetId::CASH, cash);
                    }
                    (Outcome::Settled, &Transaction::Sweep { from, to, asset }) => {
                        pay(from, to, asset, swept.next().unwrap_or(0));
                    }
                    (Outcome::Pending, Transaction::Instruct(own)) => pending.push(&**own),
                    (Outcome::Settled, Transaction::Pledge(pledge)) => {
                        pledged.push(((pledge.account, pledge.asset), pledge.quantity));
                    }
                    (Outcome::Settled, Transaction::Release(release)) => {
                        pledged.push((
                            (release.account, release.asset),
                            release.quantity.wrapping_neg(),
                        ));
                        pay(release.account, release.to, release.asset, release.quantity);
                    }
                    _ => {}
                }
            }
        }
        let endings = || block.notices.iter().flat_map(|notice| &notice.endings);
        for ending in endings() {
            if let End::Settled { other_account, .. } = ending.end {
                let ((from, asset), amount) = leg(&ending.instruction);
                pay(from, other_account, asset, amount);
            }
        }

        let events = block.notices.iter().flat_map(|notice| &notice.events);
        for posting in
            events.flat_map(|event| &event.postings).filter(|posting| is_watched(posting.account))
        {
            self.add((posting.account, posting.asset), posting.amount as u64);
        }

        pledged
            .into_iter()
            .filter(|&((account, _), _)| is_watched(account))
            .for_each(|hold| self.hold(hold));
        let holds = |own: &&tallyrun_protocol::Instruction| own.hold && is_watched(own.account);
        for own in pending.into_iter().filter(holds) {
            self.booked_holds.insert(own.id());
            self.hold(leg(own));
        }
        for own in endings().map(|ending| &ending.instruction).filter(holds) {
            if self.booked_holds.remove(&own.id()) {
                let (place, amount) = leg(own);
                self.hold((place, amount.wrapping_neg()));
            }
        }
    }

    fn hold(&mut self, (place, amount): (Place, u64)) {
        self.add(place, amount.wrapping_neg());
        self.instructions.add_held(place, amount);
    }

    fn add(&mut self, place: Place, amount: u64) {
        self.balances.insert(packed(place), self.balance(place).wrapping_add(amount));
    }
}
