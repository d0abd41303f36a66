//! The rulebook's part on instructions.
//!
//! No rule here changes what is held. That follows from which instructions are pending, so an account
//! that agrees with the rulebook has nothing held twice, and nothing held for one that ended.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use tallyrun_protocol::{
    AssetId, Cancellation, End, Ending, Height, Instruction, Notice,
    Outcome::{self, *},
    PartyId, PublicKey, Reference, Role, Side, Timestamp, TradeId,
};

use crate::{Place, Rulebook, need};

/// A member, its counterparty and their trade.
type Key = (PartyId, PartyId, TradeId);

#[derive(Clone, Copy)]
struct Kept {
    instruction: Instruction,
    reference: Reference,
    arrival: (Height, u32),
    pending: bool,
}

impl Kept {
    /// After this it expires, or is forgotten.
    fn due(&self) -> Timestamp {
        if self.pending {
            self.instruction.valid_until
        } else {
            remembered_until(&self.instruction)
        }
    }

    fn fifths(&self) -> u64 {
        if self.pending { 5 } else { 2 }
    }

    fn hold(&self) -> Option<(Place, u64)> {
        (self.pending && self.instruction.hold).then(|| leg(&self.instruction))
    }
}

#[derive(Default)]
pub(crate) struct Instructions {
    kept: HashMap<Key, Arc<Kept>>,
    /// These four follow from what is kept.
    queue: BTreeMap<(bool, Timestamp, (Height, u32)), Arc<Kept>>,
    held: HashMap<Place, u64>,
    pending: u64,
    /// What each member's take of its quota, in fifths.
    fifths: HashMap<PartyId, u64>,
    /// What this block has overwritten, and what it has ended.
    log: Vec<(Key, Option<Arc<Kept>>)>,
    endings: Vec<Ending>,
}

impl Instructions {
    pub(crate) fn savepoint(&self) -> (usize, usize) {
        (self.log.len(), self.endings.len())
    }

    pub(crate) fn roll_back(&mut self, (log, endings): (usize, usize)) {
        self.endings.truncate(endings);
        for (key, before) in self.log.split_off(log).into_iter().rev() {
            self.replace(key, before);
        }
    }

    /// How many are kept, and how many of those are pending.
    pub(crate) fn counts(&self) -> (u64, u64) {
        (self.kept.len() as u64, self.pending)
    }

    pub(crate) fn held(&self, place: Place) -> u64 {
        self.held.get(&place).copied().unwrap_or(0)
    }

    pub(crate) fn add_held(&mut self, place: Place, amount: u64) {
        match self.held(place).wrapping_add(amount) {
            0 => self.held.remove(&place),
            sum => self.held.insert(place, sum),
        };
    }

    fn get(&self, key: &Key) -> Option<Kept> {
        self.kept.get(key).map(|kept| **kept)
    }

    fn put(&mut self, kept: Kept) {
        let key = key_of(&kept.instruction);
        let before = self.replace(key, Some(Arc::new(kept)));
        self.log.push((key, before));
    }

    fn replace(&mut self, key: Key, new: Option<Arc<Kept>>) -> Option<Arc<Kept>> {
        let old = self.kept.remove(&key);
        if let Some(old) = &old {
            self.queue.remove(&(!old.pending, old.due(), old.arrival));
            self.pending -= u64::from(old.pending);
            *self.fifths.entry(key.0).or_default() -= old.fifths();
            old.hold().inspect(|&(place, amount)| self.add_held(place, amount.wrapping_neg()));
        }
        if let Some(new) = new {
            self.queue.insert((!new.pending, new.due(), new.arrival), new.clone());
            self.pending += u64::from(new.pending);
            *self.fifths.entry(key.0).or_default() += new.fifths();
            new.hold().inspect(|&(place, amount)| self.add_held(place, amount));
            self.kept.insert(key, new);
        }
        old
    }
}

/// The date in its trade's id, or else the end of its validity.
fn remembered_until(it: &Instruction) -> Timestamp {
    let digits = it.trade.as_str().rsplit_once('@').map(|(_, digits)| digits);
    let date = digits.filter(|it| it.len() == 13 && it.bytes().all(|it| it.is_ascii_digit()));
    date.and_then(|it| it.parse().ok()).map_or(it.valid_until, Timestamp)
}

fn key_of(it: &Instruction) -> Key {
    (it.member, it.counterparty, it.trade)
}

/// Where the instruction's own leg comes from, and how much it is.
pub(crate) fn leg(it: &Instruction) -> (Place, u64) {
    match it.side {
        Side::Deliver => ((it.account, it.asset), it.quantity),
        Side::Receive => ((it.account, AssetId::CASH), it.cash),
    }
}

impl Rulebook {
    /// Begins a block.
    pub(crate) fn open_instructions(&mut self) {
        self.expire(16_384);
        self.instructions.log.clear();
    }

