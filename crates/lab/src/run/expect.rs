//! What a scenario expects of a run, and whether the run met it.

use std::{fmt, ops::Range};

use serde::{Deserialize, Serialize};

use super::{
    arrivals::DOMINANT,
    findings::Findings,
    plan::Plan,
    report::{Report, Window, worst},
};

/// A window is taken by intended time, and is the whole run unless narrowed here.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Expectation {
    pub metric: Metric,
    pub below: Option<f64>,
    pub at_least: Option<f64>,
    /// From the end of this fault or phase, plus `grace` seconds.
    pub after: Option<String>,
    pub grace: Option<f64>,
    /// Up to the start of this one, less `margin` seconds: what is sent then is caught on its way.
    pub before: Option<String>,
    pub margin: Option<f64>,
    pub during: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Metric {
    // Within the window.
    WorstMemberP99Ms,
    /// The same without the member that dominates.
    WorstSmallMemberP99Ms,
    #[serde(rename = "worst_10s_p99_ms")]
    Worst10sP99Ms,
    Throughput,
    CertifiedShare,
    /// The least that any member got certified, of what it offered.
    WorstMemberCertifiedShare,
    /// Of those certified.
    SettledShare,
    /// Transactions that met an explicit refusal, even if they were then taken.
    RefusedOnce,
    Expired,
    Unanswered,
    MaxExecutionLag,
    MaxLagWork,
    // Of the whole run.
    RecoveryMs,
    LongestCommitGapMs,
    Timeouts,
    TimeoutShare,
    BlocksPerSecond,
    PeakRssMib,
    ReadyMs,
    /// From a restart to the first answer; with `during`, only after that fault.
    AnswerAgainMs,
}

#[derive(Clone, Debug, Serialize)]
pub struct Judgement {
    pub expected: String,
    pub measured: Option<f64>,
    /// Absent if a shortened run left nothing to measure.
    pub met: Option<bool>,
}

impl Metric {
    /// Whether a slow machine alone could miss it.
    pub fn is_speed(self) -> bool {
        !matches!(self, Self::SettledShare | Self::RefusedOnce | Self::Unanswered)
    }

    fn measure(self, window: &Window, during: Option<&str>, report: &Report) -> Option<f64> {
        let all = window.all();
        let members = || window.members().map(|(_, tally)| tally);
        match self {
            Self::WorstMemberP99Ms => window.worst_member_p99(),
            Self::WorstSmallMemberP99Ms => {
                let small = window.members().filter(|(member, _)| *member != DOMINANT);
                worst(small.map(|(_, tally)| tally.wait_ms(990)))
            }
            Self::Worst10sP99Ms => window.worst_10s_p99(),
            Self::Throughput => {
                (all.offered > 0).then(|| all.certified() as f64 / window.seconds.len() as f64)
            }
            Self::CertifiedShare => all.share(all.certified()),
            Self::WorstMemberCertifiedShare => {
                members().filter_map(|tally| tally.share(tally.certified())).reduce(f64::min)
            }
            Self::SettledShare if report.trace => None,
            Self::SettledShare => Some(all.settled as f64 / all.certified().max(1) as f64),
            Self::RefusedOnce => Some(all.refused_once as f64),
            Self::Expired => Some(all.expired as f64),
            Self::Unanswered => Some(all.unanswered() as f64),
            Self::RecoveryMs => {
                worst(report.recovery_ms.iter().map(|ms| Some(ms.unwrap_or(f64::INFINITY))))
            }
            Self::LongestCommitGapMs => Some(report.longest_commit_gap_ms as f64),
            Self::Timeouts => Some(report.timeouts as f64),
            Self::TimeoutShare => Some(report.timeouts as f64 / report.views.max(1) as f64),
            Self::BlocksPerSecond => Some(report.blocks_per_second),
            Self::MaxExecutionLag => Some(window.lag().blocks as f64),
            Self::MaxLagWork => Some(window.lag().work as f64),
            Self::PeakRssMib => Some(report.peak_rss_mib),
            Self::ReadyMs => Some(report.ready_ms.map_or(f64::INFINITY, |ms| ms as f64)),
            Self::AnswerAgainMs => {
                let returns =
                    report.returns.iter().filter(|one| during.is_none_or(|f| f == one.fault));
                worst(returns.map(|one| Some(one.answer_ms as f64)))
            }
        }
    }
}

impl Expectation {
    pub fn names(&self) -> impl Iterator<Item = &String> {
        [&self.after, &self.before, &self.during].into_iter().flatten()
    }

    pub fn judge(&self, plan: &Plan, findings: &Findings, report: &Report) -> Judgement {
        let window = Window { findings, seconds: self.seconds(plan) };
        let measured = self.metric.measure(&window, self.during.as_deref(), report);
        let meets = |value| {
            self.below.is_none_or(|limit| value < limit)
                && self.at_least.is_none_or(|least| value >= least)
        };
        Judgement { expected: self.to_string(), measured, met: measured.map(meets) }
    }

    /// Rounded outwards, which is the stricter way.
    fn seconds(&self, plan: &Plan) -> Range<usize> {
        let span = |name: &Option<String>| plan.span_of(name.as_deref()?);
        let whole = 0.0..plan.scenario.load.seconds as f64;
        let Range { start, end } = span(&self.during).unwrap_or(whole.clone());
        let start = span(&self.after).map_or(start, |span| span.end + self.grace.unwrap_or(0.0));
        let end = span(&self.before).map_or(end, |span| span.start - self.margin.unwrap_or(0.0));
        let end = end.min(whole.end).ceil() as usize;
        (start as usize).min(end)..end
    }
}

impl fmt::Display for Expectation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.metric.serialize(&mut *f)?;
        self.below.iter().try_for_each(|limit| write!(f, " below {limit}"))?;
        self.at_least.iter().try_for_each(|least| write!(f, " at least {least}"))?;
        self.grace.iter().try_for_each(|grace| write!(f, " from {grace} s"))?;
        self.after.iter().try_for_each(|name| write!(f, " after {name}"))?;
        self.margin.iter().try_for_each(|margin| write!(f, " until {margin} s"))?;
        self.before.iter().try_for_each(|name| write!(f, " before {name}"))?;
        self.during.iter().try_for_each(|name| write!(f, " during {name}"))
    }
}
