//! Many envelopes in one request. Each fares as one that came alone, and has its own reports in the answer,
//! which leave as soon as they are made.

use std::{convert::Infallible, mem, sync::Arc, task::Poll};

use axum::{
    Extension,
    body::Body,
    extract::State,
    response::{IntoResponse, Response},
};
use futures::{FutureExt, Stream, StreamExt, future::FusedFuture, stream};
use parking_lot::Mutex;
use serde::Deserialize;
use tallyrun_protocol::{
    Outline,
    api::{
        BINARY, Wait,
        group::{Offer, Report, Subject},
    },
};

use super::{Inquiry, convoy::Convoy};
use crate::api::{
    extract::{Caller, Grouped, Query, TimeoutMs},
    guard::StillOwed,
    ingress::Ingress,
    reply::Reply,
};

#[derive(Clone, Copy, Default, Deserialize)]
#[serde(default)]
pub(crate) struct Params {
    timeout_ms: TimeoutMs,
    hold: bool,
}

pub(crate) async fn submit(
    State(ingress): State<Ingress>,
    caller: Caller,
    Query(Params { timeout_ms, hold }): Query<Params>,
    Grouped(offers): Grouped<Offer>,
) -> Reply {
    let held = caller.address.hold(offers.len() * Convoy::BYTES_PER_ENVELOPE)?;
    let deadline = timeout_ms.deadline();
    let convoy =
        Arc::new(Convoy { ingress, caller, deadline, is_held: hold, reports: Mutex::default() });
    let mut journey = convoy.clone().see_through(offers).boxed().fuse();
    // All that one block has woken leave together.
    let mut reports = stream::poll_fn(move |context| {
        let _until_the_end = &held;
        let _ = journey.poll_unpin(context);
        match mem::take(&mut *convoy.reports.lock()) {
            reports if !reports.is_empty() => Poll::Ready(Some(reports)),
            _ if journey.is_terminated() => Poll::Ready(None),
            _ => Poll::Pending,
        }
    });
    // The head waits for the first reports, which saves a packet and a wake-up at each end.
    let first = reports.next().await;
    Ok(streaming(stream::iter(first).chain(reports)))
}

/// It takes one envelope at a time, so that a backlog uses no more of the validator than one request does.
pub(crate) async fn inquire(caller: Caller, Grouped(subjects): Grouped<Subject>) -> Reply {
    caller.shared.answering()?;
    let network = caller.shared.committee().network();
    let report = move |(Subject { expiry, body }, place)| {
        let caller = caller.clone();
        async move {
            let outline = Outline { network, expiry, body };
            let ticket = caller.shared.tickets.take(outline.id());
            let deadline = TimeoutMs::default().deadline();
            let inquiry = Inquiry::about(&caller, ticket, outline, Wait::None, deadline);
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
