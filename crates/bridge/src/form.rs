//! The two forms in which a host can take verified answers.

use serde::Serialize;
use serde_json::Value;
use tallyrun_protocol::codec;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Form {
    /// JSON in the shape of Java's records.
    Views,
    /// Canonical bytes, for a host that has its own codec.
    Canonical,
}

/// What an operation comes to.
#[derive(Default)]
pub(crate) struct Answer {
    pub json: Value,
    pub bytes: Vec<u8>,
}

impl Form {
    pub(crate) fn of<T: Serialize>(self, value: T, view: impl FnOnce(T) -> Value) -> Answer {
        match self {
            Self::Views => view(value).into(),
            Self::Canonical => codec::encode(&value).into(),
        }
    }
}

impl From<Value> for Answer {
    fn from(json: Value) -> Self {
        Self { json, ..Self::default() }
    }
}

impl From<Vec<u8>> for Answer {
    fn from(bytes: Vec<u8>) -> Self {
        Self { bytes, ..Self::default() }
    }
}
