//! Makes the rooms of lines and the later counts of mandates that a block's steps can take from.
//!
//! A `book` names accounts, and upkeep can open those or change who signs for them. So this is done for each
//! stretch of payments just before it runs.

use std::ops::Range;

use foldhash::HashSet;
use tallyrun_executor::Engine;
use tallyrun_protocol::{Booking, Obligation, PublicKey};

use super::{Clearing, Prepared};
use crate::Books;
use crate::changes::Changes;
use crate::cover::rooms::{self, Take};
use crate::cover::{Pair, due};
use crate::mandate::Grant;
use crate::payment::Group;

/// The fewest steps that are worth handing to a thread.
const LEAST_PIECE: usize = 256;

/// The order in which counters are made changes no outcome.
#[derive(Default)]
struct Needs {
    pairs: HashSet<Pair>,
    counts: HashSet<due::Key>,
}

impl Needs {
    fn open(self, books: &mut impl Books, changes: &mut Changes) {
        self.pairs.into_iter().for_each(|pair| rooms::open(books, pair));
        self.counts.into_iter().for_each(|key| due::open(books, changes, key));
    }
}

impl Clearing<'_> {
    /// For the steps in this stretch of the block's groups.
    pub(crate) fn open_counters<B: Books>(
        &self,
        books: &mut B,
        (groups, stretch): (&[Group<'_>], Range<usize>),
        engine: &impl Engine,
    ) {
        let running = &books.registry().running;
        let before = |group| self.steps.partition_point(|step| step.group < group);
        let steps = before(stretch.start)..before(stretch.end);
        if steps.is_empty() || !(running.has_terms() || running.counts_by_date()) {
            return;
        }
        let team = engine.team(steps.len());
        let pieces = team.map(team.split(steps.len(), LEAST_PIECE), |piece| {
            let mut needs = Needs::default();
            for at in piece.map(|nth| steps.start + nth) {
                let signers = &groups[self.steps[at].group].source.content.signers;
                self.add_needs(books, at, signers, &mut needs);
            }
            needs
        });
        pieces.into_iter().for_each(|needs| needs.open(books, &mut Changes::default()));
    }

    /// For the one step with this index in the block.
    pub(crate) fn open_counters_of(
        &self,
        books: &mut impl Books,
        changes: &mut Changes,
        index: u32,
        signers: &[PublicKey],
    ) {
        let mut needs = Needs::default();
        self.add_needs(books, self.positions[index as usize] as usize, signers, &mut needs);
        needs.open(books, changes);
    }

    #[inline]
    fn add_needs(&self, books: &impl Books, at: usize, signers: &[PublicKey], needs: &mut Needs) {
        match &self.prepared[at] {
            Prepared::Book(book) => self.add_needs_of_trade(books, book.booking, signers, needs),
            Prepared::Settle(settle) => needs.pairs.extend(settle.takes.iter().map(Take::pair)),
            Prepared::Waive(waive) => needs.pairs.extend(waive.members().map(Pair::of)),
            Prepared::Withhold(_) => {}
        }
    }

    #[inline]
    fn add_needs_of_trade(
        &self,
        books: &impl Books,
        trade: &Booking,
        signers: &[PublicKey],
        needs: &mut Needs,
    ) {
        let registry = books.registry();
        let Some((from, to)) = books.standing(trade.from).zip(books.standing(trade.to)) else {
            return;
        };
        let members = [from.member, to.member];
        if registry.running.has_terms() {
            needs.pairs.insert(Pair::of(members));
        }
        let day = trade.settle_at.day();
        let is_near = trade.settle_at.since(self.now) <= Obligation::MAX_NET_AHEAD_MS;
        if registry.running.counts_by_date() && day > self.now.day() && is_near {
            for member in members {
                if let Ok(Some((venue, grant))) =
                    registry.consent_or_venues(member, signers, Grant::books)
                    && grant.is_counted()
                {
                    needs.counts.insert(due::Key { member, venue, day });
                }
            }
        }
    }
}
