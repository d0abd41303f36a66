//! Lost disks across epochs: whom they count against, and what a validator does about them by rule 11.

use std::sync::Arc;

use rand::{RngExt, seq::SliceRandom};
use tallyrun_consensus::{Event, Provenance};
use tallyrun_protocol::{Committee, Epoch, EpochChange};

use super::{Due, World, faults::crash};
use crate::sim::{
    chain::Life,
    disk::{Disk, Image},
    machine::Machine,
};

/// As `peers.start_wait_ms` is by default.
const START_WAIT_MS: u64 = 1_000;

/// Present in a run whose network grows.
#[derive(Clone, Copy)]
pub(crate) struct Growth {
    /// The proofs beside a key go back with the disk, although the faults are counted as if they did not.
    pub old_keys: bool,
    /// They go back wherever rule 12 claims to bear that. Only then is anybody in doubt, so that
    /// otherwise rule 11 is tested alone.
    pub whole_machines: bool,
    /// Rule 12 is taken out, although the faults are counted as if it were not.
    pub no_doubt: bool,
}

impl World {
    pub(super) fn validators(&self, committee: &Committee) -> impl Iterator<Item = &Machine> {
        let seats = self.machines[..self.cast.seats].iter();
        seats.filter(|machine| committee.is_validator(machine.part.id))
    }

    /// Whether at most f of these validators are faulty, if those for which `fails` holds are too.
    fn bears(&self, committee: &Committee, fails: impl Fn(&Machine) -> bool) -> bool {
        let faulty = self.validators(committee).filter(|it| {
            let is_stale = it.stale && it.stale_from <= committee.epoch();
            !it.is_honest() || is_stale || fails(it)
        });
        faulty.count() <= committee.max_faulty() && self.keeps_witnesses(committee, fails)
    }

    /// A validator that has never caught up counts among the f.
    pub(crate) fn wait_for_newcomers(&self) {
        self.cast.succession.wait_until(|next| self.bears(next, |it| it.is_new));
    }

    /// Whether every epoch `from` this one on can spare the machine.
    pub(super) fn may_lose_disk(&self, machine: usize, from: Epoch) -> bool {
        let succession = &self.cast.succession;
        let can_spare = |committee: &Arc<Committee>| {
            let is_decided = succession.is_decided(committee.epoch());
            self.bears(committee, |it| it.life.machine == machine || it.is_new && is_decided)
        };
        !self.machines[machine].is_honest()
            || succession.committees().skip(from.0 as usize).all(can_spare)
    }

    pub(super) fn replace_disk(&mut self, machine: usize, disk: Image, from: Epoch, down_ms: u64) {
        crash(self, machine, down_ms);
        let host = &mut self.machines[machine];
        host.disk = Disk::new(disk);
        host.provenance = Provenance::default();
        host.is_doubted = false;
        host.stale_from = if host.stale { host.stale_from.min(from) } else { from };
        host.stale = true;
        self.audit.iter_mut().for_each(|audit| audit.excuse(host.part.id));
        self.wait_for_newcomers();
    }

    /// Says whether anybody could be spared.
    pub(super) fn bring_back(&mut self, epoch: Epoch, apart: bool, down_ms: u64) -> bool {
        let validators = self.cast.succession.committee(epoch).validators();
        let (mut machines, mut back) =
            (Vec::from_iter(validators.map(|id| id.index())), Vec::new());
        machines.shuffle(&mut self.dice);
        for machine in machines {
            let host = &self.machines[machine];
            let known = Epoch(host.key_epochs.len() as u64);
            if !host.is_honest() || !self.may_lose_disk(machine, known) {
                continue;
            }
            let backup = host.archive.range(..=epoch).next_back().map(|(_, disk)| disk.clone());
            let disk = backup.filter(|_| self.dice.random_ratio(5, 6)).unwrap_or_default();
            let growth = self.growth.expect("only a network that grows has this fault");
            let is_whole = growth.whole_machines && self.may_forget_ends(machine, &disk);
            let is_copy = is_whole && (!self.is_old(&disk) || self.dice.random());
            if is_whole || growth.old_keys {
                self.machines[machine].key_epochs.truncate(disk.epochs.len());
            }
            self.replace_disk(machine, disk, known, down_ms);
            self.machines[machine].provenance.is_copy = is_copy;
            back.push(machine);
        }
        if apart && !back.is_empty() {
            self.network.partition(|from, to| back.contains(&from) != back.contains(&to));
        }
        !back.is_empty()
    }

    /// A real node waits for this sync before it does anything else.
    pub(super) fn keep_with_key(&mut self, machine: usize, change: &Arc<EpochChange>) {
        let kept = &mut self.machines[machine].key_epochs;
        if self.growth.is_some() && change.next.epoch.0 == kept.len() as u64 + 1 {
            kept.push(change.clone());
        }
    }

    pub(super) fn listen(&mut self, life: Life) {
        if self.growth.is_some() {
            self.tell(life, Event::Listening(true));
            self.plan(self.now + START_WAIT_MS, Due::Listened(life));
        }
    }

    /// Stands in for the exchange of proofs over TCP, and for an operator who keeps all backups.
    pub(super) fn ask_and_back_up(&mut self, life: Life) {
        let Some(process) = self.growth.and(self.machines[life.machine].process.as_ref()) else {
            return;
        };
        if self.machines[life.machine].life != life {
            return;
        }
        let known = process.core.epochs().latest().epoch();
        let reachable =
            self.honest().filter(|it| self.network.reaches(it.life.machine, life.machine));
        let offers = reachable
            .filter_map(|it| Some(it.process.as_ref()?.core.epochs().changes_after(known)));
        let changes = offers.max_by_key(|changes| changes.len()).unwrap_or_default().to_vec();
        if !changes.is_empty() {
            self.tell(life, Event::EpochChanges(changes));
        }
        let Machine { disk, archive, .. } = &mut self.machines[life.machine];
        let epoch = Epoch(disk.synced.epochs.len() as u64);
        if !archive.contains_key(&epoch) || self.dice.random_ratio(1, 4) {
            archive.insert(epoch, disk.synced.clone());
        }
    }
}
