//! A broken promise.

use std::fmt;

use serde::{Deserialize, Serialize};

/// How many violations of one promise a machine keeps. The first few tell the story.
const KEPT: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Promise {
    /// What has a receipt is never lost, duplicated or reordered.
    P1,
    /// All honest validators have the same chain, and it equals a serial replay.
    P2,
    /// A read is of a committed state, and never older than what its client has seen.
    P3,
    /// Nothing commits without a quorum, and commits resume within 5 s of healing.
    P4,
    /// An excess is refused explicitly, and never dropped.
    P5,
    /// A validator that comes back catches up before it answers.
    P6,
    /// A liar cannot move assets, or make a client accept what is false.
    P7,
    /// An honest validator stopped by itself, or the run left too little to check it by.
    #[serde(rename = "run")]
    Run,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Violation {
    pub promise: Promise,
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.promise, self.detail)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Violations(pub Vec<Violation>);

impl Violations {
    pub(crate) fn add(&mut self, promise: Promise, detail: impl fmt::Display) {
        if self.0.iter().filter(|known| known.promise == promise).count() < KEPT {
            self.0.push(Violation { promise, detail: detail.to_string() });
        }
    }
}
