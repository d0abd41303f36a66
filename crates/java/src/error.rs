//! What goes wrong, in the kinds that Java has exceptions for.

use std::fmt::Display;

use serde::Serialize;
use tallyrun_client::{ReadError, SignError};

#[derive(Debug, Serialize)]
#[serde(tag = "kind", content = "message", rename_all = "snake_case")]
pub(crate) enum Error {
    /// The caller's mistake.
    Invalid(String),
    Closed(String),
    Signer(String),
    Refused(String),
    Deadline(String),
    Deceived(String),
    LaterProtocol(String),
    /// A panic.
    Internal(String),
}

impl Error {
    pub(crate) fn invalid(reason: impl Display) -> Self {
        Self::Invalid(reason.to_string())
    }
}

impl From<ReadError> for Error {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::TimedOut(_) => Self::Deadline(error.to_string()),
            ReadError::Deceived(_) => Self::Deceived(error.to_string()),
            ReadError::LaterProtocol(_) => Self::LaterProtocol(error.to_string()),
            ReadError::Refused(_) => Self::Refused(error.to_string()),
        }
    }
}

impl From<SignError> for Error {
    fn from(error: SignError) -> Self {
        match error {
            SignError::Malformed(_) => Self::invalid(error),
            _ => Self::Signer(error.to_string()),
        }
    }
}

impl From<cryptoki::error::Error> for Error {
    fn from(error: cryptoki::error::Error) -> Self {
        Self::Signer(format!("PKCS#11: {error}"))
    }
}
