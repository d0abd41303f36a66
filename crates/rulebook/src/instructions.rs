//! The rulebook's part on instructions.
//!
//! No rule here changes what is held. That follows from which instructions are pending, so an account
//! that agrees with the rulebook has nothing held twice, and nothing held for one that ended.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use tallyrun_protocol::{
    AssetId, Booking, Cancellation, Dated, DatedEnd, DatedInstruction, End, Ending, Event, Height,
    Instruction,
    Outcome::{self, *},
    PartyId, PublicKey, Reference, Role, Side, Timestamp, TradeId, What,
};

use crate::{Place, Rulebook, need};

/// A member, its counterparty and their trade.
type Key = (PartyId, PartyId, TradeId);

#[derive(Clone, Copy)]
struct Kept {
    instruction: Instruction,
    dated: Option<Dated>,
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
    pub fifths: HashMap<PartyId, u64>,
    /// What this block has overwritten, and what it has ended.
    log: Vec<(Key, Option<Arc<Kept>>)>,
    pub endings: Vec<Ending>,
    /// How many first sides it has left pending.
    begun: usize,
}

impl Instructions {
    pub(crate) fn savepoint(&self) -> (usize, usize, usize) {
        (self.log.len(), self.endings.len(), self.begun)
    }

    pub(crate) fn roll_back(&mut self, (log, endings, begun): (usize, usize, usize)) {
        self.begun = begun;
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

    fn forget(&mut self, instruction: &Instruction) {
        let key = key_of(instruction);
        let before = self.replace(key, None);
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
                match kept.dated {
                    None => self.end(kept, End::Expired),
                    Some(_) => self.end_dated(kept, DatedEnd::Expired),
                }
            }
            self.instructions.replace(key_of(&kept.instruction), None);
            self.recount(kept.instruction.member);
        }
    }

    pub(crate) fn recount(&mut self, party: PartyId) {
        let fifths = self.instructions.fifths.get(&party).copied().unwrap_or(0);
        self.party_mut(party).used.instructions =
            fifths.div_ceil(5) + self.obligations.count(party);
    }

    pub(crate) fn has_room_to_keep(&self, party: PartyId) -> bool {
        self.party(party).used.instructions < self.party(party).quotas.instructions
    }

    pub(crate) fn instruct(
        &mut self,
        (own, dated): (Instruction, Option<Dated>),
        reference: Reference,
        signers: &[PublicKey],
    ) -> Result<Outcome, Outcome> {
        let (owner, _) = (self.member(own.account)?, self.issuer(own.asset)?);
        self.issuer(dated.map_or(AssetId::CASH, |dated| dated.currency))?;
        self.in_role(own.member, Role::Member).and(self.in_role(own.counterparty, Role::Member))?;
        need(owner == own.member, Unauthorized)?;
        self.authorize(&[own.member], signers)?;
        need(!self.party(own.counterparty).suspended, Suspended)?;
        let (time, height, index) = self.now;
        need(time <= own.valid_until, ValidityEnded)?;
        need(remembered_until(&own) <= time + 31 * Timestamp::DAY_MS, TooFarAhead)?;
        if let Some(Dated { settle_at, net, .. }) = dated {
            need(settle_at <= time + if net { 31 } else { 400 } * Timestamp::DAY_MS, TooFarAhead)?;
        }
        let new =
            Kept { instruction: own, dated, reference, arrival: (height, index), pending: true };
        if let Some(earlier) = self.instructions.get(&key_of(&own)) {
            return self.amend(earlier, new);
        }
        let other = self.instructions.get(&(own.counterparty, own.member, own.trade));
        let can_match = |other: Kept| other.pending && time <= other.instruction.valid_until;
        need(other.is_none_or(can_match), DuplicateInstruction)?;
        need(other.is_some() || time <= remembered_until(&own), SentTooLate)?;
        if let Some(other) = other {
            self.meet(other, new)?;
        } else {
            self.unfrozen(&[own.account])?;
            self.instructions.begun += 1;
            if own.hold {
                self.debit(leg(&own).0, leg(&own).1)?;
            }
        }
        need(self.has_room_to_keep(own.member), InstructionsQuota)?;
        if other.is_some() && dated.is_some() {
            self.cover_trade(&self.obligations.last_trade())?;
        }
        self.instructions.put(Kept { pending: other.is_none(), ..new });
        if let Some(other) = other.filter(|_| self.seats().epoch().protocol >= 3) {
            let rank = |it: &Instruction| (remembered_until(it), it.side == Side::Deliver);
            self.instructions.forget(&std::cmp::min_by_key(own, other.instruction, rank));
        }
        Ok(match (other, dated) {
            (None, _) => Pending,
            (Some(_), None) => Settled,
            (Some(_), Some(_)) => Matched,
        })
    }

    fn amend(&mut self, earlier: Kept, later: Kept) -> Result<Outcome, Outcome> {
        let (old, new) = earlier.dated.zip(later.dated).ok_or(DuplicateInstruction)?;
        let validity = self.time()..=later.instruction.valid_until;
        need(earlier.pending && old.revision < new.revision, DuplicateInstruction)?;
        need(validity.contains(&earlier.instruction.valid_until), DuplicateInstruction)?;
        self.unfrozen(&[later.instruction.account])?;
        self.end_dated(earlier, DatedEnd::Replaced);
        self.instructions.put(later);
        Ok(Pending)
    }

    fn meet_dated(&mut self, sides: [Kept; 2], [first, second]: [Dated; 2]) -> Result<(), Outcome> {
        need(first.currency == second.currency, MismatchCurrency)?;
        need(first.settle_at == second.settle_at && first.net == second.net, MismatchDate)?;
        let mut by_role = sides;
        by_role.sort_by_key(|side| side.instruction.side == Side::Receive);
        let [from, to] = by_role.map(|side| side.instruction.account);
        let Instruction { asset, quantity, cash, trade, .. } = sides[0].instruction;
        let Dated { currency, settle_at, net, .. } = first;
        let terms = Booking { from, to, asset, quantity, currency, cash, settle_at };
        let netted = net && settle_at > self.time();
        let own = (trade, first.whole || second.whole, by_role.map(|side| side.reference));
        let members = by_role.map(|side| side.instruction.member);
        let mut new = self.obligation_of(terms, members, (!netted).then_some(own))?;
        let obligation = &mut new.listed.obligation;
        for obligor in [&mut obligation.low, &mut obligation.high] {
            let own = usize::from(sides[1].instruction.account == obligor.account);
            obligor.withheld = [first, second][own].withheld;
        }
        self.has_room_to_get(terms, &new)?;
        self.oblige(new);
        for (side, other) in [(sides[0], sides[1]), (sides[1], sides[0])] {
            self.end_dated(
                side,
                DatedEnd::Matched { other_account: other.instruction.account, netted },
            );
        }
        Ok(())
    }

    fn end_dated(&mut self, kept @ Kept { instruction, reference, .. }: Kept, end: DatedEnd) {
        self.instructions.put(Kept { pending: false, ..kept });
        let dated = kept.dated.expect("the caller has seen that it is dated");
        let what = What::Instruction { end, instruction: DatedInstruction { instruction, dated } };
        let index = (end != DatedEnd::Expired).then_some(self.now.2);
        self.events
            .push((instruction.member, Event { index, postings: Vec::new(), reference, what }));
    }

    fn meet(&mut self, kept: Kept, new: Kept) -> Result<(), Outcome> {
        let (first, (.., index)) = (kept.instruction, self.now);
        let Kept { instruction: second, reference, .. } = new;
        need(first.side != second.side, MismatchSide)?;
        need(first.asset == second.asset, MismatchAsset)?;
        need(first.quantity == second.quantity, MismatchQuantity)?;
        need(first.cash == second.cash, MismatchCash)?;
        if let Some(dated) = new.dated {
            return self.meet_dated([kept, new], [kept.dated.ok_or(MismatchDate)?, dated]);
        }
        need(kept.dated.is_none(), MismatchCash)?;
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
        match kept.dated {
            None => self.end(kept, End::Cancelled { index: self.now.2 }),
            Some(_) => self.end_dated(kept, DatedEnd::Cancelled),
        }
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
    pub(crate) fn close_instructions(&mut self) {
        for ((member, ..), _) in std::mem::take(&mut self.instructions.log) {
            self.recount(member);
        }
        let begun = std::mem::take(&mut self.instructions.begun);
        self.expire(2 * begun);
    }

    /// In the order of their members, and then of their arrival.
    pub fn pending_instructions(&self) -> Vec<Instruction> {
        let mut pending = Vec::from_iter(self.instructions.kept.values().filter(|it| it.pending));
        pending.sort_by_key(|it| (it.instruction.member, it.arrival));
        pending.into_iter().map(|it| it.instruction).collect()
    }
}
