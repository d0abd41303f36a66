//! What goes wrong, in the kinds that the hosts have exceptions for.

use std::fmt::Display;

use serde::Serialize;
use tallyrun_client::{ReadError, SignError};
use tallyrun_protocol::api::Problem;

#[derive(Debug, Serialize)]
pub(crate) struct Error {
    #[serde(flatten)]
    kind: Kind,
    message: String,
}

#[derive(Debug, Serialize)]
#[serde(tag = "kind", content = "detail", rename_all = "snake_case")]
pub(crate) enum Kind {
    /// The caller's mistake.
    Invalid,
    Closed,
    Signer,
    Refused(Problem),
    Deadline,
    /// About the end of this epoch.
    Deceived(u64),
    LaterProtocol(u32),
    /// An outbox's folder cannot be used.
    Disk,
    /// An outbox has given up for now. The same call is safe.
    Stopped,
    /// For want of room, and unsigned. The same call is safe.
    TurnedBack,
    /// A panic.
    Internal,
}

impl Kind {
    pub(crate) fn because(self, reason: impl Display) -> Error {
        Error { kind: self, message: reason.to_string() }
    }
}

impl Error {
    pub(crate) fn invalid(reason: impl Display) -> Self {
        Kind::Invalid.because(reason)
    }
}

impl From<ReadError> for Error {
    fn from(error: ReadError) -> Self {
        let kind = match &error {
            ReadError::TimedOut(_) => Kind::Deadline,
            ReadError::Deceived(epoch) => Kind::Deceived(epoch.0),
            ReadError::LaterProtocol(later) => Kind::LaterProtocol(later.0),
            ReadError::Refused(problem) => Kind::Refused(problem.clone()),
        };
        kind.because(error)
    }
}

impl From<SignError> for Error {
    fn from(error: SignError) -> Self {
        match error {
            SignError::Malformed(_) | SignError::InSeconds(_) | SignError::ByHalf(_) => {
                Self::invalid(error)
            }
            SignError::Signer(_) | SignError::BadSignature(_) => Kind::Signer.because(error),
        }
    }
}

impl From<tallyrun_pkcs11::Error> for Error {
    fn from(error: tallyrun_pkcs11::Error) -> Self {
        Kind::Signer.because(error)
    }
}
