//! Accepts clients' connections and serves them.

use std::{
    convert::Infallible, error::Error, io::ErrorKind, net::TcpListener, sync::Arc, time::Duration,
};

use anyhow::{Result, anyhow};
use axum::{Router, body::Body, http::Request, response::IntoResponse};
use futures::FutureExt;
use hyper::{body::Incoming, service::service_fn};
use hyper_util::{
    rt::{TokioExecutor, TokioIo, TokioTimer},
    server::conn::auto::Builder,
};
use tokio::{net::TcpStream, runtime};
use tokio_rustls::TlsAcceptor;

use super::{
    connections::{Connection, Connections},
    guard, tls,
};
use crate::{Hook, api::address::MAX_OPEN_REQUESTS, setup::config, shared::Shared};

/// Far more than any client of this API needs for a request's line and headers.
const MAX_HEAD_BYTES: usize = 16 << 10;
const WINDOW_BYTES: u32 = 8 << 20;
const PING_PERIOD: Duration = Duration::from_secs(30);
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// The threads that read history for clients.
const MAX_READERS: usize = 8;

pub struct Listener {
    socket: TcpListener,
    tls: Option<TlsAcceptor>,
}

struct Server {
    http: Builder<TokioExecutor>,
    tls: Option<TlsAcceptor>,
    router: Router,
}

pub fn bind(config: &config::Api) -> Result<Listener> {
    let (address, tls) = (config.listen, config.tls.as_ref().map(tls::acceptor).transpose()?);
    let socket = TcpListener::bind(address).map_err(|error| match error.kind() {
        ErrorKind::AddrInUse => anyhow!(
            "{address} is already in use: stop the program that listens there, or change `api.listen`"
        ),
        _ => anyhow!("cannot listen on {address} ({error}): change `api.listen`"),
    })?;
    socket.set_nonblocking(true)?;
    Ok(Listener { socket, tls })
}

/// Runs until the validator stops.
pub fn serve(
    shared: &Arc<Shared>,
    Listener { socket, tls }: Listener,
    wrap: Hook<dyn FnOnce(Router) -> Router + Send>,
) -> Result<()> {
    let mut runtime = runtime::Builder::new_current_thread();
    if shared.config.api.threads.get() > 1 {
        runtime = runtime::Builder::new_multi_thread();
        runtime.worker_threads(shared.config.api.threads.get());
    }
    let runtime =
        runtime.enable_all().thread_name("api").max_blocking_threads(MAX_READERS).build()?;
    runtime.block_on(async {
        let mut router = super::router(shared.clone());
        if let Some(wrap) = wrap {
            router = wrap(router);
        }
        let server = Arc::new(Server { http: http(), tls, router });
        let connections = Connections::new(shared.config.api.limits.clone());
        tokio::spawn(accept(tokio::net::TcpListener::from_std(socket)?, server, connections));
        shared.stop.requested().await;
        Ok(())
    })
}

fn http() -> Builder<TokioExecutor> {
    let mut http = Builder::new(TokioExecutor::new());
    http.http1().header_read_timeout(None).max_buf_size(4 * MAX_HEAD_BYTES);
    http.http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(PING_PERIOD)
        .max_header_list_size(MAX_HEAD_BYTES as u32)
        .max_concurrent_streams(MAX_OPEN_REQUESTS as u32)
        .max_pending_accept_reset_streams(MAX_OPEN_REQUESTS)
        .initial_connection_window_size(WINDOW_BYTES);
    http
}

async fn accept(listener: tokio::net::TcpListener, server: Arc<Server>, mut open: Connections) {
    loop {
        let (socket, from) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client's connection");
                tokio::time::sleep(ACCEPT_PAUSE).await;
                continue;
            }
        };
        let Some(connection) = open.admit(from.ip()) else {
            tracing::debug!(%from, "too many connections");
            continue;
        };
        let server = server.clone();
        tokio::spawn(async move {
            tokio::select! {
                served = server.serve(socket, connection.clone()) => if let Err(error) = served {
                    tracing::debug!(%from, %error, "a client's connection failed");
                },
                () = connection.outstayed() => tracing::debug!(%from, "closing an idle connection"),
            }
        });
    }
}

impl Server {
    async fn serve(
        &self,
        socket: TcpStream,
        connection: Arc<Connection>,
    ) -> Result<(), Box<dyn Error + Send + Sync>> {
        socket.set_nodelay(true)?;
        let router = self.router.clone();
        let service = service_fn(move |request: Request<Incoming>| {
            guard::serve(router.clone(), connection.clone(), request.map(Body::new))
                .map(|reply| Ok::<_, Infallible>(reply.into_response()))
        });
        match &self.tls {
            Some(tls) => {
                let socket = tls.accept(socket).await?;
                self.http.serve_connection(TokioIo::new(socket), service).await
            }
            None => self.http.serve_connection(TokioIo::new(socket), service).await,
        }
    }
}
