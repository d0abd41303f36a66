//! A fixed run of consecutive accounts with its part of the Merkle tree.
//!
//! The state grows by a segment at a time, so nothing is ever moved. A segment is also a chunk of a
//! snapshot.

mod encoding;
mod portfolios;
mod preserved;

use bytes::BytesMut;
use tallyrun_ledger::Standing;
use tallyrun_protocol::merkle::ARITY;
use tallyrun_protocol::record::{
    self, CASH_AT, COUNT_AT, FLAGS_AT, HELD, INLINE, MANY, PER_LEAF, SECURITIES_AT, Slot,
    amount_in, asset_in,
};
use tallyrun_protocol::{Account, AssetId, Digest, Holding, PartyId};

use self::portfolios::Portfolios;
use self::preserved::Preserved;
use crate::hashing::{self, Children, Leaf};
use crate::memory::{Arena, prefetch, prefetch_unaligned};
use crate::portfolio::{Portfolio, amount_among};

/// Levels of the tree above the leaves.
pub(crate) const HEIGHT: usize = 6;
pub(crate) const LEAVES: usize = ARITY.pow(HEIGHT as u32);
pub(crate) const ACCOUNTS: usize = LEAVES * PER_LEAF;

const RECORDS_LEN: usize = LEAVES * size_of::<Leaf>();
/// So many portfolios are hashed together, which fill the batches and still fit the cache.
const HASHED_TOGETHER: usize = 128;
pub(crate) const CASH: u32 = AssetId::CASH.0 as u32;

pub(crate) struct Segment {
    /// The records, and then each level's digests from the leaves' to the root.
    memory: BytesMut,
    /// For the records that say [`MANY`].
    portfolios: Portfolios,
    /// While a snapshot still needs this segment: the accounts that have changed, as they were.
    preserved: Option<Preserved>,
}

/// A copy of an account in the form in which it is stored, which is much quicker to take than an [`Account`].
pub(crate) struct Image {
    record: [u8; 64],
    portfolio: Option<Box<[Slot]>>,
}

impl Segment {
    pub(crate) fn new(arena: &Arena) -> Self {
        Self {
            memory: arena.take(level_start(HEIGHT) + 32),
            portfolios: Portfolios::new(arena),
            preserved: None,
        }
    }

    pub(crate) fn clear(&mut self) {
        self.memory.fill(0);
        self.portfolios.clear();
    }

    #[inline]
    pub(crate) fn record(&self, offset: u16) -> &[u8; 64] {
        &self.memory.as_chunks().0[usize::from(offset)]
    }

    #[inline]
    fn record_mut(&mut self, offset: u16) -> &mut [u8; 64] {
        &mut self.memory.as_chunks_mut().0[usize::from(offset)]
    }

    #[inline]
    pub(crate) fn standing(&self, offset: u16) -> Standing {
        standing_in(self.record(offset))
    }

    pub(crate) fn set_standing(&mut self, offset: u16, standing: Standing) {
        let record = self.record_mut(offset);
        record[..FLAGS_AT].copy_from_slice(&(standing.member.0 as u32).to_le_bytes());
        record[FLAGS_AT] = standing.flags();
    }

    #[inline]
    pub(crate) fn balance(&self, offset: u16, asset: u32) -> u64 {
        let record = self.record(offset);
        if asset == CASH {
            cash_in(record)
        } else if record[COUNT_AT] == MANY {
            self.portfolios.of(offset).get(asset)
        } else {
            amount_among(record[SECURITIES_AT..].as_chunks().0, asset)
        }
    }

    /// Returns whether this changed a portfolio, which then needs [`rehash_portfolios`].
    #[inline]
    pub(crate) fn set_balance(&mut self, offset: u16, asset: u32, amount: u64) -> bool {
        let record = self.record_mut(offset);
        if asset == CASH {
            record[CASH_AT..SECURITIES_AT].copy_from_slice(&amount.to_le_bytes());
            return false;
        }
        if record[COUNT_AT] != MANY && set_inline(record, asset, amount) {
            return false;
        }
        self.set_in_portfolio(offset, asset, amount)
    }

    fn set_in_portfolio(&mut self, offset: u16, asset: u32, amount: u64) -> bool {
        let record: &mut [u8; 64] = &mut self.memory.as_chunks_mut().0[usize::from(offset)];
        if record[COUNT_AT] != MANY {
            record[COUNT_AT] = MANY;
            let slots = record[SECURITIES_AT..].as_chunks().0.to_vec();
            record[SECURITIES_AT..].fill(0);
            self.portfolios.insert(offset, Portfolio::new(slots));
        }
        let portfolio = self.portfolios.of_mut(offset);
        portfolio.set(asset, amount);
        if portfolio.len() > INLINE {
            return true;
        }
        record[COUNT_AT] = INLINE as u8;
        record[SECURITIES_AT..].copy_from_slice(portfolio.slots().as_flattened());
        self.portfolios.remove(offset);
        false
    }

