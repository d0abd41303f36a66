//! Checks the server's certificate against the file that `sslrootcert` names.
//!
//! The rules of the web refuse three things that libpq takes, and that PostgreSQL's manual has its readers make: a
//! certificate that is its own authority, one of X.509 version 1, and one that has the host only as its common name.

use std::sync::Arc;

use rustls::{
    CertificateError, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
    client::{
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
        verify_server_cert_signed_by_trust_anchor, verify_server_name,
    },
    crypto::{
        WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature,
        verify_tls13_signature_with_raw_key,
    },
    pki_types::{CertificateDer, ServerName, SignatureVerificationAlgorithm, UnixTime},
    server::ParsedCertificate,
};
use x509_cert::{
    Certificate, Version,
    der::{
        Decode, Encode,
        asn1::AnyRef,
        oid::{
            AssociatedOid,
            db::{rfc4519::COMMON_NAME, rfc5280::ID_KP_SERVER_AUTH},
        },
    },
    ext::pkix::{BasicConstraints, ExtendedKeyUsage, KeyUsage, NameConstraints, SubjectAltName},
    spki::AlgorithmIdentifierOwned,
};

#[derive(Debug)]
pub(super) struct Verifier {
    roots: RootCertStore,
    named: Vec<Certificate>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl Verifier {
    /// `roots` are those of the `named` certificates.
    pub(super) fn new(
        roots: RootCertStore,
        named: &[CertificateDer<'_>],
        algorithms: WebPkiSupportedAlgorithms,
    ) -> Arc<Self> {
        Arc::new(Self { roots, named: named.iter().filter_map(parse).collect(), algorithms })
    }

    /// For a certificate that is in the file itself, or of version 1.
    fn trace(
        &self,
        own: &Certificate,
        sent: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<(), CertificateError> {
        check_use(own, now)?;
        let mut unused =
            Vec::from_iter(self.named.iter().cloned().chain(sent.iter().filter_map(parse)));
        let (mut last, mut between) = (own.clone(), 0);
        while !self.named.contains(&last) {
            let has_issued = |it: &Certificate| {
                may_issue(it, between, self.named.contains(it))
                    && check_use(it, now).is_ok()
                    && self.has_signed(it, &last)
            };
            last = unused
                .remove(unused.iter().position(has_issued).ok_or(CertificateError::UnknownIssuer)?);
            between += 1;
        }
        Ok(())
    }

    fn has_signed(&self, issuer: &Certificate, issued: &Certificate) -> bool {
        let Certificate { tbs_certificate: content, signature_algorithm, signature } = issued;
        let all = self.algorithms.all.iter().copied();
        let fitting =
            Vec::from_iter(all.filter(|it| is_named(signature_algorithm, &it.signature_alg_id())));
        issuer.tbs_certificate.subject == content.issuer
            && content
                .to_der()
                .is_ok_and(|signed| verifies(issuer, &fitting, &signed, signature.raw_bytes()))
    }
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        own: &CertificateDer<'_>,
        sent: &[CertificateDer<'_>],
        host: &ServerName<'_>,
        _ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let parsed = parse(own);
        match parsed.as_ref().filter(|it| is_of_version_1(it) || self.named.contains(it)) {
            Some(own) => self.trace(own, sent, now)?,
            None => {
                let own = ParsedCertificate::try_from(own)?;
                verify_server_cert_signed_by_trust_anchor(
                    &own,
                    &self.roots,
                    sent,
                    now,
                    self.algorithms.all,
                )?;
            }
        }
        // An authority's constraints were checked only against alternative names.
        let is_free = |it: &Certificate| !has::<NameConstraints>(it);
        let are_all_free = self.named.len() == self.roots.len()
            && self.named.iter().all(is_free)
            && sent.iter().all(|it| parse(it).as_ref().is_some_and(is_free));
        match parsed.filter(|it| are_all_free && !has::<SubjectAltName>(it)) {
            Some(own) if has_common_name(&own, host) => {}
            Some(_) => return Err(CertificateError::NotValidForName.into()),
            None => verify_server_name(&ParsedCertificate::try_from(own)?, host)?,
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        own: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let Some(own) = parse(own).filter(is_of_version_1) else {
            return verify_tls12_signature(message, own, signed, &self.algorithms);
        };
        let mut fitting =
            self.algorithms.mapping.iter().filter(|(scheme, _)| *scheme == signed.scheme);
        let is_valid =
            fitting.any(|(_, algorithms)| verifies(&own, algorithms, message, signed.signature()));
        is_valid
            .then(HandshakeSignatureValid::assertion)
            .ok_or(CertificateError::BadSignature.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        own: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let Some(own) = parse(own).filter(is_of_version_1) else {
            return verify_tls13_signature(message, own, signed, &self.algorithms);
        };
        let key = own.tbs_certificate.subject_public_key_info.to_der();
        let key = key.map_err(|_| CertificateError::BadEncoding)?;
        verify_tls13_signature_with_raw_key(message, &key.into(), signed, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

fn parse(certificate: &CertificateDer<'_>) -> Option<Certificate> {
    Certificate::from_der(certificate).ok()
}

fn is_of_version_1(certificate: &Certificate) -> bool {
    certificate.tbs_certificate.version == Version::V1
}

fn has<Extension: AssociatedOid>(certificate: &Certificate) -> bool {
    certificate.tbs_certificate.extensions.iter().flatten().any(|it| it.extn_id == Extension::OID)
}

/// Its dates and its purpose, and that it demands no check which is not made here.
fn check_use(certificate: &Certificate, now: UnixTime) -> Result<(), CertificateError> {
    let content = &certificate.tbs_certificate;
    let known = [BasicConstraints::OID, KeyUsage::OID, ExtendedKeyUsage::OID, SubjectAltName::OID];
    let mut extensions = content.extensions.iter().flatten();
    let purposes = content.get::<ExtendedKeyUsage>().map_err(|_| CertificateError::BadEncoding)?;
    if now.as_secs() < content.validity.not_before.to_unix_duration().as_secs() {
        Err(CertificateError::NotValidYet)
    } else if now.as_secs() > content.validity.not_after.to_unix_duration().as_secs() {
        Err(CertificateError::Expired)
    } else if extensions.any(|it| it.critical && !known.contains(&it.extn_id)) {
        Err(CertificateError::UnhandledCriticalExtension)
    } else if purposes.is_some_and(|(_, purposes)| !purposes.0.contains(&ID_KP_SERVER_AUTH)) {
        Err(CertificateError::InvalidPurpose)
    } else {
        Ok(())
    }
}

/// With so many authorities `between` it and the server. One of version 1 cannot say that it is an authority.
fn may_issue(issuer: &Certificate, between: usize, is_in_the_file: bool) -> bool {
    let content = &issuer.tbs_certificate;
    let is_an_authority = match content.get::<BasicConstraints>() {
        Ok(Some((_, it))) => {
            it.ca && it.path_len_constraint.is_none_or(|most| between <= most.into())
        }
        _ => is_in_the_file && is_of_version_1(issuer),
    };
    is_an_authority
        && !has::<NameConstraints>(issuer)
        && content
            .get::<KeyUsage>()
            .is_ok_and(|it| it.is_none_or(|(_, usage)| usage.key_cert_sign()))
}

/// As in libpq, only the first counts, and a leading `*` stands for one label.
fn has_common_name(certificate: &Certificate, host: &ServerName<'_>) -> bool {
    let mut parts = certificate.tbs_certificate.subject.0.iter().flat_map(|it| it.0.iter());
    let Some(name) = parts.find(|it| it.oid == COMMON_NAME) else { return false };
    let (name, text) = (name.value.value(), host.to_str());
    match (name.strip_prefix(b"*."), text.split_once('.'), host) {
        (Some(domain), Some((_, rest)), ServerName::DnsName(_)) => {
            domain.eq_ignore_ascii_case(rest.as_bytes())
        }
        _ => name.eq_ignore_ascii_case(text.as_bytes()),
    }
}

fn verifies(
    signer: &Certificate,
    algorithms: &[&dyn SignatureVerificationAlgorithm],
    message: &[u8],
    signature: &[u8],
) -> bool {
    let key = &signer.tbs_certificate.subject_public_key_info;
    let mut fitting =
        algorithms.iter().filter(|it| is_named(&key.algorithm, &it.public_key_alg_id()));
    fitting.any(|it| {
        it.verify_signature(key.subject_public_key.raw_bytes(), message, signature).is_ok()
    })
}

/// rustls has each identifier without its outer tag and length.
fn is_named(algorithm: &AlgorithmIdentifierOwned, id: &[u8]) -> bool {
    algorithm.to_der().is_ok_and(|der| AnyRef::from_der(&der).is_ok_and(|it| it.value() == id))
}
