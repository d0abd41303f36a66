//! What is due, and what the accounts concerned can spend, as far as the settler has followed the chain.

use std::collections::BTreeSet;

use foldhash::{HashMap, HashSet};
use tallyrun_protocol::{
    AccountId, Change, Checkpoint, Digest, Envelope, EnvelopeResult, Height, Leg, Legs, Notice,
    Obligation, Posting, Timestamp, Transaction,
};

use crate::{
    accounts::Accounts,
    setbacks::{Activity, Dismissals},
    worth::{Valuer, Worth},
};

#[derive(Default)]
pub(crate) struct View {
    /// Of the last block that it has seen.
    pub height: Height,
    pub time: Timestamp,
    pub due: HashMap<Digest, Box<Due>>,
    /// Those of them that are not known to be fair.
    odd: HashSet<Digest>,
    valuer: Valuer,
    pub accounts: Accounts,
    /// The time of the last block that it had seen when the authority was read.
    pub authority_read_at: Timestamp,
    pub authority_has_changed: bool,
    pub activity: Activity,
    pub dismissals: Dismissals,
}

pub(crate) struct Due {
    pub obligation: Obligation,
    pub worth: Worth,
}

impl View {
    /// `due` is [what validators agree](tallyrun_client::Client::agreed_due) was due in that block. Its entries may
    /// be of later blocks, and nothing may be planned until the view has seen those.
    pub(crate) fn after(block: &Checkpoint, due: impl IntoIterator<Item = Obligation>) -> Self {
        let &Checkpoint { height, time, .. } = block;
        let mut view = Self { height, time, valuer: Valuer::after(time), ..Self::default() };
        due.into_iter().for_each(|obligation| view.update(obligation));
        view
    }

    /// A net is not, until all of its date have fallen due: a member's losses may come a block after its gains.
    pub(crate) fn is_ready(&self, obligation: &Obligation) -> bool {
        obligation.trade.is_some() || obligation.settle_at <= self.valuer.complete
    }

    /// The nets that are ready, and not known to be fair.
    pub(crate) fn odd_nets(&self) -> impl Iterator<Item = &Due> {
        self.odd.iter().map(|id| &*self.due[id]).filter(|net| self.is_ready(&net.obligation))
    }

    /// The nets that may be losses, and are due but not ready.
    pub(crate) fn falling_nets(&self) -> impl Iterator<Item = &Obligation> {
        self.odd.iter().map(|id| &self.due[id].obligation).filter(|net| !self.is_ready(net))
    }

    /// The dates whose nets only the [history](crate::history) can value.
    pub(crate) fn unvalued_dates(&self) -> BTreeSet<Timestamp> {
        let unknown = self.odd_nets().filter(|net| net.worth == Worth::Unknown);
        unknown.map(|net| net.obligation.settle_at).collect()
    }

    pub(crate) fn value(&mut self, nets: Vec<(Digest, Worth)>) {
        for (id, worth) in nets {
            let Some(net) = self.due.get_mut(&id) else { continue };
            net.worth = worth;
            if worth == Worth::Fair {
                self.odd.remove(&id);
            }
        }
    }

    /// Takes each block in turn.
    pub(crate) fn observe(
        &mut self,
        block: &Checkpoint,
        executed: impl Iterator<Item = (Envelope, EnvelopeResult)>,
        notices: impl Iterator<Item = Notice>,
    ) {
        self.height = block.height;
        self.time = block.time;
        for (envelope, result) in executed {
            let entries = envelope.content().entries.iter().zip(result.outcomes);
            for (entry, _) in entries.filter(|(_, outcome)| !outcome.is_failure()) {
                self.observe_transaction(&entry.transaction);
                self.activity.note(block.height, &entry.transaction, &envelope.content().signers);
            }
        }
        for notice in notices {
            self.valuer.note(&notice);
            for ending in &notice.endings {
                self.touch(ending.instruction.account);
            }
            for event in &notice.events {
                for &Posting { account, asset, amount, .. } in &event.postings {
                    if self.accounts.add(block.height, account, asset, amount) && amount < 0 {
                        self.activity.note_payment(block.height, account);
                    }
                }
                let Some((change, obligation)) = event.obligation() else { continue };
                // Both members get each event.
                if notice.member == obligation.low.member {
                    self.observe_event(change, *obligation);
                }
            }
        }
        let valued = self.valuer.end_block(block.time);
        self.value(valued);
        if self.due.is_empty() {
            self.due.shrink_to_fit();
            self.odd.shrink_to_fit();
        }
        if self.accounts.len() > 4 * self.due.len() {
            self.accounts = Accounts::default();
        }
    }

    fn observe_transaction(&mut self, transaction: &Transaction) {
        use Transaction::{Freeze, Unfreeze};
        if let Some(legs) = transaction.legs() {
            self.observe_legs(legs);
        }
        if let &(Freeze { account } | Unfreeze { account }) = transaction {
            self.accounts.outdate(self.height, account);
        }
        self.authority_has_changed |=
            self.dismissals.note(self.time, transaction) || transaction.decision().is_some();
    }

    fn observe_legs(&mut self, legs: Legs) {
        for Leg { from, to, asset, amount } in [legs.delivery].into_iter().chain(legs.payment) {
            let (Some(from), Some(to), Some(units)) =
                (from.account(), to.account(), amount.units())
            else {
                return legs.accounts().for_each(|account| self.touch(account));
            };
            for (account, gain) in [(from, -i128::from(units)), (to, units.into())] {
                if self.accounts.add(self.height, account, asset, gain) && gain < 0 {
                    self.activity.note_spending(self.height, account);
                }
            }
        }
    }

    fn observe_event(&mut self, change: Change, obligation: Obligation) {
        if change.ends(&obligation) {
            self.due.remove(&obligation.id);
            self.odd.remove(&obligation.id);
        } else if obligation.due_since.is_some() {
            self.update(obligation);
        }
    }

    fn update(&mut self, obligation: Obligation) {
        let new = || {
            let worth = Worth::at_sight(&obligation);
            self.odd.extend((worth != Worth::Fair).then_some(obligation.id));
            Box::new(Due { obligation, worth })
        };
        self.due.entry(obligation.id).or_insert_with(new).obligation = obligation;
    }

    /// The account's funds may have been moved or held, by an amount that only a new read tells.
    fn touch(&mut self, account: AccountId) {
        if self.accounts.outdate(self.height, account) {
            self.activity.note_spending(self.height, account);
        }
    }
}
