//! The rules for obligations.
//!
//! Transactions see the obligations as they were before the block, so none depends on another through
//! them. All that a block names are looked up at once, in parallel, before it runs. Its transactions
//! then touch only counters (`book`, `settle`, `waive` and `withhold`), and what they change is recorded afterwards
//! (`record`). No balance is read, so credits stay blind and a clearing house's account costs what a
//! market account does.

mod book;
mod counters;
mod owed;
mod record;
mod registry;
mod settle;
mod waive;
mod withhold;

use tallyrun_executor::{Team, View};
use tallyrun_protocol::{Digest, Outcome, PublicKey, Timestamp, Transaction};

pub(crate) use self::book::{Target, require_room_to_get};
pub use self::owed::{Owed, OwingSide, OwnTerms};
pub(crate) use self::record::{Recorded, Update, record, take_turns};
use crate::movement::Failure;
use crate::{Balance, Books};

/// The fewest steps that are worth handing to a thread. One may have a thousand legs.
const LEAST_PIECE: usize = 1;
/// How many obligations are asked of memory at once.
const STRIDE: usize = 32;

/// A `book`, a `settle`, a `waive` or a `withhold`, at its place in the block.
#[derive(Clone, Copy)]
pub(crate) struct Step<'a> {
    pub transaction: &'a Transaction,
    pub group: usize,
    /// In the envelope.
    pub position: u16,
    /// In the block.
    pub index: u32,
}

#[inline]
pub(crate) fn is_step(transaction: &Transaction) -> bool {
    matches!(
        transaction,
        Transaction::Book(_)
            | Transaction::Settle(_)
            | Transaction::Waive(_)
            | Transaction::Withhold(_)
    )
}

/// About how many payments take as long as these steps.
pub(crate) fn weight(steps: &[Step<'_>]) -> usize {
    let legs = |step: &Step<'_>| {
        if let Transaction::Settle(set) = step.transaction { set.legs.len() } else { 1 }
    };
    2 * steps.iter().map(legs).sum::<usize>()
}

enum Prepared<'a> {
    Book(book::Prepared<'a>),
    Settle(settle::Prepared),
    Waive(waive::Prepared<'a>),
    Withhold(withhold::Prepared<'a>),
}

/// What a block's steps found before it ran.
pub(crate) struct Clearing<'a> {
    now: Timestamp,
    steps: Vec<Step<'a>>,
    /// One for each step.
    prepared: Vec<Prepared<'a>>,
    /// The position of each step, by its index in the block.
    positions: Vec<u32>,
    contested: Contested,
}

impl<'a> Clearing<'a> {
    pub(crate) fn new(
        books: &mut impl Books,
        steps: Vec<Step<'a>>,
        now: Timestamp,
        team: Team<'_>,
    ) -> Self {
        let mut positions = vec![0; steps.last().map_or(0, |last| last.index as usize + 1)];
        (0..).zip(&steps).for_each(|(position, step)| positions[step.index as usize] = position);
        let pieces = team.split(steps.len(), LEAST_PIECE);
        let pieces = team.map(pieces, |range| prepare(books, &steps[range]));
        let mut prepared = Vec::with_capacity(steps.len());
        pieces.into_iter().for_each(|piece| prepared.extend(piece));
        waive::join(books, &steps, &mut prepared);
        let contested = Contested::among(&prepared, books);
        Self { now, steps, prepared, positions, contested }
    }

    /// Runs the step with this index in the block.
    pub(crate) fn run<B: Books>(
        &self,
        view: &mut impl View<B, Failure>,
        index: u32,
        signers: &[PublicKey],
    ) -> Result<(), Outcome> {
        let at = self.positions[index as usize] as usize;
        let position = self.steps[at].position;
        match &self.prepared[at] {
            Prepared::Book(book) => book.run(view, self.now, signers, position),
            Prepared::Settle(settle) => settle.run(view, &self.contested, signers, position),
            Prepared::Waive(waive) => waive.run(view, &self.contested, signers, position),
            Prepared::Withhold(withhold) => withhold.run(view, &self.contested, signers, position),
        }
    }
}

fn prepare<'a>(books: &impl Books, steps: &[Step<'a>]) -> Vec<Prepared<'a>> {
    let prepare_one = |step: &Step<'a>| {
        if let Transaction::Book(booking) = step.transaction {
            Prepared::Book(book::Prepared::new(booking))
        } else if let Transaction::Settle(set) = step.transaction {
            Prepared::Settle(settle::Prepared::new(books, set))
        } else if let Transaction::Waive(waiver) = step.transaction {
            Prepared::Waive(waive::Prepared::new(books, waiver))
        } else if let Transaction::Withhold(withholding) = step.transaction {
            Prepared::Withhold(withhold::Prepared::new(books, withholding))
        } else {
            unreachable!("nothing else is a step")
        }
    };
    let mut prepared = Vec::from_iter(steps.iter().map(prepare_one));
    let mut bookings = Vec::from_iter(prepared.iter_mut().filter_map(|step| match step {
        Prepared::Book(book) => Some(book),
        Prepared::Settle(_) | Prepared::Waive(_) | Prepared::Withhold(_) => None,
    }));
    for stride in bookings.chunks_mut(STRIDE) {
        books.prefetch_owed(stride.iter().map(|book| &book.net));
        stride.iter_mut().for_each(|book| book.target = Target::of(books, &book.net));
    }
    prepared
}

/// The obligations that more than one step other than a `book` names. Each of their sides has a scratch
/// counter of 1, which the first to succeed takes. The map is only ever searched, so its order cannot matter.
struct Contested(foldhash::HashMap<Digest, [Balance; 2]>);

impl Contested {
    fn among(prepared: &[Prepared<'_>], books: &mut impl Books) -> Self {
        let mut named = foldhash::HashSet::default();
        let mut counters = foldhash::HashMap::default();
        let mut name = |id: Digest| {
            if !named.insert(id) {
                counters.entry(id).or_insert_with(|| [books.scratch(1), books.scratch(1)]);
            }
        };
        for step in prepared {
            match step {
                Prepared::Book(_) => {}
                Prepared::Settle(settle) => settle.legs.iter().for_each(|leg| name(leg.id)),
                Prepared::Waive(waive) => name(waive.waiver.obligation),
                Prepared::Withhold(withhold) => name(withhold.withholding.obligation),
            }
        }
        Self(counters)
    }

    /// Takes the sides that are `wanted`, `low` first.
    fn take<B: Books>(
        &self,
        view: &mut impl View<B, Failure>,
        (id, wanted): (&Digest, [bool; 2]),
        position: u16,
    ) {
        let counters = self.0.get(id).into_iter().flatten();
        for (&counter, _) in counters.zip(wanted).filter(|&(_, is_wanted)| is_wanted) {
            view.debit(counter, 1, Failure { position, outcome: Outcome::ObligationTaken });
        }
    }
}
