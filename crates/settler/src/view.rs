//! What is due, and what the accounts concerned can spend, as far as the settler has followed the chain.

use foldhash::HashMap;
use tallyrun_protocol::{
    AccountId, Amounts, Change, Checkpoint, Digest, Envelope, EnvelopeResult, Height, Leg, Legs,
    Notice, Obligation, Posting, Timestamp, Transaction,
};

use crate::{
    accounts::Accounts,
    lines::{Lines, pair_of},
    setbacks::{Activity, Dismissals},
    ties::DueNets,
};

#[derive(Default)]
pub(crate) struct View {
    /// Of the last block that it has seen.
    pub height: Height,
    pub time: Timestamp,
    pub due: HashMap<Digest, Box<Obligation>>,
    pub nets: DueNets,
    pub lines: Lines,
    pub accounts: Accounts,
    /// The time of the last block that it had seen when the authority was read.
    pub authority_read_at: Timestamp,
    pub authority_has_changed: bool,
    pub activity: Activity,
    pub dismissals: Dismissals,
}

impl View {
    /// `due` is [what validators agree](tallyrun_client::Client::agreed_due) was due in that block. Its entries may
    /// be of later blocks, and nothing may be planned until the view has seen those.
    pub(crate) fn after(block: &Checkpoint, due: impl IntoIterator<Item = Obligation>) -> Self {
        let &Checkpoint { height, time, .. } = block;
        let mut view = Self { height, time, ..Self::default() };
        due.into_iter().for_each(|obligation| view.update(obligation));
        view
    }

    pub(crate) fn obligations(&self) -> impl Iterator<Item = &Obligation> {
        self.due.values().map(Box::as_ref)
    }

    pub(crate) fn find(&self, id: &Digest) -> Option<&Obligation> {
        self.due.get(id).map(Box::as_ref)
    }

    /// A trade's own obligation is an exchange at an agreed price, so it is never [tied](crate::ties).
    pub(crate) fn is_tied(&self, obligation: &Obligation) -> bool {
        obligation.trade.is_none() && !self.lines.binds_both(pair_of(obligation))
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
            self.nets.note_turns(&notice);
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
        self.nets.end_block(block.time);
        if self.due.is_empty() {
            self.due.shrink_to_fit();
        }
        if self.accounts.len() > 4 * self.due.len() {
            self.accounts = Accounts::default();
        }
    }

    fn observe_transaction(&mut self, transaction: &Transaction) {
        if let Some(legs) = transaction.legs() {
            self.observe_legs(legs);
        }
        match transaction {
            Transaction::Freeze { account } | Transaction::Unfreeze { account } => {
                self.accounts.outdate(self.height, *account);
            }
            Transaction::Pledge(pledge) => self.touch(pledge.account),
            Transaction::Release(release) => {
                self.touch(release.account);
                self.accounts.outdate(self.height, release.to);
            }
            Transaction::Line(terms) => {
                self.authority_has_changed |= terms.may_open() || terms.credit.is_none();
            }
            _ => {}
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
        if let Some(before) = self.due.get(&obligation.id).filter(|_| change == Change::Settled) {
            let quantity = before.quantity - obligation.quantity;
            let moved = Amounts { quantity, cash: before.cash - obligation.cash };
            self.lines.note_settlement(self.height, &obligation, moved);
        }
        if change.ends(&obligation) {
            self.due.remove(&obligation.id);
            self.nets.remove(&obligation);
        } else if obligation.due_since.is_some() {
            self.update(obligation);
        }
    }

    fn update(&mut self, obligation: Obligation) {
        self.nets.add(&obligation);
        self.due.insert(obligation.id, Box::new(obligation));
    }

    /// The account's funds may have been moved or held, by an amount that only a new read tells.
    fn touch(&mut self, account: AccountId) {
        if self.accounts.outdate(self.height, account) {
            self.activity.note_spending(self.height, account);
        }
    }
}
