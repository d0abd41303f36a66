//! Rule 12 in a network that grows: who is in doubt, and whose whole machine may go back to a backup.

use tallyrun_consensus::{Event, Provenance};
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
        let machine = &mut self.machines[life.machine];
        if self.growth.is_none_or(|growth| growth.no_doubt) || !machine.is_honest() {
            return;
        }
        let process = machine.process.as_mut().expect("it has just started");
        let (disk, epochs) = (machine.disk.synced.recovered(), process.core.epochs());
        machine.provenance.last_block =
            Provenance::last_block_of(&disk, &self.cast.genesis, epochs);
        if self.has_doubt(life.machine) {
            self.set_doubt(life, true);
        }
    }

    fn has_doubt(&self, machine: usize) -> bool {
        self.machines[machine].provenance.doubt(self.date(), self.date(), MAX_ABSENCE_MS).is_some()
    }

    fn set_doubt(&mut self, life: Life, is_doubted: bool) {
        let now = self.machines[life.machine].clock(self.now);
        let process = self.running(life);
        process.is_doubted = is_doubted;
        process.core.handle(now, Event::Doubted(is_doubted));
        if self.verbose {
            println!("{:>6} m{} in doubt: {is_doubted}", self.now, life.machine);
        }
    }

    /// Once it has met rule 6, its disk is the original. A real node syncs before it notes that.
    pub(super) fn adopt_disk(&mut self, life: Life) {
        if self.running(life).is_doubted {
            self.set_doubt(life, false);
            let machine = &mut self.machines[life.machine];
            if std::mem::take(&mut machine.provenance.is_copy) {
                machine.disk.sync(machine.disk.end());
            }
        }
    }

    /// The operators confirm every disk that is still the original, and none that has been replaced.
    pub(crate) fn confirm_survivors(&mut self) {
        for index in 0..self.machines.len() {
            let (date, machine) = (self.date(), &mut self.machines[index]);
            if machine.stale || machine.is_new {
                continue;
            }
            machine.provenance.confirmed = Some(date);
            if machine.process.as_ref().is_some_and(|process| process.is_doubted) {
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

    /// Whether any image from before the last end that this machine knows of is in doubt by its date alone.
    pub(super) fn is_last_end_old(&self, machine: usize) -> bool {
        let end = self.machines[machine].key_epochs.last();
        end.is_some_and(|end| self.date().since(end.certificate.checkpoint.time) > MAX_ABSENCE_MS)
    }
}
