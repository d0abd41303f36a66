//! What can be done to a running network, and how a seed picks among it.

use rand::RngExt;
use tallyrun_protocol::{Epoch, Height};

use super::World;
use crate::sim::{
    Dice,
    dice::up_to_one_of,
    disk::Image,
    machine::Pace,
    network::{Sieve, Weather},
};

#[derive(Clone, Debug)]
pub(crate) enum Fault {
    Weather(Weather),
    /// Machines on different sides do not hear each other, or only those on higher sides do.
    Partition {
        sides: Vec<u8>,
        one_way: bool,
    },
    /// Each link fails or not on its own.
    Fray {
        percent: u32,
    },
    Mend,
    Pause {
        machine: usize,
        ms: u64,
    },
    Skew {
        machine: usize,
        ms: i64,
    },
    /// Every clock jumps ahead and later back, as from one bad source of time.
    FastClocks {
        ahead_ms: u64,
        for_ms: u64,
    },
    Slow {
        machine: usize,
        pace: Pace,
    },
    Crash {
        machine: usize,
        down_ms: u64,
    },
    CrashAfterSigning {
        machine: usize,
        down_ms: u64,
    },
    CrashAll {
        down_ms: u64,
    },
    BackUp,
    /// A crash, after which the machine comes back with its backup or with nothing.
    LoseDisk {
        machine: usize,
        empty: bool,
        down_ms: u64,
    },
    /// As many of an epoch's validators as the later epochs can spare come back together, with disks of
    /// that epoch or with none. They may be cut off from all others.
    OldDisks {
        epoch: Epoch,
        apart: bool,
        down_ms: u64,
    },
    Prune {
        machine: usize,
    },
    PruneAll,
}

impl Fault {
    /// A kind is a number below this. The likelier faults have two.
    pub(crate) const KINDS: u32 = 17;
    pub(crate) const PARTITION: u32 = 3;
    pub(crate) const MEND: u32 = Self::KINDS;
    /// Only for a network that grows.
    pub(crate) const OLD_DISKS: u32 = Self::MEND + 1;

    pub(crate) fn draw(kind: u32, world: &mut World) -> Self {
        let (machines, dice) = (world.machines.len(), &mut world.dice);
        let machine = dice.random_range(0..machines);
        let down_ms = up_to_one_of(dice, &[5, 100, 1_000, 4_000]);
        match kind {
            0 => Self::Weather(storm(dice)),
            1 | 2 => Self::Weather(Weather { sieve: Some(sieve(dice)), ..Weather::default() }),
            Self::PARTITION | 4 => {
                let count = dice.random_range(2..=3);
                let mut sides: Vec<_> =
                    (0..machines).map(|_| dice.random_range(0..count)).collect();
                // Twins do most harm apart, where each can help to make a quorum.
                for (twin, part) in world.cast.parts.iter().enumerate() {
                    if twin != part.id.index() {
                        sides[twin] = (sides[part.id.index()] + 1) % count;
                    }
                }
                Self::Partition { sides, one_way: kind == 4 }
            }
            5 => Self::Fray { percent: dice.random_range(5..50) },
            6 => Self::Pause { machine, ms: down_ms },
            7 => Self::Skew { machine, ms: dice.random_range(-20_000..20_000) },
            8 => {
                let sync_ms = up_to_one_of(dice, &[8, 200, 1_500]);
                let execute_ms = up_to_one_of(dice, &[15, 200, 600]);
                Self::Slow { machine, pace: Pace { sync_ms, execute_ms } }
            }
            9 => Self::Crash { machine, down_ms },
            10 => Self::CrashAfterSigning { machine, down_ms: down_ms.min(100) },
            11 => Self::CrashAll { down_ms },
            12 | 13 => Self::LoseDisk { machine, empty: kind == 13, down_ms },
            14 => Self::BackUp,
            15 if dice.random() => Self::Prune { machine },
            15 => Self::PruneAll,
            Self::OLD_DISKS => {
                let latest = dice.random_range(0..=world.chain.head().block.epoch.0);
                let epoch = Epoch(dice.random_range(0..=latest));
                Self::OldDisks { epoch, apart: dice.random(), down_ms }
            }
            _ => Self::Mend,
        }
    }

