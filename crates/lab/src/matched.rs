//! The `market` workload as brokers send it: each trade as two instructions, by two members.
//!
//! What becomes of one draw of the workload is a *story*. A transfer is sent as it is. A trade begins
//! with one side's instruction, and mostly ends with the other's. Otherwise that differs in a term, or
//! the first is cancelled, or nothing follows; and then the first expires.

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use tallyrun_protocol::{
    AccountId, AssetId, Instruction, PartyId, Side, Timestamp, TradeId, Transaction,
    development::{MARKET_ACCOUNTS, MEMBERS, member_of},
};

use crate::{market::MARKET_ACCOUNT, trace};

/// Times are in seconds, and the rest are shares of all trades.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Matched {
    pub most_apart: f64,
    pub mismatched: f64,
    pub cancelled: f64,
    pub abandoned: f64,
    /// From the end of the story.
    pub validity: f64,
    /// From when a trade's first side is meant to be sent to the date in its id, if that is to have one.
    pub send_within: Option<f64>,
    /// Instructions that are given before this time and abandoned are all valid until it instead.
    pub all_expire_at: Option<f64>,
}

impl Default for Matched {
    fn default() -> Self {
        Self {
            most_apart: 2.0,
            mismatched: 0.01,
            cancelled: 0.01,
            abandoned: 0.01,
            validity: 8.0,
            send_within: None,
            all_expire_at: None,
        }
    }
}

/// A transfer or a trade, and what is to become of it.
pub struct Story {
    terms: Terms,
    first: (PartyId, Act),
    second: Option<(PartyId, Act)>,
    apart_us: u64,
    settings: Matched,
}

/// One transaction of a story. A run keeps some seconds of these, so it is small and flat.
#[derive(Clone, Copy)]
pub struct Message {
    pub at_us: u64,
    pub member: PartyId,
    act: Act,
    terms: Terms,
    /// When the story's last message is sent.
    last_us: u64,
    valid_until_ms: u32,
    date_ms: Option<u32>,
}

#[derive(Clone, Copy)]
struct Terms {
    number: u32,
    from: u32,
    to: u32,
    asset: u16,
    quantity: u16,
    cash: u32,
    hold: bool,
}

#[derive(Clone, Copy)]
enum Act {
    Transfer,
    Instruct(Side, Option<Term>),
    Cancel(Side),
}

/// The one in which an instruction differs from the trade.
#[derive(Clone, Copy, PartialEq)]
enum Term {
    Side,
    Asset,
    Quantity,
    Cash,
}

impl Matched {
    /// `drawn` is from the `market` workload, and `number` is different for each.
    pub fn story(&self, drawn: Transaction, number: u64, rng: &mut ChaCha8Rng) -> Story {
        let terms = |from: AccountId, to: AccountId, asset: AssetId, quantity, cash, hold| Terms {
            number: number as u32,
            from: from.0 as u32,
            to: to.0 as u32,
            asset: asset.0 as u16,
            quantity: quantity as u16,
            cash: cash as u32,
            hold,
        };
        let (terms, first, second) = match drawn {
            Transaction::Trade { mut from, mut to, asset, quantity, cash } => {
                // Three trades in ten are the market account's, and so half of all have holds.
                let hold = [from, to].contains(&MARKET_ACCOUNT) || rng.random_ratio(2, 7);
                if member_of(from) == member_of(to) {
                    let other = if from == MARKET_ACCOUNT { &mut from } else { &mut to };
                    *other = neighbour(*other);
                }
                let mut sides = [(member_of(from), Side::Deliver), (member_of(to), Side::Receive)];
                sides.rotate_left(rng.random_range(0..2));
                let [(first, first_side), (second, second_side)] = sides;
                let term =
                    [Term::Side, Term::Asset, Term::Quantity, Term::Cash][rng.random_range(0..4)];
                let fate: f64 = rng.random();
                let second = if fate < self.abandoned {
                    None
                } else if fate < self.abandoned + self.cancelled {
                    Some((first, Act::Cancel(first_side)))
                } else {
                    let differs = fate < self.abandoned + self.cancelled + self.mismatched;
                    Some((second, Act::Instruct(second_side, differs.then_some(term))))
                };
                (
                    terms(from, to, asset, quantity, cash, hold),
                    (first, Act::Instruct(first_side, None)),
                    second,
                )
            }
            Transaction::Transfer { from, to, asset, quantity } => (
                terms(from, to, asset, quantity, 0_u64, false),
                (trace::sender(&drawn), Act::Transfer),
                None,
            ),
            _ => unreachable!("the market workload has only trades and transfers"),
        };
        let most_apart_us = if second.is_some() { (self.most_apart * 1e6) as u64 } else { 0 };
        Story {
            terms,
            first,
            second,
            apart_us: rng.random_range(0..=most_apart_us),
            settings: *self,
        }
    }
}

