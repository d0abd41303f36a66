//! What each two members owe each other of each asset, over all their obligations.
//!
//! A cover is linear in these sums. They are kept for every pair, so that a new line covers old obligations
//! without looking at them. They follow from the obligations, and are neither hashed nor saved.

use foldhash::HashMap;
use tallyrun_executor::Team;
use tallyrun_protocol::{Amounts, AssetId, PartyId, Price, Quote, Worth};

use super::{Cover, Pair};
use crate::Owed;

/// Each pair is in one, so that several threads can bring them up to date.
const SHARDS: usize = 32;
const STRIDE: usize = 32;

#[derive(Default)]
pub struct Sums {
    shards: Box<[HashMap<Pair, PairSums>; SHARDS]>,
    /// Those of the running block.
    shifts: Vec<Shifts>,
}

/// In each array, the first is what the member with the lower id is to give.
#[derive(Default)]
struct PairSums {
    obligations: u64,
    /// Over all assets.
    totals: [u128; 2],
    by_asset: HashMap<u32, [u128; 2]>,
}

/// All that the sums know of an obligation.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Position {
    members: [u32; 2],
    assets: [u32; 2],
    remaining: Amounts,
}

impl Position {
    #[inline]
    pub fn of(owed: &Owed) -> Self {
        let members = owed.sides.map(|side| side.member);
        Self { members, assets: owed.assets, remaining: owed.remaining }
    }
}

/// How one obligation has changed.
#[derive(Clone, Copy)]
struct Shift {
    /// With what remains afterwards.
    position: Position,
    before: Amounts,
    /// 1 if it was opened, and -1 if it has ended.
    growth: i8,
}

/// Changes to obligations. Those of one obligation are in order.
///
/// Those of one shard are chained, since a block would otherwise grow a thousand short lists.
pub struct Shifts {
    all: Vec<Shift>,
    /// For each, the place of its shard's next one, or `NONE`.
    next: Vec<u32>,
    /// For each shard, the places of its first and its last.
    ends: [[u32; 2]; SHARDS],
}

const NONE: u32 = u32::MAX;

impl Shifts {
    pub fn with_capacity(count: usize) -> Self {
        let ends = [[NONE; 2]; SHARDS];
        Self { all: Vec::with_capacity(count), next: Vec::with_capacity(count), ends }
    }

    #[inline]
    fn of_shard(&self, shard: usize) -> impl Iterator<Item = &Shift> {
        let mut at = self.ends[shard][0] as usize;
        std::iter::from_fn(move || {
            let shift = self.all.get(at)?;
            at = self.next[at] as usize;
            Some(shift)
        })
    }

    /// Both are of the same obligation.
    #[inline]
    pub fn note(&mut self, before: Option<Position>, after: Option<Position>) {
        let Some(any) = after.or(before) else { return };
        if before == after || any.members[0] == any.members[1] {
            return;
        }
        let growth = i8::from(after.is_some()) - i8::from(before.is_some());
        let [before, remaining] =
            [before, after].map(|position| position.map(|some| some.remaining).unwrap_or_default());
        let shift = Shift { position: Position { remaining, ..any }, before, growth };
        let ([first, last], at) = (&mut self.ends[shard_of(shift.pair())], self.all.len() as u32);
        *self.next.get_mut(*last as usize).unwrap_or(first) = at;
        *last = at;
        self.all.push(shift);
        self.next.push(NONE);
    }
}

#[inline]
fn shard_of(Pair([low, high]): Pair) -> usize {
    (low as usize * 7 + high as usize) % SHARDS
}

impl Shift {
    #[inline]
    fn members(&self) -> [PartyId; 2] {
        self.position.members.map(|id| PartyId(id.into()))
    }

    #[inline]
    fn pair(&self) -> Pair {
        Pair::of(self.members())
    }

    fn reversed(&self) -> Self {
        let position = Position { remaining: self.before, ..self.position };
        Self { position, before: self.position.remaining, growth: -self.growth }
    }