    #[inline]
    fn portfolio(&self, offset: u16) -> Option<&Portfolio> {
        (self.record(offset)[COUNT_AT] == MANY).then(|| self.portfolios.of(offset))
    }

    pub(crate) fn image(&self, offset: u16) -> Image {
        let portfolio = self.portfolio(offset).map(|portfolio| portfolio.slots().into());
        Image { record: *self.record(offset), portfolio }
    }

    /// Fills a record that was empty. The account's ids must fit 32 bits.
    pub(crate) fn insert(&mut self, offset: u16, account: &Account) {
        let &Account { member, frozen, needs_consent, .. } = account;
        self.set_standing(offset, Standing { member, frozen, needs_consent });
        for &Holding { asset, amount } in &account.holdings {
            self.set_balance(offset, asset.0 as u32, amount.saturating_sub(account.on_hold(asset)));
        }
        for &Holding { asset, amount } in &account.held {
            self.set_balance(offset, asset.0 as u32 | HELD, amount);
        }
    }

    /// Starts or stops keeping accounts as they are now.
    pub(crate) fn set_preserving(&mut self, preserving: bool) {
        self.preserved = preserving.then(Preserved::new);
    }

    /// Must come before any change to the account.
    #[inline]
    pub(crate) fn preserve(&mut self, offset: u16) {
        if self.preserved.as_ref().is_some_and(|preserved| preserved.lacks(offset)) {
            let image = self.image(offset);
            self.preserved.get_or_insert_with(Preserved::new).add(offset, image);
        }
    }

    #[inline]
    pub(crate) fn leaf(&self, index: usize) -> &Leaf {
        &self.memory.as_chunks().0[index]
    }

    /// The digests, one level down, that make up a node.
    #[inline]
    pub(crate) fn children(&self, level: usize, index: usize) -> &Children {
        &self.memory[level_start(level - 1)..].as_chunks().0[index]
    }

    #[inline]
    pub(crate) fn digest_mut(&mut self, level: usize, index: usize) -> &mut [u8; 32] {
        &mut self.memory[level_start(level)..].as_chunks_mut().0[index]
    }

    pub(crate) fn root(&self) -> Digest {
        Digest(self.memory[level_start(HEIGHT)..].as_chunks().0[0])
    }

    /// Builds the tree over the first `len` accounts.
    pub(crate) fn hash_all(&mut self, len: usize) {
        let many = (0..len as u16).filter(|&offset| self.record(offset)[COUNT_AT] == MANY);
        let places: Vec<_> = many.map(|offset| (0, offset)).collect();
        rehash_portfolios(std::slice::from_mut(self), &places);
        let mut width = len.div_ceil(PER_LEAF);
        for level in 0..=HEIGHT {
            let digests = match level {
                0 => hashing::leaves(&(0..width).map(|index| self.leaf(index)).collect::<Vec<_>>()),
                _ => hashing::nodes(
                    &(0..width).map(|index| self.children(level, index)).collect::<Vec<_>>(),
                ),
            };
            self.memory[level_start(level)..][..32 * width].copy_from_slice(digests.as_flattened());
            width = width.div_ceil(ARITY);
        }
    }

    /// Erases the digests that cover none of the first `len` accounts.
    pub(crate) fn clear_tree_beyond(&mut self, len: usize) {
        for level in 0..=HEIGHT {
            let width = LEAVES / ARITY.pow(level as u32);
            let kept = len.div_ceil(ACCOUNTS / width);
            self.memory[level_start(level)..][32 * kept..32 * width].fill(0);
        }
    }

    /// The siblings on the way from a leaf to the segment's root.
    pub(crate) fn siblings(&self, leaf: usize) -> impl Iterator<Item = [Digest; ARITY - 1]> {
        (0..HEIGHT).map(move |level| {
            let index = leaf / ARITY.pow(level as u32);
            let digests = self.children(level + 1, index / ARITY).as_chunks().0;
            std::array::from_fn(|nth| Digest(digests[nth + usize::from(nth >= index % ARITY)]))
        })
    }
}

