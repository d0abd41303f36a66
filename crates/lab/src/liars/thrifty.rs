//! A withholder that stays within what voters forgive, so that its lane is never acknowledged.
//!
//! The coming leaders get each batch at once, and the others just too soon for it to count as late.
//! Once a minute they get none, which is forgiven. The gang spreads these times evenly.

use tallyrun_consensus::Message;
use tallyrun_node::Outgoing;

use super::{Lie, Rogue};

/// A little more than the time in which one late batch is forgiven.
const ROUND_MS: u64 = 63_000;
/// Later batches wait this long, so that only one block finds the lane late.
const PAUSE_MS: u64 = 1_000;
const MARGIN_MS: u64 = 40;

#[derive(Default)]
pub(crate) struct Thrifty {
    /// When it next keeps a batch back altogether, by the wall clock.
    strike_ms: Option<u64>,
    paused_until_ms: u64,
}

impl Lie for Thrifty {
    fn say(&mut self, rogue: &mut Rogue, mut honest: Outgoing) {
        match &honest.message {
            Message::Batch(_) => {
                let wall_ms = rogue.now.wall.0;
                let slot_ms = ROUND_MS * rogue.rank() as u64 / (rogue.accomplices.len() as u64 + 1);
                let next_ms = wall_ms + ROUND_MS - (wall_ms + slot_ms) % ROUND_MS;
                let pause_ms = self.paused_until_ms.saturating_sub(rogue.now.ms);
                let leaders = rogue.latest_block().schedule.next;
                let (favoured, rest) = (honest.to.iter().copied())
                    .partition(|to| leaders.contains(to) || rogue.accomplices.contains(to));
                if wall_ms >= *self.strike_ms.get_or_insert(next_ms) {
                    (self.strike_ms, self.paused_until_ms) =
                        (Some(next_ms), rogue.now.ms + PAUSE_MS);
                } else {
                    let delay_ms = pause_ms + rogue.delta_ms - MARGIN_MS;
                    rogue.pass_after(delay_ms, Outgoing { to: rest, ..honest.clone() });
                }
                return rogue.pass_after(pause_ms, Outgoing { to: favoured, ..honest });
            }
            Message::Batches(_) | Message::Blocks { .. } => {
                honest.to.retain(|to| rogue.accomplices.contains(to));
            }
            _ => {}
        }
        rogue.pass(honest);
    }
}
