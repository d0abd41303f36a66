//! From a block's envelopes to their results.

use std::ops::Range;

use tallyrun_executor::{Engine, Team};
use tallyrun_protocol::{Digest, EnvelopeResult, Outcome, Timestamp};

use crate::changes::Done;
use crate::holdings::{self, is_delivery};
use crate::payment::{Failure, Group, is_payment};
use crate::{Bill, Books, upkeep};

/// The fewest envelopes that are worth handing to a thread.
const LEAST_PIECE: usize = 16;

pub struct Settlement {
    pub results: Vec<EnvelopeResult>,
    /// Each result's hash, taken by the thread that had it at hand.
    pub leaves: Vec<Digest>,
    /// How many groups had to be executed a second time.
    pub reruns: usize,
}

/// Applies envelopes that are well signed, live, new and paid for, as if one transaction at a time.
pub fn settle<B: Books>(
    books: &mut B,
    envelopes: &[Bill<'_>],
    now: Timestamp,
    engine: &impl Engine,
) -> Settlement {
    books.registry_mut().close_motions_before(now);
    let team = engine.team(envelopes.iter().map(length).sum());
    let plan = Plan::new(envelopes, team);

    let mut verdicts =
        Verdicts { results: Vec::with_capacity(plan.groups.len()), remarks: Vec::new() };
    let mut reruns = 0;
    // Each stretch of payments, and then the upkeep that ends it.
    for &end in plan.upkeep.iter().chain([&plan.groups.len()]) {
        let report = engine.execute(books, &plan.groups[verdicts.results.len()..end]);
        verdicts.results.extend(report.results);
        reruns += report.reruns;
        if let Some(&group) = plan.groups.get(end) {
            let result = upkeep::run(books, group, now);
            let remarks = (result.iter().flatten().zip(group.start..))
                .filter(|(done, _)| done.outcome != Outcome::Settled || done.created.is_some())
                .map(|(&done, position)| Remark { group: end, position, done });
            verdicts.remarks.extend(remarks);
            verdicts.results.push(result.map(drop));
        }
    }
    let delivering = plan.delivering.iter().filter(|&&group| verdicts.results[group].is_ok());
    holdings::count(books, delivering.map(|&group| plan.groups[group]));

    let pieces = team.map(plan.pieces, |piece| {
        let results = verdicts.results_of(piece, envelopes, &plan.groups);
        (results.iter().map(EnvelopeResult::leaf).collect::<Vec<_>>(), results)
    });
    let (mut leaves, mut results) =
        (Vec::with_capacity(envelopes.len()), Vec::with_capacity(envelopes.len()));
    for (more_leaves, more_results) in pieces {
        leaves.extend(more_leaves);
        results.extend(more_results);
    }
    Settlement { results, leaves, reruns }
}

fn length(bill: &Bill<'_>) -> usize {
    bill.envelope.content().entries.len()
}

/// A block's envelopes, taken apart into groups. One that is overdrawn has none.
#[derive(Default)]
struct Plan<'a> {
    groups: Vec<Group<'a>>,
    /// The positions of the groups that have upkeep in them.
    upkeep: Vec<usize>,
    /// Of those that have a delivery in them.
    delivering: Vec<usize>,
    pieces: Vec<Piece>,
}

/// Consecutive envelopes, and where in the block they start.
struct Piece {
    envelopes: Range<usize>,
    first_group: usize,
    first_index: u32,
}

impl<'a> Plan<'a> {
    fn new(envelopes: &[Bill<'a>], team: Team<'_>) -> Self {
        let parts = team.map(team.split(envelopes.len(), LEAST_PIECE), |range| {
            let transactions = envelopes[range.clone()].iter().map(length).sum();
            let (mut groups, mut upkeep) = (Vec::with_capacity(transactions), Vec::new());
            let mut delivering = Vec::new();
            let running = envelopes[range.clone()].iter().filter(|bill| !bill.is_overdrawn);
            for content in running.map(|bill| bill.envelope.content()) {
                let mut start = 0;
                for entries in content.entries.split_inclusive(|entry| !entry.linked) {
                    if !entries.iter().all(|entry| is_payment(&entry.transaction)) {
                        upkeep.push(groups.len());
                    }
                    if entries.iter().any(|entry| is_delivery(&entry.transaction)) {
                        delivering.push(groups.len());
                    }
                    let end = start + entries.len() as u16;
                    groups.push(Group { content, start, end });
                    start = end;
                }
            }
            (range, transactions, groups, upkeep, delivering)
        });

        let mut plan = Self::default();
        plan.groups.reserve(parts.iter().map(|(_, _, groups, ..)| groups.len()).sum());
        let mut indexed = 0;
        for (envelopes, transactions, groups, upkeep, delivering) in parts {
            let first_group = plan.groups.len();
            let first_index = u32::try_from(indexed).expect("a block's work is bounded");
            plan.pieces.push(Piece { envelopes, first_group, first_index });
            plan.upkeep.extend(upkeep.iter().map(|position| first_group + position));
            plan.delivering.extend(delivering.iter().map(|position| first_group + position));
            plan.groups.extend(groups);
            indexed += transactions;
        }
        plan
    }
}

struct Verdicts {
    /// One for each group.
    results: Vec<Result<(), Failure>>,
    /// In the block's order.
    remarks: Vec<Remark>,
}

/// A transaction that did not fail, of which there is more to say than that it settled.
struct Remark {
    group: usize,
    /// In the envelope.
    position: u16,
    done: Done,
}

impl Verdicts {
    fn results_of(
        &self,
        piece: Piece,
        envelopes: &[Bill<'_>],
        groups: &[Group<'_>],
    ) -> Vec<EnvelopeResult> {
        let (mut group, mut index) = (piece.first_group, piece.first_index);
        let remarks_before = |group| self.remarks.partition_point(|remark| remark.group < group);
        let result_of = |bill: &Bill<'_>| {
            let (first_group, first_index) = (group, index);
            let mut outcomes = vec![Outcome::Settled; length(bill)];
            let mut decided = 0;
            if bill.is_overdrawn {
                outcomes.fill(Outcome::BytesQuota);
                decided = outcomes.len();
            }
            while decided < outcomes.len() {
                let end = usize::from(groups[group].end);
                if let Err(Failure { position, outcome }) = self.results[group] {
                    outcomes[decided..end].fill(Outcome::LinkedFailure);
                    outcomes[usize::from(position)] = outcome;
                }
                (group, decided) = (group + 1, end);
            }
            index += outcomes.len() as u32;
            let mut created = Vec::new();
            for remark in &self.remarks[remarks_before(first_group)..remarks_before(group)] {
                outcomes[usize::from(remark.position)] = remark.done.outcome;
                created.extend(remark.done.created);
            }
            EnvelopeResult { envelope: bill.envelope.id(), first_index, outcomes, created }
        };
        envelopes[piece.envelopes].iter().map(result_of).collect()
    }
}
