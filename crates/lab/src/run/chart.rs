//! A chart over the seconds of a run, as SVG, with the faults marked.

use std::fmt;

use super::report::Mark;

const WIDTH: f64 = 920.0;
const LEFT: f64 = 62.0;
const RIGHT: f64 = WIDTH - 14.0;
const TOP: f64 = 34.0;
const BOTTOM: f64 = 214.0;

/// Text for HTML or SVG.
pub(crate) struct Escaped<'a>(pub &'a str);

impl fmt::Display for Escaped<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0.replace('&', "&amp;").replace('<', "&lt;"))
    }
}

pub(crate) struct Chart<'a> {
    pub title: &'a str,
    pub seconds: usize,
    pub marks: &'a [Mark],
    pub lines: Vec<Line>,
}

pub(crate) struct Line {
    pub name: &'static str,
    /// A class of the page's style sheet.
    pub colour: &'static str,
    /// By second. An infinite one is drawn as a cross on the upper edge.
    pub values: Vec<Option<f64>>,
}

/// A round step that divides `span` into at most about `parts`.
fn step(span: f64, parts: f64) -> f64 {
    let rough = (span / parts).max(1.0);
    let power = 10_f64.powf(rough.log10().floor());
    [1.0, 2.0, 5.0].map(|n| n * power).into_iter().find(|&n| n >= rough).unwrap_or(10.0 * power)
}

impl fmt::Display for Chart<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let values = self.lines.iter().flat_map(|line| &line.values).flatten();
        let highest = values.copied().filter(|value| value.is_finite()).fold(1.0, f64::max);
        let (rise, run) = (step(highest, 4.0), step(self.seconds as f64, 12.0));
        let ceiling = ((highest / rise).floor() + 1.0) * rise;
        let x = |second: f64| LEFT + (RIGHT - LEFT) * second / self.seconds as f64;
        let y = |value: f64| BOTTOM - (BOTTOM - TOP) * (value / ceiling).min(1.0);

        write!(f, "<section><h2>{}", self.title)?;
        for Line { name, colour, .. } in &self.lines {
            write!(f, "<span class='key {colour}'>{name}</span>")?;
        }
        write!(f, "</h2><svg role='img' viewBox='0 0 {WIDTH} {}'>", BOTTOM + 22.0)?;
        for (Mark { name, seconds }, nth) in self.marks.iter().zip(0..) {
            let (left, name) = (x(seconds.start), Escaped(name));
            let (width, label) =
                ((x(seconds.end) - left).max(2.0), TOP - 5.0 - 13.0 * f64::from(nth % 2));
            write!(
                f,
                "<rect x='{left:.1}' y='{TOP}' width='{width:.1}' height='{}'/>",
                BOTTOM - TOP
            )?;
            write!(f, "<text class='mark' x='{left:.1}' y='{label}'>{name}</text>")?;
        }
        for value in (0..=ceiling as u64).step_by(rise as usize) {
            let at = y(value as f64);
            write!(f, "<path class='grid' d='M{LEFT} {at:.1}H{RIGHT}'/>")?;
            write!(
                f,
                "<text x='{}' y='{:.1}' text-anchor='end'>{value}</text>",
                LEFT - 6.0,
                at + 4.0
            )?;
        }
        for second in (0..=self.seconds).step_by(run as usize) {
            let (at, below) = (x(second as f64), BOTTOM + 17.0);
            write!(f, "<text x='{at:.1}' y='{below}' text-anchor='middle'>{second} s</text>")?;
        }
        for Line { colour, values, .. } in &self.lines {
            write!(f, "<path class='line {colour}' d='")?;
            let mut pen = 'M';
            for (second, value) in values.iter().enumerate().take(self.seconds) {
                let at = x(second as f64 + 0.5);
                match *value {
                    Some(value) if value.is_finite() => {
                        write!(f, "{pen}{at:.1} {:.1}h0", y(value))?
                    }
                    Some(_) => write!(f, "M{at:.1} {TOP}m-3 -3l6 6m0 -6l-6 6")?,
                    None => {}
                }
                pen = if value.is_some_and(f64::is_finite) { 'L' } else { 'M' };
            }
            write!(f, "'/>")?;
        }
        write!(f, "</svg></section>")
    }
}
