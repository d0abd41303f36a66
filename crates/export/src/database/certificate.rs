//! What one certificate says of itself, read as OpenSSL reads it.

use std::net::IpAddr;

use rustls::pki_types::{
    CertificateDer, ServerName, SignatureVerificationAlgorithm, SubjectPublicKeyInfoDer, UnixTime,
};
use webpki::RawPublicKeyEntity;
use x509_parser::{
    asn1_rs::{Any, FromDer, oid},
    certificate::X509Certificate,
    extensions::{GeneralName, ParsedExtension},
    x509::{X509Name, X509Version},
};

pub(super) type Algorithms = &'static [&'static dyn SignatureVerificationAlgorithm];

pub(super) struct Certificate<'a> {
    pub der: &'a CertificateDer<'a>,
    parsed: X509Certificate<'a>,
}

/// The value of an extension of this kind, if the certificate has one.
macro_rules! extension {
    ($certificate:expr, $kind:ident) => {
        $certificate.extensions().find_map(|extension| match extension {
            ParsedExtension::$kind(value) => Some(value),
            _ => None,
        })
    };
}

/// Neither the case nor the kind of string matters.
fn is_same_name(one: &X509Name, other: &X509Name) -> bool {
    one.as_raw() == other.as_raw() || one.to_string().eq_ignore_ascii_case(&other.to_string())
}

/// A star stands for the whole of the first label.
fn names_host(pattern: &str, host: &str) -> bool {
    match (pattern.strip_prefix("*."), host.split_once('.')) {
        (Some(domain), Some((_, rest))) => domain.eq_ignore_ascii_case(rest),
        _ => pattern.eq_ignore_ascii_case(host),
    }
}

impl<'a> Certificate<'a> {
    pub(super) fn read(der: &'a CertificateDer<'a>) -> Option<Self> {
        Some(Self { der, parsed: X509Certificate::from_der(der).ok()?.1 })
    }

