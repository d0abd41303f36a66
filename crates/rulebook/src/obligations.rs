//! The rulebook's obligations, and how a block's end changes them.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use tallyrun_protocol::{
    AccountId, AssetId, Change, Digest, DuePlace, Event, Mark, Obligation, PartyId, Posting,
    Timestamp, What, api::ListedObligation,
};

use crate::Rulebook;
use crate::cover::{Way, debts};

#[derive(Clone, Copy)]
pub(crate) struct Kept {
    pub listed: ListedObligation,
    /// Of `low` and of `high`.
    pub sponsors: [PartyId; 2],
    /// When it is next to lapse, once a line has kept it from that.
    pub renewed_until: Option<Timestamp>,
}

impl Kept {
    fn counts_against(&self) -> Vec<PartyId> {
        let sides = self.listed.obligation.sides();
        let both_stopped = sides.iter().all(|side| side.mark == Mark::Stopped);
        let has_stopped =
            |party| sides.iter().any(|side| side.member == party && side.mark == Mark::Stopped);
        let mut parties = Vec::from(self.sponsors);
        parties.dedup();
        parties.retain(|&party| both_stopped || !has_stopped(party));
        parties
    }
}

/// What a transaction has decided about an obligation.
pub(crate) enum Decided {
    /// One trade, as an obligation of it alone would be.
    Add(Box<Kept>),
    Move {
        quantity: i128,
        cash: i128,
    },
    Mark(PartyId, Mark),
    Withhold(PartyId, bool),
}

#[derive(Default)]
pub(crate) struct Obligations {
    /// As they were before the running block.
    pub kept: HashMap<Digest, Box<Kept>>,
    /// These five follow from what is kept.
    open: BTreeMap<DuePlace, Digest>,
    due: BTreeMap<DuePlace, Digest>,
    counts: HashMap<PartyId, u64>,
    /// How many there are between each two members, the lower id first.
    pairs: HashMap<Way, u64>,
    /// What each member is to give to each other of each asset.
    debts: BTreeMap<(PartyId, PartyId, AssetId), u128>,
    /// By this block's transactions, each after its index.
    pub decided: Vec<(u32, Digest, Decided)>,
    /// The sides that those have taken, by their accounts, and the same in order.
    taken: HashSet<(Digest, AccountId)>,
    taken_in_order: Vec<(Digest, AccountId)>,
}

impl Obligations {
    pub(crate) fn savepoint(&self) -> (usize, usize) {
        (self.decided.len(), self.taken_in_order.len())
    }

    pub(crate) fn roll_back(&mut self, (decided, taken): (usize, usize)) {
        self.decided.truncate(decided);
        self.taken_in_order.drain(taken..).for_each(|side| _ = self.taken.remove(&side));
    }

    /// Says whether the side was free.
    pub(crate) fn take(&mut self, id: Digest, account: AccountId) -> bool {
        let was_free = self.taken.insert((id, account));
        self.taken_in_order.extend(was_free.then_some((id, account)));
        was_free
    }

    pub(crate) fn count(&self, party: PartyId) -> u64 {
        self.counts.get(&party).copied().unwrap_or(0)
    }

    /// What either of the two is to give to the other.
    pub(crate) fn between(
        &self,
        (one, other): Way,
    ) -> impl Iterator<Item = ((PartyId, PartyId, AssetId), u128)> {
        let of =
            |(from, to)| self.debts.range((from, to, AssetId(0))..=(from, to, AssetId(u64::MAX)));
        [(one, other), (other, one)].into_iter().flat_map(of).map(|(&key, &amount)| (key, amount))
    }

    pub(crate) fn exist_between(&self, (one, other): Way) -> bool {
        self.pairs.get(&(one.min(other), one.max(other))).is_some_and(|&count| count > 0)
    }

    /// The obligation of the trade that was decided just now.
    pub(crate) fn last_trade(&self) -> Obligation {
        let Some((.., Decided::Add(trade))) = self.decided.last() else {
            panic!("that was no trade")
        };
        trade.listed.obligation
    }

