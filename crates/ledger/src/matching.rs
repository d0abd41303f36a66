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
use tallyrun_executor::{Team, View, prefetch_unaligned};
use tallyrun_protocol::api::PendingSide;
use tallyrun_protocol::{
    AccountId, Cancellation, Dated, DatedInstruction, Digest, Height, Instruction, Outcome,
    PartyId, Reference, Timestamp, TradeId, Transaction,
};

use crate::movement::{Failure, require};
use crate::{Balance, Books, KeptAs, TradeKey};

/// The fewest steps that are worth handing to a thread.
pub(crate) const LEAST_PIECE: usize = 256;
/// So many threads can look for the trades that are named more than once.
const PARTS: usize = 16;
/// How many items ahead a loop asks for the instruction that it will read.
pub(crate) const AHEAD: usize = 12;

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
            | Transaction::Appoint(_)
            | Transaction::Turn(_)
            | Transaction::Once(_)
            | Transaction::Withhold(_)
            | Transaction::RequireConsent(_)
            | Transaction::Line(_)
            | Transaction::RequireLines(_)
            | Transaction::AppointPoster(_)
            | Transaction::Prices(_)
            | Transaction::Pledge(_)
            | Transaction::Release(_) => None,
        }
    }

    /// The two members, and the trade's id.
    #[inline]
    fn trade(self) -> (PartyId, PartyId, &'a TradeId) {
        match self {
            Self::Instruct(own)
            | Self::InstructDated(DatedInstruction { instruction: own, .. }) => {
                (own.member, own.counterparty, &own.trade)
            }
            Self::Cancel(own) => (own.member, own.counterparty, &own.trade),
        }
    }

    #[inline]
    fn prefetch(self) {
        if let Self::Instruct(instruction) = self {
            prefetch_unaligned(instruction);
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
}

/// A [`PendingSide`] whose parts stay where they are.
#[derive(Clone, Copy)]
pub struct Given<'a> {
    pub height: Height,
    pub index: u32,
    pub instruction: &'a Instruction,
    pub reference: &'a Reference,
    pub dated: Option<&'a Dated>,
}

impl<'a> From<&'a PendingSide> for Given<'a> {
    #[inline]
    fn from(PendingSide { height, index, instruction, reference, dated }: &'a PendingSide) -> Self {
        Self { height: *height, index: *index, instruction, reference, dated: dated.as_ref() }
    }
}

impl From<Given<'_>> for PendingSide {
    #[inline]
    fn from(Given { height, index, instruction, reference, dated }: Given<'_>) -> Self {
        Self {
            height,
            index,
            instruction: *instruction,
            reference: *reference,
            dated: dated.copied(),
        }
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
    /// It was kept before the block, and found for the step at this position.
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

/// A step's trade.
#[derive(Clone)]
pub(crate) struct Trade {
    pub key: TradeKey,
    before_block: Stage,
    /// Its place in [`Matching::found`], if that stage is the pending one.
    pending: (u32, u32),
    /// That side's account, which a match will touch.
    account: Option<u32>,
    /// Only if it is named more than once.
    counter: Option<Balance>,
}

/// For each step, the stage in which an earlier one has left its trade. Nothing if it is the first to name that.
#[derive(Default)]
pub(crate) struct Stages(Vec<Option<Stage>>);

#[derive(Default)]
pub(crate) struct Matching<'a> {
    height: Height,
    pub now: Timestamp,
    /// In the block's order.
    pub steps: Vec<Step<'a>>,
    /// One for each step.
    pub trades: Vec<Trade>,
    /// The pending instructions that each thread found.
    found: Vec<Vec<PendingSide>>,
    /// The positions of two steps in a row that name one trade. A trade's pairs are in order.
    repeats: Vec<[usize; 2]>,
    /// What each step will probably find.
    forecasts: Stages,
    /// The position of each step, by its index in the block.
    positions: Vec<u32>,
}

/// Steps by their position and their trade's hash, in parts that share no trade.
type Parts = [Vec<(u32, u64)>; PARTS];

impl<'a> Matching<'a> {
    pub(crate) fn new(
        books: &mut impl Books,
        steps: Vec<Step<'a>>,
        (height, now): (Height, Timestamp),
        team: Team<'_>,
    ) -> Self {
        let mut matching = Self { height, now, steps, ..Self::default() };
        let Some(last) = matching.steps.last() else { return matching };
        matching.positions = vec![0; last.index as usize + 1];
        for (position, step) in (0..).zip(&matching.steps) {
            matching.positions[step.index as usize] = position;
        }
        let pieces = matching.look_up(books, team);
        matching.repeats = team.map(0..PARTS, |part| matching.repeats_in(&pieces, part)).concat();
        for &[earlier, later] in &matching.repeats {
            let Trade { counter, before_block, .. } = &mut matching.trades[earlier];
            let counter = *counter.get_or_insert_with(|| books.scratch(before_block.to_counter()));
            matching.trades[later].counter = Some(counter);
        }
        matching.forecasts = matching.follow(|_| true);
        matching
    }