    fn extensions(&self) -> impl Iterator<Item = &ParsedExtension<'a>> {
        self.parsed.extensions().iter().map(|extension| extension.parsed_extension())
    }

    pub(super) fn subject(&self) -> String {
        self.parsed.subject().to_string()
    }

    pub(super) fn key(&self) -> SubjectPublicKeyInfoDer<'a> {
        self.parsed.tbs_certificate.subject_pki.raw.into()
    }

    pub(super) fn is_current(&self, now: UnixTime) -> bool {
        let validity = self.parsed.validity();
        (validity.not_before.timestamp()..validity.not_after.timestamp())
            .contains(&now.as_secs().cast_signed())
    }

    /// By names and the ids of keys alone.
    pub(super) fn names_as_issuer(&self, issuer: &Certificate) -> bool {
        let named =
            extension!(self, AuthorityKeyIdentifier).and_then(|ids| ids.key_identifier.as_ref());
        let ids = named.zip(extension!(issuer, SubjectKeyIdentifier));
        is_same_name(self.parsed.issuer(), issuer.parsed.subject())
            && ids.is_none_or(|(named, own)| named.0 == own.0)
    }

    pub(super) fn is_root(&self) -> bool {
        self.names_as_issuer(self)
    }

    /// There is no answer if none of the `algorithms` is for this signature and key.
    pub(super) fn is_signed_by(
        &self,
        issuer: &Certificate,
        algorithms: Algorithms,
    ) -> Option<bool> {
        let (_, whole) = Any::from_der(self.der).ok()?;
        let (after_content, _) = Any::from_der(whole.data).ok()?;
        let (_, algorithm) = Any::from_der(after_content).ok()?;
        let key = issuer.key();
        let key = RawPublicKeyEntity::try_from(&key).ok()?;
        let (content, signature) =
            (self.parsed.tbs_certificate.as_ref(), &self.parsed.signature_value.data);
        let fitting =
            algorithms.iter().filter(|known| *known.signature_alg_id() == *algorithm.data);
        fitting
            .filter_map(|&known| match key.verify_signature(known, content, signature) {
                Ok(()) => Some(true),
                Err(webpki::Error::InvalidSignatureForPublicKey) => Some(false),
                Err(_) => None,
            })
            .max()
    }

    /// One whose extension is damaged might have forbidden it.
    fn is_for_servers(&self) -> bool {
        let gated_crypto = [oid!(1.3.6.1.4.1.311.10.3.3), oid!(2.16.840.1.113730.4.1)];
        self.parsed.extended_key_usage().is_ok_and(|purposes| {
            purposes.is_none_or(|purposes| {
                purposes.value.server_auth
                    || purposes.value.other.iter().any(|id| gated_crypto.contains(id))
            })
        })
    }

    pub(super) fn may_issue(&self) -> bool {
        let (Ok(usage), Ok(constraints)) =
            (self.parsed.key_usage(), self.parsed.basic_constraints())
        else {
            return false;
        };
        // Roots from before basic constraints said it in other ways.
        let is_an_old_root = || {
            let has_netscapes_word = extension!(self, NSCertType).is_some_and(|kind| kind.ssl_ca());
            self.is_root()
                && (self.parsed.version() == X509Version::V1
                    || usage.is_some()
                    || has_netscapes_word)
        };
        self.is_for_servers()
            && usage.as_ref().is_none_or(|usage| usage.value.key_cert_sign())
            && constraints.map_or_else(is_an_old_root, |constraints| constraints.value.ca)
    }

    /// Whether so many authorities may stand between it and a server.
    pub(super) fn allows_links(&self, count: u32) -> bool {
        extension!(self, BasicConstraints)
            .and_then(|basic| basic.path_len_constraint)
            .is_none_or(|most| count <= most)
    }

    pub(super) fn may_serve(&self) -> bool {
        self.is_for_servers()
            && extension!(self, NSCertType).is_none_or(|kind| kind.ssl_server())
            && extension!(self, KeyUsage).is_none_or(|usage| {
                usage.digital_signature() || usage.key_encipherment() || usage.key_agreement()
            })
    }

    /// Whether it sets no condition that the methods here would miss.
    pub(super) fn is_understood(&self) -> bool {
        use ParsedExtension::{
            BasicConstraints, ExtendedKeyUsage, KeyUsage, NSCertType, NameConstraints, ParseError,
            SubjectAlternativeName,
        };
        let is_understood = |extension: &x509_parser::extensions::X509Extension| match extension
            .parsed_extension()
        {
            BasicConstraints(_)
            | ExtendedKeyUsage(_)
            | KeyUsage(_)
            | NSCertType(_)
            | SubjectAlternativeName(_) => true,
            NameConstraints(_) | ParseError { .. } => false,
            _ => !extension.critical,
        };
        self.parsed.extensions_map().is_ok() && self.parsed.extensions().iter().all(is_understood)
    }

    /// Whether the rules of the web refuse it for its form, whoever has signed it.
    pub(super) fn is_of_an_older_kind(&self, server: &ServerName) -> bool {
        self.parsed.version() == X509Version::V1
            || self.parsed.is_ca()
            || self.is_root()
            || self.alternative_names(server).is_empty()
    }

    /// Those of the same kind as the server's: addresses, or the names of hosts.
    fn alternative_names(&self, server: &ServerName) -> Vec<String> {
        let all = extension!(self, SubjectAlternativeName)
            .into_iter()
            .flat_map(|names| &names.general_names);
        all.filter_map(|name| match (name, server) {
            (GeneralName::DNSName(name), ServerName::DnsName(_)) => Some((*name).into()),
            (&GeneralName::IPAddress(bytes), ServerName::IpAddress(_)) => {
                let short = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
                let address = short.or(<[u8; 16]>::try_from(bytes).map(IpAddr::from));
                Some(address.map(|address| address.to_string()).unwrap_or_default())
            }
            (GeneralName::Invalid(..), _) => Some(String::new()),
            _ => None,
        })
        .collect()
    }

    /// As in libpq, the first common name counts only if there is no other name of that kind.
    pub(super) fn names(&self, server: &ServerName) -> bool {
        let mut names = self.alternative_names(server);
        if names.is_empty() {
            let common = self.parsed.subject().iter_common_name().next();
            names.extend(common.and_then(|name| name.as_str().ok()).map(String::from));
        }
        let host = server.to_str();
        names.iter().any(|name| match server {
            ServerName::DnsName(_) => names_host(name, &host),
            _ => *name == host,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_star_stands_for_one_whole_label() {
        assert!(names_host("*.Bank.example", "db.bank.example"));
        for host in ["bank.example", "a.db.bank.example", "db.bank.example.org", "dbbank.example"] {
            assert!(!names_host("*.bank.example", host), "{host}");
        }
        assert!(!names_host("*", "localhost") && !names_host("d*.bank.example", "db.bank.example"));
    }
}
