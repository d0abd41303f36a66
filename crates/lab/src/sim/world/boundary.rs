//! What goes wrong at the very moment when a validator passes from one epoch to the next. Faults that
//! come at random times would seldom hit it.

use std::sync::Arc;

use rand::{RngExt, seq::IndexedRandom};
use tallyrun_consensus::{Message, Status};
use tallyrun_node::Outgoing;
use tallyrun_protocol::{EpochChange, Urgency, ValidatorId, View};

use super::{World, faults::Fault};
use crate::sim::{chain::Life, dice::up_to_one_of};

impl World {
    /// Whether a wake-up has ended an epoch, has signed its last checkpoint, or has signed in the first
    /// views of the next. What it signs then is what a lost disk would most dangerously forget.
    pub(super) fn is_at_boundary(outgoing: &[Outgoing], moved_on: bool, status: &Status) -> bool {
        let is_first = |view| status.epoch.0 > 0 && view <= View(2);
        moved_on
            || outgoing.iter().any(|sent| match &sent.message {
                Message::Endorsement(it) => it.checkpoint.next_epoch.is_some(),
                Message::Vote(vote) => is_first(vote.view),
                Message::Timeout(timeout) => is_first(timeout.view),
                _ => false,
            })
    }

    pub(super) fn strike_at_boundary(&mut self, machine: usize) {
        if self.boundary_percent == 0 || !self.dice.random_ratio(self.boundary_percent, 100) {
            return;
        }
        let down_ms = up_to_one_of(&mut self.dice, &[5, 100, 1_000]);
        let faults = [
            Fault::BackUp,
            Fault::BackUp,
            Fault::Crash { machine, down_ms },
            Fault::CrashAll { down_ms },
            Fault::Pause { machine, ms: down_ms },
            Fault::LoseDisk { machine, empty: false, down_ms },
            Fault::LoseDisk { machine, empty: false, down_ms: 1 },
            Fault::LoseDisk { machine, empty: true, down_ms },
        ];
        let fault = faults.choose(&mut self.dice).expect("faults are listed");
        if fault.inflict(self) && self.verbose {
            println!("{:>6} at the boundary {fault:?}", self.now);
        }
    }

    /// A faulty validator that has entered an epoch passes off the last one's certificates as this
    /// one's, and offers proofs of an epoch after it that nobody has decided.
    pub(super) fn smuggle(&mut self, life: Life) -> Vec<Outgoing> {
        let me = self.machines[life.machine].part.id;
        let process = self.running(life);
        let Some(old) = process.contraband.take() else { return Vec::new() };
        let epochs = process.core.epochs();
        let first = epochs.committees()[0].epoch();
        let mut messages = vec![Message::Certificates(old)];
        if let Some(latest) = epochs.changes_after(first).last() {
            let (mut swapped, mut invented) =
                (EpochChange::clone(latest), EpochChange::clone(latest));
            swapped.next.parameters.max_skew_ms += 1;
            invented.next.epoch = invented.next.epoch + 1;
            let last = &mut invented.certificate.checkpoint;
            last.opened_by = last.id();
            (last.epoch, last.height) = (latest.next.epoch, last.height + 1);
            last.next_epoch = Some(tallyrun_protocol::Identify::identify(&invented.next));
            messages
                .extend([swapped, invented].map(|change| Message::Epochs(vec![Arc::new(change)])));
        }
        let seats = (0..epochs.latest().seats() as u16).map(ValidatorId);
        let to = Vec::from_iter(seats.filter(|&id| id != me));
        // The first lie makes it a suspect, and one is not listened to.
        let message = messages.swap_remove(self.dice.random_range(0..messages.len()));
        let lies = self.dice.random::<bool>();
        Vec::from_iter(lies.then_some(Outgoing { to, urgency: Urgency::Urgent, message }))
    }
}
