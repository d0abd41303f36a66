//! The workloads with obligations: a venue's flow, and all that can be done to them among few accounts.

use rand::{RngExt, seq::IndexedRandom};
use tallyrun_protocol::{
    AccountId, Amounts, Appointment, AssetId, Booking, Dated, DatedEnd, DatedInstruction, Digest,
    Entry, Instruction, NewMark, PartyId, SettlementLeg, SettlementSet, Side, Timestamp, TradeId,
    Transaction, Waiver,
    development::{MARKET_ACCOUNTS, SECURITIES, VENUE, member_of},
};

use super::{Draft, Signer, Workload};
use crate::market::MARKET_ACCOUNT;

/// With each security, these make a million nets against the house.
const SETTLEMENT_ACCOUNTS: u64 = 1_000;
/// How many of the latest trades and dated instructions `clearing` goes back to.
const RECENT: usize = 200;

/// What `clearing` has sent lately, whatever became of it.
#[derive(Default)]
pub(super) struct Sent {
    sides: Vec<DatedInstruction>,
    /// Each with the id of the obligation that it would go into. The second list is as the last block left the first.
    trades: Vec<(Digest, Booking)>,
    earlier_trades: Vec<(Digest, Booking)>,
}

impl Sent {
    pub(super) fn begin_block(&mut self) {
        self.sides.drain(..self.sides.len().saturating_sub(RECENT));
        self.trades.drain(..self.trades.len().saturating_sub(RECENT));
        self.earlier_trades.append(&mut self.trades);
        self.earlier_trades.drain(..self.earlier_trades.len().saturating_sub(3 * RECENT));
    }
}

impl Workload {
    /// Each trade is a linked pair: the house buys from the seller, and sells to the buyer.
    pub(super) fn booked_envelope(&mut self, len: usize) -> Draft {
        let accounts = MARKET_ACCOUNTS..self.accounts.min(MARKET_ACCOUNTS + SETTLEMENT_ACCOUNTS);
        let settle_at = Timestamp((self.time.day() + 2) * Timestamp::DAY_MS);
        let mut entries = Vec::with_capacity(len + 1);
        while entries.len() < len {
            let [seller, buyer] =
                [(); 2].map(|()| AccountId(self.rng.random_range(accounts.clone())));
            let (asset, quantity) =
                (AssetId(self.rng.random_range(1..=SECURITIES)), self.rng.random_range(1..500));
            let (currency, cash) = (AssetId::CASH, quantity * self.rng.random_range(5_000..5_100));
            for (from, to) in [(seller, MARKET_ACCOUNT), (MARKET_ACCOUNT, buyer)] {
                let booking = Booking { from, to, asset, quantity, currency, cash, settle_at };
                let linked = to == MARKET_ACCOUNT && entries.len() + 1 < len;
                entries.push(Entry { linked, ..Entry::new(Transaction::Book(booking.into())) });
            }
        }
        entries.truncate(len);
        Draft { signers: vec![Signer::Party(VENUE)], entries }
    }

    pub(super) fn clearing_transaction(&mut self, member: PartyId) -> Transaction {
        loop {
            let drawn = match self.rng.random_range(0..100) {
                _ if self.rng.random_ratio(1, 4 * self.upkeep_every) => {
                    let (books, settles) =
                        (self.rng.random_ratio(4, 5), self.rng.random_ratio(4, 5));
                    Transaction::Appoint(Appointment {
                        member,
                        venue: VENUE,
                        books,
                        settles,
                        currency: self.currency(),
                    })
                }
                0..25 => {
                    let booking = self.any_trade(member);
                    self.sent.trades.push((booking.net(), booking));
                    Transaction::Book(booking.into())
                }
                25..55 => Transaction::InstructDated(self.dated_side(member).into()),
                55..90 => Transaction::Settle(self.set()),
                _ => Transaction::Waive(self.waiver(member).into()),
            };
            if drawn.check().is_ok() {
                return drawn;
            }
        }
    }

    fn currency(&mut self) -> AssetId {
        if self.rng.random_ratio(4, 5) { AssetId::CASH } else { self.mixed_asset() }
    }

