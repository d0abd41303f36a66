//! The rulebook's part on instructions.
//!
//! It keeps no count of what is held. That is always worked out from the pending instructions, so an
//! account that agrees with the rulebook has nothing held twice, and nothing held for one that ended.

use std::collections::{BTreeMap, HashMap};

use tallyrun_protocol::{
    Account, AssetId, Cancellation, End, Ending, Height, Instruction, Notice,
    Outcome::{self, *},
    PartyId, PublicKey, Role, Side, TradeId,
};

use super::{Place, Rulebook, need};

/// A member, its counterparty and their trade.
type Key = (PartyId, PartyId, TradeId);

#[derive(Clone, Copy)]
struct Kept {
    instruction: Instruction,
    arrival: (Height, u32),
    pending: bool,
}

#[derive(Default)]
pub(super) struct Instructions {
    kept: HashMap<Key, Kept>,
    /// What this block has overwritten, and what it has ended.
    log: Vec<(Key, Option<Kept>)>,
    endings: Vec<Ending>,
    /// Where this block has taken or released a hold.
    touched: Vec<Place>,
}

impl Instructions {
    pub(crate) fn savepoint(&self) -> (usize, usize) {
        (self.log.len(), self.endings.len())
    }

    pub(crate) fn roll_back(&mut self, (log, endings): (usize, usize)) {
        self.endings.truncate(endings);
        for (key, before) in self.log.drain(log..).rev() {
            match before {
                Some(kept) => self.kept.insert(key, kept),
                None => self.kept.remove(&key),
            };
        }
    }

    fn put(&mut self, kept: Kept) {
        let key = key_of(&kept.instruction);
        self.log.push((key, self.kept.insert(key, kept)));
    }
}

fn key_of(it: &Instruction) -> Key {
    (it.member, it.counterparty, it.trade)
}

/// Where the instruction's own leg comes from, and how much it is.
fn leg(it: &Instruction) -> (Place, u64) {
    match it.side {
        Side::Deliver => ((it.account, it.asset), it.quantity),
        Side::Receive => ((it.account, AssetId::CASH), it.cash),
    }
}

impl Rulebook {
    /// Begins a block.
    pub(super) fn open_instructions(&mut self) {
        self.instructions.touched.clear();
        self.expire(16_384);
        self.instructions.log.clear();
    }

    /// Removes at most `count` of those that are past their validity.
    pub(super) fn expire(&mut self, count: usize) {
        let overdue =
            self.instructions.kept.values().filter(|it| it.instruction.valid_until < self.now.0);
        let mut overdue = Vec::from_iter(overdue.copied());
        overdue.sort_by_key(|it| (it.instruction.valid_until, it.arrival));
        for kept in overdue.into_iter().take(count) {
            if kept.pending {
                self.end(kept, End::Expired);
            }
            self.instructions.kept.remove(&key_of(&kept.instruction));
            self.party_mut(kept.instruction.member).used.instructions -= 1;
        }
    }

    pub(super) fn instruct(
        &mut self,
        own: Instruction,
        signers: &[PublicKey],
    ) -> Result<Outcome, Outcome> {
        let (owner, _) = (self.member(own.account)?, self.issuer(own.asset)?);
        self.in_role(own.member, Role::Member).and(self.in_role(own.counterparty, Role::Member))?;
        need(owner == own.member, Unauthorized)?;
        self.authorize(&[own.member], signers)?;
        need(!self.party(own.counterparty).suspended, Suspended)?;
        let (time, height, index) = self.now;
        need(time <= own.valid_until, ValidityEnded)?;
        need(!self.instructions.kept.contains_key(&key_of(&own)), DuplicateInstruction)?;
        let other = self.instructions.kept.get(&(own.counterparty, own.member, own.trade)).copied();
        if let Some(other) = other {
            self.settle(other, own)?;
        } else {
            self.unfrozen(&[own.account])?;
            if own.hold {
                self.debit(leg(&own).0, leg(&own).1)?;
                self.instructions.touched.push(leg(&own).0);
            }
        }
        let party = self.party(own.member);
        need(party.used.instructions < party.quotas.instructions, InstructionsQuota)?;
        let pending = other.is_none();
        self.instructions.put(Kept { instruction: own, arrival: (height, index), pending });
        Ok(if pending { Pending } else { Settled })
    }