    /// Finds each step's trade among the kept instructions. Returns all steps, in consecutive pieces.
    fn look_up(&mut self, books: &impl Books, team: Team<'_>) -> Vec<Parts> {
        let key = TradeKey(Digest::ZERO);
        let before_block = Stage::Unused;
        let unused = Trade { key, before_block, pending: (0, 0), account: None, counter: None };
        self.trades = vec![unused; self.steps.len()];
        // Secret, because members choose their trade ids. It affects speed alone.
        let hasher = foldhash::fast::RandomState::default();
        let mut rest = &mut self.trades[..];
        let pieces = team
            .split(self.steps.len(), LEAST_PIECE)
            .into_iter()
            .map(|range| (rest.split_off_mut(..range.len()).expect("the pieces add up"), range));
        let pieces = team.map(pieces.zip(0..), |((trades, range), piece)| {
            let keys = TradeKey::of_each(range.clone().map(|position| {
                self.steps.get(position + AHEAD).inspect(|later| later.request.prefetch());
                self.steps[position].request.trade()
            }));
            let mut parts: Parts =
                std::array::from_fn(|_| Vec::with_capacity(2 * keys.len() / PARTS));
            let mut found = Vec::with_capacity(keys.len() * 2 / 3);
            let all_kept = books.find_kept(&keys, &mut found);
            let mut sides = (0..).zip(&found);
            let each = keys.into_iter().zip(all_kept).zip(range.start as u32..);
            for (trade, ((key, kept), position)) in trades.iter_mut().zip(each) {
                trade.key = key;
                match kept {
                    KeptAs::Nothing => {}
                    KeptAs::Ended => trade.before_block = Stage::Used,
                    KeptAs::Pending => {
                        let (nth, side) = sides.next().expect("each pending side was found");
                        trade.before_block = Stage::Pending(Source::Kept(position));
                        trade.pending = (piece, nth);
                        trade.account = Some(side.instruction.account.0 as u32);
                    }
                }
                let hash = hasher.hash_one(key.0.short());
                parts[usize::from(key.0.0[0]) % PARTS].push((position, hash));
            }
            (parts, found)
        });
        let parts;
        (parts, self.found) = pieces.into_iter().unzip();
        parts
    }

    fn repeats_in(&self, pieces: &[Parts], part: usize) -> Vec<[usize; 2]> {
        let key_at = |position: u32| self.trades[position as usize].key;
        // The latest step of each trade. It is only ever searched, so its order cannot matter.
        let count = pieces.iter().map(|parts| parts[part].len()).sum();
        let mut latest = HashTable::<(u32, u64)>::with_capacity(count);
        let mut repeats = Vec::new();
        for &(position, hash) in pieces.iter().flat_map(|parts| &parts[part]) {
            let is_alike =
                |&(other, its_hash): &_| its_hash == hash && key_at(other) == key_at(position);
            match latest.entry(hash, is_alike, |&(_, hash)| hash) {
                Entry::Vacant(entry) => _ = entry.insert((position, hash)),
                Entry::Occupied(entry) => {
                    let (earlier, _) = std::mem::replace(entry.into_mut(), (position, hash));
                    repeats.push([earlier as usize, position as usize]);
                }
            }
        }
        repeats
    }

    /// Takes each trade through its steps, of which those fail whose group has not `succeeded`.
    pub(crate) fn follow(&self, succeeded: impl Fn(usize) -> bool) -> Stages {
        let mut stages = Stages(vec![None; self.steps.len()]);
        for &[earlier, later] in &self.repeats {
            let (step, stage) = (&self.steps[earlier], self.stage_at(earlier, &stages));
            let next = self.decide(stage, step).ok().filter(|_| succeeded(step.group));
            stages.0[later] = Some(next.map_or(stage, |next| next.leads_to(step)));
        }
        stages
    }

    /// The one in which the step at this position finds its trade.
    #[inline]
    pub(crate) fn stage_at(&self, position: usize, stages: &Stages) -> Stage {
        stages.0[position].unwrap_or(self.trades[position].before_block)
    }

    #[inline]
    pub(crate) fn step(&self, index: u32) -> &Step<'a> {
        &self.steps[self.positions[index as usize] as usize]
    }

    /// That of the side which was kept for the trade of the transaction with this index, if there is one.
    #[inline]
    pub(crate) fn waiting_account(&self, index: u32) -> Option<AccountId> {
        let account = self.trades[self.positions[index as usize] as usize].account?;
        Some(AccountId(account.into()))
    }

    /// For a loop that goes through the steps, and has come to this position.
    #[inline]
    pub(crate) fn prefetch_after(&self, position: usize) {
        let later = position + AHEAD;
        let Some((step, trade)) = self.steps.get(later).zip(self.trades.get(later)) else { return };
        step.request.prefetch();
        if trade.account.is_some() {
            prefetch_unaligned(&self.kept(later as u32).instruction);
        }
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

    /// The same with its arrival and its reference.
    #[inline]
    pub(crate) fn given(&self, source: Source) -> Given<'_> {
        match source {
            Source::Kept(trade) => self.kept(trade).into(),
            Source::Block(index) => self.given_by(self.step(index)),
        }
    }

    #[inline]
    pub(crate) fn given_by<'s>(&self, step: &Step<'s>) -> Given<'s> {
        let (instruction, dated) = step.terms();
        Given {
            height: self.height,
            index: step.index,
            instruction,
            reference: step.reference,
            dated,
        }
    }

    #[inline]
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
        let position = self.positions[step.index as usize] as usize;
        self.prefetch_after(position);
        let expected = self.stage_at(position, &self.forecasts);
        let Some(counter) = self.trades[position].counter else {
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
