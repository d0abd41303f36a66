//! One HTTP/2 connection to one validator, dialled on demand and watched while it is in use.

use std::{error::Error, io, path::Path, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use h2::{Ping, PingPong, client::SendRequest};
use http::{Method, Request, StatusCode, Uri, header};
use rustls::pki_types::{CertificateDer, ServerName, pem::PemObject};
use tallyrun_protocol::{Digest, api::BINARY};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
    time::{Instant, sleep, timeout},
};
use tokio_rustls::TlsConnector;

use crate::{Config, ConfigError, latest::Latest, passes::Passes};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const TLS_TIMEOUT: Duration = Duration::from_secs(3);
const REDIAL_PAUSE: Duration = Duration::from_millis(250);
const PING_PERIOD: Duration = Duration::from_secs(1);
/// A connection whose ping takes this long is dropped: TCP is slow to notice that a partition is over.
const SILENCE: Duration = Duration::from_secs(3);
const TICK: Duration = Duration::from_millis(250);
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);
const WINDOW_BYTES: u32 = 16 << 20;

pub(crate) type AnyError = Box<dyn Error + Send + Sync>;

/// Opens a connection to the validator with this place among the URLs.
pub type Connector =
    Arc<dyn Fn(usize) -> BoxFuture<'static, io::Result<Box<dyn Socket>>> + Send + Sync>;

pub trait Socket: AsyncRead + AsyncWrite + Unpin + Send {}

impl<T: AsyncRead + AsyncWrite + Unpin + Send> Socket for T {}

pub(crate) struct Link {
    base: String,
    host: String,
    port: u16,
    connector: Option<Connector>,
    tls: Option<TlsConnector>,
    passes: Option<Arc<Passes>>,
    validator: usize,
    connection: Latest<Result<Connection, FailedDial>>,
}

#[derive(Clone)]
struct FailedDial {
    at: Instant,
    reason: String,
}

#[derive(Clone)]
struct Connection {
    sender: SendRequest<Bytes>,
    /// Held by the link, by the task that drives the connection, and by each request in flight.
    users: Arc<()>,
}

impl Link {
    pub(crate) fn to_all(config: &Config, network: Digest) -> Result<Vec<Self>, ConfigError> {
        let secure = config.urls.iter().any(|url| url.starts_with("https:"));
        let tls = secure.then(|| tls_connector(config.authorities.as_deref())).transpose();
        let tls = tls.map_err(|error| ConfigError::Authorities(error.to_string()))?;
        let passes = config.reader.clone().map(|key| Arc::new(Passes::new(network, key)));
        let link = |validator, url: &str| {
            let uri: Uri = url.parse().ok()?;
            let (tls, port) = match uri.scheme_str()? {
                "http" => (None, 80),
                "https" => (Some(tls.clone()?), 443),
                _ => return None,
            };
            Some(Self {
                base: url.trim_end_matches('/').into(),
                host: uri.host()?.trim_matches(['[', ']']).into(),
                port: uri.port_u16().unwrap_or(port),
                connector: config.connector.clone(),
                tls,
                passes: passes.clone(),
                validator,
                connection: Latest::new(),
            })
        };
        (config.urls.iter().enumerate())
            .map(|(validator, url)| {
                link(validator, url).ok_or_else(|| ConfigError::Url(url.clone()))
            })
            .collect()
    }

    /// Posts `body` if there is one, and otherwise gets.
    pub(crate) async fn request(
        &self,
        path: &str,
        accept: &'static str,
        body: Option<Bytes>,
        max_bytes: usize,
    ) -> Result<(StatusCode, Vec<u8>), AnyError> {
        let mut request =
            Request::builder().uri(format!("{}{path}", self.base)).header(header::ACCEPT, accept);
        if body.is_some() {
            request = request.method(Method::POST).header(header::CONTENT_TYPE, BINARY);
        } else if let Some(passes) = &self.passes {
            request = request.header(header::AUTHORIZATION, passes.current().await?);
        }
        let Connection { sender, users: _in_flight } = self.connection().await?;
        let (response, mut upload) =
            sender.ready().await?.send_request(request.body(())?, body.is_none())?;
        if let Some(body) = body {
            // A refusal may cut the upload short, and is then the better thing to report.
            upload.send_data(body, true).ok();
        }
        let (head, mut download) = response.await?.into_parts();
        let mut bytes = Vec::new();
        while let Some(chunk) = download.data().await.transpose()? {
            if bytes.len() + chunk.len() > max_bytes {
                return Err("the answer is too long".into());
            }
            bytes.extend_from_slice(&chunk);
            download.flow_control().release_capacity(chunk.len())?;
        }
        Ok((head.status, bytes))
    }