    /// `times` is 1 or -1.
    fn sum_up(&mut self, obligation: &Obligation, times: i8) {
        let [one, other] = obligation.sides().map(|side| side.member);
        let count = self.pairs.entry((one.min(other), one.max(other))).or_default();
        *count = count.strict_add_signed(times.into());
        for (key, amount) in debts(obligation, (obligation.quantity, obligation.cash)) {
            let sum = self.debts.entry(key).or_default();
            *sum = if times > 0 { *sum + amount } else { *sum - amount };
        }
    }

    fn remove(&mut self, id: Digest) -> Option<Box<Kept>> {
        let kept = self.kept.remove(&id)?;
        self.sum_up(&kept.listed.obligation, -1);
        self.open.remove(&kept.listed.place);
        self.due.remove(&kept.listed.place);
        kept.counts_against()
            .into_iter()
            .for_each(|party| *self.counts.entry(party).or_default() -= 1);
        Some(kept)
    }

    fn insert(&mut self, kept: Box<Kept>) {
        let ListedObligation { place, obligation, .. } = kept.listed;
        self.sum_up(&obligation, 1);
        let queue = if obligation.due_since.is_some() { &mut self.due } else { &mut self.open };
        queue.insert(place, obligation.id);
        kept.counts_against()
            .into_iter()
            .for_each(|party| *self.counts.entry(party).or_default() += 1);
        self.kept.insert(obligation.id, kept);
    }

    /// Says whether the trade has opened an obligation.
    fn add(&mut self, id: Digest, trade: Box<Kept>) -> bool {
        let Some(net) = self.kept.get_mut(&id) else {
            self.insert(trade);
            return true;
        };
        let before = net.listed.obligation;
        net.listed.obligation.quantity += trade.listed.obligation.quantity;
        net.listed.obligation.cash += trade.listed.obligation.cash;
        net.listed.obligation.trades += 1;
        let after = net.listed.obligation;
        self.sum_up(&before, -1);
        self.sum_up(&after, 1);
        false
    }

    fn in_turn(&self, now: Timestamp) -> Vec<Digest> {
        let obligation = |id| &self.kept[id].listed.obligation;
        let is_old = |since: Timestamp| since + 90 * Timestamp::DAY_MS <= now;
        let falling_due = self.open.values().take_while(|&id| obligation(id).settle_at <= now);
        let old = self.due.values().take_while(|&id| obligation(id).due_since.is_some_and(is_old));
        let mut lapsing =
            Vec::from_iter(old.filter(|&id| self.kept[id].renewed_until <= Some(now)));
        lapsing.sort_by_key(|&id| self.kept[id].renewed_until);
        falling_due.chain(lapsing).take(8_192).copied().collect()
    }
}

impl Rulebook {
    pub(crate) fn gives_up(&self, obligation: &Obligation, mark: Mark) -> bool {
        let stops_count = obligation.trade.is_some() || self.seats().epoch().protocol < 3;
        mark == Mark::Waived || mark == Mark::Stopped && stops_count
    }

    fn is_given_up(&self, obligation: &Obligation) -> bool {
        let (sides, survivor) = (obligation.sides(), self.rooms.survivor(obligation));
        sides.iter().all(|side| self.gives_up(obligation, side.mark))
            || sides.iter().any(|side| Some(side.member) == survivor && side.mark != Mark::None)
    }

    /// In the order of their places.
    pub fn obligations(&self) -> impl Iterator<Item = &ListedObligation> {
        let Obligations { kept, open, due, .. } = &self.obligations;
        due.values().chain(open.values()).map(|id| &kept[id].listed)
    }

