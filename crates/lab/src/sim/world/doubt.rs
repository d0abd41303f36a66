//! Rule 12 in a network that grows: who is in doubt, and whose whole machine may go back to a backup.

use std::sync::Arc;

use tallyrun_consensus::{Event, Position, Provenance};
use tallyrun_protocol::{Committee, Epoch, Timestamp};

use super::{Due, World};
use crate::sim::{chain::Life, disk::Image, machine::Machine, time::START};

/// Stands for the hour of `peers.max_absence_ms`, so that a run has backups on both sides of it.
const MAX_ABSENCE_MS: u64 = 4_000;

impl Machine {
    /// Whether it has forgotten that this epoch has ended, and is no fault of it because it is in doubt.
    fn is_excused(&self, epoch: Epoch) -> bool {
        self.stale && self.has_missed_end(epoch) && epoch < self.stale_from
    }

    fn has_missed_end(&self, epoch: Epoch) -> bool {
        self.key_epochs.len() as u64 <= epoch.0
    }
}

impl World {
    /// Against an hour, no simulated clock is wrong by much. So this is the true time.
    fn date(&self) -> Timestamp {
        START + self.now
    }

    /// Comes before its first message. A faulty validator answers whatever its disk is.
    pub(super) fn judge_disk(&mut self, life: Life) {
        if !self.has_rule_12() || !self.machines[life.machine].is_honest() {
            return;
        }
        let machine = &mut self.machines[life.machine];
        let process = machine.process.as_mut().expect("it has just started");
        let (disk, epochs) = (machine.disk.synced.recovered(), process.core.epochs());
        if !machine.is_doubted {
            let position = Position::of(&disk, epochs.latest().epoch());
            let note = machine.stall_note.as_ref().filter(|(noted, _)| *noted == position);
            let ran_until = note.map(|&(_, time)| time);
            machine.provenance.last_block =
                Provenance::last_block_of(&disk, &self.cast.genesis, epochs, ran_until);
        }
        let is_doubted = self.has_doubt(life.machine);
        self.set_doubt(life, is_doubted);
    }

    /// Comes just before a process ends. The note is thus as fresh as can be, and no backup takes it away.
    pub(super) fn note_stall(&mut self, machine: usize) {
        let (date, has_rule_12) = (self.date(), self.has_rule_12());
        let machine = &mut self.machines[machine];
        if let Some(process) =
            machine.process.as_ref().filter(|_| has_rule_12 && !machine.is_doubted)
        {
            let epoch = process.core.epochs().latest().epoch();
            let position = Position::of(&machine.disk.synced.recovered(), epoch);
            machine.stall_note = Some((position, date));
        }
    }

    fn has_rule_12(&self) -> bool {
        self.growth.is_some_and(|growth| growth.whole_machines && !growth.no_doubt)
    }

    fn has_doubt(&self, machine: usize) -> bool {
        self.machines[machine].provenance.doubt(self.date(), self.date(), MAX_ABSENCE_MS).is_some()
    }

    fn set_doubt(&mut self, life: Life, is_doubted: bool) {
        let machine = &mut self.machines[life.machine];
        let now = machine.clock(self.now);
        machine.is_doubted = is_doubted;
        self.running(life).core.handle(now, Event::Doubted(is_doubted));
        if self.verbose {
            println!("{:>6} m{} in doubt: {is_doubted}", self.now, life.machine);
        }
    }

    /// Once it has met rule 6, its disk is the original. A real node syncs before it notes that.
    pub(super) fn adopt_disk(&mut self, life: Life) {
        if self.machines[life.machine].is_doubted {
            self.set_doubt(life, false);
            let machine = &mut self.machines[life.machine];
            machine.provenance.is_copy = false;
            machine.disk.sync(machine.disk.end());
        }
    }

    /// Unless f+1 have stayed up, the operators confirm every disk that has not been replaced.
    pub(crate) fn confirm_survivors(&mut self) {
        let is_survivor = |machine: &Machine| !machine.stale && !machine.is_new;
        let has_stayed_up = |machine: &&Machine| {
            machine.is_honest()
                && is_survivor(machine)
                && machine.process.is_some()
                && !machine.is_doubted
        };
        let past = self.chain.head().block.epoch.0 as usize;
        let is_witnessed = |committee: &Arc<Committee>| {
            self.validators(committee).filter(has_stayed_up).count() > committee.max_faulty()
        };
        if !self.has_rule_12() || self.cast.succession.committees().skip(past).all(is_witnessed) {
            return;
        }
        for index in 0..self.machines.len() {
            let (date, machine) = (self.date(), &mut self.machines[index]);
            if !is_survivor(machine) {
                continue;
            }
            machine.provenance.confirmed = Some(date);
            if machine.is_doubted && machine.process.is_some() {
                let life = machine.life;
                self.set_doubt(life, false);
                self.running(life).alarm = None;
                self.plan(self.now, Due::Alarm(life));
            }
        }
    }

    /// What rule 12 assumes of an ended epoch: at most f of its validators could answer a probe without the
    /// closing block's QC, if those for which `fails` holds could too.
    fn has_few_false_witnesses(
        &self,
        committee: &Committee,
        fails: impl Fn(&Machine) -> bool,
    ) -> bool {
        let epoch = committee.epoch();
        let false_witnesses = self.validators(committee).filter(|machine| {
            let is_unaware = machine.has_missed_end(epoch) && !machine.is_excused(epoch);
            !machine.is_honest() || is_unaware || fails(machine)
        });
        false_witnesses.count() <= committee.max_faulty()
    }

    /// Whether that still holds, if anybody relies on it.
    pub(super) fn keeps_witnesses(
        &self,
        committee: &Committee,
        fails: impl Fn(&Machine) -> bool,
    ) -> bool {
        !self.validators(committee).any(|machine| machine.is_excused(committee.epoch()))
            || self.has_few_false_witnesses(committee, fails)
    }

    /// Whether the proofs beside this machine's key may go back as far as `disk`, if that is in doubt.
    pub(super) fn may_forget_ends(&self, machine: usize, disk: &Image) -> bool {
        let host = &self.machines[machine];
        let known = host.key_epochs.len();
        let mut forgotten = self.cast.succession.committees().take(known).skip(disk.epochs.len());
        (!host.stale || host.stale_from.0 >= known as u64)
            && forgotten.all(|committee| self.has_few_false_witnesses(committee, |_| false))
    }

    /// Whether an image of this disk is in doubt by its date alone.
    pub(super) fn is_old(&self, disk: &Image) -> bool {
        let time = disk.root.as_ref().map_or(self.cast.genesis.time, |root| root.time);
        self.date().since(time) > MAX_ABSENCE_MS
    }
}