/// An account of the next or the previous member, and of the same sort.
fn neighbour(account: AccountId) -> AccountId {
    let is_first_of_its_sort = [0, MARKET_ACCOUNTS].contains(&account.0);
    let neighbour = AccountId(if is_first_of_its_sort { account.0 + 1 } else { account.0 - 1 });
    debug_assert_ne!(neighbour.0 % MEMBERS, account.0 % MEMBERS);
    neighbour
}

impl Story {
    pub fn starting_at(self, first_us: u64) -> impl Iterator<Item = Message> {
        let last_us = first_us + self.apart_us;
        self.between(first_us, last_us)
    }

    /// One that would start before time 0 is shortened, in such a way that they do not all start at 0.
    pub fn ending_at(self, last_us: u64) -> impl Iterator<Item = Message> {
        let first_us = last_us - self.apart_us % (last_us + 1);
        self.between(first_us, last_us)
    }

    fn between(self, first_us: u64, last_us: u64) -> impl Iterator<Item = Message> {
        let Self {
            terms,
            first,
            second,
            settings: Matched { validity, send_within, all_expire_at, .. },
            ..
        } = self;
        let last = last_us as f64 / 1e6;
        let together = all_expire_at.filter(|&at| second.is_none() && last < at);
        let valid_until_ms = (together.unwrap_or(last + validity) * 1e3) as u32;
        let message = move |at_us, (member, act)| Message {
            at_us,
            member,
            act,
            terms,
            last_us,
            valid_until_ms,
            date_ms: send_within.map(|seconds| (first_us / 1_000) as u32 + (seconds * 1e3) as u32),
        };
        [message(first_us, first)].into_iter().chain(second.map(|second| message(last_us, second)))
    }
}

impl Message {
    /// `start` is the time from which the story's times count.
    pub fn transaction(&self, start: Timestamp) -> Transaction {
        let Terms { number, from, to, asset, quantity, cash, hold } = self.terms;
        let (from, to) = (AccountId(from.into()), AccountId(to.into()));
        let (asset, quantity, cash) = (u64::from(asset), u64::from(quantity), u64::from(cash));
        let instruction = |side, wrong: Option<Term>| {
            let name = format!("{number}-{}", self.last_us);
            let trade = match self.date_ms {
                Some(ms) => TradeId::dated(name, start + ms.into()).expect("a valid id"),
                None => name.parse().expect("a valid id"),
            };
            let error = |term| u64::from(wrong == Some(term));
            let (account, other, opposite) = match side {
                Side::Deliver => (from, to, Side::Receive),
                Side::Receive => (to, from, Side::Deliver),
            };
            Instruction {
                member: self.member,
                side: if wrong == Some(Term::Side) { opposite } else { side },
                account,
                counterparty: member_of(other),
                asset: AssetId(if wrong == Some(Term::Asset) {
                    1 + asset % 7 + 7 * u64::from(asset < 8)
                } else {
                    asset
                }),
                quantity: quantity + error(Term::Quantity),
                cash: cash + error(Term::Cash),
                trade,
                valid_until: start + self.valid_until_ms.into(),
                hold,
            }
        };
        match self.act {
            Act::Transfer => Transaction::Transfer { from, to, asset: AssetId(asset), quantity },
            Act::Instruct(side, wrong) => Transaction::Instruct(instruction(side, wrong).into()),
            Act::Cancel(side) => Transaction::Cancel(instruction(side, None).cancellation().into()),
        }
    }
}

/// When the later instruction of this trade was meant to be sent. The trade's id says so.
pub fn later_us(trade: &TradeId) -> Option<u64> {
    trade.as_str().split(['-', '@']).nth(1)?.parse().ok()
}

/// Makes the times of a transaction that counts them from 0 count from `start`.
pub fn postpone(transaction: &mut Transaction, start: Timestamp) {
    let trade = match transaction {
        Transaction::Instruct(instruction) => {
            instruction.valid_until = start + instruction.valid_until.0;
            &mut instruction.trade
        }
        Transaction::Cancel(cancellation) => &mut cancellation.trade,
        _ => return,
    };
    if let (Some((name, _)), Some(date)) = (trade.as_str().split_once('@'), trade.date()) {
        *trade = TradeId::dated(name, start + date.0).expect("a valid id");
    }
}
