//! Decides how the connections to PostgreSQL are protected.
//!
//! Administrators demand protection through libpq's environment variables, which the driver does not read. Each
//! such demand is met here or refused, and never passed over.

use std::{env, path::Path, sync::Arc};

use rustls::{
    ClientConfig, RootCertStore,
    pki_types::{CertificateDer, pem::PemObject},
};
use tokio_postgres::{
    Config,
    config::{ChannelBinding, Host, SslMode},
};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::Error;

pub(super) struct Protection {
    pub tls: MakeRustlsConnect,
    pub mode: SslMode,
    /// What to try if the server will not have that.
    pub fallback: Option<SslMode>,
}

/// Completes `config` from the environment. `mode` and `authorities` are the URL's `sslmode` and `sslrootcert`.
pub(super) fn decide(
    config: &mut Config,
    mode: Option<String>,
    authorities: Option<String>,
) -> Result<Protection, Error> {
    let authorities = (authorities.map(|file| ("sslrootcert", file)))
        .or_else(|| Some(("PGSSLROOTCERT", variable("PGSSLROOTCERT")?)));
    let stated = mode.map(|mode| Wish::of("sslmode", &mode)).transpose()?;
    let wish = match stated {
        Some(firm @ (Wish::Disable | Wish::Require)) => firm,
        // As in libpq, a local socket never has TLS.
        _ if !uses_tcp(config) => Wish::Disable,
        _ => {
            let is_system = authorities.as_ref().is_some_and(|(_, file)| file == "system");
            stated.max(environments_wish(is_system)?).unwrap_or(Wish::Allow)
        }
    };
    let (mode, fallback) = match wish {
        Wish::Disable => (SslMode::Disable, None),
        Wish::Allow => (SslMode::Disable, Some(SslMode::Require)),
        Wish::Prefer => (SslMode::Require, Some(SslMode::Disable)),
        Wish::Require => (SslMode::Require, None),
    };
    if config.get_channel_binding() == ChannelBinding::Prefer && is("PGCHANNELBINDING", "require") {
        config.channel_binding(ChannelBinding::Require);
    }
    refuse("PGREQUIREAUTH", "use channel_binding=require")?;
    if !uses_tcp(config) {
        refuse("PGREQUIREPEER", "protect the socket's folder")?;
    } else if is("PGGSSENCMODE", "require") {
        refuse("PGGSSENCMODE", "use sslmode=require")?;
    }

    let authorities = match wish {
        Wish::Disable => RootCertStore::empty(),
        Wish::Allow | Wish::Prefer => load(authorities).unwrap_or(RootCertStore::empty()),
        Wish::Require => load(authorities)?,
    };
    #[expect(deprecated, reason = "ring is not post-quantum, but needs only a C compiler")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let tls = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .expect("ring has the default versions")
        .with_root_certificates(authorities)
        .with_no_client_auth();
    Ok(Protection { tls: MakeRustlsConnect::new(tls), mode, fallback })
}

fn uses_tcp(config: &Config) -> bool {
    let is_tcp = |host: &Host| matches!(host, Host::Tcp(_));
    config.get_hosts().iter().any(is_tcp) || !config.get_hostaddrs().is_empty()
}

/// The weakest first. Where there is TLS, the server's name and certificate are always checked.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Wish {
    Disable,
    Allow,
    Prefer,
    Require,
}

impl Wish {
    fn of(setting: &str, value: &str) -> Result<Self, Error> {
        match value {
            "disable" => Ok(Self::Disable),
            "allow" => Ok(Self::Allow),
            "prefer" => Ok(Self::Prefer),
            "require" | "verify-ca" | "verify-full" => Ok(Self::Require),
            // A wrong separator can put a password into the value.
            _ => Err(Error::Protection(format!(
                "{setting} has an unknown value; set it to require, verify-ca, verify-full, prefer, allow or disable"
            ))),
        }
    }
}

fn environments_wish(trusts_the_system: bool) -> Result<Option<Wish>, Error> {
    // A service's entry goes before the variables, and may demand TLS.
    refuse("PGSERVICE", "put sslmode=require or sslmode=disable into the URL")?;
    let stated = variable("PGSSLMODE").map(|mode| Wish::of("PGSSLMODE", &mode)).transpose()?;
    Ok(stated.or((is("PGREQUIRESSL", "1") || trusts_the_system).then_some(Wish::Require)))
}

/// `named` is a setting, and the file that it names.
fn load(named: Option<(&str, String)>) -> Result<RootCertStore, Error> {
    for name in ["PGSSLCRL", "PGSSLCRLDIR"] {
        refuse(name, "name only the server's own authority in PGSSLROOTCERT")?;
    }
    let mut authorities = RootCertStore::empty();
    let Some((setting, file)) = named.filter(|(_, file)| file != "system") else {
        authorities.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        return Ok(authorities);
    };
    let unusable = |why: String| Error::Protection(format!("{setting} names {file}: {why}"));
    let certificates = CertificateDer::pem_file_iter(Path::new(&file))
        .and_then(Iterator::collect::<Result<Vec<_>, _>>)
        .map_err(|error| unusable(error.to_string()))?;
    match authorities.add_parsable_certificates(certificates) {
        (0, _) => Err(unusable("it holds no certificate in PEM".into())),
        _ => Ok(authorities),
    }
}

/// Fails if the variable is set.
fn refuse(name: &str, remedy: &str) -> Result<(), Error> {
    match variable(name) {
        Some(_) => Err(Error::Protection(format!(
            "{name} is set, and the export cannot do what it asks; unset it, and {remedy}"
        ))),
        None => Ok(()),
    }
}

fn is(name: &str, value: &str) -> bool {
    variable(name).is_some_and(|set| set == value)
}

pub(super) fn variable(name: &str) -> Option<String> {
    let value = env::var_os(name).filter(|value| !value.is_empty())?;
    Some(value.to_string_lossy().into_owned())
}
