//! Many envelopes in one request. Each fares as one that came alone, and has its own reports in the answer,
//! which leave as soon as they are made.

use std::{mem, pin::pin, sync::Arc, task::Poll};

use axum::{
    Extension,
    body::Body,
    extract::State,
    response::{IntoResponse, Response},
};
use futures::{
    FutureExt, Stream, StreamExt, channel::mpsc::unbounded, future::FusedFuture, stream,
};
use parking_lot::Mutex;
use serde::Deserialize;
use tallyrun_protocol::{
    Outline,
    api::{
        BINARY, Wait,
        group::{Offer, Report, Subject},
    },
};
use tokio::task::JoinSet;

use super::{Inquiry, convoy::Convoy};
use crate::{
    api::{
        extract::{Caller, Grouped, Query, TimeoutMs},
        guard::StillOwed,
        ingress::Ingress,
        reply::Reply,
    },
    clients::{address::Address, memory::Overdrawn},
    metrics::ByReason,
};

/// What a part of an answer takes in its queue, apart from its bytes.
const PART_BYTES: usize = 64;

/// Reports that leave together. An error breaks the answer off, which a client does not take for a refusal.
type Part = Result<Vec<u8>, Overdrawn>;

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
    let held = caller.address.hold(Convoy::bytes_for(offers.len()))?;
    let limited = caller.shared.metrics.limited.clone();
    let (address, deadline) = (caller.address.clone(), timeout_ms.deadline());
    let convoy =
        Arc::new(Convoy { ingress, caller, deadline, is_held: hold, reports: Mutex::default() });
    let mut journey = convoy.clone().see_through(offers, held).boxed().fuse();
    // All that one block has woken leave together.
    let reports = stream::poll_fn(move |context| {
        let _ = journey.poll_unpin(context);
        match mem::take(&mut *convoy.reports.lock()) {
            reports if !reports.is_empty() => Poll::Ready(Some(reports)),
            _ if journey.is_terminated() => Poll::Ready(None),
            _ => Poll::Pending,
        }
    });
    let mut reports = run_ahead(reports, address, limited);
    // The head waits for the first reports, which saves a packet and a wake-up at each end.
    let first = reports.next().await;
    Ok(streaming(stream::iter(first).chain(reports)))
}

/// Makes the reports in a task of its own, which ends with the request, and charges those that wait for the
/// client. An answer is polled only while the client reads. A convoy that stood still with it would miss its
/// deadline, and keep its tickets, their blocks and its place on the history threads.
fn run_ahead(
    reports: impl Stream<Item = Vec<u8>> + Send + 'static,
    address: Arc<Address>,
    limited: ByReason,
) -> impl Stream<Item = Part> {
    let (sender, waiting) = unbounded();
    let memory = address.memory.clone();
    let make = async move {
        let mut reports = pin!(reports);
        while let Some(bytes) = reports.next().await {
            let charged = memory.overdraw(PART_BYTES + bytes.capacity()).map(|held| (bytes, held));
            let is_overdrawn = charged.is_err();
            if is_overdrawn {
                limited.counter("memory_cut_off").inc();
            }
            if sender.unbounded_send(charged).is_err() || is_overdrawn {
                break;
            }
        }
    };
    let mut task = JoinSet::new();
    task.spawn(async move { address.pace(make).await });
    waiting.map(move |charged| {
        let _aborted_with_the_answer = &task;
        charged.map(|(bytes, _held)| bytes)
    })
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
            Ok(bytes)
        }
    };
    Ok(streaming(stream::iter(subjects.into_iter().zip(0..=u8::MAX)).then(report)))
}

fn streaming(reports: impl Stream<Item = Part> + Send + 'static) -> Response {
    // nginx would otherwise keep reports back until its buffer is full.
    let headers = [("content-type", BINARY), ("x-accel-buffering", "no")];
    let body = Body::from_stream(reports);
    (headers, Extension(StillOwed), body).into_response()
}

#[cfg(test)]
mod tests {
    use futures::channel::oneshot;

    use super::*;
    use crate::clients::memory::Memory;

    #[tokio::test]
    async fn unread_reports_are_charged_until_the_answer_breaks_off() {
        let address = Arc::new(Address::new(Memory::new(1 << 20).share(), None, &<_>::default()));
        let (kept, freed) = oneshot::channel::<()>();
        let endless = stream::repeat_with(move || {
            let _kept = &kept;
            vec![0; 1 << 10]
        });
        let limited = ByReason::default();
        let answer = run_ahead(endless, address.clone(), limited.clone());
        freed.await.unwrap_err();
        assert_eq!(limited.counter("memory_cut_off").get(), 1);
        assert!(address.hold(1).is_err());
        let parts: Vec<_> = answer.collect().await;
        assert!(parts.len() < 1 << 10 && matches!(parts[..], [.., Ok(_), Err(Overdrawn)]));
        assert!(address.hold(1 << 19).is_ok());
    }
}