impl Image {
    pub(crate) fn account(&self) -> Account {
        let Self { record, portfolio } = self;
        let Standing { member, frozen, needs_consent } = standing_in(record);
        let slots = portfolio.as_deref().unwrap_or(record[SECURITIES_AT..].as_chunks().0);
        let holding = |slot: &Slot| Holding {
            asset: AssetId((asset_in(slot) & !HELD).into()),
            amount: amount_in(slot),
        };
        let is_held = |slot: &&Slot| asset_in(slot) >= HELD;
        let mut holdings = Vec::with_capacity(1 + slots.len());
        holdings.push(Holding { asset: AssetId::CASH, amount: cash_in(record) });
        holdings.extend(slots.iter().filter(|slot| !is_held(slot)).map(holding));
        holdings.retain(|it| it.amount > 0);
        let held = Vec::from_iter(slots.iter().filter(is_held).map(holding));
        if !held.is_empty() {
            holdings.extend(&held);
            holdings.sort_by_key(|it| it.asset);
            holdings.dedup_by(|next, first| {
                let is_same = next.asset == first.asset;
                first.amount += if is_same { next.amount } else { 0 };
                is_same
            });
        }
        Account { member, frozen, needs_consent, holdings, held }
    }
}

#[inline]
fn standing_in(record @ &[a, b, c, d, ..]: &[u8; 64]) -> Standing {
    Standing::with_flags(PartyId(u32::from_le_bytes([a, b, c, d]).into()), record[FLAGS_AT])
}

#[inline]
fn cash_in(record: &[u8; 64]) -> u64 {
    u64::from_le_bytes(*record[CASH_AT..].first_chunk().expect("a record has cash"))
}

/// Brings into the cache what it takes to reach these balances: a segment, an offset and an asset.
#[inline]
pub(crate) fn prefetch_balances<'a>(balances: impl Iterator<Item = (&'a Segment, u16, u32)>) {
    let mut securities = Vec::with_capacity(128);
    for (segment, offset, asset) in balances {
        prefetch(segment.record(offset));
        if asset != CASH {
            securities.push((segment, offset, asset));
        }
    }
    // Most accounts have no portfolio, and a position is one more line from memory.
    securities.retain(|&(segment, offset, _)| segment.record(offset)[COUNT_AT] == MANY);
    securities
        .iter()
        .for_each(|&(segment, offset, _)| segment.portfolios.prefetch_position(offset));
    let walks = securities
        .into_iter()
        .map(|(segment, offset, asset)| (segment.portfolios.of(offset), asset))
        .inspect(|&(portfolio, _)| prefetch_unaligned(portfolio));
    Portfolio::prefetch(walks.collect());
}

/// Writes the digests of the portfolios at these places, a segment and an offset, into their records.
pub(crate) fn rehash_portfolios(segments: &mut [Segment], places: &[(usize, u16)]) {
    for places in places.chunks(HASHED_TOGETHER) {
        for &(segment, offset) in places {
            prefetch(segments[segment].record(offset));
            segments[segment].portfolios.prefetch_position(offset);
        }
        // One that has shrunk since it changed may have gone back into its record.
        let mut places = places.to_vec();
        places.retain(|&(segment, offset)| {
            segments[segment].portfolio(offset).map(prefetch_unaligned).is_some()
        });
        // They leave their lists meanwhile, so that all can be borrowed at once.
        let mut taken = Vec::from_iter(places.iter().map(|&(segment, offset)| {
            std::mem::replace(
                segments[segment].portfolios.of_mut(offset),
                Portfolio::Page(Vec::new()),
            )
        }));
        let digests = Portfolio::digests(taken.iter_mut().collect());
        for ((segment, offset), portfolio, digest) in itertools::izip!(places, taken, digests) {
            segments[segment].record_mut(offset)[SECURITIES_AT..][..32].copy_from_slice(&digest);
            *segments[segment].portfolios.of_mut(offset) = portfolio;
        }
    }
}

/// Where a level's digests start. Level 0 has the leaves'.
#[inline]
const fn level_start(level: usize) -> usize {
    RECORDS_LEN + 32 * (LEAVES - (LEAVES >> (2 * level))) * ARITY / (ARITY - 1)
}

/// Sets a security in the record itself. Returns false if there is no room.
#[inline]
fn set_inline(record: &mut [u8; 64], asset: u32, amount: u64) -> bool {
    let count = usize::from(record[COUNT_AT]);
    let slots: &mut [Slot] = record[SECURITIES_AT..].as_chunks_mut().0;
    let at = slots[..count].iter().take_while(|slot| asset_in(slot) < asset).count();
    match (at < count && asset_in(&slots[at]) == asset, amount > 0) {
        (true, true) => slots[at] = record::slot(asset, amount),
        (true, false) => {
            slots.copy_within(at + 1.., at);
            slots[INLINE - 1] = Slot::default();
            record[COUNT_AT] -= 1;
        }
        (false, true) if count == INLINE => return false,
        (false, true) => {
            slots.copy_within(at..count, at + 1);
            slots[at] = record::slot(asset, amount);
            record[COUNT_AT] += 1;
        }
        (false, false) => {}
    }
    true
}
