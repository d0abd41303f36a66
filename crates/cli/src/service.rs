//! The health and the metrics of a command that runs for good.

use std::{
    net::SocketAddr,
    sync::{Arc, Mutex, MutexGuard, atomic::AtomicU64},
};

use anyhow::{Context, Result};
use axum::{
    Json, Router,
    extract::State,
    http::{HeaderMap, StatusCode, header},
    response::IntoResponse,
    routing::get,
};
use prometheus_client::{
    metrics::{
        counter::Counter,
        gauge::{ConstGauge, Gauge},
    },
    registry::{Metric, Registry},
};
use tallyrun_client::Client;
use tallyrun_protocol::{Height, Timestamp, api::Health};
use tokio::net::TcpListener;

/// Blocks come several times a second, even while nobody trades.
const MAX_AGE_MS: u64 = 30_000;

#[derive(clap::Args)]
pub(crate) struct Listen {
    /// Serve /health and /metrics at this address, such as 127.0.0.1:8650. They need no pass
    #[arg(long, env = "TALLYRUN_LISTEN", value_name = "ADDRESS")]
    pub listen: Option<SocketAddr>,
}

pub(crate) struct Service {
    /// It knows the time by the chain's clock.
    client: Client,
    state: Mutex<Progress>,
    metrics: Mutex<Vec<Register>>,
    waits: Counter,
}

type Register = Box<dyn Fn(&mut Registry) + Send>;

#[derive(Default)]
struct Progress {
    reached: Option<(Height, Timestamp)>,
    /// What has held it up since.
    trouble: Option<String>,
}

impl Service {
    pub(crate) async fn start(Listen { listen }: &Listen, client: &Client) -> Result<Arc<Self>> {
        let service = Arc::new(Self {
            client: client.clone(),
            state: Mutex::default(),
            metrics: Mutex::default(),
            waits: Counter::default(),
        });
        if let Some(address) = listen {
            let listener = TcpListener::bind(address).await;
            let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
            let routes =
                Router::new().route("/health", get(health)).route("/metrics", get(metrics));
            tokio::spawn(axum::serve(listener, routes.with_state(service.clone())).into_future());
        }
        Ok(service)
    }

    /// A new series, which the caller keeps up to date.
    pub(crate) fn metric<M: Metric + Clone + Default>(
        &self,
        name: &'static str,
        help: &'static str,
    ) -> M {
        let metric = M::default();
        let shown = metric.clone();
        lock(&self.metrics).push(Box::new(move |page| page.register(name, help, shown.clone())));
        metric
    }

    /// It has dealt with all blocks up to this one.
    pub(crate) fn reached(&self, height: Height, time: Timestamp) {
        *lock(&self.state) = Progress { reached: Some((height, time)), trouble: None };
    }

    pub(crate) fn waiting(&self, reason: &str) {
        self.waits.inc();
        lock(&self.state).trouble = Some(reason.into());
    }

    fn health(&self) -> Health {
        let Progress { reached, trouble } = &*lock(&self.state);
        let lateness = match reached.map(|(_, time)| self.client.now().since(time)) {
            None => Some("starting".to_owned()),
            Some(age_ms @ MAX_AGE_MS..) => {
                Some(format!("its last block is {} s old", age_ms / 1_000))
            }
            Some(_) => None,
        };
        let reason = trouble.clone().or(lateness);
        Health { healthy: reason.is_none(), reason }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the command")
}

async fn health(State(service): State<Arc<Service>>) -> impl IntoResponse {
    let health = service.health();
    (if health.healthy { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE }, Json(health))
}

async fn metrics(State(service): State<Arc<Service>>, headers: HeaderMap) -> impl IntoResponse {
    let mut page = Registry::with_prefix("tallyrun");
    let healthy = ConstGauge::new(i64::from(service.health().healthy));
    page.register("service_healthy", "1 if it keeps up with the chain", healthy);
    page.register("service_waits", "Failures that it has waited out", service.waits.clone());
    if let Some((height, time)) = lock(&service.state).reached {
        let lag = Gauge::<f64, AtomicU64>::default();
        lag.set(service.client.now().since(time) as f64 / 1e3);
        page.register(
            "service_height",
            "The last block that it has dealt with",
            ConstGauge::new(height.0 as i64),
        );
        page.register("service_lag_seconds", "The age of that block", lag);
    }
    lock(&service.metrics).iter().for_each(|register| register(&mut page));
    let accepts = headers.get(header::ACCEPT).and_then(|value| value.to_str().ok());
    let (content_type, text) = tallyrun_node::metrics_page(&page, accepts.unwrap_or_default());
    ([(header::CONTENT_TYPE, content_type)], text)
}
