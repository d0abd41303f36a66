//! What a command prints, and how it exits. Results go to stdout, all else to stderr.

use std::{fmt::Display, io::Write};

use serde::Serialize;
use tallyrun_protocol::CheckpointProof;

/// Clap takes 2 for bad usage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Exit {
    Done = 0,
    Error = 1,
    NotSettled = 3,
    Refused = 4,
    Expired = 5,
    NotKnown = 6,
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
        if self.json {
            eprintln!("{}", serde_json::json!({ "error": format!("{error:#}") }));
        } else {
            eprintln!("error: {error:#}");
        }
    }
}

/// Unlike `println!`, lets a reader such as `head` stop reading.
pub(crate) fn line(text: impl Display) {
    writeln!(std::io::stdout(), "{text}").ok();
}

/// Lines up the columns.
pub(crate) fn table<const N: usize>(rows: &[[String; N]]) -> String {
    let widths: [usize; N] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].len()).max().unwrap_or(0));
    let lines = rows.iter().map(|row| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        String::from_iter(cells).trim_end().to_owned()
    });
    Vec::from_iter(lines).join("\n")
}

pub(crate) fn witnesses(proof: &CheckpointProof) -> String {
    format!("certified by {} validators", proof.certificate.quorum.signers.count())
}
