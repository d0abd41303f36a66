//! A liar's [`Conduct`] over HTTP: what it does with the envelopes that it is to hold or to order.

use std::{
    future::pending,
    sync::{Arc, Mutex, PoisonError},
    time::Duration,
};

use axum::{
    Json, Router,
    body::{Body, to_bytes},
    extract::Request,
    http::{HeaderValue, Method, StatusCode, header},
    middleware::{self, Next},
    response::{IntoResponse, Response},
};
use tallyrun_protocol::{
    Digest, Envelope,
    api::{BINARY, Code, Fate, Problem, group::Report},
    codec,
};

use super::{Conduct, Custom, groups};

const HOLD: &str = "hold=true";

pub(crate) fn wrap(router: Router, conduct: Conduct) -> Router {
    let custom = Arc::new(Mutex::new(Custom::default()));
    router.layer(middleware::from_fn(move |request: Request, next: Next| {
        let custom = custom.clone();
        async move {
            if request.uri().query().is_some_and(|query| query.contains(HOLD)) {
                stand_by(conduct, request, next).await
            } else if request.method() == Method::POST && request.uri().path() != groups::INQUIRIES
            {
                lead(conduct, &custom, request, next).await
            } else {
                next.run(request).await
            }
        }
    }))
}

async fn lead(conduct: Conduct, custom: &Mutex<Custom>, request: Request, next: Next) -> Response {
    let now = tallyrun_client::now();
    if conduct.betrays(now) {
        return pending().await;
    }
    if conduct != Conduct::Turncoat {
        return next.run(request).await;
    }
    let (head, body) = request.into_parts();
    let body = to_bytes(body, usize::MAX).await.unwrap_or_default();
    let sent = match head.uri.path() {
        groups::SUBMISSIONS => Vec::from_iter(groups::envelopes_in(&body)),
        _ => vec![body.clone()],
    };
    let mut sits = false;
    for envelope in sent.into_iter().filter_map(|bytes| Envelope::parse(bytes).ok()) {
        let member = Digest::of("member", envelope.payer()).0.first_chunk().copied();
        let member = member.map_or(0, u64::from_le_bytes);
        sits |= custom.lock().unwrap_or_else(PoisonError::into_inner).relies(member, now);
    }
    if sits { pending().await } else { next.run(Request::from_parts(head, Body::from(body))).await }
}

async fn stand_by(conduct: Conduct, mut request: Request, next: Next) -> Response {
    if conduct == Conduct::Turncoat {
        tokio::time::sleep(Duration::from_millis(Conduct::FALSE_RESCUE_MS)).await;
        return claim_rescue(request).await;
    }
    match rand::random_range(0..if conduct.is_loud() { 16 } else { 1 }) {
        1..5 => claim_rescue(request).await,
        // It orders the envelope, and says that it has not.
        5 => {
            let uri = request.uri().to_string().replace(HOLD, "wait=none");
            *request.uri_mut() = uri.parse().unwrap_or_default();
            // A group is worked on as its answer is read.
            tokio::spawn(to_bytes(next.run(request).await.into_body(), usize::MAX));
            let message = "the hold has ended".into();
            let problem = Problem { code: Code::HoldEnded, message, retry_after_ms: Some(0) };
            (StatusCode::CONFLICT, Json(problem)).into_response()
        }
        // It does nothing, and never says so, which gives the client nothing to hold against it.
        _ => pending().await,
    }
}

/// That accuses the lead.
async fn claim_rescue(request: Request) -> Response {
    if request.uri().path() == groups::SUBMISSIONS {
        let sent = to_bytes(request.into_body(), usize::MAX).await.unwrap_or_default();
        let mut reports = Vec::new();
        for (_, place) in groups::envelopes_in(&sent).zip(0..=u8::MAX) {
            Report::last(place, &Ok(Fate::Pending)).append_to(&mut reports);
        }
        reports.into_response()
    } else if request.headers().get(header::ACCEPT) == Some(&HeaderValue::from_static(BINARY)) {
        codec::encode(&Fate::Pending).into_response()
    } else {
        pending().await
    }
}
