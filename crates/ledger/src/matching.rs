//! Which instruction meets which, worked out so that they can run in parallel.
//!
//! A trade goes through three stages: its id is unused, one side is pending, the id is used. Before a
//! block runs, the stage of each trade that it names is looked up among the kept instructions, which
//! stay as they are until the block has run. Most trades are named once in a block, and then that is
//! all: the transaction depends on no other, except through balances.
//!
//! A trade that is named more than once gets a scratch counter for its stage. Each of its transactions
//! reads the counter, *expecting* the stage that follows if the earlier ones do not fail for want of
//! funds or authority. So two sides in one block run once each, unless the first does fail.

use std::hash::BuildHasher;

use hashbrown::{HashTable, hash_table::Entry};
use tallyrun_executor::{Team, View};
use tallyrun_protocol::api::PendingSide;
use tallyrun_protocol::{
    Cancellation, Dated, DatedInstruction, Height, Instruction, Outcome, Reference, Timestamp,
    Transaction,
};

use crate::movement::{Failure, require};
use crate::{Balance, Books, TradeKey};

/// The fewest steps that are worth handing to a thread.
pub(crate) const LEAST_PIECE: usize = 256;

#[derive(Clone, Copy)]
pub(crate) enum Request<'a> {
    Instruct(&'a Instruction),
    InstructDated(&'a DatedInstruction),
    Cancel(&'a Cancellation),
}

impl<'a> Request<'a> {
    #[inline]
    pub(crate) fn of(transaction: &'a Transaction) -> Option<Self> {
        match transaction {
            Transaction::Instruct(instruction) => Some(Self::Instruct(instruction)),
            Transaction::InstructDated(side) => Some(Self::InstructDated(side)),
            Transaction::Cancel(cancellation) => Some(Self::Cancel(cancellation)),
            Transaction::Transfer { .. }
            | Transaction::Trade { .. }
            | Transaction::Sweep { .. }
            | Transaction::OpenAccount { .. }
            | Transaction::Freeze { .. }
            | Transaction::Unfreeze { .. }
            | Transaction::CreateAsset { .. }
            | Transaction::Issue { .. }
            | Transaction::Redeem { .. }
            | Transaction::Propose { .. }
            | Transaction::RotateKey { .. }
            | Transaction::GrantMandate { .. }
            | Transaction::RevokeMandate { .. }
            | Transaction::Approve { .. }
            | Transaction::Withdraw { .. }
            | Transaction::SetRecoveryKey { .. }
            | Transaction::ReplaceCredentials { .. }
            | Transaction::DeclareProtocol { .. }
            | Transaction::Book(_)
            | Transaction::Settle(_)
            | Transaction::Waive(_)
            | Transaction::Appoint(_) => None,
        }
    }

    fn trade(self) -> TradeKey {
        match self {
            Self::Instruct(instruction) => TradeKey::of(instruction.cancellation()),
            Self::InstructDated(side) => TradeKey::of(side.instruction.cancellation()),
            Self::Cancel(cancellation) => TradeKey::of(*cancellation),
        }
    }
}

/// An instruction, with its further terms if it is dated.
pub(crate) type Terms<'a> = (&'a Instruction, Option<&'a Dated>);

/// An instruction or a cancellation, at its place in the block.
#[derive(Clone, Copy)]
pub(crate) struct Step<'a> {
    pub request: Request<'a>,
    pub reference: &'a Reference,
    pub group: usize,
    /// In the envelope.
    pub position: u16,
    /// In the block.
    pub index: u32,
}

impl<'a> Step<'a> {
    #[inline]
    pub(crate) fn terms(&self) -> Terms<'a> {
        match self.request {
            Request::Instruct(instruction) => (instruction, None),
            Request::InstructDated(side) => (&side.instruction, Some(&side.dated)),
            Request::Cancel(_) => unreachable!("a cancellation is never kept"),
        }
    }

    #[inline]
    pub(crate) fn is_dated(&self) -> bool {
        matches!(self.request, Request::InstructDated(_))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stage {
    Unused,
    Pending(Source),
    Used,
}

/// Where a pending instruction is to be found.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Source {
    /// It was kept before the block, for the trade at this position.
    Kept(u32),
    /// It is the transaction with this index in the current block.
    Block(u32),
}

impl Stage {
    fn to_counter(self) -> u64 {
        match self {
            Self::Unused => 0,
            Self::Used => 1,
            Self::Pending(Source::Kept(trade)) => 2 | u64::from(trade) << 2,
            Self::Pending(Source::Block(index)) => 3 | u64::from(index) << 2,
        }
    }

    fn from_counter(value: u64) -> Self {
        match value & 3 {
            0 => Self::Unused,
            1 => Self::Used,
            2 => Self::Pending(Source::Kept((value >> 2) as u32)),
            _ => Self::Pending(Source::Block((value >> 2) as u32)),
        }
    }
}

/// What a step does to its trade, unless it fails for another reason.
#[derive(Clone, Copy)]
pub(crate) enum Move<'a> {
    Wait(&'a Instruction),
    Amend(Source, &'a Instruction),
    Match(Source, &'a Instruction),
    Cancel(Source),
}

impl Move<'_> {
    pub(crate) fn leads_to(self, step: &Step<'_>) -> Stage {
        match self {
            Self::Wait(_) | Self::Amend(..) => Stage::Pending(Source::Block(step.index)),
            Self::Match(..) | Self::Cancel(_) => Stage::Used,
        }
    }
}

/// A trade that the block names.
pub(crate) struct Trade {
    pub key: TradeKey,
    pub before_block: Stage,
    /// Its place in [`Matching::found`], if that stage is the pending one.
    pending: (u32, u32),
    /// Only if it is named more than once.
    counter: Option<Balance>,
}

#[derive(Default)]
pub(crate) struct Matching<'a> {
    height: Height,
    pub now: Timestamp,
    /// In the block's order.
    pub steps: Vec<Step<'a>>,
    pub trades: Vec<Trade>,
    /// The pending instructions that each thread found.
    found: Vec<Vec<PendingSide>>,
    /// For each step, the position of its trade and the stage in which it will probably find it.
    forecasts: Vec<(u32, Stage)>,
    /// The position of each step, by its index in the block.
    positions: Vec<u32>,
}

impl<'a> Matching<'a> {
    pub(crate) fn new(
        books: &mut impl Books,
        steps: Vec<Step<'a>>,
        (height, now): (Height, Timestamp),
        team: Team<'_>,
    ) -> Self {
        let mut positions = vec![0; steps.last().map_or(0, |last| last.index as usize + 1)];
        (0..).zip(&steps).for_each(|(position, step)| positions[step.index as usize] = position);
        // Secret, because members choose their trade ids. It affects speed alone.
        let hasher = foldhash::fast::RandomState::default();
        let pieces = team.split(steps.len(), LEAST_PIECE).into_iter().zip(0..);
        let pieces = team.map(pieces, |(range, piece)| {
            let keys = Vec::from_iter(steps[range].iter().map(|step| step.request.trade()));
            let mut named = Vec::with_capacity(keys.len());
            let mut found = Vec::with_capacity(keys.len() * 2 / 3);
            for (&key, kept) in keys.iter().zip(books.find_kept(&keys)) {
                let place = (piece, found.len() as u32);
                named.push((key, hasher.hash_one(key), kept.as_ref().map(Option::is_some), place));
                found.extend(kept.flatten());
            }
            (named, found)
        });
        let (named, found): (Vec<_>, _) = pieces.into_iter().unzip();

        let mut matching = Self { height, now, steps, positions, found, ..Self::default() };
        matching.trades.reserve(matching.steps.len());
        matching.forecasts.reserve(matching.steps.len());
        // The position of the latest step of each trade. It is only ever searched, so its order
        // cannot matter.
        let mut latest = HashTable::<u32>::with_capacity(matching.steps.len());
        for (position, (key, hash, is_pending, place)) in (0..).zip(named.into_iter().flatten()) {
            let key_of = |&step: &u32| {
                let (trade, _) = matching.forecasts[step as usize];
                matching.trades[trade as usize].key
            };
            let rehash = |step: &u32| hasher.hash_one(key_of(step));
            let forecast = match latest.entry(hash, |step| key_of(step) == key, rehash) {
                Entry::Vacant(entry) => {
                    entry.insert(position);
                    matching.add_trade(key, is_pending, place)
                }
                Entry::Occupied(entry) => {
                    let earlier = std::mem::replace(entry.into_mut(), position) as usize;
                    let (at, stage) = matching.forecasts[earlier];
                    let trade = &mut matching.trades[at as usize];
                    let before_block = trade.before_block.to_counter();
                    trade.counter.get_or_insert_with(|| books.scratch(before_block));
                    let earlier = &matching.steps[earlier];
                    (
                        at,
                        matching
                            .decide(stage, earlier)
                            .map_or(stage, |next| next.leads_to(earlier)),
                    )
                }
            };
            matching.forecasts.push(forecast);
        }
        matching
    }

    /// Returns the trade's position and its stage. `is_pending` is absent if its id is unused.
    fn add_trade(
        &mut self,
        key: TradeKey,
        is_pending: Option<bool>,
        pending: (u32, u32),
    ) -> (u32, Stage) {
        let at = self.trades.len() as u32;
        let before_block = match is_pending {
            None => Stage::Unused,
            Some(true) => Stage::Pending(Source::Kept(at)),
            Some(false) => Stage::Used,
        };
        self.trades.push(Trade { key, before_block, pending, counter: None });
        (at, before_block)
    }

    #[inline]
    pub(crate) fn step(&self, index: u32) -> &Step<'a> {
        &self.steps[self.positions[index as usize] as usize]
    }

    fn forecast(&self, step: &Step<'_>) -> (u32, Stage) {
        self.forecasts[self.positions[step.index as usize] as usize]
    }

    /// The position of the step's trade among [`Matching::trades`].
    pub(crate) fn trade_of(&self, step: &Step<'_>) -> usize {
        self.forecast(step).0 as usize
    }

    pub(crate) fn instruction(&self, source: Source) -> &Instruction {
        self.terms(source).0
    }

    #[inline]
    fn terms(&self, source: Source) -> Terms<'_> {
        match source {
            Source::Kept(trade) => (&self.kept(trade).instruction, self.kept(trade).dated.as_ref()),
            Source::Block(index) => self.step(index).terms(),
        }
    }

    /// For a step that found its trade in this stage, and did not fail.
    #[inline]
    pub(crate) fn is_amendment(&self, stage: Stage, step: &Step<'_>) -> bool {
        let is_own = |source| self.instruction(source).member == step.terms().0.member;
        step.is_dated() && matches!(stage, Stage::Pending(source) if is_own(source))
    }

    /// The same with its arrival and its reference.
    pub(crate) fn given(&self, source: Source) -> PendingSide {
        match source {
            Source::Kept(trade) => *self.kept(trade),
            Source::Block(index) => self.given_by(self.step(index)),
        }
    }

    pub(crate) fn given_by(&self, step: &Step<'_>) -> PendingSide {
        let (&instruction, dated) = step.terms();
        let (height, index) = (self.height, step.index);
        PendingSide {
            height,
            index,
            instruction,
            reference: *step.reference,
            dated: dated.copied(),
        }
    }

    fn kept(&self, trade: u32) -> &PendingSide {
        let (piece, nth) = self.trades[trade as usize].pending;
        &self.found[piece as usize][nth as usize]
    }

    /// After its id's date a trade can be completed but not begun. That is why the ledger may then forget
    /// one that has ended.
    pub(crate) fn decide<'s>(&self, stage: Stage, step: &Step<'s>) -> Result<Move<'s>, Outcome> {
        match (step.request, stage) {
            (Request::Instruct(_) | Request::InstructDated(_), Stage::Unused) => {
                let (own, _) = step.terms();
                require(self.now <= own.remembered_until(), Outcome::SentTooLate)?;
                Ok(Move::Wait(own))
            }
            (Request::Instruct(_) | Request::InstructDated(_), Stage::Pending(source)) => {
                let (first, own) = (self.terms(source), step.terms());
                // One that is past its validity is still kept only if many expired at once.
                require(self.now <= first.0.valid_until, Outcome::DuplicateInstruction)?;
                if first.0.member == own.0.member {
                    require(amends(first, own), Outcome::DuplicateInstruction)?;
                    return Ok(Move::Amend(source, own.0));
                }
                compare(first, own).map(|()| Move::Match(source, own.0))
            }
            (Request::Instruct(_) | Request::InstructDated(_), Stage::Used) => {
                Err(Outcome::DuplicateInstruction)
            }
            (Request::Cancel(own), Stage::Pending(source))
                if self.instruction(source).member == own.member =>
            {
                Ok(Move::Cancel(source))
            }
            (Request::Cancel(_), _) => Err(Outcome::UnknownInstruction),
        }
    }

    /// Takes the step's trade to its next stage. If the step goes on to fail, that is undone.
    pub(crate) fn advance<'s, B: Books>(
        &self,
        view: &mut impl View<B, Failure>,
        step: &Step<'s>,
    ) -> Result<Move<'s>, Outcome> {
        let (trade, expected) = self.forecast(step);
        let Some(counter) = self.trades[trade as usize].counter else {
            return self.decide(expected, step);
        };
        let value = view.read_expecting(counter, expected.to_counter());
        let next = self.decide(Stage::from_counter(value), step)?;
        view.credit(counter, next.leads_to(step).to_counter().wrapping_sub(value));
        Ok(next)
    }
}

