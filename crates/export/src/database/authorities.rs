//! Which certificates may vouch for a server's.
//!
//! rustls trusts an anchor whatever it says of itself. As in OpenSSL, only a root is one here, and only while
//! it is valid. The other certificates of a bundle can be links of a chain, and rustls checks them as such.

use std::sync::Arc;

use rustls::{
    CertificateError, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
    client::{
        WebPkiServerVerifier,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, verify_tls12_signature, verify_tls13_signature},
    pki_types::{CertificateDer, ServerName, UnixTime},
};
use x509_cert::{
    Certificate, TbsCertificate, Version,
    der::{self, Decode, oid::ObjectIdentifier},
    ext::pkix::{
        AuthorityKeyIdentifier, BasicConstraints, ExtendedKeyUsage, KeyUsage, SubjectKeyIdentifier,
    },
    time::Validity,
};

const SERVER_AUTHENTICATION: ObjectIdentifier = ObjectIdentifier::new_unwrap("1.3.6.1.5.5.7.3.1");

#[derive(Debug)]
pub(super) struct Authorities {
    roots: Vec<Root>,
    links: Vec<CertificateDer<'static>>,
    provider: Arc<CryptoProvider>,
}

#[derive(Debug)]
struct Root {
    certificate: CertificateDer<'static>,
    dates: Validity,
    /// If not, it vouches only for itself.
    may_issue: bool,
}

impl Authorities {
    /// What cannot be parsed is left out.
    pub(super) fn new(bundle: Vec<CertificateDer<'static>>, provider: Arc<CryptoProvider>) -> Self {
        let (mut roots, mut links) = (Vec::new(), Vec::new());
        for certificate in bundle {
            let Ok(parsed) = Certificate::from_der(&certificate) else { continue };
            let body = parsed.tbs_certificate;
            if is_root(&body) == Ok(true) {
                let may_issue = may_issue(&body) == Ok(true);
                roots.push(Root { certificate, dates: body.validity, may_issue });
            } else {
                links.push(certificate);
            }
        }
        Self { roots, links, provider }
    }

    /// Why no server could pass at this time.
    pub(super) fn defect(&self, now: UnixTime) -> Option<&'static str> {
        if self.roots.iter().any(|root| root.is_valid_at(now)) {
            None
        } else if !self.roots.is_empty() {
            Some("its root certificates have expired, or are not valid yet")
        } else if !self.links.is_empty() {
            Some("it holds no root certificate; add the one that has issued these")
        } else {
            Some("it holds no certificate in PEM")
        }
    }
}

impl Root {
    fn is_valid_at(&self, now: UnixTime) -> bool {
        let Validity { not_before, not_after } = self.dates;
        let [first, last] = [not_before, not_after].map(|it| it.to_unix_duration().as_secs());
        (first..=last).contains(&now.as_secs())
    }
}

/// An authority's new key that its old one has signed bears the same name, and is no root.
fn is_root(body: &TbsCertificate) -> der::Result<bool> {
    let signer = body.get::<AuthorityKeyIdentifier>()?.and_then(|(_, it)| it.key_identifier);
    let own = body.get::<SubjectKeyIdentifier>()?.map(|(_, it)| it.0);
    Ok(body.subject == body.issuer && signer.zip(own).is_none_or(|(signer, own)| signer == own))
}

/// Old roots have no basic constraints.
fn may_issue(root: &TbsCertificate) -> der::Result<bool> {
    let signs = root.get::<KeyUsage>()?.map(|(_, usage)| usage.key_cert_sign());
    let is_authority = match root.get::<BasicConstraints>()? {
        Some((_, constraints)) => constraints.ca,
        None => root.version == Version::V1 || signs.is_some(),
    };
    let purposes = root.get::<ExtendedKeyUsage>()?;
    let is_for_servers = purposes.is_none_or(|(_, it)| it.0.contains(&SERVER_AUTHENTICATION));
    Ok(is_authority && signs != Some(false) && is_for_servers)
}

/// It only chooses the anchors, anew for each connection, since an exporter may outlive a root.
impl ServerCertVerifier for Authorities {
    fn verify_server_cert(
        &self,
        server: &CertificateDer<'_>,
        sent_links: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let counts =
            |root: &&Root| root.is_valid_at(now) && (root.may_issue || root.certificate == *server);
        let mut anchors = RootCertStore::empty();
        anchors.add_parsable_certificates(
            self.roots.iter().filter(counts).map(|root| root.certificate.clone()),
        );
        let links = [sent_links, &self.links].concat();
        WebPkiServerVerifier::builder_with_provider(anchors.into(), self.provider.clone())
            .build()
            .map_err(|_| CertificateError::UnknownIssuer)?
            .verify_server_cert(server, &links, name, ocsp_response, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        server: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let algorithms = &self.provider.signature_verification_algorithms;
        verify_tls12_signature(message, server, signature, algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        server: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let algorithms = &self.provider.signature_verification_algorithms;
        verify_tls13_signature(message, server, signature, algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.provider.signature_verification_algorithms.supported_schemes()
    }
}
