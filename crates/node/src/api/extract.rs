//! Reads the parts of a request, and refuses a bad one with a [`Problem`] like any other.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use axum::{
    body::Bytes,
    extract::{self, FromRef, FromRequest, FromRequestParts, Request},
    http::{HeaderValue, header, request::Parts},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tallyrun_ledger::Holder;
use tallyrun_protocol::{
    Content, Envelope, Malformed, Signature,
    api::{Code, Problem, group::Group},
    codec,
};
use tokio::{sync::Semaphore, time::Instant};

use super::{
    ingress::MAX_SIGNATURES,
    passes,
    reply::{Format, Refusal},
    shared::Shared,
};
use crate::clients::{
    address::Address,
    problem::{internal, refuse},
};

/// The validator that a request has come to, the address that pays for it, and the form of its answer.
#[derive(Clone)]
pub(crate) struct Caller {
    pub shared: Arc<Shared>,
    pub address: Arc<Address>,
    pub format: Format,
    /// Not yet checked.
    pub pass: Option<HeaderValue>,
    /// For whom the pass vouches, once an admission has needed that.
    pub voucher: OnceLock<Option<Holder>>,
    /// How many more signatures this request may have at the ingress.
    pub signatures: Arc<Semaphore>,
}

impl<S: Sync> FromRequestParts<S> for Caller
where
    Arc<Shared>: FromRef<S>,
{
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Refusal> {
        let address =
            parts.extensions.remove().ok_or_else(|| internal("no address pays for it"))?;
        let format = Format::named_in(&parts.headers, header::ACCEPT);
        let pass = passes::header_in(&parts.headers).cloned();
        let signatures = Arc::new(Semaphore::new(MAX_SIGNATURES));
        let shared = Arc::from_ref(state);
        Ok(Self { shared, address, format, pass, voucher: OnceLock::new(), signatures })
    }
}

/// How long a request may wait for its answer.
#[derive(Clone, Copy, Deserialize)]
pub(crate) struct TimeoutMs(u64);

impl TimeoutMs {
    const MAX: u64 = 60_000;

    pub(crate) fn deadline(self) -> Instant {
        Instant::now() + Duration::from_millis(self.0.min(Self::MAX))
    }
}

impl Default for TimeoutMs {
    fn default() -> Self {
        Self(10_000)
    }
}

pub(crate) struct Path<T>(pub T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Path<T> {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Refusal> {
        let path = extract::Path::from_request_parts(parts, state).await;
        Ok(Self(path.map_err(|error| refuse(Code::BadRequest, error.body_text()))?.0))
    }
}

pub(crate) struct Query<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Query<T> {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Refusal> {
        let query = extract::Query::try_from_uri(&parts.uri);
        Ok(Self(query.map_err(|error| refuse(Code::BadRequest, error.body_text()))?.0))
    }
}

/// A well-formed envelope from the body, in the format that its `Content-Type` names.
pub(crate) struct Submitted(pub Envelope);

impl<S: Send + Sync> FromRequest<S> for Submitted {
    type Rejection = Refusal;

    async fn from_request(request: Request, state: &S) -> Result<Self, Refusal> {
        let format = Format::named_in(request.headers(), header::CONTENT_TYPE);
        let body = Bytes::from_request(request, state).await;
        let body = body.map_err(|error| refuse(Code::BadRequest, error.body_text()))?;
        Ok(Self(match format {
            Format::Binary => Envelope::parse(body).map_err(malformed)?,
            Format::Json => from_json(&body)?,
        }))
    }
}

/// The items of a [`Group`] in the body.
pub(crate) struct Grouped<T>(pub Vec<T>);

impl<T: Serialize + DeserializeOwned, S: Send + Sync> FromRequest<S> for Grouped<T> {
    type Rejection = Refusal;

    async fn from_request(request: Request, state: &S) -> Result<Self, Refusal> {
        let body = Bytes::from_request(request, state).await;
        let body = body.map_err(|error| refuse(Code::BadRequest, error.body_text()))?;
        let no_group = |error| refuse(Code::BadRequest, format!("the body is no group: {error}"));
        let Group(items) = codec::decode(&body).map_err(no_group)?;
        Ok(Self(items))
    }
}

fn from_json(body: &[u8]) -> Result<Envelope, Problem> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Signed {
        content: Content,
        signatures: Vec<Signature>,
    }
    let Signed { content, signatures } = serde_json::from_slice(body)
        .map_err(|error| refuse(Code::Malformed, format!("the body is no envelope: {error}")))?;
    Envelope::new(content, signatures).map_err(malformed)
}

pub(crate) fn malformed(error: Malformed) -> Problem {
    refuse(if error == Malformed::Oversized { Code::Oversized } else { Code::Malformed }, error)
}
