//! The figures of a run. In JSON, what is infinite or was not measured is `null`.

use std::{collections::BTreeMap, fmt, ops::Range};

use serde::Serialize;
use tallyrun_net::DelayProfile;
use tallyrun_protocol::{PartyId, ValidatorId};
use tallyrun_rulebook::Census;

use super::{
    breakdown::{self, Slice},
    emulator::{Counts, Packets},
    expect::Judgement,
    faults::{Return, Rivalry},
    findings::Findings,
    memory,
    phases::{self, PhaseFigures},
    plan::{Episode, Plan},
    tally::FIRST_SECONDS,
    traffic,
    violation::Violation,
    window::Window,
};
use crate::liars::Kind;

const SLOWEST_MEMBERS: usize = 20;

#[derive(Debug, Serialize)]
pub(crate) struct Report {
    pub scenario: String,
    pub validators: u16,
    pub accounts: u64,
    pub delays: DelayProfile,
    /// These three are absent unless the packets went through the emulator.
    pub loss_percent: Option<f64>,
    pub packets_lost: Option<u64>,
    pub emulator: Option<Emulation>,
    pub seconds: u64,
    pub seed: u64,
    /// Whether the load came from a trace.
    pub trace: bool,
    pub machines: usize,
    /// Of the largest machine.
    pub cores: usize,
    /// Those in which any validator differs from the shipped ones.
    pub settings: Vec<String>,
    pub offered: u64,
    pub certified: u64,
    pub refused: u64,
    pub expired: u64,
    pub unanswered: u64,
    pub settled: u64,
    pub refused_once: u64,
    pub throughput: f64,
    pub latency_ms: Latency,
    /// How many seconds' worth of the worst member's transactions took over 2 s.
    pub slow_seconds: Option<f64>,
    pub receipt_latency_ms: ReceiptLatency,
    pub blocks_per_second: f64,
    pub views: u64,
    pub timeouts: u64,
    pub longest_commit_gap_ms: u64,
    pub recovery_ms: Vec<Option<f64>>,
    /// The faults that those are of, each with its number of victims.
    pub setbacks: Vec<String>,
    /// In blocks.
    pub max_execution_lag: u64,
    pub max_lag_work: u64,
    pub transactions_per_envelope: f64,
    pub cpu_us_per_tx: f64,
    pub peak_rss_mib: f64,
    /// What the generator and the clients took.
    pub lab_cores: f64,
    /// The ledger's size at the end of the load.
    pub census: Option<Census>,
    pub ready_ms: Option<u64>,
    pub stages_ms: Vec<Slice>,
    pub sync_ms: f64,
    pub cores_by_use: Vec<Slice>,
    pub holds: Vec<Slice>,
    pub links_per_second: Vec<Slice>,
    pub frame_bytes_per_second: Vec<Slice>,
    /// Empty on one machine without the emulator.
    pub lines_mbit: Vec<Slice>,
    /// Empty unless the scenario stands for a larger one.
    pub full_size_mbit: Vec<Slice>,
    pub liars: BTreeMap<ValidatorId, Kind>,
    pub returns: Vec<Return>,
    pub rivalries: Vec<Rivalry>,
    pub checked: Checked,
    pub violations: Vec<Violation>,
    pub expectations: Vec<Judgement>,
    /// The faults and the phases.
    pub marks: Vec<Mark>,
    pub phases: Vec<PhaseFigures>,
    pub timeline: Timeline,
    /// The slowest first.
    pub slowest_members: Vec<SlowMember>,
}

/// Whose wait makes the number, and when.
#[derive(Debug, Serialize)]
pub(crate) struct SlowMember {
    pub member: PartyId,
    pub home: ValidatorId,
    pub offered: u64,
    pub p99_ms: Option<f64>,
    /// By second.
    pub timeline_p99_ms: Vec<Option<f64>>,
}

fn slowest_members(plan: &Plan, window: &Window) -> Vec<SlowMember> {
    let mut members = Vec::from_iter(window.members().map(|(member, tally)| SlowMember {
        member,
        home: plan.home_of(member),
        offered: tally.offered,
        p99_ms: tally.wait_ms(990),
        timeline_p99_ms: Vec::from_iter(
            window.findings.tallies[&member].iter().map(|second| second.wait_ms(990)),
        ),
    }));
    members.sort_by(|a, b| b.p99_ms.unwrap_or(0.0).total_cmp(&a.p99_ms.unwrap_or(0.0)));
    members.truncate(SLOWEST_MEMBERS);
    members
}