    async fn connection(&self) -> Result<Connection, AnyError> {
        let is_fresh = |last: &Result<Connection, FailedDial>| match last {
            Ok(open) => !matches!(open.sender.clone().ready().now_or_never(), Some(Err(_))),
            Err(failed) => failed.at.elapsed() < REDIAL_PAUSE,
        };
        let failed = |error: AnyError| FailedDial { at: Instant::now(), reason: error.to_string() };
        let dial = || async { self.dial().await.map_err(failed) };
        Ok(self.connection.get(is_fresh, dial).await.map_err(|failed| failed.reason)?)
    }

    async fn dial(&self) -> Result<Connection, AnyError> {
        let socket = self.connect().await?;
        let Some(tls) = &self.tls else { return self.open(socket).await };
        let name = ServerName::try_from(self.host.clone())?;
        self.open(timeout(TLS_TIMEOUT, tls.connect(name, socket)).await??).await
    }

    pub(crate) async fn connect(&self) -> io::Result<Box<dyn Socket>> {
        timeout(CONNECT_TIMEOUT, self.socket()).await?
    }

    async fn socket(&self) -> io::Result<Box<dyn Socket>> {
        if let Some(connector) = &self.connector {
            return connector(self.validator).await;
        }
        let tcp = TcpStream::connect((&*self.host, self.port)).await?;
        tcp.set_nodelay(true)?;
        Ok(Box::new(tcp))
    }

    async fn open(&self, socket: impl Socket + 'static) -> Result<Connection, AnyError> {
        let (sender, mut driver) = h2::client::Builder::new()
            .initial_window_size(WINDOW_BYTES)
            .initial_connection_window_size(WINDOW_BYTES)
            .enable_push(false)
            .handshake(socket)
            .await?;
        let pings = driver.ping_pong().expect("nobody else has taken it");
        let users = Arc::new(());
        let watch = watch(pings, users.clone());
        tokio::spawn(async move {
            tokio::select! { biased; _ = driver => {}, () = watch => {} }
        });
        Ok(Connection { sender, users })
    }
}

/// Tells a paused or unreachable validator from one that is waiting for a block. Returns when the
/// connection should be dropped.
async fn watch(mut pings: PingPong, users: Arc<()>) {
    let mut last_used = Instant::now();
    loop {
        if Arc::strong_count(&users) > 2 {
            last_used = Instant::now();
            let mut pong = pin!(pings.ping(Ping::opaque()));
            // Counted in ticks, which stretch when it is this process that cannot keep up.
            let mut silence = Duration::ZERO;
            while timeout(TICK, &mut pong).await.is_err() {
                silence += TICK;
                if silence >= SILENCE {
                    return;
                }
            }
        } else if last_used.elapsed() > IDLE_TIMEOUT {
            return;
        }
        sleep(PING_PERIOD).await;
    }
}

fn tls_connector(authorities: Option<&Path>) -> Result<TlsConnector, AnyError> {
    let certificates = match authorities {
        Some(path) => CertificateDer::pem_file_iter(path)?.collect::<Result<_, _>>()?,
        None => rustls_native_certs::load_native_certs().certs,
    };
    let mut roots = rustls::RootCertStore::empty();
    if roots.add_parsable_certificates(certificates).0 == 0 {
        return Err("there is no certificate among them".into());
    }
    #[expect(deprecated, reason = "ring is not post-quantum, but needs only a C compiler")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let mut config = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.alpn_protocols = vec![b"h2".into()];
    Ok(Arc::new(config).into())
}