    fn settle(&mut self, kept: Kept, second: Instruction) -> Result<(), Outcome> {
        let (first, (time, _, index)) = (kept.instruction, self.now);
        need(kept.pending && time <= first.valid_until, DuplicateInstruction)?;
        need(first.side != second.side, MismatchSide)?;
        need(first.asset == second.asset, MismatchAsset)?;
        need(first.quantity == second.quantity, MismatchQuantity)?;
        need(first.cash == second.cash, MismatchCash)?;
        self.unfrozen(&[first.account, second.account])?;
        self.end(kept, End::Settled { index, other_account: second.account });
        let end = End::Settled { index, other_account: first.account };
        self.instructions.endings.push(Ending { instruction: second, end });
        let (seller, buyer) =
            if first.side == Side::Deliver { (first, second) } else { (second, first) };
        self.debit(leg(&seller).0, first.quantity)?;
        self.debit(leg(&buyer).0, first.cash)?;
        self.credit((buyer.account, first.asset), first.quantity, buyer.member, None)?;
        self.credit((seller.account, AssetId::CASH), first.cash, seller.member, None)
    }

    pub(super) fn cancel(
        &mut self,
        it: Cancellation,
        signers: &[PublicKey],
    ) -> Result<(), Outcome> {
        self.authorize(&[self.in_role(it.member, Role::Member)?], signers)?;
        let kept = self.instructions.kept.get(&(it.member, it.counterparty, it.trade));
        let kept = *kept.filter(|kept| kept.pending).ok_or(UnknownInstruction)?;
        self.end(kept, End::Cancelled { index: self.now.2 });
        Ok(())
    }

    /// Gives back what it holds, whatever the account's standing and its member's quota.
    fn end(&mut self, kept @ Kept { instruction, .. }: Kept, end: End) {
        if instruction.hold {
            let (place, amount) = leg(&instruction);
            let before = self.balance(place);
            self.balances.insert(place, before + amount);
            self.log.push((place, before, None));
            self.instructions.touched.push(place);
        }
        self.instructions.put(Kept { pending: false, ..kept });
        self.instructions.endings.push(Ending { instruction, end });
    }

    /// Ends a block.
    pub(super) fn close_instructions(&mut self) -> Vec<Notice> {
        for ((member, ..), before) in std::mem::take(&mut self.instructions.log) {
            self.party_mut(member).used.instructions += u64::from(before.is_none());
        }
        let (mut endings, mut notices) =
            (std::mem::take(&mut self.instructions.endings), Vec::new());
        endings.sort_by_key(|it| it.instruction.member);
        let of_members = endings.chunk_by(|a, b| a.instruction.member == b.instruction.member);
        for endings in of_members.flat_map(|all| all.chunks(128)) {
            let member = endings[0].instruction.member;
            notices.push(Notice {
                member,
                number: self.party(member).notices,
                endings: endings.to_vec(),
            });
            self.party_mut(member).notices += 1;
        }
        notices
    }

    /// The first balance on which the last block took or released a hold, and that differs in what can
    /// be spent or in what is held.
    pub(crate) fn first_wrong_hold(
        &self,
        account: impl Fn(Place) -> Option<Account>,
    ) -> Option<Place> {
        let mut held = BTreeMap::from_iter(self.instructions.touched.iter().map(|&it| (it, 0)));
        for kept in self.instructions.kept.values().filter(|it| it.pending && it.instruction.hold) {
            let (place, amount) = leg(&kept.instruction);
            held.entry(place).and_modify(|held| *held += amount);
        }
        let mut accounts = HashMap::new();
        let is_wrong = |&(place @ (id, asset), held): &(Place, u64)| {
            let found = accounts.entry(id).or_insert_with(|| account(place)).as_ref();
            let found = found.map_or((0, 0), |it| (it.available(asset), it.on_hold(asset)));
            found != (self.balance(place), held)
        };
        held.into_iter().find(is_wrong).map(|(place, _)| place)
    }

    /// In the order of their members, and then of their arrival.
    pub(crate) fn pending_instructions(&self) -> Vec<Instruction> {
        let mut pending = Vec::from_iter(self.instructions.kept.values().filter(|it| it.pending));
        pending.sort_by_key(|it| (it.instruction.member, it.arrival));
        pending.into_iter().map(|it| it.instruction).collect()
    }
}
