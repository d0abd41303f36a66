//! Who leads: a function of the view and of the hashed fields of the block being extended.
//!
//! Each leader names up to f validators that it doubts. A count per validator rises with each such
//! block and falls with each other, and the f highest counts past a threshold are benched. Honest
//! leaders outnumber liars two to one, so the counts drift their way.

use std::cmp::Reverse;

use serde::Serialize;
use tallyrun_protocol::{Block, Committee, Digest, Schedule, Signers, ValidatorId, View};

const BENCHED_AT: u8 = 5;
const MAX_DOUBT: u8 = 12;
/// After this many views without a block, validators may disagree on the history, so it is ignored.
const HISTORY_LASTS_VIEWS: u64 = 12;
/// While anybody is benched, only one view in this many goes to someone who has not led lately.
const NEWCOMER_EVERY: u64 = 4;

pub fn first(committee: &Committee) -> Schedule {
    Schedule {
        next: [1, 2].map(|view| without_history(committee, View(view))),
        recent: Vec::new(),
        doubt: vec![0; committee.size()],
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
    let Pools { proven, rested, unbenched } = Pools::new(committee, &parent.schedule);
    let mut line = parent.schedule.next.to_vec();
    for view in (line.len() as u64 + 1..=ahead).map(|steps| parent.view + steps) {
        // Nobody gets a second turn before the others have had one.
        let lately = &line[line.len().saturating_sub(committee.quorum() - 1)..];
        let pools = [&proven, &rested, &unbenched].into_iter();
        let pool = (pools.skip(usize::from(view.0.is_multiple_of(NEWCOMER_EVERY))))
            .map(|pool| Vec::from_iter(pool.iter().filter(|id| !lately.contains(id))))
            .find(|pool| !pool.is_empty())
            .expect("a quorum is not benched");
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
    unbenched: Vec<ValidatorId>,
}

impl Pools {
    fn new(committee: &Committee, schedule: &Schedule) -> Self {
        let benched = benched(committee, schedule);
        let unbenched = Vec::from_iter(committee.validators().filter(|&id| !benched.contains(id)));
        let rested = unbenched.iter().copied().filter(|id| !schedule.recent.contains(id)).collect();
        let mut proven = if benched.count() > 0 { schedule.recent.clone() } else { Vec::new() };
        // If doubt could remove more than a third, liars who once had most of these turns could
        // doubt the honest ones out of the rest.
        proven.sort_by_key(|&id| (benched.contains(id), schedule.doubt[id.index()]));
        let sound = proven.iter().filter(|&&id| !benched.contains(id)).count();
        proven.truncate(sound.max(proven.len() - proven.len().div_ceil(3)));
        Self { proven, rested, unbenched }
    }
}

pub fn benched(committee: &Committee, schedule: &Schedule) -> Signers {
    let doubt = |validator: &ValidatorId| schedule.doubt[validator.index()];
    let mut worst: Vec<_> = committee.validators().filter(|v| doubt(v) >= BENCHED_AT).collect();
    worst.sort_by_key(|validator| Reverse(doubt(validator)));
    worst.into_iter().take(committee.max_faulty()).collect()
}

/// The schedule of the block that extends `parent` in `view`, whose author doubts `doubted`.
pub fn after(committee: &Committee, parent: &Block, view: View, doubted: &Signers) -> Schedule {
    let leader = |view| leader(committee, parent, view);
    let step = |(validator, &doubt): (ValidatorId, &u8)| match doubted.contains(validator) {
        true => (doubt + 1).min(MAX_DOUBT),
        false => doubt.saturating_sub(1),
    };
    let mut doubt: Vec<_> = committee.validators().zip(&parent.schedule.doubt).map(step).collect();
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
    // is certified.
    Schedule { next: [leader(view + 1), leader(view + 2)], recent, doubt }
}

/// Whether the block's schedule follows from its parent's and the doubt of at most f validators.
pub fn follows(committee: &Committee, parent: &Block, block: &Block) -> bool {
    let undoubted = after(committee, parent, block.view, &Signers::default()).doubt;
    let counts = committee.validators().zip(block.schedule.doubt.iter().zip(&undoubted));
    let doubted: Signers = counts.filter(|(_, (a, b))| a != b).map(|(id, _)| id).collect();
    doubted.count() <= committee.max_faulty()
        && block.schedule == after(committee, parent, block.view, &doubted)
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
