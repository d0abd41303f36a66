//! From a block's envelopes to their results.

use std::ops::Range;

use tallyrun_executor::{Engine, Team};
use tallyrun_protocol::{Digest, Envelope, EnvelopeResult, Outcome};

use crate::payment::{Failure, Group, is_payment};
use crate::{Books, upkeep};

/// The fewest envelopes that are worth handing to a thread.
const LEAST_PIECE: usize = 16;

pub struct Settlement {
    pub results: Vec<EnvelopeResult>,
    /// Each result's hash, taken by the thread that had it at hand.
    pub leaves: Vec<Digest>,
    /// How many groups had to be executed a second time.
    pub reruns: usize,
}

/// Applies envelopes that are well signed, live and new, as if one transaction at a time.
pub fn settle<B: Books>(
    books: &mut B,
    envelopes: &[&Envelope],
    engine: &impl Engine,
) -> Settlement {
    let team = engine.team(envelopes.iter().map(|envelope| envelope.content().entries.len()).sum());
    let plan = Plan::new(envelopes, team);

    let mut verdicts =
        Verdicts { results: Vec::with_capacity(plan.groups.len()), created: Vec::new() };
    let mut reruns = 0;
    // Each stretch of payments, and then the upkeep that ends it.
    for &end in plan.upkeep.iter().chain([&plan.groups.len()]) {
        let report = engine.execute(books, &plan.groups[verdicts.results.len()..end]);
        verdicts.results.extend(report.results);
        reruns += report.reruns;
        if let Some(&group) = plan.groups.get(end) {
            let result = upkeep::run(books, group);
            verdicts.created.extend(result.iter().flatten().map(|&id| (end, id)));
            verdicts.results.push(result.map(drop));
        }
    }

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

/// A block's envelopes, taken apart into groups.
#[derive(Default)]
struct Plan<'a> {
    groups: Vec<Group<'a>>,
    /// The positions of the groups that have upkeep in them.
    upkeep: Vec<usize>,
    pieces: Vec<Piece>,
}

/// Consecutive envelopes, and where in the block they start.
struct Piece {
    envelopes: Range<usize>,
    first_group: usize,
    first_index: u32,
}

impl<'a> Plan<'a> {
    fn new(envelopes: &[&'a Envelope], team: Team<'_>) -> Self {
        let parts = team.map(team.split(envelopes.len(), LEAST_PIECE), |range| {
            let transactions = envelopes[range.clone()]
                .iter()
                .map(|envelope| envelope.content().entries.len())
                .sum();
            let (mut groups, mut upkeep) = (Vec::with_capacity(transactions), Vec::new());
            for content in envelopes[range.clone()].iter().map(|envelope| envelope.content()) {
                let mut start = 0;
                for entries in content.entries.split_inclusive(|entry| !entry.linked) {
                    if !entries.iter().all(|entry| is_payment(&entry.transaction)) {
                        upkeep.push(groups.len());
                    }
                    let end = start + entries.len() as u16;
                    groups.push(Group { content, start, end });
                    start = end;
                }
            }
            (range, transactions, groups, upkeep)
        });

        let mut plan = Self::default();
        plan.groups.reserve(parts.iter().map(|(_, _, groups, _)| groups.len()).sum());
        let mut indexed = 0;
        for (envelopes, transactions, groups, upkeep) in parts {
            let first_group = plan.groups.len();
            let first_index = u32::try_from(indexed).expect("a block's work is bounded");
            plan.pieces.push(Piece { envelopes, first_group, first_index });
            plan.upkeep.extend(upkeep.iter().map(|position| first_group + position));
            plan.groups.extend(groups);
            indexed += transactions;
        }
        plan
    }
}

struct Verdicts {
    /// One for each group.
    results: Vec<Result<(), Failure>>,
    /// Each created id, after the position of the group that created it.
    created: Vec<(usize, u64)>,
}

impl Verdicts {
    fn results_of(
        &self,
        piece: Piece,
        envelopes: &[&Envelope],
        groups: &[Group<'_>],
    ) -> Vec<EnvelopeResult> {
        let (mut group, mut index) = (piece.first_group, piece.first_index);
        let created_before = |group| self.created.partition_point(|&(creator, _)| creator < group);
        let result_of = |envelope: &&Envelope| {
            let (first_group, first_index) = (group, index);
            let mut outcomes = vec![Outcome::Settled; envelope.content().entries.len()];
            let mut decided = 0;
            while decided < outcomes.len() {
                let end = usize::from(groups[group].end);
                if let Err(Failure { position, outcome }) = self.results[group] {
                    outcomes[decided..end].fill(Outcome::LinkedFailure);
                    outcomes[usize::from(position)] = outcome;
                }
                (group, decided) = (group + 1, end);
            }
            index += outcomes.len() as u32;
            let created = &self.created[created_before(first_group)..created_before(group)];
            let created = created.iter().map(|&(_, id)| id).collect();
            EnvelopeResult { envelope: envelope.id(), first_index, outcomes, created }
        };
        envelopes[piece.envelopes].iter().map(result_of).collect()
    }
}
