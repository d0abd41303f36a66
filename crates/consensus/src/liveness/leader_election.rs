//! Who leads: a function of the view and of the hashed fields of the block being extended.
//!
//! Each leader names up to f validators that it doubts. A count per validator rises with each such
//! block and falls with each other, and the f highest counts past a threshold are benched. Honest
//! leaders outnumber liars two to one, so the counts drift their way. A second count, kept alike,
//! finds those who do nothing wrong but are far away or slow.

use std::cmp::Reverse;

use serde::Serialize;
use tallyrun_protocol::{Block, Committee, Digest, Schedule, Signers, ValidatorId, View};

const BENCHED_AT: u8 = 5;
const BARRED_AT: u8 = 9;
const EXCUSED_AT: u8 = 5;
const MAX_COUNT: u8 = 12;
/// Of this many validators one may be excused. Were they all honest, liars would lead 41% of views.
const EXCUSED_ONE_IN: usize = 5;
/// After this many views without a block, validators may disagree on the history, so it is ignored.
const HISTORY_LASTS_VIEWS: u64 = 12;
/// While anybody is benched, only one view in this many goes to someone who has not led lately.
const NEWCOMER_EVERY: u64 = 4;

/// What a leader says of the others. Each set holds at most f.
#[derive(Clone, Debug, Default)]
pub struct Opinion {
    /// Those that are silent, or whose turns have failed.
    pub doubted: Signers,
    /// Those whose votes its last QC did not wait for. A leader proposes as it votes, so their
    /// blocks would have come late too.
    pub late: Signers,
}

pub fn first(committee: &Committee) -> Schedule {
    Schedule {
        next: [1, 2].map(|view| without_history(committee, View(view))),
        recent: Vec::new(),
        doubt: vec![0; committee.size()],
        lateness: vec![0; committee.size()],
    }
}

/// The leader of `view`, for a block that extends `parent`.
pub fn leader(committee: &Committee, parent: &Block, view: View) -> ValidatorId {
    let ahead = view.since(parent.view).max(1);
    if let Some(&fixed) = parent.schedule.next.get(ahead as usize - 1) {
        return fixed;
    }
    if ahead > HISTORY_LASTS_VIEWS {
        return without_history(committee, view);
    }
    let Pools { proven, rested, eligible } = Pools::new(committee, &parent.schedule);
    let mut line = parent.schedule.next.to_vec();
    for view in (line.len() as u64 + 1..=ahead).map(|steps| parent.view + steps) {
        // Nobody gets a second turn before the others have had one.
        let lately = &line[line.len().saturating_sub(committee.quorum() - 1)..];
        let pools = [&proven, &rested, &eligible].into_iter();
        let pool = (pools.skip(usize::from(view.0.is_multiple_of(NEWCOMER_EVERY))))
            .map(|pool| Vec::from_iter(pool.iter().filter(|id| !lately.contains(id))))
            .find(|pool| !pool.is_empty())
            .expect("a quorum is eligible");
        // No leader can grind this. The height shifts against the view with each missed turn, so
        // killing the coming leaders in advance does not work.
        line.push(*pool[lot(committee, (view, parent.height)) % pool.len()]);
    }
    line[line.len() - 1]
}

/// Where leaders are drawn from, in order of preference.
struct Pools {
    /// Recent authors, while there is trouble. A leader that votes but never proposes shows only
    /// by failing, and f of them tried one after another would stall the chain for seconds.
    proven: Vec<ValidatorId>,
    /// All but the recent authors, so that liars cannot keep the lead among themselves.
    rested: Vec<ValidatorId>,
    /// All who are neither benched nor excused.
    eligible: Vec<ValidatorId>,
}

impl Pools {
    fn new(committee: &Committee, schedule: &Schedule) -> Self {
        let benched = benched(committee, schedule);
        let unbenched = committee.validators().filter(|&id| !benched.contains(id));
        let room = (committee.size() / EXCUSED_ONE_IN).saturating_sub(benched.count());
        let excused = highest(unbenched.clone(), &schedule.lateness, EXCUSED_AT, room);
        let eligible = Vec::from_iter(unbenched.filter(|&id| !excused.contains(id)));
        let rested = eligible.iter().copied().filter(|id| !schedule.recent.contains(id)).collect();
        let mut proven = if benched.count() > 0 { schedule.recent.clone() } else { Vec::new() };
        // If a bare majority's doubt removed them, or any doubt removed more than a third, liars who
        // once had half of the turns could keep them by doubting the honest authors.
        let most = proven.len().div_ceil(3);
        let barred = highest(proven.iter().copied(), &schedule.doubt, BARRED_AT, most);
        proven.retain(|&id| !barred.contains(id));
        Self { proven, rested, eligible }
    }
}

