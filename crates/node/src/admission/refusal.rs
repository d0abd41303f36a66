//! Why a validator has no room for an envelope. Each reason is counted under its name.

use strum::VariantArray;
use tallyrun_protocol::api::{Code, Problem};

use crate::api::problem::retry;

#[derive(Clone, Copy, Debug, PartialEq, Eq, VariantArray)]
pub(crate) enum Reason {
    Disk,
    NoQuorum,
    CatchingUp,
    /// Execution lags by so much that nothing is taken, or by nearly as much.
    Backlog,
    /// Execution lags, and the party has its share of the window pending.
    Execution,
    /// The same, because lines are full.
    Lines,
    /// The party has its share of the lane pending.
    Lane,
    /// The party has had its share of the lane's credit.
    Credit,
    /// The party has had its share of rescues.
    Rescues,
    /// Too many signatures are waiting to be checked.
    Ingress,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Refusal {
    pub reason: Reason,
    pub message: String,
}

impl Reason {
    pub(crate) fn names() -> impl Iterator<Item = &'static str> {
        Self::VARIANTS.iter().map(|reason| reason.name())
    }

    pub(crate) fn name(self) -> &'static str {
        self.terms().0
    }

    pub(crate) fn refuse<T>(self, message: impl ToString) -> Result<T, Refusal> {
        Err(Refusal { reason: self, message: message.to_string() })
    }

    /// Its name, its code, and when to try again. Clients stay away for as long as they are told, and
    /// any of these can end at once, so they are told to come back soon.
    fn terms(self) -> (&'static str, Code, u64) {
        match self {
            Self::Disk => ("disk", Code::DiskFull, 250),
            Self::NoQuorum => ("no_quorum", Code::NoQuorum, 100),
            Self::CatchingUp => ("catching_up", Code::CatchingUp, 250),
            Self::Backlog => ("backlog", Code::Backlog, 250),
            Self::Execution => ("execution", Code::Backlog, 250),
            Self::Lines => ("lines", Code::Backlog, 250),
            Self::Lane => ("lane", Code::QueueFull, 100),
            Self::Credit => ("credit", Code::RateLimited, 100),
            Self::Rescues => ("rescues", Code::HoldEnded, 0),
            Self::Ingress => ("ingress", Code::QueueFull, 100),
        }
    }
}

impl From<Refusal> for Problem {
    fn from(Refusal { reason, message }: Refusal) -> Self {
        let (_, code, after_ms) = reason.terms();
        retry(code, message, after_ms)
    }
}
