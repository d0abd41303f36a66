//! Where the wait and the CPU time go, by the validators' own metrics.

use std::collections::BTreeMap;

use serde::Serialize;

use super::{
    findings::Findings,
    watch::{FRAME_BYTES, HOLDS, LINKS, STAGE_COUNT, STAGE_SUM, SYNC_COUNT, SYNC_SUM, THREAD_CPU},
};

/// In their order, after the members' gathering.
const STAGES: [&str; 5] = ["lane", "proposal", "commit", "execution", "certificate"];

#[derive(Clone, Debug, Serialize)]
pub(crate) struct Slice {
    pub name: String,
    pub value: f64,
}

/// The mean time in each stage, in milliseconds.
pub(crate) fn stages_ms(findings: &Findings) -> Vec<Slice> {
    let (sums, counts) = (by_label(findings, STAGE_SUM), by_label(findings, STAGE_COUNT));
    let mean_ms = |stage| Some(1e3 * sums.get(stage)? / counts.get(stage).filter(|n| **n > 0.0)?);
    let stages = STAGES.map(|stage| (stage, mean_ms(stage)));
    let means = [("gathering", findings.gathering.mean_ms())].into_iter().chain(stages);
    means.filter_map(|(name, ms)| Some(Slice { name: name.into(), value: ms? })).collect()
}

/// The cores that an average validator spends on each use, the largest first.
pub(crate) fn cores_by_use(findings: &Findings, seconds: u64) -> Vec<Slice> {
    rates(findings, THREAD_CPU, seconds)
}

/// The bytes that an average validator receives in a second in each kind of frame, the largest first.
pub(crate) fn frame_bytes_per_second(findings: &Findings, seconds: u64) -> Vec<Slice> {
    rates(findings, FRAME_BYTES, seconds)
}

fn rates(findings: &Findings, metric: &str, seconds: u64) -> Vec<Slice> {
    let validator_seconds = findings.loads.len() as f64 * seconds as f64;
    let uses = by_label(findings, metric).into_iter().filter(|(_, used)| *used > 0.0);
    let slice =
        |(name, used): (&str, f64)| Slice { name: name.into(), value: used / validator_seconds };
    let mut slices = Vec::from_iter(uses.map(slice));
    slices.sort_by(|one, other| other.value.total_cmp(&one.value));
    slices
}

/// How honest standbys' holds ended, unless the client hung up first. `admitted` ones are copies.
pub(crate) fn holds(findings: &Findings) -> Vec<Slice> {
    let ends = by_label(findings, HOLDS).into_iter();
    ends.map(|(name, value)| Slice { name: name.into(), value }).collect()
}

/// What the links of an average validator do in a second.
pub(crate) fn links_per_second(findings: &Findings, seconds: u64) -> Vec<Slice> {
    let validator_seconds = findings.loads.len() as f64 * seconds as f64;
    let slice = |(name, metric): (&str, &str)| Slice {
        name: name.into(),
        value: total(findings, metric) / validator_seconds,
    };
    LINKS.map(slice).into()
}

/// The mean time that a sync of the log takes. Several stages wait for one.
pub(crate) fn sync_ms(findings: &Findings) -> f64 {
    1e3 * total(findings, SYNC_SUM) / total(findings, SYNC_COUNT).max(1.0)
}

/// The sum of a metric over all validators and labels.
fn total(findings: &Findings, metric: &str) -> f64 {
    let counters = findings.loads.values().flat_map(|load| &load.counters);
    counters.filter(|(series, _)| series.starts_with(metric)).map(|(_, rise)| rise).sum()
}

/// The sum over all validators of a metric that has one label, by that label's value.
fn by_label<'a>(findings: &'a Findings, metric: &str) -> BTreeMap<&'a str, f64> {
    let mut sums = BTreeMap::new();
    for (name, rise) in findings.loads.values().flat_map(|load| &load.counters) {
        if let Some(label) = name.strip_prefix(metric).and_then(|rest| rest.split('"').nth(1)) {
            *sums.entry(label).or_default() += rise;
        }
    }
    sums
}