    /// Removes at most `count` of those that are overdue, and the pending ones first.
    fn expire(&mut self, count: usize) {
        let now = self.now.0;
        let overdue = [false, true].into_iter().flat_map(|has_ended| {
            let queue = self.instructions.queue.range((has_ended, Timestamp(0), (Height(0), 0))..);
            let is_overdue =
                move |(key, _): &(&(bool, Timestamp, _), _)| key.0 == has_ended && key.1 < now;
            queue.take_while(is_overdue).map(|(_, kept)| kept)
        });
        for kept in Vec::from_iter(overdue.take(count).map(|kept| **kept)) {
            if kept.pending {
                self.end(kept, End::Expired);
            }
            self.instructions.replace(key_of(&kept.instruction), None);
            self.recount(kept.instruction.member);
        }
    }

    fn recount(&mut self, member: PartyId) {
        self.party_mut(member).used.instructions = self.instructions.fifths[&member].div_ceil(5);
    }

    pub(crate) fn instruct(
        &mut self,
        own: Instruction,
        reference: Reference,
        signers: &[PublicKey],
    ) -> Result<Outcome, Outcome> {
        let (owner, _) = (self.member(own.account)?, self.issuer(own.asset)?);
        self.in_role(own.member, Role::Member).and(self.in_role(own.counterparty, Role::Member))?;
        need(owner == own.member, Unauthorized)?;
        self.authorize(&[own.member], signers)?;
        need(!self.party(own.counterparty).suspended, Suspended)?;
        let (time, height, index) = self.now;
        need(time <= own.valid_until, ValidityEnded)?;
        need(remembered_until(&own) <= time + 31 * Timestamp::DAY_MS, TooFarAhead)?;
        need(!self.instructions.kept.contains_key(&key_of(&own)), DuplicateInstruction)?;
        let other = self.instructions.get(&(own.counterparty, own.member, own.trade));
        let can_match = |other: Kept| other.pending && time <= other.instruction.valid_until;
        need(other.is_none_or(can_match), DuplicateInstruction)?;
        need(other.is_some() || time <= remembered_until(&own), SentTooLate)?;
        if let Some(other) = other {
            self.settle(other, own, reference)?;
        } else {
            self.unfrozen(&[own.account])?;
            if own.hold {
                self.debit(leg(&own).0, leg(&own).1)?;
            }
        }
        let party = self.party(own.member);
        need(party.used.instructions < party.quotas.instructions, InstructionsQuota)?;
        let pending = other.is_none();
        self.instructions.put(Kept {
            instruction: own,
            reference,
            arrival: (height, index),
            pending,
        });
        Ok(if pending { Pending } else { Settled })
    }

    fn settle(
        &mut self,
        kept: Kept,
        second: Instruction,
        reference: Reference,
    ) -> Result<(), Outcome> {
        let (first, (.., index)) = (kept.instruction, self.now);
        need(first.side != second.side, MismatchSide)?;
        need(first.asset == second.asset, MismatchAsset)?;
        need(first.quantity == second.quantity, MismatchQuantity)?;
        need(first.cash == second.cash, MismatchCash)?;
        self.unfrozen(&[first.account, second.account])?;
        self.end(kept, End::Settled { index, other_account: second.account });
        let end = End::Settled { index, other_account: first.account };
        self.instructions.endings.push(Ending { instruction: second, reference, end });
        let (seller, buyer) =
            if first.side == Side::Deliver { (first, second) } else { (second, first) };
        self.debit(leg(&seller).0, first.quantity)?;
        self.debit(leg(&buyer).0, first.cash)?;
        self.credit((buyer.account, first.asset), first.quantity, buyer.member, None)?;
        self.credit((seller.account, AssetId::CASH), first.cash, seller.member, None)
    }

    pub(crate) fn cancel(
        &mut self,
        it: Cancellation,
        signers: &[PublicKey],
    ) -> Result<(), Outcome> {
        self.authorize_alone(self.in_role(it.member, Role::Member)?, true, signers)?;
        let kept = self.instructions.get(&(it.member, it.counterparty, it.trade));
        let kept = kept.filter(|kept| kept.pending).ok_or(UnknownInstruction)?;
        self.end(kept, End::Cancelled { index: self.now.2 });
        Ok(())
    }

    /// Gives back what it holds, whatever the account's standing and its member's quota.
    fn end(&mut self, kept @ Kept { instruction, reference, .. }: Kept, end: End) {
        if instruction.hold {
            let (place, amount) = leg(&instruction);
            let before = self.balance(place);
            self.change(place, (before, before + amount), None);
        }
        self.instructions.put(Kept { pending: false, ..kept });
        self.instructions.endings.push(Ending { instruction, reference, end });
    }

    /// Ends a block.
    pub(crate) fn close_instructions(&mut self, left_pending: usize) -> Vec<Notice> {
        for ((member, ..), _) in std::mem::take(&mut self.instructions.log) {
            self.recount(member);
        }
        self.expire(2 * left_pending);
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

    /// In the order of their members, and then of their arrival.
    pub fn pending_instructions(&self) -> Vec<Instruction> {
        let mut pending = Vec::from_iter(self.instructions.kept.values().filter(|it| it.pending));
        pending.sort_by_key(|it| (it.instruction.member, it.arrival));
        pending.into_iter().map(|it| it.instruction).collect()
    }
}