pub fn benched(committee: &Committee, schedule: &Schedule) -> Signers {
    highest(committee.validators(), &schedule.doubt, BENCHED_AT, committee.max_faulty())
}

/// Up to `most` of the validators whose counts are at least `least`, from the top.
fn highest(
    validators: impl Iterator<Item = ValidatorId>,
    counts: &[u8],
    least: u8,
    most: usize,
) -> Signers {
    let mut high = Vec::from_iter(validators.filter(|id| counts[id.index()] >= least));
    high.sort_by_key(|id| Reverse(counts[id.index()]));
    high.into_iter().take(most).collect()
}

/// The schedule of the block that extends `parent` in `view`, given its author's opinion.
pub fn after(committee: &Committee, parent: &Block, view: View, opinion: &Opinion) -> Schedule {
    let leader = |view| leader(committee, parent, view);
    let drift = |counts: &[u8], named: &Signers| {
        let step = |(validator, &count): (ValidatorId, &u8)| match named.contains(validator) {
            true => (count + 1).min(MAX_COUNT),
            false => count.saturating_sub(1),
        };
        Vec::from_iter(committee.validators().zip(counts).map(step))
    };
    let mut doubt = drift(&parent.schedule.doubt, &opinion.doubted);
    let lateness = drift(&parent.schedule.lateness, &opinion.late);
    let mut recent = parent.schedule.recent.clone();
    // A missed turn is plain from the chain, so it need not wait for the leaders to agree.
    for missed in (1..view.since(parent.view)).take(parent.schedule.next.len()) {
        let absent = leader(parent.view + missed);
        doubt[absent.index()] = BENCHED_AT.max(doubt[absent.index()]);
        recent.retain(|&author| author != absent);
    }
    let author = leader(view);
    if !recent.contains(&author) {
        recent.push(author);
    }
    recent.drain(..recent.len().saturating_sub(committee.max_faulty()));
    // Taking these from the parent gives the next views the same leaders whether or not this block
    // is certified. But a commit takes two blocks in a row, so whoever ends a stall goes on once,
    // and the others wait a view. Skipping one of them could bring the absent leader back.
    let next = match view == parent.view + 1 {
        true => [leader(view + 1), leader(view + 2)],
        false => [author, leader(view + 1)],
    };
    Schedule { next, recent, doubt, lateness }
}

/// Whether the block's schedule follows from its parent's and some lawful opinion.
pub fn follows(committee: &Committee, parent: &Block, block: &Block) -> bool {
    let named = |counts: &[u8], unnamed: &[u8]| -> Signers {
        let pairs = committee.validators().zip(counts.iter().zip(unnamed));
        pairs.filter(|(_, (a, b))| a != b).map(|(id, _)| id).collect()
    };
    let neutral = after(committee, parent, block.view, &Opinion::default());
    let opinion = Opinion {
        doubted: named(&block.schedule.doubt, &neutral.doubt),
        late: named(&block.schedule.lateness, &neutral.lateness),
    };
    opinion.doubted.count().max(opinion.late.count()) <= committee.max_faulty()
        && block.schedule == after(committee, parent, block.view, &opinion)
}

/// Everybody in turn, shuffled anew for each lap.
fn without_history(committee: &Committee, view: View) -> ValidatorId {
    let size = committee.size() as u64;
    let mut order: Vec<_> = committee.validators().collect();
    order.sort_by_cached_key(|&validator| lot(committee, (view.0 / size, validator)));
    order[(view.0 % size) as usize]
}

fn lot(committee: &Committee, subject: impl Serialize) -> usize {
    let Digest([a, b, c, d, ..]) = Digest::of("leader", &(committee.network(), subject));
    u32::from_le_bytes([a, b, c, d]) as usize
}
