//! Whole networks in set situations, which the seeds would seldom draw.

use rand::SeedableRng;
use tallyrun_consensus::Config;
use tallyrun_protocol::Parameters;

use super::{
    Dice,
    cast::Cast,
    network::Network,
    world::{Load, World},
};

#[test]
fn a_validator_that_starts_late_is_not_benched_in_a_new_network() {
    let mut benched = Vec::new();
    for delay_ms in [2, 80] {
        for (late, late_ms) in (0..4).flat_map(|late| (0..8).map(move |nth| (late, 50 + nth * 200)))
        {
            let cast = Cast::honest(4, Parameters::for_validators(4), Config::default());
            let network = Network::new(&vec![vec![delay_ms; 4]; 4], 0);
            let load = Load { gap_ms: 100..=1_000, bytes: 8..=8 };
            let mut world = World::new(cast, network, load, Dice::seed_from_u64(late_ms));
            world.lose_power(late);
            world.start_after(late, late_ms);
            world.run_for(late_ms + 3_000).unwrap();
            if !world.chain.head().block.schedule.benched.is_empty() {
                benched.push((delay_ms, late, late_ms));
            }
        }
    }
    assert_eq!(benched, []);
}
