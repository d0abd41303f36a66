//! Tunnels through an HTTP proxy, for a machine that has no other way out.

use std::{env, time::Duration};

use bytes::Bytes;
use http::{HeaderValue, Request, Uri, header, uri::Authority};
use http_body_util::Empty;
use hyper_util::{client::proxy::matcher::Matcher, rt::TokioIo};
use tokio::time::timeout;

use super::{
    AnyError, Socket,
    host::Host,
    http1,
    outflow::Metered,
    route::{Connected, basic_credentials},
};
use crate::Url;

/// The proxy has its own name server to wait for.
const TUNNEL_TIMEOUT: Duration = Duration::from_secs(15);

pub(super) struct Proxy {
    pub host: Host,
    credentials: Option<HeaderValue>,
    exceptions: Matcher,
    /// Those that name a port, which the matcher does not know of.
    exceptions_by_port: Vec<(u16, Matcher)>,
}

impl Proxy {
    pub(super) fn parse(url: &Url) -> Option<Self> {
        let uri = url.parse()?;
        let is_plain = uri.scheme_str().is_none_or(|scheme| scheme == "http");
        let direct = env::var("no_proxy").or(env::var("NO_PROXY")).unwrap_or_default();
        let except =
            |hosts: &str| Matcher::builder().all(url.reveal()).no(hosts).build_strict().ok();
        let with_a_port = |entry: &str| {
            let authority: Authority = entry.trim().parse().ok()?;
            Some((authority.port_u16()?, except(authority.host().trim_matches(['[', ']']))?))
        };
        is_plain.then_some(Self {
            host: Host::new(uri.host()?, uri.port_u16().unwrap_or(80)),
            credentials: basic_credentials(&uri),
            exceptions: except(&direct)?,
            exceptions_by_port: direct.split(',').filter_map(with_a_port).collect(),
        })
    }

    pub(super) fn serves(&self, validator: &Uri) -> bool {
        let usual = if validator.scheme_str() == Some("https") { 443 } else { 80 };
        let port = validator.port_u16().unwrap_or(usual);
        let for_its_port = self.exceptions_by_port.iter().filter(|(named, _)| *named == port);
        let mut lists = for_its_port.map(|(_, hosts)| hosts).chain([&self.exceptions]);
        lists.all(|list| list.intercept(validator).is_some())
    }

    /// `target` is a host and a port.
    pub(super) async fn tunnel(&self, target: &str) -> Result<Connected, AnyError> {
        let opening = async {
            let (tcp, began) = self.host.connect().await?;
            let (tcp, outflow) = Metered::new(tcp);
            let tunnel = timeout(TUNNEL_TIMEOUT, self.ask_for_tunnel(tcp, target)).await;
            let socket = tunnel.map_err(|_| "it has opened no tunnel in time")??;
            Ok(Connected { socket, outflow, began })
        };
        let Host { name, port, .. } = &self.host;
        opening.await.map_err(|error: AnyError| format!("the proxy {name}:{port}: {error}").into())
    }

    async fn ask_for_tunnel(
        &self,
        tcp: Metered,
        target: &str,
    ) -> Result<Box<dyn Socket>, AnyError> {
        let (mut sender, driver) = http1::builder().handshake(TokioIo::new(tcp)).await?;
        tokio::spawn(driver.with_upgrades());
        let mut request = Request::connect(target).header(header::HOST, target);
        if let Some(credentials) = &self.credentials {
            request = request.header(header::PROXY_AUTHORIZATION, credentials);
        }
        let response = sender.send_request(request.body(Empty::<Bytes>::new())?).await?;
        if !response.status().is_success() {
            return Err(format!("it refuses a tunnel with {}", response.status()).into());
        }
        Ok(Box::new(TokioIo::new(hyper::upgrade::on(response).await?)))
    }
}
