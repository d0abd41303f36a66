//! Holds a run's figures against what its scenario expects.

use std::ops::Range;

use super::{
    arrivals::DOMINANT,
    expect::{Expectation, Judgement, Metric},
    findings::Findings,
    plan::{Episode, Plan},
    report::{Report, Timeline},
    tally::Tally,
    window::{Window, worst},
};

/// The run's report, with every expectation judged.
pub(crate) fn report(plan: &Plan, findings: &Findings) -> Report {
    let figures = Report::new(plan, findings);
    let judge = |expectation: &Expectation| expectation.judge(plan, findings, &figures);
    Report { expectations: plan.scenario.expectations.iter().map(judge).collect(), ..figures }
}

impl Expectation {
    fn judge(&self, plan: &Plan, findings: &Findings, report: &Report) -> Judgement {
        let measure = |seconds| {
            let window = Window { findings, seconds };
            self.metric.measure(plan, &window, self.during.as_deref(), report)
        };
        let unit = match self.relative_to.as_deref().and_then(|name| plan.span_of(name)) {
            Some(Range { start, end }) => measure(start as usize..end as usize),
            None => Some(1.0),
        };
        // Nothing is good for being better than what was infinitely bad.
        let in_units =
            |value: f64| unit.map(|unit| if unit.is_finite() { value / unit } else { unit });
        let values = self.windows(plan).into_iter().filter_map(measure);
        let values = Vec::from_iter(values.filter_map(in_units));
        let meets = |&value: &f64| {
            self.below.is_none_or(|limit| value < limit)
                && self.at_least.is_none_or(|least| value >= least)
        };
        let worse = if self.below.is_some() { f64::max } else { f64::min };
        let measured = values.iter().copied().reduce(worse);
        let met = measured.map(|_| values.iter().all(meets));
        Judgement { expected: self.to_string(), measured, met }
    }

    /// In seconds, rounded outwards, which is the stricter way.
    fn windows(&self, plan: &Plan) -> Vec<Range<usize>> {
        let (grace, margin) = (self.grace.unwrap_or(0.0), self.margin.unwrap_or(0.0));
        let whole = 0.0..plan.scenario.load.seconds as f64;
        let rounded = |start: f64, end: f64| {
            let end = end.min(whole.end).ceil() as usize;
            (start as usize).min(end)..end
        };
        if self.in_calm {
            let calms = plan.calms().into_iter();
            return calms.map(|calm| rounded(calm.start + grace, calm.end - margin)).collect();
        }
        let span = |name: &Option<String>| plan.span_of(name.as_deref()?);
        let Range { start, end } = span(&self.during).unwrap_or(whole.clone());
        let start = span(&self.after).map_or(start, |span| span.end + grace);
        let end = span(&self.before).map_or(end, |span| span.start - margin);
        vec![rounded(start, end)]
    }
}

impl Metric {
    fn measure(
        self,
        plan: &Plan,
        window: &Window,
        during: Option<&str>,
        report: &Report,
    ) -> Option<f64> {
        let all = window.all();
        let members = || window.members().map(|(_, tally)| tally);
        let per_second = |counts| (all.offered > 0).then(|| window.per_second(counts));
        let most = |each: &[f64]| worst(window.seconds.clone().map(|at| each.get(at).copied()));
        match self {
            Self::WorstMemberP99Ms => window.worst_member_p99(),
            Self::WorstSmallMemberP99Ms => {
                let small = window.members().filter(|(member, _)| *member != DOMINANT);
                worst(small.map(|(_, tally)| tally.wait_ms(990)))
            }
            Self::Worst10sP99Ms => window.worst_10s_p99(),
            Self::WorstSecondP99Ms => {
                worst(window.by_second().iter().map(|second| second.wait_ms(990)))
            }
            Self::SlowSeconds => window.slow_seconds(),
            Self::CertifiedP99Ms => all.certified_wait_ms(990),
            Self::Throughput => {
                (all.offered > 0).then(|| all.certified() as f64 / window.seconds.len() as f64)
            }
            Self::Goodput => per_second(&window.findings.delivered),
            Self::MatchedGoodput => per_second(&window.findings.matched),
            Self::CertifiedShare => all.share(all.certified()),
            Self::PatientCertifiedShare => {
                let is_patient = |member| plan.scenario.load.patience_of(member).is_none();
                let patient = window.members().filter(|(member, _)| is_patient(*member));
                let theirs = Tally::sum(&Vec::from_iter(patient.map(|(_, tally)| tally)));
                theirs.share(theirs.certified())
            }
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
            Self::HealingMs => {
                // Across machines the lab does not know when an external fault has ended.
                let ends_on_time = |it: &Episode| !it.fault.external || report.machines == 1;
                let recoveries = plan.setbacks().zip(&report.recovery_ms);
                let healings = recoveries.filter(|(it, _)| plan.heals(it) && ends_on_time(it));
                worst(healings.map(|(_, ms)| Some(ms.unwrap_or(f64::INFINITY))))
            }
            Self::LongestCommitGapMs => Some(report.longest_commit_gap_ms as f64),
            Self::Timeouts => Some(report.timeouts as f64),
            Self::TimeoutShare => Some(report.timeouts as f64 / report.views.max(1) as f64),
            Self::BlocksPerSecond => Some(report.blocks_per_second),
            Self::MaxExecutionLag => Some(window.lag().blocks as f64),
            Self::MaxLagWork => Some(window.lag().work as f64),
            Self::MemoryShareOfFormula => {
                let Timeline { peak_rss_mib, formula_mib, .. } = &report.timeline;
                let share =
                    |second: usize| Some(peak_rss_mib.get(second)? / formula_mib.get(second)?);
                worst(window.seconds.clone().map(share))
            }
            Self::MemoryMib => most(&report.timeline.peak_rss_mib),
            Self::FolderShareOfBudget => most(&report.timeline.budget_share),
            Self::PeakRssMib => Some(report.peak_rss_mib),
            Self::ReadyMs => Some(report.ready_ms.map_or(f64::INFINITY, |ms| ms as f64)),
            Self::AnswerAgainMs => {
                let returns =
                    report.returns.iter().filter(|one| during.is_none_or(|f| f == one.fault));
                worst(returns.map(|one| Some(one.answer_ms as f64)))
            }
            Self::RivalFairShare => {
                let rivals =
                    report.rivalries.iter().filter(|one| during.is_none_or(|f| f == one.fault));
                rivals.map(|one| one.of_fair_share).reduce(f64::min)
            }
        }
    }
}