/// During the load.
#[derive(Debug, Serialize)]
pub(crate) struct Emulation {
    #[serde(flatten)]
    pub settings: Packets,
    #[serde(flatten)]
    pub counts: Counts,
    pub cores: f64,
    /// If not, the network was worse than the settings say.
    pub kept_up: bool,
}

#[derive(Debug, Serialize)]
pub(crate) struct Latency {
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub p999: Option<f64>,
    pub max: Option<f64>,
    pub worst_member_p99: Option<f64>,
    /// The same among the members whose home validator does not lie.
    pub honest_home_p99: Option<f64>,
    /// The worst member's in the first 20 s.
    pub first_20s_p99: Option<f64>,
    pub worst_10s_p99: Option<f64>,
}

#[derive(Debug, Serialize)]
pub(crate) struct ReceiptLatency {
    pub p50: f64,
    pub p99: f64,
}

#[derive(Debug, Serialize)]
pub(crate) struct Checked {
    pub envelopes: usize,
    pub reads: usize,
    pub blocks: usize,
}

#[derive(Debug, Serialize)]
pub(crate) struct Mark {
    pub name: String,
    pub seconds: Range<f64>,
}

/// By second. Waits are by intended time, and `certified` is by the time of the answer.
#[derive(Debug, Serialize)]
pub(crate) struct Timeline {
    pub offered: Vec<u64>,
    pub certified: Vec<u64>,
    /// Among those, the trades that settled from two instructions.
    pub matched: Vec<u64>,
    pub refused: Vec<u64>,
    pub p50_ms: Vec<Option<f64>>,
    pub p99_ms: Vec<Option<f64>>,
    pub lag_blocks: Vec<u64>,
    /// The most memory that an honest validator had taken by then, and what the manual's formula gives.
    pub peak_rss_mib: Vec<f64>,
    pub formula_mib: Vec<f64>,
    /// Of the fullest folder that has a retention budget.
    pub budget_share: Vec<f64>,
}

/// A recovery counts from the end of its own fault, so it says if another one lasted longer.
fn describe(plan: &Plan, episode: &Episode) -> String {
    let name = format!("{} ({})", episode.fault.name, episode.victims.len());
    let end_us = episode.span_us().end;
    let lasting = plan.setbacks().map(Episode::span_us).filter(|span| span.contains(&end_us));
    match lasting.map(|span| (span.end - end_us) / 1_000).max() {
        Some(ms @ 1..) => format!("{name}, which another fault outlasted by {ms}"),
        _ => name,
    }
}

