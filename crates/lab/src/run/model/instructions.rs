//! The model's part on instructions, on a ledger where nothing is frozen, suspended or at a quota.

use std::collections::{BTreeMap, HashMap};

use foldhash::fast::FixedState;
use tallyrun_protocol::{
    AccountId, AssetId, Cancellation, End, Ending, Instruction, Outcome, PartyId, Side, Timestamp,
    TradeId,
    development::{MEMBERS, SECURITIES},
};

use super::{Leg, Model, key};

/// A member, its counterparty and their trade.
type Key = (PartyId, PartyId, TradeId);

#[derive(Default)]
pub(super) struct Instructions {
    /// Each with whether it is pending.
    kept: HashMap<Key, (Instruction, bool), FixedState>,
    /// By the end of their validity, and then in the order of their arrival.
    queue: BTreeMap<(Timestamp, u64), Key>,
    arrivals: u64,
    /// By the same keys as the balances.
    pub held: HashMap<u64, u64, FixedState>,
    now: Timestamp,
    /// By the present block.
    left_pending: usize,
    endings: Vec<Ending>,
}

fn key_of(it: &Instruction) -> Key {
    (it.member, it.counterparty, it.trade)
}

/// What this side gives.
fn leg(it: &Instruction, other: AccountId) -> Leg {
    let (asset, amount) = match it.side {
        Side::Deliver => (it.asset, it.quantity),
        Side::Receive => (AssetId::CASH, it.cash),
    };
    Leg { from: it.account, to: other, asset, amount: Some(amount) }
}

impl Instructions {
    fn keep(&mut self, it: Instruction, is_pending: bool) {
        self.kept.insert(key_of(&it), (it, is_pending));
        self.queue.insert((it.valid_until, self.arrivals), key_of(&it));
        self.arrivals += 1;
        if is_pending {
            self.change_hold(&it, u64::wrapping_add);
            self.left_pending += 1;
        }
    }

    fn remove_overdue(&mut self, most: usize) {
        for _ in 0..most {
            let overdue = self.queue.first_entry().filter(|first| first.key().0 < self.now);
            let Some(first) = overdue else { break };
            if let Some((instruction, true)) = self.kept.remove(&first.remove()) {
                self.end(instruction, End::Expired);
            }
        }
    }

    fn change_hold(&mut self, it: &Instruction, by: fn(u64, u64) -> u64) {
        let Leg { from, asset, amount, .. } = leg(it, it.account);
        let held = self.held.entry(key(from, asset)).or_default();
        *held = by(*held, amount.filter(|_| it.hold).unwrap_or(0));
    }

    fn end(&mut self, instruction: Instruction, end: End) {
        self.kept.entry(key_of(&instruction)).and_modify(|(_, is_pending)| *is_pending = false);
        self.change_hold(&instruction, u64::wrapping_sub);
        self.endings.push(Ending { instruction, end });
    }
}

impl Model {
    pub(crate) fn begin_block(&mut self, now: Timestamp) {
        self.instructions.now = now;
        self.instructions.remove_overdue(16_384);
    }

    /// What the block has ended, by member.
    pub(crate) fn end_block(&mut self) -> Vec<Ending> {
        let left_pending = std::mem::take(&mut self.instructions.left_pending);
        self.instructions.remove_overdue(2 * left_pending);
        let mut endings = std::mem::take(&mut self.instructions.endings);
        endings.sort_by_key(|ending| ending.instruction.member);
        endings
    }

    pub(super) fn instruct(
        &mut self,
        signers: &[PartyId],
        own: Instruction,
        index: u32,
    ) -> Outcome {
        let kept = &self.instructions.kept;
        let (now, other) =
            (self.instructions.now, kept.get(&(own.counterparty, own.member, own.trade)));
        let is_used = other.is_some_and(|(it, is_pending)| !is_pending || it.valid_until < now);
        let first = other.map(|&(first, _)| first);
        let differs =
            |term: fn(&Instruction) -> u64| first.is_some_and(|it| term(&it) != term(&own));
        let refusals = [
            (own.account.0 >= self.accounts, Outcome::UnknownAccount),
            (own.asset.0 > SECURITIES, Outcome::UnknownAsset),
            (own.member.max(own.counterparty).0 >= MEMBERS, Outcome::UnknownParty),
            (own.account.0 % MEMBERS != own.member.0, Outcome::Unauthorized),
            (!signers.contains(&own.member), Outcome::Unauthorized),
            (own.valid_until < now, Outcome::ValidityEnded),
            (is_used || kept.contains_key(&key_of(&own)), Outcome::DuplicateInstruction),
            (first.is_some_and(|it| it.side == own.side), Outcome::MismatchSide),
            (differs(|it| it.asset.0), Outcome::MismatchAsset),
            (differs(|it| it.quantity), Outcome::MismatchQuantity),
            (differs(|it| it.cash), Outcome::MismatchCash),
        ];
        if let Some((_, outcome)) = refusals.into_iter().find(|(applies, _)| *applies) {
            return outcome;
        }
        let Some(first) = first else {
            let needed = own.hold.then(|| leg(&own, own.account));
            return self.shortfall(needed.into_iter()).unwrap_or_else(|| {
                self.instructions.keep(own, true);
                Outcome::Pending
            });
        };
        let mut legs = [(leg(&first, own.account), first.hold), (leg(&own, first.account), false)];
        legs.sort_by_key(|(leg, _)| leg.asset == AssetId::CASH);
        let unheld = legs.into_iter().filter(|(_, is_held)| !is_held).map(|(leg, _)| leg);
        self.shortfall(unheld).unwrap_or_else(|| {
            legs.into_iter().for_each(|(leg, _)| self.post(leg));
            let book = &mut self.instructions;
            book.end(first, End::Settled { index, other_account: own.account });
            book.keep(own, false);
            let end = End::Settled { index, other_account: first.account };
            book.endings.push(Ending { instruction: own, end });
            Outcome::Settled
        })
    }

    pub(super) fn cancel(&mut self, signers: &[PartyId], it: Cancellation, index: u32) -> Outcome {
        match self.instructions.kept.get(&(it.member, it.counterparty, it.trade)) {
            _ if it.member.0 >= MEMBERS => Outcome::UnknownParty,
            _ if !signers.contains(&it.member) => Outcome::Unauthorized,
            Some(&(instruction, true)) => {
                self.instructions.end(instruction, End::Cancelled { index });
                Outcome::Settled
            }
            _ => Outcome::UnknownInstruction,
        }
    }

    /// For one who takes the chain's word: the instruction is pending.
    pub(crate) fn follow_pending(&mut self, it: Instruction) {
        self.instructions.kept.insert(key_of(&it), (it, true));
        self.instructions.change_hold(&it, u64::wrapping_add);
    }

    /// The same for an ending. Each side's posts what that side gave.
    pub(crate) fn follow_ending(&mut self, Ending { instruction, end }: Ending) {
        if self.instructions.kept.remove(&key_of(&instruction)).is_some() {
            self.instructions.change_hold(&instruction, u64::wrapping_sub);
        }
        if let End::Settled { other_account, .. } = end {
            self.post(leg(&instruction, other_account));
        }
    }
}
