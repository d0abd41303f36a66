//! What one machine leaves after a run: counts, histograms and digests, but no transactions.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tallyrun_protocol::{PartyId, ValidatorId, development::MEMBERS};

use super::{
    check::Verdict,
    emulator::Counts,
    faults::{Return, Rivalry},
    histogram::Histogram,
    member::Diary,
    plan::Plan,
    tally::Tally,
    traffic::Line,
    violation::{Promise, Violation},
    watch::{Counters, Progress},
};

const EXTENSION: &str = "findings";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Findings {
    /// As it was run, in TOML.
    pub scenario: String,
    pub seed: u64,
    /// Whether the load came from a trace.
    pub trace: bool,
    /// How many members each party has.
    pub desks: u64,
    /// This machine's index, and how many there are.
    pub machine: (usize, usize),
    pub cores: usize,
    /// Those in which any validator differs from the shipped ones.
    pub settings: BTreeSet<String>,
    pub ready_ms: Option<u64>,
    /// By second.
    pub tallies: BTreeMap<PartyId, Vec<Tally>>,
    /// Transactions by the second in which they were certified.
    pub delivered: Vec<u64>,
    pub matched: Vec<u64>,
    pub gathering: Histogram,
    pub receipts: Histogram,
    pub envelopes: usize,
    pub reads: usize,
    /// For each setback, the first commit of something sent after its end.
    pub recovered_us: Vec<Option<u64>>,
    /// For each setback, the longest that a member then waited for its first commit. `None` is for ever.
    pub slowest_member_us: Vec<Option<u64>>,
    pub returns: Vec<Return>,
    pub progress: Progress,
    /// Of honest validators.
    pub loads: BTreeMap<ValidatorId, Load>,
    /// The most memory that an honest validator had taken by the end of each second.
    pub rss_kib: Vec<u64>,
    /// The most that an honest validator's folder took of its retention budget at the end of each second.
    pub budget_shares: Vec<f64>,
    pub lab_cpu_us: u64,
    /// During the load, if there is an emulator.
    pub packets: Option<Counts>,
    pub lines: Vec<Line>,
    pub rivalries: Vec<Rivalry>,
    pub verdict: Verdict,
}

/// What the run cost one validator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Load {
    pub cpu_us: u64,
    pub peak_rss_kib: u64,
    pub counters: Counters,
}

impl Findings {
    pub(crate) fn new(plan: &Plan) -> Self {
        let scenario = toml::to_string(&plan.scenario).expect("it was read from TOML");
        Self {
            scenario,
            seed: plan.seed,
            desks: plan.scenario.desks(),
            machine: (0, 1),
            ..Self::default()
        }
    }

    pub(crate) fn plan(&self) -> Result<Plan> {
        Ok(Plan::new(toml::from_str(&self.scenario)?, self.seed))
    }

    pub(crate) fn add_member(&mut self, member: PartyId, diary: Diary) {
        self.tallies.insert(member, diary.tallies);
        add_series(&mut self.delivered, &diary.delivered);
        add_series(&mut self.matched, &diary.matched);
        self.gathering.add(&diary.gathering);
        self.receipts.add(&diary.receipts);
        self.envelopes += diary.envelopes;
        self.add_waits(diary.resumptions.iter().map(|resumption| resumption.wait_us()).collect());
    }

    fn add_waits(&mut self, waits_us: Vec<Option<u64>>) {
        self.slowest_member_us.resize(self.slowest_member_us.len().max(waits_us.len()), Some(0));
        for (slowest, wait) in self.slowest_member_us.iter_mut().zip(waits_us) {
            *slowest = slowest.zip(wait).map(|(slowest, wait)| slowest.max(wait));
        }
    }

    /// Of the setback with this index, which ended at `end_us`. `None` if some member never recovered.
    pub(crate) fn recovery_us(&self, setback: usize, end_us: u64) -> Option<u64> {
        let first = (*self.recovered_us.get(setback)?)? - end_us;
        Some(first.max((*self.slowest_member_us.get(setback)?)?))
    }

    pub(crate) fn write(&self, folder: &Path) -> Result<PathBuf> {
        let path = folder.join(format!("machine-{}.{EXTENSION}", self.machine.0));
        fs::write(&path, postcard::to_stdvec(self)?)
            .with_context(|| format!("cannot write {}", path.display()))?;
        Ok(path)
    }

    /// From a file, or from all such files in and below a folder.
    pub(crate) fn read_all(path: &Path, all: &mut Vec<Self>) -> Result<()> {
        let named = || format!("cannot read {}", path.display());
        if fs::metadata(path).with_context(named)?.is_dir() {
            fs::read_dir(path)?.try_for_each(|entry| Self::read_all(&entry?.path(), all))?;
        } else if path.extension().is_some_and(|extension| extension == EXTENSION) {
            all.push(postcard::from_bytes(&fs::read(path)?).with_context(named)?);
        }
        Ok(())
    }