    /// Ends a block. Returns the indexes of the waivers that are left `pending`, and of the trades that have
    /// opened an obligation.
    pub(crate) fn close_obligations(&mut self) -> (Vec<u32>, Vec<u32>) {
        let (mut pending, mut openings) = (Vec::new(), Vec::new());
        for (index, id, decided) in std::mem::take(&mut self.obligations.decided) {
            match decided {
                Decided::Add(trade) => {
                    openings.extend(self.obligations.add(id, trade).then_some(index))
                }
                Decided::Move { quantity, cash } => {
                    let mut kept = self.obligations.remove(id).expect("the settlement found it");
                    kept.listed.obligation.quantity -= quantity;
                    kept.listed.obligation.cash -= cash;
                    self.tell(kept, Some(index), Change::Settled, (quantity, cash));
                }
                Decided::Withhold(member, on) => {
                    let Some(mut kept) = self.obligations.remove(id) else { continue };
                    let obligation = &mut kept.listed.obligation;
                    for side in [&mut obligation.low, &mut obligation.high] {
                        side.withheld = if side.member == member { on } else { side.withheld };
                    }
                    self.tell(kept, Some(index), Change::Marked, (0, 0));
                }
                Decided::Mark(member, mark) => {
                    let Some(mut kept) = self.obligations.remove(id) else { continue };
                    let obligation = &mut kept.listed.obligation;
                    for side in [&mut obligation.low, &mut obligation.high] {
                        if side.member == member {
                            let replaces_stop = side.mark == Mark::Stopped && mark == Mark::Waived;
                            side.withheld |= replaces_stop && self.seats().epoch().protocol >= 3;
                            side.mark = mark;
                        }
                    }
                    let can_end = obligation.trade.is_some() || obligation.due_since.is_some();
                    let ends = can_end && self.is_given_up(obligation);
                    pending.extend((!ends && mark != Mark::None).then_some(index));
                    let change = if ends { Change::Waived } else { Change::Marked };
                    self.tell(kept, Some(index), change, (0, 0));
                }
            }
        }
        self.obligations.roll_back((0, 0));
        for id in self.obligations.in_turn(self.time()) {
            let mut kept = self.obligations.remove(id).expect("it is in a queue");
            let obligation = &mut kept.listed.obligation;
            let change = match obligation.due_since {
                Some(mut turn) if self.rooms.secures(obligation) => {
                    while turn <= self.time() {
                        turn = turn + 90 * Timestamp::DAY_MS;
                    }
                    kept.renewed_until = Some(turn);
                    self.obligations.insert(kept);
                    continue;
                }
                Some(_) => Change::Lapsed,
                None if self.is_given_up(obligation) => Change::Waived,
                None => {
                    obligation.due_since = Some(self.time());
                    Change::Due
                }
            };
            self.tell(kept, None, change, (0, 0));
        }
        for party in Vec::from_iter(self.obligations.counts.keys().copied()) {
            self.recount(party);
        }
        (pending, openings)
    }

    /// Gives its members the event, and puts the obligation back unless it has ended.
    fn tell(
        &mut self,
        kept: Box<Kept>,
        index: Option<u32>,
        change: Change,
        (quantity, cash): (i128, i128),
    ) {
        let ListedObligation { obligation, low_reference, high_reference, .. } = kept.listed;
        let Obligation { low, high, asset, currency, .. } = obligation;
        let gains = [
            (low, high, asset, -quantity),
            (low, high, currency, cash),
            (high, low, asset, quantity),
            (high, low, currency, -cash),
        ];
        let mut members = vec![(low.member, low_reference), (high.member, high_reference)];
        members.dedup_by_key(|&mut (member, _)| member);
        for (member, reference) in members {
            let own =
                gains.iter().filter(|&&(side, .., amount)| side.member == member && amount != 0);
            let postings = Vec::from_iter(own.map(|&(side, other, asset, amount)| Posting {
                account: side.account,
                other_account: Some(other.account),
                asset,
                amount,
            }));
            let what = What::Obligation { change, obligation };
            self.events.push((member, Event { index, postings, reference, what }));
        }
        let stays = match change {
            Change::Due | Change::Marked => true,
            Change::Settled => (obligation.quantity, obligation.cash) != (0, 0),
            Change::Waived | Change::Lapsed => false,
        };
        if stays {
            self.obligations.insert(kept);
        }
    }
}
