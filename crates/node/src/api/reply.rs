//! Turns answers and refusals into HTTP responses.

use std::convert::Infallible;

use axum::{
    Json,
    body::Bytes,
    extract::FromRequestParts,
    http::{HeaderMap, HeaderName, StatusCode, header, request::Parts},
    response::{IntoResponse, Response},
};
use serde::Serialize;
use tallyrun_protocol::{
    api::{BINARY, Code, Problem},
    codec,
};

use crate::clients::problem::{internal, refuse};

pub(crate) type Reply = Result<Response, Refusal>;

/// JSON, unless the client's `Accept` asks for the canonical bytes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Format {
    Json,
    Binary,
}

impl Format {
    pub(crate) fn named_in(headers: &HeaderMap, name: HeaderName) -> Self {
        let value = headers.get(name).and_then(|value| value.to_str().ok());
        if value.is_some_and(|value| value.starts_with(BINARY)) { Self::Binary } else { Self::Json }
    }

    pub(crate) fn reply(self, body: &impl Serialize) -> Response {
        match self {
            Self::Json => {
                // It is charged by its length, and the buffer in which it has grown can be twice that.
                let grown = serde_json::to_vec(body).map_err(|error| Refusal(internal(error)));
                let json = [(header::CONTENT_TYPE, "application/json")];
                grown.map(|grown| (json, Bytes::copy_from_slice(&grown))).into_response()
            }
            Self::Binary => codec::encode(body).into_response(),
        }
    }
}

impl<S: Sync> FromRequestParts<S> for Format {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        Ok(Self::named_in(&parts.headers, header::ACCEPT))
    }
}

pub(crate) struct Refusal(pub Problem);

impl From<Problem> for Refusal {
    fn from(problem: Problem) -> Self {
        Self(problem)
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let Self(problem) = self;
        let retry = problem.retry_after_ms.map(|ms| [(header::RETRY_AFTER, ms.div_ceil(1_000))]);
        (status_of(problem.code), retry, Json(problem)).into_response()
    }
}

pub(crate) async fn wrong_method() -> impl IntoResponse {
    let problem = refuse(Code::BadRequest, "this path does not take this method");
    (StatusCode::METHOD_NOT_ALLOWED, Json(problem))
}

fn status_of(code: Code) -> StatusCode {
    use Code::*;
    match code {
        Malformed | BadSignature | WrongNetwork | Expired | ExpiryTooFar | BadRequest => {
            StatusCode::BAD_REQUEST
        }
        UnknownSigner | Forbidden | WorkQuota | Suspended => StatusCode::FORBIDDEN,
        NotFound => StatusCode::NOT_FOUND,
        Behind | HoldEnded => StatusCode::CONFLICT,
        Pruned => StatusCode::GONE,
        Oversized => StatusCode::PAYLOAD_TOO_LARGE,
        RateLimited | QueueFull => StatusCode::TOO_MANY_REQUESTS,
        Internal => StatusCode::INTERNAL_SERVER_ERROR,
        Backlog | NoQuorum | CatchingUp | DiskFull | Diverged | NotAValidator | Clock => {
            StatusCode::SERVICE_UNAVAILABLE
        }
    }
}
