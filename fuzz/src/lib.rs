//! Random bytes rarely get past a hash or a signature, so most targets damage something valid.

use libfuzzer_sys::arbitrary::{self, Arbitrary};
use tallyrun_executor::Executor;
use tallyrun_protocol::{
    AccountId, AssetId, Block, BlockBody, Booking, Committee, Digest, Entry, Envelope, Genesis,
    LineTerms, Note, Once, PartyId, Pledge, PriceUpdate, Quote, Timestamp, Transaction, Turn,
    development, validity::genesis_block,
};
use tallyrun_state::State;

/// Positions wrap around, so that every edit applies to any bytes.
#[derive(Arbitrary, Clone, Debug)]
pub enum Edit {
    Flip { at: u32, mask: u8 },
    Splice { at: u32, removed: u8, added: Vec<u8> },
    Truncate { at: u32 },
}

impl Edit {
    pub fn apply(&self, bytes: &mut Vec<u8>) {
        let (Self::Flip { at, .. } | Self::Splice { at, .. } | Self::Truncate { at }) = self;
        let (at, len) = (*at as usize % bytes.len().max(1), bytes.len());
        match self {
            Self::Flip { mask, .. } => bytes.iter_mut().skip(at).take(1).for_each(|it| *it ^= mask),
            Self::Splice { removed, added, .. } => {
                bytes.splice(at..len.min(at + usize::from(*removed)), added.iter().copied());
            }
            Self::Truncate { .. } => bytes.truncate(at),
        }
    }
}

pub fn edited(mut bytes: Vec<u8>, edits: &[Edit]) -> Vec<u8> {
    edits.iter().for_each(|edit| edit.apply(&mut bytes));
    bytes
}

pub fn genesis(validators: u16) -> Genesis {
    development::genesis(validators, 120, Timestamp(1_000_000))
}

/// Executes a block that adds a series, a used id, a price, a line and a trade. A line counts from the next
/// block on, so only a second call adds a pledge.
pub fn add_guards_and_cover(genesis: &Genesis, state: &mut State) {
    let (height, time) = (state.checkpoint().height + 1, state.checkpoint().time + 1);
    let (house, debtor, until) = (PartyId(9), PartyId(0), time + Timestamp::DAY_MS);
    let (from, to, asset, currency) = (AccountId(0), AccountId(9), AssetId(1), AssetId::CASH);
    let name = format!("NAME-{height}");
    let (after, note) = (Digest::ZERO, Note::default());
    let turn = Turn { party: house, name: name.parse().unwrap(), after, note };
    let once = Once { party: house, id: name.parse().unwrap(), until };
    let quotes = vec![Quote { asset: currency, bid: 1, ask: 1, pledge_limit: 1_000 }];
    let (number, good_until, remove) = (height.0, until, Vec::new());
    let prices = PriceUpdate { member: house, number, good_until, quotes, remove };
    let line = LineTerms { member: house, other: debtor, credit: Some(1 << 70), existing: false };
    let pledge = Pledge { account: from, creditor: house, asset: currency, quantity: 5 };
    let trade = Booking { from, to, asset, quantity: 1, currency, cash: 1, settle_at: until };
    let transactions = [
        Transaction::Transfer { from, to, asset: currency, quantity: 1 },
        Transaction::Prices(prices.into()),
        Transaction::Line(line.into()),
        Transaction::Book(trade.into()),
    ];
    let pledge = (height.0 > 1).then(|| Transaction::Pledge(pledge.into()));
    let others = transactions.into_iter().chain(pledge).map(Entry::new);
    let entries = [turn.entry(), once.entry()].into_iter().chain(others);
    let keys = [house, debtor].map(development::party_key);
    let envelope = Envelope::sign(genesis.network(), time, 0, entries.collect(), &keys.each_ref());
    let first = genesis_block(genesis, &Committee::new(genesis).unwrap());
    let block = Block::new(BlockBody { height, time, ..BlockBody::clone(&first) });
    let executed = state.execute(&block, &[], [&envelope.unwrap()], &Executor::serial());
    let outcomes = &executed.results[0].outcomes;
    assert!(outcomes.iter().all(|outcome| !outcome.is_failure()), "{outcomes:?}");
}