    /// Joins the machines' findings, and ties each one's outcomes to the replay.
    pub(crate) fn merge(mut machines: Vec<Self>) -> Result<Self> {
        machines.sort_by_key(|each| each.machine);
        let first = machines.first().context("there are no findings in those folders")?;
        let (scenario, seed, count) = (first.scenario.clone(), first.seed, first.machine.1);
        let one_run = machines.iter().all(|each| (&each.scenario, each.seed) == (&scenario, seed))
            && machines.is_sorted_by(|one, next| one.machine < next.machine);
        ensure!(one_run, "these findings are of more than one run; give the folders of one");

        let mut whole = Self { scenario, seed, machine: (0, count), ..Self::default() };
        let mut flaws = Vec::new();
        let present = |index: &usize| machines.iter().any(|each| each.machine.0 == *index);
        let absent = Vec::from_iter((0..count).filter(|index| !present(index)));
        if !absent.is_empty() {
            flaws.push((Promise::Run, format!("machines {absent:?} left no findings")));
        }
        let replays = machines.iter().filter_map(|each| each.verdict.replayed.clone());
        let replayed = replays.max_by_key(Vec::len).unwrap_or_default();
        whole.ready_ms = machines.iter().filter_map(|each| each.ready_ms).max();
        for machine in machines {
            if let Some((height, id)) = machine.verdict.anchor {
                let named = format!("machine {} saw height {height}", machine.machine.0);
                match replayed.get(height.0 as usize - 1) {
                    Some(same) if *same == id => {}
                    Some(_) => flaws.push((Promise::P2, format!("{named} unlike the replay"))),
                    None => flaws.push((Promise::Run, format!("{named}, past the replay's end"))),
                }
            }
            whole.add(machine);
        }
        if whole.tallies.len() as u64 != MEMBERS * whole.desks {
            flaws.push((Promise::Run, "the record of some members is lost".into()));
        }
        let flaws = flaws.into_iter().map(|(promise, detail)| Violation { promise, detail });
        whole.verdict.violations.extend(flaws);
        whole.verdict.replayed = Some(replayed);
        Ok(whole)
    }

    fn add(&mut self, machine: Self) {
        self.trace |= machine.trace;
        self.desks = machine.desks;
        self.cores = self.cores.max(machine.cores);
        self.settings.extend(machine.settings);
        self.tallies.extend(machine.tallies);
        add_series(&mut self.delivered, &machine.delivered);
        add_series(&mut self.matched, &machine.matched);
        self.gathering.add(&machine.gathering);
        self.receipts.add(&machine.receipts);
        self.envelopes += machine.envelopes;
        self.reads += machine.reads;
        self.recovered_us.resize(machine.recovered_us.len(), None);
        for (first, its) in self.recovered_us.iter_mut().zip(machine.recovered_us) {
            *first = first.iter().copied().chain(its).min();
        }
        self.add_waits(machine.slowest_member_us);
        self.returns.extend(machine.returns);
        self.progress.add(&machine.progress);
        self.loads.extend(machine.loads);
        self.budget_shares.resize(self.budget_shares.len().max(machine.budget_shares.len()), 0.0);
        let shares = self.budget_shares.iter_mut().zip(machine.budget_shares);
        shares.for_each(|(most, share)| *most = share.max(*most));
        self.rss_kib.resize(self.rss_kib.len().max(machine.rss_kib.len()), 0);
        self.rss_kib.iter_mut().zip(machine.rss_kib).for_each(|(most, kib)| *most = kib.max(*most));
        self.verdict.census.extend(machine.verdict.census);
        self.verdict.filled.extend(machine.verdict.filled);
        self.lab_cpu_us += machine.lab_cpu_us;
        self.packets = self.packets.or(machine.packets);
        self.lines.extend(machine.lines);
        self.rivalries.extend(machine.rivalries);
        self.verdict.violations.extend(machine.verdict.violations);
    }
}

fn add_series(sum: &mut Vec<u64>, other: &[u64]) {
    sum.resize(sum.len().max(other.len()), 0);
    sum.iter_mut().zip(other).for_each(|(sum, other)| *sum += other);
}

#[cfg(test)]
mod tests {
    use tallyrun_protocol::{Digest, Height};

    use super::*;

    fn flaws(plant: impl FnOnce(&mut Vec<Findings>)) -> Vec<Promise> {
        let ids = [Digest([1; 32]), Digest([2; 32])];
        let mut machines = Vec::from_iter((0..2).map(|index| Findings {
            machine: (index, 2),
            desks: 1,
            tallies: (index as u64..MEMBERS).step_by(2).map(|m| (PartyId(m), Vec::new())).collect(),
            ..Findings::default()
        }));
        machines[0].verdict.replayed = Some(ids.to_vec());
        machines[1].verdict.anchor = Some((Height(2), ids[1]));
        plant(&mut machines);
        let violations = Findings::merge(machines).unwrap().verdict.violations;
        violations.iter().map(|violation| violation.promise).collect()
    }

    #[test]
    fn a_recovery_lasts_until_the_slowest_member_has_a_commit() {
        let mut findings = Findings { recovered_us: vec![Some(1_200); 3], ..Findings::default() };
        findings.add_waits(vec![Some(100), Some(7_000), None]);
        findings.add_waits(vec![Some(150), Some(200), Some(200)]);
        let recoveries = [0, 1, 2].map(|setback| findings.recovery_us(setback, 1_000));
        assert_eq!(recoveries, [Some(200), Some(7_000), None]);
    }

    #[test]
    fn every_machine_must_be_there_and_agree_with_the_replay() {
        assert_eq!(flaws(|_| {}), []);
        assert_eq!(
            flaws(|all| all[1].verdict.anchor = Some((Height(2), Digest::ZERO))),
            [Promise::P2]
        );
        assert_eq!(flaws(|all| all[0].verdict.replayed = None), [Promise::Run]);
        assert_eq!(flaws(|all| drop(all.pop())), [Promise::Run, Promise::Run]);
    }
}
