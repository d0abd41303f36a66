//! What a scenario expects of a run.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A window is taken by intended time, and is the whole run unless narrowed here.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Expectation {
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
    /// In each stretch between faults, apart, with `grace` and `margin` taken off its ends.
    #[serde(default)]
    pub in_calm: bool,
    /// The limits apply to the figure as a multiple of what it was during this fault or phase.
    pub relative_to: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Metric {
    // Within the window.
    WorstMemberP99Ms,
    /// The same without the member that dominates.
    WorstSmallMemberP99Ms,
    #[serde(rename = "worst_10s_p99_ms")]
    Worst10sP99Ms,
    /// Of all members together, in the worst single second.
    WorstSecondP99Ms,
    /// How many seconds' worth of the worst member's transactions took over 2 s.
    SlowSeconds,
    /// Of all members together, among what was certified.
    CertifiedP99Ms,
    Throughput,
    /// Results a second by when they came, whenever their transactions were sent.
    Goodput,
    /// The same of the trades that settled from two instructions.
    MatchedGoodput,
    CertifiedShare,
    /// Of the members that offer each envelope until it expires.
    PatientCertifiedShare,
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
    /// The most memory that a validator has taken, as a share of what the manual's formula gives then.
    MemoryShareOfFormula,
    /// The most memory that a validator had taken by the window's end.
    MemoryMib,
    /// The most that a validator's data folder took, as a share of its retention budget.
    FolderShareOfBudget,
    // Of the whole run.
    RecoveryMs,
    /// The same, only of the faults whose end heals the network. This is what P4 promises.
    HealingMs,
    LongestCommitGapMs,
    Timeouts,
    TimeoutShare,
    BlocksPerSecond,
    PeakRssMib,
    ReadyMs,
    /// From a restart to the first answer; with `during`, only after that fault.
    AnswerAgainMs,
    /// The least that a rival's TCP flow got of its fair share; with `during`, only in that fault.
    RivalFairShare,
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct Judgement {
    pub expected: String,
    pub measured: Option<f64>,
    /// Absent if a shortened run left nothing to measure.
    pub met: Option<bool>,
}

impl Judgement {
    pub(crate) fn word(&self) -> &'static str {
        match self.met {
            Some(true) => "met",
            Some(false) => "MISSED",
            None => "skipped",
        }
    }
}

impl Metric {
    /// Whether a slow machine alone could miss it. A share depends on speed only if some members are
    /// `impatient`, and give up on an envelope that is refused for a second or two.
    pub(crate) fn is_speed(self, impatient: bool) -> bool {
        match self {
            Self::CertifiedShare | Self::WorstMemberCertifiedShare | Self::Expired => impatient,
            Self::PatientCertifiedShare
            | Self::SettledShare
            | Self::RefusedOnce
            | Self::Unanswered => false,
            _ => true,
        }
    }
}

impl Expectation {
    /// A small run's faults are over long before any envelope expires. So whatever its scenario, a
    /// member that does not give up must get everything certified.
    pub(crate) fn of_every_small_run() -> Self {
        Self {
            metric: Metric::PatientCertifiedShare,
            below: None,
            at_least: Some(1.0),
            after: None,
            grace: None,
            before: None,
            margin: None,
            during: None,
            in_calm: false,
            relative_to: None,
        }
    }

    pub(crate) fn names(&self) -> impl Iterator<Item = &String> {
        [&self.after, &self.before, &self.during, &self.relative_to].into_iter().flatten()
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
        self.during.iter().try_for_each(|name| write!(f, " during {name}"))?;
        self.relative_to.iter().try_for_each(|name| write!(f, ", relative to {name}"))?;
        if self.in_calm { write!(f, " in each calm") } else { Ok(()) }
    }
}
