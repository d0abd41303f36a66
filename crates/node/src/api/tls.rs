//! TLS for clients, with a certificate of the operator's.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, anyhow};
use rustls::{
    ServerConfig,
    pki_types::{
        CertificateDer, PrivateKeyDer,
        pem::{self, PemObject},
    },
};
use tokio_rustls::TlsAcceptor;
use x509_cert::{Certificate, der::Decode, time::Validity};

use crate::{
    runtime::clock,
    setup::{config::Tls, key_path::KeyPath},
};

#[derive(Clone)]
pub(crate) struct Certified {
    pub acceptor: TlsAcceptor,
    /// When the first certificate of the chain to expire does so, since 1970. None if no date can be read.
    pub expiry: Option<Duration>,
    /// Those of the validator's own certificate. Clients may have no need of the others, as of an old cross-signature.
    dates: Option<Validity>,
}

impl Certified {
    /// Why clients would not take it now.
    pub(crate) fn trouble(&self) -> Option<String> {
        Some(format!("the API's certificate {}", trouble_with(self.dates?)?))
    }
}

fn trouble_with(dates: Validity) -> Option<String> {
    let now = Duration::from_millis(clock::wall().0);
    if let Some(ago) = now.checked_sub(dates.not_after.to_unix_duration()) {
        return Some(format!("expired {} s ago; renew it, and reload", ago.as_secs()));
    }
    let wait_s = dates.not_before.to_unix_duration().checked_sub(now)?.as_secs() + 1;
    Some(format!("is not valid for another {wait_s} s; check the clock"))
}

pub(crate) fn read(Tls { certificate, key }: &Tls) -> Result<Certified> {
    let (certificate_name, key_name) = (certificate.display(), KeyPath(key));
    let chain = CertificateDer::pem_file_iter(certificate).and_then(Iterator::collect);
    let chain: Vec<_> = chain.map_err(|error| {
        anyhow!("cannot read the certificate {certificate_name} ({error}): check `api.tls`")
    })?;
    let parsed = chain.iter().map(|bytes| Certificate::from_der(bytes).ok());
    let all_dates = Vec::from_iter(parsed.map(|one| Some(one?.tbs_certificate.validity)));
    let dates = all_dates.first().copied().flatten();
    let expiry = all_dates.iter().flatten().map(|it| it.not_after.to_unix_duration()).min();
    for (nth, dates) in (1..).zip(all_dates).skip(1) {
        if let Some(trouble) = dates.and_then(trouble_with) {
            tracing::warn!(
                "certificate {nth} in {certificate_name}, which some clients may need, {trouble}"
            );
        }
    }
    let key = PrivateKeyDer::from_pem_file(key).map_err(|error| {
        // The parser's own message could quote the secret.
        let reason = if let pem::Error::Io(error) = error {
            error.to_string()
        } else {
            "no key in PEM".into()
        };
        anyhow!("cannot read the key {key_name} ({reason}): check `api.tls`")
    })?;
    #[expect(deprecated, reason = "ring is not post-quantum, but needs only a C compiler")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let mut config = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_no_client_auth()
        .with_single_cert(chain, key)
        .map_err(|error| {
            anyhow!("{certificate_name} and {key_name} are not a pair ({error}): check `api.tls`")
        })?;
    config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    Ok(Certified { acceptor: Arc::new(config).into(), expiry, dates })
}