    fn any_trade(&mut self, member: PartyId) -> Booking {
        let other = PartyId(self.rng.random_range(14..24));
        let mut accounts = [member, other].map(|member| self.mixed_account(member));
        accounts.rotate_left(self.rng.random_range(0..2));
        let [from, to] = accounts;
        let quantity = 1 << self.rng.random_range(0..10);
        let cash = (1 << self.rng.random_range(0..27)) + self.rng.random_range(0..2);
        let settle_at = if self.rng.random() { self.time + 100 } else { self.mixed_time() };
        Booking {
            from,
            to,
            asset: self.mixed_asset(),
            quantity,
            currency: self.currency(),
            cash,
            settle_at,
        }
    }

    /// A new one, an amendment, or an answer that may differ.
    fn dated_side(&mut self, member: PartyId) -> DatedInstruction {
        let Booking { asset, quantity, currency, cash, settle_at, .. } = self.any_trade(member);
        let account = self.mixed_account(member);
        let recent = || self.sent.sides.iter().rev().take(RECENT).copied();
        let own = recent().find(|side| side.instruction.member == member);
        let waiting = recent().find(|side| side.instruction.counterparty == member);
        let side = match (self.rng.random_range(0..20), own, waiting) {
            (0..2, Some(DatedInstruction { instruction, dated }), _) => {
                Instruction { quantity, ..instruction }
                    .dated(Dated { revision: self.rng.random(), ..dated })
            }
            (kind @ 2..13, _, Some(first @ DatedInstruction { instruction, mut dated })) => {
                let end =
                    DatedEnd::Matched { other_account: account, netted: dated.nets_at(self.time) };
                self.sent
                    .trades
                    .extend(first.obligation(end).map(|id| (id, first.trade_with(account))));
                dated.currency = if kind == 2 { currency } else { dated.currency };
                dated.settle_at = if kind == 3 { settle_at } else { dated.settle_at };
                let (side, counterparty) = (Side::Receive, instruction.member);
                return Instruction { member, side, account, counterparty, ..instruction }
                    .dated(dated);
            }
            _ => {
                let (counterparty, valid_until) =
                    (PartyId(self.rng.random_range(14..24)), self.mixed_time());
                let trade = TradeId::dated(self.rng.random_range(0..1_000), self.mixed_time())
                    .expect("a valid id");
                let (side, hold) = (Side::Deliver, false);
                let (net, whole) = (self.rng.random(), self.rng.random_ratio(1, 5));
                let instruction = Instruction {
                    member,
                    side,
                    account,
                    counterparty,
                    asset,
                    quantity,
                    cash,
                    trade,
                    valid_until,
                    hold,
                };
                instruction.dated(Dated {
                    settle_at,
                    currency,
                    net,
                    whole,
                    revision: 0,
                    withheld: false,
                })
            }
        };
        self.sent.sides.push(side);
        side
    }

    fn set(&mut self) -> SettlementSet {
        let count = *[1, 1, 1, 1, 2, 2, 3, 8].choose(&mut self.rng).expect("the list is not empty");
        let leg = |_| {
            let chosen = self.sent.earlier_trades.choose(&mut self.rng);
            let part = (1 << self.rng.random_range(0..10)) * u64::from(self.rng.random_ratio(1, 3));
            SettlementLeg { obligation: chosen.map_or(Digest::ZERO, |&(id, _)| id), part }
        };
        SettlementSet { legs: (0..count).map(leg).collect() }
    }

    fn waiver(&mut self, member: PartyId) -> Waiver {
        let is_own = |(_, trade): &&(Digest, Booking)| {
            [trade.from, trade.to].map(member_of).contains(&member)
        };
        let chosen =
            self.sent.earlier_trades.iter().filter(is_own).nth(self.rng.random_range(0..8));
        let (obligation, Amounts { quantity, cash }) =
            chosen.map(|(id, trade)| (*id, trade.amounts())).unwrap_or_default();
        let mark = match self.rng.random_range(0..8) {
            0..2 => NewMark::None,
            2 => NewMark::Stopped,
            kind => NewMark::Waived { quantity, cash, last: kind == 3 },
        };
        Waiver { member, obligation, mark }
    }
}
