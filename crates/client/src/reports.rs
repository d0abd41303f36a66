//! Reads the answer to a request about many envelopes, as it arrives.

use bytes::{Bytes, BytesMut};
use serde::Serialize;
use tallyrun_protocol::{
    api::group::{Group, MAX_FATE_BYTES, Report, ReportKind},
    codec,
};

use crate::{
    Failure,
    exchange::refusal,
    link::{Body, Link},
};

pub(crate) struct Reports<'a> {
    link: &'a Link,
    body: Body<'a>,
    arrived: BytesMut,
}

impl<'a> Reports<'a> {
    /// `is_read` if some validators answer it only with a pass.
    pub(crate) async fn on<T: Serialize>(
        link: &'a Link,
        path: &str,
        items: Vec<T>,
        is_read: bool,
    ) -> Result<Self, Failure> {
        let unreachable = |error| link.unreachable(error);
        let body = codec::encode(&Group(items)).into();
        let response = link.post(path, body, is_read).await.map_err(unreachable)?;
        if !response.status().is_success() {
            let answer = link.whole(response, MAX_FATE_BYTES).await.map_err(unreachable)?;
            return Err(refusal(answer.status.as_u16(), &answer.body));
        }
        Ok(Self { link, body: response.into_body(), arrived: BytesMut::new() })
    }

    /// Call it only while a report is due, since the end of the answer is then a failure.
    pub(crate) async fn next(&mut self) -> Result<Report, Failure> {
        loop {
            if let Some(report) = Report::take(&mut self.arrived).or(Err(Failure::Garbled(200)))? {
                return Ok(report);
            }
            let chunk = self.body.chunk().await.map_err(|error| self.link.unreachable(error))?;
            self.arrived.extend_from_slice(&chunk.ok_or(Failure::Garbled(200))?);
        }
    }
}

/// The bytes of its fate, or else the refusal.
pub(crate) fn body_of(report: Report) -> Result<Bytes, Failure> {
    match report.kind {
        ReportKind::Interim | ReportKind::Last => Ok(report.body),
        ReportKind::Refusal => Err(refusal(200, &report.body)),
    }
}
