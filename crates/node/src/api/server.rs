//! Accepts clients' connections and serves them.

use std::{
    io::ErrorKind,
    net::{SocketAddr, TcpListener},
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, anyhow};
use axum::Router;
use hyper_util::{
    rt::{TokioExecutor, TokioIo, TokioTimer},
    server::conn::auto::Builder,
    service::TowerToHyperService,
};
use tokio::runtime;

use crate::{Hook, shared::Shared};

/// A busy member has a request open for every envelope that is on its way.
const MAX_STREAMS: u32 = 100_000;
const WINDOW_BYTES: u32 = 8 << 20;
const PING_PERIOD: Duration = Duration::from_secs(30);
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// The threads that read history for clients.
const MAX_READERS: usize = 8;

pub fn bind(address: SocketAddr) -> Result<TcpListener> {
    let listener = TcpListener::bind(address).map_err(|error| match error.kind() {
        ErrorKind::AddrInUse => anyhow!(
            "{address} is already in use: stop the program that listens there, or change `api.listen`"
        ),
        _ => anyhow!("cannot listen on {address} ({error}): change `api.listen`"),
    })?;
    listener.set_nonblocking(true)?;
    Ok(listener)
}

/// Runs until the validator stops.
pub fn serve(
    shared: &Arc<Shared>,
    listener: TcpListener,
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
        tokio::spawn(accept(tokio::net::TcpListener::from_std(listener)?, router));
        shared.stop.requested().await;
        Ok(())
    })
}

async fn accept(listener: tokio::net::TcpListener, router: Router) {
    let mut http = Builder::new(TokioExecutor::new());
    http.http1().timer(TokioTimer::new());
    http.http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(PING_PERIOD)
        .max_concurrent_streams(MAX_STREAMS)
        .max_pending_accept_reset_streams(MAX_STREAMS as usize)
        .initial_connection_window_size(WINDOW_BYTES);
    loop {
        let socket = match listener.accept().await {
            Ok((socket, _)) => socket,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client's connection");
                tokio::time::sleep(ACCEPT_PAUSE).await;
                continue;
            }
        };
        let (http, service) = (http.clone(), TowerToHyperService::new(router.clone()));
        tokio::spawn(async move {
            let served = async {
                socket.set_nodelay(true)?;
                http.serve_connection(TokioIo::new(socket), service).await
            };
            if let Err(error) = served.await {
                tracing::debug!(%error, "a client's connection failed");
            }
        });
    }
}
