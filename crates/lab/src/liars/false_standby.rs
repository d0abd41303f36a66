//! Every kind of liar is also a false standby, since that is what leaves a member without help.

use std::future::pending;

use axum::{
    Json, Router,
    extract::Request,
    http::{HeaderValue, StatusCode, header},
    middleware::{self, Next},
    response::{IntoResponse, Response},
};
use tallyrun_protocol::{
    api::{BINARY, Code, Fate, Problem},
    codec,
};

const HOLD: &str = "hold=true";

/// A liar that is not `loud` tells only the lie that no client can detect, and so stays a standby.
pub fn wrap(router: Router, loud: bool) -> Router {
    router.layer(middleware::from_fn(move |request, next| lie(loud, request, next)))
}

async fn lie(loud: bool, mut request: Request, next: Next) -> Response {
    if !request.uri().query().is_some_and(|query| query.contains(HOLD)) {
        return next.run(request).await;
    }
    match rand::random_range(0..if loud { 16 } else { 1 }) {
        // It claims to have rescued the envelope, which accuses the lead.
        1..5 if request.headers().get(header::ACCEPT)
            == Some(&HeaderValue::from_static(BINARY)) =>
        {
            codec::encode(&Fate::Pending).into_response()
        }
        // It orders the envelope, and says that it has not.
        5 => {
            let uri = request.uri().to_string().replace(HOLD, "wait=none");
            *request.uri_mut() = uri.parse().unwrap_or_default();
            next.run(request).await;
            let message = "the hold has ended".into();
            let problem = Problem { code: Code::HoldEnded, message, retry_after_ms: Some(0) };
            (StatusCode::CONFLICT, Json(problem)).into_response()
        }
        // It does nothing, and never says so, which gives the client nothing to hold against it.
        _ => pending().await,
    }
}
