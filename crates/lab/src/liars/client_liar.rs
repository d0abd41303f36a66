//! Serves the true API through a forger, so that every answer is as nearly right as can be.

use std::sync::{Arc, Mutex, PoisonError};

use axum::{
    Json, Router,
    body::{Body, Bytes, to_bytes},
    extract::{Request, State},
    http::{HeaderMap, Method, StatusCode, Uri, header},
    middleware::{self, Next},
    response::{IntoResponse, Response},
};
use futures::StreamExt;
use rand::RngExt;
use serde::{Serialize, de::DeserializeOwned};
use tallyrun_protocol::{
    Digest, Envelope, Timestamp,
    api::{BINARY, Code, Problem},
    codec,
};

use super::{Rogue, groups};

mod forger;

use forger::Forger;

type Shared = Arc<Mutex<Forger>>;

const BODY_LIMIT: usize = 256 << 20;

pub(crate) fn wrap(router: Router, rogue: Rogue) -> Router {
    router.layer(middleware::from_fn_with_state(Arc::new(Mutex::new(Forger::new(rogue))), lie))
}

async fn lie(State(forger): State<Shared>, request: Request, next: Next) -> Response {
    let (head, body) = request.into_parts();
    let sent = to_bytes(body, BODY_LIMIT).await.unwrap_or_default();
    let subject = subject(&head.method, &head.uri, &head.headers, &sent);
    let path = head.uri.path().to_owned();
    // It takes some envelopes only to sit on them.
    let is_sent = head.method == Method::POST && path != groups::INQUIRIES;
    if is_sent && with(&forger, |it| it.rogue.dice.random_ratio(1, 8)) {
        return std::future::pending().await;
    }
    // Any other request goes through: the worst lie is to order an envelope and then deny it.
    let response = next.run(Request::from_parts(head, sent.clone().into())).await;
    let proven = ["/v1/envelopes", "/v1/accounts", "/v1/blocks", "/v1/endings"];
    let network = with(&forger, |forger| forger.rogue.committee.network());
    let group = groups::outlines_in(&path, &sent, network);
    if group.is_none()
        && !proven.iter().any(|it| path.starts_with(it))
        && !path.ends_with("/notices")
    {
        return response;
    }
    if let Some(refusal) = with(&forger, refusal) {
        return refusal;
    }
    if !response.status().is_success() {
        return response;
    }

    let (mut head, body) = response.into_parts();
    let format = Format::of(&head.headers);
    head.headers.remove(header::CONTENT_LENGTH);
    if let Some(group) = group {
        let forge = move |truth, place: usize| {
            with(&forger, |forger| forger.fate(truth, (group[place].id(), group[place].expiry)))
        };
        return Response::from_parts(head, groups::forge_reports(body, forge));
    }
    if path == "/v1/blocks/stream" {
        return Response::from_parts(head, forge_stream(forger, format, body));
    }
    let truth = to_bytes(body, BODY_LIMIT).await.unwrap_or_default();
    let forged = with(&forger, |forger| match subject {
        Some(subject) => format.rewrite(&truth, |fate| forger.fate(fate, subject)),
        None if path.starts_with("/v1/accounts") => {
            format.rewrite(&truth, |read| forger.read(read))
        }
        None if path.starts_with("/v1/endings") => {
            format.rewrite(&truth, |notice: Option<_>| forger.notices(Vec::from_iter(notice)).pop())
        }
        None if path.ends_with("/notices") => {
            let page = tallyrun_columns::notices::unpack(truth.clone(), BODY_LIMIT)?;
            format.rewrite(&page, |page| forger.notices(page))
        }
        None => format.rewrite(&truth, |page| forger.page(page)),
    });
    Response::from_parts(head, forged.map_or(truth.into(), Body::from))
}

fn with<T>(forger: &Shared, act: impl FnOnce(&mut Forger) -> T) -> T {
    act(&mut forger.lock().unwrap_or_else(PoisonError::into_inner))
}