    /// Brings the sums of its security into the cache.
    #[inline]
    fn touch(&self, shard: &HashMap<Pair, PairSums>) {
        let sums = shard.get(&self.pair());
        std::hint::black_box(
            sums.and_then(|sums| sums.by_asset.get(&self.position.assets[0])).copied(),
        );
    }

    #[inline]
    fn apply(&self, shard: &mut HashMap<Pair, PairSums>) {
        let Position { members, assets, remaining } = self.position;
        let sums = shard.entry(self.pair()).or_default();
        // With these signs, a positive amount is for the member with the lower id to give.
        let sign = if members[0] < members[1] { 1 } else { -1 };
        sums.replace(assets[0], sign * self.before.quantity, sign * remaining.quantity);
        sums.replace(assets[1], -sign * self.before.cash, -sign * remaining.cash);
        sums.obligations = sums.obligations.strict_add_signed(self.growth.into());
        if sums.obligations == 0 {
            shard.remove(&self.pair());
        }
    }

    /// What it adds to the worth of the line that the member on this side gives.
    #[inline]
    fn worth(&self, creditor: usize, cover: &Cover) -> Worth {
        let member = self.members()[creditor];
        let prices = self.position.assets.map(|asset| cover.price(member, AssetId(asset.into())));
        let debtor = 1 - creditor;
        self.position.remaining.worth(debtor, prices) - self.before.worth(debtor, prices)
    }
}

impl PairSums {
    #[inline]
    fn replace(&mut self, asset: u32, before: i128, after: i128) {
        if before == after {
            return;
        }
        let sums = self.by_asset.entry(asset).or_default();
        for sums in [&mut *sums, &mut self.totals] {
            sums[usize::from(before < 0)] -= before.unsigned_abs();
            sums[usize::from(after < 0)] += after.unsigned_abs();
        }
        if *sums == [0; 2] {
            self.by_asset.remove(&asset);
            // Going through a map takes as long as it has room.
            if self.by_asset.len() < self.by_asset.capacity() / 8 {
                self.by_asset.shrink_to(2 * self.by_asset.len());
            }
        }
    }

    /// By how much new prices change the worth to the debtor, which is 0 if it has the lower id. `change` gives an
    /// item's asset with its old and its new price, and the items are by rising asset.
    fn revalued<T>(
        &self,
        debtor: usize,
        items: &[T],
        change: impl Fn(&T) -> (AssetId, [Price; 2]),
    ) -> Worth {
        let gain = |item: &T, sums: &[u128; 2]| {
            let (_, [old, new]) = change(item);
            let (gives, gets) = (sums[debtor], sums[1 - debtor]);
            times_difference(gets, new.bid, old.bid) - times_difference(gives, new.ask, old.ask)
        };
        // Either way gives the same sum, so this takes the shorter.
        if items.len() <= 4 * self.by_asset.len() {
            let sums_of = |item| self.by_asset.get(&(change(item).0.0 as u32));
            items.iter().filter_map(|item| Some(gain(item, sums_of(item)?))).sum()
        } else {
            let item_of = |asset| items.binary_search_by_key(&asset, |item| change(item).0.0).ok();
            let gains = self.by_asset.iter().filter_map(|(&asset, sums)| {
                item_of(asset.into()).map(|at| gain(&items[at], sums))
            });
            gains.sum()
        }
    }
}

#[inline]
fn times_difference(amount: u128, new: u64, old: u64) -> Worth {
    let size = Worth::of(amount, new.abs_diff(old));
    if new < old { -size } else { size }
}

