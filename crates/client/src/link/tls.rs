//! Whom the client trusts for `https`, and the handshake.

use std::{io, sync::Arc};

use rustls::{
    CertificateError, DigitallySignedStruct, Error, SignatureScheme,
    client::{
        WebPkiServerVerifier,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
        verify_server_name,
    },
    pki_types::{CertificateDer, ServerName, UnixTime, pem::PemObject},
};
use tokio::time::timeout;
use tokio_rustls::{TlsConnector, client::TlsStream};

use super::{AnyError, SILENCE, Socket};
use crate::Config;

pub(super) const HTTP1: &[u8] = b"http/1.1";

pub(super) fn connector(config: &Config) -> Result<TlsConnector, AnyError> {
    let given = config.authority_certificates.iter().cloned();
    let mut certificates = Vec::from_iter(given.map(CertificateDer::from));
    if let Some(path) = &config.authorities {
        let read = CertificateDer::pem_file_iter(path).and_then(Result::<Vec<_>, _>::from_iter);
        certificates.extend(read.map_err(|error| format!("{}: {error}", path.display()))?);
    } else if certificates.is_empty() {
        certificates = rustls_native_certs::load_native_certs().certs;
    }
    let mut roots = rustls::RootCertStore::empty();
    if roots.add_parsable_certificates(certificates.iter().cloned()).0 == 0 {
        return Err("there is no certificate among them".into());
    }
    #[expect(deprecated, reason = "ring is not post-quantum, but needs only a C compiler")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let chains =
        WebPkiServerVerifier::builder_with_provider(roots.into(), provider.clone()).build()?;
    let mut config = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Authorities { chains, certificates }))
        .with_no_client_auth();
    config.alpn_protocols = vec![b"h2".into(), HTTP1.into()];
    Ok(Arc::new(config).into())
}

pub(super) async fn handshake<S: Socket>(
    connector: &TlsConnector,
    host: &str,
    socket: S,
) -> Result<TlsStream<S>, AnyError> {
    let handshake = connector.connect(ServerName::try_from(host.to_owned())?, socket);
    let outcome = timeout(SILENCE, handshake).await.map_err(|_| "TLS: the handshake timed out")?;
    outcome.map_err(|error| format!("TLS: {error}{}", remedy(&error)).into())
}

fn remedy(error: &io::Error) -> &'static str {
    match error.get_ref().and_then(|inner| inner.downcast_ref()) {
        Some(Error::InvalidCertificate(CertificateError::UnknownIssuer)) => {
            "; give the client the authority that issued it"
        }
        Some(Error::InvalidMessage(_)) => "; that port may speak plain http",
        _ => "",
    }
}

/// The usual check, by which a server may also show one of the trusted certificates itself. `openssl req -x509`
/// marks a self-signed certificate as an authority, and the library alone refuses those.
#[derive(Debug)]
struct Authorities {
    chains: Arc<WebPkiServerVerifier>,
    certificates: Vec<CertificateDer<'static>>,
}

impl ServerCertVerifier for Authorities {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        match self.chains.verify_server_cert(shown, intermediates, name, ocsp, now) {
            // The library has checked its dates before it says this.
            Err(Error::InvalidCertificate(CertificateError::Other(flaw)))
                if flaw.0.downcast_ref() == Some(&webpki::Error::CaUsedAsEndEntity)
                    && self.certificates.contains(shown) =>
            {
                verify_server_name(&shown.try_into()?, name)?;
                Ok(ServerCertVerified::assertion())
            }
            verdict => verdict,
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.chains.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.chains.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.chains.supported_verify_schemes()
    }
}