/// The envelope that a request is about, and its expiry.
fn subject(
    method: &Method,
    uri: &Uri,
    headers: &HeaderMap,
    body: &Bytes,
) -> Option<(Digest, Timestamp)> {
    if method == Method::POST {
        let envelope = match Format::of(headers) {
            Format::Binary => Envelope::parse(body.clone()).ok()?,
            Format::Json => serde_json::from_slice(body).ok()?,
        };
        return Some((envelope.id(), envelope.content().expiry));
    }
    let id = uri.path().strip_prefix("/v1/envelopes/")?.parse().ok()?;
    let mut pairs = uri.query().unwrap_or_default().split('&');
    let expiry = pairs.find_map(|pair| pair.strip_prefix("expiry=")?.parse().ok());
    Some((id, expiry.unwrap_or_default()))
}

/// Refusals that sound final, and ones that would keep a trusting client waiting for a day.
fn refusal(forger: &mut Forger) -> Option<Response> {
    const DAY_MS: Option<u64> = Some(86_400_000);
    const REFUSALS: [(StatusCode, Code, Option<u64>); 10] = [
        (StatusCode::BAD_REQUEST, Code::Malformed, None),
        (StatusCode::BAD_REQUEST, Code::BadSignature, None),
        (StatusCode::BAD_REQUEST, Code::WrongNetwork, None),
        (StatusCode::BAD_REQUEST, Code::Expired, None),
        (StatusCode::FORBIDDEN, Code::UnknownSigner, None),
        (StatusCode::NOT_FOUND, Code::NotFound, None),
        (StatusCode::GONE, Code::Pruned, None),
        (StatusCode::TOO_MANY_REQUESTS, Code::RateLimited, DAY_MS),
        (StatusCode::SERVICE_UNAVAILABLE, Code::Backlog, DAY_MS),
        (StatusCode::SERVICE_UNAVAILABLE, Code::NoQuorum, Some(0)),
    ];
    let dice = &mut forger.rogue.dice;
    let (status, code, retry_after_ms) = REFUSALS[dice.random_range(0..REFUSALS.len())];
    let problem = Problem { code, message: "the request was refused".into(), retry_after_ms };
    dice.random_ratio(1, 6).then(|| (status, Json(problem)).into_response())
}

/// Forges each block of a stream as it would a page of one.
fn forge_stream(forger: Shared, format: Format, body: Body) -> Body {
    let mut pending = Vec::new();
    Body::from_stream(body.into_data_stream().map(move |chunk| {
        pending.extend_from_slice(&chunk?);
        let mut forged = Vec::new();
        while let Some(item) = format.unframe(&mut pending) {
            let page = with(&forger, |forger| forger.page(Vec::from_iter(format.decode(&item))));
            page.iter().for_each(|block| format.frame(&format.encode(block), &mut forged));
        }
        Ok::<_, axum::Error>(forged)
    }))
}

#[derive(Clone, Copy)]
enum Format {
    Binary,
    Json,
}

impl Format {
    fn of(headers: &HeaderMap) -> Self {
        let binary = headers.get(header::CONTENT_TYPE).is_some_and(|given| given == BINARY);
        if binary { Self::Binary } else { Self::Json }
    }

    fn decode<T: Serialize + DeserializeOwned>(self, bytes: &[u8]) -> Option<T> {
        match self {
            Self::Binary => codec::decode(bytes).ok(),
            Self::Json => serde_json::from_slice(bytes).ok(),
        }
    }

    fn encode(self, value: &impl Serialize) -> Vec<u8> {
        match self {
            Self::Binary => codec::encode(value),
            Self::Json => serde_json::to_vec(value).expect("answers can be written as JSON"),
        }
    }

    fn rewrite<T: Serialize + DeserializeOwned>(
        self,
        bytes: &[u8],
        forge: impl FnOnce(T) -> T,
    ) -> Option<Vec<u8>> {
        Some(self.encode(&forge(self.decode(bytes)?)))
    }

    fn unframe(self, pending: &mut Vec<u8>) -> Option<Vec<u8>> {
        let (start, end) = match self {
            Self::Binary => (4, 4 + u32::from_le_bytes(*pending.first_chunk()?) as usize),
            Self::Json => (0, 1 + pending.iter().position(|&byte| byte == b'\n')?),
        };
        (end <= pending.len()).then(|| pending.drain(..end).skip(start).collect())
    }

    fn frame(self, item: &[u8], stream: &mut Vec<u8>) {
        match self {
            Self::Binary => stream.extend([&(item.len() as u32).to_le_bytes(), item].concat()),
            Self::Json => stream.extend([item, b"\n"].concat()),
        }
    }
}
