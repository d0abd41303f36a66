//! Goes through the listed servers as libpq does.
//!
//! Each address gets its own time limit, its own password and both tries at TLS. The driver would limit only
//! TCP's handshake, and tell only of the last failure.

use std::{net::IpAddr, time::Duration};

use rand::seq::SliceRandom;
use tokio::{net::lookup_host, time::timeout};
use tokio_postgres::{Config, config::SslMode, error::SqlState};

use super::{
    Connection, Database,
    connection::{IDENTITY, ask},
    explain,
    options::Options,
    password,
};
use crate::Error;

const USUAL_PORT: u16 = 5432;

/// For each value of `target_session_attrs`, what must be true of a session, in each pass through the hosts.
pub(super) const SESSION_KINDS: &[(&str, &[Option<&str>])] = &[
    ("any", &[None]),
    ("read-write", &[Some("current_setting('transaction_read_only') = 'off'")]),
    ("read-only", &[Some("current_setting('transaction_read_only') = 'on'")]),
    ("primary", &[Some("NOT pg_is_in_recovery()")]),
    ("standby", &[Some("pg_is_in_recovery()")]),
    ("prefer-standby", &[Some("pg_is_in_recovery()"), None]),
];

#[derive(Clone, PartialEq, Eq)]
pub(super) struct Host {
    /// Or the folder of a local socket.
    name: String,
    address: Option<IpAddr>,
    port: u16,
}

impl Host {
    pub(super) fn list(options: &Options) -> Result<Vec<Self>, Error> {
        let names = options.list::<String>("host", "names")?;
        let addresses = options.list::<IpAddr>("hostaddr", "an IP address for each host")?;
        let ports = options.list::<u16>("port", "a port, or one for each host")?;
        let count = names.len().max(addresses.len()).max(1);
        let ports = if let [only] = ports[..] { vec![only; count] } else { ports };
        if [names.len(), addresses.len(), ports.len()].iter().any(|it| ![0, count].contains(it)) {
            return Err(Error::Url(
                "has lists of hosts, addresses or ports that differ in length".into(),
            ));
        }
        let host = |place: usize| {
            let address = addresses.get(place).copied().flatten();
            let name = names.get(place).cloned().flatten().or_else(|| Some(address?.to_string()));
            let name =
                name.ok_or_else(|| Error::Url("lacks a host, or a socket's folder".into()))?;
            Ok(Self {
                name,
                address,
                port: ports.get(place).copied().flatten().unwrap_or(USUAL_PORT),
            })
        };
        (0..count).map(host).collect()
    }

    pub(super) fn is_local(&self) -> bool {
        self.address.is_none() && self.name.starts_with('/')
    }
}

