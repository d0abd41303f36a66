//! The report as one HTML file that needs no other.

use std::fmt::{self, Display};

use super::{
    breakdown::Slice,
    chart::{Chart, Escaped, Line},
    report::{Checked, Emulation, Figure, Report},
};

pub(crate) struct Page<'a>(pub &'a Report);

impl Display for Page<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Report {
            scenario, validators, accounts, delays, seconds, seed, machines, cores, ..
        } = self.0;
        let (name, style) = (Escaped(scenario), include_str!("page.css"));
        let (class, word) = if self.0.passed() { ("good", "passed") } else { ("bad", "failed") };
        write!(
            f,
            "<!doctype html><html lang='en'><meta charset='utf-8'><title>{name} {word}</title>\
             <meta name='viewport' content='width=device-width'><style>{style}</style>\
             <h1>{name} <span class='{class}'>{word}</span></h1>\
             <p>{validators} validators, {accounts} accounts, injected delays: {delays}. \
             {seconds} s on {machines} × {cores} cores, seed {seed}.</p>"
        )?;
        if let Some(Emulation { settings, counts, .. }) = &self.0.emulator {
            let (loss, uplink) = (settings.loss_percent, settings.uplink_mbit);
            write!(
                f,
                "<p>Emulated with {loss}% loss and uplinks of {uplink} Mbit/s. {counts}.</p>"
            )?;
        }
        if !self.0.settings.is_empty() {
            let settings = self.0.settings.join(", ");
            write!(f, "<p>Settings that we do not ship: {}.</p>", Escaped(&settings))?;
        }
        self.figures(f)?;
        self.verdicts(f)?;
        self.charts(f)?;
        write!(f, "<div class='pair'>")?;
        bars(f, "Stages of the wait, mean ms", &self.0.stages_ms)?;
        bars(f, "Cores of an average validator", &self.0.cores_by_use)?;
        write!(f, "</div></html>")
    }
}

impl Page<'_> {
    fn figures(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let report = self.0;
        write!(f, "<dl>")?;
        for (name, value) in [
            ("worst member's p99, ms", report.latency_ms.worst_member_p99),
            ("median, ms", report.latency_ms.p50),
            ("certified a second", Some(report.throughput)),
            ("not certified", Some((report.offered - report.certified) as f64)),
            ("blocks a second", Some(report.blocks_per_second)),
            ("longest commit gap, ms", Some(report.longest_commit_gap_ms as f64)),
        ] {
            write!(f, "<div><dt>{name}<dd>{}</div>", Figure(value))?;
        }
        write!(f, "</dl>")
    }

    fn verdicts(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Checked { envelopes, reads, blocks } = self.0.checked;
        write!(f, "<section><table>")?;
        for violation in &self.0.violations {
            let (promise, detail) = (violation.promise, Escaped(&violation.detail));
            write!(f, "<tr><th class='bad'>{promise:?}<td colspan='2'>{detail}")?;
        }
        if self.0.violations.is_empty() {
            write!(
                f,
                "<tr><th class='good'>held<td colspan='2'>P1 to P7, over {envelopes} envelopes, \
                 {reads} reads and {blocks} blocks"
            )?;
        }
        for each in &self.0.expectations {
            let class = each.met.map_or("", |met| if met { "good" } else { "bad" });
            let (word, expected, measured) =
                (each.word(), Escaped(&each.expected), Figure(each.measured));
            write!(f, "<tr><th class='{class}'>{word}<td>{expected}<td class='value'>{measured}")?;
        }
        write!(f, "</table></section>")
    }

    fn charts(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let timeline = &self.0.timeline;
        let counts = |name, colour, counts: &[u64]| Line {
            name,
            colour,
            values: counts.iter().map(|&count| Some(count as f64)).collect(),
        };
        let throughput = vec![
            counts("offered", "grey", &timeline.offered),
            counts("refused", "orange", &timeline.refused),
            counts("certified", "blue", &timeline.certified),
        ];
        let latency = vec![
            Line { name: "p50", colour: "blue", values: timeline.p50_ms.clone() },
            Line { name: "p99", colour: "orange", values: timeline.p99_ms.clone() },
        ];
        let lag = vec![counts("worst validator", "blue", &timeline.lag_blocks)];
        for (title, lines) in [
            ("Transactions a second", throughput),
            ("Wait by time of sending, ms (× is infinite)", latency),
            ("Blocks committed but not executed", lag),
        ] {
            Chart { title, seconds: self.0.seconds as usize, marks: &self.0.marks, lines }
                .fmt(f)?;
        }
        Ok(())
    }
}

fn bars(f: &mut fmt::Formatter<'_>, title: &str, slices: &[Slice]) -> fmt::Result {
    let longest = slices.iter().map(|slice| slice.value).fold(f64::MIN_POSITIVE, f64::max);
    write!(f, "<section><h2>{title}</h2><table>")?;
    for Slice { name, value } in slices {
        let (name, percent, value) = (Escaped(name), 100.0 * value / longest, Figure(Some(*value)));
        write!(f, "<tr><td>{name}<td class='bar'><div style='width:{percent:.1}%'></div>")?;
        write!(f, "<td class='value'>{value}")?;
    }
    write!(f, "</table></section>")
}
