//! Gets leaders to name data that voters lack, and then does not help to find it.

use rand::RngExt;
use tallyrun_consensus::Message;
use tallyrun_node::Outgoing;
use tallyrun_protocol::{Tip, ValidatorId};

use super::{Lie, Rogue};

/// Long enough to earn trust back between attacks.
const PHASE_MS: u64 = 1_500;
/// A client takes its standbys from this many validators near its home.
const STANDBYS: usize = 12;

#[derive(Default)]
pub(crate) struct Withholder {
    phase: Phase,
    until: u64,
}

#[derive(Default)]
enum Phase {
    #[default]
    Behaving,
    /// Only those about to lead get its batches.
    Leaders,
    /// Only these do, and the gang's acknowledgements make up the numbers.
    Only(Vec<ValidatorId>),
    /// Everybody does, but too late for a vote.
    Late,
}

impl Lie for Withholder {
    fn say(&mut self, rogue: &mut Rogue, mut honest: Outgoing) {
        if rogue.now.ms >= self.until {
            self.until = rogue.now.ms + PHASE_MS;
            self.phase = match rogue.dice.random_range(0..7) {
                0 => Phase::Behaving,
                1 => Phase::Late,
                2 | 3 => Phase::Leaders,
                // Its members' standbys, who might take that for a sign that all is well.
                4 => {
                    let mut nearest = rogue.honest.clone();
                    nearest.sort_by_key(|&it| rogue.distance_ms(it));
                    nearest.truncate(STANDBYS.min(rogue.committee.max_faulty()));
                    Phase::Only(nearest)
                }
                _ => {
                    Phase::Only(rogue.divide().into_iter().min_by_key(Vec::len).unwrap_or_default())
                }
            };
        }
        match &mut honest.message {
            Message::Batch(_) => {
                let leaders = rogue.latest_block().schedule.next;
                let favoured = |to: &ValidatorId| match &self.phase {
                    _ if rogue.accomplices.contains(to) => true,
                    Phase::Behaving => true,
                    Phase::Leaders | Phase::Late => leaders.contains(to),
                    Phase::Only(few) => few.contains(to),
                };
                let (favoured, rest) = honest.to.iter().copied().partition(favoured);
                if matches!(self.phase, Phase::Late) {
                    rogue.pass_after(700, Outgoing { to: rest, ..honest.clone() });
                }
                honest.to = favoured;
            }
            // It would serve its own lane only to be trusted again.
            Message::Batches(batches) if matches!(self.phase, Phase::Behaving) => {
                batches.retain(|batch| batch.lane == rogue.me);
            }
            Message::Batches(_) | Message::Blocks { .. } => {
                honest.to.retain(|to| rogue.accomplices.contains(to));
            }
            // Claiming batches that do not exist draws fetches away from those who could answer.
            Message::LaneAcks(marks) if rogue.dice.random_ratio(1, 3) => {
                let cut = rogue.latest_block().cut.clone();
                let boast = |&lane: &ValidatorId| {
                    (lane, Tip { sequence: cut[lane.index()].sequence + 2, ..cut[lane.index()] })
                };
                marks.tips = rogue.honest.iter().map(boast).collect();
            }
            _ => {}
        }
        rogue.pass(honest);
    }
}
