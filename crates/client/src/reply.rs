//! The kinds of answer, and which proofs each holds.

use std::slice;

use bytes::Bytes;
use tallyrun_protocol::{
    CertifiedAccount, CertifiedAssets, CertifiedGuard, CertifiedLine, CertifiedNotice,
    CertifiedPrices, CertifiedTurn, CheckpointProof, PositionsPage, ProofError,
    api::{Fate, PACKED_NOTICES_PAGE_BYTES, Status, group::MAX_FATE_BYTES},
};

use crate::{
    LaterProtocol, Verifier,
    page::{MAX_PART_BYTES, take, take_list},
};

/// No honest answer but a page of blocks or the assets comes near it, and a read can hold 8 of these in 64 MiB.
pub(crate) const MAX_ANSWER_BYTES: usize = 8 << 20;

/// The error of a list has the items before the first that does not decode, if there are any.
pub(crate) type Decoded<T> = Result<T, Option<T>>;

pub(crate) enum Unverified {
    Proof(ProofError),
    Later(LaterProtocol),
}

impl From<ProofError> for Unverified {
    fn from(flaw: ProofError) -> Self {
        Self::Proof(flaw)
    }
}

pub(crate) fn decode_notices(body: Bytes) -> Decoded<Vec<CertifiedNotice>> {
    let most_bytes = Vec::<CertifiedNotice>::MAX_BYTES;
    let body = tallyrun_columns::notices::unpack(body, most_bytes).ok_or(None)?;
    take_list(body, usize::MAX, |rest| take(rest, usize::MAX))
}

/// The body of an answer.
pub(crate) trait Reply {
    const MAX_BYTES: usize = MAX_ANSWER_BYTES;

    /// How long it may be in a network with these epochs.
    fn max_bytes(_: &Verifier) -> usize {
        Self::MAX_BYTES
    }

    /// Whether such an answer can rest on an epoch's signatures.
    const IS_SIGNED: bool = true;

    /// Whether this one may.
    fn is_signed(&self) -> bool {
        Self::IS_SIGNED
    }

    /// Checks whatever proofs it has.
    async fn verify(&mut self, verifier: &Verifier) -> Result<(), Unverified>;

    /// For the observer.
    fn as_fate(&self) -> Option<&Fate> {
        None
    }
}

impl Reply for Fate {
    const MAX_BYTES: usize = MAX_FATE_BYTES;

    fn is_signed(&self) -> bool {
        !matches!(self, Self::Unknown | Self::Pending | Self::Committed(_))
    }

    async fn verify(&mut self, verifier: &Verifier) -> Result<(), Unverified> {
        match self {
            Self::Certified(result) => Ok(verifier.verify(slice::from_mut(&mut **result)).await?),
            Self::Expired(statement) => Ok(verifier.epochs().verify_expiry(statement)?),
            Self::Unknown | Self::Pending | Self::Committed(_) => Ok(()),
        }
    }

    fn as_fate(&self) -> Option<&Fate> {
        Some(self)
    }
}

impl Reply for CertifiedAccount {
    async fn verify(&mut self, verifier: &Verifier) -> Result<(), Unverified> {
        Ok(verifier.verify(slice::from_mut(self)).await?)
    }
}

impl Reply for PositionsPage {
    const MAX_BYTES: usize = <CertifiedAssets as Reply>::MAX_BYTES + (32 << 20);

    async fn verify(&mut self, verifier: &Verifier) -> Result<(), Unverified> {
        Ok(verifier.verify(slice::from_mut(&mut self.positions)).await?)
    }
}

impl Reply for CertifiedTurn {
    async fn verify(&mut self, verifier: &Verifier) -> Result<(), Unverified> {
        Ok(verifier.verify(slice::from_mut(self)).await?)
    }
}

impl Reply for CertifiedGuard {
    async fn verify(&mut self, verifier: &Verifier) -> Result<(), Unverified> {
        Ok(verifier.verify(slice::from_mut(self)).await?)
    }
}

impl Reply for CertifiedLine {
    async fn verify(&mut self, verifier: &Verifier) -> Result<(), Unverified> {
        Ok(verifier.verify(slice::from_mut(self)).await?)
    }
}

impl Reply for CertifiedPrices {
    async fn verify(&mut self, verifier: &Verifier) -> Result<(), Unverified> {
        Ok(verifier.verify(slice::from_mut(self)).await?)
    }
}

impl Reply for CheckpointProof {
    async fn verify(&mut self, verifier: &Verifier) -> Result<(), Unverified> {
        Ok(verifier.verify(slice::from_mut(self)).await?)
    }
}

impl Reply for CertifiedAssets {
    /// There can be half a million, and none takes more than 32 bytes.
    const MAX_BYTES: usize = 17 << 20;

    async fn verify(&mut self, verifier: &Verifier) -> Result<(), Unverified> {
        Ok(verifier.verify(slice::from_mut(self)).await?)
    }
}

impl Reply for Vec<CertifiedNotice> {
    /// A page ends with the notice, and its proof, that fills it.
    const MAX_BYTES: usize = PACKED_NOTICES_PAGE_BYTES + 2 * MAX_PART_BYTES;

    async fn verify(&mut self, verifier: &Verifier) -> Result<(), Unverified> {
        Ok(verifier.verify(self).await?)
    }
}

impl Reply for Status {
    const IS_SIGNED: bool = false;

    async fn verify(&mut self, _: &Verifier) -> Result<(), Unverified> {
        Ok(())
    }
}
