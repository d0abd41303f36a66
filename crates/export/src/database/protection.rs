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

/// Completes `config` from the environment, and returns the TLS that goes with it.
pub(super) fn decide(config: &mut Config) -> Result<MakeRustlsConnect, Error> {
    // `prefer` is also what a URL without `sslmode` has.
    if config.get_ssl_mode() == SslMode::Prefer {
        // As in libpq, a local socket never has TLS.
        let has_tls = uses_tcp(config) && environment_demands_tls()?;
        config.ssl_mode(if has_tls { SslMode::Require } else { SslMode::Disable });
    }
    if config.get_channel_binding() == ChannelBinding::Prefer && is("PGCHANNELBINDING", "require") {
        config.channel_binding(ChannelBinding::Require);
    }
    refuse("PGREQUIREAUTH", "use channel_binding=require")?;
    if !uses_tcp(config) {
        refuse("PGREQUIREPEER", "protect the socket's folder")?;
    } else if is("PGGSSENCMODE", "require") {
        refuse("PGGSSENCMODE", "use sslmode=require")?;
    }

    let authorities = match config.get_ssl_mode() {
        SslMode::Disable => RootCertStore::empty(),
        _ => authorities()?,
    };
    #[expect(deprecated, reason = "ring is not post-quantum, but needs only a C compiler")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let tls = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .expect("ring has the default versions")
        .with_root_certificates(authorities)
        .with_no_client_auth();
    Ok(MakeRustlsConnect::new(tls))
}

fn uses_tcp(config: &Config) -> bool {
    let is_tcp = |host: &Host| matches!(host, Host::Tcp(_));
    config.get_hosts().iter().any(is_tcp) || !config.get_hostaddrs().is_empty()
}

fn environment_demands_tls() -> Result<bool, Error> {
    // A service's entry goes before the variables, and may demand TLS.
    refuse("PGSERVICE", "put sslmode=require or sslmode=disable into the URL")?;
    match variable("PGSSLMODE").as_deref() {
        Some("require" | "verify-ca" | "verify-full") => Ok(true),
        // TLS that falls back to nothing protects nothing, and most servers' certificates are their
        // own, which the check would refuse.
        Some("disable" | "allow" | "prefer") => Ok(false),
        Some(other) => Err(Error::Protection(format!(
            "PGSSLMODE is `{other}`; set it to require, verify-ca, verify-full, prefer, allow or disable"
        ))),
        None => Ok(is("PGREQUIRESSL", "1") || is("PGSSLROOTCERT", "system")),
    }
}

fn authorities() -> Result<RootCertStore, Error> {
    for name in ["PGSSLCRL", "PGSSLCRLDIR"] {
        refuse(name, "name only the server's own authority in PGSSLROOTCERT")?;
    }
    let mut authorities = RootCertStore::empty();
    let Some(file) = variable("PGSSLROOTCERT").filter(|file| file != "system") else {
        authorities.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        return Ok(authorities);
    };
    let unusable = |why: String| Error::Protection(format!("PGSSLROOTCERT names {file}: {why}"));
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

fn variable(name: &str) -> Option<String> {
    let value = env::var_os(name).filter(|value| !value.is_empty())?;
    Some(value.to_string_lossy().into_owned())
}