impl Report {
    /// The figures alone, with no expectation judged yet.
    pub(crate) fn new(plan: &Plan, findings: &Findings) -> Self {
        let (scenario, progress) = (&plan.scenario, &findings.progress);
        let seconds = scenario.load.seconds;
        let window = Window { findings, seconds: 0..seconds as usize };
        let first = Window { findings, seconds: 0..FIRST_SECONDS.min(seconds as usize) };
        let (all, by_second) = (window.all(), window.by_second());
        let loads = findings.loads.values();
        let busiest_us = loads.clone().map(|load| load.cpu_us).max().unwrap_or(0);
        let peak_rss_kib = loads.map(|load| load.peak_rss_kib).max().unwrap_or(0);
        let recoveries = plan.setbacks().take(findings.recovered_us.len()).enumerate();
        let faults = plan.episodes.iter().map(|episode| (&episode.fault.name, episode.span()));
        let phases = scenario.load.phases.iter();
        let phases = phases.filter_map(|phase| Some((&phase.name, plan.span_of(&phase.name)?)));
        Self {
            scenario: scenario.name.clone(),
            validators: scenario.network.validators,
            accounts: scenario.network.accounts,
            delays: scenario.network.delays,
            loss_percent: scenario.network.packets.map(|settings| settings.loss_percent),
            packets_lost: findings.packets.map(|counts| counts.lost),
            emulator: scenario.network.packets.zip(findings.packets).map(|(settings, counts)| {
                let cores = counts.cpu_us as f64 / 1e6 / seconds as f64;
                Emulation { settings, counts, cores, kept_up: counts.kept_up() }
            }),
            seconds,
            seed: plan.seed,
            trace: findings.trace,
            machines: findings.machine.1,
            cores: findings.cores,
            settings: findings.settings.iter().cloned().collect(),
            offered: all.offered,
            certified: all.certified(),
            refused: all.refused,
            expired: all.expired,
            unanswered: all.unanswered(),
            settled: all.settled,
            refused_once: all.refused_once,
            throughput: all.certified() as f64 / seconds as f64,
            latency_ms: Latency {
                p50: all.wait_ms(500),
                p99: all.wait_ms(990),
                p999: all.wait_ms(999),
                max: all.wait_ms(1_000),
                worst_member_p99: window.worst_member_p99(),
                honest_home_p99: window.worst_p99_of(|member| plan.is_honest(plan.home_of(member))),
                first_20s_p99: first.worst_member_p99(),
                worst_10s_p99: window.worst_10s_p99(),
            },
            slow_seconds: window.slow_seconds(),
            receipt_latency_ms: ReceiptLatency {
                p50: findings.receipts.quantile_ms(500, all.offered),
                p99: findings.receipts.quantile_ms(990, all.offered),
            },
            blocks_per_second: progress.blocks() as f64 / seconds as f64,
            views: progress.views,
            timeouts: progress.timeouts,
            longest_commit_gap_ms: progress
                .longest_gap_ms(seconds * 1_000, &findings.verdict.filled),
            recovery_ms: Vec::from_iter(recoveries.map(|(index, episode)| {
                let us = findings.recovery_us(index, episode.span_us().end)?;
                Some(us.div_ceil(1_000) as f64)
            })),
            setbacks: Vec::from_iter(plan.setbacks().map(|episode| describe(plan, episode))),
            max_execution_lag: window.lag().blocks,
            max_lag_work: window.lag().work,
            transactions_per_envelope: all.offered as f64 / findings.envelopes as f64,
            cpu_us_per_tx: busiest_us as f64 / all.certified() as f64,
            peak_rss_mib: peak_rss_kib as f64 / 1024.0,
            lab_cores: findings.lab_cpu_us as f64 / 1e6 / seconds as f64,
            census: findings.verdict.census.range(..seconds).next_back().map(|(_, &census)| census),
            ready_ms: findings.ready_ms,
            stages_ms: breakdown::stages_ms(findings),
            sync_ms: breakdown::sync_ms(findings),
            cores_by_use: breakdown::cores_by_use(findings, seconds),
            holds: breakdown::holds(findings),
            links_per_second: breakdown::links_per_second(findings, seconds),
            frame_bytes_per_second: breakdown::frame_bytes_per_second(findings, seconds),
            lines_mbit: traffic::lines_mbit(&findings.lines, seconds),
            full_size_mbit: traffic::full_size_mbit(&findings.lines, scenario),
            liars: plan.liars.clone(),
            returns: findings.returns.clone(),
            rivalries: findings.rivalries.clone(),
            checked: Checked {
                envelopes: findings.envelopes,
                reads: findings.reads,
                blocks: findings.verdict.replayed.as_ref().map_or(0, Vec::len),
            },
            violations: findings.verdict.violations.clone(),
            expectations: Vec::new(),
            marks: Vec::from_iter(
                faults.chain(phases).map(|(name, seconds)| Mark { name: name.clone(), seconds }),
            ),
            phases: phases::figures(plan, findings),
            timeline: Timeline {
                offered: by_second.iter().map(|second| second.offered).collect(),
                certified: findings.delivered.clone(),
                matched: findings.matched.clone(),
                refused: by_second.iter().map(|second| second.refused).collect(),
                p50_ms: by_second.iter().map(|second| second.wait_ms(500)).collect(),
                p99_ms: by_second.iter().map(|second| second.wait_ms(990)).collect(),
                lag_blocks: progress.lags.iter().map(|lag| lag.blocks).collect(),
                peak_rss_mib: findings.rss_kib.iter().map(|&kib| kib as f64 / 1024.0).collect(),
                formula_mib: memory::formula_mib(findings),
                budget_share: findings.budget_shares.clone(),
            },
            slowest_members: slowest_members(plan, &window),
        }
    }

    pub(crate) fn passed(&self) -> bool {
        self.violations.is_empty() && self.expectations.iter().all(|each| each.met != Some(false))
    }
}

/// A figure for people to read.
pub(crate) struct Figure(pub Option<f64>);

