//! How much of a block its heaviest lanes may take.
//!
//! Blocks can be ordered much faster than they can be executed. An honest validator stops admitting
//! when execution lags. A liar does not, and if its member pays, no [credit](crate::lane_limits) stops it.
//! Everybody's results would then wait behind its work.
//!
//! Nobody knows which lanes are liars', but at most f are. So call the work of a block's f heaviest
//! lanes *heavy*, and the rest *light*. The light work is never more than what honest validators have
//! admitted, and needs no limit. The heavy work is held to a multiple of it and a fixed amount, and both
//! shrink when the block's certificate shows that execution lags.
//!
//! The rule reads no clock and keeps no state, so there is nothing that liars could save up. A leader
//! cannot carry a certificate that does not exist yet, and a late one shrinks only its own block.
//!
//! Every constant here decides whether a block is valid, so all validators must have the same.

use crate::{BatchBody, BlockBody, Height, Parameters, StateCertificate, timing::PROMPT_BLOCKS};

/// While it does, heavy work may be this many times the light work more than even lanes would make it.
/// That is about how uneven a market is in which the k-th member sends a k-th of what the first does.
const UNEVENNESS: u64 = 3;
/// The fixed amount is one part in so many of [`Parameters::max_uncertified_work`], and has room for any
/// batch. The parts are twice as many where blocks can be twice as large, and so twice as much uncertified.
const FIXED_PARTS: u64 = 128;
/// However old the certificate, so many fixed amounts may be uncertified. Something other than work
/// can delay certificates, and where links are quick, even a short delay lasts many blocks.
const ALWAYS_UNCERTIFIED: u64 = 3;

/// What the heaviest lanes may have in a prompt block beside no others.
pub fn fixed_amount(parameters: &Parameters) -> u64 {
    let parts =
        FIXED_PARTS * parameters.max_block_work.div_ceil(Parameters::SMALL_BLOCK_WORK).max(1);
    (parameters.max_uncertified_work / parts).max(BatchBody::MAX_WORK)
}

/// The limit on the heavy work of one block.
pub struct HeavyLimit {
    fixed: u64,
    late_blocks: u64,
    uncertified_work: u64,
}

impl HeavyLimit {
    /// For a child of `parent` that carries this certificate.
    pub fn new(
        parameters: &Parameters,
        parent: &BlockBody,
        certificate: Option<&StateCertificate>,
    ) -> Self {
        let certified = certificate.map(|certificate| &certificate.checkpoint);
        let (height, work) = certified.map_or((Height(0), 0), |state| (state.height, state.work));
        Self {
            fixed: fixed_amount(parameters),
            late_blocks: (parent.height + 1).since(height).saturating_sub(PROMPT_BLOCKS),
            uncertified_work: parent.work.saturating_sub(work),
        }
    }

    /// The most heavy work that a block with this much light work may have.
    pub fn beside(&self, light: u64) -> u64 {
        // After a lag the honest lanes bring all that has waited, and liars must not multiply that. So the
        // multiple is no more than is on its way already, which in a steady flow is two blocks or three.
        let multiple = light.saturating_mul(UNEVENNESS).min(self.uncertified_work);
        let when_prompt = self.fixed.saturating_add(multiple);
        let halved = when_prompt >> self.late_blocks.min(u64::from(u64::BITS - 1));
        let least = (ALWAYS_UNCERTIFIED * self.fixed).saturating_sub(self.uncertified_work);
        // Even lanes are never held: f of them have half as much as the other 2f.
        (light / 2).saturating_add(halved.max(least.min(self.fixed)))
    }

    /// By how much the `faulty` heaviest lanes are over the limit, if a block orders `works` from the lanes.
    pub fn excess(&self, faulty: usize, mut works: Vec<u64>) -> u64 {
        works.sort_unstable();
        let (light, heavy) = works.split_at(works.len().saturating_sub(faulty));
        let sum = |works: &[u64]| works.iter().copied().fold(0, u64::saturating_add);
        sum(heavy).saturating_sub(self.beside(sum(light)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Committee, Timestamp, development, lane_limits::first_credit, validity::genesis_block,
    };

    const MIB: u64 = 1 << 20;

    fn limit(late_blocks: u64, uncertified_work: u64) -> HeavyLimit {
        HeavyLimit { fixed: MIB, late_blocks, uncertified_work }
    }

    #[test]
    fn while_no_certificate_comes_liars_alone_order_a_few_fixed_amounts() {
        let mut ordered = 0;
        for age in 1..1_000_u64 {
            ordered += limit(age.saturating_sub(PROMPT_BLOCKS), ordered).beside(0);
        }
        assert!(ordered < 5 * MIB);
    }

    #[test]
    fn larger_blocks_give_liars_no_larger_fixed_amount_and_no_more_first_credit() {
        let genesis = development::genesis(1, 0, Timestamp(0));
        let parent = genesis_block(&genesis, &Committee::new(&genesis).unwrap());
        let [small, large] = [Parameters::for_validators(10), Parameters::with_large_blocks(10)]
            .map(|parameters| {
                (HeavyLimit::new(&parameters, &parent, None).fixed, first_credit(&parameters, 10))
            });
        assert_eq!(small, large);
    }

    #[test]
    fn even_lanes_are_not_held_however_late_the_certificate() {
        assert_eq!(limit(1_000, 60 * MIB).excess(33, vec![80_000; 100]), 0);
    }

    #[test]
    fn an_uneven_market_fills_a_prompt_block_but_not_a_late_one() {
        let works = Vec::from_iter((1..=100).map(|rank| MIB / rank));
        assert!(works.iter().sum::<u64>() > 5 * MIB);
        assert_eq!(limit(0, 20 * MIB).excess(33, works.clone()), 0);
        assert!(limit(1, 20 * MIB).excess(33, works) > MIB);
    }

    #[test]
    fn what_has_waited_in_honest_lanes_is_not_multiplied() {
        assert_eq!(limit(0, 0).beside(4 * MIB), 3 * MIB);
    }

    #[test]
    fn a_lone_lane_goes_on_while_something_else_delays_the_certificates() {
        assert_eq!(limit(1_000, 2 * MIB).excess(1, vec![MIB, 0, 0, 0]), 0);
        assert_eq!(limit(1_000, 3 * MIB).excess(1, vec![MIB, 0, 0, 0]), MIB);
    }
}
