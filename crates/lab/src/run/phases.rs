//! What became of each phase's transactions. In an overload the p99 of all is infinite, and says nothing.

use std::fmt;

use serde::Serialize;

use super::{findings::Findings, plan::Plan, report::Figure, window::Window};

#[derive(Debug, Serialize)]
pub(crate) struct PhaseFigures {
    pub name: String,
    /// A second, by when the results came.
    pub certified: f64,
    pub matched: f64,
    /// Of what was meant to be sent in it.
    pub refused_share: f64,
    pub certified_p50_ms: f64,
    pub certified_p99_ms: f64,
}

pub(crate) fn figures(plan: &Plan, findings: &Findings) -> Vec<PhaseFigures> {
    let load = &plan.scenario.load;
    let phases = load.phases.iter().filter_map(|phase| {
        let seconds = phase.at as usize..load.seconds.min(phase.at + phase.lasts) as usize;
        let window = Window { findings, seconds: Some(seconds).filter(|it| !it.is_empty())? };
        let all = window.all();
        Some(PhaseFigures {
            name: phase.name.clone(),
            certified: window.per_second(&findings.delivered),
            matched: window.per_second(&findings.matched),
            refused_share: all.share(all.refused)?,
            certified_p50_ms: all.certified_wait_ms(500)?,
            certified_p99_ms: all.certified_wait_ms(990)?,
        })
    });
    phases.collect()
}

impl fmt::Display for PhaseFigures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, certified, matched, refused_share, .. } = self;
        write!(
            f,
            "{name}: {certified:.0} results and {matched:.0} matched trades a second, p50 {} and p99 {} ms; \
             {}% refused",
            Figure(Some(self.certified_p50_ms)),
            Figure(Some(self.certified_p99_ms)),
            Figure(Some(100.0 * refused_share)),
        )
    }
}
