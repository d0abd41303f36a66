//! The way from a validator's URL to a socket: directly or through a proxy, and with or without TLS.

use std::{sync::Arc, time::Duration};

use base64::{Engine, prelude::BASE64_STANDARD};
use http::{HeaderValue, Uri};
use percent_encoding::percent_decode_str;
use tokio::time::{Instant, timeout};
use tokio_rustls::TlsConnector;

use super::{
    AnyError, Connector, Socket,
    host::{CONNECT_TIMEOUT, Host},
    outflow::{Metered, Outflow},
    proxy::Proxy,
    tls,
};
use crate::{Config, ConfigError, Url};

pub(super) struct Route {
    /// The URL, without a password or a last slash.
    pub base: String,
    /// The same for all ways to spell the URL.
    pub address: String,
    /// For a proxy in front of the validator.
    pub credentials: Option<HeaderValue>,
    host: Host,
    way: Way,
    tls: Option<TlsConnector>,
}

enum Way {
    Direct,
    Proxy {
        proxy: Arc<Proxy>,
        target: String,
    },
    Custom {
        connector: Connector,
        validator: usize,
    },
    /// To a validator that has left for good. Whoever has its address now is never dialled.
    Closed,
}

pub(super) struct Connected {
    pub socket: Box<dyn Socket>,
    pub outflow: Outflow,
    /// When the attempt began that reached the first hop.
    pub began: Instant,
}

pub(super) struct Opened {
    pub socket: Box<dyn Socket>,
    pub outflow: Outflow,
    /// Whether the handshake has settled on HTTP/1.1.
    pub is_http1: bool,
}

impl Route {
    pub(super) fn to_all(config: &Config) -> Result<Vec<Self>, ConfigError> {
        let secure = config.urls.iter().any(|url| url.starts_with("https:"));
        let tls = secure.then(|| tls::connector(config)).transpose();
        let tls = tls.map_err(|error| ConfigError::Authorities(error.to_string()))?;
        let proxy =
            config.proxy.clone().map(|url| Proxy::parse(&url.into()).ok_or(ConfigError::Proxy));
        let proxy = proxy.transpose()?.map(Arc::new);
        let route = |validator, url: Url| {
            let uri = url.parse()?;
            let scheme = uri.scheme_str()?;
            let (tls, usual_port) = match scheme {
                "http" => (None, 80),
                "https" => (Some(tls.clone()?), 443),
                _ => return None,
            };
            let host = uri.host()?;
            let port = uri.port_u16().unwrap_or(usual_port);
            let way = match (config.connector.clone(), proxy.clone()) {
                _ if config.gone.contains(&validator) => Way::Closed,
                (Some(connector), _) => Way::Custom { connector, validator },
                (None, Some(proxy)) if proxy.serves(&uri) => {
                    Way::Proxy { proxy, target: format!("{host}:{port}") }
                }
                _ => Way::Direct,
            };
            let path = uri.path().trim_end_matches('/');
            let name = host.trim_end_matches('.').to_ascii_lowercase();
            Some(Self {
                base: url.public()?,
                address: format!("{name}:{port}{path}"),
                credentials: basic_credentials(&uri),
                host: Host::new(host, port),
                way,
                tls,
            })
        };
        (config.urls.iter().enumerate())
            .map(|(validator, url)| {
                route(validator, url.clone().into()).ok_or(ConfigError::Url(validator))
            })
            .collect()
    }

    pub(super) async fn open(&self) -> Result<Opened, AnyError> {
        let Connected { socket, outflow, .. } = self.connect().await?;
        let Some(tls) = &self.tls else { return Ok(Opened { socket, outflow, is_http1: false }) };
        let socket = tls::handshake(tls, &self.host.name, socket).await?;
        let is_http1 = socket.get_ref().1.alpn_protocol() == Some(tls::HTTP1);
        Ok(Opened { socket: Box::new(socket), outflow, is_http1 })
    }

    /// The time for a connection, without the look-up of its name.
    pub(super) async fn round_trip(&self) -> Option<Duration> {
        self.connect().await.ok().map(|connected| connected.began.elapsed())
    }

    /// What a dial that has not ended is waiting for.
    pub(super) fn awaited(&self) -> String {
        let first_hop = match &self.way {
            Way::Proxy { proxy, .. } => &proxy.host,
            Way::Direct | Way::Custom { .. } | Way::Closed => &self.host,
        };
        let Host { name, port, .. } = first_hop;
        match &self.way {
            _ if first_hop.awaits_name_server() => format!("the name server, to look up {name}"),
            Way::Proxy { .. } => format!("a connection through the proxy {name}:{port}"),
            Way::Direct | Way::Custom { .. } | Way::Closed => "a connection".into(),
        }
    }

    async fn connect(&self) -> Result<Connected, AnyError> {
        match &self.way {
            Way::Closed => Err("it is marked as gone".into()),
            Way::Direct => {
                let (tcp, began) = self.host.connect().await?;
                let (tcp, outflow) = Metered::new(tcp);
                Ok(Connected { socket: Box::new(tcp), outflow, began })
            }
            Way::Proxy { proxy, target } => proxy.tunnel(target).await,
            Way::Custom { connector, validator } => {
                let began = Instant::now();
                let socket = timeout(CONNECT_TIMEOUT, connector(*validator)).await;
                let socket = socket.map_err(|_| "the connector timed out")??;
                Ok(Connected { socket, outflow: Outflow::default(), began })
            }
        }
    }
}

/// The header for the user and the password in a URL.
pub(super) fn basic_credentials(uri: &Uri) -> Option<HeaderValue> {
    let (escaped, _) = uri.authority()?.as_str().rsplit_once('@')?;
    let encoded = BASE64_STANDARD.encode(Vec::from_iter(percent_decode_str(escaped)));
    let mut value = HeaderValue::try_from(format!("Basic {encoded}")).ok()?;
    value.set_sensitive(true);
    Some(value)
}