impl fmt::Display for Figure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            None => f.write_str("not measured"),
            Some(value) if !value.is_finite() => f.write_str("infinite"),
            Some(value) if value >= 100.0 || value.fract() == 0.0 => write!(f, "{value:.0}"),
            Some(value) if value >= 1.0 => write!(f, "{value:.1}"),
            Some(value) => write!(f, "{value:.3}"),
        }
    }
}

/// The summary. Its last line has the number that matters.
impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { offered, certified, refused, expired, unanswered, settled, .. } = self;
        let figure = |value| Figure(Some(value));
        let slices = |slices: &[Slice]| {
            let each =
                slices.iter().map(|Slice { name, value }| format!("{name} {}", figure(*value)));
            Vec::from_iter(each).join(", ")
        };
        if !self.settings.is_empty() {
            writeln!(f, "settings that we do not ship: {}", self.settings.join(", "))?;
        }
        writeln!(
            f,
            "offered {offered} = certified {certified} + refused {refused} + expired {expired} \
             + unanswered {unanswered}; settled {settled}"
        )?;
        writeln!(
            f,
            "{:.0} tx/s, {:.1} blocks/s, {} timeouts, longest commit gap {} ms, lag {} blocks",
            self.throughput,
            self.blocks_per_second,
            self.timeouts,
            self.longest_commit_gap_ms,
            self.max_execution_lag
        )?;
        self.phases.iter().try_for_each(|phase| writeln!(f, "{phase}"))?;
        writeln!(f, "mean ms: {}; a sync {:.1}", slices(&self.stages_ms), self.sync_ms)?;
        writeln!(f, "cores of a validator: {}", slices(&self.cores_by_use))?;
        writeln!(f, "holds: {}", slices(&self.holds))?;
        writeln!(f, "a validator's links, each second: {}", slices(&self.links_per_second))?;
        writeln!(f, "bytes that it receives: {}", slices(&self.frame_bytes_per_second))?;
        for (name, mbit) in [("", &self.lines_mbit), (" at full size", &self.full_size_mbit)] {
            if !mbit.is_empty() {
                writeln!(f, "Mbit/s{name}: {}", slices(mbit))?;
            }
        }
        writeln!(
            f,
            "busiest validator {:.1} us/tx, {:.0} MiB; the lab {:.2} cores",
            self.cpu_us_per_tx, self.peak_rss_mib, self.lab_cores
        )?;
        if let Some(Emulation { counts, cores, .. }) = &self.emulator {
            writeln!(f, "the emulator {cores:.2} cores, {counts}")?;
        }
        if let Some(least) = self.rivalries.iter().map(|one| one.of_fair_share).reduce(f64::min) {
            writeln!(f, "the worst served rival flow got {least:.2} of its fair share")?;
        }
        if !self.recovery_ms.is_empty() {
            let each = self.recovery_ms.iter().zip(&self.setbacks).map(|(ms, fault)| {
                format!("{} after {fault}", figure(ms.unwrap_or(f64::INFINITY)))
            });
            writeln!(f, "recovery ms: {}", Vec::from_iter(each).join("; "))?;
        }
        if let Some(slowest) = self.returns.iter().map(|one| one.answer_ms).max() {
            writeln!(f, "{} restarts, all answering within {slowest} ms", self.returns.len())?;
        }
        if !self.liars.is_empty() {
            writeln!(
                f,
                "beside liars: the first 20 s {} ms, honest homes {} ms, slow_seconds {}",
                Figure(self.latency_ms.first_20s_p99),
                Figure(self.latency_ms.honest_home_p99),
                Figure(self.slow_seconds)
            )?;
        }
        let Checked { envelopes, reads, blocks } = self.checked;
        writeln!(f, "checked {envelopes} envelopes and {reads} reads against {blocks} blocks")?;
        self.violations.iter().take(20).try_for_each(|each| writeln!(f, "VIOLATION {each}"))?;
        for each in &self.expectations {
            writeln!(f, "{} {}: {}", each.word(), each.expected, Figure(each.measured))?;
        }
        write!(
            f,
            "{} {}, seed {}: {} violations, p50 {} ms, worst_member_p99 {} ms",
            if self.passed() { "PASSED" } else { "FAILED" },
            self.scenario,
            self.seed,
            self.violations.len(),
            Figure(self.latency_ms.p50),
            Figure(self.latency_ms.worst_member_p99),
        )
    }
}
