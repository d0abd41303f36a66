//! Many envelopes in one request. Each goes the way of one that came alone, and has its own reports in the
//! answer, which leave as soon as they are made.

use std::{convert::Infallible, mem, sync::Arc, task::Poll};

use axum::{
    Extension,
    body::Body,
    extract::State,
    response::{IntoResponse, Response},
};
use futures::{
    Stream, StreamExt,
    stream::{self, FuturesUnordered},
};
use parking_lot::Mutex;
use serde::Deserialize;
use tallyrun_protocol::{
    Envelope, Outline,
    api::{
        BINARY, Fate, Problem, Wait,
        group::{Offer, Report, Subject},
    },
};

use super::{Inquiry, submission::Role};
use crate::api::{
    extract::{Caller, Grouped, Query, TimeoutMs, malformed},
    guard::StillOwed,
    ingress::Ingress,
    reply::Reply,
};

/// What an envelope takes in the tables of tickets and holds.
const TABLES_BYTES: usize = 512;

#[derive(Clone, Copy, Default, Deserialize)]
#[serde(default)]
pub(crate) struct Params {
    timeout_ms: TimeoutMs,
    hold: bool,
}

struct Submissions {
    ingress: Ingress,
    caller: Caller,
    params: Params,
    /// The reports that have not left yet.
    reports: Mutex<Vec<u8>>,
}

pub(crate) async fn submit(
    State(ingress): State<Ingress>,
    caller: Caller,
    Query(params): Query<Params>,
    Grouped(offers): Grouped<Offer>,
) -> Reply {
    let group = Arc::new(Submissions { ingress, caller, params, reports: Mutex::default() });
    let mut open = FuturesUnordered::new();
    let mut bytes = 0;
    for (offer, place) in offers.into_iter().zip(0..=u8::MAX) {
        let group = group.clone();
        let submission = async move {
            let answer = group.see_through(place, offer).await;
            Report::last(place, &answer).append_to(&mut group.reports.lock());
        };
        bytes += size_of_val(&submission) + TABLES_BYTES;
        open.push(submission);
    }
    let held = group.caller.address.hold(bytes)?;
    // All that one block has woken leave together.
    Ok(streaming(stream::poll_fn(move |context| {
        let _until_the_end = &held;
        while let Poll::Ready(Some(())) = open.poll_next_unpin(context) {}
        match mem::take(&mut *group.reports.lock()) {
            reports if !reports.is_empty() => Poll::Ready(Some(reports)),
            _ if open.is_empty() => Poll::Ready(None),
            _ => Poll::Pending,
        }
    })))
}

impl Submissions {
    /// A receipt, or the news of a rescue, is followed by the result without another request.
    async fn see_through(&self, place: u8, offer: Offer) -> Result<Fate, Problem> {
        let Params { timeout_ms, hold } = self.params;
        let envelope = Envelope::parse(offer.envelope).map_err(malformed)?;
        let _parsed = super::hold_parsed(&self.caller, &envelope)?;
        let mut inquiry = Inquiry::about(
            &self.caller,
            envelope.id(),
            envelope.outline(),
            Wait::Committed,
            timeout_ms,
        );
        let role = if hold { Role::Standby { age_ms: offer.age_ms } } else { Role::Lead };
        match inquiry.submit(&self.ingress, &envelope, role).await? {
            fate @ (Fate::Pending | Fate::Committed(_)) if inquiry.has_time_left() => {
                Report::interim(place, &fate).append_to(&mut self.reports.lock());
            }
            fate => return Ok(fate),
        }
        inquiry.wait = Wait::Certified;
        match inquiry.answer().await {
            Err(refusal) => Box::pin(inquiry.review(refusal)).await,
            fate => fate,
        }
    }
}

/// It takes one envelope at a time, so that a backlog uses no more of the validator than one request does.
pub(crate) async fn inquire(caller: Caller, Grouped(subjects): Grouped<Subject>) -> Reply {
    caller.shared.answering()?;
    let network = caller.shared.committee().network();
    let report = move |(Subject { expiry, body }, place)| {
        let caller = caller.clone();
        async move {
            let outline = Outline { network, expiry, body };
            let inquiry =
                Inquiry::about(&caller, outline.id(), outline, Wait::None, TimeoutMs::default());
            let mut bytes = Vec::new();
            Report::last(place, &inquiry.answer().await).append_to(&mut bytes);
            bytes
        }
    };
    Ok(streaming(stream::iter(subjects.into_iter().zip(0..=u8::MAX)).then(report)))
}

fn streaming(reports: impl Stream<Item = Vec<u8>> + Send + 'static) -> Response {
    // nginx would otherwise keep reports back until its buffer is full.
    let headers = [("content-type", BINARY), ("x-accel-buffering", "no")];
    let body = Body::from_stream(reports.map(Ok::<_, Infallible>));
    (headers, Extension(StillOwed), body).into_response()
}
