//! Charges the memory of each request to its address, from its arrival until the last byte of its
//! reply has left. Every request passes here on its way to the router, and every reply on its way back.

use std::sync::Arc;

use axum::{
    BoxError, Router,
    body::{Body, Bytes, HttpBody, to_bytes},
    extract::Request,
    response::{IntoResponse, Response},
};
use futures::{StreamExt, stream};
use tallyrun_protocol::api::{Code, Problem};
use tokio::time::timeout;
use tower_service::Service;

use super::{
    connections::Connection,
    reply::{Refusal, Reply},
};
use crate::clients::{
    memory::{Held, Overdrawn},
    problem::{refuse, retry},
};

/// What an open request takes apart from its head and body: a task, a stream and a timer.
pub(crate) const REQUEST_BYTES: usize = 8 << 10;
/// What a header takes in a map apart from its text. HTTP/2 can send one in a single byte.
const HEADER_BYTES: usize = 256;
/// What a part of a reply takes while it waits to be written, apart from its bytes. A report can have seven.
const FRAME_BYTES: usize = 1 << 10;

/// Marks a streamed reply for whose parts the client waits as for a whole one, so that it is not idle meanwhile.
/// Such a reply must have a deadline, since its connection gives way to nobody.
#[derive(Clone)]
pub(crate) struct StillOwed;

/// The request is charged by this call, and not only once the future gets its turn to run. An error
/// means that there will be no answer at all, which a client does not take for a refusal.
pub(crate) fn serve(
    router: Router,
    connection: Arc<Connection>,
    request: Request,
) -> impl Future<Output = Result<Response, BoxError>> {
    let headers = request.headers().iter();
    let headers = headers.map(|(name, value)| HEADER_BYTES + name.as_str().len() + value.len());
    let uri = request.uri().path_and_query().map_or(0, |it| it.as_str().len());
    let held = connection.overdraw(REQUEST_BYTES + uri + headers.sum::<usize>());
    async move {
        let mut held = held?;
        let reply = answer(router, &connection, request, &mut held).await;
        send(reply.into_response(), connection, held).await
    }
}

async fn answer(
    mut router: Router,
    connection: &Arc<Connection>,
    request: Request,
    held: &mut Held,
) -> Reply {
    // Its head was taken on credit. To be worked on, it must be within the address's share.
    held.grow(0).inspect_err(|_| connection.count("memory_refused"))?;
    let (mut head, mut body) = request.into_parts();
    if !body.is_end_stream() {
        body = receive(body, connection, held).await.map_err(Refusal)?.into();
    }
    head.extensions.insert(connection.address.clone());
    head.extensions.insert(connection.clone());
    let _owed = connection.owe();
    let Ok(response) = router.call(Request::from_parts(head, body)).await;
    Ok(response)
}

async fn receive(body: Body, connection: &Connection, held: &mut Held) -> Result<Vec<u8>, Problem> {
    let max_bytes = connection.limits.body_bytes;
    let oversized =
        || refuse(Code::Oversized, format!("a body may have at most {max_bytes} bytes"));
    let whole = async {
        let (mut chunks, mut bytes) = (body.into_data_stream(), Vec::new());
        while let Some(chunk) = chunks.next().await {
            let chunk = chunk.map_err(|error| refuse(Code::BadRequest, error))?;
            if bytes.len() + chunk.len() > max_bytes {
                return Err(oversized());
            }
            // A vector that grows may have as much room again as it has bytes.
            held.grow(2 * chunk.len()).inspect_err(|_| connection.count("memory_refused"))?;
            bytes.extend_from_slice(&chunk);
        }
        Ok(bytes)
    };
    let late = |_| retry(Code::BadRequest, "the body was too slow to arrive", 0);
    timeout(connection.limits.patience(), whole).await.map_err(late)?
}

/// Bytes of a reply, which keep their charge and their request's for as long as they wait in a buffer.
struct Unsent {
    bytes: Bytes,
    _held: (Held, Arc<Held>),
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

async fn send(
    response: Response,
    connection: Arc<Connection>,
    request: Held,
) -> Result<Response, BoxError> {
    let ((head, body), request) = (response.into_parts(), Arc::new(request));
    let creditor = head.extensions.get::<StillOwed>().map(|_| connection.clone());
    let charged = move |bytes: Bytes| -> Result<Bytes, Overdrawn> {
        connection.touch();
        let _held = (connection.overdraw(FRAME_BYTES + bytes.len())?, request.clone());
        Ok(Bytes::from_owner(Unsent { bytes, _held }))
    };
    // A whole reply is in memory already, whether or not the client ever asks for its first byte.
    let body = if body.size_hint().exact().is_some() {
        charged(to_bytes(body, usize::MAX).await?)?.into()
    } else {
        let start = (body.into_data_stream(), creditor);
        let parts = stream::unfold(start, |(mut parts, creditor)| async {
            let owed = creditor.as_deref().map(Connection::owe);
            let part = parts.next().await;
            drop(owed);
            Some((part?, (parts, creditor)))
        });
        Body::from_stream(parts.map(move |part| Ok::<_, BoxError>(charged(part?)?)))
    };
    Ok(Response::from_parts(head, body))
}
