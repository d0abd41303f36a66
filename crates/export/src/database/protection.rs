//! Decides how the connections to PostgreSQL are protected.

use std::{env, path::PathBuf, sync::Arc};

use rustls::{
    ClientConfig, SupportedProtocolVersion,
    pki_types::{CertificateDer, pem::PemObject},
    version::{TLS12, TLS13},
};
use tokio_postgres::{
    Config,
    config::{ChannelBinding, SslMode, SslNegotiation},
};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::{
    certificate::Certificate,
    hosts::Host,
    options::{Options, Setting},
    trust::Trust,
};
use crate::Error;

#[derive(Clone)]
pub(super) struct Protection {
    pub tls: MakeRustlsConnect,
    wish: Wish,
}

/// The weakest first. Where there is TLS, the server's name and certificate are always checked.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Wish {
    Disable,
    Allow,
    Prefer,
    Require,
}

const WISHES: &[(&str, Wish)] = &[
    ("require", Wish::Require),
    ("verify-ca", Wish::Require),
    ("verify-full", Wish::Require),
    ("prefer", Wish::Prefer),
    ("allow", Wish::Allow),
    ("disable", Wish::Disable),
];
const BINDINGS: &[(&str, ChannelBinding)] = &[
    ("require", ChannelBinding::Require),
    ("prefer", ChannelBinding::Prefer),
    ("disable", ChannelBinding::Disable),
];

impl Protection {
    /// It also completes `config`.
    pub(super) fn decide(
        options: &Options,
        hosts: &[Host],
        config: &mut Config,
    ) -> Result<Self, Error> {
        let wish = if hosts.iter().all(Host::is_local) { Wish::Disable } else { wish(options)? };
        if hosts.iter().any(Host::is_local) {
            options.refuse("requirepeer")?;
        }
        if wish != Wish::Disable {
            for name in ["sslcert", "sslkey", "sslcrl", "sslcrldir"] {
                options.refuse(name)?;
            }
        }
        if let Some(binding) = options.choice("channel_binding", BINDINGS)? {
            config.channel_binding(binding);
        }
        if let Some(negotiation) = options.get("sslnegotiation")
            && negotiation.among(&[("postgres", false), ("direct", true)])?
        {
            if wish != Wish::Require {
                return Err(negotiation.invalid("postgres, or use sslmode=require"));
            }
            config.ssl_negotiation(SslNegotiation::Direct);
        }

        let authorities = match wish {
            Wish::Disable => Vec::new(),
            // TLS comes only after the clear was refused, so without authorities there is no connection.
            Wish::Allow => authorities(options).unwrap_or_default(),
            Wish::Prefer | Wish::Require => authorities(options)?,
        };
        #[expect(deprecated, reason = "ring is not post-quantum, but needs only a C compiler")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let trust = Trust { authorities, algorithms: provider.signature_verification_algorithms };
        let mut tls = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&versions(options)?)
            .expect("ring has both versions")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(trust))
            .with_no_client_auth();
        tls.enable_sni = options.choice("sslsni", &[("0", false), ("1", true)])?.unwrap_or(true);
        tls.alpn_protocols = vec![b"postgresql".into()];
        Ok(Self { tls: MakeRustlsConnect::new(tls), wish })
    }

    /// What to try first, and what if the server will not have that. As in libpq, a local socket never has TLS.
    pub(super) fn modes(&self, host: &Host) -> (SslMode, Option<SslMode>) {
        match if host.is_local() { Wish::Disable } else { self.wish } {
            Wish::Disable => (SslMode::Disable, None),
            Wish::Allow => (SslMode::Disable, Some(SslMode::Require)),
            Wish::Prefer => (SslMode::Require, Some(SslMode::Disable)),
            Wish::Require => (SslMode::Require, None),
        }
    }
}

/// Unlike in libpq, a URL that leaves the choice to the server yields to an environment that demands TLS.
fn wish(options: &Options) -> Result<Wish, Error> {
    let stated = options.choice("sslmode", WISHES)?;
    if let Some(firm @ (Wish::Disable | Wish::Require)) = stated {
        return Ok(firm);
    }
    let of_variable = Setting::of_variable("PGSSLMODE").map(|it| it.among(WISHES)).transpose()?;
    let is_implied = Setting::of_variable("PGREQUIRESSL")
        .is_some_and(|it| it.value.starts_with('1'))
        || options.text("sslrootcert") == Some("system")
        || options.choice("channel_binding", BINDINGS)? == Some(ChannelBinding::Require);
    Ok(stated.max(of_variable).max(is_implied.then_some(Wish::Require)).unwrap_or(Wish::Allow))
}

fn versions(options: &Options) -> Result<Vec<&'static SupportedProtocolVersion>, Error> {
    const MINORS: &[(&str, u8)] = &[("TLSv1", 0), ("TLSv1.1", 1), ("TLSv1.2", 2), ("TLSv1.3", 3)];
    let least = options.choice("ssl_min_protocol_version", MINORS)?.unwrap_or(2);
    let most = options.choice("ssl_max_protocol_version", MINORS)?.unwrap_or(3);
    if let Some(limit) = options.get("ssl_max_protocol_version").filter(|_| most < least.max(2)) {
        return Err(limit.invalid("TLSv1.2 or TLSv1.3, and not below the least version"));
    }
    let allowed = |(minor, version)| (least..=most).contains(&minor).then_some(version);
    Ok([(3, &TLS13), (2, &TLS12)].into_iter().filter_map(allowed).collect())
}

fn authorities(options: &Options) -> Result<Vec<CertificateDer<'static>>, Error> {
    let named = match options.get("sslrootcert") {
        Some(Setting { value, .. }) if value == "system" => None,
        Some(Setting { source, value }) => Some((*source, PathBuf::from(value))),
        None => users_file("root.crt").map(|file| ("the default of sslrootcert", file)),
    };
    let Some((source, file)) = named else {
        return Ok(rustls_native_certs::load_native_certs().certs);
    };
    if let Some(revoked) = users_file("root.crl") {
        return Err(Error::Setting(format!(
            "{} revokes certificates, and the export cannot check that; run it as a user without that \
             file, and name only the server's own authority in sslrootcert",
            revoked.display()
        )));
    }
    let unusable =
        |why: String| Error::Setting(format!("{source} names {}: {why}", file.display()));
    let certificates = CertificateDer::pem_file_iter(&file)
        .and_then(Iterator::collect::<Result<Vec<_>, _>>)
        .map_err(|error| unusable(error.to_string()))?;
    if certificates.iter().all(|certificate| Certificate::read(certificate).is_none()) {
        return Err(unusable("it holds no certificate in PEM".into()));
    }
    Ok(certificates)
}

fn users_file(name: &str) -> Option<PathBuf> {
    Some(env::home_dir()?.join(".postgresql").join(name)).filter(|file| file.exists())
}
