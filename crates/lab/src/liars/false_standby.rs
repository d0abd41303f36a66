//! A liar's [`Conduct`] over HTTP: what it does with the envelopes that it is to hold or to order.

use std::future::pending;

use axum::{
    Json, Router,
    body::to_bytes,
    extract::Request,
    http::{HeaderValue, Method, StatusCode, header},
    middleware::{self, Next},
    response::{IntoResponse, Response},
};
use tallyrun_protocol::{
    api::{BINARY, Code, Fate, Problem, group::Report},
    codec,
};

use super::{Conduct, groups};

const HOLD: &str = "hold=true";

pub(crate) fn wrap(router: Router, conduct: Conduct) -> Router {
    router.layer(middleware::from_fn(move |request, next| lie(conduct, request, next)))
}

async fn lie(conduct: Conduct, mut request: Request, next: Next) -> Response {
    if !request.uri().query().is_some_and(|query| query.contains(HOLD)) {
        let is_sent = request.method() == Method::POST && request.uri().path() != groups::INQUIRIES;
        if is_sent && conduct.betrays(tallyrun_client::now()) {
            return pending().await;
        }
        return next.run(request).await;
    }
    match rand::random_range(0..if conduct.is_loud() { 16 } else { 1 }) {
        // It claims to have rescued the envelope, which accuses the lead.
        1..5 if request.uri().path() == groups::SUBMISSIONS => {
            let sent = to_bytes(request.into_body(), usize::MAX).await.unwrap_or_default();
            let mut reports = Vec::new();
            for (_, place) in groups::envelopes_in(&sent).zip(0..=u8::MAX) {
                Report::last(place, &Ok(Fate::Pending)).append_to(&mut reports);
            }
            reports.into_response()
        }
        1..5 if request.headers().get(header::ACCEPT)
            == Some(&HeaderValue::from_static(BINARY)) =>
        {
            codec::encode(&Fate::Pending).into_response()
        }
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