/// An expired side is forgotten, so an amendment that expired first would let the earlier one come back.
fn amends((earlier, its_date): Terms<'_>, (later, dated): Terms<'_>) -> bool {
    its_date.zip(dated).is_some_and(|(earlier, later)| earlier.revision < later.revision)
        && earlier.valid_until <= later.valid_until
}

/// The first term in which two instructions for one trade differ.
fn compare((first, its_date): Terms<'_>, (second, dated): Terms<'_>) -> Result<(), Outcome> {
    require(first.side != second.side, Outcome::MismatchSide)?;
    require(first.asset == second.asset, Outcome::MismatchAsset)?;
    require(first.quantity == second.quantity, Outcome::MismatchQuantity)?;
    require(first.cash == second.cash, Outcome::MismatchCash)?;
    match (its_date, dated) {
        (None, None) => Ok(()),
        // Its sender may know no outcome that protocol 1 lacks.
        (Some(_), None) => Err(Outcome::MismatchCash),
        (None, Some(_)) => Err(Outcome::MismatchDate),
        (Some(first), Some(second)) => {
            require(first.currency == second.currency, Outcome::MismatchCurrency)?;
            require(
                (first.settle_at, first.net) == (second.settle_at, second.net),
                Outcome::MismatchDate,
            )
        }
    }
}
