//! Accepts clients' connections and serves them.

use std::{error::Error, net::TcpListener, sync::Arc, time::Duration};

use anyhow::Result;
use axum::{Router, body::Body, http::Request};
use hyper::{body::Incoming, rt::Executor, service::service_fn};
use hyper_util::{rt::TokioIo, server::conn::auto::Builder};
use tokio::{
    net::TcpStream,
    runtime,
    time::{Instant, sleep_until},
};

use super::{
    connections::{Connection, Connections},
    guard,
    socket::{self, Socket},
    tls::Certified,
};
use crate::{
    api::{declaration, ingress::Ingress, shared::Shared},
    clients::address::HISTORY_THREADS,
    hooks::Hook,
    runtime::{health_log, published::Reader},
    upgrade::readiness,
};

/// Far more than any client of this API needs for a request's line and headers.
const MAX_HEAD_BYTES: usize = 16 << 10;
const WINDOW_BYTES: u32 = 8 << 20;
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// Looking for those who hold too much memory visits every connection, so it is not done more often.
const SHORTAGE_PAUSE: Duration = Duration::from_millis(50);

struct Server {
    tls: Reader<Option<Certified>>,
    router: Router,
}

/// Runs until the validator stops.
pub(crate) fn serve(
    shared: &Arc<Shared>,
    socket: TcpListener,
    wrap: Hook<dyn FnOnce(Router) -> Router + Send>,
) -> Result<()> {
    let mut runtime = runtime::Builder::new_current_thread();
    // All requests that a block has woken go before their connections, so that each of those writes once.
    runtime.global_queue_interval(1);
    if shared.config.api.threads.get() > 1 {
        runtime = runtime::Builder::new_multi_thread();
        runtime.worker_threads(shared.config.api.threads.get());
    }
    let runtime =
        runtime.enable_all().thread_name("api").max_blocking_threads(HISTORY_THREADS).build()?;
    runtime.block_on(async {
        let ingress = Ingress::open(shared.clone());
        let mut router = super::router(shared.clone(), ingress.clone());
        if let Some(wrap) = wrap {
            router = wrap(router);
        }
        let server = Arc::new(Server { tls: shared.tls.clone(), router });
        let connections =
            Connections::new(shared.config.api.limits.clone(), shared.metrics.limited.clone());
        let own_address = connections.new_address(None);
        tokio::spawn(super::passes::report_unknown_overseers(shared.clone()));
        tokio::spawn(accept(tokio::net::TcpListener::from_std(socket)?, server, connections));
        tokio::select! {
            () = shared.stop.cancelled() => Ok(()),
            never = health_log::run(|| shared.health()) => match never {},
            never = declaration::keep(shared, &ingress, own_address) => match never {},
            never = readiness::log(&shared.registry) => match never {},
        }
    })
}

/// HTTP/2 gives each request a task, and those too run at their address's pace.
#[derive(Clone)]
struct Paced(Arc<Connection>);

impl<F: Future<Output: Send> + Send + 'static> Executor<F> for Paced {
    fn execute(&self, task: F) {
        // Requests that arrive as their connection is cut off are charged to nobody, so they go at once.
        if self.0.is_evicted() {
            return;
        }
        let (address, task) = (self.0.address.clone(), Box::pin(task));
        tokio::spawn(async move { address.pace(task).await });
    }
}

fn http(connection: &Arc<Connection>) -> Builder<Paced> {
    // Memory is what limits requests. A client that is told so queues the rest itself.
    let max_requests = (connection.limits.memory_mib.get() << 20) / 2 / guard::REQUEST_BYTES;
    let mut http = Builder::new(Paced(connection.clone()));
    http.http1().header_read_timeout(None).max_buf_size(4 * MAX_HEAD_BYTES);
    http.http2()
        .max_header_list_size(MAX_HEAD_BYTES as u32)
        .max_concurrent_streams(u32::try_from(max_requests).unwrap_or(u32::MAX))
        .max_pending_accept_reset_streams(max_requests)
        .initial_connection_window_size(WINDOW_BYTES);
    http
}

async fn accept(listener: tokio::net::TcpListener, server: Arc<Server>, mut open: Connections) {
    let (memory, mut next_check) = (open.memory.clone(), Instant::now());
    loop {
        let shortage = async {
            sleep_until(next_check).await;
            memory.shortage.notified().await;
        };
        let accepted = tokio::select! {
            accepted = listener.accept() => accepted,
            () = shortage => {
                open.cut_off_the_overdrawn();
                next_check = Instant::now() + SHORTAGE_PAUSE;
                continue;
            }
        };
        let (socket, from) = match accepted {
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
            let serving = connection.address.pace(server.serve(socket, connection.clone()));
            tokio::select! {
                served = serving => if let Err(error) = served {
                    tracing::debug!(%from, %error, "a client's connection failed");
                },
                () = connection.outstayed() => tracing::debug!(%from, "closing a connection that is idle or takes no replies"),
            }
        });
        // A connection that has given way frees its descriptor only when its task runs.
        if open.is_full() {
            tokio::task::yield_now().await;
        }
    }
}

impl Server {
    async fn serve(
        &self,
        socket: TcpStream,
        connection: Arc<Connection>,
    ) -> Result<(), Box<dyn Error + Send + Sync>> {
        socket::configure(&socket, connection.limits.patience())?;
        let (http, router) = (http(&connection), self.router.clone());
        let client = connection.clone();
        let service = service_fn(move |request: Request<Incoming>| {
            guard::serve(router.clone(), client.clone(), request.map(Body::new))
        });
        let tls = self.tls.lock().clone();
        Socket::lend(socket, connection, |socket| async move {
            match tls {
                Some(tls) => {
                    let socket = tls.acceptor.accept(socket).await?;
                    http.serve_connection(TokioIo::new(socket), service).await
                }
                None => http.serve_connection(TokioIo::new(socket), service).await,
            }
        })
        .await
    }
}
