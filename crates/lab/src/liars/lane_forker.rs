//! Grows a second lane beside its own, and shows each to one camp.

use bytes::Bytes;
use rand::RngExt;
use tallyrun_consensus::Message;
use tallyrun_node::Outgoing;
use tallyrun_protocol::{Batch, Tip, ValidatorId};

use super::{Lie, Rogue};

#[derive(Default)]
pub(crate) struct LaneForker {
    /// The second lane since it left the first, and who sees it.
    fork: Vec<Batch>,
    camp: Vec<ValidatorId>,
    last_sealed: u64,
    /// The latest envelope from an honest lane.
    stolen: Option<Bytes>,
}

impl Lie for LaneForker {
    fn hear(&mut self, rogue: &mut Rogue, from: ValidatorId, message: &Message) {
        match message {
            Message::Batch(batch) if rogue.honest.contains(&from) => {
                self.stolen = batch.envelopes.last().cloned();
            }
            // Whatever is asked of its lane, the answer is the second one.
            Message::FetchBatches(ranges) if ranges.iter().any(|range| range.lane == rogue.me) => {
                rogue.tell(&[from], Message::Batches(self.fork.iter().rev().cloned().collect()));
            }
            _ => {}
        }
    }

    fn say(&mut self, rogue: &mut Rogue, mut honest: Outgoing) {
        match &honest.message {
            Message::Batch(batch) => {
                if batch.tip().sequence != self.last_sealed {
                    self.grow(rogue, batch);
                }
                // Now and then the other camp sees both.
                if rogue.dice.random_ratio(7, 8) {
                    honest.to.retain(|to| !self.camp.contains(to));
                }
                if let Some(last) = self.fork.last() {
                    rogue.tell(&self.camp, Message::Batch(last.clone()));
                }
            }
            Message::LaneAcks(marks) => {
                let mut marks = marks.clone();
                marks.tips.retain(|&(lane, _)| lane != rogue.me);
                marks.tips.extend(self.fork.last().map(|last| (rogue.me, last.tip())));
                marks.tips.sort_unstable();
                let (misled, rest): (Vec<_>, _) =
                    honest.to.iter().partition(|to| self.camp.contains(to));
                rogue.tell(&misled, Message::LaneAcks(marks));
                honest.to = rest;
            }
            _ => {}
        }
        rogue.pass(honest);
    }
}

impl LaneForker {
    fn grow(&mut self, rogue: &mut Rogue, batch: &Batch) {
        self.last_sealed = batch.tip().sequence;
        if self.fork.is_empty() || self.fork.len() > 32 || rogue.dice.random_ratio(1, 6) {
            self.fork.clear();
            [self.camp, _] = rogue.divide();
        }
        let parent: Tip = self.fork.last().map_or(batch.parent, Batch::tip);
        let mut envelopes = vec![Bytes::from_static(b"not an envelope"), Bytes::new()];
        // A copy with a broken signature, then a true one: each hopes to get ahead of the original.
        if let Some(stolen) =
            self.stolen.take().filter(|stolen| (1..8 << 10).contains(&stolen.len()))
        {
            let mut broken = stolen.to_vec();
            broken[stolen.len() - 1] ^= 1;
            envelopes.extend([broken.into(), stolen]);
        }
        envelopes.extend(batch.envelopes.iter().rev().cloned());
        self.fork.push(rogue.batch(parent, envelopes));
    }
}
