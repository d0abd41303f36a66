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

use tallyrun_executor::{Team, View};
use tallyrun_protocol::{Cancellation, Instruction, Outcome, Timestamp, Transaction};

use crate::movement::{Failure, require};
use crate::{Balance, Books, Slot, TradeKey};

/// The fewest steps that are worth handing to a thread.
const LEAST_PIECE: usize = 256;

#[derive(Clone, Copy)]
pub(crate) enum Request<'a> {
    Instruct(&'a Instruction),
    Cancel(&'a Cancellation),
}

impl<'a> Request<'a> {
    #[inline]
    pub(crate) fn of(transaction: &'a Transaction) -> Option<Self> {
        match transaction {
            Transaction::Instruct(instruction) => Some(Self::Instruct(instruction)),
            Transaction::Cancel(cancellation) => Some(Self::Cancel(cancellation)),
            _ => None,
        }
    }

    fn trade(self) -> TradeKey {
        match self {
            Self::Instruct(it) => TradeKey::of(it),
            Self::Cancel(it) => TradeKey::new(it.member, it.counterparty, it.trade),
        }
    }
}

/// An instruction or a cancellation, at its place in the block.
#[derive(Clone, Copy)]
pub(crate) struct Step<'a> {
    pub request: Request<'a>,
    pub group: usize,
    /// In the envelope.
    pub position: u16,
    /// In the block.
    pub index: u32,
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
    Kept(Slot),
    /// It is the transaction with this index in the current block.
    Block(u32),
}

impl Stage {
    fn to_counter(self) -> u64 {
        match self {
            Self::Unused => 0,
            Self::Used => 1,
            Self::Pending(Source::Kept(slot)) => 2 | u64::from(slot.0) << 2,
            Self::Pending(Source::Block(index)) => 3 | u64::from(index) << 2,
        }
    }

    fn from_counter(value: u64) -> Self {
        match value & 3 {
            0 => Self::Unused,
            1 => Self::Used,
            2 => Self::Pending(Source::Kept(Slot((value >> 2) as u32))),
            _ => Self::Pending(Source::Block((value >> 2) as u32)),
        }
    }
}

/// What a step does to its trade, unless it fails for another reason.
#[derive(Clone, Copy)]
pub(crate) enum Move<'a> {
    Wait(&'a Instruction),
    Match(Source, &'a Instruction),
    Cancel(Source),
}

impl Move<'_> {
    fn leads_to(self, step: &Step<'_>) -> Stage {
        match self {
            Self::Wait(_) => Stage::Pending(Source::Block(step.index)),
            Self::Match(..) | Self::Cancel(_) => Stage::Used,
        }
    }
}

/// A trade that the block names.
pub(crate) struct Trade {
    pub before_block: Stage,
    /// Only if it is named more than once.
    counter: Option<Balance>,
}

#[derive(Default)]
pub(crate) struct Matching<'a> {
    pub now: Timestamp,
    /// In the block's order.
    pub steps: Vec<Step<'a>>,
    pub trades: Vec<Trade>,
    /// For each step, the position of its trade and the stage in which it will probably find it.
    forecasts: Vec<(u32, Stage)>,
    /// The position of each step, by its index in the block.
    positions: Vec<u32>,
}

impl<'a> Matching<'a> {
    pub(crate) fn new(
        books: &mut impl Books,
        steps: Vec<Step<'a>>,
        now: Timestamp,
        team: Team<'_>,
    ) -> Self {
        let mut positions = vec![0; steps.last().map_or(0, |last| last.index as usize + 1)];
        (0..).zip(&steps).for_each(|(position, step)| positions[step.index as usize] = position);
        let found = team.map(team.split(steps.len(), LEAST_PIECE), |range| {
            let keys = steps[range].iter().map(|step| step.request.trade());
            Vec::from_iter(keys.map(|key| (key, stage_among_kept(&*books, &key))))
        });

        let mut matching = Self { now, steps, positions, ..Self::default() };
        // It is only ever searched, so its order cannot matter.
        let mut known = foldhash::HashMap::default();
        known.reserve(matching.steps.len());
        let mut expected = Vec::new();
        for (step, (key, before_block)) in matching.steps.iter().zip(found.iter().flatten()) {
            let at = *known.entry(key).or_insert(expected.len());
            if let Some(trade) = matching.trades.get_mut(at) {
                trade.counter.get_or_insert_with(|| books.scratch(before_block.to_counter()));
            } else {
                matching.trades.push(Trade { before_block: *before_block, counter: None });
                expected.push(*before_block);
            }
            matching.forecasts.push((at as u32, expected[at]));
            if let Ok(next) = matching.decide(books, expected[at], step) {
                expected[at] = next.leads_to(step);
            }
        }
        matching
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

    pub(crate) fn instruction<'b>(
        &'b self,
        books: &'b impl Books,
        source: Source,
    ) -> &'b Instruction {
        match source {
            Source::Kept(slot) => &books.kept(slot).instruction,
            Source::Block(index) => match self.step(index).request {
                Request::Instruct(instruction) => instruction,
                Request::Cancel(_) => unreachable!("a cancellation is never pending"),
            },
        }
    }

    pub(crate) fn decide<'s>(
        &self,
        books: &impl Books,
        stage: Stage,
        step: &Step<'s>,
    ) -> Result<Move<'s>, Outcome> {
        match (step.request, stage) {
            (Request::Instruct(own), Stage::Unused) => Ok(Move::Wait(own)),
            (Request::Instruct(own), Stage::Pending(source)) => {
                let first = self.instruction(books, source);
                // One that is past its validity is still kept only if many expired at once.
                let can_match = first.member != own.member && self.now <= first.valid_until;
                require(can_match, Outcome::DuplicateInstruction)?;
                compare(first, own).map(|()| Move::Match(source, own))
            }
            (Request::Instruct(_), Stage::Used) => Err(Outcome::DuplicateInstruction),
            (Request::Cancel(own), Stage::Pending(source))
                if self.instruction(books, source).member == own.member =>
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
            return self.decide(view.store(), expected, step);
        };
        let value = view.read_expecting(counter, expected.to_counter());
        let next = self.decide(view.store(), Stage::from_counter(value), step)?;
        view.credit(counter, next.leads_to(step).to_counter().wrapping_sub(value));
        Ok(next)
    }
}

/// While an instruction is pending, it is the only one that is kept for its trade.
fn stage_among_kept(books: &impl Books, key: &TradeKey) -> Stage {
    match books.find_kept(key) {
        None => Stage::Unused,
        Some(slot) if books.kept(slot).is_pending => Stage::Pending(Source::Kept(slot)),
        Some(_) => Stage::Used,
    }
}

/// The first term in which two instructions for one trade differ.
fn compare(first: &Instruction, second: &Instruction) -> Result<(), Outcome> {
    require(first.side != second.side, Outcome::MismatchSide)?;
    require(first.asset == second.asset, Outcome::MismatchAsset)?;
    require(first.quantity == second.quantity, Outcome::MismatchQuantity)?;
    require(first.cash == second.cash, Outcome::MismatchCash)
}
