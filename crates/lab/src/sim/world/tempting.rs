//! Carries out what the [`Tempter`](crate::sim::tempter::Tempter) has decided.

use std::rc::Rc;

use rand::{RngExt, seq::IndexedRandom};
use tallyrun_consensus::Message;
use tallyrun_protocol::{Block, Epoch};

use super::{Due, World};
use crate::sim::{chain::Life, dice::up_to_one_of, tempter::Temptation, violation::Checked};

impl World {
    /// The honest machine `from` has sent this.
    pub(super) fn tempt(&mut self, from: usize, epoch: Epoch, message: &Message) -> Checked {
        let Some(tempter) = &mut self.tempter else { return Ok(()) };
        let sender = (self.machines[from].part.id, epoch);
        let Some(temptation) = tempter.overhear(&self.cast, sender, message) else { return Ok(()) };
        let dice = &mut tempter.dice;
        let Some(liar) = self.cast.faulty().choose(dice).map(|id| id.index()) else {
            return Ok(());
        };
        let is_for_all = dice.random_ratio(1, 3);
        let gap_ms = up_to_one_of(dice, &[3, 30]);
        let mut victims = Vec::new();
        for life in self.machines.iter().filter(|it| it.is_honest()).map(|it| it.life) {
            let is_victim = match temptation {
                Temptation::Answer(_) => life.machine == from,
                _ => is_for_all || dice.random(),
            };
            if is_victim {
                victims.push((life, self.now + 1 + up_to_one_of(dice, &[5, 50, 500])));
            }
        }
        match temptation {
            Temptation::Snapshot(block) => self.offer_snapshot(&block, &victims)?,
            Temptation::Answer(messages) | Temptation::Show(messages) => {
                for (nth, message) in (0..).zip(messages) {
                    let packet = vec![(epoch, Rc::new(message))];
                    for &(Life { machine: to, .. }, at) in &victims {
                        let arrival = Due::Arrival { from: liar, to, packet: packet.clone() };
                        self.plan(at + nth * gap_ms, arrival);
                    }
                }
            }
        }
        Ok(())
    }

    /// The block is committed by its certificate, although no validator may know that yet.
    fn offer_snapshot(&mut self, block: &Block, victims: &[(Life, u64)]) -> Checked {
        let head = self.chain.head().block.height;
        let unknown = self.tempter.as_ref().and_then(|tempter| tempter.history(head, block));
        let Some(unknown) = unknown else { return Ok(()) };
        for committed in &unknown {
            self.chain.commit(self.now, self.chain.head().block.height, committed)?;
        }
        for &(life, at) in victims {
            // The core must lose nothing, whether or not its driver shows it the seal first.
            if at % 2 == 0 {
                self.plan(at, Due::Seal(life, block.height));
            }
            self.plan(at + 1, Due::Snapshot(life, block.height));
        }
        Ok(())
    }
}
