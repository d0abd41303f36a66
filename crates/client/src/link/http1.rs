//! HTTP/1.1, for a validator behind a proxy that speaks nothing newer. Each open request takes a connection.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use http::{Request, Response, Uri, header};
use http_body_util::{BodyExt, Full};
use hyper::{
    body::Incoming,
    client::conn::http1::{Builder, SendRequest},
};
use hyper_util::rt::TokioIo;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, oneshot},
    time::{Instant, timeout},
};

use super::{AnyError, IDLE_TIMEOUT, MAX_HEADER_BYTES, SILENCE, SILENT, Socket, route::Route};
use crate::{exchange::WAIT_MS, locks::Mutex, policy::longest_upload_ms};

const MAX_CONNECTIONS: usize = 256;
/// A connection cannot be pinged while it waits, so it is given as long as a validator keeps a request.
const PATIENCE: Duration = SILENCE.saturating_add(Duration::from_millis(WAIT_MS));

type Sender = SendRequest<Full<Bytes>>;
/// A request's place in the pool, which is taken until both it and its dial have ended. A ping has none.
type Room = Option<Arc<OwnedSemaphorePermit>>;

pub(super) struct Pool {
    /// With the time since which each is idle, the longest first.
    idle: Mutex<Vec<(Instant, Sender)>>,
    room: Arc<Semaphore>,
}

pub(crate) struct Body<'a> {
    pool: &'a Pool,
    incoming: Incoming,
    /// It goes back to the pool at the end of the body.
    sender: Option<Sender>,
    _room: Room,
}

pub(super) fn builder() -> Builder {
    let mut builder = Builder::new();
    builder.max_header_size(MAX_HEADER_BYTES);
    builder
}

impl Pool {
    pub(super) fn new() -> Self {
        Self { idle: Mutex::default(), room: Semaphore::new(MAX_CONNECTIONS).into() }
    }

    pub(super) async fn adopt(&self, socket: Box<dyn Socket>) -> Result<(), AnyError> {
        let sender = handshake(socket).await?;
        self.idle.lock().push((Instant::now(), sender));
        Ok(())
    }

    pub(super) async fn send(
        self: &Arc<Self>,
        route: &Arc<Route>,
        request: Request<Bytes>,
    ) -> Result<Response<Body<'_>>, AnyError> {
        let room = self.room.clone().acquire_owned().await?;
        self.exchange(route, request, Some(room.into())).await
    }

    /// It does not wait for room.
    pub(super) async fn ping(self: &Arc<Self>, route: &Arc<Route>) -> Result<(), AnyError> {
        let request = Request::head(format!("{}/v1/health", route.base)).body(Bytes::new())?;
        let answer = async { self.exchange(route, request, None).await?.body_mut().chunk().await };
        timeout(SILENCE, answer).await.map_err(|_| SILENT)?.map(drop)
    }

    async fn exchange(
        self: &Arc<Self>,
        route: &Arc<Route>,
        request: Request<Bytes>,
        room: Room,
    ) -> Result<Response<Body<'_>>, AnyError> {
        let request = in_origin_form(request)?;
        let upload = Duration::from_millis(longest_upload_ms(request.body().len() as u64));
        loop {
            let idle = self.take_idle();
            let is_reused = idle.is_some();
            let mut sender = match idle {
                Some(sender) => sender,
                None => self.dial(route, room.clone()).await?,
            };
            let asking = async {
                sender.ready().await?;
                sender.send_request(request.clone().map(Full::new)).await
            };
            match timeout(PATIENCE + upload, asking).await.map_err(|_| SILENT)? {
                // The server may have closed it just now, and every request is safe to repeat.
                Err(error) if is_reused && !error.is_parse() => {}
                response => {
                    let body =
                        |incoming| Body { pool: self, incoming, sender: Some(sender), _room: room };
                    return Ok(response?.map(body));
                }
            }
        }
    }

    /// A dial that outlives its call serves the next.
    async fn dial(self: &Arc<Self>, route: &Arc<Route>, room: Room) -> Result<Sender, AnyError> {
        let (pool, route) = (self.clone(), route.clone());
        let (caller, dialled) = oneshot::channel();
        tokio::spawn(async move {
            let outcome = async { handshake(route.open().await?.socket).await }.await;
            if let Err(Ok(unclaimed)) = caller.send(outcome) {
                pool.idle.lock().push((Instant::now(), unclaimed));
            }
            drop(room);
        });
        dialled.await?
    }

    fn take_idle(&self) -> Option<Sender> {
        let mut idle = self.idle.lock();
        idle.retain(|(since, sender)| since.elapsed() < IDLE_TIMEOUT && !sender.is_closed());
        idle.pop().map(|(_, sender)| sender)
    }
}

impl Body<'_> {
    pub(super) async fn chunk(&mut self) -> Result<Option<Bytes>, AnyError> {
        let frame = timeout(PATIENCE, self.incoming.frame()).await.map_err(|_| SILENT)?;
        let Some(frame) = frame else {
            self.pool.idle.lock().extend(self.sender.take().map(|sender| (Instant::now(), sender)));
            return Ok(None);
        };
        Ok(frame?.into_data().ok())
    }
}

async fn handshake(socket: Box<dyn Socket>) -> Result<Sender, AnyError> {
    let (sender, driver) = builder().handshake(TokioIo::new(socket)).await?;
    tokio::spawn(driver);
    Ok(sender)
}

/// Moves the host from the URL into its header.
fn in_origin_form(mut request: Request<Bytes>) -> Result<Request<Bytes>, AnyError> {
    let parts = request.uri().clone().into_parts();
    let (authority, path) = parts.authority.zip(parts.path_and_query).ok_or("not a whole URL")?;
    request.headers_mut().insert(header::HOST, authority.as_str().try_into()?);
    *request.uri_mut() = Uri::from(path);
    Ok(request)
}