impl Sums {
    /// From all obligations of a state.
    pub fn of<'a>(obligations: impl Iterator<Item = &'a Owed>, team: Team<'_>) -> Self {
        /// So many are gathered at once.
        const BATCH: usize = 1 << 18;
        let mut sums = Self::default();
        let mut obligations = obligations.peekable();
        while obligations.peek().is_some() {
            let mut shifts = Shifts::with_capacity(0);
            for owed in obligations.by_ref().take(BATCH) {
                shifts.note(None, Some(Position::of(owed)));
            }
            sums.note([shifts]);
            sums.catch_up(&Cover::default(), team);
            sums.end_block();
        }
        sums
    }

    /// Takes the running block's next changes to obligations.
    pub fn note(&mut self, shifts: impl IntoIterator<Item = Shifts>) {
        self.shifts.extend(shifts);
    }

    /// Returns the block's changes, by which it can be undone.
    pub fn end_block(&mut self) -> Vec<Shifts> {
        std::mem::take(&mut self.shifts)
    }

    pub fn undo(&mut self, block: &[Shifts], team: Team<'_>) {
        team.map(changed_shards(&mut self.shards, block), |(number, shard)| {
            let shifts = Vec::from_iter(block.iter().flat_map(|shifts| shifts.of_shard(number)));
            shifts.iter().rev().for_each(|shift| shift.reversed().apply(shard));
        });
    }

    /// Applies the block's changes. Returns what they add to the worth of each line of `cover`, at its prices, after
    /// its creditor and its debtor and in any order.
    pub(super) fn catch_up(
        &mut self,
        cover: &Cover,
        team: Team<'_>,
    ) -> Vec<((PartyId, PartyId), Worth)> {
        let block = &self.shifts;
        let gains = team.map(changed_shards(&mut self.shards, block), |(number, shard)| {
            let mut gains = HashMap::<_, Worth>::default();
            let shifts = Vec::from_iter(block.iter().flat_map(|shifts| shifts.of_shard(number)));
            for stride in shifts.chunks(STRIDE) {
                // So short a loop waits for all of the stride's sums at once.
                stride.iter().for_each(|shift| shift.touch(shard));
                stride.iter().for_each(|shift| shift.apply(shard));
            }
            for shift in shifts {
                let [low, high] = shift.members();
                for (side, way) in [(low, high), (high, low)].into_iter().enumerate() {
                    if cover.has_line(way.0, way.1) {
                        *gains.entry(way).or_default() += shift.worth(side, cover);
                    }
                }
            }
            gains
        });
        gains.into_iter().flatten().collect()
    }

    pub(super) fn has_obligations(&self, pair: Pair) -> bool {
        self.get(pair).is_some()
    }

    /// What all obligations between the two are worth to the debtor, at these prices.
    pub(super) fn worth(&self, [creditor, debtor]: [PartyId; 2], quotes: &[Quote]) -> Worth {
        let Some(sums) = self.get(Pair::of([creditor, debtor])) else { return Worth::ZERO };
        let side = usize::from(creditor < debtor);
        let unpriced = -Worth::of(sums.totals[side], Price::NONE.ask);
        unpriced + sums.revalued(side, quotes, |quote| (quote.asset, [Price::NONE, quote.price()]))
    }

    /// What it adds to that if prices change from the first of each two to the second.
    pub(super) fn revalued(
        &self,
        [creditor, debtor]: [PartyId; 2],
        changes: &[(AssetId, [Price; 2])],
    ) -> Worth {
        let side = usize::from(creditor < debtor);
        let sums = self.get(Pair::of([creditor, debtor]));
        sums.map_or(Worth::ZERO, |sums| sums.revalued(side, changes, |&change| change))
    }

    fn get(&self, pair: Pair) -> Option<&PairSums> {
        self.shards[shard_of(pair)].get(&pair)
    }
}

/// Each with its number.
fn changed_shards<'a>(
    shards: &'a mut [HashMap<Pair, PairSums>; SHARDS],
    block: &'a [Shifts],
) -> impl Iterator<Item = (usize, &'a mut HashMap<Pair, PairSums>)> {
    let has_changed = |number: usize| block.iter().any(|shifts| shifts.ends[number][0] != NONE);
    shards.iter_mut().enumerate().filter(move |&(number, _)| has_changed(number))
}
