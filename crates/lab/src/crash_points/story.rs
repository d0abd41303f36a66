//! The situations in which a validator is killed, and what it must recover from afterwards.

use std::{
    fmt, fs,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};

use super::{
    network::{Network, VALIDATORS},
    tracer::Trap,
};

const FREQUENT_SNAPSHOTS: &str =
    "snapshot_period_ms = 1000\nsnapshot_min_mib = 0\nmin_results_ms = 0";
const FREQUENT_DELTAS: &str = "delta_period_ms = 300";
const NO_SNAPSHOTS: &str = "snapshot_min_mib = 1000000";
/// The validator that is away, or has lost its disk, while the others go on.
const LAGGARD: usize = 3;
/// How long the others get to reach the crash point too, once the first has died there.
const STRAGGLERS: Duration = Duration::from_millis(500);
/// For preparing and playing a story, which only a defect makes last this long.
const MAX_PLAY: Duration = Duration::from_secs(120);
/// Filling this in takes four writes of about 16 MiB, so that their runs of the index are merged.
const LONG_HISTORY_BYTES: u64 = 64 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum Story {
    /// One validator is away while the other three take snapshots and prune. All three are killed.
    Saving,
    /// An empty validator fetches a snapshot that one peer alone holds, and fills in the history before
    /// it from the other two. It is killed.
    Fetching,
    /// The same with a retention budget, so that it goes on to prune what it has filled in.
    Budget,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Aftermath {
    /// The validator that could help most stays down, which leaves a bare quorum.
    OnlyAQuorum,
    /// That validator comes back with an empty disk.
    DiskLost,
}

impl Story {
    /// Brings a new network to where the story begins, and stops it there.
    pub(crate) fn prepare(self, network: &mut Network, long: bool) -> Result<()> {
        for validator in 0..VALIDATORS {
            // With no delays, most windows in which a crash could do harm are microseconds wide.
            network.configure(validator, "development", "delays = 'continents-half'")?;
            let history = match (self, validator) {
                (Self::Saving, _) | (_, 0) => format!("{FREQUENT_SNAPSHOTS}\nretention_mib = 0"),
                (Self::Fetching, LAGGARD) => format!("{NO_SNAPSHOTS}\nmax_replay_mib = 0"),
                (Self::Budget, LAGGARD) => {
                    format!("{FREQUENT_SNAPSHOTS}\nmax_replay_mib = 0\nretention_mib = 1")
                }
                _ => NO_SNAPSHOTS.into(),
            };
            network.configure(validator, "history", &history)?;
            // The short form also runs versions that lack this setting.
            if long {
                network.configure(validator, "history", FREQUENT_DELTAS)?;
            }
        }
        network.start(&[0, 1, 2], None)?;
        let began = Instant::now();
        while long && self == Self::Fetching && network.chain_bytes(1)? < LONG_HISTORY_BYTES {
            ensure!(began.elapsed() < 5 * MAX_PLAY, "the chain does not grow");
            network.load(25_000, 1)?;
        }
        let began = Instant::now();
        // It has a few blocks from the network's first start, which the others must leave far behind.
        let left_at = loop {
            ensure!(began.elapsed() < MAX_PLAY, "the network does not start");
            if network.pays(1)? {
                break network.status(1).certified;
            }
        };
        while self.pruners().iter().any(|&it| network.status(it).oldest <= left_at + 5) {
            ensure!(began.elapsed() < MAX_PLAY, "the validators do not prune");
            network.load(2_000, 1)?;
        }
        // So that the newest snapshot's certificate is in the chain, for versions that look there.
        network.configure(0, "history", if self == Self::Saving { "" } else { NO_SNAPSHOTS })?;
        network.kill_all();
        network.start(&[0, 1, 2], None)?;
        for _ in 0..3 {
            while !network.pays(1)? {
                ensure!(began.elapsed() < MAX_PLAY, "the network does not start again");
            }
        }
        network.kill_all();

        for &pruner in self.pruners() {
            fs::write(network.site(pruner).join("data/snapshots/own-draft.partial"), "")?;
        }
        if self == Self::Saving { Ok(()) } else { network.wipe(LAGGARD) }
    }

    fn pruners(self) -> &'static [usize] {
        if self == Self::Saving { &[0, 1, 2] } else { &[0] }
    }

    fn victims(self) -> &'static [usize] {
        if self == Self::Saving { &[0, 1, 2] } else { &[LAGGARD] }
    }

    /// The last step of each piece of work that the story is there for. It goes on until it has passed
    /// them, so that a change to the product cannot quietly take that work out of the test.
    pub(crate) fn landmarks(self) -> &'static [&'static str] {
        match self {
            Self::Saving => &[
                "[snapshots] rename snapshots/N.snapshot",
                "[snapshots] delete snapshots/N.snapshot",
                "[deltas] rename snapshots/deltas/N.delta",
                "[snapshots] delete snapshots/deltas/N.delta",
                "[snapshots] delete chain/N.log",
                "[snapshots] delete results/N.log",
                "[results] delete results/ids/N-N.run",
            ],
            Self::Fetching => &[
                "[transfer] rename snapshots/N.snapshot",
                "[backfill] delete backfill/N/ids/N-N.run",
            ],
            Self::Budget => &[
                "[snapshots] delete backfill/N.removed",
                "[results] delete results/ids/N-N.run, after delete results/ids/N-N.run",
            ],
        }
    }

    /// Plays it until the trap springs or the story ends, and then kills whoever is left. Returns the
    /// highest height that was seen certified.
    pub(crate) fn play(
        self,
        network: &mut Network,
        trap: &Arc<Trap>,
        landmarks: &[&str],
    ) -> Result<u64> {
        let (began, mut certified) = (Instant::now(), 0);
        let mut until = |network: &Network, payments, done: &dyn Fn(&Network) -> bool| {
            while *trap.kills.lock() == 0 && began.elapsed() < MAX_PLAY && !done(network) {
                match payments {
                    0 => thread::sleep(Duration::from_millis(50)),
                    _ => network.load(payments, 1)?,
                }
                let heights = (0..VALIDATORS).map(|it| network.status(it).certified);
                certified = heights.fold(certified, u64::max);
            }
            anyhow::Ok(())
        };
        network.start(self.victims(), Some(trap))?;
        if self != Self::Saving {
            // The other two start later, or it would replay from them.
            network.start(&[0], None)?;
            until(network, 0, &|network| network.status(LAGGARD).executed > 0)?;
            if *trap.kills.lock() == 0 {
                network.start(&[1, 2], None)?;
            }
        }
        let victim = self.victims()[0];
        until(network, 0, &|network| network.status(victim).complaint.is_none())?;
        let (joined_at, joined) = (network.status(victim).executed, Instant::now());
        match self {
            // A version that fills nothing in would keep it waiting.
            Self::Fetching => until(network, 0, &|network| {
                network.status(victim).oldest == 1 || joined.elapsed() > MAX_PLAY / 6
            })?,
            Self::Saving => until(network, 2_000, &|it| it.status(victim).oldest > joined_at + 30)?,
            Self::Budget => until(network, 8_000, &|it| it.status(victim).oldest > joined_at)?,
        }
        until(network, 8_000, &|_| landmarks.iter().all(|landmark| trap.has_passed(landmark)))?;
        thread::sleep(STRAGGLERS);
        network.kill_all();
        Ok(certified)
    }

    /// Starts the network again, and says what is wrong with it once `patience` has run out.
    pub(crate) fn judge(
        self,
        network: &mut Network,
        aftermath: Aftermath,
        certified_before: u64,
        patience: Duration,
    ) -> Result<Option<String>> {
        let mut running = vec![1, 2, LAGGARD];
        if let Aftermath::DiskLost = aftermath {
            network.wipe(0)?;
            running.push(0);
        }
        network.start(&running, None)?;
        let deadline = Instant::now() + patience;
        let mut fault = self.fault(network, &running, certified_before)?;
        while fault.is_some() && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(100));
            fault = self.fault(network, &running, certified_before)?;
        }
        network.kill_all();
        for &victim in self.victims().iter().filter(|victim| running.contains(victim)) {
            let audit = if fault.is_none() { network.audit(victim)? } else { None };
            fault = fault.or(audit.map(|said| format!("DAMAGE: validator {victim}: {said}")));
        }
        Ok(fault)
    }

    fn fault(self, network: &Network, running: &[usize], before: u64) -> Result<Option<String>> {
        if let Some(dead) = running.iter().find(|&&validator| !network.is_running(validator)) {
            return Ok(Some(format!("EXIT: validator {dead} has stopped")));
        }
        let (pays, now) = (network.pays(1)?, network.status(1).certified);
        for &validator in running.iter().rev() {
            let status = network.status(validator);
            if status.complaint.is_some() || status.certified <= before.max(now.saturating_sub(20))
            {
                let what = if pays { "LEFT BEHIND" } else { "STALL" };
                let says = status.complaint.unwrap_or("nothing".into());
                return Ok(Some(format!("{what}: validator {validator} says: {says}")));
            }
        }
        let oldest = network.status(LAGGARD).oldest;
        Ok(match self {
            _ if !pays => Some("STALL: no payment is certified".into()),
            Self::Fetching if oldest > 1 => Some(format!("GAP: history begins at height {oldest}")),
            _ => None,
        })
    }
}

impl fmt::Display for Story {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{self:?}").to_lowercase())
    }
}

impl fmt::Display for Aftermath {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::OnlyAQuorum => "with only a quorum",
            Self::DiskLost => "with one disk lost",
        })
    }
}
