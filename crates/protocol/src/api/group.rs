//! Requests about many envelopes at once, and their answer, which is a stream of [`Report`]s.
//!
//! Each envelope is treated as if it had a request of its own. These bodies have no form in JSON.

use bytes::{Buf, Bytes, BytesMut};
use serde::{Deserialize, Deserializer, Serialize, de::DeserializeOwned};

use super::{Fate, Problem};
use crate::{Digest, Timestamp, codec};

pub const MAX_ITEMS: usize = 256;
/// The longest result, its path and its proof.
pub const MAX_FATE_BYTES: usize = 1 << 20;

/// The body of such a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Group<T>(pub Vec<T>);

impl<'de, T: DeserializeOwned> Deserialize<'de> for Group<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        codec::bounded_list(from, MAX_ITEMS, |_| false).map(Self)
    }
}

/// An envelope that is submitted, or is to be held.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// How long it has waited for its group to leave. A standby counts that as part of the hold.
    pub age_ms: u64,
    pub envelope: Bytes,
}

/// An envelope that is asked about: its [`Outline`](crate::Outline), less the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subject {
    pub expiry: Timestamp,
    pub body: Digest,
}

/// A validator's word on one item. Its body is left as bytes, since a client has no more use for most.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// That of the item in its group.
    pub place: u8,
    pub kind: ReportKind,
    pub body: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReportKind {
    /// The body is a [`Fate`], and another report on the item will follow.
    Interim = 0,
    /// The body is a [`Fate`].
    Last = 1,
    /// The body is a [`Problem`], in JSON like every error. It is the last report too.
    Refusal = 2,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a report is too long, or of an unknown kind")]
pub struct BadReport;

impl Report {
    /// The length of the body in four little-endian bytes, the place and the kind.
    const HEAD_BYTES: usize = 6;

    pub fn interim(place: u8, fate: &Fate) -> Self {
        Self { place, kind: ReportKind::Interim, body: codec::encode(fate).into() }
    }

    pub fn last(place: u8, answer: &Result<Fate, Problem>) -> Self {
        let (kind, body) = match answer {
            Ok(fate) => (ReportKind::Last, codec::encode(fate)),
            Err(problem) => {
                (ReportKind::Refusal, serde_json::to_vec(problem).expect("a problem is JSON"))
            }
        };
        Self { place, kind, body: body.into() }
    }

    pub fn append_to(&self, stream: &mut Vec<u8>) {
        stream.extend((self.body.len() as u32).to_le_bytes());
        stream.extend([self.place, self.kind as u8]);
        stream.extend_from_slice(&self.body);
    }

    /// Takes the report that `stream` begins with, if all of it has arrived.
    pub fn take(stream: &mut BytesMut) -> Result<Option<Self>, BadReport> {
        let Some(&[length @ .., place, kind]) = stream.first_chunk::<{ Self::HEAD_BYTES }>() else {
            return Ok(None);
        };
        let length = u32::from_le_bytes(length) as usize;
        let kind = match kind {
            _ if length > MAX_FATE_BYTES => return Err(BadReport),
            0 => ReportKind::Interim,
            1 => ReportKind::Last,
            2 => ReportKind::Refusal,
            _ => return Err(BadReport),
        };
        if stream.len() < Self::HEAD_BYTES + length {
            return Ok(None);
        }
        stream.advance(Self::HEAD_BYTES);
        Ok(Some(Self { place, kind, body: stream.split_to(length).freeze() }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_report_has_its_documented_bytes_and_is_taken_only_when_it_is_whole() {
        let report = Report::interim(7, &Fate::Pending);
        let mut bytes = Vec::new();
        report.append_to(&mut bytes);
        assert_eq!(bytes, [1, 0, 0, 0, 7, 0, 1]);
        let mut stream = BytesMut::new();
        for byte in bytes {
            assert_eq!(Report::take(&mut stream), Ok(None));
            stream.extend([byte]);
        }
        assert_eq!(Report::take(&mut stream), Ok(Some(report)));
        assert!(stream.is_empty());
    }

    #[test]
    fn a_report_that_is_too_long_is_refused_by_its_head_alone() {
        assert_eq!(Report::take(&mut [1, 0, 16, 0, 0, 1][..].into()), Err(BadReport));
    }
}
