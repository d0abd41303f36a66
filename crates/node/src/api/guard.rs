//! Holds each request to the limits of its connection and its address, on its way to the router.

use std::sync::Arc;

use axum::{
    Router,
    body::{Body, Bytes, HttpBody},
    extract::Request,
    http::{Method, Uri},
    response::Response,
};
use futures::{StreamExt, TryStreamExt};
use tallyrun_protocol::{
    Timestamp,
    api::{Code, Problem},
};
use tokio::time::timeout;
use tower_service::Service;

use super::{connections::Connection, reply::Reply};
use crate::{
    api::{
        address::Share,
        problem::{refuse, retry},
    },
    runtime::clock,
};

pub async fn serve(mut router: Router, connection: Arc<Connection>, request: Request) -> Reply {
    let (address, (mut head, body)) = (connection.address.as_deref(), request.into_parts());
    let is_read = head.method != Method::POST && !asks_after_live_envelope(&head.uri);
    let is_page = head.uri.path().starts_with("/v1/blocks");
    let _request = address.map(|address| address.open_request(is_read)).transpose()?;
    let page = address.filter(|_| is_page).map(|address| address.open_page()).transpose()?;

    let body = if body.is_end_stream() { body } else { receive(body, &connection).await?.into() };
    if let Some(address) = &connection.address {
        head.extensions.insert(address.clone());
    }
    let owed = connection.owe();
    let Ok(response) = router.call(Request::from_parts(head, body)).await;
    drop(owed);

    let bad_pass = response.extensions().get() == Some(&Code::Forbidden);
    if let Some(address) = address.filter(|_| bad_pass) {
        address.charge_forgery();
    }
    Ok(if is_page { meter(response, connection, page) } else { response })
}

/// That is the second half of a submission, and its search is short.
fn asks_after_live_envelope(uri: &Uri) -> bool {
    let mut pairs = uri.query().unwrap_or_default().split('&');
    let expiry = pairs.find_map(|pair| pair.strip_prefix("expiry=")?.parse::<Timestamp>().ok());
    uri.path().starts_with("/v1/envelopes/") && expiry.is_some_and(|it| it >= clock::wall())
}

async fn receive(body: Body, connection: &Connection) -> Result<Vec<u8>, Problem> {
    let max_bytes = connection.limits.body_bytes;
    let oversized =
        || refuse(Code::Oversized, format!("a body may have at most {max_bytes} bytes"));
    let whole = async {
        let (mut chunks, mut bytes, mut shares) = (body.into_data_stream(), Vec::new(), Vec::new());
        while let Some(chunk) = chunks.next().await {
            let chunk = chunk.map_err(|error| refuse(Code::BadRequest, error))?;
            if bytes.len() + chunk.len() > max_bytes {
                return Err(oversized());
            }
            if let Some(address) = connection.address.as_ref().filter(|_| !chunk.is_empty()) {
                shares.push(address.upload(chunk.len())?);
            }
            bytes.extend_from_slice(&chunk);
        }
        Ok(bytes)
    };
    let late = |_| retry(Code::BadRequest, "the body was too slow to arrive", 0);
    timeout(connection.limits.patience(), whole).await.map_err(late)?
}

/// A part of a page, which keeps the page open for as long as it waits in a buffer.
struct Unsent {
    bytes: Bytes,
    _page: Arc<Option<Share>>,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

fn meter(response: Response, connection: Arc<Connection>, page: Option<Share>) -> Response {
    let page = Arc::new(page);
    let send = move |bytes: Bytes| {
        connection.touch();
        if let Some(address) = &connection.address {
            address.charge_download(bytes.len());
        }
        Bytes::from_owner(Unsent { bytes, _page: page.clone() })
    };
    response.map(|body| Body::from_stream(body.into_data_stream().map_ok(send)))
}
