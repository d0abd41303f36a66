//! Who leads: a function of the view and of the hashed fields of the block being extended.
//!
//! Each leader names up to f validators that it doubts. A count per validator rises with each such
//! block and falls with each other, and the f highest counts past a threshold are benched. Honest
//! leaders outnumber liars two to one, so the counts drift their way.

use std::cmp::Reverse;

use tallyrun_protocol::{Block, Committee, Digest, Height, Schedule, Signers, ValidatorId, View};

const BENCHED_AT: u8 = 5;
const MAX_DOUBT: u8 = 12;
/// After this many views without a block, validators may disagree on the history, so it is ignored.
const HISTORY_LASTS_VIEWS: u64 = 12;

pub fn first(committee: &Committee) -> Schedule {
    Schedule {
        next: [1, 2].map(|view| draw(committee, View(view), Height(0), |_| true)),
        recent: Vec::new(),
        doubt: vec![0; committee.size()],
    }
}

/// The leader of `view`, for a block that extends `parent`.
pub fn leader(committee: &Committee, parent: &Block, view: View) -> ValidatorId {
    let ahead = view.since(parent.view);
    if let Some(&fixed) = parent.schedule.next.get(ahead.saturating_sub(1) as usize) {
        return fixed;
    }
    if ahead > HISTORY_LASTS_VIEWS {
        return draw(committee, view, Height(0), |_| true);
    }
    // Resting the last f authors means that liars cannot keep the lead among themselves, whatever
    // they do to the counts. At least f+1 validators are neither benched nor resting.
    let benched = benched(committee, &parent.schedule);
    draw(committee, view, parent.height, |validator| {
        !benched.contains(validator) && !parent.schedule.recent.contains(&validator)
    })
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
    // A missed turn is plain from the chain, so it need not wait for the leaders to agree.
    for missed in (1..view.since(parent.view)).take(parent.schedule.next.len()) {
        let doubt = &mut doubt[leader(parent.view + missed).index()];
        *doubt = BENCHED_AT.max(*doubt);
    }
    let mut recent = [parent.schedule.recent.as_slice(), &[leader(view)]].concat();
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

/// The first eligible validator in an order that no leader can grind. The height shifts against
/// the view with each missed turn, so killing the coming leaders in advance does not work.
fn draw(
    committee: &Committee,
    view: View,
    height: Height,
    eligible: impl Fn(ValidatorId) -> bool,
) -> ValidatorId {
    let candidates = (0_u64..).map(|attempt| {
        let Digest([a, b, c, d, ..]) =
            Digest::of("leader", &(committee.network(), view, height, attempt));
        ValidatorId((u32::from_le_bytes([a, b, c, d]) % committee.size() as u32) as u16)
    });
    candidates.into_iter().find(|&candidate| eligible(candidate)).expect("the search has no end")
}
