//! What is due, and what the accounts concerned can spend, as far as the settler has followed the chain.

use foldhash::HashMap;
use tallyrun_protocol::{
    AccountId, Change, Checkpoint, Digest, Envelope, EnvelopeResult, Height, Leg, Legs, Notice,
    Obligation, Outcome, Timestamp, Transaction,
};

use crate::{accounts::Accounts, exposure::Prices, pass::Set, setbacks::Activity};

/// A liar could list obligations without end. So many take 1.5 GB, and the rest wait until those have settled.
const MAX_HEARSAY: usize = 5_000_000;

#[derive(Default)]
pub(crate) struct View {
    /// Of the last block that it has seen.
    pub height: Height,
    pub time: Timestamp,
    pub due: HashMap<Digest, Box<Due>>,
    /// All nets of this date and of earlier ones have fallen due.
    pub complete: Timestamp,
    pub prices: Prices,
    pub accounts: Accounts,
    pub authority_has_changed: bool,
    pub activity: Activity,
}

pub(crate) struct Due {
    pub obligation: Obligation,
    /// Whether an event has told of it. Otherwise it is only a validator's word.
    is_proven: bool,
}

impl View {
    pub(crate) fn after(height: Height) -> Self {
        Self { height, ..Self::default() }
    }

    pub(crate) fn has_room_for_hearsay(&self) -> bool {
        self.due.len() < MAX_HEARSAY
    }

    /// From a list that is no older than [`Self::height`], so that later events correct it. A second opinion
    /// only adds, or any liar could pass a bare payment off as a fair trade.
    pub(crate) fn hear_of(&mut self, obligation: Obligation) {
        self.due
            .entry(obligation.id)
            .or_insert_with(|| Box::new(Due { obligation, is_proven: false }));
    }

    /// Forgets what a refusal suggests was a lie. If it was true, the next validator lists it again.
    pub(crate) fn doubt(&mut self, set: &Set, outcome: Outcome) {
        self.authority_has_changed |= matches!(outcome, Outcome::Unauthorized | Outcome::Suspended);
        if let [(Obligation { id, .. }, _)] = set.legs[..]
            && matches!(outcome, Outcome::UnknownObligation | Outcome::NotDue | Outcome::BadPart)
            && self.due.get(&id).is_some_and(|known| !known.is_proven)
        {
            self.due.remove(&id);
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
        let mut turns = 0;
        for notice in notices {
            for ending in &notice.endings {
                self.touch(ending.instruction.account);
            }
            for event in &notice.events {
                for posting in &event.postings {
                    self.accounts.add(block.height, posting.account, posting.asset, posting.amount);
                }
                let Some((change, obligation)) = event.obligation() else { continue };
                // Both members get each event.
                if notice.member == obligation.low.member {
                    turns += usize::from(event.index.is_none());
                    self.observe_event(change, *obligation);
                }
            }
        }
        if turns < Obligation::TURNS_PER_BLOCK {
            self.complete = block.time;
        }
        if self.due.is_empty() {
            self.due.shrink_to_fit();
        }
        if self.accounts.len() > 4 * self.due.len() {
            self.accounts = Accounts::default();
        }
    }

    fn observe_transaction(&mut self, transaction: &Transaction) {
        use Transaction::{Appoint, Freeze, GrantMandate, RevokeMandate, RotateKey, Unfreeze};
        if let Some(legs) = transaction.legs() {
            self.observe_legs(legs);
        }
        if let &(Freeze { account } | Unfreeze { account }) = transaction {
            self.accounts.outdate(self.height, account);
        }
        self.authority_has_changed |= transaction.decision().is_some()
            || matches!(
                transaction,
                Appoint(_) | GrantMandate { .. } | RevokeMandate { .. } | RotateKey { .. }
            );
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
        if change == Change::Due {
            self.complete = self.complete.max(Timestamp(obligation.settle_at.0.saturating_sub(1)));
        }
        if change.ends(&obligation) {
            self.due.remove(&obligation.id);
        } else if obligation.due_since.is_some() {
            self.due.insert(obligation.id, Box::new(Due { obligation, is_proven: true }));
        }
    }

    /// The account's funds may have been moved or held, by an amount that only a new read tells.
    fn touch(&mut self, account: AccountId) {
        if self.accounts.outdate(self.height, account) {
            self.activity.note_spending(self.height, account);
        }
    }
}
