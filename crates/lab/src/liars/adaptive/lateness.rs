//! How late an adaptive liar's batches leave for a voter. The regions are those of `continents`.

use tallyrun_net::{DelayProfile, Delays};
use tallyrun_protocol::{Block, ValidatorId};

use crate::liars::{Kind, Rogue};

const REGIONS: u64 = 5;
/// A voter has asked for the batch by then, but holds nothing against its lane.
const FORGIVEN_MS: u64 = 700;
/// This is an offence.
const LATE_MS: u64 = 900;
/// A skimmer's batch arrives this long after the block that orders it.
const SLIP_MS: u64 = 40;

pub(super) fn ms(kind: Kind, rogue: &Rogue, latest: &Block, to: ValidatorId) -> u64 {
    let (gang, rank) = (rogue.accomplices.len() as u64 + 1, rogue.rank() as u64);
    match kind {
        // Always a little, and for one voter at a time as much and as often as is forgiven.
        Kind::Skimmer | Kind::Worst => {
            let slot = rogue.now.wall.0 / 200;
            let victim = rogue.honest[(slot / gang) as usize % rogue.honest.len()];
            if slot % gang == rank && to == victim {
                return FORGIVEN_MS;
            }
            let [first, second] =
                latest.schedule.next.map(|it| way_ms(rogue.me, it) + way_ms(it, to));
            first.min(second).saturating_sub(way_ms(rogue.me, to)) + SLIP_MS
        }
        // One lane after another, in the turns of honest leaders, for one region at a time.
        Kind::Framer => {
            let round = latest.view.0 / REGIONS;
            let is_due = latest.schedule.next.iter().any(|leader| rogue.honest.contains(leader));
            let is_hit =
                round % gang == rank && u64::from(to.0) % REGIONS == round / gang % REGIONS;
            if is_due && is_hit { FORGIVEN_MS } else { 0 }
        }
        // Each lane in turn goes to the leaders alone, and again every 30 s.
        Kind::Spender => {
            let slot = (rogue.now.wall.0 + 25_000) % 30_000 / 400;
            if slot == rank { LATE_MS } else { 0 }
        }
        Kind::Starver => {
            let is_farther =
                |other: &&ValidatorId| (nearness(**other), **other) < (nearness(to), to);
            let place = rogue.honest.iter().filter(is_farther).count();
            if place < rogue.committee.max_faulty() { FORGIVEN_MS } else { 0 }
        }
        _ => 0,
    }
}

/// The region that is farthest from the others comes first.
pub(super) fn nearness(validator: ValidatorId) -> u8 {
    [3, 4, 2, 1, 0][usize::from(validator.0) % REGIONS as usize]
}

fn way_ms(from: ValidatorId, to: ValidatorId) -> u64 {
    Delays::from(DelayProfile::Continents).one_way(from, to).as_millis() as u64
}
