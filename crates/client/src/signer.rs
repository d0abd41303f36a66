//! Signing with a key that this process does not hold.

use futures::{
    FutureExt,
    future::{BoxFuture, try_join_all},
};
use tallyrun_protocol::{Content, Digest, Envelope, Malformed, PublicKey, SecretKey, Signature};

use crate::{ByHalf, InSeconds};

/// Whatever can sign for a party: a [`SecretKey`], or a key in an HSM or a signing service.
pub trait Signer: Send + Sync {
    fn public(&self) -> PublicKey;

    /// A plain Ed25519 signature (RFC 8032, not prehashed) on these 41 bytes: the byte 8,
    /// `tallyrun`, and the digest. A signer that blocks should do so on a thread of its own.
    fn sign(&self, digest: Digest) -> BoxFuture<'_, Result<Signature, SignError>>;
}

#[derive(Debug, thiserror::Error)]
pub enum SignError {
    #[error(transparent)]
    Malformed(#[from] Malformed),
    #[error(transparent)]
    InSeconds(#[from] InSeconds),
    #[error(transparent)]
    ByHalf(#[from] ByHalf),
    #[error("the signer failed: {0}")]
    Signer(Box<dyn std::error::Error + Send + Sync>),
    #[error("the signature that was made for {0} does not verify")]
    BadSignature(PublicKey),
}

impl Signer for SecretKey {
    fn public(&self) -> PublicKey {
        self.public()
    }

    fn sign(&self, digest: Digest) -> BoxFuture<'_, Result<Signature, SignError>> {
        async move { Ok(self.sign(&digest)) }.boxed()
    }
}

pub(crate) async fn sign(content: Content, signers: &[&dyn Signer]) -> Result<Envelope, SignError> {
    let id = content.id();
    let signatures = try_join_all(signers.iter().map(|&signer| checked(signer, id))).await?;
    Ok(Envelope::new(content, signatures)?)
}

/// A device that is set to another key or scheme is found out here, and not by f+1 validators.
pub(crate) async fn checked(signer: &dyn Signer, digest: Digest) -> Result<Signature, SignError> {
    let (key, signature) = (signer.public(), signer.sign(digest).await?);
    if key.verifies(&digest, &signature) {
        Ok(signature)
    } else {
        Err(SignError::BadSignature(key))
    }
}
