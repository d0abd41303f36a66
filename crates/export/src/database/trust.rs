//! Judges a server's certificate as `psql` does.
//!
//! rustls does that for all of today's certificates, but believes any authority that it is given, and refuses some
//! older kinds that are common on databases. `journal/libpq.md` says why this is not left to OpenSSL.

use std::sync::Arc;

use rustls::{
    CertificateError, DigitallySignedStruct, Error, OtherError, RootCertStore, SignatureScheme,
    client::{
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
        verify_server_cert_signed_by_trust_anchor, verify_server_name,
    },
    crypto::{self, WebPkiSupportedAlgorithms},
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::ParsedCertificate,
};
use webpki::RawPublicKeyEntity;

use super::certificate::Certificate;

/// Between a server of an older kind and its authority. It bounds the search for a chain.
const MOST_LINKS: usize = 5;

#[derive(Debug)]
pub(super) struct Trust {
    /// The user's, or the system's. They are judged at each connection, since an export runs for years.
    pub authorities: Vec<CertificateDer<'static>>,
    pub algorithms: WebPkiSupportedAlgorithms,
}

#[derive(Debug, thiserror::Error)]
#[error("the certificate of the authority `{0}` {1}")]
struct BadAuthority(String, &'static str);

impl Trust {
    /// Those that are current, may issue, and lead to a root through others that are so. Then the rest.
    fn sort_authorities(&self, now: UnixTime) -> (Vec<Certificate<'_>>, Vec<Certificate<'_>>) {
        let mut rest = Vec::from_iter(self.authorities.iter().filter_map(Certificate::read));
        let mut sound = Vec::<Certificate>::new();
        loop {
            // The user vouches for the file, so a signature that cannot be checked here is taken on trust.
            let is_sound = |named: &mut Certificate| {
                let has_issued = |issuer| {
                    named.names_as_issuer(issuer)
                        && named.is_signed_by(issuer, self.algorithms.all) != Some(false)
                };
                named.is_current(now)
                    && named.may_issue()
                    && (named.is_root() || sound.iter().any(has_issued))
            };
            let found = Vec::from_iter(rest.extract_if(.., is_sound));
            if found.is_empty() {
                return (sound, rest);
            }
            sound.extend(found);
        }
    }

    fn by_the_webs_rules(
        &self,
        own: &CertificateDer,
        links: &[CertificateDer],
        authorities: &[Certificate],
        server: &ServerName,
        now: UnixTime,
    ) -> Result<(), Error> {
        let mut anchors = RootCertStore::empty();
        anchors
            .add_parsable_certificates(authorities.iter().map(|authority| authority.der.clone()));
        let own = ParsedCertificate::try_from(own)?;
        verify_server_cert_signed_by_trust_anchor(&own, &anchors, links, now, self.algorithms.all)?;
        verify_server_name(&own, server)
    }

    /// It refuses any chain with a condition that it does not check, such as a constraint on names.
    fn by_the_older_rules(
        &self,
        own: &Certificate,
        links: &[Certificate],
        authorities: &[Certificate],
        server: &ServerName,
        now: UnixTime,
    ) -> Result<(), CertificateError> {
        let is_vouched_for = || match own.is_root() {
            true => self.authorities.iter().any(|named| named == own.der),
            false => self.leads_to(authorities, own, links, now),
        };
        if !own.is_current(now) {
            Err(CertificateError::Expired)
        } else if !own.is_understood() {
            Err(CertificateError::UnhandledCriticalExtension)
        } else if !own.may_serve() {
            Err(CertificateError::InvalidPurpose)
        } else if !is_vouched_for() {
            Err(CertificateError::UnknownIssuer)
        } else if !own.names(server) {
            Err(CertificateError::NotValidForName)
        } else {
            Ok(())
        }
    }

    fn leads_to(
        &self,
        authorities: &[Certificate],
        own: &Certificate,
        links: &[Certificate],
        now: UnixTime,
    ) -> bool {
        let links = &links[..links.len().min(MOST_LINKS)];
        let mut reached = vec![own];
        for links_below in 0..=links.len() as u32 {
            let has_issued = |issuer: &&Certificate| {
                let is_its = |issued: &&Certificate| {
                    issued.names_as_issuer(issuer)
                        && issued.is_signed_by(issuer, self.algorithms.all) == Some(true)
                };
                issuer.is_current(now)
                    && issuer.may_issue()
                    && issuer.is_understood()
                    && issuer.allows_links(links_below)
                    && reached.iter().any(is_its)
            };
            if authorities.iter().any(|authority| has_issued(&authority)) {
                return true;
            }
            reached = links.iter().filter(|link| !link.is_root()).filter(has_issued).collect();
        }
        false
    }
}

impl ServerCertVerifier for Trust {
    fn verify_server_cert(
        &self,
        own: &CertificateDer,
        links: &[CertificateDer],
        server: &ServerName,
        _: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let (sound, unsound) = self.sort_authorities(now);
        let Err(mut flaw) = self.by_the_webs_rules(own, links, &sound, server, now) else {
            return Ok(ServerCertVerified::assertion());
        };
        let Some(own) = Certificate::read(own) else { return Err(flaw) };
        let links = Vec::from_iter(links.iter().filter_map(Certificate::read));
        if own.is_of_an_older_kind(server) {
            match self.by_the_older_rules(&own, &links, &sound, server, now) {
                Ok(()) => return Ok(ServerCertVerified::assertion()),
                Err(older) => flaw = older.into(),
            }
        }
        let is_needed = |named: &&Certificate| {
            links.iter().chain([&own]).any(|sent| sent.names_as_issuer(named))
        };
        // A server may also send its root, and then that is what has expired.
        let may_be_to_blame = flaw == CertificateError::UnknownIssuer.into()
            || own.is_current(now) && links.iter().any(|link| !link.is_current(now));
        let Some(named) = unsound.iter().find(is_needed).filter(|_| may_be_to_blame) else {
            return Err(flaw);
        };
        let why = match (named.is_current(now), named.may_issue()) {
            (false, _) => "has expired, or is not valid yet",
            (_, false) => "does not let it sign those of servers",
            _ => "has no valid root beside it",
        };
        Err(Error::Other(OtherError(Arc::new(BadAuthority(named.subject(), why)))))
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        own: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        if ParsedCertificate::try_from(own).is_ok() {
            return crypto::verify_tls12_signature(message, own, signed, &self.algorithms);
        }
        let key = Certificate::read(own).ok_or(CertificateError::BadEncoding)?.key();
        let key = RawPublicKeyEntity::try_from(&key).map_err(|_| CertificateError::BadEncoding)?;
        let of_its_scheme =
            self.algorithms.mapping.iter().filter(|(scheme, _)| *scheme == signed.scheme);
        let mut algorithms = of_its_scheme.flat_map(|(_, algorithms)| *algorithms);
        if algorithms
            .any(|&algorithm| key.verify_signature(algorithm, message, signed.signature()).is_ok())
        {
            return Ok(HandshakeSignatureValid::assertion());
        }
        Err(CertificateError::BadSignature.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        own: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        if ParsedCertificate::try_from(own).is_ok() {
            return crypto::verify_tls13_signature(message, own, signed, &self.algorithms);
        }
        let key = Certificate::read(own).ok_or(CertificateError::BadEncoding)?.key();
        crypto::verify_tls13_signature_with_raw_key(message, &key, signed, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