#[derive(Debug, thiserror::Error)]
pub(super) enum Failure {
    #[error("no answer within {} s", .0.as_secs())]
    Silent(Duration),
    #[error("{0}")]
    Unnamed(#[from] std::io::Error),
    #[error("{}", explain(.0))]
    Refused(#[from] tokio_postgres::Error),
    #[error("it is not what target_session_attrs asks for")]
    OtherKind,
}

impl Failure {
    /// After this libpq tries no other host.
    fn is_of_authentication(&self) -> bool {
        self.class() == Some("28")
    }

    /// PgBouncer has one code for all of its refusals.
    fn is_for_now(&self) -> bool {
        matches!(self.class(), Some("53" | "57"))
            || self.to_string().starts_with("no more connections allowed")
    }

    fn class(&self) -> Option<&str> {
        let Self::Refused(error) = self else { return None };
        error.code()?.code().get(..2)
    }
}

pub(super) struct Session {
    pub host: Host,
    pub connection: Connection,
    /// Absent if a pooler has taken the login, and no server has answered yet.
    pub identity: Option<String>,
}

impl Database {
    /// The first address that gives a session of the wanted kind. If any kind will do and no server answers, it is the
    /// first pooler, which may only be busy.
    pub(super) async fn find(&self, except: Option<&Host>) -> Result<Session, Error> {
        let mut failures = Vec::new();
        let mut pooler = None;
        'passes: for &condition in self.passes {
            failures.clear();
            for (listed, number) in self.in_order(self.hosts.iter().zip(1..)) {
                let found = self.in_time(self.addresses(listed)).await;
                let found = found.map_err(|failure| failures.push((number, failure)));
                for host in found.into_iter().flatten().filter(|host| Some(host) != except) {
                    match self.session(host, condition).await {
                        Ok(session) if session.identity.is_some() => return Ok(session),
                        Ok(session) => pooler = pooler.or(Some(session)),
                        Err(failure) if failure.is_of_authentication() => {
                            failures.push((number, failure));
                            break 'passes;
                        }
                        Err(failure) => failures.push((number, failure)),
                    }
                }
            }
        }
        if let Some(session) = pooler {
            return Ok(session);
        }
        let may_pass = failures.iter().any(|(_, failure)| failure.is_for_now());
        // By number, since a slip can put a password into a host's name.
        let describe = |(number, failure): (u32, Failure)| match self.hosts.len() {
            1 => failure.to_string(),
            _ => format!("host {number}: {failure}"),
        };
        let mut reasons = Vec::from_iter(failures.into_iter().map(describe));
        reasons.dedup();
        let reasons = reasons.join("; ");
        Err(if may_pass { Error::NotReady(reasons) } else { Error::Unreachable(reasons) })
    }

    fn in_order<T>(&self, items: impl Iterator<Item = T>) -> Vec<T> {
        let mut items = Vec::from_iter(items);
        if self.shuffles {
            items.shuffle(&mut rand::rng());
        }
        items
    }

    pub(super) async fn in_time<T>(
        &self,
        step: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let limit = self.connect_timeout.unwrap_or(Duration::MAX);
        timeout(limit, step).await.map_err(|_| Failure::Silent(limit))?
    }

    async fn addresses(&self, host: &Host) -> Result<Vec<Host>, Failure> {
        if host.is_local() || host.address.is_some() {
            return Ok(vec![host.clone()]);
        }
        let found = lookup_host((host.name.as_str(), host.port)).await?;
        Ok(self.in_order(found.map(|socket| Host { address: Some(socket.ip()), ..host.clone() })))
    }

    async fn session(&self, host: Host, condition: Option<&str>) -> Result<Session, Failure> {
        let connection = self.in_time(self.log_in(&host)).await?;
        let query = format!("SELECT {IDENTITY} WHERE {}", condition.unwrap_or("true"));
        let identity =
            match self.in_time(async { Ok(ask(&connection.client, &query).await?) }).await {
                Err(_) if condition.is_none() => None,
                answer => Some(answer?.ok_or(Failure::OtherKind)?),
            };
        Ok(Session { host, connection, identity })
    }

    pub(super) async fn log_in(&self, host: &Host) -> Result<Connection, Failure> {
        let mut config = self.config.clone();
        config.host(&host.name).port(host.port);
        if let Some(address) = host.address {
            config.hostaddr(address);
        }
        if config.get_password().is_none()
            && let Some(password) = password::find(self.password_file.as_deref(), &config)
        {
            config.password(password);
        }
        let (mode, fallback) = self.protection.modes(host);
        let outcome = match (self.log_in_with(&mut config, mode).await, fallback) {
            (Err(first), Some(other)) if is_about_tls(&first) => {
                let second = self.log_in_with(&mut config, other).await;
                // A flaw in the certificate says more than that the server insists on TLS.
                let says_more = |second: &tokio_postgres::Error| match second.code() {
                    Some(_) => !is_about_tls(second),
                    None => explain(second).contains("certificate"),
                };
                second.map_err(|second| if says_more(&second) { second } else { first })
            }
            (outcome, _) => outcome,
        };
        Ok(outcome?)
    }

    async fn log_in_with(
        &self,
        config: &mut Config,
        mode: SslMode,
    ) -> Result<Connection, tokio_postgres::Error> {
        let (client, driver) = config.ssl_mode(mode).connect(self.protection.tls.clone()).await?;
        Ok(Connection::new(client, tokio::spawn(driver).abort_handle()))
    }
}

/// Whether the handshake has failed, or the server has no rule for a connection of that kind.
fn is_about_tls(error: &tokio_postgres::Error) -> bool {
    match error.code() {
        Some(state) => {
            *state == SqlState::INVALID_AUTHORIZATION_SPECIFICATION
                || explain(error).contains("SSL")
        }
        None => error.to_string().contains("TLS"),
    }
}
