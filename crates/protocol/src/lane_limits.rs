//! How far each lane may be ordered.
//!
//! A party pays for each of its envelopes once. Nobody pays for forgeries, replays, expired envelopes
//! or those of made-up signers, yet they fill every disk, and most prove nothing against the lane that
//! carried them. So lanes are not blamed but flow-controlled, as a QUIC stream is: each has a limit on
//! its running total of work, which execution raises for the work that was paid for. What lies
//! between a lane's ordered work and its limit is its *credit*.
//!
//! Every constant here decides whether a block is valid, so all validators must have the same.

use serde::{Deserialize, Serialize};

use crate::{BatchBody, Envelope, Parameters, Tip, ValidatorId};

/// Work that is paid for raises its lane's limit this many times over. A lane can therefore treble its
/// rate with each result, and keeps its credit even if liars order two in three of its envelopes first.
pub const EARNED_PER_PAID: u64 = 3;
/// At first the lanes together have credit for this many [small](Parameters::SMALL_BLOCK_WORK) blocks, which is about how many are
/// ordered before the first of them has raised a limit.
const FIRST_BLOCKS: u64 = 4;
/// A lane that has used up its credit has the first amount again after this long.
pub const REFILL_MS: u64 = 256_000;

/// A limit never falls, so an older one is always safe to keep to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneLimits(Vec<u64>);

impl LaneLimits {
    /// Those of the genesis. A network that begins with large blocks expects a load that would use up the first
    /// credit long before any result comes. So, this once, its lanes together get eight such blocks.
    pub fn first(parameters: &Parameters, lanes: usize) -> Self {
        let is_large = parameters.max_block_work > Parameters::SMALL_BLOCK_WORK;
        let opening = if is_large { 2 * FIRST_BLOCKS * parameters.max_block_work } else { 0 };
        Self(vec![first_credit(parameters, lanes).max(opening / lanes.max(1) as u64); lanes])
    }

    /// The most [work](Tip::work) that a block may order the lane up to.
    pub fn of(&self, lane: ValidatorId) -> u64 {
        self.0.get(lane.index()).copied().unwrap_or(0)
    }

    /// The limits after a block with this `cut`, in which `paid` work of each lane was paid for.
    /// Only `validators` of the lanes are in use.
    pub fn after(
        &self,
        (parameters, validators): (&Parameters, usize),
        cut: &[Tip],
        paid: &[u64],
        elapsed_ms: u64,
    ) -> Self {
        let first = first_credit(parameters, validators);
        let refill = first.saturating_mul(elapsed_ms) / REFILL_MS;
        let credit = |(lane, (tip, paid)): (usize, (&Tip, &u64))| {
            let limit = self.0.get(lane).unwrap_or(&first) + EARNED_PER_PAID * paid;
            let credit = limit.saturating_sub(tip.work);
            credit.max(first.min(credit + refill))
        };
        let credits = Vec::from_iter(cut.iter().zip(paid).enumerate().map(credit));
        // A member can make honest lanes waste their credit, by sending one envelope to them all. Only
        // f lanes are liars', so all are given as much as leaves no more than f short.
        let mut sorted = credits.clone();
        sorted.sort_unstable();
        let faulty = validators.saturating_sub(1) / 3;
        let gift = sorted.get(faulty).map_or(0, |&credit| first.saturating_sub(credit));
        let most = most_credit(parameters, first);
        // A new epoch may lower the most, but no limit.
        let limit = |(lane, (tip, credit)): (u16, (&Tip, u64))| {
            self.of(ValidatorId(lane)).max(tip.work + most.min(credit + gift))
        };
        let absent = self.0.iter().copied().skip(cut.len());
        Self((0..).zip(cut.iter().zip(credits)).map(limit).chain(absent).collect())
    }
}

/// An author has no use for more than this, and a liar should not save up more.
fn most_credit(parameters: &Parameters, first: u64) -> u64 {
    first.max(2 * parameters.max_lane_work)
}

/// It is enough for any one envelope, although an honest author lets no party have more than half.
pub fn first_credit(parameters: &Parameters, lanes: usize) -> u64 {
    let block = parameters.max_block_work.min(Parameters::SMALL_BLOCK_WORK);
    let share = FIRST_BLOCKS * block / lanes.max(1) as u64;
    share.max(2 * (Envelope::MAX_BYTES as u64 + 2 * BatchBody::BASE_WORK))
}

#[cfg(test)]
mod tests {
    use super::*;

    const LANES: usize = 100;

    /// Each lane orders what `work` says, as far as its limit allows, and `pays` says which is paid for.
    /// Returns how much each has ordered after a minute of blocks.
    fn minute(work: impl Fn(usize) -> u64, pays: impl Fn(usize) -> bool) -> Vec<u64> {
        let parameters = Parameters::for_validators(LANES);
        let (mut limits, mut cut) = (LaneLimits::first(&parameters, LANES), [Tip::START; LANES]);
        for _ in 0..300 {
            let mut paid = [0; LANES];
            for (lane, tip) in cut.iter_mut().enumerate() {
                let ordered = work(lane).min(limits.0[lane] - tip.work);
                tip.work += ordered;
                paid[lane] = if pays(lane) { ordered } else { 0 };
            }
            let next = limits.after((&parameters, LANES), &cut, &paid, 200);
            assert!(next.0.iter().zip(&limits.0).all(|(new, old)| new >= old));
            limits = next;
        }
        cut.iter().map(|tip| tip.work).collect()
    }

    #[test]
    fn lanes_of_junk_get_their_first_credit_and_a_trickle_while_the_others_get_all_they_ask() {
        let ordered = minute(|_| 200_000, |lane| lane >= 33);
        assert!(ordered[..33].iter().all(|&work| work < 650_000));
        assert!(ordered[33..].iter().all(|&work| work == 300 * 200_000));
    }

    #[test]
    fn the_opening_credit_of_large_blocks_never_comes_back() {
        let (small, large) = (Parameters::for_validators(4), Parameters::with_large_blocks(4));
        let limits = LaneLimits::first(&large, 4);
        assert_eq!(limits.0, [32 << 20; 4]);
        let cut = [Tip { work: 32 << 20, ..Tip::START }; 4];
        let later = limits.after((&large, 4), &cut, &[0; 4], u64::MAX);
        assert_eq!(later.0, [(32 << 20) + first_credit(&small, 4); 4]);
    }

    #[test]
    fn no_more_than_f_lanes_can_be_closed() {
        assert!(minute(|_| 100_000, |_| false).iter().all(|&work| work == 300 * 100_000));
    }

    #[test]
    fn an_empty_block_leaves_the_limits_of_healthy_lanes_alone() {
        let parameters = Parameters::for_validators(LANES);
        let limits = LaneLimits::first(&parameters, LANES);
        assert_eq!(
            limits.after((&parameters, LANES), &[Tip::START; LANES], &[0; LANES], u64::MAX),
            limits
        );
    }
}