    pub(crate) fn fast_clocks(dice: &mut Dice) -> Self {
        let ahead_ms = up_to_one_of(dice, &[5_000, 60_000, 3_600_000]);
        Self::FastClocks { ahead_ms, for_ms: up_to_one_of(dice, &[500, 2_000]) }
    }

    /// Does nothing, and says so, if the fault is more than the protocol claims to withstand.
    pub(crate) fn inflict(&self, world: &mut World) -> bool {
        let everybody = 0..world.machines.len();
        let max_faulty =
            world.cast.succession.committees().map(|it| it.max_faulty()).min().unwrap_or(0);
        match *self {
            Self::Weather(weather) => world.network.weather = weather,
            Self::Partition { ref sides, one_way } => world.network.partition(|from, to| {
                sides[from] > sides[to] || !one_way && sides[from] < sides[to]
            }),
            Self::Fray { percent } => {
                world.network.partition(|_, _| world.dice.random_ratio(percent, 100))
            }
            Self::Mend => {
                world.network.partition(|_, _| false);
                world.network.weather = Weather::default();
            }
            Self::Pause { machine, ms } => world.pause(machine, ms),
            Self::Skew { machine, ms } => {
                // A quorum of fast clocks could date a block so far ahead that healing must wait.
                if machine >= max_faulty && ms > 0 {
                    return false;
                }
                world.machines[machine].skew_ms = ms;
            }
            Self::FastClocks { ahead_ms, for_ms } => {
                world.machines.iter_mut().for_each(|it| it.leap = (world.now + for_ms, ahead_ms))
            }
            Self::Slow { machine, pace } => world.machines[machine].pace = pace,
            Self::Crash { machine, down_ms } => crash(world, machine, down_ms),
            Self::CrashAfterSigning { machine, down_ms } => {
                world.machines[machine].trip_ms = Some(down_ms)
            }
            Self::CrashAll { down_ms } => everybody.for_each(|machine| {
                let down_ms = world.dice.random_range(down_ms / 2..=down_ms);
                crash(world, machine, down_ms);
            }),
            Self::BackUp => {
                world.machines.iter_mut().for_each(|it| it.backup = it.disk.synced.clone())
            }
            Self::LoseDisk { machine, empty, down_ms } => {
                // The key comes from the same backup.
                if !world.may_lose_disk(machine, Epoch(0)) {
                    return false;
                }
                let backup =
                    if empty { Image::default() } else { world.machines[machine].backup.clone() };
                world.machines[machine].key_epochs.truncate(backup.epochs.len());
                world.replace_disk(machine, backup, Epoch(0), down_ms);
            }
            Self::OldDisks { epoch, apart, down_ms } => {
                return world.bring_back(epoch, apart, down_ms);
            }
            Self::Prune { machine } => prune(world, machine),
            Self::PruneAll => everybody.for_each(|machine| prune(world, machine)),
        }
        true
    }
}

pub(super) fn crash(world: &mut World, machine: usize, down_ms: u64) {
    world.lose_power(machine);
    world.start_after(machine, down_ms);
}

/// History may go as far as a snapshot of a certified state stands in for it.
fn prune(world: &mut World, machine: usize) {
    let host = &mut world.machines[machine];
    let snapshot = host.process.as_ref().map_or(Height(0), |it| it.certified.min(it.executed));
    host.disk.synced.prune(snapshot);
}

fn storm(dice: &mut Dice) -> Weather {
    let mut percent = || up_to_one_of(dice, &[0, 0, 5, 40]) as u32;
    Weather {
        loss_percent: f64::from(percent()),
        duplicate_percent: percent(),
        straggler_percent: percent(),
        jitter_ms: up_to_one_of(dice, &[20, 200, 1_500]),
        reorders: dice.random(),
        sieve: None,
    }
}

pub(crate) fn sieve(dice: &mut Dice) -> Sieve {
    Sieve {
        key: dice.random(),
        deaf_percent: dice.random_range(0..50),
        split_percent: up_to_one_of(dice, &[0, 50, 100]),
        delay_ms: dice.random_ratio(2, 3).then(|| up_to_one_of(dice, &[500, 3_000])),
    }
}
