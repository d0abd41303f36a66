//! What a command prints, and how it exits. Results go to stdout, all else to stderr.
//!
//! Much of it was written by validators or parties that may lie. So everything is printed through
//! this module, which escapes whatever could steer a terminal, and a lint keeps it so.

use std::{
    fmt::Display,
    io::{self, ErrorKind, Write},
    sync::OnceLock,
    time::Duration,
};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use serde::Serialize;
use tallyrun_protocol::{CheckpointProof, printable};
use tokio::time::sleep;

use crate::{problems::Problems, secrets};

/// A longer cell sticks out of its column, rather than widening every row.
const MAX_COLUMN_WIDTH: usize = 128;
/// How often a command with nothing to print looks whether its reader is still there.
const READER_PERIOD: Duration = Duration::from_millis(250);

/// Why the first result that could not be printed is lost.
static FAILED_WRITE: OnceLock<io::Error> = OnceLock::new();

/// Clap takes 2 for bad usage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Exit {
    Done = 0,
    Error = 1,
    NotSettled = 3,
    Expired = 5,
    NotKnown = 6,
    RetiredKeys = 7,
}

#[derive(Clone, Copy)]
pub(crate) struct Output {
    pub json: bool,
}

impl Output {
    /// Prints one line of JSON, or the text.
    pub(crate) fn print(self, value: &impl Serialize, text: impl Display) {
        if self.json {
            line(serde_json::to_string(value).expect("what commands print has string keys"));
        } else {
            line(text);
        }
    }

    pub(crate) fn error(self, error: &anyhow::Error) {
        let show = |error: &anyhow::Error| secrets::hide(&format!("{error:#}"));
        let problems = Vec::from_iter(Problems::within(error).iter().map(show));
        let error = show(error);
        if !self.json {
            problems
                .iter()
                .chain([&error])
                .for_each(|text| note(printable(&format!("error: {text}"))));
        } else if problems.is_empty() {
            note(serde_json::json!({ "error": error }));
        } else {
            note(serde_json::json!({ "error": error, "problems": problems }));
        }
    }
}

/// Lets a reader such as `head` stop reading. Any other failure is kept for [`failed_write`].
pub(crate) fn line(text: impl Display) {
    let mut stdout = io::stdout();
    if let Err(error) = writeln!(stdout, "{}", printable_lines(text)).and_then(|()| stdout.flush())
        && error.kind() != ErrorKind::BrokenPipe
    {
        FAILED_WRITE.set(error).ok();
    }
}

/// Ends once nobody reads the results any more, as when `head` has had its lines.
pub(crate) async fn reader_gone() {
    let is_gone = || {
        let stdout = io::stdout();
        let mut watched = [PollFd::new(&stdout, PollFlags::empty())];
        poll(&mut watched, Some(&Timespec::default())).is_ok()
            && watched[0].revents().intersects(PollFlags::ERR | PollFlags::HUP)
    };
    while !is_gone() {
        sleep(READER_PERIOD).await;
    }
}

pub(crate) fn failed_write() -> Option<&'static io::Error> {
    FAILED_WRITE.get()
}

/// Writes to stderr, where a failure can be told to nobody.
pub(crate) fn note(text: impl Display) {
    writeln!(io::stderr(), "{}", printable_lines(text)).ok();
}

fn printable_lines(text: impl Display) -> String {
    Vec::from_iter(text.to_string().split('\n').map(printable)).join("\n")
}

/// The heading of a list that comes in pages. Scripts wait for `NAME: 0`, so only a total has that form.
pub(crate) fn count(name: &str, count: usize, is_all: bool) -> String {
    if is_all { format!("{name}: {count}") } else { format!("{name} on this page: {count} shown") }
}

/// Lines up the columns. No cell can begin a line.
pub(crate) fn table<const N: usize>(rows: &[[String; N]]) -> String {
    let rows = Vec::from_iter(rows.iter().map(|row| row.each_ref().map(|cell| printable(cell))));
    let widths: [usize; N] = std::array::from_fn(|column| {
        rows.iter().map(|row| row[column].len()).max().unwrap_or(0).min(MAX_COLUMN_WIDTH)
    });
    let lines = rows.iter().map(|row| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        String::from_iter(cells).trim_end().to_owned()
    });
    Vec::from_iter(lines).join("\n")
}

pub(crate) fn witnesses(proof: &CheckpointProof) -> String {
    format!("certified by {} validators", proof.certificate.quorum.signers.count())
}
