//! Mutual TLS 1.3 with raw Ed25519 public keys (RFC 7250). There are no certificates, authorities
//! or names: a peer is whoever proves that it holds the key in the roster.

use std::sync::Arc;

use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, ring, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, SignatureScheme, version,
};
use tallyrun_protocol::{PublicKey, SecretKey};

/// The DER that precedes the 32 bytes of an Ed25519 key, public and private (RFC 8410).
const SPKI_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// Our side of every handshake.
pub(crate) struct Identity {
    provider: Arc<CryptoProvider>,
    key: Arc<CertifiedKey>,
    /// The one application protocol that we offer and accept.
    protocol: Vec<u8>,
}

impl Identity {
    pub(crate) fn new(key: &SecretKey, protocol: Vec<u8>) -> Self {
        let pkcs8 = PrivatePkcs8KeyDer::from([PKCS8_PREFIX, &key.seed()].concat());
        let signer = ring::sign::any_eddsa_type(&pkcs8).expect("any 32 bytes are an Ed25519 key");
        #[expect(deprecated, reason = "ring is not post-quantum, but needs only a C compiler")]
        let mut provider = ring::default_provider();
        // The default is P-384, which is so slow that a large network healing at once melts.
        provider.kx_groups = vec![ring::kx_group::X25519];
        provider.cipher_suites = vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256];
        Self {
            provider: Arc::new(provider),
            key: Arc::new(CertifiedKey::new(vec![spki(&key.public())], signer)),
            protocol,
        }
    }

    #[cfg(test)]
    pub(crate) fn drawing_from(
        mut self,
        random: &'static dyn rustls::crypto::SecureRandom,
    ) -> Self {
        Arc::make_mut(&mut self.provider).secure_random = random;
        self
    }

    /// Dials only the holder of `peer`.
    pub(crate) fn connector(&self, peer: &PublicKey) -> QuicClientConfig {
        let mut config = ClientConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&version::TLS13])
            .expect("ring has TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(self.pin(peer))
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
                self.key.clone(),
            )));
        config.alpn_protocols = vec![self.protocol.clone()];
        config.resumption = Resumption::disabled();
        config.try_into().expect("ring has the cipher that QUIC begins with")
    }

    /// Accepts only the holder of `peer`.
    pub(crate) fn acceptor(&self, peer: &PublicKey) -> QuicServerConfig {
        let mut config = ServerConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&version::TLS13])
            .expect("ring has TLS 1.3")
            .with_client_cert_verifier(self.pin(peer))
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(self.key.clone())));
        config.alpn_protocols = vec![self.protocol.clone()];
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        config.try_into().expect("ring has the cipher that QUIC begins with")
    }

    fn pin(&self, peer: &PublicKey) -> Arc<Pinned> {
        Arc::new(Pinned { key: spki(peer), provider: self.provider.clone() })
    }
}

fn spki(key: &PublicKey) -> CertificateDer<'static> {
    [SPKI_PREFIX, &key.0].concat().into()
}

/// Trusts one key and nothing else.
#[derive(Debug)]
struct Pinned {
    key: CertificateDer<'static>,
    provider: Arc<CryptoProvider>,
}

impl Pinned {
    fn check_key(&self, presented: &CertificateDer) -> Result<(), Error> {
        if *presented == self.key { Ok(()) } else { Err(CertificateError::UnknownIssuer.into()) }
    }

    fn check_signature(
        &self,
        message: &[u8],
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let algorithms = &self.provider.signature_verification_algorithms;
        verify_tls13_signature_with_raw_key(
            message,
            &self.key.as_ref().into(),
            signature,
            algorithms,
        )
    }
}

impl ServerCertVerifier for Pinned {
    fn verify_server_cert(
        &self,
        presented: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_key(presented).map(|()| ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        _: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.check_signature(message, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        true
    }
}

impl ClientCertVerifier for Pinned {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        presented: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_key(presented).map(|()| ClientCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        _: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.check_signature(message, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        true
    }
}
