//! The kinds of answer, and which proofs each holds.

use std::slice;

use bytes::Bytes;
use tallyrun_protocol::{
    CertifiedAccount, CertifiedNotice, Height, ProofError,
    api::{Fate, PendingInstruction, Status},
    codec,
};

use crate::{Answer, Verifier};

/// The body of an answer.
pub(crate) trait Reply: Sized {
    fn decode(body: Bytes) -> Option<Self>;

    fn as_answer(&self) -> Answer<'_>;

    /// Checks whatever proofs it has, and returns the height that they show the chain to have reached.
    async fn verify(&mut self, verifier: &Verifier) -> Result<Height, ProofError>;
}

impl Reply for Fate {
    fn decode(body: Bytes) -> Option<Self> {
        codec::decode(&body).ok()
    }

    fn as_answer(&self) -> Answer<'_> {
        Answer::Fate(self)
    }

    async fn verify(&mut self, verifier: &Verifier) -> Result<Height, ProofError> {
        match self {
            Self::Certified(result) => verifier.verify(slice::from_mut(&mut **result)).await,
            Self::Expired(statement) => verifier.verify_expiry(statement).and(UNPROVEN),
            Self::Unknown | Self::Pending | Self::Committed(_) => UNPROVEN,
        }
    }
}

impl Reply for CertifiedAccount {
    fn decode(body: Bytes) -> Option<Self> {
        codec::decode(&body).ok()
    }

    fn as_answer(&self) -> Answer<'_> {
        Answer::Account(self)
    }

    async fn verify(&mut self, verifier: &Verifier) -> Result<Height, ProofError> {
        verifier.verify(slice::from_mut(self)).await
    }
}

impl Reply for Option<CertifiedNotice> {
    fn decode(body: Bytes) -> Option<Self> {
        codec::decode(&body).ok()
    }

    fn as_answer(&self) -> Answer<'_> {
        Answer::Notices(self.as_slice())
    }

    async fn verify(&mut self, verifier: &Verifier) -> Result<Height, ProofError> {
        verifier.verify(self.as_mut_slice()).await
    }
}

impl Reply for Vec<CertifiedNotice> {
    fn decode(body: Bytes) -> Option<Self> {
        codec::decode(&body).ok()
    }

    fn as_answer(&self) -> Answer<'_> {
        Answer::Notices(self)
    }

    async fn verify(&mut self, verifier: &Verifier) -> Result<Height, ProofError> {
        verifier.verify(self).await
    }
}

impl Reply for Vec<PendingInstruction> {
    fn decode(body: Bytes) -> Option<Self> {
        codec::decode(&body).ok()
    }

    fn as_answer(&self) -> Answer<'_> {
        Answer::Instructions(self)
    }

    async fn verify(&mut self, _: &Verifier) -> Result<Height, ProofError> {
        UNPROVEN
    }
}

impl Reply for Status {
    fn decode(body: Bytes) -> Option<Self> {
        codec::decode(&body).ok()
    }

    fn as_answer(&self) -> Answer<'_> {
        Answer::Status(self)
    }

    async fn verify(&mut self, _: &Verifier) -> Result<Height, ProofError> {
        UNPROVEN
    }
}

/// An answer that proves no height.
const UNPROVEN: Result<Height, ProofError> = Ok(Height(0));
